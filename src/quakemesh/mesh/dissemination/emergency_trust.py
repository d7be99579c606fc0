"""Delivers an emergency certificate once this member's own probes miss the regular majority.

A quake's load can stretch a timeout to seconds. In place of the timeout, a sensor node therefore also accepts
that a witness has answered a much later probe.
"""

from collections.abc import Callable

from quakemesh.mesh.dissemination.announcements import announce_entry
from quakemesh.mesh.dissemination.deliverer import Deliverer
from quakemesh.mesh.dissemination.event_table import EventTable
from quakemesh.mesh.dissemination.table_entry import TableEntry
from quakemesh.mesh.liveness.channel import Channel
from quakemesh.mesh.liveness.failure_detector import FailureDetector
from quakemesh.mesh.liveness.local_health import TIMEOUT_S_MIN
from quakemesh.mesh.liveness.probe_scheduler import ProbeScheduler
from quakemesh.mesh.liveness.quorum_monitor import QuorumMonitor
from quakemesh.mesh.local_member import LocalMember
from quakemesh.mesh.timers import Scheduler
from quakemesh.protocol.messages import Role

_PROBE_AGE_S_MAX = 0.1
_FAILURE_AGE_S_MAX = 1.5


class EmergencyTrust:
    def __init__(
        self,
        member: LocalMember,
        scheduler: Scheduler,
        channel: Channel,
        detector: FailureDetector,
        probes: ProbeScheduler,
        quorum: QuorumMonitor,
        events: EventTable,
        deliverer: Deliverer,
        on_events_changed: Callable[[], None],
    ) -> None:
        self._member = member
        self._clock = scheduler.clock
        self._channel = channel
        self._detector = detector
        self._probes = probes
        self._quorum = quorum
        self._events = events
        self._deliverer = deliverer
        self._on_events_changed = on_events_changed
        self._witness_timer = scheduler.create_timer(self._probe_witnesses)

    def review_entry(self, entry: TableEntry, sender: int) -> None:
        if self._is_majority_unreachable():
            self._deliverer.deliver_entry(entry)
        elif self._member.cell is not None or sender not in self._member.chain.current.members:
            self.consult_committee(entry)
            self.handle_results()

    def handle_results(self) -> None:
        if not (entries := self._list_undecided_entries()):
            return
        if self._is_majority_unreachable():
            for entry in entries:
                self._deliverer.deliver_entry(entry)
            self._on_events_changed()
        elif self._quorum.count_answering_members() < self._member.chain.current.majority:
            # Relaying after one miss lets the timeouts of all tiers run in parallel.
            for entry in entries:
                if entry.can_start_warning(self._clock.wall):
                    self._deliverer.relay_untrusted_entry(entry)

    def handle_suspects_changed(self) -> None:
        self.handle_results()
        self._complete_probe(self._list_undecided_entries())

    def consult_committee(self, entry: TableEntry) -> None:
        """Start the probe that decides whether an emergency certificate is trusted."""
        alert = entry.alert
        if self._member.cell is None:
            # A gateway may reach both sides of a partition, so it passes the certificate on.
            announce_entry(self._channel, self._clock, self._member.chain.current.members, Role.MEMBER, entry)
        elif alert.is_live(self._clock.wall) or any(
            map(self._deliverer.has_delivered, alert.related_event_ids)
        ):
            self._quorum.request_results(_PROBE_AGE_S_MAX)
            if not self._needs_timeout():
                self._witness_timer.start(TIMEOUT_S_MIN)

    def _needs_timeout(self) -> bool:
        """A gateway or a regular member decides for many others, so it allows for a slow committee."""
        return self._member.cell is None or self._member.node_index in self._member.chain.current.members

    def _is_majority_unreachable(self) -> bool:
        if self._needs_timeout():
            return self._quorum.is_majority_missing(_FAILURE_AGE_S_MAX)
        return self._quorum.is_majority_overtaken(_FAILURE_AGE_S_MAX)

    def _probe_witnesses(self) -> None:
        is_awaited = any(map(self._detector.is_awaited, self._member.chain.current.members))
        if is_awaited and self._list_undecided_entries():
            self._probes.probe_witnesses()
            self._witness_timer.start(TIMEOUT_S_MIN)

    def _list_undecided_entries(self) -> list[TableEntry]:
        return [entry for entry in self._events if not entry.is_trusted and self._may_trust(entry)]

    def _complete_probe(self, entries: list[TableEntry]) -> None:
        """Probe the members that have no result, since suspicions are dropped after a presumed dropout."""
        if start_times := [entry.received_time for entry in entries if entry.alert.is_live(self._clock.wall)]:
            for member in set(self._member.chain.current.members) - self._detector.suspects:
                if not self._detector.has_answered_since(member, min(start_times) - _PROBE_AGE_S_MAX):
                    self._probes.request_results([member])

    def _may_trust(self, entry: TableEntry) -> bool:
        """A certificate that the majority's answers have refuted must not warn at a later outage."""
        age_s = self._clock.monotonic - entry.announced_time
        return entry.has_authority and (
            age_s <= _FAILURE_AGE_S_MAX
            or not entry.alert.is_live(self._clock.wall)
            or not self._quorum.has_majority_answered_since(entry.received_time - _PROBE_AGE_S_MAX)
        )
