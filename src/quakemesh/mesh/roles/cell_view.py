"""What an associator believes about one cell: only what two of the cell's aggregators agree on."""

from collections.abc import Collection, Iterable
from dataclasses import dataclass, field
from functools import lru_cache
from itertools import chain, combinations

import numpy as np

from quakemesh.mesh.clock import Clock
from quakemesh.mesh.liveness.failure_detector import FailureDetector
from quakemesh.mesh.local_member import IDLE_TIMEOUT_S, LocalMember
from quakemesh.mesh.phase import Phase, PhaseTracker
from quakemesh.mesh.roles.record_table import RECORD_COUNT_MAX, RecordItem, RecordTable, iterate_items
from quakemesh.mesh.roles.route import Route
from quakemesh.protocol.messages import Summary
from quakemesh.protocol.observations import (
    pack_observation,
    rank_value,
    read_arrival_time,
    unpack_observation,
)
from quakemesh.protocol.picks import Pick
from quakemesh.seismology.types import PICK_AGE_S_MAX, BoolArray, Observation

_SIGNED_PICK_COUNT_MAX = 12
_SIGNED_PICK_COUNT_AFTER_WARNING = 4
_SIGNED_PICKS_PER_MEMBER = 3
_REORDERING_MS_MAX = 1000
_CLEANUP_INTERVAL_S = 5.0
_FAILURE_AGE_S_MAX = 1.0
# The records of a later summary can be so old that their times wrap around before the next cleanup.
_SUMMARY_DELAY_S_MAX = 2.0


@dataclass(slots=True)
class _Reports:
    """The reports of one aggregator. Each has its own bounds, so it cannot displace another's."""

    received_time: float = 0.0
    reference_time_ms: int = 0
    offline_nodes: tuple[int, ...] = ()
    late_nodes: tuple[int, ...] = ()
    records: RecordTable = field(default_factory=RecordTable)
    signed_picks: tuple[Pick, ...] = ()
    unchecked_picks: tuple[Pick, ...] = ()


@lru_cache(maxsize=256)
def _intern_pick(pick: Pick) -> Pick:
    """Return an equal recent pick, so that the copies from a cell's aggregators are stored once."""
    return pick


