"""The part of the event planner that turns observed shaking and source estimates into alarm areas."""

from collections.abc import Iterable, Sequence
from functools import cached_property
from typing import NamedTuple

from cachetools import LRUCache
from msgspec.structs import replace

from quakemesh.mesh.roles.shaking_events import (
    RENEWAL_LIFE_S,
    can_alarm,
    list_open_alerts,
    needs_renewal,
    select_alert,
)
from quakemesh.protocol.alerts import Alert
from quakemesh.protocol.picks import Pick
from quakemesh.seismology.alarm_area import AlarmArea, merge_areas
from quakemesh.seismology.alarm_coverage import AlarmCoverage, Gain
from quakemesh.seismology.alarm_rule import forecast_shaking_area, forecast_source_area, measure_support
from quakemesh.seismology.alarm_source import estimate_nearby_magnitude
from quakemesh.seismology.tracking.solutions import get_onset
from quakemesh.seismology.types import PICK_AGE_S_MAX, Detection, ShakingPeak, Solution, StationTable

_DISTRICT_COUNT_MAX = 128
# An associator repeats its report for as long as no version covers it.
_SHAKING_AGE_S_MAX = 2.5
_ADDED_ZONE_COUNT_MAX = 4
_SUPPORTING_DETECTION_COUNT_MAX = 6


class Shaking(NamedTuple):
    peak: ShakingPeak
    zone: AlarmArea
    evidence: tuple[Pick, ...]
    received_time: float


class AreaPlanner:
    """An area grows only in a version that can still alarm, so all of it has been alarmed."""

    def __init__(self, stations: StationTable) -> None:
        self._stations = stations
        self._districts: LRUCache[int, list[Shaking]] = LRUCache(_DISTRICT_COUNT_MAX)

    @cached_property
    def _coverage(self) -> AlarmCoverage:
        return AlarmCoverage(self._stations)

    @property
    def has_shaking(self) -> bool:
        return bool(self._districts)

    def add_shaking(
        self, district: int, peaks: Iterable[ShakingPeak], evidence: tuple[Pick, ...], now: float
    ) -> None:
        self._districts[district] = [
            Shaking(peak, forecast_shaking_area(peak), evidence, now) for peak in peaks
        ]

    def remove_expired(self, now: float) -> None:
        for district, items in list(self._districts.items()):
            if not items or abs(now - items[0].received_time) > _SHAKING_AGE_S_MAX:
                del self._districts[district]

    def group_shaking(self, alerts: Iterable[Alert], now: float) -> dict[str, list[Shaking]]:
        """Return the shaking of each of `alerts` that has any, by event ID, highest first."""
        groups: dict[str, list[Shaking]] = {}
        items = [item for items in self._districts.values() for item in items]
        open_alerts = list_open_alerts(alerts, now) if items else []
        for item in sorted(items, key=lambda item: -item.peak.level):
            if alert := select_alert(item.peak, open_alerts, now):
                groups.setdefault(alert.event_id, []).append(item)
        return groups

    def forecast_source(self, solution: Solution, detections: Sequence[Detection]) -> AlarmArea:
        """The districts that reported first have the longest records, and so the highest levels."""
        supporting = detections[:_SUPPORTING_DETECTION_COUNT_MAX]
        supports = (measure_support(self._stations, solution, item.observations) for item in supporting)
        return forecast_source_area(solution, supports, len(self._stations.site_index))

    def add_source(
        self, alert: Alert, solution: Solution, detections: Sequence[Detection], now: float
    ) -> tuple[Alert, Gain]:
        """Return `alert` with the zone of `solution`, and what that adds to its area."""
        area, zone = alert.get_alarm_area(), self.forecast_source(solution, detections)
        if not can_alarm(alert, now):
            return alert, Gain.NONE
        return replace(alert, alarm_area=merge_areas(area, zone)), self._coverage.measure_gain(area, zone)

    def measure_alarmed_share(self, alert: Alert) -> float:
        return self._coverage.measure_alarmed_share(alert.get_alarm_area())

    def is_network_alarmed(self, alert: Alert) -> bool:
        return self._coverage.is_network_alarmed(alert.get_alarm_area())

    def widen_alert(self, alert: Alert, shaking: Sequence[Shaking], now: float) -> tuple[Alert, Gain]:
        """Return `alert` with the zones that add to its area, and later evidence if it expires soon."""
        area, total_gain, added = alert.get_alarm_area(), Gain.NONE, list[Shaking]()
        for item in shaking:
            live_area = b"" if needs_renewal(alert, item.peak) and not added else area
            if gain := self._coverage.measure_gain(live_area, item.zone, item.peak.radius_km):
                area, total_gain = merge_areas(area, item.zone), max(total_gain, gain)
                added.append(item)
                if len(added) == _ADDED_ZONE_COUNT_MAX:
                    break
        if not added:
            return alert, Gain.NONE
        draft = replace(alert, alarm_area=area)
        if not alert.is_live(now + RENEWAL_LIFE_S):
            renewals = [replace(draft, evidence=item.evidence) for item in added if item.evidence]
            draft = max([draft, *renewals], key=lambda item: item.expiry_time)
        if not can_alarm(draft, now):
            return alert, Gain.NONE
        return _raise_magnitude(draft, [item.peak for item in added], now), total_gain


def _raise_magnitude(alert: Alert, peaks: Sequence[ShakingPeak], now: float) -> Alert:
    """Once the detectors no longer follow a quake, only the shaking shows that its rupture has grown."""
    if now - get_onset(alert.solution).time < PICK_AGE_S_MAX:
        return alert
    magnitude = max((estimate_nearby_magnitude(peak) for peak in peaks if peak.is_strong), default=0.0)
    return replace(
        alert, solution=replace(alert.solution, magnitude=max(alert.solution.magnitude, magnitude))
    )
