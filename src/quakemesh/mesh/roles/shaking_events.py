"""Which event observed shaking belongs to. Associators and the committee apply the same rules."""

import math
from collections.abc import Iterable, Sequence

from quakemesh.protocol.alerts import Alert
from quakemesh.seismology.alarm_area import AlarmArea, compute_area_intensity
from quakemesh.seismology.alarm_score import ALARM_INTENSITY, PATCH_AMPLITUDE_M_S2
from quakemesh.seismology.geometry import compute_distance_km
from quakemesh.seismology.ground_motion import P_VELOCITY_KM_S, S_VELOCITY_KM_S, compute_intensity
from quakemesh.seismology.tracking.events import is_same_p_wave
from quakemesh.seismology.tracking.solutions import get_onset
from quakemesh.seismology.types import Detection, ShakingPeak, Solution

DETECTOR_TIMEOUT_S = 1.5
"""Shaking that no event explains waits this long after its picks for the detector to publish one."""

RENEWAL_LIFE_S = 8.0
"""An alert with less time until its expiry gets later evidence along with a wider area."""

_OPEN_DURATION_S = 120.0
_DELIVERY_MARGIN_S = 2.0
_EARLY_MARGIN_S, _LATE_MARGIN_S = 2.0, 3.0
# Shaking that exceeds the forecast of a cancelled event by this much is more than its operator knew of.
_CANCELLED_INTENSITY_RISE_MAX = 2.0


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
    """Return the event whose ID `peak` alarms under. Strong shaking that gets none needs a new event.

    That is the latest quake whose waves explain the picks. Failing that, strong shaking goes to an event that
    can still sound for it: one that alarms its position if possible, so that it sounds once, and a live one.
    """
    alerts = sorted(open_alerts, key=lambda alert: get_onset(alert.solution).time, reverse=True)
    if explaining := next((alert for alert in alerts if _explains_peak(alert.solution, peak)), None):
        is_measured = peak.is_strong or peak.peak_amplitude >= PATCH_AMPLITUDE_M_S2
        return explaining if is_measured or can_alarm(explaining, now) else None
    if not peak.is_strong or now - peak.first_time < DETECTOR_TIMEOUT_S:
        return None

    def rank_alert(alert: Alert) -> tuple[bool, float, float]:
        intensity = _compute_forecast(alert, peak)
        return intensity >= ALARM_INTENSITY, min(alert.expiry_time, peak.last_time), intensity

    return max(
        (item for item in alerts if item.event_id > peak.finished_event_id), key=rank_alert, default=None
    )


def needs_renewal(alert: Alert, peak: ShakingPeak) -> bool:
    """Return whether `peak` is strong shaking after the expiry of `alert`, which therefore covers none."""
    return peak.is_strong and peak.last_time > alert.expiry_time


def is_peak_cancelled(
    peak: ShakingPeak, alerts: Sequence[Alert], detections: Sequence[Detection], now: float
) -> bool:
    """Return whether `peak` is the shaking of a cancelled event, and no open one explains it."""
    return any(
        _is_own_shaking(alert, peak, detections)
        for alert in alerts
        if alert.status == "cancelled" and not alert.drill and abs(now - alert.issued_time) < _OPEN_DURATION_S
    ) and not any(_explains_peak(alert.solution, peak) for alert in list_open_alerts(alerts, now))


def can_alarm(alert: Alert, now: float) -> bool:
    """Return whether a version with the evidence of `alert` would still start a warning on arrival."""
    return alert.is_live(now + _DELIVERY_MARGIN_S)


def get_earliest_pick_time(solution: Solution) -> float:
    """Return a time that precedes all picks which `solution` explains."""
    return solution.origin_time - _EARLY_MARGIN_S


def _is_own_shaking(cancelled: Alert, peak: ShakingPeak, detections: Sequence[Detection]) -> bool:
    """That is what the waves of `cancelled` explain, and what it had alarmed for."""
    # An event may be cancelled in its first version, whose solution the detector goes on refining.
    tracked = (item.solution for item in detections if is_same_p_wave(cancelled.solution, item.solution))
    solution = next(tracked, cancelled.solution)
    is_earlier = peak.last_time <= min(cancelled.issued_time, cancelled.expiry_time)
    if _explains_time(solution, peak, peak.last_time) and (is_earlier or not cancelled.solution.is_refuted):
        return True
    intensity = float(compute_intensity(max(peak.peak_amplitude, PATCH_AMPLITUDE_M_S2)))
    intensity_min = max(ALARM_INTENSITY, intensity - _CANCELLED_INTENSITY_RISE_MAX)
    return is_earlier and _compute_forecast(cancelled, peak) >= intensity_min


def _compute_forecast(alert: Alert, peak: ShakingPeak) -> float:
    return float(compute_area_intensity(alert.get_alarm_area(), peak.latitude, peak.longitude))


def _explains_peak(solution: Solution, peak: ShakingPeak) -> bool:
    return any(_explains_time(solution, peak, time) for time in {peak.arrival_time, peak.first_time})


def _explains_time(solution: Solution, peak: ShakingPeak, time: float) -> bool:
    """Return whether `time` is between the P and S waves of `solution` at `peak`."""
    distance_km = compute_distance_km(solution.latitude, solution.longitude, peak.latitude, peak.longitude)
    path_km = math.hypot(distance_km, solution.depth_km) + peak.radius_km
    onset = get_onset(solution)
    # The onset is measured, so the P wave is bounded from there, whatever the error of the hypocenter.
    onset_km = compute_distance_km(onset.latitude, onset.longitude, peak.latitude, peak.longitude)
    start_time = onset.time - float(onset_km) / P_VELOCITY_KM_S - _EARLY_MARGIN_S
    end_time = max(onset.time, solution.origin_time + path_km / S_VELOCITY_KM_S) + _LATE_MARGIN_S
    return max(start_time, get_earliest_pick_time(solution)) <= time <= end_time
