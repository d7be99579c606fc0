"""Sequences of quakes from the simulator's waveforms, which every node runs through its own picker.

| Family | Network | Quakes |
|---|---|---|
| `pilot` | 12 to 30 nodes on 170 km², as in the operations campaign | 12 of M4.1 to M4.4, 9 s apart |
| `swarm` | Any | 8 of M4 to M5, 4 to 20 s apart |
| `aftershock` | Any | One of M5 to M7, and 12 to 40 s later one of M4 to M5 |
"""

import numpy as np

from quakemesh.seismology.picking.picker import Picker
from quakemesh.seismology.types import StationTable
from quakemesh.simulation.accelerogram_quake import AccelerogramQuake
from quakemesh.simulation.accelerograms.cases import QuakeCase, TrueQuake, build_quake
from quakemesh.simulation.accelerograms.picking import BLOCK_SAMPLE_COUNT, convert_outputs, sort_picks
from quakemesh.simulation.city import generate_city_in_area
from quakemesh.simulation.quake import compute_p_arrival_times, compute_s_arrival_times
from quakemesh.simulation.waveforms import SAMPLE_RATE_HZ, WaveformGenerator

SWARM_FAMILIES = ("pilot", "swarm", "aftershock")

_WARM_UP_S = 5.0
_TAIL_S = 12.0


def generate_swarm_case(family, seed, city):
    """`pilot` ignores `city`."""
    rng = np.random.default_rng([seed, *family.encode()])
    depth_range_km = (4.0, 16.0)
    if family == "pilot":
        city, depth_range_km = generate_city_in_area(int(rng.integers(12, 31)), 170.0, seed), (5.0, 10.0)
        magnitudes, intervals_s = rng.uniform(4.1, 4.4, 12), np.full(11, 9.0)
    elif family == "swarm":
        magnitudes, intervals_s = rng.uniform(4.0, 5.0, 8), rng.uniform(4.0, 20.0, 7)
    else:
        magnitudes, intervals_s = rng.uniform([5.0, 4.0], [7.0, 5.0]), rng.uniform(12.0, 40.0, 1)
    quakes = [
        build_quake(
            city, city.side_km * rng.uniform(-0.5, 0.5, 2), rng.uniform(*depth_range_km), magnitude, delay_s
        )
        for magnitude, delay_s in zip(magnitudes.tolist(), [0.0, *intervals_s.cumsum().tolist()], strict=True)
    ]
    return build_waveform_case(family, seed, city, quakes)


def build_waveform_case(family, seed, city, quakes, distort_block=lambda _, block: block):
    """`distort_block(node_index, block)` returns what the sensor of that node delivers.

    Each of `quakes` is a point source or an `AccelerogramQuake`.
    """
    truths = [_build_truth(family, city, quake) for quake in quakes]
    picks = (
        pick
        for node in range(len(city.stations))
        for pick in _pick_node(city, node, quakes, truths, seed, distort_block)
    )
    return QuakeCase(StationTable.from_stations(city.stations), city, sort_picks(picks), truths)


def _build_truth(family, city, quake):
    if isinstance(quake, AccelerogramQuake):
        return TrueQuake(family, quake.quake, quake.p_arrival_times, quake.s_arrival_times, None, [])
    p_times, s_times = compute_p_arrival_times(city, quake), compute_s_arrival_times(city, quake)
    return TrueQuake(family, quake, p_times, s_times, None, [])


def _pick_node(city, node_index, quakes, truths, seed, distort_block):
    start, end = (
        round(SAMPLE_RATE_HZ * time)
        for time in (
            min(truth.p_times[node_index] for truth in truths) - _WARM_UP_S,
            truths[-1].s_times.max() + _TAIL_S,
        )
    )
    point_quakes = [quake for quake in quakes if not isinstance(quake, AccelerogramQuake)]
    signals = [quake.get_accelerogram(node_index) for quake in quakes if isinstance(quake, AccelerogramQuake)]
    generator = WaveformGenerator(city, node_index, point_quakes, [], seed, signals)
    block = distort_block(node_index, generator.generate_block(start, end - start))
    outputs = (
        ((start + count + -count % BLOCK_SAMPLE_COUNT) / SAMPLE_RATE_HZ, output)
        for count, output in Picker().iterate_outputs(block)
    )
    return convert_outputs(node_index, outputs, city.clock_offset_s.item(node_index))
