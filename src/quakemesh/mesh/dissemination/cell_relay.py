"""The last hop of a certificate, from an aggregator to its cell. Most announcements take this hop.

Each aggregator sends a warning, a merge and a cancellation to every member, but an update of the estimate
only to one third of them. The thirds rotate, so a failed aggregator costs a member one update in three.
"""

import math
from collections.abc import Iterable
from functools import partial
from itertools import filterfalse

from cachetools import FIFOCache

from quakemesh.mesh.dissemination.announcements import announce_entry
from quakemesh.mesh.dissemination.event_table import EventTable
from quakemesh.mesh.dissemination.table_entry import TableEntry
from quakemesh.mesh.liveness.channel import Channel
from quakemesh.mesh.liveness.failure_detector import FailureDetector
from quakemesh.mesh.liveness.probe_scheduler import ProbeScheduler
from quakemesh.mesh.local_member import LocalMember
from quakemesh.mesh.roles.candidates import RESULT_AGE_S_MAX
from quakemesh.mesh.roles.routing import Routes
from quakemesh.mesh.timers import Scheduler
from quakemesh.protocol.messages import Role
from quakemesh.protocol.topology import REPLICA_COUNT
from quakemesh.protocol.versions import get_revision

_EVENT_COUNT_MAX = 8
_REPETITION_DELAY_S = 0.5
_REPEATED_MAGNITUDE_RISE = 0.5
DIGEST_INTERVAL_S = 2.0
"""Load does not lengthen this: an interval that begins at the peak of a quake could outlast its alert."""
_DIGEST_COUNT_MAX = 4


