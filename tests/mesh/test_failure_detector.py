"""The failure detector, channel and probe scheduler of one node, among peers that only acknowledge."""

import random
from collections import Counter
from functools import cache, partial

import pytest

from quakemesh.mesh.clock import Clock, Instant
from quakemesh.mesh.liveness.channel import Channel
from quakemesh.mesh.liveness.failure_detector import FailureDetector, PeerStatus
from quakemesh.mesh.liveness.probe_scheduler import (
    PROBE_BURST,
    PROBE_RATE_PER_S,
    RESERVED_PROBE_COUNT,
    ProbeScheduler,
)
from quakemesh.mesh.local_member import LocalMember
from quakemesh.mesh.phase import PhaseTracker
from quakemesh.mesh.timers import Scheduler
from quakemesh.mesh.transport.uplink import Uplink
from quakemesh.protocol.messages import Ack, Announcement, Role, Summary
from quakemesh.protocol.wire import Header
from quakemesh.simulation.plan import Plan, RunSettings
from quakemesh.simulation.scenario import Scenario

NODE_COUNT = 3000
PEER, OTHER_PEER = 1, 2


@cache
def build_plan():
    return Plan(RunSettings(Scenario(10), NODE_COUNT, "citywide", seed=1))


class Node:
    """Also replaces the links of node 0. Only the peers in `round_trips_s` answer."""

    received_via = None

    def __init__(self, round_trips_s):
        self.round_trips_s, self.sent_counts, self.clock = round_trips_s, Counter(), Clock()
        rng, phase = random.Random(1), PhaseTracker(self.clock, lambda: False)
        member = LocalMember(build_plan().roster, 0, build_plan().derive_key(0), self.clock)
        self.phase, self.uplink = phase, Uplink(self.clock, is_gateway=False)
        self.sent_types = []
        self._scheduler = Scheduler(self.clock, rng)
        self.detector = FailureDetector(0, self.clock)
        self.channel = Channel(member, self, self._scheduler, self.detector)
        self.probes = ProbeScheduler(member, self._scheduler, self.channel, self.detector, phase, rng)

    def send_message(self, peer, message, needs_ack, via=None, is_redundant=False):
        self.sent_counts[peer] += 1
        self.sent_types.append(type(message).__name__)
        if needs_ack and peer in self.round_trips_s:
            ack = Header(peer, 0, needs_ack=False), Ack(self.sent_counts[peer], 0)
            receive_ack = partial(self.channel.receive_datagram, ack, None)
            self._scheduler.create_timer(receive_ack).start(self.round_trips_s[peer])
        return self.sent_counts[peer]

    def receive_datagram(self, header_and_message, _source):
        return header_and_message

    def is_relayed(self, _peer):
        return False

    def confirm_address(self, _peer, _address):
        pass

    def run_for(self, duration_s):
        end_time = self.clock.monotonic + duration_s
        while (deadline := self._scheduler.get_next_deadline()) <= end_time:
            self.clock.advance(Instant(deadline, deadline))
            self._scheduler.run_next_timer()
        self.clock.advance(Instant(end_time, end_time))

    def probe_peers(self, peers, wait_s):
        self.probes.request_results(peers)
        self.run_for(wait_s)


def test_each_missed_transmission_advances_the_status_until_the_timeout():
    node, statuses = Node({}), []
    node.probe_peers([PEER], wait_s=0.03)
    for _ in range(5):
        statuses.append(node.detector.get_status(PEER).name)
        node.run_for(0.06)
    assert statuses == ["ALIVE", "SILENT", "OVERDUE", "OVERDUE", "SUSPECT"]
    assert node.sent_counts[PEER] == 4


