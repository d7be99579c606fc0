"""Replayed quakes, each with its alert versions and a sample of residents, who live at the nodes."""

from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from benchmarks.detection.sequences import pick_sequence
from benchmarks.quakes.cases import generate_quake_case
from benchmarks.quakes.template_cache import load_template
from quakemesh.replay.engine import replay_picks
from quakemesh.seismology.detector import Detector
from quakemesh.seismology.geometry import compute_distance_km
from quakemesh.seismology.ground_motion import compute_intensity
from quakemesh.seismology.types import Solution, StationTable
from quakemesh.simulation import quake as generator
from quakemesh.simulation.accelerograms.cases import QuakeCase, TrueQuake, build_case, build_quake
from quakemesh.simulation.accelerograms.picking import TRANSPORT_DELAY_S
from quakemesh.simulation.accelerograms.ruptures import draw_rupture
from quakemesh.simulation.city import generate_city, generate_city_in_area
from quakemesh.simulation.pick_generator.cases import EVENT_TIME
from quakemesh.simulation.synthetic_world import compute_horizontal_peaks

FAMILIES = {
    "small": (2.5, 3.5),
    "moderate": (3.5, 6.0),
    "large": (6.0, 7.5),
    "outside": (6.5, 7.5),
    "generated-small": (2.5, 3.5),
    "generated-moderate": (3.5, 6.0),
    "generated-large": (6.0, 7.0),
    "real": None,
    "pilot": None,
}
"""The range of magnitudes. `generated` quakes are those of `simulate`, and the others finite ruptures.

`real` lays real records over the city. `pilot` is a real or simulated quake at 30 homes within 2 km.
"""

PLUM_RADII_KM = (3.0, 10.0, 30.0)
PLUM_INTENSITIES = (3.0, 4.0, 5.0, 6.0)

_RESIDENT_COUNT = 200
_SITE_DELAY_S = 0.2
_PILOT_NODE_COUNT = 30
_PILOT_AREA_KM2 = 4.0
_DURATION_S = 10.0
_DETECTOR_NODE_COUNT = 2000
_ESTIMATE_TIMES_S = np.arange(0.0, 7.0, 0.05).tolist()
# One household's disturbance must not decide, so PLUM takes the second strongest node.
_PLUM_NODE_COUNT = 2


class AlarmCase(NamedTuple):
    """Times are seconds after the first P arrival. The arrays have one element per resident.

    `estimates` are the solutions of a detector that gets every pick at once and publishes every change.
    `plum_times[r, i]` is when nodes within `PLUM_RADII_KM[r]` had reported `PLUM_INTENSITIES[i]`.
    A simulated rupture radiates little for its first `weak_start_s`.
    """

    family: str
    magnitude: float
    versions: list[tuple[float, Solution]]
    estimates: list[tuple[float, Solution]]
    latitudes: np.ndarray
    longitudes: np.ndarray
    intensities: np.ndarray
    s_times: np.ndarray
    plum_times: np.ndarray
    weak_start_s: float


def build_city_case(family, split, node_count, seed):
    """Return a `QuakeCase`, and the nodes at which its residents live."""
    rng = np.random.default_rng([seed, node_count, *f"{family} {split}".encode()])
    city_seed = int(rng.integers(2**31))
    if family == "pilot":
        city = generate_city_in_area(_PILOT_NODE_COUNT, _PILOT_AREA_KM2, city_seed, _SITE_DELAY_S)
    else:
        city = generate_city(node_count, "citywide", city_seed, _SITE_DELAY_S)
    return _build_quake_case(rng, family, split, city), rng.choice(len(city.stations), _RESIDENT_COUNT)


def replay_case(family, split, node_count, seed):
    (stations, _, picks, (truth,)), residents = build_city_case(family, split, node_count, seed)
    alerts = [alert for alert in replay_picks(stations, picks) if alert.status == "active"]
    return AlarmCase(
        family,
        truth.quake.magnitude,
        [(alert.issued_time - truth.first_p_time, alert.solution) for alert in alerts],
        list(_list_estimates(stations, picks, truth)),
        stations.latitude[residents],
        stations.longitude[residents],
        compute_intensity(truth.peak_accelerations[residents]),
        truth.s_times[residents] - truth.first_p_time,
        _find_plum_times(stations, picks, residents, truth.first_p_time),
        _find_weak_start_s(truth),
    )


