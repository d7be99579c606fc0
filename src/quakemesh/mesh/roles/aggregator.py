"""The first tier: collects the picks and liveness of one cell, and sends summaries to the associators."""

import math
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import filterfalse
from typing import Self

from quakemesh.errors import VerificationError
from quakemesh.mesh.dissemination.event_table import EventTable
from quakemesh.mesh.liveness.failure_detector import FailureDetector
from quakemesh.mesh.liveness.local_health import SUMMARY_INTERVAL_S_MAX, TIMEOUT_S_MIN
from quakemesh.mesh.liveness.majority_monitor import MajorityMonitor
from quakemesh.mesh.liveness.probe_scheduler import ProbeScheduler
from quakemesh.mesh.local_member import HEARTBEAT_INTERVAL_S, IDLE_TIMEOUT_S, LocalMember
from quakemesh.mesh.phase import Phase, PhaseTracker
from quakemesh.mesh.roles.activation import RoleActivation
from quakemesh.mesh.roles.candidates import SUSPECT_PROBE_INTERVAL_S
from quakemesh.mesh.roles.level_filter import LevelFilter
from quakemesh.mesh.roles.role import RoleMachine
from quakemesh.mesh.roles.route import Route
from quakemesh.mesh.roles.routing import Routes
from quakemesh.mesh.roles.summary_pacer import SummaryPacer
from quakemesh.mesh.roles.widening_monitor import WideningMonitor
from quakemesh.protocol.messages import Heartbeat, PickReport, Poll, Role, Summary
from quakemesh.protocol.observations import pack_report
from quakemesh.protocol.picks import Pick
from quakemesh.seismology.alarm_score import compute_site_level
from quakemesh.seismology.types import LEVEL_MAX, PICK_AGE_S_MAX

OBSERVATION_COUNT_MAX = 52
SIGNED_PICK_COUNT_MAX = 4

_PICK_INTERVAL_S = 0.03
_AMPLITUDE_INTERVAL_S = 0.08
_LEVEL_INTERVAL_S = 0.1
_EARLY_UPDATE_S = 0.75
_PICK_INTERVAL_AFTER_WARNING_S = 0.21
# No level in this cell can widen the alarm any more.
_PICK_INTERVAL_AFTER_ALARM_S = 0.4
# A refinement waits for those of the cell's other nodes, for this share of its record's duration.
_LEADING_DELAY_SHARE = 1 / 16
_DELAY_SHARE = 1 / 2
_DELAY_S_MAX = 1.2
# A change is repeated in every summary for this long, so only the latest summary needs retransmission.
_REPETITION_S = 3.0
_REPETITION_AFTER_WARNING_S = SUMMARY_INTERVAL_S_MAX + 0.1
# What a change is worth to an associator, in new picks.
_AMPLITUDE_WEIGHT = 0.15
_POLL_WEIGHT = 30.0
# After a common boot, an associator's first answer does not yet show how slow its board is.
_SECOND_HEARTBEAT_DELAY_S = 7.0
_MEMBER_PICK_COUNT_MAX = 3
_POLL_SILENCE_S_MIN = 0.3
_POLL_SAMPLE_SIZE = 6
_SAMPLE_INTERVAL_S = 1.0


@dataclass(slots=True)
class _CellPick:
    report: PickReport
    record: bytes
    updated_time: float
    expiry_time: float
    signed_time: float = -math.inf
    published_time: float = math.inf
    """When a summary first contained `record`."""


def _rank_report(report: PickReport) -> tuple[float, float]:
    return report.duration_s, report.level


