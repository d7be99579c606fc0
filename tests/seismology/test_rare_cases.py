"""Rare noise that fits a seismic wave, and small sets of picks that are hard to confirm in time."""

import math

import numpy as np
import pytest

from benchmarks.detection.burst_samples import Network, Sample
from benchmarks.detection.cases import run_case
from benchmarks.detection.coincidences import iterate_samples
from benchmarks.detection.common import build_city, find_decision_time, list_districts, list_picks
from quakemesh.seismology.detector import Detector
from quakemesh.seismology.types import Observation, StationTable
from quakemesh.simulation.pick_generator.batch import merge_batches
from quakemesh.simulation.pick_generator.cases import EVENT_TIME, NOISE_SOURCES
from quakemesh.simulation.pick_generator.quakes import Crust, generate_quake_picks
from quakemesh.simulation.quake import draw_quake
from tests.seismology.networks import ORIGIN_TIME, build_stations, stream_observations


@pytest.mark.parametrize(
    ("source", "node_count", "group_count", "seed"),
    [
        ("thunder", 1000, 5, 500_015),
        ("thunder", 1000, 5, 500_320),
        ("sonic-boom", 38_000, 8, 500_232),
        ("sonic-boom", 38_000, 3, 800_264),
        ("power-dip", 38_000, 3, 700_020),
    ],
)
def test_daily_source_that_fits_a_seismic_wave_is_not_confirmed(source, node_count, group_count, seed):
    city = build_city(node_count, "citywide", seed)
    stations = StationTable.from_stations(city.stations)
    samples = iterate_samples(city, list_districts(stations), group_count, True, seed)
    _, districts, picks, _ = next(sample for sample in samples if sample[0] == source)
    assert find_decision_time(stations, districts, picks) == math.inf


@pytest.mark.parametrize(
    ("name", "node_count", "layout", "has_updates", "seed"),
    [
        ("thunder", 100, "district", True, 400_037),
        ("sirens", 400, "district", True, 400_001),
        ("power-return", 1000, "district", True, 400_015),
        ("2-bursts", 400, "citywide", False, 106),
    ],
)
def test_noise_that_covers_much_of_a_small_network_causes_no_alert(
    name, node_count, layout, has_updates, seed
):
    assert run_case(name, node_count, layout, has_updates, seed).extra_event_count == 0


def test_bus_that_shakes_a_fragment_like_a_p_wave_is_not_confirmed():
    """A search found these waveforms for the earlier weights. The case was not fitted."""
    seed, group_index = 1_900_025, 1986
    node_seeds = [66, 385, 774, 297, 596, 35, 145, 523, 300, 189, 30, 258, 902, 513, 537]
    node_seeds += [868, 932, 209, 462, 6, 463, 874, 554, 337, 599, 756, 944, 232, 941, 645]
    network = Network(build_city(400, "citywide", seed), is_live=np.arange(400) % 3 == 0)
    stratum = network.list_strata(np.random.default_rng(seed))["bursts: 1"]
    nodes = stratum.list_nodes(group_index)
    picks = stratum.generate_picks(Sample(group_index, dict(zip(nodes, node_seeds, strict=True)), 123))
    assert -math.inf < network.measure_margin(picks, nodes) < 0


@pytest.mark.parametrize("seed", [50_030, 50_034, 50_059])
def test_two_bursts_just_before_a_quake_delay_its_confirmation_by_little(seed):
    city, rng = build_city(400, "district", seed), np.random.default_rng(seed)
    stations = StationTable.from_stations(city.stations)
    quake = generate_quake_picks(rng, city, draw_quake(city, seed, EVENT_TIME), Crust())
    bursts = NOISE_SOURCES["2-bursts"](rng, city, quake.first_p_time - rng.uniform(0.1, 1.2))
    alone_time, mixed_time = (
        find_decision_time(stations, list_districts(stations), list_picks(merge_batches(batches), True, seed))
        for batches in ([quake.p_picks], [quake.p_picks, bursts])
    )
    assert quake.first_p_time < mixed_time < alone_time + 0.4


def test_quorum_is_confirmed_although_a_distant_false_trigger_fits_better_than_one_of_its_picks():
    picking_km = [(12.57, -15.5), (4.6, -5.18), (5.86, -8.76), (2.28, -11.78), (-6.2, 0.6)]
    silent_km = [(0.1, 16), (3.6, 10.8), (-2.1, 1.4), (-10, 9.3), (-8.1, 12.5), (5.6, 5), (-8.2, -14.3)]
    stations = build_stations(picking_km + silent_km)
    observations = [
        Observation(node, ORIGIN_TIME + delay_s, 0.05, 0.8)
        for node, delay_s in enumerate((0.0, 0.56, 0.75, 0.98, 0.69))
    ]
    (detection,) = stream_observations(Detector(stations, np.arange(12)), observations)
    assert {item.node_index for item in detection.observations} >= {0, 1, 2, 3}
