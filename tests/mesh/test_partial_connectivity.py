"""Links that are not transitive, and partitions that heal late in a live alert."""

import math
from functools import partial
from itertools import product

import pytest
from msgspec.structs import replace

from quakemesh.mesh import local_member
from quakemesh.mesh.liveness.relay_selector import RelaySelector
from quakemesh.protocol import wire
from quakemesh.protocol.messages import Announcement
from quakemesh.protocol.roster import build_roster
from quakemesh.protocol.topology import CELL_SIZE_MAX
from quakemesh.simulation.scenario import OfflineFault, PartitionFault, PauseFault, QuakeSpec
from quakemesh.simulation.virtual import cluster as virtual_cluster
from quakemesh.simulation.virtual.network import build_address
from support.mesh.harness import FIRST_P_S, LINKS, ScriptedCluster

CUT_TIMES_S = [4.0, FIRST_P_S - 0.05]


@pytest.mark.parametrize("cut_s", CUT_TIMES_S)
@pytest.mark.parametrize(("aggregator_count", "associator_count"), [(3, 2), (3, 3), (2, 3)])
def test_quake_alerts_although_aggregators_and_associators_have_no_direct_link(
    cut_s, aggregator_count, associator_count
):
    cluster = ScriptedCluster(node_count=30)
    aggregators, associators = cluster.list_holders("aggregator"), cluster.list_holders("associator")
    cluster.schedule_call(
        cut_s, cluster.cut_links, aggregators[:aggregator_count], associators[:associator_count]
    )
    cluster.start_sensors()
    cluster.assert_promises()
    assert cluster.get_warning_counts() == {1}


@pytest.mark.parametrize("cut_s", CUT_TIMES_S)
def test_quake_alerts_although_two_aggregators_reach_only_the_associators(cut_s):
    cluster = ScriptedCluster(node_count=30)
    aggregators = cluster.list_holders("aggregator")[:2]
    others = set(cluster.members) - {*aggregators, *cluster.list_holders("associator")}
    cluster.schedule_call(cut_s, cluster.cut_links, aggregators, others)
    cluster.start_sensors()
    cluster.assert_promises()
    assert cluster.get_warning_counts() == {1}


@pytest.mark.parametrize("cut_s", CUT_TIMES_S)
@pytest.mark.parametrize("bridge", ["gateway", "node"])
@pytest.mark.parametrize("seed", [1, 2])
def test_member_that_reaches_both_sides_is_warned_when_the_majority_has_no_quorum(seed, bridge, cut_s):
    cluster = ScriptedCluster(node_count=11, seed=seed)
    small_side = cluster.committee[:3]
    bridges = cluster.gateways[:1] if bridge == "gateway" else cluster.ordinary_nodes[:1]
    cluster.schedule_call(
        cut_s, cluster.cut_links, small_side, set(cluster.members) - {*small_side, *bridges}
    )
    cluster.start_sensors()
    cluster.assert_promises()
    assert cluster.get_warning_counts() == {1}


@pytest.mark.parametrize("cut_s", CUT_TIMES_S)
@pytest.mark.parametrize("period_s", [math.inf, 0.7, 3.0])
def test_only_member_that_reaches_the_majority_of_a_large_network_is_warned(monkeypatch, cut_s, period_s):
    """Its links to the majority work for the first half of each `period_s`."""
    monkeypatch.setattr(local_member, "_SMALL_NETWORK_SIZE", 0)
    cluster = ScriptedCluster(node_count=60)
    majority, ranking = cluster.committee, cluster.roster.topology.committee_ranking
    bridge = max(cluster.ordinary_nodes, key=ranking.index)
    cluster.schedule_call(cut_s, cluster.cut_links, majority, set(cluster.members) - {*majority, bridge})

    def receive_datagram(payload, source):
        is_link_up = abs(cluster.network.now - FIRST_P_S) % period_s < period_s / 2
        if is_link_up or source not in map(build_address, majority):
            cluster.hosts[bridge].receive_datagram(payload, source)

    cluster.network.receivers[bridge] = receive_datagram
    cluster.start_sensors(set(cluster.nodes) - set(majority))
    cluster.run_until_warned(cluster.gateways[0])
    cluster.run_for(5)
    assert cluster.get_warning_counts() == {1}


