"""Decides which of a district's observed shaking the committee must hear of. `replay` runs it too."""

import math
from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import replace

from quakemesh.mesh.consensus.event_merging import KnownEvent, match_event
from quakemesh.mesh.roles.shaking_events import (
    DETECTOR_TIMEOUT_S,
    RENEWAL_LIFE_S,
    get_earliest_pick_time,
    get_latest_area,
    is_peak_cancelled,
    list_open_alerts,
    needs_renewal,
    select_alert,
)
from quakemesh.mesh.roles.shaking_history import AlarmHistory
from quakemesh.protocol.alerts import Alert
from quakemesh.protocol.messages import SHAKING_PEAK_COUNT_MAX
from quakemesh.seismology.alarm_area import AlarmArea, merge_areas
from quakemesh.seismology.alarm_coverage import AlarmCoverage, Gain
from quakemesh.seismology.alarm_field import PEAK_LEVEL_MIN, ShakingField
from quakemesh.seismology.alarm_rule import forecast_shaking_area
from quakemesh.seismology.alarm_source import PICK_SPREAD_S, estimate_nearby_source
from quakemesh.seismology.quorum import select_quorum
from quakemesh.seismology.tracking.events import is_same_quake
from quakemesh.seismology.types import (
    LEVEL_MAX,
    PICK_AGE_S_MAX,
    Detection,
    Observation,
    ShakingPeak,
    Solution,
    StationTable,
)

_URGENT_INTERVAL_S = 0.05
_REPETITION_INTERVAL_S = 0.5
_INTERVAL_S = 1.0
_RISE_RATIO_MIN = 1.2
_EVIDENCE_LIFE_S_MIN = 4.0


class ShakingReview(NamedTuple):
    """`peaks` are due for a report, which needs a quorum of `renewing_observations` if there are any.

    `detection` is a quake that only its shaking proves. `next_time` is when to review again without input.
    """

    peaks: tuple[ShakingPeak, ...] = ()
    renewing_observations: Sequence[Observation] = ()
    detection: Detection | None = None
    next_time: float = math.inf


