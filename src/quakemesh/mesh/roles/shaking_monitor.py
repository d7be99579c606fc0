"""Decides which of a district's observed shaking the committee must hear of. `replay` runs it too."""

import math
from collections.abc import Sequence
from typing import NamedTuple

from quakemesh.mesh.roles.shaking_events import (
    DETECTOR_TIMEOUT_S,
    RENEWAL_LIFE_S,
    can_alarm,
    get_earliest_pick_time,
    get_latest_area,
    list_open_alerts,
    select_alert,
)
from quakemesh.protocol.alerts import Alert
from quakemesh.protocol.messages import SHAKING_PEAK_COUNT_MAX
from quakemesh.seismology.alarm_area import AlarmArea, merge_areas
from quakemesh.seismology.alarm_coverage import AlarmCoverage, Gain
from quakemesh.seismology.alarm_field import (
    PEAK_LEVEL_MIN,
    QUAKE_FREQUENCY_HZ_MAX,
    ShakingField,
)
from quakemesh.seismology.alarm_rule import forecast_shaking_area
from quakemesh.seismology.alarm_score import STRONG_AMPLITUDE_M_S2
from quakemesh.seismology.alarm_source import estimate_nearby_source
from quakemesh.seismology.quorum import QUORUM_NODE_COUNT
from quakemesh.seismology.types import (
    LEVEL_MAX,
    PICK_AGE_S_MAX,
    Detection,
    Observation,
    ShakingPeak,
    StationTable,
)

