"""Ranked routing with failover: the one primitive by which every tier reaches the next.

When most replicas are overdue, the route searches the following candidates, and sends to the best responders
without waiting for the timeout.
"""

import math
from collections.abc import Hashable
from dataclasses import dataclass, field

from quakemesh.mesh.dissemination.event_table import EventTable
from quakemesh.mesh.liveness.channel import Channel
from quakemesh.mesh.liveness.failure_detector import FailureDetector
from quakemesh.mesh.liveness.majority_monitor import MajorityMonitor
from quakemesh.mesh.liveness.probe_scheduler import ProbeScheduler
from quakemesh.mesh.local_member import HEARTBEAT_INTERVAL_S, IDLE_TIMEOUT_S, LocalMember
from quakemesh.mesh.phase import Phase, PhaseTracker
from quakemesh.mesh.roles.candidates import RESULT_AGE_S_MAX, Candidates
from quakemesh.mesh.roles.summary_pacer import SummaryPacer
from quakemesh.mesh.timers import Scheduler
from quakemesh.protocol.messages import Heartbeat, Message, Role
from quakemesh.protocol.topology import Ranking

# The first stage of a search in a partition expects this many answers for each replica.
_SEARCH_MARGIN = 1.5
_FIRST_STAGE_RATIO_MAX = 16
_SMALL_NETWORK_STAGE_RATIO = 3
_COMMITTEE_TARGET_COUNT = 10
# An aggregator is monitored by a whole cell.
_MONITOR_INTERVALS_S = {Role.AGGREGATOR: 0.15, Role.ASSOCIATOR: 0.1, Role.COMMITTEE: 0.1}
_MONITOR_DURATION_S = 1.5
# Less than the interval of a picker that keeps up with its sensor.
_BURST_S = 0.03
_BUSY_PROBE_RATIO = 2
_SUMMARY_ACK_INTERVAL_S = 0.3
_HEARTBEAT_GAP_S_MAX = 0.95 * IDLE_TIMEOUT_S
_PUBLICATION_COUNT_MAX = 32
_PUBLICATION_LIFETIME_S = 3.0


@dataclass(slots=True)
class _Publication:
    message: Message
    created_time: float
    expiry_time: float
    position: int | None
    pacer: SummaryPacer | None
    needs_ack: bool
    sent_times: dict[int, float] = field(default_factory=dict)


