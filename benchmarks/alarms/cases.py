"""Quakes with their picks, and a sample of residents, who live at the nodes."""

import numpy as np
from msgspec.structs import replace

from benchmarks.detection.sequences import pick_sequence
from benchmarks.quakes.cases import generate_quake_case
from benchmarks.quakes.template_cache import load_template
from quakemesh.seismology.types import StationTable
from quakemesh.simulation import quake as generator
from quakemesh.simulation.accelerograms.cases import QuakeCase, TrueQuake, build_case, build_quake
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
}
"""The range of magnitudes. `generated` quakes are those of `simulate`, and the others finite ruptures.

`real` lays real records over the city.
"""

_RESIDENT_COUNT = 200
_SITE_DELAY_S = 0.2
_PILOT_NODE_COUNT = 30
_PILOT_AREA_KM2 = 4.0
_PILOT_QUAKE_DISTANCE_KM = 12.0
_DURATION_S = 10.0
# Generated quakes run the picker once for each node, and the other families share its results.
_GENERATED_NODE_COUNT_MAX = 1500


def list_case_keys(split, node_counts, seeds, families=tuple(FAMILIES)):
    """Return the arguments of `build_city_case`. 30 nodes are a pilot of 4 km², and others span the city."""
    return [
        (family, split, node_count, seed)
        for seed in seeds
        for node_count in node_counts
        for family in families
        if node_count <= _GENERATED_NODE_COUNT_MAX or not family.startswith("generated")
    ]


def build_city_case(family, split, node_count, seed):
    """Return a `QuakeCase`, and the nodes at which its residents live."""
    rng = np.random.default_rng([seed, node_count, *f"{family} {split}".encode()])
    city_seed = int(rng.integers(2**31))
    if node_count == _PILOT_NODE_COUNT:
        city = generate_city_in_area(_PILOT_NODE_COUNT, _PILOT_AREA_KM2, city_seed, _SITE_DELAY_S)
    else:
        city = generate_city(node_count, "citywide", city_seed, _SITE_DELAY_S)
    return _build_quake_case(rng, family, split, city), rng.choice(len(city.stations), _RESIDENT_COUNT)


def _build_quake_case(rng, family, split, city):
    seed = int(rng.integers(2**31))
    if family == "real":
        return generate_quake_case("real", split, seed, city, _DURATION_S)
    if family.startswith("generated"):
        quake = replace(
            generator.draw_quake(city, seed, EVENT_TIME), magnitude=rng.uniform(*FAMILIES[family])
        )
        return build_generated_case(city, quake, seed, _DURATION_S)
    rupture = draw_rupture(seed, rng.uniform(*FAMILIES[family]))
    half_side_km = _PILOT_QUAKE_DISTANCE_KM if len(city.stations) == _PILOT_NODE_COUNT else city.side_km / 2
    position_km = rng.uniform(-half_side_km, half_side_km, 2)
    if family == "outside":
        position_km[rng.integers(2)] = rng.choice([-1, 1]) * (half_side_km + rng.uniform(5.0, 80.0))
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
