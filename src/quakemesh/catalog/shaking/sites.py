"""Merges the peak reports, the stored picks and the recordings into one peak for each site.

Only a record that covers the S wave is a measurement. Any other is a lower bound.
"""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import Self

import numpy as np
import sqlalchemy as sa

from quakemesh.catalog.decision_store import select_event_roster
from quakemesh.catalog.events import Event
from quakemesh.catalog.node_store import select_faulty_nodes, select_online_contacts
from quakemesh.catalog.pick_store import select_last_updates
from quakemesh.catalog.recording_store import select_interval_peaks
from quakemesh.catalog.roster_archive import merge_stations, select_quarantined_nodes
from quakemesh.catalog.shaking.peak_records import (
    PEAK_RECORD,
    PeakRecords,
    convert_updates,
    merge_records,
    select_peak_reports,
    unpack_records,
)
from quakemesh.protocol.peak_reports import PeakReport, PeakState
from quakemesh.protocol.roster import Roster
from quakemesh.seismology.geometry import compute_distance_km
from quakemesh.seismology.ground_motion import (
    P_VERTICAL_SOIL,
    S_HORIZONTAL_SOIL,
    S_VELOCITY_KM_S,
    compute_peak_acceleration,
)
from quakemesh.seismology.picking.amplitude import DECAY_UPDATE_DURATIONS_S, UPDATE_DURATIONS_S
from quakemesh.seismology.tracking.separation import compute_rupture_s
from quakemesh.seismology.types import BoolArray, FloatArray, IndexArray, Observation, Solution, StationTable

_S_TIME_ERROR_S = 1.0
_ONSET_ERROR_S, _TRAVEL_TIME_ERROR = 2.0, 0.1
"""A record that begins later after the predicted S wave has missed its onset."""
_S_RISE_S_MIN, _RISE_PER_RUPTURE = 1.5, 1 / 3
_WEAK_PEAK_M_S2_MAX = 0.1
"""Weaker shaking can sink into the noise, which ends its updates without a last one."""
_UPDATE_INTERVAL_S_MAX = float(max(np.diff(DECAY_UPDATE_DURATIONS_S))) + 1.0
_UPDATE_DELAY_S_MAX = 4.0
_REPORT_DELAY_S_MAX = 20.0
"""A district whose associators have not reported for this long has lost them."""
_UPLOAD_DELAY_S, _UPLOAD_DELAY_S_PER_NODE = 30.0, 0.004
"""A working node uploads its measurements within this time after its last update was due."""


@dataclass(frozen=True)
class SitePeaks:
    """One row for each site that has a peak or is silent. Each is that of one of its nodes, in m/s²."""

    node_index: IndexArray
    latitude: FloatArray
    longitude: FloatArray
    peak: FloatArray
    """0 without a record."""
    is_measured: BoolArray
    """Otherwise the record may lack the strongest shaking. A P wave alone is scaled to the S wave."""
    silence_time: FloatArray
    """When a site was last heard, if that was before the end of the shaking. Otherwise NaN."""
    is_responsive: BoolArray
    """It is not silent, and was not already offline before the quake."""
    is_cut_off: BoolArray
    """Its record covers the S wave, but not the end of the shaking. A long rupture can peak later."""

    def select_rows(self, rows: IndexArray | BoolArray) -> Self:
        return type(self)(**{name: column[rows] for name, column in vars(self).items()})


@dataclass(frozen=True)
class NodeUploads:
    """What the nodes themselves have sent to the catalog."""

    contact_times_ms: Mapping[int, int] = field(default_factory=dict)
    """The last contact of each node that was online at the origin, or later."""
    recordings: PeakRecords = field(default_factory=lambda: np.zeros(0, PEAK_RECORD))
    """A complete one has the state `ENDED`."""
    select_updates: Callable[[float, float, list[int]], list[Observation]] = lambda *_: []
    """Returns the last update of each pick between two times, for the given node indexes."""


