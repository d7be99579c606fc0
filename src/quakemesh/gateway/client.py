"""The subscriber client. It trusts the network key for content, and the gateways only for the time."""

import asyncio
import contextlib
import hashlib
import os
import ssl
import sys
from collections.abc import AsyncGenerator, Callable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Literal

from quakemesh.errors import InputError
from quakemesh.gateway.api import REPLAY_DURATION_S
from quakemesh.gateway.feed import Update
from quakemesh.gateway.frames import build_public_record
from quakemesh.gateway.subscription import Subscription
from quakemesh.gateway.trust import TrustStore
from quakemesh.member.warning_store import StoredWarnings, WarningStore, decode_warnings
from quakemesh.protocol.alerts import Certificate
from quakemesh.protocol.explanations import Explanation, SignedExplanation
from quakemesh.seismology.alarm_area import INTENSITY_MAX, INTENSITY_MIN
from quakemesh.uptime import get_uptime_s
from quakemesh.warning.policy import (
    DEFAULT_ALARM_INTENSITY,
    Action,
    AppliedState,
    Position,
    select_stream_reports,
)
from quakemesh.warning.state import WarningState
from quakemesh.warning.tables import AppliedTable

_RECEIVER_NAME = "subscriber"
_STORED_EVENT_COUNT_MAX = 256


@dataclass(frozen=True, slots=True)
class ReceivedAlert:
    """`record` is the public JSON object, built from the verified `certificate`.

    `warning_id` is equal for all versions and event IDs of one quake. If `is_live` is False, the alert is
    expired, merged or cancelled, and only updates an earlier warning. `alarm` is what a siren at the
    subscriber's position would do now, and None without a position.
    """

    record: dict[str, Any]
    received_time: float
    warning_id: str
    is_live: bool
    certificate: Certificate
    alarm: Literal["sound", "cancel"] | None = None


class ReportPlanner:
    """`stored` has the reports of this process and of earlier ones, which other programs may have written."""

    def __init__(self, position: Position | None = None) -> None:
        self._position = position
        self.stored = AppliedTable(_STORED_EVENT_COUNT_MAX)
        self._applied = AppliedTable()
        self._unconfirmed_alarm: Action | None = None

    def restore_records(self, records: Sequence[AppliedState]) -> None:
        """An alarm that the caller has handled does not sound again, and is cancelled wherever it sounded."""
        self.stored.add_states(records)
        self._applied.add_states(
            AppliedState(item.warning_id, item.event_ids, item.alarm) for item in records if item.alarm
        )

    def confirm_alarm(self) -> bool:
        """Call it once the caller has handled the last report. Return whether `stored` has changed."""
        action, self._unconfirmed_alarm = self._unconfirmed_alarm, None
        if action is not None:
            self.stored.record_action(action)
        return action is not None

    def plan_reports(self, state: WarningState, now: float, is_resumed: bool = False) -> list[Action]:
        """A live version is reported again after a restart. `is_resumed` stands for a stored record."""
        stored, actions = self.stored.get_state(state.event_ids), self._applied.plan_actions(state, None, now)
        applied = self._applied.get_state(state.event_ids)
        reports = select_stream_reports(actions, applied)
        if not reports and not applied.reports and (stored.reports or is_resumed):
            reports = [
                item for item in actions if item.kind == "report" and item.version.alert.status != "active"
            ]
        return [
            action._replace(warning_id=applied.warning_id or stored.warning_id or action.warning_id)
            for action in reports
            if (action.version.alert.version, action.is_live)
            > (stored.reports.get(action.version.alert.event_id, (-1,))[0], False)
        ]

    def take_alarm_action(
        self, state: WarningState, warning_id: str, now: float
    ) -> Literal["sound", "cancel"] | None:
        for action in self._applied.plan_actions(state, self._position, now):
            if action.kind in ("sound", "update", "cancel"):
                self._unconfirmed_alarm = action._replace(warning_id=warning_id)
                self._applied.record_action(self._unconfirmed_alarm)
                return "sound" if action.kind == "sound" else "cancel" if action.kind == "cancel" else None
        return None

    def record_report(self, action: Action) -> None:
        self._applied.record_action(action)
        self.stored.record_action(action)


