"""Decides which proposals a committee member believes: those on which two associators of a district agree.

A large quake brings hundreds of proposals a second, and only the first few decide its alert. Those of a quake
that is already believed wait in a queue, from which a few districts are reviewed at a time.
"""

import math
from collections import deque
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from itertools import chain

from cachetools import LRUCache
from msgspec.structs import replace

from quakemesh.errors import VerificationError
from quakemesh.mesh.clock import Clock
from quakemesh.mesh.consensus.event_planner import EventPlanner
from quakemesh.mesh.dissemination.event_table import EventTable
from quakemesh.mesh.liveness.channel import Channel
from quakemesh.mesh.liveness.failure_detector import FailureDetector
from quakemesh.mesh.liveness.majority_monitor import MajorityMonitor
from quakemesh.mesh.liveness.probe_scheduler import ProbeScheduler
from quakemesh.mesh.local_member import LocalMember
from quakemesh.mesh.roles.routing import Routes
from quakemesh.mesh.timers import Timer
from quakemesh.protocol.alerts import Alert
from quakemesh.protocol.certificates import verify_evidence, verify_solution
from quakemesh.protocol.messages import Proposal
from quakemesh.protocol.observations import split_records, unpack_observation
from quakemesh.protocol.picks import Pick
from quakemesh.protocol.roster import Roster
from quakemesh.seismology.quorum import BURST_GAP_S_MIN
from quakemesh.seismology.tracking.events import is_same_quake
from quakemesh.seismology.types import PICK_AGE_S_MAX, Detection, Solution

_DISTRICT_COUNT_MAX = 128
_SENDER_COUNT_MAX = 16
_TRACK_COUNT_MAX = 6
_PROBE_INTERVAL_S = 1.0
_MAGNITUDE_TOLERANCE = 0.1
_CELL_PROBE_COUNT = 32
_REFUTING_COUNT_MIN = 2
_NO_DISTRICT = -1
_BELIEVED_COUNT_MAX = 4
# A first solution is so uncertain that it would also match an aftershock.
_BELIEVED_AGE_S_MAX = 2.0
_QUEUE_INTERVAL_S = 0.04
_QUEUE_BATCH_SIZE = 3
_QUEUE_INTERVAL_S_MAX = 0.2
_UPDATE_AGE_S_MAX = 4.0


@dataclass(slots=True, eq=False)
class _Entry:
    sender: int
    proposal: Proposal
    received_time: float
    is_verified: bool = False
    is_deferrable: bool = False
    is_agreed: bool = False


def is_evidence_valid(roster: Roster, evidence: tuple[Pick, ...]) -> bool:
    """Return whether `evidence`, which was selected under an earlier roster, is a quorum under `roster`."""
    try:
        verify_evidence(roster, evidence, roster.stations)
    except VerificationError:
        return False
    return not any(roster.is_revoked(p.node_index) or roster.is_quarantined(p.node_index) for p in evidence)


