"""The part that every sensor node runs: it signs picks and sends them to the cell's aggregators."""

from collections.abc import Callable
from dataclasses import dataclass

import msgspec
from cachetools import FIFOCache

from quakemesh.mesh.clock import Clock
from quakemesh.mesh.dissemination.event_table import EventTable
from quakemesh.mesh.liveness.local_health import LocalHealth
from quakemesh.mesh.local_member import LocalMember
from quakemesh.mesh.phase import Phase, PhaseTracker
from quakemesh.mesh.roles.level_filter import LevelFilter
from quakemesh.mesh.roles.routing import Routes
from quakemesh.protocol.copy_cells import find_copy_cell
from quakemesh.protocol.messages import PickReport
from quakemesh.protocol.observations import round_level
from quakemesh.protocol.picks import Pick, sign_pick
from quakemesh.seismology.alarm_score import compute_site_level
from quakemesh.seismology.picking.amplitude import DECAY_UPDATE_DURATIONS_S, UPDATE_DURATIONS_S
from quakemesh.seismology.types import AmplitudeUpdate, Trigger

_OPEN_PICK_COUNT_MAX = 4
_WARNING_AGE_S_MAX = 4.0
_URGENT_RISE_RATIO = 1.4
_REQUIRED_AGGREGATOR_COUNT = 2
# After a warning, a dense cell reports durations with these whole seconds only for its leading picks.
_OPTIONAL_WHOLE_SECONDS = (0, 2, 4, 5)
_DUE_DURATIONS_S = (UPDATE_DURATIONS_S[-1], *DECAY_UPDATE_DURATIONS_S)
_MAPPED_PEAK_M_S2_MIN = 0.1
"""After such shaking, the rescuers' map lists a node as silent if an update at those durations is missing."""


@dataclass(slots=True)
class _OpenPick:
    report: PickReport
    created_time: float
    duration_s: float = 0.0
    urgent_report: PickReport | None = None


