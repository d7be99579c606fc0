from itertools import combinations

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from quakemesh.seismology.quorum import fits_one_footprint, satisfies_quorum, select_quorum
from quakemesh.seismology.types import Observation, Solution
from tests.seismology.networks import build_stations

SQUARE = [(0, 0), (3, 0), (0, 3), (3, 3)]


@pytest.mark.parametrize(
    ("positions", "sites", "nodes", "times", "expected"),
    [
        (SQUARE, [0, 1, 2, 3], [0, 1, 2, 3], [0, 0.5, 0.5, 0.7], True),
        (SQUARE, [0, 1, 2, 2], [0, 1, 2, 3], [0, 0, 0, 0], True),
        (SQUARE, [0, 0, 1, 1], [0, 1, 2, 3], [0, 0, 0, 0], False),
        (SQUARE, [0, 1, 2, 3], [0, 1, 2, 2], [0, 0, 0, 0.1], False),
        (SQUARE, [0, 1, 2, 3], [0, 1, 2, 3], [0, 0, 0, 3], False),
        ([(-8, 0), (0, 0), (0, 1), (8, 0)], [0, 1, 2, 3], [0, 1, 2, 3], [0, 0, 0, 0], False),
    ],
    ids=["wave", "3 sites", "2 sites", "3 nodes", "too slow", "16 km apart"],
)
def test_quorum_conditions(positions, sites, nodes, times, expected):
    stations = build_stations(positions, sites)
    observations = [Observation(node, time, 1, 1) for node, time in zip(nodes, times, strict=True)]
    assert satisfies_quorum(stations, observations) is expected
    assert (select_quorum(stations, observations) is not None) is expected


@settings(deadline=None, derandomize=True)
@given(
    st.lists(
        st.tuples(st.integers(0, 20), st.integers(0, 20), st.integers(0, 5), st.integers(0, 4)),
        min_size=4,
        max_size=8,
    )
)
def test_selection_agrees_with_exhaustive_search(rows):
    stations = build_stations([row[:2] for row in rows], [row[2] for row in rows])
    observations = [Observation(node, row[3], 1, 1) for node, row in enumerate(rows)]
    quorums = [set(group) for group in combinations(observations, 4) if satisfies_quorum(stations, group)]
    selected = select_quorum(stations, observations)
    assert set(selected) in quorums if quorums else selected is None


def test_selection_prefers_picks_beyond_one_footprint():
    stations = build_stations([(0, 0), (0.1, 0), (0, 0.1), (0.1, 0.1), (5, 0)])
    observations = [Observation(node, node / 1000, 1, 1) for node in range(5)]
    assert observations[4] in select_quorum(stations, observations)


@pytest.mark.parametrize(("radius_km", "expected"), [(0.97, True), (1.03, False)])
def test_footprint_is_the_smallest_enclosing_circle(radius_km, expected):
    azimuths = np.radians([0] * 10 + [120, 240])
    assert fits_one_footprint(radius_km * np.cos(azimuths), radius_km * np.sin(azimuths)) is expected


def test_evidence_avoids_a_burst_just_before_the_wave():
    positions = np.random.default_rng(1).uniform(-6, 6, (40, 2))
    stations = build_stations(positions.tolist())
    times = np.hypot(np.hypot(*positions.T), 8.0) / 6.0
    is_burst = positions[:, 0] < 0
    times[is_burst] = 0.6
    observations = [Observation(node, time, 1, 1) for node, time in enumerate(times.tolist())]
    solution = Solution(0.0, stations.latitude.mean(), stations.longitude.mean(), 8.0, 4.0, 1.0, 1.0, 0.5, 40)
    assert not any(is_burst[item.node_index] for item in select_quorum(stations, observations, solution))


@pytest.mark.parametrize(("burst_amplitude", "burst_frequency_hz"), [(0.01, 8.0), (0.3, 18.0)])
def test_evidence_avoids_weak_or_high_frequency_picks_that_fit_the_wave(burst_amplitude, burst_frequency_hz):
    azimuths = np.linspace(0, 2 * np.pi, 12, endpoint=False)
    stations = build_stations(np.column_stack([5 * np.cos(azimuths), 5 * np.sin(azimuths)]).tolist())
    burst = [
        Observation(node, 1.05, burst_amplitude, 1, frequency_hz=burst_frequency_hz) for node in range(8)
    ]
    quake = [Observation(node, 1.0, 0.3, 1, frequency_hz=8.0) for node in range(8, 12)]
    solution = Solution(0.0, stations.latitude.mean(), stations.longitude.mean(), 8.0, 4.0, 1.0, 1.0, 0.5, 12)
    assert select_quorum(stations, burst + quake, solution) == quake