class ProposalTable:
    """`on_reviewed` is called after queued proposals have been passed to `planner`."""

    def __init__(
        self,
        member: LocalMember,
        clock: Clock,
        channel: Channel,
        detector: FailureDetector,
        probes: ProbeScheduler,
        majority_monitor: MajorityMonitor,
        events: EventTable,
        routes: Routes,
        planner: EventPlanner,
        create_timer: Callable[[Callable[[], None]], Timer],
        on_reviewed: Callable[[], None],
    ) -> None:
        self._member = member
        self._clock = clock
        self._channel = channel
        self._detector = detector
        self._probes = probes
        self._majority_monitor = majority_monitor
        self._events = events
        self._routes = routes
        self._planner = planner
        self._on_reviewed = on_reviewed
        self._districts: LRUCache[int, list[_Entry]] = LRUCache(_DISTRICT_COUNT_MAX)
        self._believed_solutions: deque[tuple[float, Solution]] = deque(maxlen=_BELIEVED_COUNT_MAX)
        self._queued_districts: dict[int, None] = {}
        self._queue_timer = create_timer(self._review_queued_districts)

    def add_proposal(self, sender: int, proposal: Proposal) -> bool:
        """Return whether `proposal` may be of a new quake, and so was reviewed at once."""
        district = self._member.roster.topology.get_district(sender)
        if district is None:
            raise VerificationError(f"proposal from {sender}, which is not a sensor node")
        if not self._clock.is_fresh(proposal.reference_time_ms / 1000):
            self._member.counters["dropped.stale"] += 1
            return False
        if any(pick.node_index >= len(self._member.roster) for pick in proposal.evidence):
            # The acknowledgement shows whether `sender` has a later roster, which this node then fetches.
            self._probes.request_results([sender], _PROBE_INTERVAL_S)
            return False
        entries = self._districts.get(district, [])
        own_entries = {entry.proposal.track_id: entry for entry in entries if entry.sender == sender}
        previous = own_entries.pop(proposal.track_id, None)
        if previous is not None and previous.proposal.reference_time_ms >= proposal.reference_time_ms:
            return False
        verify_solution(proposal.solution)
        entry = _Entry(sender, proposal, self._clock.monotonic)
        entry.is_verified = any(
            other.is_verified and other.proposal.evidence == proposal.evidence for other in entries
        )
        if not self._is_deferrable(entry):
            self._verify_entry(entry)
        entries = [other for other in entries if other.sender != sender]
        entries += [*list(own_entries.values())[1 - _TRACK_COUNT_MAX :], entry]
        if len(senders := {other.sender for other in entries}) > _SENDER_COUNT_MAX:
            last_sender = max(senders, key=self._routes.get_district_route(district).ranking.index)
            entries = [other for other in entries if other.sender != last_sender]
        self._districts[district] = entries
        if entry.is_deferrable:
            self._queue_district(district)
            return False
        route = self._routes.get_district_route(district)
        route.verify_claim(sender)
        if not self._submit_agreed(district, entry):
            # The other replicas may have failed, which would make this one sufficient.
            route.check_replicas()
        return True

    def adopt_roster(self) -> None:
        """Keep the proposals of new quakes that the new roster still supports. Updates are soon repeated."""
        roster, entries = self._member.roster, list(chain.from_iterable(self._districts.values()))
        self._districts.clear()
        for entry in entries:
            district = roster.topology.get_district(entry.sender)
            if (
                district is None
                or entry.is_deferrable
                or not is_evidence_valid(roster, entry.proposal.evidence)
            ):
                continue
            self._districts.setdefault(district, []).append(entry)
        self.discard_proposals(-math.inf)

    def discard_proposals(self, cutoff_time: float) -> None:
        """Keep only the proposals that arrived after `cutoff_time`, and pass those to the planner again."""
        self._believed_solutions.clear()
        for entries in self._districts.values():
            entries[:] = [
                _Entry(entry.sender, entry.proposal, entry.received_time, entry.is_verified)
                for entry in entries
                if entry.received_time > cutoff_time
            ]
        self.review_proposals()

    def review_proposals(self) -> None:
        """Apply a change of suspects to the current proposals that are not yet believed."""
        now = self._clock.monotonic
        for district, entries in list(self._districts.items()):
            entries[:] = [entry for entry in entries if now - entry.received_time < PICK_AGE_S_MAX]
            if not entries:
                del self._districts[district]
            for entry in entries[::-1]:
                if entry.is_agreed:
                    continue
                if not self._is_deferrable(entry):
                    self._submit_agreed(district, entry)
                elif now - entry.received_time < _UPDATE_AGE_S_MAX:
                    self._queue_district(district)
        self.review_emergency_alerts()

    def review_emergency_alerts(self) -> None:
        for entry in self._events:
            if entry.is_emergency and entry.can_start_warning(self._clock):
                self._review_emergency_alert(entry.alert, entry.is_trusted)

    def _is_deferrable(self, entry: _Entry) -> bool:
        """Return whether the quake of `entry` is believed already. A wrong match only delays its review."""
        proposal, cutoff_time = entry.proposal, self._clock.monotonic - _BELIEVED_AGE_S_MAX
        entry.is_deferrable = (
            entry.is_deferrable
            or self._planner.is_published(proposal.event_id, is_emergency=False)
            or any(
                time > cutoff_time and is_same_quake(other, proposal.solution)
                for time, other in reversed(self._believed_solutions)
            )
        )
        return entry.is_deferrable

    def _queue_district(self, district: int) -> None:
        self._queued_districts[district] = None
        self._queue_timer.start(_QUEUE_INTERVAL_S)

    def _review_queued_districts(self) -> None:
        # An alert that is waiting for votes needs the processor more than its updates do.
        is_waiting = self._planner.has_unpublished_quake(
            self._clock.wall, self._majority_monitor.is_majority_missing()
        )
        for district in list(self._queued_districts)[: 1 if is_waiting else _QUEUE_BATCH_SIZE]:
            del self._queued_districts[district]
            self._review_district(district)
        if self._queued_districts:
            self._queue_timer.start(
                min(_QUEUE_INTERVAL_S_MAX, _QUEUE_INTERVAL_S * self._detector.health.slowdown)
            )
        self._on_reviewed()

    def _review_district(self, district: int) -> None:
        reviewed: list[_Entry] = []
        for entry in self._districts.get(district, [])[::-1]:
            if not entry.is_agreed and entry not in reviewed:
                self._submit_agreed(district, entry)
                reviewed += [entry] if entry.is_agreed else self._list_matching_entries(district, entry)
        if not all(entry.is_agreed for entry in reviewed):
            self._routes.get_district_route(district).check_replicas()

    def _verify_entry(self, entry: _Entry) -> None:
        split_records(entry.proposal.observations)
        if not entry.is_verified:
            verify_evidence(self._member.roster, entry.proposal.evidence, self._member.roster.stations)
            entry.is_verified = True

    def _decode_detection(self, proposal: Proposal) -> Detection:
        observations = [
            unpack_observation(record, proposal.reference_time_ms)
            for record in split_records(proposal.observations)
        ]
        # A sender with a later roster version may include nodes that are unknown here.
        node_count = len(self._member.roster)
        known = tuple(observation for observation in observations if observation.node_index < node_count)
        known = known or tuple(pick.to_observation() for pick in proposal.evidence)
        return Detection(proposal.solution, known, proposal.is_backlog)

    def _list_matching_entries(self, district: int, entry: _Entry) -> list[_Entry]:
        solution = replace(entry.proposal.solution, is_refuted=False)
        return [
            other for other in self._districts[district] if is_same_quake(other.proposal.solution, solution)
        ]

    def _submit_agreed(self, district: int, entry: _Entry) -> bool:
        """Pass the quake of `entry` to the planner if enough replicas have proposed it."""
        matching = self._list_matching_entries(district, entry)
        route, by_sender = (
            self._routes.get_district_route(district),
            {other.sender: other for other in matching},
        )
        # An overloaded replica counts as failed, so that its standby is believed.
        replicas = route.select_replicas(by_sender, self._detector.is_unresponsive)
        agreeing = {sender: by_sender[sender] for sender in replicas}
        if (agreement := _find_agreement(agreeing, route.get_required_agreement())) is None:
            return False
        agreed, event_id = agreement
        try:
            self._verify_entry(agreed)
        except VerificationError:
            self._channel.penalize_peer(agreed.sender)
            self._districts[district].remove(agreed)
            return self._submit_agreed(district, entry)
        detection = self._decode_detection(agreed.proposal)
        evidence = _select_evidence(agreed, agreeing.values())
        self._planner.add_detection(district, detection, evidence, self._clock.wall, event_id)
        if not entry.is_deferrable:
            self._believed_solutions.append((self._clock.monotonic, detection.solution))
        for other in matching:
            other.is_agreed |= other.sender in replicas
        return True

    def _review_emergency_alert(self, alert: Alert, is_trusted: bool) -> None:
        """Treat an emergency alert as a proposal if the cells of its evidence cannot report by themselves.

        Stolen keys of ordinary members cannot make the other members of those cells stop answering.
        """
        topology = self._member.roster.topology
        if self._majority_monitor.is_majority_missing():
            return
        is_cut_off = True
        for pick in () if is_trusted else alert.quorum:
            cell = topology.get_cell(pick.node_index)
            members = () if cell is None else topology.rank_aggregators(cell)[:_CELL_PROBE_COUNT]
            for member in members:
                self._probes.request_results([member], _PROBE_INTERVAL_S)
            is_cut_off &= 4 * len(self._detector.suspects.intersection(members)) > 3 * len(members)
        if is_trusted or is_cut_off:
            detection = Detection(alert.solution, tuple(pick.to_observation() for pick in alert.evidence))
            self._planner.add_detection(_NO_DISTRICT, detection, alert.evidence, self._clock.wall)