async def subscribe(
    urls: str | Sequence[str],
    network_key: str | None = None,
    *,
    on_connected: Callable[[str], object] = lambda _url: None,
    on_explanation: Callable[[Explanation], object] = lambda _explanation: None,
    position: tuple[float, float] | None = None,
    ssl_context: ssl.SSLContext | None = None,
    resumes_warnings: bool = False,
    alarm_intensity: float = DEFAULT_ALARM_INTENSITY,
    state_file: Path | Literal["default"] | None = "default",
) -> AsyncGenerator[ReceivedAlert, None]:
    """Hold a stream to each gateway in `urls`, and yield each verified version once, in increasing order.

    `on_connected` gets a gateway's URL whenever its stream is open and the keys are loaded. `position`
    (latitude, longitude) is rounded to about 5 km and sets the subscriber's order in the gateway's fan-out.
    The exact position and `alarm_intensity` decide each alert's `alarm`.
    `on_explanation` gets each verified explanation from the operator once.
    `state_file` keeps what was yielded, so that the next call yields the cancellations of those warnings, and
    no lower version. The default is under `$XDG_STATE_HOME/quakemesh`, and None stores nothing.
    With `resumes_warnings`, any warning that began before the call has its cancellation yielded, unless that
    is over 15 minutes older than the call.
    Raises InputError if an argument is invalid or every gateway belongs to another network.
    """

    def handle_update(update: Update) -> None:
        if isinstance(update, SignedExplanation):
            on_explanation(update.explanation)

    def restore_reports(content: StoredWarnings) -> None:
        planner.restore_records(content.applied.get(_RECEIVER_NAME, ()))
        subscription.repeat_history()  # After a slow read, the streams have begun without these records.

    def is_resumed(state: WarningState) -> bool:
        alert = state.latest.alert
        start_time = subscription.clock.get_time() - get_uptime_s() + start_uptime_s
        is_recent = alert.solution.origin_time < start_time < alert.issued_time + REPLAY_DURATION_S
        return resumes_warnings and state.is_cancelled and is_recent

    if not INTENSITY_MIN <= alarm_intensity <= INTENSITY_MAX:
        raise InputError(
            f"alarm_intensity is {alarm_intensity}; expected {INTENSITY_MIN:g} to {INTENSITY_MAX:g}"
        )
    urls, start_uptime_s = [urls] if isinstance(urls, str) else urls, get_uptime_s()
    planner = ReportPlanner(None if position is None else Position(*position, alarm_intensity))
    subscription = Subscription(
        urls, TrustStore(network_key), on_connected, position, ssl_context, handle_update
    )
    if resumes_warnings:
        subscription.extend_replay(0.0)
    store = WarningStore(
        _build_default_path(network_key or sorted(urls), position)
        if state_file == "default"
        else Path(state_file or ""),
        decode_warnings,
        restore_reports,
        lambda: StoredWarnings(applied={_RECEIVER_NAME: list(planner.stored)}),
    )
    async with contextlib.AsyncExitStack() as stack:
        if state_file is not None:
            task = asyncio.create_task(store.run())
            stack.push_async_callback(asyncio.wait, [task])
            stack.callback(task.cancel)
            await store.wait_until_loaded()
        await stack.enter_async_context(subscription)
        while True:
            state, received_time = await subscription.receive_state()
            for action in planner.plan_reports(state, get_uptime_s(), is_resumed(state)):
                version, warning_id = action.version, action.warning_id
                subscription.extend_replay(version.alert.issued_time)
                record = build_public_record(version.alert, warning_id)
                is_live = state.is_live(version, get_uptime_s())
                alarm = planner.take_alarm_action(state, warning_id, get_uptime_s())
                # First, so that a version on which the caller fails does not recur at each of its starts.
                planner.record_report(action)
                store.start_write()
                yield ReceivedAlert(record, received_time, warning_id, is_live, version.certificate, alarm)
                if planner.confirm_alarm():
                    store.start_write()


def _build_default_path(network: object, position: object) -> Path:
    name = hashlib.blake2b(repr((sys.argv[:1], network, position)).encode(), digest_size=8).hexdigest()
    directory = os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state")
    return Path(directory, "quakemesh", f"subscriber-{name}.msgpack")
