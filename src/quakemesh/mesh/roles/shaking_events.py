"""Which event observed shaking belongs to. Associators and the committee apply the same rules."""

import math
from collections.abc import Iterable
from operator import itemgetter

from quakemesh.protocol.alerts import Alert
from quakemesh.seismology.alarm_area import AlarmArea, compute_area_intensity
from quakemesh.seismology.alarm_score import ALARM_INTENSITY
from quakemesh.seismology.geometry import compute_distance_km
from quakemesh.seismology.ground_motion import P_VELOCITY_KM_S, S_VELOCITY_KM_S
from quakemesh.seismology.tracking.solutions import get_onset
from quakemesh.seismology.types import ShakingPeak, Solution

DETECTOR_TIMEOUT_S = 1.5
"""Shaking that no event explains waits this long after its picks for the detector to publish one."""

RENEWAL_LIFE_S = 8.0
"""An alert with less time until its expiry gets later evidence along with a wider area."""

_OPEN_DURATION_S = 120.0
_DELIVERY_MARGIN_S = 2.0
_EARLY_MARGIN_S, _LATE_MARGIN_S = 2.0, 3.0


def list_open_alerts(alerts: Iterable[Alert], now: float) -> list[Alert]:
    """Return the `alerts` that further shaking can widen."""
    return [
        alert
        for alert in alerts
        if alert.status == "active" and not alert.drill and abs(now - alert.expiry_time) < _OPEN_DURATION_S
    ]


def get_latest_area(alerts: Iterable[Alert]) -> AlarmArea:
    """Return the area of the latest quake, which any new shaking is most likely to belong to."""
    latest = max(alerts, key=lambda alert: (get_onset(alert.solution).time, alert.version), default=None)
    return b"" if latest is None else latest.get_alarm_area()


def select_alert(peak: ShakingPeak, open_alerts: Iterable[Alert], now: float) -> Alert | None:
    """Return the latest quake whose waves explain the picks of `peak`.

    Failing that, strong shaking goes to the event that has alarmed its position most, so that it sounds once.
    A new onset after the expiry of that alarm must sound again, and so gets no such event.
    """
    alerts = sorted(open_alerts, key=lambda alert: get_onset(alert.solution).time, reverse=True)
    if explaining := next((alert for alert in alerts if _explains_peak(alert.solution, peak)), None):
        return explaining if peak.is_strong or can_alarm(explaining, now) else None
    if not peak.is_strong or now - peak.arrival_time < DETECTOR_TIMEOUT_S:
        return None
    intensities = [
        (float(compute_area_intensity(alert.get_alarm_area(), peak.latitude, peak.longitude)), alert)
        for alert in alerts
    ]
    alarmed = [alert for intensity, alert in intensities if intensity >= ALARM_INTENSITY]
    if alarmed and peak.has_onset and all(alert.expiry_time < peak.arrival_time for alert in alarmed):
        return None
    return max(intensities, key=itemgetter(0), default=(0.0, None))[1]


def can_alarm(alert: Alert, now: float) -> bool:
    """Return whether a version with the evidence of `alert` would still start a warning on arrival."""
    return alert.is_live(now + _DELIVERY_MARGIN_S)


def get_earliest_pick_time(solution: Solution) -> float:
    """Return a time that precedes all picks which `solution` explains."""
    return solution.origin_time - _EARLY_MARGIN_S


def _explains_peak(solution: Solution, peak: ShakingPeak) -> bool:
    distance_km = compute_distance_km(solution.latitude, solution.longitude, peak.latitude, peak.longitude)
    path_km = math.hypot(distance_km, solution.depth_km) + peak.radius_km
    onset = get_onset(solution)
    # The onset is measured, so the P wave is bounded from there, whatever the error of the hypocenter.
    onset_km = compute_distance_km(onset.latitude, onset.longitude, peak.latitude, peak.longitude)
    start_time = onset.time - float(onset_km) / P_VELOCITY_KM_S - _EARLY_MARGIN_S
    end_time = max(onset.time, solution.origin_time + path_km / S_VELOCITY_KM_S) + _LATE_MARGIN_S
    return max(start_time, get_earliest_pick_time(solution)) <= peak.arrival_time <= end_time