def test_only_an_acknowledgement_clears_a_suspicion():
    node = Node({})
    node.probe_peers([PEER], wait_s=1)
    unsolicited = Header(PEER, 0, needs_ack=False), Ack(-1, 0)
    node.channel.receive_datagram(unsolicited, None)
    node.run_for(1)
    assert node.detector.is_suspected(PEER)
    node.round_trips_s[PEER] = 0.03
    node.channel.receive_datagram(unsolicited, None)
    node.run_for(0.04)
    assert node.detector.get_status(PEER) is PeerStatus.ALIVE


def test_unanswered_announcement_does_not_prolong_the_suspicion_of_a_returning_peer():
    node = Node({OTHER_PEER: 0.03})
    node.probe_peers([PEER, OTHER_PEER], wait_s=1)
    node.channel.send_reliably(PEER, "key", Announcement(Role.MEMBER, None))
    node.run_for(0.1)
    node.round_trips_s[PEER] = 0.03
    node.channel.receive_datagram((Header(PEER, 0, needs_ack=False), Ack(-1, 0)), None)
    node.run_for(0.1)
    assert node.detector.get_status(PEER) is PeerStatus.ALIVE


def test_acknowledgement_that_was_delayed_beyond_the_timeout_does_not_clear_a_suspicion():
    node = Node(dict.fromkeys(range(10, 16), 0.03) | {PEER: 1.0})
    node.probe_peers(node.round_trips_s, wait_s=0.01)
    del node.round_trips_s[PEER]
    node.run_for(1)
    assert node.detector.get_silence_s(PEER) < 0.1
    assert node.detector.is_suspected(PEER)


@pytest.mark.parametrize("is_link_up", [True, False])
def test_many_silent_peers_are_suspected_only_if_another_peer_answers(is_link_up):
    node, silent_peers = Node({OTHER_PEER: 0.03}), set(range(10, 30))
    node.probe_peers([OTHER_PEER], wait_s=5)
    if not is_link_up:
        node.round_trips_s.clear()
    node.probe_peers(silent_peers, wait_s=0.25)
    assert node.detector.suspects == (silent_peers if is_link_up else set())
    assert node.detector.connectivity.is_isolated != is_link_up


@pytest.mark.parametrize(("round_trip_s", "is_link_up"), [(0.2, True), (0.5, False)])
def test_late_answer_to_the_link_check_confirms_the_timeouts(round_trip_s, is_link_up):
    node, silent_peers = Node({}), set(range(10, 20))
    node.probe_peers(silent_peers, wait_s=0.07)
    node.round_trips_s[PEER] = round_trip_s
    node.probe_peers([PEER], wait_s=0.19)
    assert node.detector.connectivity.is_isolated
    node.run_for(round_trip_s - 0.18)
    assert node.detector.suspects == (silent_peers if is_link_up else set())


def test_isolated_node_notices_the_end_of_its_dropout_and_discards_its_results():
    node = Node({})
    node.probe_peers(range(10, 30), wait_s=20)
    assert node.sent_counts.total() <= 2 * 20 + 20, "expected two attempts for each peer, then one a second"
    node.round_trips_s |= dict.fromkeys(range(NODE_COUNT), 0.03)
    node.run_for(1.1)
    assert not node.detector.connectivity.is_isolated
    assert not any(map(node.detector.is_overdue, range(NODE_COUNT)))


@pytest.mark.parametrize(("has_pick", "expected_count"), [(False, 10), (True, 80)])
def test_isolated_node_looks_for_peers_faster_while_an_alert_may_be_live(has_pick, expected_count):
    node = Node({})
    node.probe_peers(range(10, 20), wait_s=0)
    if has_pick:
        node.phase.record_pick()
    node.run_for(10)
    peer_count = len(node.sent_counts)
    node.run_for(10)
    assert len(node.sent_counts) - peer_count == pytest.approx(expected_count, rel=0.15)


