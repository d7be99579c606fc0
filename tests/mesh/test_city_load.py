"""The load of the upper roles does not grow with the city, and a dense network is warned on home links."""

from collections import defaultdict

import pytest
from msgspec.structs import replace

from quakemesh.mesh.dissemination import emergency_trust
from quakemesh.protocol import wire
from quakemesh.protocol.messages import Announcement, Heartbeat, Poll, Role
from quakemesh.protocol.relay_assignment import RelayAssignment
from quakemesh.protocol.topology import REPLICA_COUNT
from quakemesh.simulation.scenario import HOME_LINKS, KillFault
from support.mesh.city_cases import build_city, build_scenario
from support.mesh.harness import FIRST_P_S, LINKS, ScriptedCluster
from support.mesh.impostor import Impostor, Signers
from support.mesh.traffic_meter import TrafficMeter
from support.nat.city_roster import build_city_roster

LOSSLESS_LINKS = replace(LINKS, loss=0)
NODE_COUNTS = (250, 600)
# The associators with their standbys, the committee with its own, and the gateways.
UPPER_SENDER_COUNT_MAX = 20
TURN_RATE_PER_S = 10


@pytest.fixture(autouse=True)
def scale_budget(monkeypatch):
    """These networks are a twentieth of the size at which the city's budget of turns matters."""
    monkeypatch.setattr(emergency_trust, "_TURN_BURST", TURN_RATE_PER_S)
    monkeypatch.setattr(emergency_trust, "_TURN_RATE_PER_S", TURN_RATE_PER_S)


def build_district(node_count, **options):
    cluster = ScriptedCluster(node_count=node_count, layout="district", links=LOSSLESS_LINKS, **options)
    assert len(cluster.roster.topology.district_cells) == 1
    return cluster, TrafficMeter(cluster)


def count_committee_senders(cluster, meter, duration_s):
    meter.reset_counts()
    cluster.run_for(duration_s)
    return len(meter.find_busiest_receiver("committee"))


@pytest.mark.parametrize("node_count", NODE_COUNTS)
def test_only_upper_roles_address_the_committee_in_an_outage_and_after_it(node_count):
    cluster, meter = build_district(node_count, quakes=())
    associators, topology = cluster.list_holders("associator"), cluster.roster.topology
    failed_nodes = {*cluster.committee[:3], *associators[1:], *cluster.ordinary_nodes[::5]}
    cluster.add_fault(KillFault(at_s=4, duration_s=8), failed_nodes)
    poller = Impostor(cluster, associators[0])
    cluster.run_until(4)
    aggregators = [
        peer for cell in topology.district_cells[0] for peer in topology.rank_aggregators(cell)[:3]
    ]
    for time_s in (5, 7, 9, 13):
        poll = Poll(is_degraded=True, is_majority_missing=True)
        cluster.schedule_call(time_s, poller.send_message, aggregators, poll)
    cluster.run_until(16)
    senders = meter.received_counts[cluster.committee[-1]].keys()
    # Its neighbors exchange picks and heartbeats with it, and a starting node asks a few for the time.
    neighbors = topology.rank_aggregators(topology.get_cell(cluster.committee[-1]))
    assert len(senders - {*topology.witnesses, *neighbors}) <= UPPER_SENDER_COUNT_MAX


@pytest.mark.parametrize("node_count", NODE_COUNTS)
@pytest.mark.parametrize("failed_associator_count", [0, 2])
def test_emergency_alert_reaches_everybody_within_the_committees_budget(node_count, failed_associator_count):
    cluster, meter = build_district(node_count)
    failed_nodes = {*cluster.committee[:3], *cluster.list_holders("associator")[:failed_associator_count]}
    cluster.add_fault(KillFault(at_s=FIRST_P_S - 1), failed_nodes)
    cluster.start_sensors()
    cluster.run_until(FIRST_P_S)
    meter.reset_counts()
    cluster.run_for(3)
    assert cluster.get_warning_counts(set(cluster.members) - failed_nodes) == {1}
    topology = cluster.roster.topology
    for member in cluster.committee:
        senders = meter.received_counts[member].keys() - topology.rank_aggregators(topology.get_cell(member))
        assert len(senders) <= UPPER_SENDER_COUNT_MAX + 2 * TURN_RATE_PER_S


@pytest.mark.parametrize("node_count", NODE_COUNTS)
def test_certificate_that_stays_untrusted_draws_a_fixed_rate_of_requests(node_count):
    cluster, meter = build_district(node_count, quakes=())
    keys = Signers(cluster)
    impostor = Impostor(cluster, keys.members[0])
    cluster.run_until(8)
    receivers = set(cluster.nodes).difference(keys.members)
    impostor.send_message(receivers, Announcement(Role.MEMBER, keys.forge_certificate(keys.forge_alert())))
    assert 0 < count_committee_senders(cluster, meter, 3) <= UPPER_SENDER_COUNT_MAX + 4 * TURN_RATE_PER_S
    assert meter.find_busiest_sender("committee").total() < 40_000
    assert cluster.history.receipts == []