class Route(Candidates):
    """`is_settled` is False while results of the failure detector are awaited."""

    def __init__(
        self,
        member: LocalMember,
        scheduler: Scheduler,
        channel: Channel,
        detector: FailureDetector,
        probes: ProbeScheduler,
        majority_monitor: MajorityMonitor,
        phase: PhaseTracker,
        events: EventTable,
        role: Role,
        ranking: Ranking,
    ) -> None:
        super().__init__(role, ranking, member, scheduler.clock, detector, probes)
        self._channel = channel
        self._majority_monitor = majority_monitor
        self._phase = phase
        self._events = events
        self._publications: dict[Hashable, _Publication] = {}
        self._search_time: float | None = None
        self._held_messages: dict[Hashable, tuple[Message, int | None]] = {}
        self._burst_timer = scheduler.create_timer(self._send_held_messages)
        self._monitor_end_time = self._flush_time = self._heartbeat_time = -math.inf
        self._pacing_timer = scheduler.create_timer(self.update_targets)
        self._monitor_timer = scheduler.create_timer(self._monitor_replicas)
        self.is_settled = True

    @property
    def is_searching(self) -> bool:
        return self._search_time is not None

    @property
    def may_fail_over_here(self) -> bool:
        """True while a search for a pick's recipients may end at this node."""
        is_urgent = self.is_searching and self._phase.current is Phase.DETECTING
        return (
            is_urgent
            and self._detector.health.is_prompt
            and not self.is_distant_candidate(self._member.node_index)
        )

    def verify_claim(self, peer: int) -> None:
        """If `peer` is not a replica, find out whether those who outrank it have failed."""
        if self.is_replica(peer):
            return
        is_plausible = not self.is_distant_candidate(peer) or not self._are_most_replicas_sending()
        if is_plausible and self._phase.current is not Phase.QUIET:
            better = self._list_better_candidates(peer, _FIRST_STAGE_RATIO_MAX * self._replica_count)
            self._probes.request_results(better, RESULT_AGE_S_MAX, self._is_outside)
        self.check_replicas()

    def check_replicas(self, age_s_max: float = RESULT_AGE_S_MAX) -> None:
        self._probes.request_results(self.get_replicas(), age_s_max)
        self._speculate()
        self.update_targets()

    def start_monitoring(self) -> None:
        """Keep checking the replicas while a warning is awaited, since they can fail after acknowledging."""
        self._monitor_end_time = self._clock.monotonic + _MONITOR_DURATION_S
        self._monitor_timer.start(_MONITOR_INTERVALS_S[self.role] * self._detector.health.slowdown)

    def send(self, message: Message, replica_count: int | None = None) -> None:
        """Send `message` without acknowledgement to all replicas, or to the first `replica_count`."""
        for replica in self.get_replicas()[:replica_count]:
            self._channel.send(replica, message)

    def send_latest(self, key: Hashable, message: Message, replica_count: int | None = None) -> None:
        """Like `send`, but of a burst for one `key`, only the first and the last message are sent."""
        _, held_count = self._held_messages.pop(key, (None, replica_count))
        count = None if held_count is None or replica_count is None else max(held_count, replica_count)
        self._held_messages[key] = message, count
        if self._clock.monotonic - self._flush_time >= _BURST_S:
            self._send_held_messages()
        else:
            self._burst_timer.start(self._flush_time + _BURST_S - self._clock.monotonic)

    def _send_held_messages(self) -> None:
        self._flush_time = self._clock.monotonic
        while self._held_messages:
            self.send(*self._held_messages.popitem()[1])

    def publish(
        self,
        key: Hashable,
        message: Message,
        lifetime_s: float = _PUBLICATION_LIFETIME_S,
        position: int | None = None,
        pacer: SummaryPacer | None = None,
        needs_ack: bool = True,
    ) -> None:
        """Deliver the latest `message` for `key` to whoever is a replica during the next `lifetime_s`.

        With `position`, only the replica at that index gets it, unless that replica is silent.
        """
        self._publications.pop(key, None)
        now = self._clock.monotonic
        self._publications[key] = _Publication(message, now, now + lifetime_s, position, pacer, needs_ack)
        if len(self._publications) > _PUBLICATION_COUNT_MAX:
            del self._publications[next(iter(self._publications))]
        self.update_targets()
        self._speculate()

    def discard_publications(self, cutoff_time: float) -> None:
        self._publications = {
            key: item for key, item in self._publications.items() if item.created_time >= cutoff_time
        }

    def get_heartbeat_delay_s(self) -> float:
        """Return how long a periodic heartbeat can yield to a quake, whose messages reach every replica."""
        if self._member.is_network_small or self._phase.current is Phase.QUIET:
            return 0.0
        sent_time = min(map(self._channel.get_sent_time, self.get_replicas()), default=-math.inf)
        due_time = min(sent_time + HEARTBEAT_INTERVAL_S, self._heartbeat_time + _HEARTBEAT_GAP_S_MAX)
        return max(0.0, due_time - self._clock.monotonic)

    def send_heartbeat(self, is_urgent: bool = False) -> None:
        self._heartbeat_time = self._clock.monotonic
        self.publish(Heartbeat, self._member.build_heartbeat(self._events.digest, self.role, is_urgent))
        self.recheck_suspects()

    def alert_candidates(self, count: int) -> None:
        """Make the best `count` unsuspected candidates check their role's replicas at once."""
        heartbeat = self._member.build_heartbeat(self._events.digest, self.role, is_urgent=True)
        self._channel.broadcast(self._get_candidates(count), Heartbeat, heartbeat)

    def handle_suspects_changed(self) -> None:
        if self._publications:
            self.update_targets()

    def update_targets(self) -> None:
        """Send each current publication to the replicas, and best responders, that have not been sent it."""
        detector, replicas = self._detector, self.get_replicas()
        # While most replicas answer, the role works, and a failed one can wait for its timeout.
        if self._search_time is None and 2 * sum(map(detector.is_overdue, replicas)) >= len(replicas):
            self._search_time = self._clock.monotonic
        targets = replicas if self._search_time is None else replicas + self._search(self._search_time)
        if self.role is Role.COMMITTEE and self._publications:
            targets = targets + self._list_committee_standbys(replicas)
        for key, publication in list(self._publications.items()):
            if publication.expiry_time < self._clock.monotonic:
                del self._publications[key]
            else:
                self._deliver_publication(key, publication, targets)
        self.is_settled = not any(detector.is_awaited(peer) or detector.is_overdue(peer) for peer in replicas)
        start_time = self._search_time or math.inf
        if self.is_settled or all(detector.is_reachable(replica, start_time) for replica in replicas):
            self._search_time = None

    def _speculate(self) -> None:
        """In a new partition, start a wide search before the replicas are overdue."""
        is_other_cell = self.role is Role.AGGREGATOR and self._is_outside
        if self._policy.should_search_early(is_other_cell, self._phase.current) and not (
            self.is_searching or self._are_most_replicas_sending()
        ):
            reachable_share = self._detector.connectivity.reachable_share
            share = max(reachable_share / _SEARCH_MARGIN, 1 / _FIRST_STAGE_RATIO_MAX)
            self._search_time, self.is_settled = self._clock.monotonic, False
            self._advance_search(self._get_cutoff_time(RESULT_AGE_S_MAX), round(self._replica_count / share))

    def _are_most_replicas_sending(self) -> bool:
        detector, replicas = self._detector, self.get_replicas()
        sending_count = sum(
            detector.get_silence_s(replica) < detector.health.timeout_s and detector.is_answering(replica)
            for replica in replicas
        )
        return 2 * sending_count > len(replicas)

    def _search(self, search_time: float) -> list[int]:
        """Continue the search that began at `search_time`, and return its best responders so far."""
        start_time = self._get_cutoff_time(self._clock.monotonic - search_time + RESULT_AGE_S_MAX)
        if self._phase.current is not Phase.QUIET or not self._detector.connectivity.is_isolated:
            # In a small network, one wider stage costs less than the round trip of a second one.
            is_cheap = (
                self._member.is_network_small
                and self._phase.current is Phase.DETECTING
                and not self._is_outside
            )
            self._advance_search(start_time, _SMALL_NETWORK_STAGE_RATIO * self._replica_count * is_cheap)
        if self._detector.connectivity.ack_time < search_time:
            # If this node's own link has failed, it must not take the role itself.
            return []
        responders, is_final = self._list_responders(start_time)
        self._probe_through_standbys(responders, RESULT_AGE_S_MAX)
        if self.role is Role.COMMITTEE and is_final and len(responders) < self._replica_count:
            self._append_reachable_peers()
        return responders

    def _list_committee_standbys(self, replicas: list[int]) -> list[int]:
        if len(replicas) < self._replica_count:
            self._append_reachable_peers()
            return self.get_replicas()
        # Where links are not transitive, a leader chooses other standbys than this node does.
        is_monitored = self._clock.monotonic < self._monitor_end_time
        is_silent = self._majority_monitor.count_answering_members() < self._member.chain.current.majority
        if is_monitored and is_silent and not self._detector.health.is_congested:
            return self._get_candidates(_COMMITTEE_TARGET_COUNT)
        return []

    def _append_reachable_peers(self) -> None:
        """A fragment that spans districts may need nodes outside this ranking to fill its committee."""
        reachable = set(self._detector.list_reachable(HEARTBEAT_INTERVAL_S))
        others = reachable.difference(self.ranking, self._member.roster.gateway_indexes)
        self.ranking += tuple(sorted(others)[: self._replica_count])

    def _deliver_publication(self, key: Hashable, publication: _Publication, targets: list[int]) -> None:
        is_answered = all(map(self._detector.is_answering, publication.sent_times))
        if len(targets) != self._replica_count or not is_answered:
            publication.position = None
        pacer = publication.pacer
        for target in targets if publication.position is None else [targets[publication.position]]:
            if not self._is_copy_needed(publication, target):
                continue
            if pacer and (delay_s := pacer.try_start_summary(target)):
                # A summary that waits here, and not in the receiver's queue, is replaced by newer ones.
                self._pacing_timer.start(delay_s)
                continue
            publication.sent_times[target] = self._clock.monotonic
            if not publication.needs_ack or (
                pacer and (self._has_just_confirmed(target) or not pacer.try_request_ack(target))
            ):
                self._channel.send(target, publication.message)
            else:
                self._channel.send_reliably(target, (self.role, key), publication.message)

    def _has_just_confirmed(self, associator: int) -> bool:
        """The acknowledgements for all dense cells would fill a home uplink. The next cell's summary checks
        the associator again, and a busy sender still needs acknowledgements to pace its summaries.
        """
        return (
            self._member.is_cell_dense
            and self._channel.uplink.is_idle
            and self._detector.is_reachable(associator, self._clock.monotonic - _SUMMARY_ACK_INTERVAL_S)
        )

    def _is_copy_needed(self, publication: _Publication, target: int) -> bool:
        if (sent_time := publication.sent_times.get(target)) is None:
            return True
        has_timed_out = self._detector.get_timeout_time(target) > sent_time
        return has_timed_out and not self._detector.is_overdue(target)

    def _monitor_replicas(self) -> None:
        health, interval_s = self._detector.health, _MONITOR_INTERVALS_S[self.role]
        has_ended = self._clock.monotonic >= self._monitor_end_time or self._phase.current is Phase.WARNED
        if has_ended or health.is_congested:
            return
        busy_s = max(map(self._detector.get_summary_interval_s, self.get_replicas()), default=0.0)
        age_s_max = max(interval_s / 2, _BUSY_PROBE_RATIO * busy_s)
        self.check_replicas(age_s_max)
        if self.role is not Role.AGGREGATOR:
            # If a partition has just healed, the receivers no longer believe the standbys.
            self._probes.request_results(self.default_replicas, age_s_max)
        self._monitor_timer.start(interval_s * health.slowdown)
