"""When an alert is worth waking someone: the rule shared by sirens, notifications and the resident's page."""

import math
from typing import Annotated, Literal

import msgspec
from cachetools import FIFOCache

from quakemesh.mesh.effects import Delivery
from quakemesh.seismology.alarm_rule import compute_alarm_magnitude
from quakemesh.seismology.ground_motion import predict_shaking
from quakemesh.seismology.types import Solution

Intensity = Annotated[float, msgspec.Meta(ge=1, le=10)]
"""Modified Mercalli intensity."""

DEFAULT_ALARM_INTENSITY = 4.0

AlarmAction = Literal["sound", "cancel"]

_EVENT_COUNT_MAX = 1024
_CANCELLATION_COUNT_MAX = 64


def predict_upper_intensity(solution: Solution, latitude: float, longitude: float) -> float:
    """Return the intensity with which thresholds are compared. It allows for a rupture that is growing."""
    magnitude = float(compute_alarm_magnitude(solution.magnitude, solution.magnitude_uncertainty))
    upper_solution = msgspec.structs.replace(solution, magnitude=magnitude)
    return predict_shaking(upper_solution, latitude, longitude).intensity


class Alarm:
    """The alarm state of one position. Each warning sounds at most once and is cancelled at most once.

    With `cancels_unknown`, it also cancels a warning that it may have sounded before a restart. With
    `area_size_degrees`, the position is the center of a square, whose point nearest to the epicenter decides.
    """

    def __init__(
        self,
        latitude: float,
        longitude: float,
        alarm_intensity: float,
        *,
        cancels_unknown: bool = False,
        area_size_degrees: float = 0.0,
    ) -> None:
        self._position = (latitude, longitude)
        self._offset_degrees_max = area_size_degrees / 2
        self._alarm_intensity = alarm_intensity
        self._cancels_unknown = cancels_unknown
        self._sounded_ids: FIFOCache[str, None] = FIFOCache(_EVENT_COUNT_MAX)
        # Apart, because hundreds of old versions can arrive together, and must not evict a current warning.
        self._possibly_sounded_ids: FIFOCache[str, None] = FIFOCache(_EVENT_COUNT_MAX)
        self._cancelled_warning_ids: FIFOCache[str, None] = FIFOCache(_EVENT_COUNT_MAX)
        self._cancellations: FIFOCache[str, Delivery] = FIFOCache(_CANCELLATION_COUNT_MAX)

    def has_sounded(self, warning_id: str) -> bool:
        return warning_id in self._sounded_ids or warning_id in self._possibly_sounded_ids

    def set_position(self, latitude: float, longitude: float) -> None:
        self._position = (latitude, longitude)

    def record_action(self, delivery: Delivery) -> None:
        """Record that `delivery` has sounded or cancelled its warning."""
        if delivery.certificate.alert.status == "cancelled":
            self._cancelled_warning_ids[delivery.warning_id] = None
        else:
            self._sounded_ids.update(dict.fromkeys(delivery.event_ids))

    def record_possible_alarm(self, delivery: Delivery) -> None:
        """Its warning is then cancelled as if it had sounded, but can still sound."""
        self._possibly_sounded_ids.update(dict.fromkeys(delivery.event_ids))

    def record_foreign_alarm(self, event_id: str, is_past: bool) -> None:
        """Record that another sender has alarmed this position, perhaps for an unknown version."""
        if not is_past:
            self._discard_cancellations({event_id})
        self._possibly_sounded_ids[event_id] = None

    def select_action(self, delivery: Delivery) -> AlarmAction | None:
        alert, event_ids = delivery.certificate.alert, delivery.event_ids
        # A merge can join two warnings, of which only one has sounded.
        for known_ids in (self._sounded_ids, self._possibly_sounded_ids):
            if any(event_id in known_ids for event_id in event_ids):
                known_ids.update(dict.fromkeys(event_ids))
        if delivery.warning_id in self._cancelled_warning_ids:
            return None
        if delivery.warning_id not in self._sounded_ids:
            if alert.status == "active" and not delivery.is_expired:
                if self._reaches_threshold(alert.solution):
                    self._discard_cancellations(event_ids)
                    self.record_action(delivery)
                    return "sound"
            elif (
                self._cancels_unknown
                and not self.has_sounded(delivery.warning_id)
                and self._reaches_threshold(alert.solution)
            ):
                self._possibly_sounded_ids.update(dict.fromkeys(event_ids))
        if alert.status == "cancelled":
            if self.has_sounded(delivery.warning_id):
                self.record_action(delivery)
                return "cancel"
            self._cancellations[alert.event_id] = delivery
        return None

    def take_overdue_cancellations(self) -> list[Delivery]:
        """Return each cancellation that arrived before the version which shows that its warning sounded."""
        overdue = [
            self._cancellations.pop(event_id)
            for event_id, delivery in list(self._cancellations.items())
            if any(map(self.has_sounded, delivery.event_ids))
        ]
        return [delivery for delivery in overdue if self.select_action(delivery) == "cancel"]

    def list_actions(self, delivery: Delivery) -> list[tuple[Delivery, AlarmAction]]:
        """Return the action of `delivery`, if any, and the cancellations that it makes overdue."""
        action = self.select_action(delivery)
        actions = [] if action is None else [(delivery, action)]
        return actions + [(cancellation, "cancel") for cancellation in self.take_overdue_cancellations()]

    def _discard_cancellations(self, event_ids: set[str]) -> None:
        """An earlier cancellation of another ID must not end an alarm that starts now."""
        for event_id, cancellation in list(self._cancellations.items()):
            if cancellation.event_ids & event_ids:
                del self._cancellations[event_id]

    def _reaches_threshold(self, solution: Solution) -> bool:
        (latitude, longitude), limit = self._position, self._offset_degrees_max
        latitude += max(-limit, min(solution.latitude - latitude, limit))
        longitude += max(-limit, min(math.remainder(solution.longitude - longitude, 360), limit))
        return predict_upper_intensity(solution, latitude, longitude) >= self._alarm_intensity