def test_isolated_node_does_not_repeat_bulk_probes_after_each_timeout():
    node, peers = Node({}), range(10, 50)
    node.probe_peers(range(50, 60), wait_s=1)
    for _ in range(10):
        node.probes.request_results(peers, 0.3, is_bulk=True)
        node.run_for(0.4)
    assert sum(node.sent_counts[peer] for peer in peers) < 2 * len(peers)


def test_slow_peer_causes_retransmissions_only_until_its_first_answer():
    node = Node(dict.fromkeys(range(10, 16), 0.03) | {PEER: 0.2})
    node.probe_peers(node.round_trips_s, wait_s=0.5)
    sent_count = node.sent_counts[PEER]
    node.round_trips_s[PEER] = 0.3
    node.probe_peers([PEER], wait_s=0.5)
    assert (sent_count, node.sent_counts[PEER]) == (4, 5)
    assert node.detector.get_timeout_s(10) == pytest.approx(0.24)


def test_node_that_runs_late_waits_longer_before_it_suspects():
    node = Node({})
    node.detector.health.add_lag(0.15)
    node.probe_peers([PEER], wait_s=0.45)
    assert not node.detector.is_suspected(PEER)
    node.run_for(1)
    assert node.detector.is_suspected(PEER)


def test_prompt_answers_end_the_effect_of_one_short_pause():
    node = Node(dict.fromkeys(range(10, 15), 0.03))
    node.detector.health.add_lag(0.3)
    assert node.detector.health.is_congested
    node.probe_peers(node.round_trips_s, wait_s=0.04)
    assert node.detector.health.is_prompt


def test_node_with_unread_datagrams_counts_no_miss_until_it_has_read_a_later_answer():
    node = Node({OTHER_PEER: 0.03})
    node.detector.health.has_unread_datagrams = True
    node.probe_peers([PEER], wait_s=2)
    assert (node.detector.get_status(PEER), node.sent_counts[PEER]) == (PeerStatus.ALIVE, 1)
    node.probe_peers([OTHER_PEER], wait_s=2)
    assert (node.detector.get_status(PEER), node.sent_counts[PEER]) == (PeerStatus.SILENT, 2)


@pytest.mark.parametrize(("answering_count", "is_partitioned"), [(10, True), (30, False)])
def test_partition_is_recognized_when_most_probes_are_missed(answering_count, is_partitioned):
    node = Node(dict.fromkeys(range(1, 1 + answering_count), 0.03))
    node.probe_peers(range(1, 41), wait_s=0.07)
    assert node.detector.connectivity.is_newly_partitioned == is_partitioned


def test_requests_for_one_peer_share_a_probe_and_its_result():
    node = Node({PEER: 0.03})
    for _ in range(10):
        node.probes.request_results([PEER], age_s_max=0.2)
        node.run_for(0.02)
    assert node.sent_counts[PEER] == 1


def test_bulk_requests_leave_a_reserve_and_all_requests_keep_the_budget():
    node = Node(dict.fromkeys(range(NODE_COUNT), 0.03))
    node.probes.request_results(range(NODE_COUNT), is_bulk=True)
    assert node.sent_counts.total() == PROBE_BURST - RESERVED_PROBE_COUNT
    for _ in range(9):
        node.probe_peers(range(NODE_COUNT), wait_s=0.25)
    assert node.sent_counts.total() == PROBE_BURST + 2 * PROBE_RATE_PER_S


@pytest.mark.parametrize(
    ("burst_count", "expected_types"), [(0, ["Summary"] * 2), (50, ["Summary", "Ping", "Summary"])]
)
def test_busy_uplink_repeats_a_long_message_only_after_a_probe_is_answered(burst_count, expected_types):
    node = Node({})
    node.channel.send_reliably(PEER, "key", Summary(0, b"", ()))
    node.round_trips_s[PEER] = 0.03
    for _ in range(burst_count):
        node.uplink.add_datagram(bytes(1000))
    node.run_for(2)
    assert node.sent_types == expected_types
    assert node.detector.get_status(PEER) is PeerStatus.ALIVE
