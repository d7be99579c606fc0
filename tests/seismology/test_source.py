"""The posterior of the hypocenter, and the solution that summarizes it."""

import math

import numpy as np
import pytest

from benchmarks.detection.recordings import load_ridgecrest
from benchmarks.quakes.catalogs import match_events
from benchmarks.quakes.examples import build_example
from quakemesh.replay.engine import replay_picks
from quakemesh.seismology.association.wave import WaveData
from quakemesh.seismology.association.wave_search import search_wave
from quakemesh.seismology.tracking.location import sample_hypocenters
from quakemesh.seismology.tracking.sampling import Gaussian, sample_posterior
from quakemesh.seismology.tracking.source import estimate_origin, estimate_source
from quakemesh.seismology.types import Observation
from support.real_data import get_data_directory


def draw_positions(site_count, side_km):
    return np.random.default_rng(0).uniform(-side_km / 2, side_km / 2, (3, site_count)) * [[1], [1], [0]]


def compute_p_times(positions, east_km, north_km, depth_km):
    travel_s = np.linalg.norm(positions.T - (east_km, north_km, -depth_km), axis=1) / 6
    return np.random.default_rng(1).normal(travel_s, 0.03)


def locate_source(positions, times, origin=None):
    ones = np.ones(len(times))
    data = WaveData(positions, times, 1000 * ones, ones > 0, ones)
    observations = [Observation(node, time, 0.05, 1.0) for node, time in enumerate(times)]
    return estimate_source(sample_hypocenters(data, search_wave(data)[0]), origin, positions, observations)


def test_sampler_finds_the_moments_of_a_narrow_ridge():
    mean, factor = np.array([0.5, -0.3, 0.2]), np.array([[0.4, 0, 0], [0.3, 0.05, 0], [0.2, 0, 0.05]])
    samples, weights = sample_posterior(
        lambda points: -(np.linalg.solve(factor, points - mean[:, None]) ** 2).sum(axis=0) / 2,
        [Gaussian(np.zeros(3), np.eye(3))],
    )
    assert samples @ weights == pytest.approx(mean, abs=0.05)
    standardized = np.linalg.solve(factor, samples)
    assert np.cov(standardized, aweights=weights) == pytest.approx(np.eye(3), abs=0.25)


def test_depth_uncertainty_of_four_picks_covers_a_deep_source():
    positions = draw_positions(4, 12.0)
    source = locate_source(positions, compute_p_times(positions, 0, 0, 40))
    assert source.depth_km == pytest.approx(40, abs=2 * source.depth_uncertainty_km)


def test_only_the_s_wave_gives_a_small_network_the_distance():
    positions = draw_positions(40, 5.0)
    p_times = compute_p_times(positions, 80, 0, 10)
    before = locate_source(positions, p_times)
    after = locate_source(positions, p_times, estimate_origin(p_times, 1.73 * p_times + 0.3))
    assert 15 < abs(before.east_km - 80) < 2 * before.horizontal_uncertainty_km
    assert (after.east_km, after.north_km) == pytest.approx((80, 0), abs=15)


def test_scattered_later_picks_give_no_origin_time():
    assert estimate_origin(np.zeros(8), np.linspace(2, 20, 8)) is None


@pytest.mark.parametrize(("position_error_km", "clock_error_s"), [(9, 0), (100, 0), (0, -0.6)])
def test_one_wrong_station_does_not_move_the_epicenter(position_error_km, clock_error_s):
    positions = draw_positions(18, 14.0)
    times = compute_p_times(positions, 1, -2, 8)
    index = positions[1].argmax()
    positions[1, index] += position_error_km
    times[index] += clock_error_s
    assert math.dist(locate_source(positions, times)[:2], (1, -2)) < 0.7


@pytest.mark.parametrize(("name", "tolerance"), [("Kaikoura", 1.0), ("Christchurch", 0.4)])
def test_real_quake_is_one_event_that_ends_near_its_magnitude(name, tolerance):
    case = build_example(name, seed=0)
    first, *updates = replay_picks(case.stations, case.picks)
    versions = [alert for alert in updates if alert.event_id == first.event_id]
    # The Christchurch records hold an aftershock after 23 s.
    assert all(alert in versions for alert in updates if alert.issued_time < first.issued_time + 18)
    assert versions[-1].solution.magnitude == pytest.approx(case.quakes[0].quake.magnitude, abs=tolerance)


def test_twice_the_stated_uncertainty_covers_the_epicenters_of_a_sparse_network():
    stations, picks, quakes = load_ridgecrest(get_data_directory("ridgecrest-2019-picks"))
    events = match_events(replay_picks(stations, picks[20_000:22_000]), quakes)
    assert np.mean([versions[-1].is_epicenter_covered for versions in events]) > 0.95