class Reporter:
    def __init__(
        self,
        member: LocalMember,
        clock: Clock,
        health: LocalHealth,
        phase: PhaseTracker,
        events: EventTable,
        routes: Routes,
    ) -> None:
        self._member = member
        self._clock = clock
        self._health = health
        self._phase = phase
        self._routes = routes
        self._levels = LevelFilter(member, clock, events)
        # Keyed by the picker's arrival time, which lacks the clock correction.
        self._open_picks: FIFOCache[float, _OpenPick] = FIFOCache(_OPEN_PICK_COUNT_MAX)
        self.is_level_urgent = self._levels.is_urgent
        self.on_urgent_level: Callable[[float], None] = lambda level: None

    def report_trigger(self, trigger: Trigger, sequence: int, is_host_time: bool) -> Pick:
        arrival_time = trigger.arrival_time + (self._clock.correction_s if is_host_time else 0.0)
        corrected = msgspec.structs.replace(trigger, arrival_time=arrival_time)
        pick = sign_pick(self._member.key, self._member.node_index, sequence, corrected)
        self.report_pick(pick, trigger, self._clock.monotonic)
        return pick

    def report_pick(
        self, pick: Pick, trigger: Trigger, created_time: float, update: AmplitudeUpdate | None = None
    ) -> None:
        report = PickReport(pick, pick.peak_amplitude, trigger.frequency_hz, phase_hint=trigger.phase_hint)
        self._open_picks[trigger.arrival_time] = _OpenPick(report, created_time)
        if update is None:
            self._send_report(report, needs_ack=True)
        else:
            self.report_amplitude(update)
        self._publish_copy(report)

    def report_amplitude(self, update: AmplitudeUpdate) -> None:
        if (open_pick := self._open_picks.get(update.arrival_time)) is None:
            return
        measurements = (
            update.peak_amplitude,
            update.frequency_hz,
            update.duration_s,
            update.recent_amplitude,
        )
        report = PickReport(
            open_pick.report.pick, *measurements, open_pick.report.phase_hint, round_level(update.level)
        )
        is_repeated, open_pick.duration_s = update.duration_s == open_pick.duration_s, update.duration_s
        is_urgent = self._levels.has_urgent_rise(report, open_pick.urgent_report, _URGENT_RISE_RATIO)
        if is_repeated and not is_urgent:
            return
        if is_urgent:
            open_pick.urgent_report = report
            self.on_urgent_level(compute_site_level(report))
        is_due = not is_repeated and report.duration_s in _DUE_DURATIONS_S
        is_due &= report.peak_amplitude >= _MAPPED_PEAK_M_S2_MIN
        if not is_repeated and not self._phase.is_refinement(report):
            # The acknowledgement detects aggregators that failed after the pick.
            self._send_report(report, needs_ack=not self._health.is_congested)
        elif is_due and report.duration_s in DECAY_UPDATE_DURATIONS_S:
            self._publish_due_update(report)
        elif is_urgent or is_due or not self._member.is_cell_dense or self._phase.is_leading(report):
            self._send_report(report, needs_ack=False)
        elif int(report.duration_s) not in _OPTIONAL_WHOLE_SECONDS:
            # If one of these aggregators has failed, the adjacent cells record the same shaking.
            self._send_report(report, needs_ack=False, replica_count=_REQUIRED_AGGREGATOR_COUNT)

    def resend_reports(self) -> None:
        """Send the fresh picks to the aggregators of a new roster version."""
        for open_pick in self._open_picks.values():
            self._send_report(open_pick.report, needs_ack=True)

    def discard_picks(self, cutoff_time: float) -> None:
        for key, open_pick in list(self._open_picks.items()):
            if open_pick.created_time < cutoff_time:
                del self._open_picks[key]

    def _publish_copy(self, report: PickReport) -> None:
        """The aggregators of another cell only store it."""
        member, pick = self._member, report.pick
        if member.cell is None or member.is_revoked or not self._clock.is_fresh(pick.arrival_time):
            return
        if (cell := find_copy_cell(member.roster, member.cell)) is not None:
            lifetime_s = self._clock.get_remaining_life_s(pick.arrival_time)
            self._routes.get_cell_route(cell).publish(pick.sequence, report, lifetime_s)

    def _publish_due_update(self, report: PickReport) -> None:
        """The acknowledgement detects aggregators that the S wave has destroyed."""
        cell = self._member.cell
        if (
            cell is not None
            and not self._member.is_revoked
            and self._clock.is_fresh(report.pick.arrival_time)
        ):
            # It replaces the publication of the pick, which must still reach aggregators that return later.
            lifetime_s = self._clock.get_remaining_life_s(report.pick.arrival_time)
            self._routes.get_cell_route(cell).publish(report.pick.sequence, report, lifetime_s)

    def _send_report(self, report: PickReport, needs_ack: bool, replica_count: int | None = None) -> None:
        pick = report.pick
        if (
            self._member.cell is None
            or self._member.is_revoked
            or not self._clock.is_fresh(pick.arrival_time)
        ):
            return
        route = self._routes.get_cell_route(self._member.cell)
        if self._member.is_cell_dense and self._phase.current is Phase.WARNED:
            # Most nodes pick just after all their aggregators have warned them.
            needs_ack = needs_ack and not route.have_replicas_sent(_WARNING_AGE_S_MAX)
        if needs_ack or route.is_searching:
            self._phase.record_pick()
            route.publish(pick.sequence, report, self._clock.get_remaining_life_s(pick.arrival_time))
            route.recheck_suspects()
        else:
            route.send_latest(pick.sequence, report, replica_count)
        # A dense cell's nodes all pick at once, and their pings would double the aggregators' load. There,
        # the acknowledged updates are enough to detect a failure.
        if not report.duration_s and not self._member.is_cell_dense:
            route.start_monitoring()
