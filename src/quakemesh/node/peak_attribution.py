"""Decides which part of the shaking at a node belongs to which of several close quakes."""

from collections.abc import Iterable
from typing import Self

import msgspec

from quakemesh.seismology.ground_motion import P_VELOCITY_KM_S, S_VELOCITY_KM_S, predict_shaking
from quakemesh.seismology.types import Solution, Station

_PEAK_DELAY_S_MAX = 30.0
"""The S wave travels about 100 km in this time, so a quake that follows sooner can precede the peak."""
_S_WAVE_DURATION_S = 3.0


class Arrival(msgspec.Struct, frozen=True):
    """What the latest solution of a quake predicts at the node."""

    origin_time: float
    s_time: float
    intensity: float

    @classmethod
    def from_solution(cls, solution: Solution, station: Station) -> Self:
        shaking = predict_shaking(solution, station.latitude, station.longitude)
        return cls(solution.origin_time, shaking.s_arrival_time, shaking.intensity)

    @property
    def p_time(self) -> float:
        return self.origin_time + (self.s_time - self.origin_time) * S_VELOCITY_KM_S / P_VELOCITY_KM_S

    def peaks_before(self, other: Self) -> bool:
        return self.s_time + _S_WAVE_DURATION_S < other.p_time


def find_peak_interval(arrival: Arrival, others: Iterable[Arrival], end_time: float) -> tuple[float, float]:
    """Return the interval whose shaking is that of `arrival`. It is empty if a stronger quake hides it."""
    start_time = arrival.origin_time
    for other in others:
        lead_s = arrival.origin_time - other.origin_time
        if lead_s < -_PEAK_DELAY_S_MAX:
            end_time = min(end_time, other.origin_time)
        elif other.intensity > arrival.intensity and lead_s < _PEAK_DELAY_S_MAX:
            end_time = min(end_time, other.p_time if arrival.peaks_before(other) else start_time)
    return start_time, end_time
