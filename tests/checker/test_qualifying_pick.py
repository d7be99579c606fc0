"""The benchmarks' qualifying pick, on stations along a meridian."""

import math

import pytest

from benchmarks.qualifying_pick import find_qualifying_time, select_p_picks
from quakemesh.replay.engine import ReceivedPick
from quakemesh.seismology.types import Observation, Station, StationTable


def build_stations(offsets_km, site_ids="abcde"):
    rows = zip(offsets_km, site_ids, strict=True)
    return StationTable.from_stations([Station("", site, 37 + km / 111.2, -122, 0) for km, site in rows])


def build_picks(arrival_times=(10.0, 10.1, 10.2, 10.3, 10.4)):
    """The picks are received in the reverse order of their nodes."""
    return [
        ReceivedPick(20.0 - node, 0, Observation(node, time, 0.1, 0.9))
        for node, time in enumerate(arrival_times)
    ]


@pytest.mark.parametrize(
    ("offsets_km", "site_ids", "expected_time"),
    [
        ((0, 1, 2, 3, 4), "abcde", 10.3),
        ((0, 1, 2, 3, 4), "aabbc", 10.4),
        ((0, 0.2, 0.4, 0.6, 4), "abcde", 10.3),
        ((0, 0.2, 0.4, 0.6, 40), "abcde", math.inf),
    ],
)
def test_quorum_needs_three_sites_and_a_neighbor_beyond_one_footprint(offsets_km, site_ids, expected_time):
    assert find_qualifying_time(build_stations(offsets_km, site_ids), build_picks()) == expected_time


def test_compact_quorum_qualifies_only_on_request():
    stations = build_stations((0, 0.2, 0.4, 0.6, 0.8))
    assert find_qualifying_time(stations, build_picks()) == math.inf
    assert find_qualifying_time(stations, build_picks(), allows_compact=True) == 10.3


def test_late_stations_count_in_the_order_of_receipt():
    assert find_qualifying_time(build_stations(range(5)), build_picks(), from_receipt=True) == 19.0


def test_picks_outside_the_p_window_do_not_count():
    picks = select_p_picks(build_picks((9.8, 10.1, 10.2, 10.3, 11.1)), [10.0] * 5)
    assert [pick.observation.node_index for pick in picks] == [1, 2, 3]
    assert find_qualifying_time(build_stations(range(5)), picks) == math.inf
