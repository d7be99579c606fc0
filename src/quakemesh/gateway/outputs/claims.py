"""Keeps the gateways that write to one topic from sending a message twice.

A gateway publishes a claim, and reads the topic. The first to claim a message sends it at once. The others
wait `TAKEOVER_DELAY_S` for each gateway before them, and send unless the message has appeared. No role
outlasts a message. Whatever fails, a gateway sends: only a message that it has read makes it skip one.
"""

import secrets
from typing import Self

import msgspec
from cachetools import FIFOCache

from quakemesh.protocol.redaction import redact_alert
from quakemesh.seismology.tracking.events import can_share_p_wave, is_same_quake
from quakemesh.seismology.tracking.solutions import Onset, get_onset
from quakemesh.seismology.types import Solution
from quakemesh.warning.policy import ALARM_DURATION_S, Action, ActionKind
from quakemesh.warning.tables import WARNING_COUNT_MAX, WarningTable

TAKEOVER_DELAY_S = 1.0

_MESSAGE_TIME_ERROR_S = 2.0
"""ntfy gives both its clock and the time of a message in whole seconds."""
_RANK_MAX = 3
"""Each restart leaves the claims of another sender ID on the topic."""


def create_sender_id() -> int:
    return secrets.randbits(32)


class Claim(msgspec.Struct, frozen=True, array_like=True):
    """With an alarm's `onset`, the other side of a partition recognizes the quake under its own ID."""

    sender_id: int
    kind: ActionKind
    event_id: str
    issued_time: float
    onset: Onset | None = None

    @classmethod
    def from_action(cls, sender_id: int, action: Action) -> Self:
        alert, explanation = action.version.alert, action.state.explanation
        if action.kind == "explain" and explanation is not None:
            return cls(sender_id, "explain", action.warning_id, explanation.explanation.issued_time)
        onset = (
            get_onset(redact_alert(alert).solution) if action.kind == "sound" and not alert.drill else None
        )
        return cls(sender_id, action.kind, action.warning_id, alert.issued_time, onset)


class TopicLog:
    """What has been read from one topic. All times are the network's."""

    def __init__(self, warnings: WarningTable) -> None:
        self._warnings = warnings
        self._claims: FIFOCache[Claim, int] = FIFOCache(4 * WARNING_COUNT_MAX)
        self._claim_count = 0
        self._last_messages: FIFOCache[str, tuple[float, bool]] = FIFOCache(4 * WARNING_COUNT_MAX)
        """By event ID, the time of its last alarm or cancellation, and whether that was a cancellation."""

    def add_claim(self, claim: Claim) -> None:
        self._claim_count += 1
        self._claims.setdefault(claim, self._claim_count)

    def add_message(self, event_id: str, message_time: float, is_cancellation: bool) -> None:
        """Messages must be added in the topic's order."""
        self._last_messages[event_id] = message_time, is_cancellation

    def has_claim(self, claim: Claim) -> bool:
        return claim in self._claims

    def has_cancellation_claim(self, action: Action) -> bool:
        return any(item.kind == "cancel" and item.event_id in action.state.event_ids for item in self._claims)

    def compute_delay_s(self, own_claim: Claim, action: Action | None) -> float:
        """A gateway that cannot read its claim comes after those that it has read. A notice has no action."""
        event_ids, sender_ids = (
            {own_claim.event_id} if action is None else self._list_event_ids(action),
            set(),
        )
        for claim in sorted(self._claims, key=self._claims.__getitem__):
            is_concurrent = abs(claim.issued_time - own_claim.issued_time) < ALARM_DURATION_S
            if claim.kind == own_claim.kind and claim.event_id in event_ids and is_concurrent:
                if claim.sender_id == own_claim.sender_id:
                    break
                sender_ids.add(claim.sender_id)
        return TAKEOVER_DELAY_S * min(len(sender_ids), _RANK_MAX)

    def list_missing_ids(self, action: Action) -> list[str]:
        """Return the event IDs under which to send an alarm, or a cancellation, which ends every alarm."""
        messages = {
            key: self._last_messages[key] for key in self._list_event_ids(action) & self._last_messages.keys()
        }
        alarm_ids = sorted(key for key, (_, is_cancellation) in messages.items() if not is_cancellation)
        if action.kind == "cancel":
            # The other side's alarm may be another quake's, unless it has stood for this warning's.
            own_ids = [key for key in alarm_ids if key in action.state.event_ids]
            if own_ids or not action.state.event_ids.isdisjoint(messages):
                return own_ids
            return alarm_ids if messages else [action.warning_id]
        if self._is_cancelled(action):
            return []
        start_time = self._find_alarm_start_time(action)
        return [] if any(messages[key][0] > start_time for key in alarm_ids) else [action.warning_id]

    def has_alarm(self, event_id: str) -> bool:
        return event_id in self._last_messages and not self._last_messages[event_id][1]

    def has_later_explanation(self, own_claim: Claim, action: Action) -> bool:
        return any(
            claim.kind == "explain"
            and claim.event_id in action.state.event_ids
            and claim.issued_time > own_claim.issued_time
            for claim in self._claims
        )

    def _find_alarm_start_time(self, action: Action) -> float:
        """Return the time from which a message is this alarm, and not an earlier one that was sent late."""
        issued_time, event_ids = action.version.alert.issued_time, self._list_event_ids(action)
        times = [
            item.issued_time for item in self._claims if item.kind == "sound" and item.event_id in event_ids
        ]
        start_time = issued_time - ALARM_DURATION_S
        if min(times, default=issued_time) > start_time:
            return start_time
        return min(item for item in (*times, issued_time) if item > start_time) - _MESSAGE_TIME_ERROR_S

    def _is_cancelled(self, action: Action) -> bool:
        """Return whether the topic has a cancellation of the alarm's version, which this gateway has missed.

        One that is known here, or that precedes the version, has ended only another ID of the warning.
        """
        alert = action.version.alert
        messages = filter(None, map(self._last_messages.get, alert.related_event_ids))
        return not action.state.list_cancellations() and any(
            is_cancellation and message_time + _MESSAGE_TIME_ERROR_S >= alert.issued_time
            for message_time, is_cancellation in messages
        )

    def _list_event_ids(self, action: Action) -> set[str]:
        """Return the warning's IDs, and the claimed ones that are unknown here and have the same P wave."""
        alert = action.version.alert
        return {action.warning_id, *action.state.event_ids} | {
            claim.event_id
            for claim in self._claims
            if claim.onset is not None
            and not alert.drill
            and self._warnings.get_state(claim.event_id) is None
            and _has_same_wave(alert.solution, claim.onset)
        }


def _has_same_wave(solution: Solution, onset: Onset) -> bool:
    other = msgspec.structs.replace(
        solution,
        onset_time=onset.time,
        onset_latitude=onset.latitude,
        onset_longitude=onset.longitude,
        separation_ms=0,
    )
    return can_share_p_wave(solution, other) and is_same_quake(solution, other)