def test_differing_digests_draw_a_bounded_number_of_inventories():
    cluster = ScriptedCluster(node_count=100, quakes=(), links=LOSSLESS_LINKS)
    impostors = [Impostor(cluster, node) for node in cluster.ordinary_nodes]
    cluster.run_until(8)
    for digest, impostor in enumerate(impostors, start=1):
        impostor.send_message(cluster.committee[:1], Heartbeat(Role.MEMBER, 0, digest))
    counters = cluster.get_node(cluster.committee[0]).counters
    previous_count = counters["sent.Inventory"]
    cluster.run_for(0.2)
    assert 0 < counters["sent.Inventory"] - previous_count <= 45 < len(impostors)


def test_signers_of_a_large_network_share_the_copies_of_later_versions():
    cluster, _ = build_district(NODE_COUNTS[0])
    associators, datagrams = (
        cluster.list_holders("associator"),
        cluster.record_datagrams(cluster.committee[1]),
    )
    cluster.start_sensors()
    cluster.run_until(FIRST_P_S + 3)
    receivers = defaultdict(set)
    for item in datagrams:
        if item.message_type == "Announcement" and item.peer in associators:
            receivers[wire.decode_message(item.payload).certificate.alert.version].add(item.peer)
    first_count, *later_counts = (len(receivers[version]) for version in sorted(receivers))
    assert (first_count, set(later_counts)) == (REPLICA_COUNT, {1})


def test_committee_and_associators_of_a_city_neither_relay_nor_hold_another_role():
    roster = build_city_roster(5000, 0.1)
    topology, assignment = roster.topology, RelayAssignment(roster)
    districts, cells = range(len(topology.district_cells)), range(len(topology.cell_members))
    associators = {node for district in districts for node in topology.rank_associators(district)[:3]}
    lower_roles = set()
    for cell in cells:
        ranking = topology.rank_aggregators(cell)
        relays, homes = (
            assignment.select_relays(ranking[0]),
            {node for node in ranking if roster.is_reachable[node]},
        )
        # A cell keeps one relay of its own, even if all its reachable homes have an upper role.
        needs_upper_role = bool(homes) and homes <= {*associators, *topology.witnesses}
        lower_roles.update(
            relays[:-1] if needs_upper_role else relays, assignment.select_spare_relays(ranking[0])
        )
        lower_roles.update(ranking[:REPLICA_COUNT] if len(ranking) > 2 * REPLICA_COUNT else ())
    assert associators.isdisjoint(topology.witnesses)
    assert lower_roles.isdisjoint({*associators, *topology.witnesses})


def test_dense_network_on_home_links_is_warned_in_time_after_the_power_returns():
    scenario = build_scenario("storm", first_p_s=14, duration_s=19)
    cluster = build_city(scenario, node_count=400, seed=9601, district_size_max=150)
    assert scenario.links == HOME_LINKS
    assert cluster.run_to_convergence().violations == []
    assert {cluster.plan.roles[member] for member in cluster.network.drop_counts} <= {
        "ordinary",
        "aggregator",
    }


def build_sparse_district(rank_min):
    """Only the nodes of one cell, from `rank_min` on among the associator candidates, keep running."""
    cluster, _ = build_district(NODE_COUNTS[1], quakes=())
    topology = cluster.roster.topology
    candidates = topology.rank_associators(0)[rank_min:-30]
    survivors = [node for node in candidates if topology.get_cell(node) == topology.get_cell(candidates[0])]
    cluster.add_fault(KillFault(at_s=7.9), {*cluster.nodes, *cluster.gateways[1:]}.difference(survivors))
    sender, keys = Impostor(cluster, cluster.gateways[0]), Signers(cluster)
    cluster.run_until(8)
    assert len(survivors) > 2 * REPLICA_COUNT
    return cluster, survivors, sender, keys.forge_certificate(keys.forge_alert())


@pytest.mark.parametrize("rank_min", [30, 300])
def test_survivors_are_warned_however_low_their_associators_rank(rank_min):
    cluster, survivors, sender, certificate = build_sparse_district(rank_min)
    sender.send_message(survivors[:REPLICA_COUNT], Announcement(Role.ASSOCIATOR, certificate))
    cluster.run_for(2)
    assert cluster.get_warning_counts(survivors) == {1}


def test_survivor_without_a_role_hands_a_certificate_to_the_substitutes_above_it():
    cluster, survivors, sender, certificate = build_sparse_district(300)
    sender.send_message(survivors[-1:], Announcement(Role.MEMBER, certificate))
    cluster.run_for(5)
    assert cluster.get_warning_counts(survivors) == {1}
