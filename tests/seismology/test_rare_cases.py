"""Rare noise that fits a seismic wave, and small sets of picks that are hard to confirm in time."""

import math

import numpy as np
import pytest

from benchmarks.detection.cases import run_case
from benchmarks.detection.coincidences import iterate_samples
from benchmarks.detection.common import build_city, find_decision_time, list_districts
from quakemesh.seismology.detector import Detector
from quakemesh.seismology.types import Observation, StationTable
from tests.seismology.networks import ORIGIN_TIME, build_stations, stream_observations


@pytest.mark.parametrize(
    ("source", "node_count", "group_count", "seed"),
    [("thunder", 1000, 5, 500_015), ("thunder", 1000, 5, 500_320), ("sonic-boom", 38_000, 8, 500_232)],
)
def test_air_wave_that_fits_a_seismic_wave_is_not_confirmed(source, node_count, group_count, seed):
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
