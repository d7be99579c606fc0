"""The part that every sensor node runs: it signs picks and sends them to the cell's aggregators."""

import msgspec
from cachetools import FIFOCache

from quakemesh.mesh.context import Context
from quakemesh.mesh.routing import Routes
from quakemesh.protocol.messages import PickReport
from quakemesh.protocol.picks import Pick, sign_pick
from quakemesh.seismology.types import AmplitudeUpdate, Trigger

_OPEN_PICK_COUNT_MAX = 4
_WARNING_DELAY_S = 1.5


class Reporter:
    def __init__(self, context: Context, routes: Routes) -> None:
        self._context = context
        self._routes = routes
        # Keyed by the picker's arrival time, which lacks the clock correction.
        self._open_picks: FIFOCache[float, Pick] = FIFOCache(_OPEN_PICK_COUNT_MAX)

    def report_trigger(self, trigger: Trigger, sequence: int) -> Pick:
        context = self._context
        arrival_time = trigger.arrival_time + context.clock.correction_s
        corrected = msgspec.structs.replace(trigger, arrival_time=arrival_time)
        pick = sign_pick(context.key, context.node_index, sequence, corrected)
        self._open_picks[trigger.arrival_time] = pick
        self._send_report(PickReport(pick, pick.peak_amplitude, trigger.frequency_hz), needs_ack=True)
        if context.cell is not None and context.clock.is_fresh(arrival_time):
            self._routes.get_cell_route(context.cell).start_monitoring()
        return pick

    def report_amplitude(self, update: AmplitudeUpdate) -> None:
        if (pick := self._open_picks.get(update.arrival_time)) is not None:
            report = PickReport(
                pick, update.peak_amplitude, update.frequency_hz, update.duration_s, update.recent_amplitude
            )
            # If no warning has come, a later update detects aggregators that failed after the pick.
            is_overdue = update.duration_s >= _WARNING_DELAY_S and not self._context.has_warned
            self._send_report(report, needs_ack=is_overdue)

    def _send_report(self, report: PickReport, needs_ack: bool) -> None:
        context, pick = self._context, report.pick
        if context.cell is None or not context.clock.is_fresh(pick.arrival_time):
            return
        route = self._routes.get_cell_route(context.cell)
        if needs_ack or route.is_searching:
            context.is_urgent.set()
            route.publish(pick.sequence, report, context.clock.get_remaining_life_s(pick.arrival_time))
            route.probe_suspects()
        else:
            route.send(report)
