"""Compares the network's events with another agency's quakes."""

import math
from collections.abc import Sequence
from typing import NamedTuple

from quakemesh.catalog.events import Event
from quakemesh.formats.reference_catalog import ReferenceQuake
from quakemesh.seismology.geometry import compute_distance_km
from quakemesh.seismology.ground_motion import S_HORIZONTAL_SOIL, compute_peak_acceleration
from quakemesh.seismology.tracking.solutions import get_onset
from quakemesh.simulation.go_live.network_record import NetworkRecord

FELT_ACCELERATION_M_S2 = 0.06
"""Intensity III."""

# A weaker quake, far away, must not excuse a false alert that happens to coincide with it.
_DETECTABLE_ACCELERATION_M_S2 = 0.001
_VELOCITY_KM_S_MAX, _VELOCITY_KM_S_MIN = 8.0, 3.0
_TIME_TOLERANCE_S = 3.0
# Few records support the depth term, so it excuses a missing alert only by two standard deviations.
_DEPTH_MARGIN_RATIO = 10 ** (2 * S_HORIZONTAL_SOIL.sigma)


class Comparison(NamedTuple):
    """An event, its quake, or both."""

    event: Event | None
    quake: ReferenceQuake | None

    @property
    def origin_time(self) -> float:
        source = self.event.solution if self.event else self.quake
        assert source is not None
        return source.origin_time


def compare_events(record: NetworkRecord, quakes: Sequence[ReferenceQuake]) -> list[Comparison]:
    """Return every event, and each quake without one that should have been felt at a node, oldest first."""
    accelerations = {quake: _predict_acceleration(record, quake, quake.depth_km) for quake in quakes}
    remaining = list(accelerations)
    comparisons = []
    for event in record.events:
        matches = [
            quake
            for quake in remaining
            if accelerations[quake] >= _DETECTABLE_ACCELERATION_M_S2 and _can_cause_event(quake, event)
        ]
        comparisons.append(
            Comparison(event, match := max(matches, key=accelerations.__getitem__, default=None))
        )
        if match is not None:
            remaining.remove(match)
    comparisons += (
        Comparison(None, quake)
        for quake in remaining
        if record.start_time <= quake.origin_time <= record.end_time
        and _predict_acceleration(record, quake, depth_km=0.0) >= FELT_ACCELERATION_M_S2
        and _DEPTH_MARGIN_RATIO * accelerations[quake] >= FELT_ACCELERATION_M_S2
    )
    return sorted(comparisons, key=lambda comparison: comparison.origin_time)


def _predict_acceleration(record: NetworkRecord, quake: ReferenceQuake, depth_km: float) -> float:
    latitudes, longitudes = record.past_positions[quake.origin_time]
    distances_km = compute_distance_km(quake.latitude, quake.longitude, latitudes, longitudes)
    distance_km = distances_km.min(initial=math.inf)
    return float(compute_peak_acceleration(S_HORIZONTAL_SOIL, quake.magnitude, distance_km, depth_km))


def _can_cause_event(quake: ReferenceQuake, event: Event) -> bool:
    """The onset is accurate even when the hypocenter is not. It can be that of the P or the S wave."""
    onset = get_onset(event.solution)
    epicentral_km = compute_distance_km(quake.latitude, quake.longitude, onset.latitude, onset.longitude)
    distance_km, travel_s = math.hypot(epicentral_km, quake.depth_km), onset.time - quake.origin_time
    return (
        distance_km / _VELOCITY_KM_S_MAX - _TIME_TOLERANCE_S
        <= travel_s
        <= distance_km / _VELOCITY_KM_S_MIN + _TIME_TOLERANCE_S
    )