def _find_weak_start_s(truth):
    kind, _, seed = truth.event_name.partition("-")
    return draw_rupture(int(seed), truth.quake.magnitude).nucleation_s if kind == "rupture" else 0.0


def _build_quake_case(rng, family, split, city):
    seed = int(rng.integers(2**31))
    if family in ("real", "pilot"):
        quake_family = "inside" if family == "pilot" and seed % 2 else "real"
        return generate_quake_case(quake_family, split, seed, city, _DURATION_S)
    if family.startswith("generated"):
        quake = replace(
            generator.draw_quake(city, seed, EVENT_TIME), magnitude=rng.uniform(*FAMILIES[family])
        )
        return build_generated_case(city, quake, seed, _DURATION_S / 2)
    rupture = draw_rupture(seed, rng.uniform(*FAMILIES[family]))
    position_km = rng.uniform(-city.side_km / 2, city.side_km / 2, 2)
    if family == "outside":
        position_km[rng.integers(2)] = rng.choice([-1, 1]) * (city.side_km / 2 + rng.uniform(5.0, 80.0))
    quake = build_quake(city, position_km, rng.uniform(4.0, 16.0), rupture.magnitude)
    return build_case(rng, city, [(rupture, quake)], _DURATION_S, load_template)


def build_generated_case(city, quake, seed, duration_s):
    truth = TrueQuake(
        "generated",
        quake,
        generator.compute_p_arrival_times(city, quake),
        generator.compute_s_arrival_times(city, quake),
        compute_horizontal_peaks(city, quake, seed),
        [],
    )
    picks = pick_sequence(city, [quake], seed, duration_s)
    picks = [pick for pick in picks if pick.received_time < truth.first_p_time + duration_s]
    return QuakeCase(StationTable.from_stations(city.stations), city, picks, [truth])


def _list_estimates(stations, picks, truth):
    nodes = np.sort(truth.p_times.argsort()[:_DETECTOR_NODE_COUNT])
    detector, members = Detector(stations, nodes), set(nodes.tolist())
    pending = [pick for pick in reversed(picks) if pick.observation.node_index in members]
    for elapsed_s in _ESTIMATE_TIMES_S:
        now = truth.first_p_time + elapsed_s
        while pending and pending[-1].received_time - TRANSPORT_DELAY_S <= now:
            detector.add_observation(pending.pop().observation)
        yield from ((elapsed_s, detection.solution) for detection in detector.evaluate(now).detections)


def _find_plum_times(stations, picks, residents, first_p_time):
    picks = [pick for pick in picks if pick.received_time > first_p_time]
    nodes = [pick.observation.node_index for pick in picks]
    is_reached = (
        compute_intensity([pick.observation.peak_amplitude for pick in picks])[:, None] >= PLUM_INTENSITIES
    )
    delays_s = np.array([pick.received_time - first_p_time for pick in picks])
    node_times = np.full((len(stations.latitude), len(PLUM_INTENSITIES)), np.inf)
    np.minimum.at(node_times, nodes, np.where(is_reached, delays_s[:, None], np.inf))
    times = np.full((len(PLUM_RADII_KM), len(PLUM_INTENSITIES), len(residents)), np.inf)
    for column, resident in enumerate(residents):
        position = (stations.latitude[resident], stations.longitude[resident])
        distances_km = compute_distance_km(stations.latitude, stations.longitude, *position)
        for row, radius_km in enumerate(PLUM_RADII_KM):
            if len(nearby := node_times[distances_km <= radius_km]) >= _PLUM_NODE_COUNT:
                times[row, :, column] = np.partition(nearby, _PLUM_NODE_COUNT - 1, axis=0)[
                    _PLUM_NODE_COUNT - 1
                ]
    return times