def select_site_peaks(
    connection: sa.Connection, roster: Roster, event: Event, now: float, reads_contacts: bool = True
) -> SitePeaks:
    """A node that has moved counts where it was during `event`. A quarantine applies to earlier peaks too.

    Without `reads_contacts`, which doubles the time in a city, only the peaks are valid.
    """
    event_roster, origin_time = select_event_roster(connection, event, roster), event.solution.origin_time
    stations, event_ids = merge_stations(event_roster, roster), (event.event_id, *event.linked_event_ids)
    uploads = NodeUploads(
        select_online_contacts(connection, origin_time) if reads_contacts else {},
        np.array(select_interval_peaks(connection, event), PEAK_RECORD),
        partial(select_last_updates, connection),
    )
    reports = select_peak_reports(connection, event_ids)
    peaks = merge_reports(event_roster, stations, event.solution, reports, uploads, now)
    excluded = [*event_roster.quarantined_indexes.tolist(), *roster.quarantined_indexes.tolist()]
    excluded += select_quarantined_nodes(event_roster, roster, set(np.flatnonzero(peaks.peak).tolist()))
    excluded += select_faulty_nodes(connection, origin_time)
    excluded = [index for index in excluded if index < len(peaks.peak)]
    peaks.peak[excluded], peaks.is_measured[excluded] = 0.0, False
    return reduce_to_sites(peaks, stations)


class _NodeRecords:
    """Compares records with the S wave that `solution` predicts at each node."""

    def __init__(self, stations: StationTable, solution: Solution, report_times: FloatArray) -> None:
        distances_km = compute_distance_km(
            solution.latitude, solution.longitude, stations.latitude, stations.longitude
        )
        travel_times_s = np.hypot(distances_km, solution.depth_km) / S_VELOCITY_KM_S
        self.s_times = solution.origin_time + travel_times_s
        self.onset_times_max = self.s_times + _ONSET_ERROR_S + _TRAVEL_TIME_ERROR * travel_times_s
        rise_s = max(_S_RISE_S_MIN, _RISE_PER_RUPTURE * compute_rupture_s(solution.magnitude))
        self._peak_times, self._report_times = self.s_times + rise_s, report_times
        s_peaks, p_peaks = (
            compute_peak_acceleration(relation, solution.magnitude, distances_km, solution.depth_km)
            for relation in (S_HORIZONTAL_SOIL, P_VERTICAL_SOIL)
        )
        self._s_ratios = s_peaks / p_peaks

    def covers_s_wave(self, records: PeakRecords) -> BoolArray:
        nodes = records["node_index"]
        has_ended = records["state"] == PeakState.ENDED
        end_times_min = np.where(has_ended, self.s_times[nodes] + _S_TIME_ERROR_S, self._peak_times[nodes])
        return np.asarray(self.has_onset(records) & (records["end_time"] > end_times_min))

    def judge_updates(self, records: PeakRecords) -> tuple[FloatArray, BoolArray, BoolArray]:
        """Return when each node's updates of the quake stopped, whether early, and whether they measured it.

        `records` are a result of `merge_records`.
        """
        records = records.compress(self.has_onset(records))
        records = records.compress(np.diff(records["node_index"], append=-1) != 0)  # Each node's last one.
        nodes, has_s_wave = records["node_index"], self.covers_s_wave(records)
        end_times = np.full(len(self.s_times), -np.inf)
        end_times[nodes] = records["end_time"]
        is_overdue = (
            self._report_times[nodes] > self.compute_due_times(end_times)[nodes] + _UPDATE_DELAY_S_MAX
        )
        is_overdue |= records["state"] == PeakState.OVERDUE
        may_stop = (records["state"] == PeakState.ENDED) | (records["peak"] < _WEAK_PEAK_M_S2_MAX)
        is_lost, is_measured = np.zeros((2, len(end_times)), bool)
        is_lost[nodes] = is_overdue & ~(has_s_wave & may_stop)
        is_measured[nodes] = has_s_wave
        return end_times, is_lost, is_measured

    def compute_due_times(self, end_times: FloatArray) -> FloatArray:
        """A P wave's coda can end before the S wave, whose first update is then due."""
        return np.asarray(np.maximum(end_times, self.s_times) + _UPDATE_INTERVAL_S_MAX)

    def compute_peaks(self, records: PeakRecords, is_measured: BoolArray) -> FloatArray:
        nodes, peaks = records["node_index"], np.zeros(len(self.s_times))
        is_p_wave = ~is_measured[nodes] & (records["end_time"] < self.s_times[nodes])
        np.maximum.at(peaks, nodes, records["peak"] * np.where(is_p_wave, self._s_ratios[nodes], 1.0))
        return peaks

    def has_onset(self, records: PeakRecords) -> BoolArray:
        return np.asarray(records["start_time"] <= self.onset_times_max[records["node_index"]])