class CellRelay:
    def __init__(
        self,
        member: LocalMember,
        scheduler: Scheduler,
        channel: Channel,
        detector: FailureDetector,
        probes: ProbeScheduler,
        events: EventTable,
        routes: Routes,
    ) -> None:
        self._member = member
        self._clock = scheduler.clock
        self._scheduler = scheduler
        self._channel = channel
        self._detector = detector
        self._probes = probes
        self._events = events
        self._routes = routes
        self._entries: FIFOCache[str, TableEntry] = FIFOCache(_EVENT_COUNT_MAX)
        # The members that may have missed a live alert, in the order in which they get the next digest.
        self._absent_members: list[int] = []
        self._sent_times: dict[int, float] = {}
        self._digest_timer = scheduler.create_timer(self._send_digests_to_absent_members)

    def relay_entry(self, entry: TableEntry, cell: int) -> None:
        alert = entry.alert
        previous, self._entries[alert.event_id] = self._entries.get(alert.event_id), entry
        if previous is None or not (_is_plain_version(previous) and _is_plain_version(entry)):
            self._send_to_all_members(entry, cell)
            return
        self._send_update(entry, get_revision(alert.version))
        if alert.solution.magnitude - previous.alert.solution.magnitude >= _REPEATED_MAGNITUDE_RISE:
            # A much larger magnitude starts the sirens that the previous one left silent.
            repeat_update = partial(self._send_update, entry, get_revision(alert.version) + 1)
            self._scheduler.create_timer(repeat_update).start(_REPETITION_DELAY_S)

    def handle_suspects_changed(self) -> None:
        """Send the digest to members that have answered again, so that they request what they missed."""
        if not self._has_live_alert():
            self._absent_members.clear()
            return
        self._update_absent_members(self._detector.suspects.intersection(self._list_members()))

    def _is_absent(self, member: int) -> bool:
        """A suspicion is not enough to tell, since a pause or a dropout of this node discards it."""
        return not self._detector.has_answered_since(member, self._sent_times.get(member, -math.inf))

    def _update_absent_members(self, candidates: Iterable[int]) -> None:
        self._send_digests(list(filterfalse(self._is_absent, self._absent_members)))
        new_members = sorted(filter(self._is_absent, set(candidates).difference(self._absent_members)))
        self._absent_members = [*filter(self._is_absent, self._absent_members), *new_members]
        self._probe_through_members(new_members)

    def _probe_through_members(self, absent_members: list[int]) -> None:
        """A member without a pick sends nothing, and so notices no failed link to an aggregator."""
        aggregators = self._list_aggregators()
        if (
            absent_members
            and self._member.node_index in aggregators
            and not self._detector.health.is_congested
        ):
            # The other aggregators have tried their own links.
            answering = filterfalse(self._is_absent, self._list_members())
            relays = [
                peer for peer in answering if peer not in aggregators
            ] or self._member.chain.current.members
            self._probes.request_indirect_results(absent_members, relays, RESULT_AGE_S_MAX)

    def _list_members(self) -> list[int]:
        cell = self._member.cell
        return [] if cell is None else self._member.roster.topology.cell_members[cell].tolist()

    def _list_aggregators(self) -> list[int]:
        cell = self._member.cell
        return [] if cell is None else self._routes.get_cell_route(cell).get_replicas()

    def _has_live_alert(self) -> bool:
        return any(entry.can_start_warning(self._clock) for entry in self._entries.values())

    def _send_to_all_members(self, entry: TableEntry, cell: int) -> None:
        """Each aggregator begins with another third of the members."""
        members = self._list_members()
        position = self._routes.get_cell_route(cell).get_own_position()
        start = position * len(members) // REPLICA_COUNT
        needs_ack = entry.is_first_delivery and entry.can_start_warning(self._clock)
        if needs_ack:
            self._sent_times = dict.fromkeys(members, self._clock.monotonic)
        announce_entry(self._channel, members[start:] + members[:start], Role.MEMBER, entry, needs_ack)
        self._digest_timer.start(DIGEST_INTERVAL_S * (position + 1) / REPLICA_COUNT)

    def _list_share(self, rotation: int) -> list[int]:
        """Return this aggregator's third of the members, or nothing if it is a standby."""
        aggregators = self._list_aggregators()
        # The acknowledgements of the first version have shown whether the better candidates answer.
        if self._member.node_index not in aggregators:
            return []
        start = (aggregators.index(self._member.node_index) + rotation) % len(aggregators)
        return self._list_members()[start :: len(aggregators)]

    def _send_update(self, entry: TableEntry, rotation: int) -> None:
        if (members := self._list_share(rotation)) and self._entries.get(entry.alert.event_id) is entry:
            # Any live update can be the first version that sounds at a member.
            needs_ack = entry.can_start_warning(self._clock) and not self._detector.health.is_congested
            if needs_ack:
                self._sent_times |= dict.fromkeys(members, self._clock.monotonic)
            announce_entry(self._channel, members, Role.MEMBER, entry, needs_ack)

    def _send_digests_to_absent_members(self) -> None:
        """A node does not notice the end of a dropout, and its next heartbeat may be too late."""
        if self._has_live_alert():
            self._digest_timer.start(DIGEST_INTERVAL_S)
            self._update_absent_members(filterfalse(self._detector.is_awaited, self._list_members()))
            absent = self._absent_members
            # However many are absent, the shares of the aggregators reach each one in every interval.
            own_share = set(self._list_share(rotation=0)).intersection(absent)
            self._send_digests(sorted(own_share.union(absent[:_DIGEST_COUNT_MAX])))
            self._probe_through_members(absent[:_DIGEST_COUNT_MAX])
            self._absent_members = absent[_DIGEST_COUNT_MAX:] + absent[:_DIGEST_COUNT_MAX]

    def _send_digests(self, members: list[int]) -> None:
        if members and self._member.node_index in self._list_aggregators():
            for member in members:
                self._channel.send(member, self._member.build_heartbeat(self._events.digest, Role.MEMBER))


def _is_plain_version(entry: TableEntry) -> bool:
    """Return whether `entry` shows no sign of a partition, where aggregators may disagree on the thirds."""
    return not entry.is_emergency and entry.alert.status == "active" and not entry.alert.linked_event_ids