def _select_evidence(agreed: _Entry, agreeing: Iterable[_Entry]) -> tuple[Pick, ...]:
    """A quorum that is far ahead of another replica's may be a burst which was taken for the wave's onset."""
    own = agreed.proposal.evidence
    verified = (entry.proposal.evidence for entry in agreeing if entry.is_verified)
    latest = max(verified, key=lambda evidence: evidence[0].arrival_time)
    return latest if latest[0].arrival_time - own[0].arrival_time >= BURST_GAP_S_MIN else own


def _find_agreement(agreeing: dict[int, _Entry], required_agreement: int) -> tuple[_Entry, str | None] | None:
    """Return the entry that represents `agreeing`, which is keyed by replica, and the agreed event ID."""
    # A refutation needs two associators, even if only one is reachable, and no other that disagrees.
    standing = {sender: other for sender, other in agreeing.items() if not other.proposal.solution.is_refuted}
    if standing or len(agreeing) < _REFUTING_COUNT_MIN:
        agreeing = standing
    if len(agreeing) < required_agreement:
        return None
    # The second largest magnitude is one that no single associator can inflate. Among the proposals
    # near it, preferring one sender keeps the alert from alternating between replicas' estimates.
    magnitude = sorted(other.proposal.solution.magnitude for other in agreeing.values())[-required_agreement]
    agreed = next(
        other
        for _, other in sorted(agreeing.items())
        if abs(other.proposal.solution.magnitude - magnitude) <= _MAGNITUDE_TOLERANCE
    )
    event_ids = [other.proposal.event_id for other in agreeing.values()]
    event_id = agreed.proposal.event_id
    return agreed, event_id if event_ids.count(event_id) >= required_agreement else None
