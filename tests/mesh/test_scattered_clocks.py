"""Many clocks that are wrong, each by its own amount, as after a power cut without NTP."""

import random

import pytest

from quakemesh.mesh.clock import Clock, Instant
from quakemesh.simulation.scenario import ClockFault
from support.mesh.harness import FIRST_P_S, ScriptedCluster


@pytest.mark.parametrize("wrong_count", [8, 10])
@pytest.mark.parametrize("seed", range(3))
def test_quake_alerts_although_most_clocks_agree_with_no_other(seed, wrong_count):
    cluster, rng = ScriptedCluster(node_count=14, seed=seed), random.Random(seed)
    for node in rng.sample(list(cluster.nodes), wrong_count):
        cluster.add_fault(ClockFault(at_s=0, offset_s=-rng.uniform(600, 660)), [node])
    cluster.start_sensors()
    cluster.run_until(FIRST_P_S + 4)
    assert cluster.get_warning_counts() == {1}


@pytest.mark.parametrize(
    ("peer_offsets_s", "expected_offset_s"),
    [
        ([600] * 3 + [10, 20, 30, 40, 50], 600),
        ([600] * 2 + [10, 20, 30, 40, 50], 0),
        ([600] * 3 + [0, 0, 30, 40, 50], 0),
        ([600, -90] * 3 + [40, 50], 0),
    ],
    ids=["one group", "a pair", "a tie with the host's group", "two groups"],
)
def test_clocks_that_agree_with_no_other_do_not_vote(peer_offsets_s, expected_offset_s):
    clock, now = Clock(), Instant(10, 1000)
    clock.advance(now)
    for peer, offset_s in enumerate(reversed(peer_offsets_s)):
        clock.add_sample(peer, now.wall + offset_s, 0.0)
    clock.advance(now)
    assert clock.wall == now.wall + expected_offset_s
