"""Small quakes in close succession, from the test split of real picks."""

from itertools import pairwise

import pytest

from benchmarks.detection.recordings import load_italy
from benchmarks.quakes.catalogs import match_events, select_picks
from quakemesh.replay.engine import replay_picks
from support.real_data import get_data_directory


@pytest.fixture(scope="module")
def event_counts():
    """The number of events that match each quake which follows another by 5 to 30 s."""
    stations, picks, quakes = load_italy(get_data_directory("italy-2016-picks"))
    picks = select_picks(picks, "test", 1.0)
    pairs = [
        (first, second)
        for first, second in pairwise(quakes)
        if first.origin_time > picks[0].received_time and 5 < second.origin_time - first.origin_time < 30
    ]
    event_counts = []
    for first, second in pairs:
        start_time, end_time = first.origin_time, second.origin_time + 10
        alerts = replay_picks(
            stations, [pick for pick in picks if start_time < pick.received_time < end_time]
        )
        event_counts.append(len(list(match_events(alerts, [second]))))
    return event_counts


def test_second_quakes_of_a_real_swarm_get_their_own_events(event_counts):
    assert max(event_counts) == 1
    assert sum(event_counts) >= 0.9 * len(event_counts)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a small quake can resemble the last one's coda"
)
def test_no_second_quake_of_a_real_swarm_is_missed(event_counts):
    assert min(event_counts) == 1
