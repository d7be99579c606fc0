"""Wrong clocks on slow links, shared by many nodes, or stepped on all hosts at once."""

import pytest
from msgspec.structs import replace

from quakemesh.mesh.clock import Clock, Instant
from quakemesh.protocol import wire
from quakemesh.protocol.messages import Announcement, Role
from quakemesh.simulation.scenario import ClockFault, KillFault, OfflineFault, PauseFault, QuakeSpec
from support.mesh.harness import FIRST_P_S, LINKS, ScriptedCluster
from support.mesh.impostor import Impostor, Signers
from support.protocol.signing import sign_certificate


@pytest.mark.parametrize("round_trip_s", [0.3, 0.8])
@pytest.mark.parametrize("offset_s", [-600, 600])
def test_node_with_a_wrong_clock_on_a_slow_link_is_warned(round_trip_s, offset_s):
    cluster = ScriptedCluster(node_count=20)
    node = cluster.ordinary_nodes[0]
    cluster.network.receivers[node] = lambda *datagram: cluster.schedule_call(
        cluster.network.now + round_trip_s, cluster.hosts[node].receive_datagram, *datagram
    )
    cluster.add_fault(ClockFault(at_s=0, offset_s=offset_s), [node])
    cluster.start_sensors()
    cluster.run_until(FIRST_P_S + 4)
    assert cluster.get_warning_counts() == {1}


@pytest.mark.parametrize("offset_s", [0, 600])
def test_queue_in_one_direction_does_not_move_a_clock(offset_s):
    clock, now = Clock(), Instant(10, 1000)
    for peers, round_trip_s in ((range(3), 0.0), (range(9), 4.0)):
        for peer in peers:
            clock.advance(now)
            clock.add_sample(peer, now.wall + offset_s, round_trip_s)
    clock.advance(now)
    assert clock.wall == now.wall + offset_s


def test_two_wrong_peers_on_fast_links_do_not_outvote_the_slow_ones():
    clock, now = Clock(), Instant(10, 1000)
    for peer, (offset_s, round_trip_s) in enumerate([(0.5, 0.0)] * 2 + [(0.0, 0.6)] * 8):
        clock.advance(now)
        clock.add_sample(peer, now.wall + offset_s - round_trip_s / 2, round_trip_s)
    clock.advance(now)
    assert clock.wall == now.wall


def test_minority_of_wrong_peers_does_not_set_a_clock_on_a_slow_link():
    clock, now = Clock(), Instant(10, 1000)
    for peer, offset_s in enumerate([0] * 8 + [-600] * 3):
        clock.advance(now)
        clock.add_sample(peer, now.wall + offset_s, 0.3)
    clock.advance(now)
    assert clock.wall == now.wall


@pytest.mark.parametrize("seed", range(1, 7))
def test_nodes_that_share_a_wrong_clock_are_warned(seed):
    cluster = ScriptedCluster(node_count=60, seed=seed)
    cluster.add_fault(ClockFault(at_s=0, offset_s=3600), cluster.ordinary_nodes[:18])
    cluster.start_sensors()
    cluster.run_until(FIRST_P_S + 4)
    assert cluster.get_warning_counts() == {1}


@pytest.mark.parametrize("offset_s", [-60, 5, 60])
@pytest.mark.parametrize("gap_s", [2, 5, 14])
def test_quake_just_after_a_step_of_all_clocks_alerts_in_time(offset_s, gap_s):
    cluster = ScriptedCluster(46, [QuakeSpec(40, magnitude=5.5)], node_count=20)
    cluster.add_fault(ClockFault(at_s=40 - gap_s, offset_s=offset_s), cluster.nodes)
    cluster.start_sensors()
    cluster.assert_promises()
    assert cluster.get_warning_counts() == {1}


