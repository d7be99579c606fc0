"""Quakes with their picks, and a sample of residents, who live at the nodes."""

import numpy as np
from msgspec.structs import replace

from benchmarks.quakes.cases import generate_quake_case
from benchmarks.quakes.template_cache import load_template
from quakemesh.seismology.picking.picker import Picker
from quakemesh.seismology.types import StationTable
from quakemesh.simulation import quake as generator
from quakemesh.simulation.accelerograms.cases import QuakeCase, TrueQuake, build_case, build_quake
from quakemesh.simulation.accelerograms.picking import convert_outputs, sort_picks
from quakemesh.simulation.accelerograms.ruptures import draw_impulsive_rupture, draw_rupture
from quakemesh.simulation.accelerograms.traces import SAMPLE_RATE_HZ, count_samples
from quakemesh.simulation.city import generate_city, generate_city_in_area
from quakemesh.simulation.pick_generator.cases import EVENT_TIME
from quakemesh.simulation.synthetic_world import compute_horizontal_peaks
from quakemesh.simulation.waveforms import WaveformGenerator

FAMILIES = {
    "small": (2.5, 3.5),
    "moderate": (3.5, 6.0),
    "large": (6.0, 7.5),
    "outside": (6.5, 7.5),
    "generated-small": (2.5, 3.5),
    "generated-moderate": (3.5, 6.0),
    "generated-large": (6.0, 7.0),
    "impulsive-small": (2.5, 3.5),
    "impulsive-moderate": (3.5, 6.0),
    "impulsive-large": (6.0, 7.5),
    "real": None,
}
"""The range of magnitudes. `generated` quakes are those of `simulate`, and the others finite ruptures.

`impulsive` ruptures begin as sharply as real ones, and `real` lays real records over the city.
"""

DURATION_S = 10.0
PILOT_NODE_COUNT = 30

RESIDENT_COUNT = 200
_SITE_DELAY_S = 0.2
_PILOT_AREA_KM2 = 4.0
_PILOT_QUAKE_DISTANCE_KM = 12.0
_WARM_UP_S = 3.5
_BLOCK_SAMPLE_COUNT = 4


def build_city_case(family, split, node_count, seed):
    """Return a `QuakeCase`, and the nodes at which its residents live. 30 nodes are a pilot of 4 km²."""
    rng = np.random.default_rng([seed, node_count, *f"{family} {split}".encode()])
    city = draw_city(rng, node_count)
    return _build_quake_case(rng, family, split, city), draw_residents(rng, city)


def draw_city(rng, node_count):
    seed = int(rng.integers(2**31))
    if node_count == PILOT_NODE_COUNT:
        return generate_city_in_area(PILOT_NODE_COUNT, _PILOT_AREA_KM2, seed, _SITE_DELAY_S)
    return generate_city(node_count, "citywide", seed, _SITE_DELAY_S)


def draw_residents(rng, city):
    return rng.choice(len(city.stations), RESIDENT_COUNT)


def build_rupture_case(rng, family, city, rupture, load_template, duration_s=DURATION_S):
    half_side_km = _PILOT_QUAKE_DISTANCE_KM if len(city.stations) == PILOT_NODE_COUNT else city.side_km / 2
    position_km = rng.uniform(-half_side_km, half_side_km, 2)
    if family == "outside":
        position_km[rng.integers(2)] = rng.choice([-1, 1]) * (half_side_km + rng.uniform(5.0, 80.0))
    quake = build_quake(city, position_km, rng.uniform(4.0, 16.0), rupture.magnitude)
    return build_case(rng, city, [(rupture, quake)], duration_s, load_template)


def draw_source(family, seed, magnitude):
    return (draw_impulsive_rupture if family.startswith("impulsive") else draw_rupture)(seed, magnitude)


def _build_quake_case(rng, family, split, city):
    seed = int(rng.integers(2**31))
    if family == "real":
        return generate_quake_case("real", split, seed, city, DURATION_S)
    magnitude = rng.uniform(*FAMILIES[family])
    if family.startswith("generated"):
        quake = replace(generator.draw_quake(city, seed, EVENT_TIME), magnitude=magnitude)
        return build_generated_case(city, quake, seed, DURATION_S)
    return build_rupture_case(rng, family, city, draw_source(family, seed, magnitude), load_template)


def build_generated_case(city, quake, seed, duration_s):
    truth = TrueQuake(
        "generated",
        quake,
        generator.compute_p_arrival_times(city, quake),
        generator.compute_s_arrival_times(city, quake),
        compute_horizontal_peaks(city, quake, seed),
        [],
    )
    picks = pick_waveforms(
        city, truth.p_times, duration_s, lambda node: WaveformGenerator(city, node, [quake], [], seed)
    )
    return QuakeCase(StationTable.from_stations(city.stations), city, picks, [truth])


def pick_waveforms(city, p_times, duration_s, create_generator):
    """Run the picker on every node's own samples, until `duration_s` after the first of `p_times`."""
    end_time, picks = p_times.min() + duration_s, []
    for node in np.flatnonzero(p_times < end_time).tolist():
        start = count_samples(p_times[node] - _WARM_UP_S)
        block = create_generator(node).generate_block(start, count_samples(end_time) - start)
        outputs = (
            ((start + count + -count % _BLOCK_SAMPLE_COUNT) / SAMPLE_RATE_HZ, output)
            for count, output in Picker().iterate_outputs(block)
        )
        picks += convert_outputs(node, outputs, city.clock_offset_s.item(node))
    return sort_picks(picks)
