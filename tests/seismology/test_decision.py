"""The fitted decision, on inputs that are built independently of its training cases."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.decision.candidates import LABEL_NAMES
from benchmarks.decision.extract import record_seed
from benchmarks.detection.common import find_decision_time
from quakemesh.replay.engine import ReceivedPick
from quakemesh.seismology.classification.decision_rule import Verdict, compute_threshold
from quakemesh.seismology.classification.model import CODA_WEIGHTS_PATH, load_model
from quakemesh.seismology.detector import Detector
from quakemesh.seismology.types import Observation
from tests.seismology.networks import ORIGIN_TIME, build_stations, draw_stations, observe_wave


def measure_latency_s(stations, observations):
    """Return the time from the first arrival to the decision, or infinity."""
    picks = [ReceivedPick(item.arrival_time + item.duration_s + 0.1, 0, item) for item in observations]
    picks.sort(key=lambda pick: pick.received_time)
    decision_time = find_decision_time(stations, [np.arange(len(stations.latitude))], picks)
    return decision_time - picks[0].observation.arrival_time


def draw_simultaneous_picks(node_count, sigma_s, seed):
    times = np.random.default_rng(seed).normal(ORIGIN_TIME, sigma_s, node_count).tolist()
    return [Observation(node, time, 0.05, 0.9) for node, time in enumerate(times)]


@pytest.mark.parametrize(("sigma_s", "alert_count_max"), [(0.02, 0), (0.1, 2)])
def test_simultaneous_picks_of_a_file_seldom_alert_where_a_wave_does(sigma_s, alert_count_max):
    """With more scatter, they are distributed like those of a deep quake with site delays."""
    stations = draw_stations(100, 5.3)
    assert measure_latency_s(stations, observe_wave(stations)) < 1
    cases = (draw_simultaneous_picks(100, sigma_s, seed) for seed in range(10))
    assert sum(measure_latency_s(stations, picks) < math.inf for picks in cases) <= alert_count_max


@pytest.mark.parametrize("node_count", [20, 120, 249, 250, 251, 501])
def test_widely_spaced_stations_confirm_in_time_at_every_network_size(node_count):
    stations = draw_stations(node_count, side_km=6 * math.sqrt(node_count))
    observations = observe_wave(stations)[:40]
    quorum_delay_s = observations[3].arrival_time - observations[0].arrival_time
    assert measure_latency_s(stations, observations) - quorum_delay_s < 1.3


@pytest.mark.parametrize(("last_peak", "is_expected"), [(0.5, True), (0.06, False)], ids=["rupture", "truck"])
def test_shaking_that_grows_for_seconds_is_judged_although_a_later_pick_intervenes(last_peak, is_expected):
    stations = build_stations(np.random.default_rng(0).uniform(-0.55, 0.55, (20, 2)))
    onsets = observe_wave(stations, source_km=(30, 0, 10))
    peaks = {0.0: 0.008, 0.25: 0.012, 0.5: 0.02, 1.0: 0.04, 2.0: 0.06, 3.0: last_peak}
    observations = [
        replace(item, duration_s=duration_s, peak_amplitude=peak, recent_amplitude=peak, frequency_hz=9.0)
        for item in onsets[:-1]
        for duration_s, peak in peaks.items()
    ]
    observations.append(replace(onsets[-1], arrival_time=onsets[-1].arrival_time + 2.5))
    assert (measure_latency_s(stations, observations) < 3.6) == is_expected


@pytest.mark.parametrize("expected", [Verdict.SLOW_FRONT, Verdict.COMMON_CAUSE])
def test_rejection_names_the_most_probable_cause(expected):
    stations = draw_stations(600, 10.0)
    observations = {
        Verdict.SLOW_FRONT: observe_wave(stations, (0, 0, 5), velocity_km_s=0.34)[:120],
        Verdict.COMMON_CAUSE: draw_simultaneous_picks(600, 0.05, seed=0),
    }[expected]
    detector = Detector(stations, np.arange(600))
    for observation in observations:
        detector.add_observation(observation)
    assert detector.evaluate(max(item.arrival_time for item in observations)).rejection.verdict is expected


@pytest.mark.parametrize("has_amplitude_updates", [True, False])
def test_threshold_is_continuous_in_network_size_and_never_rises_with_time(has_amplitude_updates):
    site_counts, ages_s = np.geomspace(3, 38_000, 500), np.linspace(0, 3, 13)[:, None]
    thresholds = np.vectorize(compute_threshold)(site_counts, ages_s, has_amplitude_updates)
    assert np.abs(np.diff(thresholds, axis=1)).max() < 0.2
    assert np.diff(thresholds, axis=0).max() <= 0


def test_weights_are_those_of_the_features_that_the_fit_records():
    table = next(table for _, table in record_seed("train", "general", 5) if table is not None)
    names = [name for name in table.dtype.names if name not in LABEL_NAMES]
    assert names == load_model(CODA_WEIGHTS_PATH).feature_names
    assert [name for name in names if not name.startswith("earlier_")] == load_model().feature_names


def test_search_is_due_at_its_time_rounded_to_a_microsecond():
    detector = Detector(draw_stations(600, 10.0), np.arange(600))
    for observation in draw_simultaneous_picks(600, 0.05, seed=0):
        detector.add_observation(observation)
    detector.evaluate(ORIGIN_TIME + 3)
    next_time = ORIGIN_TIME + 3.1
    assert detector.evaluate(next_time - 1e-3).rejection is None
    assert detector.evaluate(next_time - 1e-6).rejection is not None