class Aggregator(RoleMachine):
    """Pick signatures are not checked here: the link proves the sender, and evidence is checked on use."""

    role = Role.AGGREGATOR

    def __init__(
        self,
        member: LocalMember,
        detector: FailureDetector,
        probes: ProbeScheduler,
        majority_monitor: MajorityMonitor,
        phase: PhaseTracker,
        events: EventTable,
        routes: Routes,
        activation: RoleActivation,
    ) -> None:
        super().__init__(activation)
        self._member = member
        self._clock = activation.clock
        self._detector = detector
        self._probes = probes
        self._majority_monitor = majority_monitor
        self._phase = phase
        self._routes = routes
        self._levels = LevelFilter(member, activation.clock, events)
        topology, (cell, _) = member.roster.topology, member.get_groups()
        self._members: list[int] = topology.cell_members[cell].tolist()
        self._cell = cell
        self._districts = topology.get_covering_districts(cell)
        self._picks: dict[int, dict[int, _CellPick]] = {member: {} for member in self._members}
        self._members_without_sensor: set[int] = set()
        self._late_members: set[int] = set()
        self._sent_offline_nodes: tuple[int, ...] = ()
        self._sent_late_nodes: tuple[int, ...] = ()
        self._start_time = activation.clock.monotonic
        self._poll_time = self._fragment_poll_time = self._urgent_time = -math.inf
        self._pacer = SummaryPacer(activation.clock, detector, phase)
        self._summary_timer = activation.create_timer(self._send_summary)
        self._widening = WideningMonitor(
            activation.create_timer,
            detector,
            probes,
            phase,
            self._levels.is_urgent,
            self._list_district_routes,
            self._summary_timer.start,
        )
        self._sample_timer = activation.create_timer(self._sample_members)
        self._heartbeat_timer = activation.create_timer(self._send_heartbeats)
        self._heartbeat_timer.start()

    def handle_heartbeat(self, sender: int, heartbeat: Heartbeat) -> None:
        if heartbeat.is_sensing:
            self._members_without_sensor.discard(sender)
        else:
            self._members_without_sensor.add(sender)
        if heartbeat.is_late:
            self._late_members.add(sender)
        else:
            self._late_members.discard(sender)
        self._report_liveness()

    def handle_pick_report(self, sender: int, report: PickReport) -> None:
        pick = report.pick
        if pick.node_index != sender:
            raise VerificationError(f"node {sender} reported a pick of node {pick.node_index}")
        if not self._clock.is_fresh(pick.arrival_time):
            self._member.counters["dropped.stale"] += 1
            return
        picks = self._picks[sender]
        previous = picks.get(pick.sequence)
        if previous is not None and _rank_report(previous.report) >= _rank_report(report):
            return
        has_risen = self._levels.has_urgent_rise(report, previous.report if previous else None)
        now, record = self._clock.monotonic, pack_report(report)
        if previous is None:
            expiry_time = now + self._clock.get_remaining_life_s(pick.arrival_time)
            picks[pick.sequence] = _CellPick(report, record, now, expiry_time)
        else:
            previous.report, previous.record, previous.updated_time = report, record, now
            previous.published_time = math.inf
        if len(picks) > _MEMBER_PICK_COUNT_MAX:
            del picks[next(iter(picks))]
        self._members_without_sensor.discard(sender)
        slowdown = self._detector.health.slowdown
        if is_early := previous is None or report.duration_s < _EARLY_UPDATE_S:
            self._urgent_time = now
        if has_risen and self._levels.is_cell_urgent(report, self._iterate_latest_reports()):
            self._pacer.add_weight(_AMPLITUDE_WEIGHT)
            self._urgent_time = now
            self._widening.record_level(compute_site_level(report))
            is_warned = self._phase.current is Phase.WARNED
            self._summary_timer.start_throttled(
                (_LEVEL_INTERVAL_S if is_warned else _PICK_INTERVAL_S) * slowdown
            )
        if previous is not None and self._phase.is_refinement(report):
            share = _LEADING_DELAY_SHARE if self._phase.is_leading(report) else _DELAY_SHARE
            self._summary_timer.start(min(_DELAY_S_MAX, share * max(1.0, report.duration_s) * slowdown))
            return
        self._phase.record_pick()
        self._pacer.add_weight(1.0 if previous is None else _AMPLITUDE_WEIGHT)
        interval_s = _PICK_INTERVAL_S if is_early else _AMPLITUDE_INTERVAL_S
        if self._phase.current is Phase.WARNED:
            can_wait = self._member.is_cell_dense and not self._levels.is_urgent(LEVEL_MAX)
            interval_s = _PICK_INTERVAL_AFTER_ALARM_S if can_wait else _PICK_INTERVAL_AFTER_WARNING_S
        self._summary_timer.start_throttled(interval_s * slowdown)

    def handle_poll(self, sender: int, poll: Poll) -> None:
        now, health = self._clock.monotonic, self._detector.health
        if poll.is_fragment:
            self._fragment_poll_time = now
        # One distant candidate with a wrong view must not make a whole district probe all its members.
        is_credible = self._detector.connectivity.is_newly_partitioned or not all(
            route.is_distant_candidate(sender) for route in self._list_district_routes()
        )
        if self._phase.current is Phase.WARNED and not is_credible:
            return
        if poll.is_degraded and is_credible and not health.is_congested:
            self._check_members(TIMEOUT_S_MIN / 2)
        elif not self._is_polled():
            self._sample_members()
        is_urgent = poll.is_degraded and is_credible and not self._is_polled()
        self._pacer.add_weight(_POLL_WEIGHT if is_urgent else _AMPLITUDE_WEIGHT)
        if (
            poll.is_majority_missing
            and is_credible
            and health.is_prompt
            and self._member.may_address_committee
        ):
            # This node's timeout then overlaps the detection.
            self._majority_monitor.request_results(2 * TIMEOUT_S_MIN)
        self._poll_time = now
        if self._sent_offline_nodes or self._sent_late_nodes or self._list_recent_picks():
            self._summary_timer.start_throttled(_PICK_INTERVAL_S)
        for route in self._list_district_routes() if self._phase.current is Phase.DETECTING else ():
            route.start_monitoring()

    def handle_results(self) -> None:
        self._widening.handle_results()
        overdue_count = sum(map(self._detector.is_overdue, self._detector.late_peers & self._picks.keys()))
        if self.activation.is_active and overdue_count >= (1 if self._member.is_network_small else 2):
            self._check_members(_POLL_SILENCE_S_MIN)

    def handle_suspects_changed(self) -> None:
        elapsed_s = self._clock.monotonic - self._sample_timer.last_run_time
        if self._phase.current is Phase.DETECTING and elapsed_s >= _SAMPLE_INTERVAL_S:
            # Failures during a quake may be the start of a partition.
            self._sample_timer.start()
        self._report_liveness()

    def discard_picks(self, cutoff_time: float) -> None:
        for picks in self._picks.values():
            for pick in picks.values():
                if pick.updated_time < cutoff_time:
                    pick.expiry_time = -math.inf

    def inherit_state(self, previous: Self) -> None:
        self._picks |= {member: previous._picks[member] for member in previous._picks.keys() & self._members}
        self._members_without_sensor = previous._members_without_sensor
        self._late_members = previous._late_members

    def _iterate_latest_reports(self) -> Iterator[PickReport]:
        return (next(reversed(picks.values())).report for picks in self._picks.values() if picks)

    def _list_district_routes(self) -> list[Route]:
        districts = sorted(self._districts)
        if self._clock.monotonic - self._fragment_poll_time < PICK_AGE_S_MAX:
            topology = self._member.roster.topology
            districts += topology.find_fragment_districts(self._cell)
        return [self._routes.get_district_route(district) for district in dict.fromkeys(districts)]

    def _report_liveness(self) -> None:
        if (
            self._list_offline_nodes() != self._sent_offline_nodes
            or self._find_late_nodes() != self._sent_late_nodes
        ):
            self._summary_timer.start_throttled(_PICK_INTERVAL_S)

    def _is_polled(self) -> bool:
        return self._clock.monotonic - self._poll_time < TIMEOUT_S_MIN

    def _sample_members(self) -> None:
        """Only a widespread failure can hide a quake, and a sample is enough to notice one."""
        if self._detector.connectivity.is_newly_partitioned:
            self._check_members(_POLL_SILENCE_S_MIN)
        else:
            unsuspected = list(filterfalse(self._detector.is_suspected, self._members))
            self._probes.request_sample(unsuspected, _POLL_SAMPLE_SIZE, _POLL_SILENCE_S_MIN)

    def _check_members(self, silence_s_min: float) -> None:
        detector, probes = self._detector, self._probes
        silent = [member for member in self._members if detector.get_silence_s(member) >= silence_s_min]
        probes.request_results(filterfalse(detector.is_suspected, silent), silence_s_min, is_bulk=True)
        suspects = list(filter(detector.is_suspected, silent))
        if all(detector.get_result_age_s(suspect) >= SUSPECT_PROBE_INTERVAL_S for suspect in suspects):
            probes.request_sample(suspects, _POLL_SAMPLE_SIZE, SUSPECT_PROBE_INTERVAL_S)

    def _send_heartbeats(self) -> None:
        if delay_s := min(route.get_heartbeat_delay_s() for route in self._list_district_routes()):
            self._heartbeat_timer.start(delay_s)
            return
        age_s = self._clock.monotonic - self._start_time
        interval_s = _SECOND_HEARTBEAT_DELAY_S if age_s < TIMEOUT_S_MIN else HEARTBEAT_INTERVAL_S
        self._heartbeat_timer.start(self.activation.add_jitter(interval_s))
        if age_s < IDLE_TIMEOUT_S / 2:
            self._sample_members()
        else:
            self._check_members(IDLE_TIMEOUT_S)
        for route in self._list_district_routes():
            route.send_heartbeat()
        if self._sent_offline_nodes or self._sent_late_nodes:
            self._summary_timer.start()

    def _list_offline_nodes(self) -> tuple[int, ...]:
        offline = self._picks.keys() & self._detector.suspects | self._members_without_sensor
        return tuple(filter(offline.__contains__, self._members)) if offline else ()

    def _find_late_nodes(self) -> tuple[int, ...]:
        if not self._late_members:
            return ()
        return tuple(sorted(self._late_members.intersection(self._members) - self._detector.suspects))

    def _list_recent_picks(self) -> list[_CellPick]:
        picks = [pick for member_picks in self._picks.values() for pick in member_picks.values()]
        now = self._clock.monotonic
        repetition_s = _REPETITION_AFTER_WARNING_S if self._phase.current is Phase.WARNED else _REPETITION_S
        cutoff = -math.inf if self._is_polled() else now - repetition_s
        recent = [
            pick
            for pick in picks
            if pick.published_time >= cutoff
            and pick.expiry_time > now
            # After a forward step of the clocks, the time in an old record can decode as a fresh one.
            and self._clock.is_fresh(pick.report.pick.arrival_time)
        ]
        # In the datagram, two offline or late nodes take no more space than one observation.
        listed_count = len(self._list_offline_nodes()) + len(self._find_late_nodes())
        count_max = OBSERVATION_COUNT_MAX - math.ceil(listed_count / 2)
        return sorted(recent, key=lambda pick: pick.updated_time)[-count_max:]

    def _send_summary(self) -> None:
        recent, offline_nodes = self._list_recent_picks(), self._list_offline_nodes()
        self._pacer.add_weight(len(set(offline_nodes).symmetric_difference(self._sent_offline_nodes)))
        late_nodes = self._find_late_nodes()
        if (offline_nodes, late_nodes) != (self._sent_offline_nodes, self._sent_late_nodes):
            self._urgent_time = self._clock.monotonic
        self._sent_offline_nodes, self._sent_late_nodes = offline_nodes, late_nodes
        now = self._clock.monotonic
        for pick in recent:
            pick.published_time = min(pick.published_time, now)
        records = b"".join(pick.record for pick in recent)
        summary = Summary(
            self._clock.wall_ms, records, self._select_signed_picks(recent), offline_nodes, late_nodes
        )
        lifetime_s = min((pick.expiry_time - now for pick in recent), default=PICK_AGE_S_MAX)
        # The later updates of a noise pick would otherwise double its traffic.
        is_recent = (
            now - max(self._urgent_time, self._poll_time)
            < _REPETITION_AFTER_WARNING_S * self._detector.health.slowdown
        )
        needs_ack = (
            is_recent or 2 * len(offline_nodes) >= len(self._members) or not self._member.is_cell_dense
        )
        for route in self._list_district_routes():
            route.publish(Summary, summary, lifetime_s, pacer=self._pacer, needs_ack=needs_ack)
            route.recheck_suspects()

    def _select_signed_picks(self, picks: list[_CellPick]) -> tuple[Pick, ...]:
        """Return the least recently sent picks, one per site first, so that summaries add up to a quorum."""
        site_indexes = self._member.roster.stations.site_index
        first_of_site: dict[int, _CellPick] = {}
        others = []
        for pick in sorted(picks, key=lambda pick: pick.signed_time):
            if first_of_site.setdefault(site_indexes.item(pick.report.pick.node_index), pick) is not pick:
                others.append(pick)
        # Where many cells pick, one or two from each are enough.
        is_dense = len(picks) > 2 * SIGNED_PICK_COUNT_MAX and not self._member.is_network_small
        count = SIGNED_PICK_COUNT_MAX
        if not self._is_polled():
            count = 1 if self._phase.current is Phase.WARNED else 2 if is_dense else count
        selected = [*first_of_site.values(), *others][:count]
        for pick in selected:
            pick.signed_time = self._clock.monotonic
        return tuple(pick.report.pick for pick in selected)
