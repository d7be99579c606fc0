"""One side of a partitioned pilot, in the swarm of the operations campaign: an M4.1 to M4.4 every 9 s."""

import random
from types import SimpleNamespace

import pytest

from benchmarks.operations.world import DEPTH_RANGE_KM, MAGNITUDE_RANGE, World
from benchmarks.quakes.identity import list_faults
from quakemesh.replay.engine import LivenessChange, Replay
from quakemesh.seismology.picking.picker import Picker
from quakemesh.seismology.types import StationTable
from quakemesh.simulation.accelerograms.cases import QuakeCase, TrueQuake
from quakemesh.simulation.accelerograms.picking import convert_outputs, sort_picks
from quakemesh.simulation.quake import Quake, compute_p_arrival_times, compute_s_arrival_times
from quakemesh.simulation.waveforms import SAMPLE_RATE_HZ, WaveformGenerator

NODE_COUNT = 24
FIRST_SAMPLE = 1000
BLOCK_SAMPLE_COUNT = 10


def draw_quakes(world, seed, count):
    rng = random.Random(seed)
    for index in range(count):
        station = world.city.stations[rng.choice(world._pilot_positions)]
        depth_km, magnitude = rng.uniform(*DEPTH_RANGE_KM), rng.uniform(*MAGNITUDE_RANGE)
        yield Quake(20 + 9 * index, station.latitude, station.longitude, depth_km, magnitude)


def build_side_case(seed, live_nodes, quake_count):
    """Return the last three of `quake_count` quakes, as `live_nodes` pick them."""
    world = World(seed)
    city, positions = world.city, world.free_positions[:NODE_COUNT]
    quakes, picks = list(draw_quakes(world, seed, quake_count)), []
    arrival_functions = (compute_p_arrival_times, compute_s_arrival_times)
    truths = [
        TrueQuake(
            "pilot", quake, *(compute(city, quake)[positions] for compute in arrival_functions), None, []
        )
        for quake in quakes[-3:]
    ]
    sample_count = round(SAMPLE_RATE_HZ * (truths[-1].p_times.min() + 7.5)) - FIRST_SAMPLE
    for node in live_nodes:
        generator = WaveformGenerator(city, positions[node], quakes, world._bursts, seed)
        outputs = (
            ((FIRST_SAMPLE + count + -count % BLOCK_SAMPLE_COUNT) / SAMPLE_RATE_HZ, output)
            for count, output in Picker().iterate_outputs(
                generator.generate_block(FIRST_SAMPLE, sample_count)
            )
        )
        picks += convert_outputs(node, outputs, city.clock_offset_s.item(positions[node]))
    return QuakeCase(
        StationTable.from_stations([city.stations[position] for position in positions]),
        SimpleNamespace(east_km=city.east_km[positions], north_km=city.north_km[positions]),
        sort_picks(pick for pick in picks if pick.observation.arrival_time > truths[0].p_times.min() - 0.3),
        truths,
    )


def list_last_quake_faults(seed, live_nodes, quake_count):
    case = build_side_case(seed, live_nodes, quake_count)
    liveness = [LivenessChange(0.0, node, False) for node in range(NODE_COUNT) if node not in live_nodes]
    alerts = Replay(case.stations).process_picks(case.picks, liveness)
    return [name for index, name in list_faults(case, alerts) if index == len(case.quakes) - 1]


def test_s_picks_of_sites_that_missed_the_p_wave_do_not_hide_a_quake():
    assert list_last_quake_faults(147, [2, 4, 5, 7, 10, 19, 21, 23], 15) == ["due"]


def test_s_wave_corroborates_four_p_picks():
    assert list_last_quake_faults(130, [0, 1, 2, 4, 9, 10, 11, 14, 18, 19, 21, 22, 23], 14) == ["due"]


def test_decayed_quake_does_not_absorb_a_diffuse_p_wave():
    assert list_last_quake_faults(102, [5, 9, 11, 14, 15, 16, 22, 23], 11) == ["due"]


@pytest.mark.xfail(
    reason="the model can refuse four weak P picks in a coda", raises=AssertionError, strict=True
)
def test_quake_that_four_of_eleven_nodes_pick_in_a_coda_warns():
    assert list_last_quake_faults(105, [1, 4, 7, 8, 9, 10, 11, 14, 17, 21, 23], 14) == ["due"]
