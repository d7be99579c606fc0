"""Reduces the amplitude updates that an associator holds to one peak for each node and quake. No I/O."""

import math
from collections.abc import Iterable
from dataclasses import dataclass, field

import numpy as np
from cachetools import FIFOCache

from quakemesh.node.save_schedule import STRONG_ACCELERATION_M_S2
from quakemesh.protocol.alerts import Alert
from quakemesh.protocol.observations import split_records, unpack_observation
from quakemesh.protocol.peak_reports import PEAK_ROW, PeakReport, PeakState
from quakemesh.protocol.topology import DISTRICT_SIZE_MAX
from quakemesh.seismology.picking.amplitude import CODA_RATIO, DECAY_UPDATE_DURATIONS_S, UPDATE_DURATIONS_S
from quakemesh.seismology.types import Observation, Solution

COLLECTION_S = 90.0
"""A quake's picks are collected for this long after its origin."""

_QUAKE_COUNT_MAX = 8
_ORIGIN_ERROR_S = 2.0
_UPDATE_DELAY_S_MAX = 2.5
"""An aggregator holds an update for up to 1.2 s."""
_SHAKING_M_S2_MIN = 0.1
"""After weaker shaking, or a decay to below `STRONG_ACCELERATION_M_S2`, the picker may stop its updates."""
_DECAY_RATIO = 0.7
_SCHEDULED_DURATIONS_S = (UPDATE_DURATIONS_S[-1], *DECAY_UPDATE_DURATIONS_S)


@dataclass(slots=True)
class _NodePeak:
    """`schedule` is the latest update of the first pick of the shaking, which reports the decay."""

    peak: float
    end_time: float
    schedule: Observation

    def compute_state(self, now: float) -> PeakState:
        latest = self.schedule
        decayed_m_s2 = min(STRONG_ACCELERATION_M_S2, _DECAY_RATIO * latest.peak_amplitude)
        is_coda = latest.duration_s > UPDATE_DURATIONS_S[-1] and (
            latest.recent_amplitude < max(_SHAKING_M_S2_MIN, decayed_m_s2, CODA_RATIO * latest.peak_amplitude)
        )
        due_times = (latest.arrival_time + duration_s for duration_s in _SCHEDULED_DURATIONS_S)
        if is_coda or (due_time := next((time for time in due_times if time > self.end_time), None)) is None:
            return PeakState.ENDED
        return PeakState.OVERDUE if now > due_time + _UPDATE_DELAY_S_MAX else PeakState.ONGOING


@dataclass
class _Quake:
    solution: Solution
    start_time: float
    nodes: dict[int, _NodePeak] = field(default_factory=dict)
    """Emptied at the end of the collection."""
    report: PeakReport | None = None
    is_delivered: bool = True
    has_ongoing_node: bool = False

    def add_observation(self, observation: Observation) -> None:
        end_time = observation.arrival_time + observation.duration_s
        is_own = observation.arrival_time >= self.start_time
        if (node := self.nodes.get(observation.node_index)) is None:
            if is_own and len(self.nodes) < DISTRICT_SIZE_MAX:
                self.nodes[observation.node_index] = _NodePeak(
                    observation.peak_amplitude, end_time, observation
                )
            return
        node.peak = max(node.peak, observation.peak_amplitude * is_own)
        node.end_time = max(node.end_time, end_time)
        # Of two picks, only the one that reports the decay has updates at these times without a growth.
        is_scheduled = observation.duration_s in DECAY_UPDATE_DURATIONS_S and end_time == node.end_time
        rank, known_rank = ((-item.arrival_time, item.duration_s) for item in (observation, node.schedule))
        if is_scheduled or (is_own and rank > known_rank):
            node.schedule = observation


class DistrictPeaks:
    def __init__(self) -> None:
        self._quakes: FIFOCache[str, _Quake] = FIFOCache(_QUAKE_COUNT_MAX)
        self._known_tables: set[bytes] = set()

    def add_alert(self, warning_id: str, alert: Alert) -> None:
        if (quake := self._quakes.get(warning_id)) is not None:
            quake.solution = alert.solution
        elif not alert.drill:
            self._quakes[warning_id] = _Quake(alert.solution, alert.solution.origin_time - _ORIGIN_ERROR_S)
            self._known_tables = set()

    def is_idle(self, now: float) -> bool:
        return all(
            item.is_delivered and not item.nodes and not _is_collecting(item, now)
            for item in self._quakes.values()
        )

    def add_records(self, tables: Iterable[bytes], now: float) -> None:
        """Each of `tables` has the packed observations of one aggregator."""
        previous_tables, self._known_tables = self._known_tables, set(tables)
        changed = {record for data in self._known_tables - previous_tables for record in split_records(data)}
        for data in previous_tables:
            changed.difference_update(split_records(data))
        observations = [unpack_observation(record, round(1000 * now)) for record in changed]
        observations.sort(key=lambda item: (item.arrival_time + item.duration_s, item.arrival_time))
        for warning_id, quake in self._quakes.items():
            if not _is_collecting(quake, now):
                quake.nodes = {}
                continue
            end_time = self._find_end_time(quake)
            for observation in observations:
                if observation.arrival_time + observation.duration_s < end_time:
                    quake.add_observation(observation)
            if quake.nodes and (observations or quake.has_ongoing_node):
                self._update_report(warning_id, quake, now, end_time)

    def list_due_reports(self) -> list[PeakReport]:
        return [item.report for item in self._quakes.values() if item.report and not item.is_delivered]

    def mark_delivered(self, report: PeakReport) -> None:
        if (quake := self._quakes.get(report.event_id)) is not None and quake.report is report:
            quake.is_delivered = True

    def _find_end_time(self, quake: _Quake) -> float:
        """The shaking of a larger quake does not belong to its foreshock."""
        later = (
            item for item in self._quakes.values() if item.start_time > quake.start_time + _ORIGIN_ERROR_S
        )
        larger = (item.solution for item in later if item.solution.magnitude > quake.solution.magnitude)
        return min((solution.origin_time for solution in larger), default=math.inf)

    @staticmethod
    def _update_report(warning_id: str, quake: _Quake, now: float, end_time: float) -> None:
        rows, quake.has_ongoing_node = [], False
        for index, node in quake.nodes.items():
            if (state := node.compute_state(min(now, end_time))) is PeakState.ONGOING and now > end_time:
                state = PeakState.ENDED
            quake.has_ongoing_node |= state is PeakState.ONGOING
            rows.append((index, node.peak, node.end_time - quake.start_time, state))
        data = np.array(rows, PEAK_ROW).tobytes()
        if quake.report is None or data != quake.report.rows:
            quake.report, quake.is_delivered = PeakReport(warning_id, quake.start_time, now, data), False


def _is_collecting(quake: _Quake, now: float) -> bool:
    return abs(now - quake.start_time) < COLLECTION_S
