"""The whole alarm policy: what a receiver must do, given what is known and what it has done.

A receiver calls `plan_actions` whenever a warning's state changes, executes the kinds of action that it
supports, and records each with `apply_action`. An action is planned again until it has been recorded, so
lost, repeated and reordered versions need no special case, and neither does a restart.

| Action  | When                                                                                       |
|---------|--------------------------------------------------------------------------------------------|
| sound   | A live version's area reaches the threshold, and no alarm is recorded or it was cancelled. |
|         | Or the alarm is `ALARM_DURATION_S` old, and the intensity is `REPEAT_INTENSITY_RISE` up.   |
| update  | The intensity has risen during the alarm. It makes no sound.                               |
| cancel  | An ID is cancelled, no open ID reaches the threshold, and the position was in the area.    |
| report  | An ID has a newer version, or one that was reported as expired has proved live.            |
| explain | The operator's explanation has new texts.                                                  |

`tests/warning/vectors.json` has the cases that any port must pass.
"""

import functools
import math
import zlib
from collections.abc import Iterator
from typing import Annotated, Literal, NamedTuple

import msgspec
from msgspec.structs import replace

from quakemesh.protocol.explanations import SignedExplanation
from quakemesh.protocol.site_drills import is_site_drill, is_site_drilled
from quakemesh.seismology.alarm_area import INTENSITY_MAX, AlarmArea, compute_area_intensity
from quakemesh.warning.state import AlertVersion, WarningState

Intensity = Annotated[float, msgspec.Meta(ge=1, le=10)]
"""Modified Mercalli intensity."""

DEFAULT_ALARM_INTENSITY = 4.0
ALARM_DURATION_S = 30.0
"""Between the signed issue times of two versions, so that it depends on no receiver's clock."""
REPEAT_INTENSITY_RISE = 1.0
"""A second quake may have been given the first one's ID."""

ActionKind = Literal["sound", "update", "cancel", "report", "explain"]


class Position(NamedTuple):
    """A receiver is alarmed if the intensity reaches `alarm_intensity` anywhere within `radius_km`."""

    latitude: float
    longitude: float
    alarm_intensity: float = DEFAULT_ALARM_INTENSITY
    radius_km: float = 0.0
    site_id: str = ""
    """Only a node has one."""

    def compute_intensity(self, version: AlertVersion) -> float:
        """Return the highest intensity that `version`, or an earlier one, has forecast here."""
        if is_site_drill(version.alert):
            return INTENSITY_MAX if is_site_drilled(version.alert, self.site_id) else 0.0
        return _compute_intensity(version.alert.get_alarm_area(), self)

    def is_reached(self, version: AlertVersion) -> bool:
        return not version.is_shadow and self.compute_intensity(version) >= self.alarm_intensity


class AppliedAlarm(msgspec.Struct, frozen=True, array_like=True):
    """`issued_time` is that of the version that sounded, and `intensity` the highest during the alarm."""

    issued_time: float
    intensity: float
    is_cancelled: bool = False


class AppliedState(msgspec.Struct, frozen=True, omit_defaults=True):
    """What one receiver has done about one warning. It has no local time, and so is storable."""

    warning_id: str = ""
    """The warning's ID at the receiver's first action. A merge does not change it."""
    event_ids: frozenset[str] = frozenset()
    alarm: AppliedAlarm | None = None
    reports: dict[str, tuple[int, bool]] = {}
    """By event ID, the last version that was reported, and whether it was live."""
    explanation: tuple[int, int] = (0, 0)
    """The `issued_time_ms` of the last explanation, and the checksum of its texts."""


class Action(NamedTuple):
    """`version` is the cause of the action. `intensity` is its forecast for the position, if there is one."""

    kind: ActionKind
    state: WarningState
    version: AlertVersion
    warning_id: str
    intensity: float = 0.0
    is_live: bool = False


def plan_actions(
    state: WarningState, applied_state: AppliedState, position: Position | None, now: float
) -> list[Action]:
    """Return the actions that are due at the uptime `now`, the alarm's first. No `position`, no alarm."""
    warning_id, actions = applied_state.warning_id or state.warning_id, []
    if position is not None:
        actions += [
            Action(
                kind, state, version, warning_id, position.compute_intensity(version), version.is_live(now)
            )
            for kind, version in _plan_alarm(state, applied_state.alarm, position, now)
        ]
    for version in sorted(
        state.versions, key=lambda item: (not state.is_live(item, now), item.alert.issued_time_ms)
    ):
        alert, is_live = version.alert, state.is_live(version, now)
        if (alert.version, is_live) > applied_state.reports.get(alert.event_id, (-1, False)):
            actions.append(Action("report", state, version, warning_id, is_live=is_live))
    if state.explanation is not None:
        issued_time_ms, checksum = _identify_explanation(state.explanation)
        if issued_time_ms > applied_state.explanation[0] and checksum != applied_state.explanation[1]:
            actions.append(Action("explain", state, state.latest, warning_id))
    return actions