@pytest.mark.parametrize("cut_s", CUT_TIMES_S)
@pytest.mark.parametrize(("node_count", "cut_count"), [(20, 4), (40, 20)])
def test_node_without_picks_is_warned_despite_failed_aggregator_links(cut_s, node_count, cut_count):
    cluster = ScriptedCluster(node_count=node_count)
    silent_nodes = cluster.ordinary_nodes[:cut_count]
    cluster.schedule_call(cut_s, cluster.cut_links, silent_nodes, cluster.list_holders("aggregator"))
    cluster.disable_sensors(silent_nodes)
    cluster.start_sensors(set(cluster.nodes) - set(silent_nodes))
    cluster.run_until_warned(cluster.committee[0])
    cluster.run_for(1)
    assert cluster.get_warning_counts() == {1}


def run_late_healing(healing_s, aggregator_count, picking_s=4, **options):
    """The majority's side has no sensors. The other side's picks get no update after `picking_s`."""
    cluster = ScriptedCluster(75, [QuakeSpec(40, magnitude=5.5)], **options)
    side = {*cluster.committee[:3], *cluster.list_holders("associator")[:2]}
    side.update(cluster.list_holders("aggregator")[:aggregator_count])
    cluster.add_fault(PartitionFault(at_s=37, duration_s=3 + healing_s), [*side, *cluster.gateways])
    cluster.disable_sensors(side)
    for node in set(cluster.nodes) - side:
        outputs = [output for output in cluster.get_picker_outputs(node) if output.emitted_s < 40 + picking_s]
        cluster.schedule_picker_outputs(node, outputs)
    cluster.run_until(75)
    return cluster


@pytest.mark.parametrize("healing_s", [19, 26])
@pytest.mark.parametrize(
    ("layout", "node_count", "seed", "aggregator_count"),
    [("citywide", 15, 2, 0), ("district", 20, 3, 0), ("district", 20, 3, 2)],
)
def test_side_of_the_majority_is_warned_when_a_partition_heals_during_an_emergency_alert(
    healing_s, layout, node_count, seed, aggregator_count
):
    cluster = run_late_healing(healing_s, aggregator_count, layout=layout, node_count=node_count, seed=seed)
    assert (cluster.get_warning_counts(), len(cluster.get_event_ids())) == ({1}, 1)


def test_late_healing_warns_a_network_with_a_marginal_quorum():
    assert run_late_healing(19, 2, picking_s=12, node_count=14, seed=2).get_warning_counts() == {1}


@pytest.mark.parametrize("is_relay_paused", [False, True])
@pytest.mark.parametrize("cell_size_max", [1, CELL_SIZE_MAX])
def test_node_that_returns_during_a_live_alert_is_warned(monkeypatch, cell_size_max, is_relay_paused):
    monkeypatch.setattr(virtual_cluster, "build_roster", partial(build_roster, cell_size_max=cell_size_max))
    cluster = ScriptedCluster(duration_s=45, node_count=30)
    relays = cluster.list_holders("associator" if cell_size_max == 1 else "aggregator")
    absent = sorted(set(cluster.nodes) - {*cluster.committee, *cluster.list_holders("associator"), *relays})[
        :4
    ]
    cluster.add_fault(OfflineFault(at_s=FIRST_P_S - 1, duration_s=21), absent)
    if is_relay_paused:
        cluster.add_fault(PauseFault(at_s=FIRST_P_S + 15, duration_s=3.5), relays)
    cluster.start_sensors(set(cluster.nodes) - set(absent))
    cluster.run_until(FIRST_P_S + 20)
    # An answer to some other message must not pass for the receipt of the alert.
    for relay, node in product(relays, absent):
        cluster.get_node(relay)._channel.send_probe(node)
    cluster.run_until(FIRST_P_S + 22.5)
    assert cluster.get_warning_counts() == {1}


