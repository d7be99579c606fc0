from itertools import combinations

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from quakemesh.seismology.quorum import fits_one_footprint, satisfies_quorum, select_evidence, select_quorum
from quakemesh.seismology.types import Observation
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
    assert not any(is_burst[item.node_index] for item in select_quorum(stations, observations))


@pytest.mark.parametrize(
    ("now", "expected_nodes"), [(2.0, [6, 5]), (29.0, [])], ids=["fresh", "about to expire"]
)
def test_quorum_that_needs_a_burst_is_corroborated_by_distant_picks(now, expected_nodes):
    stations = build_stations([(0, 0), (0.3, 0), (0, 0.3), (6, 0), (0, 6), (-18, 0), (0, -20)])
    evidence = select_evidence(stations, [Observation(node, 0.0, 1, 1) for node in range(7)], now)
    assert satisfies_quorum(stations, evidence[:4])
    assert [item.node_index for item in evidence[4:]] == expected_nodes


@pytest.mark.parametrize(("now", "has_evidence"), [(3.2, False), (4.0, True)])
def test_old_quorum_is_withheld_briefly_when_new_picks_begin(now, has_evidence):
    stations = build_stations([*SQUARE, (20, 0), (20, 5)])
    observations = [Observation(node, 0.0, 1, 1) for node in range(4)]
    observations += [Observation(node, 3.0, 1, 1) for node in (4, 5)]
    assert (select_evidence(stations, observations, now) is not None) is has_evidence


def test_evidence_is_one_quorum_where_enough_separate_sites_are_near():
    stations = build_stations([(east, north) for east in range(-12, 13, 3) for north in range(-9, 10, 3)])
    evidence = select_evidence(stations, [Observation(node, 0.0, 1, 1) for node in range(63)], 1.0)
    assert len(set(evidence)) == 6
    assert satisfies_quorum(stations, evidence)


@pytest.mark.parametrize(("times", "expected"), [([0, 0, 0, 1.5], False), ([1.5, 1.5, 1.5, 0], True)])
def test_selected_quorum_needs_one_source_and_not_only_consistent_pairs(times, expected):
    """No wave reaches the center of a ring after the whole ring."""
    stations = build_stations([(-5, -3), (5, -3), (0, 6), (0, 0)])
    observations = [Observation(node, time, 1, 1) for node, time in enumerate(times)]
    assert satisfies_quorum(stations, observations)
    assert (select_quorum(stations, observations) is not None) is expected