class ShakingMonitor:
    def __init__(self, stations: StationTable) -> None:
        self._stations = stations
        self._coverage = AlarmCoverage(stations)
        self.history = AlarmHistory()
        self._reported_levels: tuple[float, ...] = ()
        self._reported_area: AlarmArea = b""
        self._reported_time = self._reviewed_time = -math.inf

    def review_field(
        self, field: ShakingField, alerts: Sequence[Alert], detections: Sequence[Detection], now: float
    ) -> ShakingReview:
        """`alerts` has the current version of each known event, and `detections` are the detector's.

        Each strong peak that no live version covers is either reported for an event, or starts a new one.
        """
        open_alerts = list_open_alerts(alerts, now)
        self.history.set_alerts(open_alerts)
        area = get_latest_area(open_alerts)
        # Until the first version, the review runs with each evaluation, so that it delays nothing.
        interval_s = _URGENT_INTERVAL_S if area else 0.0
        if area and self._coverage.is_network_alarmed(area):
            interval_s = _REPETITION_INTERVAL_S
        if self._reviewed_time <= now < self._reviewed_time + interval_s:
            return ShakingReview(next_time=self._reviewed_time + interval_s)
        areas = [area, *(alert.get_alarm_area() for alert in open_alerts if alert.is_live(now))]
        peaks = self._mark_peaks(field.find_peaks(now, PEAK_LEVEL_MIN, SHAKING_PEAK_COUNT_MAX, areas))
        patches = self._mark_peaks(self._find_patches(field, peaks, open_alerts, now))
        if peaks := peaks + patches:
            self._reviewed_time = now
        if not (peaks := [peak for peak in peaks if not is_peak_cancelled(peak, alerts, detections, now)]):
            return ShakingReview()
        detection: Detection | None = None
        gains: dict[ShakingPeak, Gain] = {}
        renewing_observations: Sequence[Observation] = ()
        for peak in peaks:
            if peak in patches and now < peak.first_time + DETECTOR_TIMEOUT_S:
                # In a large quake, a version for a patch would only delay the one that alarms widely.
                gains[peak] = Gain.NONE
                continue
            if (alert := select_alert(peak, open_alerts, now)) is None:
                unpublished = _list_unpublished_solutions(detections, alerts)
                # Just after another quake, strong shaking needs no further proof.
                if peak.is_strong and (
                    open_alerts or peak in patches or field.has_lasting_shaking(peak, now)
                ):
                    detection = detection or self._detect_quake(field, peak, alerts, unpublished, now)
                # The first version of a quake that is being proposed should already have its area.
                is_proposed = detection is not None or (unpublished and not open_alerts)
                gains[peak] = Gain.WIDENS if is_proposed else Gain.NONE
                continue
            gains[peak] = self._measure_gain(
                b"" if needs_renewal(alert, peak) else alert.get_alarm_area(), peak
            )
            if gains[peak] and not renewing_observations and not alert.is_live(now + RENEWAL_LIFE_S):
                expiry_time = max(alert.expiry_time, now) + _EVIDENCE_LIFE_S_MIN
                renewing_observations = field.list_observations(peak, expiry_time - PICK_AGE_S_MAX)
        due_peaks = sorted(filter(gains.__getitem__, peaks), key=gains.__getitem__, reverse=True)
        del due_peaks[SHAKING_PEAK_COUNT_MAX:]
        if not due_peaks:
            waiting = (peak for peak in peaks if peak.is_strong or peak in patches)
            deadlines = (peak.first_time + DETECTOR_TIMEOUT_S for peak in waiting)
            return ShakingReview(next_time=min((time for time in deadlines if time > now), default=math.inf))
        levels, interval_s = tuple(peak.level for peak in due_peaks), _INTERVAL_S
        if gains[due_peaks[0]] is Gain.WIDENS:
            interval_s = _URGENT_INTERVAL_S if self._is_news(levels, area) else _REPETITION_INTERVAL_S
        if self._reported_time <= now < self._reported_time + interval_s:
            return ShakingReview(detection=detection, next_time=self._reported_time + interval_s)
        self._reported_levels, self._reported_area, self._reported_time = levels, area, now
        return ShakingReview(
            tuple(due_peaks),
            renewing_observations,
            detection,
            now + max(interval_s, _REPETITION_INTERVAL_S),
        )

    def _mark_peaks(self, peaks: Sequence[ShakingPeak]) -> list[ShakingPeak]:
        return [
            replace(peak, finished_event_id=self.history.find_finished_event_id(peak))
            if peak.is_strong
            else peak
            for peak in peaks
        ]

    def _find_patches(
        self, field: ShakingField, peaks: Sequence[ShakingPeak], open_alerts: Sequence[Alert], now: float
    ) -> list[ShakingPeak]:
        """Return the patches that neither an alert nor the `peaks` that will widen it alarm."""
        if not field.has_patch_sites(now - PICK_AGE_S_MAX):
            return []
        patches: list[ShakingPeak] = []
        live_areas = [forecast_shaking_area(peak) for peak in peaks if peak.is_strong and open_alerts]
        for alert in open_alerts:
            area = alert.get_alarm_area()
            zones = [
                forecast_shaking_area(peak)
                for peak in peaks
                if select_alert(peak, open_alerts, now) is alert
                and self._measure_gain(area, peak) is Gain.WIDENS
            ]
            area, start_time = merge_areas(area, *zones), get_earliest_pick_time(alert.solution)
            patches += [
                patch
                for patch in field.find_patches(now, start_time, area, SHAKING_PEAK_COUNT_MAX)
                if now - patch.arrival_time < PICK_AGE_S_MAX
                and select_alert(patch, open_alerts, now) is alert
            ]
            live_areas += [area] if alert.is_live(now) else []
        return patches or field.find_lasting_patches(now, merge_areas(*live_areas), SHAKING_PEAK_COUNT_MAX)

    def _detect_quake(
        self,
        field: ShakingField,
        peak: ShakingPeak,
        alerts: Sequence[Alert],
        unpublished: Sequence[Solution],
        now: float,
    ) -> Detection | None:
        """Return a new event for `peak`, unless the detector proposes one among `unpublished`."""
        if not field.has_updates or now - peak.first_time < DETECTOR_TIMEOUT_S:
            return None
        fresh = field.list_observations(peak, now + _EVIDENCE_LIFE_S_MIN - PICK_AGE_S_MAX)
        observations = [item for item in fresh if item.arrival_time >= peak.arrival_time - PICK_SPREAD_S]
        # The picks of slowly growing shaking coincide only now and then.
        if not (observations := observations if select_quorum(self._stations, observations) else fresh):
            return None
        solution = estimate_nearby_source(peak, observations, [alert.solution for alert in alerts])
        if any(is_same_quake(other, solution) for other in unpublished):
            return None
        return Detection(solution, tuple(observations))

    def _measure_gain(self, area: AlarmArea, peak: ShakingPeak) -> Gain:
        return self._coverage.measure_gain(area, forecast_shaking_area(peak), peak.radius_km)

    def _is_news(self, levels: tuple[float, ...], area: AlarmArea) -> bool:
        """Return whether the last report, which the committee may still be acting on, would alarm less."""
        if area != self._reported_area:
            return levels != self._reported_levels
        previous_level = max(self._reported_levels, default=0.0)
        return previous_level < min(_RISE_RATIO_MIN * previous_level + 1e-9, LEVEL_MAX) <= max(levels)


def _list_unpublished_solutions(detections: Sequence[Detection], alerts: Sequence[Alert]) -> list[Solution]:
    solutions = (item.solution for item in detections if not item.solution.is_refuted)
    return [solution for solution in solutions if match_event(solution, map(KnownEvent, alerts)) is None]
