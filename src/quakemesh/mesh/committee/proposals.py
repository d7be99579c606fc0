"""Decides which proposals a committee member believes: those on which two associators of a district agree."""

import math
from dataclasses import dataclass

from cachetools import LRUCache
from msgspec.structs import replace

from quakemesh.errors import VerificationError
from quakemesh.mesh.context import Context
from quakemesh.mesh.event_planner import EventPlanner
from quakemesh.mesh.routing import Routes
from quakemesh.protocol.alerts import Alert
from quakemesh.protocol.certificates import verify_evidence, verify_solution
from quakemesh.protocol.messages import Proposal
from quakemesh.protocol.observations import split_records, unpack_observation
from quakemesh.seismology.events import is_same_quake
from quakemesh.seismology.types import PICK_AGE_S_MAX, Detection

_DISTRICT_COUNT_MAX = 128
_SENDER_COUNT_MAX = 16
_TRACK_COUNT_MAX = 6
_PROBE_INTERVAL_S = 1.0
_MAGNITUDE_TOLERANCE = 0.1
_CELL_PROBE_COUNT = 32
_REFUTING_COUNT_MIN = 2
_NO_DISTRICT = -1


@dataclass(slots=True)
class _Entry:
    sender: int
    proposal: Proposal
    detection: Detection
    received_time: float


class ProposalTable:
    def __init__(self, context: Context, routes: Routes, planner: EventPlanner) -> None:
        self._context = context
        self._routes = routes
        self._planner = planner
        self._districts: LRUCache[int, list[_Entry]] = LRUCache(_DISTRICT_COUNT_MAX)

    def add_proposal(self, sender: int, proposal: Proposal) -> None:
        context = self._context
        district = context.roster.topology.get_district(sender)
        if district is None:
            raise VerificationError(f"proposal from {sender}, which is not a sensor node")
        if not context.clock.is_fresh(proposal.reference_time_ms / 1000):
            context.counters["dropped.stale"] += 1
            return
        entries = self._districts.get(district, [])
        own_entries = {entry.proposal.track_id: entry for entry in entries if entry.sender == sender}
        previous = own_entries.pop(proposal.track_id, None)
        if previous is not None and previous.proposal.reference_time_ms >= proposal.reference_time_ms:
            return
        if previous is None or previous.proposal.evidence != proposal.evidence:
            verify_evidence(context.roster, proposal.evidence, context.roster.stations)
        entries = [entry for entry in entries if entry.sender != sender]
        entries += list(own_entries.values())[1 - _TRACK_COUNT_MAX :]
        entries.append(_Entry(sender, proposal, self._decode_detection(proposal), context.clock.monotonic))
        route = self._routes.get_district_route(district)
        senders = sorted({entry.sender for entry in entries}, key=route.ranking.index)[:_SENDER_COUNT_MAX]
        self._districts[district] = [entry for entry in entries if entry.sender in senders]
        route.verify_claim(sender)
        if not self._submit_agreed(district, entries[-1]):
            # The other holders may have failed, which would make this one sufficient.
            route.probe_holders()

    def review_proposals(self, cutoff_time: float = -math.inf) -> None:
        """Apply a change of suspects or certificates to what is current and arrived after `cutoff_time`."""
        cutoff = max(cutoff_time, self._context.clock.monotonic - PICK_AGE_S_MAX)
        for district, entries in list(self._districts.items()):
            entries[:] = [entry for entry in entries if entry.received_time > cutoff]
            if not entries:
                del self._districts[district]
            for entry in entries:
                self._submit_agreed(district, entry)
        for table_entry in self._context.events:
            is_live = table_entry.alert.is_live(self._context.clock.wall)
            if table_entry.is_emergency and is_live and not table_entry.predates_clock_step:
                self._review_emergency_alert(table_entry.alert, table_entry.is_trusted)

    def _decode_detection(self, proposal: Proposal) -> Detection:
        verify_solution(proposal.solution)
        observations = [
            unpack_observation(record, proposal.reference_time_ms)
            for record in split_records(proposal.observations)
        ]
        # A sender with a later roster version may include nodes that are unknown here.
        node_count = len(self._context.roster)
        known = tuple(observation for observation in observations if observation.node_index < node_count)
        return Detection(
            proposal.solution, known or tuple(pick.to_observation() for pick in proposal.evidence)
        )

    def _submit_agreed(self, district: int, entry: _Entry) -> bool:
        """Pass the quake of `entry` to the planner if enough holders have proposed it."""
        route = self._routes.get_district_route(district)
        solution = replace(entry.proposal.solution, is_refuted=False)
        matching = {
            other.sender: other
            for other in self._districts[district]
            if is_same_quake(other.proposal.solution, solution)
        }
        # An overloaded holder counts as failed, so that its substitute is believed.
        holders = route.select_holders(matching, self._context.peers.is_unresponsive)
        agreeing = {sender: matching[sender] for sender in holders}
        # A refutation needs two associators, even if only one is reachable, and no other that disagrees.
        standing = {
            sender: other for sender, other in agreeing.items() if not other.proposal.solution.is_refuted
        }
        if standing or len(agreeing) < _REFUTING_COUNT_MIN:
            agreeing = standing
        required_agreement = route.get_required_agreement()
        if len(agreeing) < required_agreement:
            return False
        # The second largest magnitude is one that no single associator can inflate. Among the proposals
        # near it, preferring one sender keeps the alert from alternating between replicas' estimates.
        magnitude = sorted(other.proposal.solution.magnitude for other in agreeing.values())[
            -required_agreement
        ]
        agreed = next(
            other
            for _, other in sorted(agreeing.items())
            if abs(other.proposal.solution.magnitude - magnitude) <= _MAGNITUDE_TOLERANCE
        )
        event_ids = [other.proposal.event_id for other in agreeing.values()]
        event_id = (
            agreed.proposal.event_id
            if event_ids.count(agreed.proposal.event_id) >= required_agreement
            else None
        )
        self._planner.add_detection(
            district, agreed.detection, agreed.proposal.evidence, self._context.clock.wall, event_id
        )
        return True

    def _review_emergency_alert(self, alert: Alert, is_trusted: bool) -> None:
        """Treat an emergency alert as a proposal if the cells of its evidence cannot report by themselves.

        Stolen keys of ordinary members cannot make the other members of those cells stop answering.
        """
        context, topology = self._context, self._context.roster.topology
        if context.is_majority_missing():
            return
        is_cut_off = True
        for pick in alert.evidence:
            cell = topology.get_cell(pick.node_index)
            members = () if cell is None else topology.rank_aggregators(cell)[:_CELL_PROBE_COUNT]
            for member in members:
                context.peers.probe(member, _PROBE_INTERVAL_S)
            is_cut_off &= 4 * len(context.peers.suspects.intersection(members)) > 3 * len(members)
        if is_trusted or is_cut_off:
            detection = Detection(alert.solution, tuple(pick.to_observation() for pick in alert.evidence))
            self._planner.add_detection(_NO_DISTRICT, detection, alert.evidence, context.clock.wall)
