"""A receiver's bounded tables of warnings and of what it has done about them, both indexed by event ID."""

import functools
import math
from collections.abc import Iterable, Iterator

from cachetools import LRUCache
from msgspec.structs import replace

from quakemesh.protocol.alerts import Alert
from quakemesh.protocol.explanations import SignedExplanation
from quakemesh.seismology.tracking.events import (
    ONSET_INTERVAL_S_MAX,
    are_separate_sources,
    find_same_quake,
    is_same_p_wave,
)
from quakemesh.seismology.tracking.solutions import get_onset
from quakemesh.warning.policy import (
    Action,
    AppliedState,
    Position,
    apply_action,
    merge_applied_states,
    plan_actions,
)
from quakemesh.warning.state import AlertVersion, WarningState, merge_states

WARNING_COUNT_MAX = 128
APPLIED_EVENT_COUNT_MAX = 4096
LINKED_EVENT_SIZE = 0.5
"""What a linked ID counts toward that limit. A merge adds an ID, and must not evict an unmerged one."""


class WarningTable:
    """Groups verified versions into warnings. `now` is an uptime.

    Each method that adds something returns the merged state, or None if that has nothing new.
    """

    def __init__(self) -> None:
        self._states: dict[str, WarningState] = {}
        self._warning_ids: dict[str, str] = {}
        self._early_explanations: LRUCache[str, SignedExplanation] = LRUCache(WARNING_COUNT_MAX)

    def __iter__(self) -> Iterator[WarningState]:
        """The state that changed last comes last."""
        return iter(self._states.values())

    def get_state(self, event_id: str) -> WarningState | None:
        return self._states.get(self._warning_ids.get(event_id, ""))

    def add_version(self, version: AlertVersion, now: float) -> WarningState | None:
        """A version with no known ID joins the warning of the same quake, if there is one."""
        return self._merge_state(WarningState(version.alert.event_id, (version,)), self, now)

    def add_explanation(self, explanation: SignedExplanation, now: float) -> WarningState | None:
        """The explanation of an unknown event is merged with that event's first version."""
        if (state := self.get_state(event_id := explanation.explanation.event_id)) is not None:
            return self.add_state(replace(state, explanation=explanation), now)
        if explanation.replaces(self._early_explanations.get(event_id)):
            self._early_explanations[event_id] = explanation
        return None

    def add_state(self, state: WarningState, now: float) -> WarningState | None:
        """Merge a state of another table, which has compared it with all but this table's stored warnings."""
        stored = (item for item in self if all(version.deadline == -math.inf for version in item.versions))
        return self._merge_state(state, stored, now)

    def _merge_state(
        self, state: WarningState, candidates: Iterable[WarningState], now: float
    ) -> WarningState | None:
        warning_ids = {self._warning_ids[item] for item in state.event_ids if item in self._warning_ids}
        known = [self._states[warning_id] for warning_id in warning_ids]
        if known := known or _find_same_quake(state.latest.alert, candidates):
            state = replace(state, warning_id=known[0].warning_id)
        early = filter(None, (self._early_explanations.pop(item, None) for item in state.event_ids))
        merged = functools.reduce(
            merge_states, [*known, *(replace(state, explanation=item) for item in early)], state
        )
        if len(known) == 1 and _summarize_state(merged, now) == _summarize_state(known[0], now):
            return None
        self.set_state(merged, now)
        return merged

    def set_state(self, state: WarningState, now: float) -> None:
        """Copy a result of another table, of which this one is a replica."""
        for event_id in (event_ids := state.event_ids):
            if (known := self.get_state(event_id)) is not None:
                self._remove_state(known)
        self._states[state.warning_id] = state
        self._warning_ids.update(dict.fromkeys(event_ids, state.warning_id))
        if len(self._states) > WARNING_COUNT_MAX:
            # Hundreds of old merges follow a long partition, and must not evict a current warning.
            self._remove_state(min(self, key=lambda item: _rank_state(item, now)))

    def _remove_state(self, state: WarningState) -> None:
        del self._states[state.warning_id]
        for event_id in state.event_ids:
            del self._warning_ids[event_id]


class AppliedTable:
    """`list(table)` is the stored form of every receiver. A lost record costs a repeat, never an alarm."""

    def __init__(self, event_count_max: int = APPLIED_EVENT_COUNT_MAX) -> None:
        self._states: LRUCache[str, AppliedState] = LRUCache(
            event_count_max, lambda state: LINKED_EVENT_SIZE if len(state.event_ids) > 1 else 1
        )

    def __iter__(self) -> Iterator[AppliedState]:
        return iter({id(state): state for state in self._states.values()}.values())

    def get_state(self, event_ids: Iterable[str]) -> AppliedState:
        """Return the merged records of `event_ids`, which is empty if there are none."""
        states = {id(state): state for state in map(self._states.get, event_ids) if state is not None}
        return functools.reduce(merge_applied_states, states.values()) if states else AppliedState()

    def plan_actions(self, state: WarningState, position: Position | None, now: float) -> list[Action]:
        applied_state = self.get_state(state.event_ids)
        if applied_state.event_ids and not state.event_ids <= applied_state.event_ids:
            self._set_state(
                applied_state := replace(applied_state, event_ids=applied_state.event_ids | state.event_ids)
            )
        return plan_actions(state, applied_state, position, now)

    def record_action(self, action: Action) -> None:
        self._set_state(apply_action(self.get_state(action.state.event_ids), action))

    def add_states(self, states: Iterable[AppliedState]) -> None:
        """Merge stored records, or those of another sender, with the present ones."""
        for state in states:
            self._set_state(merge_applied_states(self.get_state(state.event_ids), state))

    def _set_state(self, state: AppliedState) -> None:
        self._states.update(dict.fromkeys(state.event_ids, state))


def _find_same_quake(alert: Alert, states: Iterable[WarningState]) -> list[WarningState]:
    """Return the warning, if any, to which the other side of a partition has given the ID of `alert`."""
    solution, onset_time = alert.solution, get_onset(alert.solution).time
    candidates = (
        (state, known.solution)
        for state in states
        for known in (version.alert for version in state.versions)
        if abs(get_onset(known.solution).time - onset_time) <= ONSET_INTERVAL_S_MAX
        and not (alert.drill or known.drill)
        and known.clock_step_count == alert.clock_step_count
        # A cancelled warning must not absorb the next quake.
        and (not state.list_cancellations() or is_same_p_wave(known.solution, solution))
        and not are_separate_sources(known.solution, solution)
    )
    match = find_same_quake(solution, candidates)
    return [] if match is None else [match]


def _summarize_state(state: WarningState, now: float) -> object:
    """Every copy of a version has a slightly different deadline, which is no change."""
    versions = [
        (item.alert.event_id, item.alert.version, now <= item.deadline, item.deadline > -math.inf)
        for item in state.versions
    ]
    return versions, [item.is_released for item in state.versions], state.explanation


def _rank_state(state: WarningState, now: float) -> tuple[bool, float]:
    return max((now <= item.deadline, item.alert.solution.origin_time) for item in state.versions)
