"""Role holders are killed or paused at each step of an alert."""

import pytest
from msgspec.structs import replace

from quakemesh.mesh.transport.datagram_relay import DatagramRelay
from quakemesh.simulation.scenario import KillFault, PartitionFault, PauseFault
from support.mesh.harness import FIRST_P_S, LINKS, ScriptedCluster

FAULT_TYPES = [KillFault, PauseFault]


def run_with_fault(fault_type, role, count, step, outage_s=1.0, duration_s=16.0):
    """The holders fail just before the P wave, or as soon as each has sent a message of the type `step`."""
    after_sending = () if step == "before P" else (step,)
    fault = fault_type(
        at_s=FIRST_P_S - 0.05, duration_s=outage_s, role=role, count=count, after_sending=after_sending
    )
    cluster = ScriptedCluster(duration_s, faults=[fault])
    cluster.start_sensors()
    cluster.assert_promises()
    assert cluster.history.outages
    assert cluster.get_warning_counts(cluster.gateways) == {1}
    return cluster


@pytest.mark.parametrize("fault_type", FAULT_TYPES)
@pytest.mark.parametrize(
    ("role", "count", "step"),
    [
        *(("aggregator", 3, step) for step in ("before P", "Summary", "Announcement")),
        *(("associator", 3, step) for step in ("before P", "Proposal", "Announcement")),
        *(("committee", 2, step) for step in ("before P", "Accept", "Accepted", "Announcement")),
    ],
)
def test_quake_has_one_timely_id_when_holders_fail_for_1_s(fault_type, role, count, step):
    cluster = run_with_fault(fault_type, role, count, step)
    assert len(cluster.get_event_ids()) == 1
    assert cluster.get_warning_counts(cluster.ordinary_nodes) == {1}


@pytest.mark.parametrize(
    ("role", "count", "step"),
    [("aggregator", 3, "Summary"), ("associator", 3, "Proposal"), ("committee", 2, "Accept")],
)
def test_holders_that_resume_after_45_s_issue_nothing_stale(role, count, step):
    cluster = run_with_fault(PauseFault, role, count, step, outage_s=45, duration_s=62)
    assert len(cluster.get_event_ids()) == 1


@pytest.mark.parametrize("fault_type", FAULT_TYPES)
@pytest.mark.parametrize(
    ("count", "step"), [(3, "before P"), (5, "before P"), (5, "Accept"), (5, "Accepted"), (5, "Announcement")]
)
def test_nobody_is_warned_late_or_twice_when_the_committee_majority_fails(fault_type, count, step):
    cluster = run_with_fault(fault_type, "committee", count, step, outage_s=4, duration_s=20)
    assert cluster.get_warning_counts(cluster.ordinary_nodes) == {1}


@pytest.mark.parametrize("seed", range(3))
def test_alert_is_timely_when_every_member_fails_at_its_first_request_or_vote(seed):
    fault = KillFault(at_s=FIRST_P_S, role="committee", count=5, after_sending=("Accept", "Accepted"))
    cluster = ScriptedCluster(duration_s=16, faults=[fault], seed=seed)
    cluster.start_sensors()
    cluster.assert_promises()
    assert len(cluster.history.outages) >= 3


def test_accept_that_reaches_one_member_needs_no_new_ballot():
    cluster = ScriptedCluster(duration_s=15, links=replace(LINKS, loss=0))
    cluster.add_fault(KillFault(at_s=FIRST_P_S, after_sending=("Accept",)), cluster.committee[:1])
    cluster.start_sensors()
    cluster.run_until(FIRST_P_S)
    datagrams = [cluster.record_datagrams(member) for member in cluster.committee]
    cluster.run_until_warned(cluster.gateways[0])
    message_types = [datagram.message_type for sent in datagrams for datagram in sent]
    assert (message_types.count("Accept"), message_types.count("Prepare")) == (1, 0)


@pytest.mark.parametrize("seed", range(3))
def test_nobody_is_warned_twice_when_each_new_leader_fails_in_turn(seed):
    cluster = ScriptedCluster(seed=seed)
    cluster.add_fault(KillFault(at_s=FIRST_P_S, duration_s=4), cluster.committee[:1])
    cluster.add_fault(KillFault(at_s=FIRST_P_S, duration_s=4, after_sending=("Lead",)), cluster.committee[1:])
    cluster.start_sensors()
    cluster.run_until(20)
    assert len(cluster.history.outages) >= 3
    assert cluster.get_warning_counts(cluster.gateways + cluster.ordinary_nodes) == {1}


