"""Known errors on slow or failed links. journal/bugs/ has their causes."""

import pytest

from quakemesh.mesh.clock import Clock, Instant
from support.mesh.harness import FIRST_P_S, ScriptedCluster


def build_xfail_case(value, reason):
    return pytest.param(value, marks=pytest.mark.xfail(reason=reason, raises=AssertionError, strict=True))


@pytest.mark.parametrize(
    "round_trip_s", [0.2, build_xfail_case(0.6, "a slow sample is replaced with the node's own former time")]
)
def test_clock_follows_the_host_after_ntp_corrects_it(round_trip_s):
    clock = Clock()
    for monotonic_s in range(0, 200, 10):
        true_time = 1000 + monotonic_s
        now = Instant(monotonic_s, true_time - (0.5 if monotonic_s < 25 else 0))
        for peer in range(8):
            clock.advance(now)
            clock.add_sample(peer, true_time - round_trip_s / 2, round_trip_s)
    assert clock.correction_s == 0


@pytest.mark.parametrize(
    "failed_link_count", [0, build_xfail_case(3, "aggregators have no indirect route to a silent member")]
)
def test_node_without_picks_is_warned_within_5_s_despite_failed_aggregator_links(failed_link_count):
    cluster = ScriptedCluster(node_count=20)
    silent_nodes = cluster.ordinary_nodes[:4]
    aggregators = cluster.list_holders("aggregator")[:failed_link_count]
    cluster.schedule_call(FIRST_P_S - 1, cluster.cut_links, silent_nodes, aggregators)
    cluster.start_sensors(set(cluster.nodes) - set(silent_nodes))
    cluster.run_until_warned(cluster.committee[0])
    cluster.run_for(5)
    assert [node for node in silent_nodes if not cluster.list_receipts(node)] == []