@pytest.mark.parametrize(("seed", "gap_s"), [(1, 2), (2, 2.6), (3, 2), (4, 2.6), (1, 130)])
@pytest.mark.parametrize("role", ["committee", "aggregator"])
def test_quake_after_a_step_of_a_large_minority_of_the_clocks_alerts_in_time(role, seed, gap_s):
    cluster = ScriptedCluster(34 + gap_s, [QuakeSpec(30 + gap_s, magnitude=5.5)], node_count=12, seed=seed)
    stepped = list(dict.fromkeys(cluster.list_holders(role) + cluster.committee))[:5]
    cluster.add_fault(ClockFault(at_s=30, offset_s=-40), stepped)
    cluster.start_sensors()
    wrong_nodes = set()
    for elapsed_s in range(1, int(gap_s) + 1):
        cluster.run_until(30 + elapsed_s)
        offsets_s = {node: round(cluster.get_node(node).clock_offset_s or 0) for node in cluster.nodes}
        previous_nodes = wrong_nodes
        wrong_nodes = {node for node, offset_s in offsets_s.items() if offset_s != 40 * (node in stepped)}
        assert not wrong_nodes & previous_nodes
    cluster.assert_promises()


def test_node_that_returns_with_a_clock_just_under_30_s_fast_is_warned():
    cluster = ScriptedCluster(duration_s=45, node_count=20)
    node = cluster.ordinary_nodes[0]
    cluster.add_fault(ClockFault(at_s=0, offset_s=28), [node])
    cluster.add_fault(OfflineFault(at_s=0, duration_s=FIRST_P_S + 2.5), [node])
    cluster.start_sensors(set(cluster.nodes) - {node})
    cluster.run_until(FIRST_P_S + 4)
    assert cluster.get_warning_counts() == {1}


@pytest.mark.parametrize("round_trip_s", [0.2, 0.6])
def test_clock_follows_the_host_after_ntp_corrects_it(round_trip_s):
    clock = Clock()
    for monotonic_s in range(0, 200, 10):
        true_time = 1000 + monotonic_s
        now = Instant(monotonic_s, true_time - (0.5 if monotonic_s < 25 else 0))
        for peer in range(8):
            clock.advance(now)
            clock.add_sample(peer, true_time - round_trip_s / 2, round_trip_s)
        assert clock.correction_s == 0 or monotonic_s < 25


@pytest.mark.parametrize("offset_s", [-1, 5])
def test_single_precise_peer_does_not_set_a_clock_behind_a_queue(offset_s):
    clock, now = Clock(), Instant(10, 1000)
    clock.advance(now)
    clock.add_sample(0, now.wall + offset_s, 0.0)
    for peer in range(1, 9):
        clock.add_sample(peer, now.wall, 4.0)
    clock.advance(now)
    assert clock.wall == now.wall


def test_precise_samples_expire_on_a_link_that_has_become_slow():
    clock = Clock()
    for monotonic_s in range(0, 130, 10):
        round_trip_s, step_s = (0.6, 0.5) if monotonic_s else (0.0, 0.0)
        for peer in range(8):
            clock.advance(now := Instant(monotonic_s, 1000 + monotonic_s + step_s))
            clock.add_sample(peer, now.wall - round_trip_s / 2, round_trip_s)
    assert clock.correction_s == 0


def run_with_corrected_clocks(offset_s, second_first_p_s):
    """All clocks are `offset_s` fast during the first quake, and are corrected 20 s after it."""
    quakes = [QuakeSpec(first_p_s, magnitude=5.5) for first_p_s in (FIRST_P_S, second_first_p_s)]
    cluster = ScriptedCluster(second_first_p_s + 5, quakes, node_count=14, layout="district")
    cluster.add_fault(ClockFault(at_s=0, duration_s=FIRST_P_S + 20, offset_s=offset_s), cluster.members)
    cluster.start_sensors()
    cluster.run_until(FIRST_P_S + 24)
    return cluster


def test_event_is_cancelled_after_all_clocks_have_stepped_back_by_an_hour():
    cluster = run_with_corrected_clocks(3600, second_first_p_s=60)
    (event_id,) = cluster.get_event_ids()
    cluster.cancel_event(event_id)
    cluster.run_for(3)
    assert {cluster.get_statuses(member)[event_id] for member in cluster.members} == {"cancelled"}