def select_stream_reports(actions: list[Action], applied_state: AppliedState) -> list[Action]:
    """Return the reports for a stream that has each version once, and begins each warning with a live one."""
    reports = [
        action
        for action in actions
        if action.kind == "report"
        and action.version.alert.version > applied_state.reports.get(action.version.alert.event_id, (-1,))[0]
    ]
    return reports if applied_state.reports or any(action.is_live for action in reports) else []


def _plan_alarm(
    state: WarningState, alarm: AppliedAlarm | None, position: Position, now: float
) -> Iterator[tuple[ActionKind, AlertVersion]]:
    """Yield at most one action."""
    reaching = sorted(filter(position.is_reached, state.list_open_versions()), key=position.compute_intensity)
    live = [version for version in reaching if version.is_live(now)]
    if not reaching:
        # Without a record, another gateway may have sounded, or a write may have failed.
        needs_cancellation = (
            not alarm.is_cancelled if alarm else any(map(position.is_reached, state.versions))
        )
        if needs_cancellation and (cancellations := state.list_cancellations()):
            yield "cancel", max(cancellations, key=lambda version: version.alert.issued_time_ms)
    elif alarm is None or alarm.is_cancelled:
        if live:
            yield "sound", live[-1]
    else:
        rise_min = alarm.intensity + REPEAT_INTENSITY_RISE
        if live and not _is_during(alarm, live[-1]) and position.compute_intensity(live[-1]) >= rise_min:
            yield "sound", live[-1]
        elif _is_during(alarm, reaching[-1]) and position.compute_intensity(reaching[-1]) > alarm.intensity:
            yield "update", reaching[-1]


def apply_action(applied_state: AppliedState, action: Action) -> AppliedState:
    """Return `applied_state` after the receiver has executed `action`."""
    alert, alarm = action.version.alert, applied_state.alarm
    result = replace(
        applied_state,
        warning_id=applied_state.warning_id or action.warning_id,
        event_ids=applied_state.event_ids | action.state.event_ids,
    )
    match action.kind:
        case "sound":
            return replace(result, alarm=AppliedAlarm(alert.issued_time, action.intensity))
        case "update" if alarm is not None:
            return replace(result, alarm=replace(alarm, intensity=max(alarm.intensity, action.intensity)))
        case "cancel":
            return replace(result, alarm=AppliedAlarm(alert.issued_time, 0.0, is_cancelled=True))
        case "report":
            report = max((alert.version, action.is_live), result.reports.get(alert.event_id, (-1, False)))
            return replace(result, reports=result.reports | {alert.event_id: report})
        case "explain" if action.state.explanation is not None:
            return replace(result, explanation=_identify_explanation(action.state.explanation))
    return result


def merge_applied_states(first: AppliedState, second: AppliedState) -> AppliedState:
    """Return the record of two warnings that have proved to be one. An alarm outranks a cancellation."""

    def rank_state(state: AppliedState) -> tuple[float, ...]:
        alarm = state.alarm
        return (-math.inf,) if alarm is None else (not alarm.is_cancelled, alarm.issued_time, alarm.intensity)

    leading = max(
        sorted((first, second), key=lambda state: (not state.warning_id, state.warning_id)), key=rank_state
    )
    return AppliedState(
        leading.warning_id,
        first.event_ids | second.event_ids,
        leading.alarm,
        dict(sorted((*first.reports.items(), *second.reports.items()))),
        max(first.explanation, second.explanation),
    )


@functools.lru_cache(maxsize=16)
def _compute_intensity(area: AlarmArea, position: Position) -> float:
    return float(compute_area_intensity(area, position.latitude, position.longitude, position.radius_km))


def _is_during(alarm: AppliedAlarm, version: AlertVersion) -> bool:
    return abs(version.alert.issued_time - alarm.issued_time) < ALARM_DURATION_S


def _identify_explanation(signed: SignedExplanation) -> tuple[int, int]:
    """After a rotation of the key, the same texts are signed again with a later time."""
    return signed.explanation.issued_time_ms, zlib.crc32(msgspec.json.encode(signed.explanation.texts))
