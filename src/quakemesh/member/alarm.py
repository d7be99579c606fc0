"""When an alert is worth waking someone: the rule shared by sirens, notifications and the resident's page."""

import time
from dataclasses import dataclass
from typing import Annotated, Literal

import msgspec

from quakemesh.mesh.effects import Delivery
from quakemesh.seismology.alarm_rule import compute_alarm_magnitude
from quakemesh.seismology.ground_motion import predict_shaking
from quakemesh.seismology.types import PICK_AGE_S_MAX, Solution

Intensity = Annotated[float, msgspec.Meta(ge=1, le=10)]
"""Modified Mercalli intensity."""

DEFAULT_ALARM_INTENSITY = 4.0

AlarmAction = Literal["sound", "cancel"]

_WARNING_COUNT_MAX = 64


def predict_upper_intensity(solution: Solution, latitude: float, longitude: float) -> float:
    """Return the intensity with which thresholds are compared. It allows for a rupture that is growing."""
    magnitude = float(compute_alarm_magnitude(solution.magnitude, solution.magnitude_uncertainty))
    upper_solution = msgspec.structs.replace(solution, magnitude=magnitude)
    return predict_shaking(upper_solution, latitude, longitude).intensity


@dataclass(slots=True)
class _WarningState:
    sound_deadline: float
    last_action: AlarmAction | None = None


class Alarm:
    """The alarm state of one position. Each warning sounds at most once and is cancelled at most once.

    With `cancels_unknown`, it also cancels a warning that it may have sounded before a restart.
    """

    def __init__(
        self, latitude: float, longitude: float, alarm_intensity: float, *, cancels_unknown: bool = False
    ) -> None:
        self._position = (latitude, longitude)
        self._alarm_intensity = alarm_intensity
        self._cancels_unknown = cancels_unknown
        self._warnings: dict[str, _WarningState] = {}

    def has_sounded(self, warning_id: str) -> bool:
        return warning_id in self._warnings and self._warnings[warning_id].last_action is not None

    def select_action(self, delivery: Delivery) -> AlarmAction | None:
        alert = delivery.certificate.alert
        if alert.status != "cancelled" and alert.issued_time > alert.expiry_time:
            # Hundreds of old merges can arrive together, and must not evict the state of a current warning.
            return None
        # The monotonic clock keeps a node with a wrong wall clock sounding.
        now = time.monotonic()
        may_have_sounded = self._cancels_unknown and delivery.warning_id not in self._warnings
        state = self._warnings.setdefault(delivery.warning_id, _WarningState(now + PICK_AGE_S_MAX))
        if len(self._warnings) > _WARNING_COUNT_MAX:
            del self._warnings[next(iter(self._warnings))]
        if alert.status == "cancelled" and (
            state.last_action == "sound" or (may_have_sounded and self._reaches_threshold(alert.solution))
        ):
            state.last_action = "cancel"
        elif (
            alert.status == "active"
            and state.last_action is None
            and now <= state.sound_deadline
            and self._reaches_threshold(alert.solution)
        ):
            state.last_action = "sound"
        else:
            return None
        return state.last_action

    def _reaches_threshold(self, solution: Solution) -> bool:
        return predict_upper_intensity(solution, *self._position) >= self._alarm_intensity
