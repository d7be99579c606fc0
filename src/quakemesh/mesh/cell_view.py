"""What an associator believes about one cell: only what two of the cell's aggregators agree on."""

from dataclasses import dataclass, field

import numpy as np

from quakemesh.mesh.context import Context
from quakemesh.mesh.role import IDLE_TIMEOUT_S
from quakemesh.mesh.routing import Route
from quakemesh.protocol.messages import Summary
from quakemesh.protocol.observations import split_records, unpack_observation
from quakemesh.protocol.picks import Pick
from quakemesh.seismology.types import BoolArray, Observation

_REPORTED_PICK_COUNT_MAX = 128

PickKey = tuple[int, float]
"""A pick's node index and arrival time."""


@dataclass(slots=True)
class _Replica:
    """The reports of one aggregator. Each has its own bounds, so it cannot displace another's."""

    received_time: float = 0.0
    reference_time_ms: int = 0
    offline_nodes: tuple[int, ...] = ()
    records: frozenset[bytes] = frozenset()
    observations: dict[PickKey, Observation] = field(default_factory=dict)
    signed_picks: dict[PickKey, Pick] = field(default_factory=dict)


class CellView:
    def __init__(self, context: Context, route: Route, cell: int) -> None:
        self._context = context
        self.route = route
        self.members = context.roster.topology.cell_members[cell]
        self._quarantined_nodes = frozenset(filter(context.roster.is_quarantined, self.members.tolist()))
        self._member_set: frozenset[int] = frozenset(self.members.tolist()) - self._quarantined_nodes
        self._replicas: dict[int, _Replica] = {}
        self._holders: list[int] = []
        self._required_agreement = 2
        self._changed_keys: dict[PickKey, None] = {}
        self.offline_nodes: frozenset[int] = frozenset()

    def add_summary(self, sender: int, summary: Summary) -> None:
        clock = self._context.clock
        records = split_records(summary.observations)
        replica = self._replicas.get(sender) or self._replicas.setdefault(sender, _Replica())
        for record in records:
            if record not in replica.records:
                observation = unpack_observation(record, summary.reference_time_ms)
                if observation.node_index in self._member_set and clock.is_fresh(observation.arrival_time):
                    key = (observation.node_index, observation.arrival_time)
                    known = replica.observations.get(key)
                    if known is None or known.duration_s < observation.duration_s:
                        replica.observations[key] = observation
                        self._changed_keys[key] = None
        replica.records = frozenset(records)
        for pick in summary.signed_picks:
            replica.signed_picks[pick.node_index, pick.arrival_time] = pick
        for table in (replica.observations, replica.signed_picks):
            while table and (
                len(table) > _REPORTED_PICK_COUNT_MAX or not clock.is_fresh(next(iter(table))[1])
            ):
                del table[next(iter(table))]
        # A slightly older reference time means reordering; a much older one means that a clock stepped.
        is_reordered = 0 < replica.reference_time_ms - summary.reference_time_ms < 1000
        if not is_reordered:
            replica.reference_time_ms, replica.offline_nodes = (
                summary.reference_time_ms,
                summary.offline_nodes,
            )
        replica.received_time = clock.monotonic
        if self._changed_keys:
            self._context.is_urgent.set()
        if len(self._changed_keys) > _REPORTED_PICK_COUNT_MAX:
            # Forgetting the holders makes the next collection read every replica in full.
            self._changed_keys, self._holders = {}, []
        self.route.verify_claim(sender)

    def reset_changes(self) -> None:
        """Make the next `collect_changes` return everything, for a new detector."""
        self._holders, self.offline_nodes = [], frozenset()

    def collect_changes(self) -> tuple[list[Observation], BoolArray | None]:
        """Return the newly agreed observations, and the members' liveness if that has changed."""
        cutoff = self._context.clock.monotonic - IDLE_TIMEOUT_S
        self._replicas = {
            peer: replica for peer, replica in self._replicas.items() if replica.received_time > cutoff
        }
        holders = [peer for peer in self._replicas if self.route.is_holder(peer)]
        replicas = [self._replicas[holder] for holder in holders]
        required_agreement = self.route.get_required_agreement()
        if (holders, required_agreement) != (self._holders, self._required_agreement):
            self._holders, self._required_agreement = holders, required_agreement
            self._changed_keys = {key: None for replica in replicas for key in replica.observations}
        observations = []
        for key in self._changed_keys:
            reports = [replica.observations[key] for replica in replicas if key in replica.observations]
            if len(reports) >= required_agreement and self._context.clock.is_fresh(key[1]):
                reports.sort(key=lambda report: (report.peak_amplitude, report.duration_s))
                observations.append(reports[-required_agreement])
        self._changed_keys = {}
        return observations, self._update_liveness()

    def get_signed_picks(self, key: PickKey) -> list[Pick]:
        """Return the unverified picks that aggregators sent for `key`."""
        return [
            replica.signed_picks[key] for replica in self._replicas.values() if key in replica.signed_picks
        ]

    def discard_signed_picks(self) -> None:
        for replica in self._replicas.values():
            replica.signed_picks.clear()

    def _update_liveness(self) -> BoolArray | None:
        """A member is offline if all reachable holders say so, or, without any, if it is suspected here."""
        suspects = self._context.peers.suspects
        reports = [self._replicas[holder].offline_nodes for holder in self._holders if holder not in suspects]
        own_report = [suspects] if len(reports) < self._required_agreement else []
        offline_nodes = self._member_set.intersection(*reports, *own_report) | self._quarantined_nodes
        if offline_nodes == self.offline_nodes:
            return None
        self.offline_nodes = offline_nodes
        return np.array([member not in offline_nodes for member in self.members.tolist()])