@pytest.mark.parametrize("offset_s", [3600, 60, 57])
def test_second_quake_warns_after_all_clocks_have_stepped_back(offset_s):
    cluster = run_with_corrected_clocks(offset_s, second_first_p_s=FIRST_P_S + 60)
    cluster.run_until(FIRST_P_S + 64)
    assert cluster.get_warning_counts() == {2}
    cluster.restart_member(cluster.committee[0])
    cluster.run_for(60)
    assert list(cluster.get_statuses(cluster.gateways[0]).values()) == ["active", "active"]


@pytest.mark.parametrize("seed", range(6))
def test_polls_add_up_to_a_narrow_majority(seed):
    cluster = ScriptedCluster(quakes=(), node_count=30)
    cluster.network.rng.seed(seed)
    cluster.add_fault(ClockFault(at_s=8, offset_s=29), cluster.nodes[:13])
    cluster.run_until(11)
    offsets_s = [cluster.get_node(node).clock_offset_s for node in cluster.nodes[:13]]
    assert offsets_s == pytest.approx([-29] * 13, abs=0.25)


@pytest.mark.parametrize(("age_s", "warning_count"), [(29.6, 1), (29.9, 0)])
def test_no_warning_starts_within_the_clock_tolerance_of_the_expiry(age_s, warning_count):
    cluster = ScriptedCluster(quakes=())
    node, sender = cluster.gateways[0], Impostor(cluster, cluster.gateways[1])
    cluster.run_until(8)
    alert = Signers(cluster).forge_alert(age_s=age_s)
    certificate = sign_certificate(alert, cluster.roster.initial_epoch, get_key=cluster.plan.derive_key)
    sender.send_message([node], Announcement(Role.MEMBER, certificate))
    cluster.run_for(1)
    assert cluster.get_warning_counts([node]) == {warning_count}


@pytest.mark.parametrize("seed", range(3))
def test_all_members_follow_a_step_that_their_hosts_make_seconds_apart(seed):
    cluster = ScriptedCluster(30, quakes=(), node_count=30)
    cluster.network.rng.seed(seed)
    for member in cluster.members:
        cluster.add_fault(ClockFault(at_s=cluster.network.rng.uniform(3, 11), offset_s=3600), [member])
    cluster.run_until(14)
    assert {cluster.get_node(member)._clock.correction_s for member in cluster.members} == {0}


def test_answers_that_waited_during_a_pause_do_not_set_the_clock():
    """They would make it slow by half of the pause, so that the queued alert looks live."""
    cluster = ScriptedCluster(60, node_count=20)
    node = cluster.ordinary_nodes[0]
    cluster.add_fault(ClockFault(at_s=0, offset_s=-86400), [node])
    datagrams = cluster.record_datagrams(node)
    while not any(datagram.message_type == "Heartbeat" for datagram in datagrams):
        cluster.run_for(0.001)
    cluster.add_fault(PauseFault(at_s=cluster.network.now, duration_s=50), [node])
    cluster.start_sensors(set(cluster.nodes) - {node})
    cluster.run_until(59)
    assert cluster.get_warning_counts([node]) == {0}
    assert cluster.get_node(node).clock_offset_s == pytest.approx(86400, abs=0.25)


@pytest.mark.parametrize("seed", range(3))
def test_undecided_poll_is_repeated_without_waiting_for_a_heartbeat(seed):
    cluster = ScriptedCluster(quakes=(), node_count=40)
    cluster.network.rng.seed(seed)
    wrong_nodes = [node for node in cluster.nodes if node != cluster.list_holders("aggregator")[0]][:17]
    cluster.add_fault(ClockFault(at_s=0, offset_s=3600), wrong_nodes)
    cluster.run_until(5)
    offsets_s = [cluster.get_node(node).clock_offset_s or 0 for node in cluster.nodes]
    assert offsets_s == pytest.approx([-3600 * (node in wrong_nodes) for node in cluster.nodes], abs=0.25)


def test_delayed_answer_of_a_wrong_peer_is_no_step_that_discards_samples():
    clock, now = Clock(), Instant(10, 1000)
    offsets_s = [0] * 20 + [3600] * 12
    for peer, offset_s in enumerate(offsets_s):
        clock.advance(now)
        clock.add_sample(peer, now.wall + offset_s, 0.0)
    for peer, round_trip_s in ((31, 2.0), (30, 0.0)):
        clock.add_sample(peer, now.wall + offsets_s[peer], round_trip_s)
    clock.advance(now)
    assert clock.wall == now.wall