def test_repair_of_a_live_alert_survives_the_loss_of_its_first_copy():
    def receive_datagram(payload, source):
        is_announcement = not wire.has_frame(payload) and isinstance(
            wire.decode_message(payload), Announcement
        )
        if is_announcement and source not in lossy_sources:
            lossy_sources.add(source)
            cluster.schedule_call(cluster.network.now + 0.3, lossy_sources.remove, source)
        else:
            cluster.hosts[node].receive_datagram(payload, source)

    cluster, lossy_sources = ScriptedCluster(duration_s=45, node_count=30), set()
    node = cluster.ordinary_nodes[0]
    cluster.network.receivers[node] = receive_datagram
    cluster.add_fault(OfflineFault(at_s=FIRST_P_S - 1, duration_s=3), [node])
    cluster.schedule_call(FIRST_P_S, cluster.start_drill, "drill")
    cluster.run_until(FIRST_P_S + 4)
    assert cluster.get_warning_counts() == {1}


def test_node_that_drops_out_after_the_first_version_gets_the_latest_on_its_return():
    cluster = ScriptedCluster(45, [QuakeSpec(27, magnitude=5.5)], node_count=16, layout="district")
    cluster.start_sensors()
    cluster.run_until_warned(cluster.ordinary_nodes[0])
    cluster.run_for(0.3)
    cluster.add_fault(
        OfflineFault(at_s=cluster.network.now, duration_s=8), absent := cluster.ordinary_nodes[:3]
    )
    cluster.run_for(9.5)
    receivers = absent + cluster.gateways
    assert len({cluster.list_receipts(member)[-1].alert.version for member in receivers}) == 1


def test_relays_are_left_once_the_direct_links_work_again():
    cluster = ScriptedCluster(30, quakes=(), node_count=20, links=replace(LINKS, loss=0, jitter_ms=0))
    cluster.run_until(8)
    cluster.cut_links(cluster.committee, cluster.committee)
    cluster.run_until(12)
    for member in cluster.committee:
        cluster.network.receivers[member] = cluster.hosts[member].receive_datagram
    cluster.run_until(16)
    records = [cluster.record_datagrams(member) for member in cluster.committee]
    cluster.run_until(20)
    assert "RelayRequest" not in {datagram.message_type for record in records for datagram in record}


@pytest.mark.parametrize("seed", range(8))
def test_associators_relay_to_aggregators_that_only_they_reach(seed):
    cluster = ScriptedCluster(node_count=30)
    cluster.network.rng.seed(seed)
    aggregators = cluster.list_holders("aggregator")[:2]
    others = set(cluster.members) - {*aggregators, *cluster.list_holders("associator")}
    cluster.schedule_call(FIRST_P_S - 0.1, cluster.cut_links, aggregators, others)
    cluster.start_sensors()
    cluster.run_until(FIRST_P_S + 1.6)
    assert cluster.get_warning_counts() == {1}


def test_committee_members_replace_a_relay_that_has_failed(monkeypatch):
    cluster = ScriptedCluster(30, quakes=(), links=replace(LINKS, loss=0))
    first, second = cluster.committee[:2]
    cluster.cut_links([first], [second])
    cluster.run_until(8)
    channels = cluster.get_node(first)._channel, cluster.get_node(second)._channel
    relays = {channels[0]._get_path(second).relay, channels[1]._get_path(first).relay}
    # No other relay works until both members have timed out.
    monkeypatch.setattr(RelaySelector, "select_relays", lambda *arguments: [])
    for relay in relays:
        cluster.hosts[relay].kill()
    cluster.run_until(12)
    assert cluster.get_node(first)._detector.is_suspected(second)
    monkeypatch.undo()
    cluster.run_until(18)
    assert not cluster.get_node(first)._detector.is_suspected(second)