_URGENT_INTERVAL_S = 0.05
_REPETITION_INTERVAL_S = 0.5
_INTERVAL_S = 1.0
_RISE_RATIO_MIN = 1.2
# Intensity V. Below it, a quake that the detector refuses is no likelier than a blast or a long roll of
# thunder.
_UNDETECTED_AMPLITUDE_M_S2_MIN = 0.6
_LASTING_DURATION_S = 2.0
_PICK_SPREAD_S = 5.0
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
        self._coverage = AlarmCoverage(stations)
        self._reported_levels: tuple[float, ...] = ()
        self._reported_area: AlarmArea = b""
        self._reported_time = self._reviewed_time = -math.inf

    def review_field(
        self, field: ShakingField, alerts: Sequence[Alert], detections: Sequence[Detection], now: float
    ) -> ShakingReview:
        """`alerts` has the current version of each known event, and `detections` are the detector's."""
        open_alerts = list_open_alerts(alerts, now)
        area = get_latest_area(open_alerts)
        # Until the first version, the review runs with each evaluation, so that it delays nothing.
        interval_s = _URGENT_INTERVAL_S if area else 0.0
        if area and self._coverage.is_network_alarmed(area):
            interval_s = _REPETITION_INTERVAL_S
        if self._reviewed_time <= now < self._reviewed_time + interval_s:
            return ShakingReview(next_time=self._reviewed_time + interval_s)
        areas = [area, *(alert.get_alarm_area() for alert in open_alerts if alert.is_live(now))]
        peaks = field.find_peaks(now, PEAK_LEVEL_MIN, SHAKING_PEAK_COUNT_MAX, areas)
        patches = self._find_patches(field, peaks, open_alerts, now)
        if peaks := peaks + patches:
            self._reviewed_time = now
        # An operator's cancellation is final for the shaking that preceded it.
        cancelled_times = [alert.issued_time for alert in alerts if alert.status == "cancelled"]
        start_time = max((time for time in cancelled_times if time <= now), default=-math.inf)
        if not (peaks := [peak for peak in peaks if peak.arrival_time > start_time]):
            return ShakingReview()
        is_detected = any(not item.solution.is_refuted for item in detections)
        detection: Detection | None = None
        gains: dict[ShakingPeak, Gain] = {}
        renewing_observations: Sequence[Observation] = ()
        for peak in peaks:
            if peak in patches and now < peak.arrival_time + DETECTOR_TIMEOUT_S:
                # In a large quake, a version for a patch would only delay the one that alarms widely.
                gains[peak] = Gain.NONE
                continue
            if (alert := select_alert(peak, open_alerts, now)) is None:
                detection = detection or (
                    None if is_detected else _detect_quake(field, peak, open_alerts, now)
                )
                # The first version of a quake that is being proposed should already have its area.
                is_proposed = detection is not None or (is_detected and not open_alerts)
                gains[peak] = Gain.WIDENS if is_proposed else Gain.NONE
                continue
            gains[peak] = self._measure_gain(alert.get_alarm_area(), peak)
            if gains[peak] and not renewing_observations and not alert.is_live(now + RENEWAL_LIFE_S):
                expiry_time = max(alert.expiry_time, now) + _EVIDENCE_LIFE_S_MIN
                renewing_observations = field.list_observations(peak, expiry_time - PICK_AGE_S_MAX)
        due_peaks = sorted(filter(gains.__getitem__, peaks), key=gains.__getitem__, reverse=True)
        del due_peaks[SHAKING_PEAK_COUNT_MAX:]
        if not due_peaks:
            waiting = (peak for peak in peaks if peak.is_strong or peak in patches)
            deadlines = (peak.arrival_time + DETECTOR_TIMEOUT_S for peak in waiting)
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

    def _find_patches(
        self, field: ShakingField, peaks: Sequence[ShakingPeak], open_alerts: Sequence[Alert], now: float
    ) -> list[ShakingPeak]:
        """Return the patches that neither an alert nor the `peaks` that will widen it alarm."""
        patches = []
        for alert in open_alerts:
            if can_alarm(alert, now):
                area = alert.get_alarm_area()
                zones = [
                    forecast_shaking_area(peak)
                    for peak in peaks
                    if select_alert(peak, open_alerts, now) is alert
                    and self._measure_gain(area, peak) is Gain.WIDENS
                ]
                start_time = get_earliest_pick_time(alert.solution)
                patches += field.find_patches(
                    now, start_time, merge_areas(area, *zones), SHAKING_PEAK_COUNT_MAX
                )
        return patches

    def _measure_gain(self, area: AlarmArea, peak: ShakingPeak) -> Gain:
        return self._coverage.measure_gain(area, forecast_shaking_area(peak), peak.radius_km)

    def _is_news(self, levels: tuple[float, ...], area: AlarmArea) -> bool:
        """Return whether the last report, which the committee may still be acting on, would alarm less."""
        if area != self._reported_area:
            return levels != self._reported_levels
        previous_level = max(self._reported_levels, default=0.0)
        return previous_level < min(_RISE_RATIO_MIN * previous_level + 1e-9, LEVEL_MAX) <= max(levels)


def _is_lasting(observations: Sequence[Observation]) -> bool:
    """Return whether most nodes still shook after an air wave would have passed, at a quake's frequency."""
    records = [item for item in observations if item.duration_s >= _LASTING_DURATION_S]
    nodes = {
        item.node_index
        for item in records
        if item.recent_amplitude >= STRONG_AMPLITUDE_M_S2 and 0 < item.frequency_hz <= QUAKE_FREQUENCY_HZ_MAX
    }
    return len(nodes) >= max(QUORUM_NODE_COUNT, len({item.node_index for item in records}) / 2)


def _detect_quake(
    field: ShakingField, peak: ShakingPeak, open_alerts: Sequence[Alert], now: float
) -> Detection | None:
    """Just after another quake, strong shaking needs no further proof."""
    if not (peak.is_strong and field.has_updates) or now - peak.arrival_time < DETECTOR_TIMEOUT_S:
        return None
    start_time = max(peak.arrival_time - _PICK_SPREAD_S, now + _EVIDENCE_LIFE_S_MIN - PICK_AGE_S_MAX)
    observations = field.list_observations(peak, start_time)
    is_proven = peak.peak_amplitude >= _UNDETECTED_AMPLITUDE_M_S2_MIN and _is_lasting(observations)
    if not observations or not (open_alerts or is_proven):
        return None
    earlier = [alert.solution for alert in open_alerts]
    return Detection(estimate_nearby_source(peak, observations, earlier), tuple(observations))