@pytest.mark.parametrize(
    ("pause_s", "dropout_s", "warning_count"),
    [(45, 0, 0), (45, 3, 0), (20, 0, 1)],
)
def test_alert_that_waited_during_a_pause_is_not_dated_by_an_unchecked_clock(
    pause_s, dropout_s, warning_count
):
    cluster = ScriptedCluster(65, node_count=20)
    node = cluster.ordinary_nodes[0]
    cluster.add_fault(ClockFault(at_s=0, offset_s=-25), [node])
    cluster.add_fault(KillFault(at_s=5, duration_s=FIRST_P_S - 5), [node])
    cluster.add_fault(PauseFault(at_s=FIRST_P_S + 0.001, duration_s=pause_s), [node])
    if dropout_s:
        cluster.add_fault(OfflineFault(at_s=FIRST_P_S + pause_s, duration_s=dropout_s), [node])
    cluster.start_sensors(set(cluster.nodes) - {node})
    cluster.run_until(FIRST_P_S + pause_s + 0.5)
    assert cluster.get_warning_counts([node]) == {warning_count}
    cluster.run_for(6)
    assert cluster.get_warning_counts([node]) == {warning_count}
    assert cluster.get_node(node).list_trusted_certificates()


@pytest.mark.parametrize("offset_s", [0, 3600])
def test_nodes_whose_aggregators_share_their_clock_error_report_a_quake(offset_s):
    cluster = ScriptedCluster(node_count=24)
    picking_nodes = cluster.select_neighbors(6)
    cluster.add_fault(
        ClockFault(at_s=0, offset_s=offset_s), {*picking_nodes, *cluster.list_holders("aggregator")}
    )
    cluster.disable_sensors(set(cluster.nodes) - set(picking_nodes))
    cluster.start_sensors(picking_nodes)
    cluster.run_until(FIRST_P_S + 4)
    assert cluster.get_warning_counts() == {1}


@pytest.mark.parametrize("offset_s", [20, 3600])
def test_node_that_corrects_its_fast_clock_still_warns_a_returning_peer(offset_s):
    cluster = ScriptedCluster(30, node_count=20)
    node, aggregators = cluster.ordinary_nodes[0], cluster.list_holders("aggregator")
    cluster.cut_links([node], set(cluster.members) - {node, *aggregators})
    cluster.add_fault(ClockFault(at_s=0, duration_s=FIRST_P_S + 5, offset_s=offset_s), aggregators)
    cluster.add_fault(OfflineFault(at_s=8, duration_s=FIRST_P_S), [node])
    cluster.start_sensors(set(cluster.nodes) - {node})
    cluster.run_until(FIRST_P_S + 12)
    assert cluster.get_warning_counts([node]) == {1}


def test_node_that_is_told_of_an_expiry_by_one_peer_asks_its_replicas():
    cluster = ScriptedCluster(quakes=())
    node, sender = cluster.ordinary_nodes[0], Impostor(cluster, cluster.gateways[1])
    cluster.run_until(8)
    alert = Signers(cluster).forge_alert(age_s=10)
    certificate = sign_certificate(alert, cluster.roster.initial_epoch, get_key=cluster.plan.derive_key)
    cluster.add_fault(OfflineFault(at_s=8, duration_s=0.5), [node])
    sender.send_message(cluster.list_holders("aggregator"), Announcement(Role.MEMBER, certificate, 10_000))
    cluster.run_for(0.5)
    sender.send_message([node], Announcement(Role.MEMBER, certificate, age_ms=40_000))
    cluster.run_for(0.2)
    assert cluster.get_warning_counts([node]) == {1}


def test_replayed_alert_that_is_called_young_starts_no_warning():
    cluster = ScriptedCluster(quakes=())
    sender = Impostor(cluster, cluster.gateways[1])
    cluster.run_until(8)
    alert = Signers(cluster).forge_alert(age_s=45, issued_time_ms=round((cluster.wall_time - 44) * 1000))
    certificate = sign_certificate(alert, cluster.roster.initial_epoch, get_key=cluster.plan.derive_key)
    sender.send_message(cluster.nodes, Announcement(Role.MEMBER, certificate, age_ms=0))
    cluster.run_for(3)
    assert cluster.get_node(cluster.nodes[0]).list_trusted_certificates()
    assert cluster.history.receipts == []


