"""What a node leaves unsent during a quake."""

from collections import Counter

from msgspec.structs import replace

from quakemesh.mesh import local_member
from quakemesh.mesh.local_member import IDLE_TIMEOUT_S
from quakemesh.protocol import wire
from quakemesh.seismology.types import AmplitudeUpdate, Trigger
from quakemesh.simulation.scenario import OfflineFault, QuakeSpec
from support.mesh.harness import LINKS, ScriptedCluster


def test_node_that_catches_up_with_its_samples_sends_only_the_first_and_last_update():
    cluster = ScriptedCluster(quakes=())
    node, aggregator = cluster.ordinary_nodes[0], cluster.list_holders("aggregator")[0]
    cluster.run_until(12)
    cluster.hosts[node].report_picker_output(Trigger(4.0, 0.01, 1.0))
    cluster.run_for(0.5)
    datagrams = cluster.record_datagrams(node)
    for duration_s in (4.0, 5.0, 6.0, 7.0):
        cluster.hosts[node].report_picker_output(AmplitudeUpdate(4.0, duration_s, 0.01, 0.01))
    cluster.run_for(0.1)
    reports = [item for item in datagrams if (item.peer, item.message_type) == (aggregator, "PickReport")]
    assert [wire.decode_message(item.payload).duration_s for item in reports] == [4.0, 7.0]


def test_heartbeats_of_a_large_network_yield_to_a_quake_until_just_before_the_idle_timeout(monkeypatch):
    monkeypatch.setattr(local_member, "_SMALL_NETWORK_SIZE", 0)
    cluster = ScriptedCluster(45, quakes=[QuakeSpec(12, 6.0)], node_count=30, layout="district")
    cluster.start_sensors()
    sender_counts = Counter()
    for start_s, end_s in ((15, 22), (22, IDLE_TIMEOUT_S)):
        cluster.run_until(start_s)
        for datagrams in [cluster.record_datagrams(node) for node in cluster.ordinary_nodes]:
            cluster.run_until(end_s)
            sender_counts[start_s] += any(item.message_type == "Heartbeat" for item in datagrams)
    assert sender_counts == {15: 0, 22: len(cluster.ordinary_nodes)}


def test_dense_cell_requests_fewer_acknowledgements_than_it_sends_summaries(monkeypatch):
    monkeypatch.setattr(local_member, "_is_cell_dense", lambda roster, node: True)
    cluster = ScriptedCluster(quakes=(), links=replace(LINKS, loss=0))
    aggregator, associator = cluster.list_holders("aggregator")[0], cluster.list_holders("associator")[-1]
    cluster.run_until(12)
    datagrams = cluster.record_datagrams(aggregator)
    for index in range(3):
        cluster.hosts[aggregator].report_picker_output(Trigger(cluster.network.now - index / 100, 0.01, 1.0))
        cluster.run_for(0.1)
    summaries = [item for item in datagrams if (item.peer, item.message_type) == (associator, "Summary")]
    flags = [wire.decode_header(item.payload).needs_ack for item in summaries]
    assert (flags[0], flags[-2:]) == (True, [False, False])


def test_offline_node_of_a_large_network_probes_only_its_cell_and_reachable_members(monkeypatch):
    monkeypatch.setattr(local_member, "_SMALL_NETWORK_SIZE", 0)
    cluster = ScriptedCluster(quakes=(), node_count=100, links=replace(LINKS, nat_share=0.9))
    node, roster = cluster.ordinary_nodes[0], cluster.roster
    cluster.add_fault(OfflineFault(at_s=1), [node])
    cluster.run_until(5)
    datagrams = cluster.record_datagrams(node)
    cluster.hosts[node].report_picker_output(Trigger(5.0, 0.01, 1.0))
    cluster.run_for(3)
    probed = {item.peer for item in datagrams if item.message_type == "Ping"}
    others = probed.difference(cluster.get_node(node)._member.cell_members)
    assert {bool(roster.is_reachable[peer]) for peer in others} == {True}