def merge_reports(
    roster: Roster,
    stations: StationTable,
    solution: Solution,
    reports: Sequence[tuple[int, PeakReport]],
    uploads: NodeUploads,
    now: float,
) -> SitePeaks:
    """Return a row for each node, whose peak can be 0. A report counts only in its sender's district."""
    count, districts = len(stations.latitude), _list_districts(roster, len(stations.latitude))
    records, report_times = _read_reports(districts, reports, now)
    nodes = _NodeRecords(stations, solution, np.maximum(report_times, now - _REPORT_DELAY_S_MAX))
    end_times, is_lost, is_measured = nodes.judge_updates(records)
    recordings = uploads.recordings[uploads.recordings["node_index"] < count]
    measuring = recordings[nodes.covers_s_wave(recordings)]
    is_recorded = np.isin(np.arange(count), measuring["node_index"])
    if missing := np.flatnonzero(~(is_measured | is_recorded) & (districts >= 0)).tolist():
        interval = solution.origin_time - _ONSET_ERROR_S, float(nodes.onset_times_max[missing].max())
        stored = convert_updates(uploads.select_updates(*interval, missing))
        stored = stored.compress(nodes.has_onset(stored))
        if len(stored):
            records = merge_records([records, stored])
            end_times, is_lost, is_measured = nodes.judge_updates(records)
    is_cut_off = np.where(is_measured, is_lost, is_recorded)
    is_measured |= is_recorded
    peaks = np.maximum(
        nodes.compute_peaks(records, is_measured), nodes.compute_peaks(recordings, is_measured)
    )
    complete = measuring[measuring["state"] == PeakState.ENDED]
    peaks[complete["node_index"]], is_cut_off[complete["node_index"]] = complete["peak"], False

    heard_times, contacts = np.full(count, -np.inf), uploads.contact_times_ms
    indexes, times_ms = np.fromiter(contacts, int), np.fromiter(contacts.values(), float)
    heard_times[indexes[indexes < count]] = times_ms[indexes < count] / 1000
    was_online = np.isfinite(heard_times) & (districts >= 0)
    np.maximum.at(heard_times, records["node_index"], records["start_time"])
    heard_times[recordings["node_index"]] = np.inf
    due_times, has_updates = nodes.compute_due_times(end_times), np.isfinite(end_times)
    # A node that fails before its first pick, or after its last update, misses no update.
    is_missing = ~has_updates & (report_times > nodes.s_times + UPDATE_DURATIONS_S[-1] + _UPDATE_DELAY_S_MAX)
    is_missing |= now > due_times + _UPLOAD_DELAY_S + _UPLOAD_DELAY_S_PER_NODE * count
    is_silent = (is_lost | (was_online & is_missing)) & (heard_times <= due_times)
    silence_times = np.where(is_silent, np.maximum(end_times, heard_times), np.nan)
    is_responsive = ~is_silent & (heard_times > -np.inf)
    columns = peaks, is_measured, silence_times, is_responsive, is_cut_off
    return SitePeaks(np.arange(count), stations.latitude, stations.longitude, *columns)


def reduce_to_sites(node_peaks: SitePeaks, stations: StationTable) -> SitePeaks:
    """A site has its highest measured peak, and is silent only if none of its nodes is responsive."""
    site_indexes = stations.site_index[node_peaks.node_index]
    silence_times = np.full(site_indexes.max(initial=0) + 1, np.nan)
    np.fmax.at(silence_times, site_indexes, node_peaks.silence_time)
    silence_times[site_indexes[node_peaks.is_responsive]] = np.nan
    order = np.lexsort((np.isnan(node_peaks.silence_time), -node_peaks.peak, ~node_peaks.is_measured))
    sites, rows = np.unique(site_indexes[order], return_index=True)
    peaks = node_peaks.select_rows(order[rows])
    peaks.silence_time[:] = silence_times[sites]
    return peaks.select_rows((peaks.peak > 0) | np.isfinite(peaks.silence_time))


def _read_reports(
    districts: IndexArray, reports: Sequence[tuple[int, PeakReport]], now: float
) -> tuple[PeakRecords, FloatArray]:
    """Return the merged records, and the time of the last report on each node's district."""
    parts, district_times = [], np.full(districts.max(initial=0) + 2, -np.inf)  # The last is for district -1.
    for sender, report in reports:
        if sender < len(districts) and (district := districts[sender]) >= 0:
            nodes = (records := unpack_records(report))["node_index"]
            parts.append(
                records.compress((nodes < len(districts)) & (districts.take(nodes, mode="clip") == district))
            )
            district_times[district] = max(district_times[district], min(now, report.time))
    return merge_records(parts), district_times[districts]


def _list_districts(roster: Roster, node_count: int) -> IndexArray:
    districts, topology = np.full(node_count, -1), roster.topology
    for district, cells in enumerate(topology.district_cells):
        districts[np.concatenate(topology.cell_members[cells.start : cells.stop])] = district
    return districts
