"""Reduces an associator's amplitude updates to each node's gapless records of each quake. No I/O."""

import math
from collections.abc import Iterable
from dataclasses import dataclass, field

import numpy as np
from cachetools import FIFOCache
from msgspec.structs import replace

from quakemesh.protocol.alerts import Alert
from quakemesh.protocol.observations import split_records, unpack_observation
from quakemesh.protocol.peak_reports import (
    NODE_ROW_COUNT_MAX,
    PEAK_ROW,
    PeakReport,
    PeakState,
    shows_coda,
    shows_stalled_sensor,
)
from quakemesh.protocol.topology import DISTRICT_SIZE_MAX
from quakemesh.protocol.waveforms import GAP_S_MAX
from quakemesh.seismology.picking.amplitude import DECAY_UPDATE_DURATIONS_S, UPDATE_DURATIONS_S
from quakemesh.seismology.types import Observation, Solution

COLLECTION_S = 90.0
"""A quake's picks are collected for this long after its origin."""

_QUAKE_COUNT_MAX = 8
_ORIGIN_ERROR_S = 2.0
_UPDATE_DELAY_S_MAX = 2.5
"""An aggregator holds an update for up to 1.2 s."""
_SCHEDULED_DURATIONS_S = (UPDATE_DURATIONS_S[-1], *DECAY_UPDATE_DURATIONS_S)
_LOG_ENTRY_ROW_COUNT_MAX = 160
"""Such an entry fits the smallest batch of an upload."""


@dataclass(slots=True)
class _NodePeak:
    """`schedule` is the latest update of the first pick of the shaking, which reports the decay."""

    peak: float
    start_time: float
    end_time: float
    schedule: Observation

    def compute_state(self, now: float) -> PeakState:
        due_times = (self.schedule.arrival_time + duration_s for duration_s in _SCHEDULED_DURATIONS_S)
        due_time = next((time for time in due_times if time > self.end_time), None)
        if due_time is None or shows_coda(self.schedule):
            return PeakState.ENDED
        return PeakState.OVERDUE if now > due_time + _UPDATE_DELAY_S_MAX else PeakState.ONGOING

    def is_continuous_with(self, start_time: float, end_time: float) -> bool:
        return start_time <= self.end_time + GAP_S_MAX and self.start_time <= end_time + GAP_S_MAX

    def add_observation(self, observation: Observation, is_own: bool) -> None:
        """Unless `is_own`, it is of an earlier quake's pick, which only extends the record."""
        end_time = observation.arrival_time + observation.duration_s
        if is_own:
            self.peak = max(self.peak, observation.peak_amplitude)
            self.start_time = min(self.start_time, observation.arrival_time)
        self.end_time = max(self.end_time, end_time)
        # Of two picks, only the one that reports the decay has updates at these times without a growth.
        is_scheduled = observation.duration_s in DECAY_UPDATE_DURATIONS_S and end_time == self.end_time
        rank, known_rank = ((-item.arrival_time, item.duration_s) for item in (observation, self.schedule))
        if is_scheduled or (is_own and rank > known_rank):
            self.schedule = observation


@dataclass
class _Quake:
    solution: Solution
    start_time: float
    nodes: dict[int, list[_NodePeak]] = field(default_factory=dict)
    """Each node's records, in the order of time. Emptied at the end of the collection."""
    report: PeakReport | None = None
    is_delivered: bool = True
    has_ongoing_node: bool = False

    def add_observation(self, observation: Observation) -> None:
        """An update covers all the time since its pick, even if the earlier updates were lost."""
        start_time, end_time = observation.arrival_time, observation.arrival_time + observation.duration_s
        is_own, records = start_time >= self.start_time, self.nodes.get(observation.node_index, [])
        if joined := [item for item in records if item.is_continuous_with(start_time, end_time)]:
            first = joined[0]
            for item in joined[1:]:
                first.peak, first.end_time = max(first.peak, item.peak), item.end_time
                records.remove(item)
            first.add_observation(observation, is_own)
        elif is_own and (records or len(self.nodes) < DISTRICT_SIZE_MAX):
            records.append(_NodePeak(observation.peak_amplitude, start_time, end_time, observation))
            records.sort(key=lambda item: item.start_time)
            if len(records) > NODE_ROW_COUNT_MAX:
                records.remove(min(records, key=lambda item: item.peak))
            self.nodes[observation.node_index] = records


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

    def add_records(self, tables: Iterable[bytes], now: float) -> list[PeakReport]:
        """Each of `tables` has the packed observations of one aggregator. Return the rows that changed."""
        previous_tables, self._known_tables = self._known_tables, set(tables)
        changed = {record for data in self._known_tables - previous_tables for record in split_records(data)}
        for data in previous_tables:
            changed.difference_update(split_records(data))
        observations = [unpack_observation(record, round(1000 * now)) for record in changed]
        observations = [item for item in observations if not shows_stalled_sensor(item)]
        changes: list[PeakReport] = []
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
                previous = quake.report
                self._update_report(warning_id, quake, now, end_time)
                if quake.report is not None and quake.report is not previous:
                    changes += _split_changes(quake.report, previous)
        return changes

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
        for index, records in quake.nodes.items():
            for record in records:
                if (
                    state := record.compute_state(min(now, end_time))
                ) is PeakState.ONGOING and now > end_time:
                    state = PeakState.ENDED
                quake.has_ongoing_node |= state is PeakState.ONGOING
                interval_s = record.start_time - quake.start_time, record.end_time - quake.start_time
                rows.append((index, record.peak, *interval_s, state))
        data = np.array(rows, PEAK_ROW).tobytes()
        if quake.report is None or data != quake.report.rows:
            quake.report, quake.is_delivered = PeakReport(warning_id, quake.start_time, now, data), False


def _split_changes(report: PeakReport, previous: PeakReport | None) -> list[PeakReport]:
    """Return the rows of `report` that `previous` lacks, as entries for the log."""
    known = set(previous.unpack_rows().tolist() if previous else ())
    rows = np.array([row for row in report.unpack_rows().tolist() if row not in known], PEAK_ROW)
    offsets = range(0, len(rows), _LOG_ENTRY_ROW_COUNT_MAX)
    return [replace(report, rows=rows[offset:][:_LOG_ENTRY_ROW_COUNT_MAX].tobytes()) for offset in offsets]


def _is_collecting(quake: _Quake, now: float) -> bool:
    return abs(now - quake.start_time) < COLLECTION_S