class CellView:
    def __init__(
        self,
        member: LocalMember,
        clock: Clock,
        detector: FailureDetector,
        phase: PhaseTracker,
        route: Route,
        cell: int,
    ) -> None:
        self._member = member
        self._clock = clock
        self._detector = detector
        self._phase = phase
        self.route = route
        self.members = member.roster.topology.cell_members[cell]
        members = frozenset(route.ranking)
        self._quarantined_nodes = members.intersection(member.roster.quarantined_indexes.tolist())
        self._member_set = members - self._quarantined_nodes
        self._reports: dict[int, _Reports] = {}
        self._replicas: list[int] = []
        self._required_agreement = 2
        self._overdue_members: frozenset[int] = frozenset()
        self._changed_items: dict[bytes, bytes] = {}
        self._agreed_records = RecordTable()
        self._cleanup_time = clock.wall
        self._late_nodes: set[int] | None = None
        self.offline_nodes: frozenset[int] = frozenset()

    @property
    def is_idle(self) -> bool:
        now = self._clock.monotonic
        return all(now - reports.received_time > IDLE_TIMEOUT_S for reports in self._reports.values())

    def add_summary(self, sender: int, summary: Summary) -> None:
        clock = self._clock
        self._remove_expired()
        reports = self._reports.get(sender) or self._reports.setdefault(sender, _Reports())
        if summary.observations and clock.is_fresh(summary.reference_time_ms / 1000):
            self._add_picks(reports, summary)
        # A slightly older reference time means reordering; a much older one means that a clock stepped.
        if not 0 < reports.reference_time_ms - summary.reference_time_ms < _REORDERING_MS_MAX:
            reports.reference_time_ms = summary.reference_time_ms
            reports.offline_nodes = summary.offline_nodes
            reports.late_nodes = summary.late_nodes
        reports.received_time = clock.monotonic
        self.route.verify_claim(sender)

    def inherit_reports(self, previous: "CellView") -> None:
        """Take what `previous`, a view under an earlier roster, knows of this cell's members."""
        senders = previous._reports.keys() & set(self.route.ranking)
        self._reports |= {sender: previous._reports[sender] for sender in sorted(senders)}
        self.offline_nodes |= previous.offline_nodes.intersection(self.route.ranking)
        self._cleanup_time = min(self._cleanup_time, previous._cleanup_time)

    def set_overdue_peers(self, peers: Iterable[int]) -> bool:
        """Count `peers` as failed before their timeout. Return whether that changes anything in this cell."""
        previous, self._overdue_members = self._overdue_members, self._member_set.intersection(peers)
        return previous != self._overdue_members

    def collect_late_nodes(self) -> set[int] | None:
        """Return the members that pick late according to half of the replicas, if they have changed."""
        reports = [self._reports[replica].late_nodes for replica in self._replicas]
        late_nodes = {
            node
            for node in self._member_set.intersection(chain(*reports))
            if 2 * sum(node in report for report in reports) >= len(reports)
            and node not in self._detector.suspects
        }
        previous, self._late_nodes = self._late_nodes, late_nodes
        return None if late_nodes == previous else late_nodes

    def reset_changes(self) -> None:
        """Make the next `collect_changes` return everything, for a new detector."""
        self._replicas, self.offline_nodes, self._late_nodes = [], frozenset(), None
        self._agreed_records = RecordTable()

    def collect_changes(self) -> tuple[dict[bytes, Observation], BoolArray | None]:
        """Return the newly agreed observations by record, and the members' liveness if that has changed."""
        self._remove_expired()
        failed = self._detector.suspects.intersection(self.route.ranking) | self._overdue_members
        replicas = self.route.select_replicas(self._reports, failed.__contains__)
        all_reports = [self._reports[replica] for replica in replicas]
        required_agreement = self.route.get_required_agreement()
        has_new_replicas = (replicas, required_agreement) != (self._replicas, self._required_agreement)
        needs_tables = has_new_replicas or self._changed_items
        tables = [reports.records.to_dict() for reports in all_reports] if needs_tables else []
        if has_new_replicas:
            self._replicas, self._required_agreement = replicas, required_agreement
            for table in tables:
                self._changed_items |= table
        agreed_items = [
            (key, sorted(values, key=rank_value)[-required_agreement])
            for key in self._changed_items
            if len(values := [table[key] for table in tables if key in table]) >= required_agreement
        ]
        observations = self._accept_items(agreed_items) if agreed_items else {}
        has_failed_replica = not failed.isdisjoint(self.route.default_replicas)
        if (
            has_failed_replica or self._member.has_recent_roster_change
        ) and self._phase.current is not Phase.WARNED:
            for reports in all_reports:
                observations |= self._accept_items(self._check_signed_picks(reports))
        self._changed_items = {}
        return observations, self._update_liveness()

    def list_records(self) -> list[bytes]:
        """Return those of each aggregator, unless they are so old that their times are ambiguous."""
        is_current = abs(self._clock.wall - self._cleanup_time) < PICK_AGE_S_MAX / 2
        return [reports.records.get_records() for reports in self._reports.values() if is_current]

    def list_signed_picks(self) -> list[Pick]:
        """Return the unverified picks that the aggregators sent most recently, with repetitions."""
        return [pick for reports in self._reports.values() for pick in reports.signed_picks]

    def discard_signed_picks(self) -> None:
        for reports in self._reports.values():
            reports.signed_picks = ()

    def _accept_items(self, items: Iterable[RecordItem]) -> dict[bytes, Observation]:
        clock, observations = self._clock, {}
        now_ms = clock.wall_ms
        for key, value in self._agreed_records.add_items(items).items():
            observation = unpack_observation(record := key + value, now_ms)
            if observation.node_index in self._member_set and clock.is_fresh(observation.arrival_time):
                observations[record] = observation
        return observations

    def _check_signed_picks(self, reports: _Reports) -> list[RecordItem]:
        """A pick's own signature replaces a second aggregator, whom its node may not have addressed."""
        picks, reports.unchecked_picks = reports.unchecked_picks, ()
        agreed = self._agreed_records.to_dict()
        return [
            (key, value)
            for pick in dict.fromkeys(picks)
            if self._clock.is_fresh(pick.arrival_time)
            for key, value in iterate_items(pack_observation(pick.to_observation()))
            if key not in agreed and self._member.is_pick_valid(pick)
        ]

    def _add_picks(self, reports: _Reports, summary: Summary) -> None:
        items = iterate_items(summary.observations)
        if self._clock.wall - summary.reference_time_ms / 1000 > _SUMMARY_DELAY_S_MAX:
            items = [item for item in items if self._is_fresh(b"".join(item), summary.reference_time_ms)]
        self._changed_items |= reports.records.add_items(items)
        signed_picks = tuple(map(_intern_pick, summary.signed_picks))
        new_picks = [
            pick
            for pick in signed_picks
            if pick not in reports.signed_picks and pick.node_index in self._member_set
        ]
        # After a warning, only a second quake needs signed picks, and its own are the latest.
        count_max = (
            _SIGNED_PICK_COUNT_AFTER_WARNING
            if self._phase.current is Phase.WARNED
            else _SIGNED_PICK_COUNT_MAX
        )
        reports.unchecked_picks = (reports.unchecked_picks + signed_picks)[-count_max:]
        live_count = len(self.members) - len(summary.offline_nodes)
        if self._member.is_network_small or 2 * live_count <= len(self.members):
            # Every pick can be needed, and a polled aggregator repeats those of earlier quakes in turn.
            count_max = max(
                count_max,
                _SIGNED_PICKS_PER_MEMBER
                * (len(self.members) if self._member.is_network_small else live_count),
            )
        reports.signed_picks = (*reports.signed_picks, *new_picks)[-count_max:]
        if self._changed_items:
            self._phase.record_pick()
        if len(self._changed_items) > RECORD_COUNT_MAX:
            self._changed_items, self._replicas = {}, []

    def _remove_expired(self) -> None:
        """A record's time wraps around after a minute, so it must be gone before it looks fresh again."""
        clock = self._clock
        elapsed_s = abs(clock.wall - self._cleanup_time)
        if elapsed_s < _CLEANUP_INTERVAL_S:
            return
        self._cleanup_time = clock.wall
        for peer, reports in list(self._reports.items()):
            if clock.monotonic - reports.received_time > IDLE_TIMEOUT_S:
                del self._reports[peer]
        now_ms = clock.wall_ms
        for records in (self._agreed_records, *(reports.records for reports in self._reports.values())):
            records.retain_records(
                lambda record: elapsed_s <= PICK_AGE_S_MAX and self._is_fresh(record, now_ms)
            )

    def _is_fresh(self, record: bytes, reference_time_ms: int) -> bool:
        return self._clock.is_fresh(read_arrival_time(record, reference_time_ms))

    def _update_liveness(self) -> BoolArray | None:
        """A member is offline if two reachable replicas say so, or if it has just failed a probe from here.

        With too few replicas, this node's own suspicion takes the place of one. A third replica has no veto:
        if it has just started, it does not know yet which members lack a sensor.
        """
        suspects = self._detector.suspects
        all_reports = [self._reports[replica] for replica in self._replicas if replica not in suspects]
        reports: list[Collection[int]] = [item.offline_nodes for item in all_reports]
        if any(item.late_nodes for item in all_reports):
            # A late member is live only while it has a pick.
            picked_nodes = self._agreed_records.collect_node_indexes()
            reports = [(*item.offline_nodes, *set(item.late_nodes) - picked_nodes) for item in all_reports]
        elif not (any(reports) or self._overdue_members) and self._member_set.isdisjoint(suspects):
            return self._set_offline_nodes(self._quarantined_nodes)
        own_report = [suspects] if len(reports) < self._required_agreement else []
        votes = [*reports, *own_report]
        offline_nodes = self._quarantined_nodes.union(
            *(self._member_set.intersection(*pair) for pair in combinations(votes, min(len(votes), 2)))
        )
        offline_nodes |= self._overdue_members | {
            node
            for node in (self._member_set - offline_nodes) & suspects
            if self._detector.has_failed_within(node, _FAILURE_AGE_S_MAX)
        }
        return self._set_offline_nodes(offline_nodes)

    def _set_offline_nodes(self, offline_nodes: frozenset[int]) -> BoolArray | None:
        if offline_nodes == self.offline_nodes:
            return None
        self.offline_nodes = offline_nodes
        return np.array([member not in offline_nodes for member in self.members.tolist()])