def test_each_retransmission_carries_the_current_age():
    cluster = ScriptedCluster(quakes=(), links=replace(LINKS, loss=0))
    member, aggregator = Impostor(cluster, cluster.ordinary_nodes[0]), cluster.list_holders("aggregator")[0]
    member.unacknowledged_types = (Announcement,)
    cluster.run_until(8)
    alert = Signers(cluster).forge_alert(age_s=10)
    certificate = sign_certificate(alert, cluster.roster.initial_epoch, get_key=cluster.plan.derive_key)
    Impostor(cluster, cluster.gateways[1]).send_message(
        [aggregator], Announcement(Role.AGGREGATOR, certificate, 10_000)
    )
    datagrams = cluster.record_datagrams(aggregator)
    cluster.run_for(0.8)
    copies = [item for item in datagrams if (item.peer, item.message_type) == (member.member, "Announcement")]
    ages_ms = [wire.decode_message(item.payload).age_ms for item in copies]
    assert 10_000 <= ages_ms[0] < ages_ms[1] < ages_ms[2] < 11_000


@pytest.mark.parametrize(("age_s", "warning_count"), [(5, 1), (40, 0)])
def test_age_alone_dates_an_alert_on_a_slow_clock_that_no_peer_can_check(age_s, warning_count):
    cluster = ScriptedCluster(quakes=())
    node, sender = cluster.ordinary_nodes[0], Impostor(cluster, cluster.gateways[1])
    cluster.cut_links([node], cluster.nodes + cluster.gateways[:1])
    cluster.add_fault(ClockFault(at_s=0, offset_s=-86_400), [node])
    cluster.run_until(8)
    alert = Signers(cluster).forge_alert(age_s=age_s)
    certificate = sign_certificate(alert, cluster.roster.initial_epoch, get_key=cluster.plan.derive_key)
    sender.send_message([node], Announcement(Role.MEMBER, certificate, age_s * 1000))
    cluster.run_for(1)
    assert cluster.get_node(node).list_trusted_certificates()
    assert cluster.get_warning_counts([node]) == {warning_count}


@pytest.mark.parametrize(("supporter_count", "expected_offset_s"), [(7, -3600), (4, 0)])
def test_time_of_an_alert_decides_only_a_narrow_vote(supporter_count, expected_offset_s):
    clock, now = Clock(), Instant(10, 10_000)
    clock.advance(now)
    for peer in range(20):
        clock.add_sample(peer, now.wall - 3600 * (peer < supporter_count), 0.0)
    clock.add_signers_time(now.wall - 3600)
    clock.advance(now)
    assert clock.wall == now.wall + expected_offset_s


@pytest.mark.parametrize(("host_step_s", "steps_s"), [(3600, [3600, 0, 0]), (0, [3600, 3600, 0])])
def test_side_of_four_keeps_its_time_when_two_of_its_clocks_step(host_step_s, steps_s):
    clock = Clock()
    clock.advance(Instant(10, 1000))
    for peer in range(10):
        clock.add_sample(peer, 1000, 0.0)
    clock.advance(now := Instant(20, 1010 + host_step_s))
    for peer, step_s in enumerate(steps_s):
        clock.add_sample(peer, 1010 + step_s, 0.0)
    clock.discard_samples(failed_peers=range(3, 10))
    clock.advance(now)
    assert clock.wall == 1010


def test_node_with_one_reachable_peer_is_warned_of_a_quake_after_a_long_pause():
    cluster = ScriptedCluster(77, [QuakeSpec(72, magnitude=5.5)], node_count=20)
    node, aggregator = cluster.ordinary_nodes[0], cluster.list_holders("aggregator")[0]
    cluster.cut_links([node], set(cluster.members) - {node, aggregator})
    cluster.add_fault(PauseFault(at_s=7, duration_s=60), [node])
    cluster.start_sensors(set(cluster.nodes) - {node})
    cluster.run_until(76)
    assert cluster.get_warning_counts([node]) == {1}