def test_members_that_cannot_reach_each_other_directly_issue_a_regular_alert():
    cluster = ScriptedCluster(duration_s=15)
    cluster.schedule_call(FIRST_P_S, cluster.cut_links, cluster.committee, cluster.committee)
    cluster.start_sensors()
    cluster.assert_promises()
    expected_committee = tuple(cluster.plan.member_ids[member] for member in cluster.committee)
    assert cluster.list_receipts(cluster.gateways[0])[0].alert.committee == expected_committee
    assert cluster.get_warning_counts() == {1}


def test_restarted_majority_reuses_the_id_that_only_a_gateway_received():
    cluster = ScriptedCluster()
    leader, *voters = cluster.committee
    cluster.add_fault(KillFault(at_s=FIRST_P_S, after_sending=("Announcement",)), [leader])
    cluster.add_fault(KillFault(at_s=FIRST_P_S, duration_s=0.01, after_sending=("Accepted",)), voters[:3])
    cluster.start_sensors()
    event_id = cluster.run_until_warned(cluster.gateways[0])
    cluster.add_fault(PartitionFault(at_s=cluster.network.now), cluster.gateways[:1])
    cluster.assert_promises()
    assert cluster.get_statuses(cluster.gateways[1]) == {event_id: "active"}


@pytest.mark.parametrize(
    ("has_relays", "expected_statuses"), [(True, ["active"]), (False, ["active", "merged"])]
)
def test_gateway_that_reaches_both_sides_warns_once_and_links_their_ids(
    monkeypatch, has_relays, expected_statuses
):
    """The gateway joins the sides of a small network, which then issue one ID."""
    if not has_relays:
        monkeypatch.setattr(DatagramRelay, "handle_request", lambda *_: None)
    cluster = ScriptedCluster()
    minority = cluster.ordinary_nodes[::2]
    cluster.cut_links(minority, set(cluster.nodes) - set(minority))
    cluster.start_sensors()
    cluster.run_until(20)
    assert cluster.get_warning_counts() == {1}
    for gateway in cluster.gateways:
        assert sorted(cluster.get_statuses(gateway).values()) == expected_statuses


def test_gateway_that_reaches_both_sides_warns_of_a_quake_that_only_the_minority_detects():
    cluster = ScriptedCluster(node_count=100, duration_s=16)
    cell = cluster.roster.topology.get_cell(cluster.select_neighbors(1)[0])
    minority = set(cluster.roster.topology.cell_members[cell].tolist()) - set(cluster.committee)
    cluster.cut_links(minority, set(cluster.nodes) - minority)
    cluster.start_sensors(minority)
    cluster.run_until(FIRST_P_S + 2.5)
    assert cluster.get_warning_counts(cluster.gateways) == {1}


def test_gateway_reports_whether_it_reaches_a_committee():
    cluster = ScriptedCluster(duration_s=40, quakes=())
    cluster.add_fault(PartitionFault(at_s=5, duration_s=5), cluster.gateways[:1])
    states = []
    for time_s in (4, 9, 14):
        cluster.run_until(time_s)
        states.append(cluster.get_node(cluster.gateways[0]).is_committee_reachable())
    assert states == [True, False, True]


def test_nodes_of_adjacent_districts_agree_on_the_order_of_all_committee_candidates():
    cluster = ScriptedCluster(node_count=200, district_size_max=100)
    cluster.run_until(0)
    topology = cluster.roster.topology
    nodes = [topology.rank_associators(district)[0] for district in range(len(topology.district_cells))]
    rankings = {cluster.get_node(node)._routes.get_committee_route().ranking for node in nodes}
    assert len(nodes) > 1
    assert [sorted(ranking) for ranking in rankings] == [cluster.nodes]


def test_bare_majority_decides_although_its_leader_fails_after_one_datagram():
    cluster = ScriptedCluster(duration_s=15, links=replace(LINKS, loss=0))
    cluster.add_fault(KillFault(at_s=5), cluster.committee[3:])
    cluster.add_fault(KillFault(at_s=FIRST_P_S, after_sending=("Accept",)), cluster.committee[:1])
    cluster.start_sensors()
    cluster.run_until_warned(cluster.gateways[0])
    assert cluster.get_node(cluster.committee[0]) is None
    assert cluster.sum_counters()["ballots.emergency"] == 0
