"""Merges the associators' peak reports and the recordings into one peak for each site."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from functools import partial
from typing import Self

import msgspec
import numpy as np
import sqlalchemy as sa

from quakemesh.catalog.database import insert_rows
from quakemesh.catalog.decision_store import select_event_roster
from quakemesh.catalog.event_store import find_event
from quakemesh.catalog.events import Event
from quakemesh.catalog.recording_store import select_peaks
from quakemesh.catalog.roster_archive import merge_stations, select_quarantined_nodes
from quakemesh.catalog.schema import nodes, peak_reports
from quakemesh.protocol.peak_reports import PeakReport, PeakState
from quakemesh.protocol.roster import Roster
from quakemesh.seismology.geometry import compute_distance_km
from quakemesh.seismology.ground_motion import (
    P_VERTICAL_SOIL,
    S_HORIZONTAL_SOIL,
    S_VELOCITY_KM_S,
    compute_peak_acceleration,
)
from quakemesh.seismology.picking.amplitude import DECAY_UPDATE_DURATIONS_S
from quakemesh.seismology.types import BoolArray, FloatArray, IndexArray, Solution, StationTable

_S_TIME_ERROR_S = 1.0
_S_RISE_S = 2.0
_WEAK_PEAK_M_S2_MAX = 0.1
"""Weaker shaking can sink into the noise, which ends its updates without a last one."""
_UPDATE_INTERVAL_S_MAX = float(max(np.diff(DECAY_UPDATE_DURATIONS_S))) + 1.0
_UPDATE_DELAY_S_MAX = 4.0
_REPORT_DELAY_S_MAX = 20.0
"""A district whose associators have not reported for this long has lost them."""


@dataclass(frozen=True)
class SitePeaks:
    """One row for each site that has a peak. Each is that of one of its nodes, in m/s²."""

    node_index: IndexArray
    latitude: FloatArray
    longitude: FloatArray
    peak: FloatArray
    is_measured: BoolArray
    """Otherwise the record may lack the strongest shaking. A P wave alone is scaled to the S wave."""
    silence_time: FloatArray
    """When a site was last heard, if its updates stopped early and no upload has followed. Otherwise NaN."""

    def select_rows(self, rows: IndexArray | BoolArray) -> Self:
        return type(self)(**{name: column[rows] for name, column in vars(self).items()})


def insert_peak_reports(connection: sa.Connection, reports: Sequence[tuple[int, PeakReport]]) -> set[str]:
    """Return the IDs of the known events. `reports` are pairs of a sender's node index and its report."""
    known_ids = {key for key in {item.event_id for _, item in reports} if find_event(connection, key)}
    latest = {
        (item.event_id, sender): item for sender, item in sorted(reports, key=lambda pair: pair[1].time)
    }
    rows = [(*key, msgspec.msgpack.encode(item)) for key, item in latest.items() if key[0] in known_ids]
    insert_rows(connection, peak_reports, peak_reports.c.keys(), rows, replace=True)
    return known_ids


def select_site_peaks(connection: sa.Connection, roster: Roster, event: Event, now: float) -> SitePeaks:
    """A node that has moved counts where it was during `event`. A quarantine applies to earlier peaks too."""
    event_roster = select_event_roster(connection, event, roster)
    stations, event_ids = merge_stations(event_roster, roster), (event.event_id, *event.linked_event_ids)
    rows = connection.execute(sa.select(peak_reports).where(peak_reports.c.event_id.in_(event_ids)))
    reports = [(row.node_index, msgspec.msgpack.decode(row.report, type=PeakReport)) for row in rows]
    select_contacts = partial(_select_contact_times, connection, event.solution.origin_time)
    peaks = merge_reports(event_roster, stations, event.solution, reports, select_contacts, now)
    recorded = {
        index: peak for index, peak in select_peaks(connection, event).items() if index < len(peaks.peak)
    }
    peaks.peak[list(recorded)] = list(recorded.values())
    peaks.is_measured[list(recorded)], peaks.silence_time[list(recorded)] = True, np.nan
    excluded = [*event_roster.quarantined_indexes.tolist(), *roster.quarantined_indexes.tolist()]
    excluded += select_quarantined_nodes(event_roster, roster, set(np.flatnonzero(peaks.peak).tolist()))
    peaks.peak[[index for index in excluded if index < len(peaks.peak)]] = 0.0
    return reduce_to_sites(peaks, stations)


def _select_contact_times(
    connection: sa.Connection, start_time: float, node_indexes: list[int]
) -> dict[int, int]:
    # A list of bound parameters could exceed the database's limit.
    is_listed = nodes.c.node_index.in_(sa.bindparam("indexes", node_indexes, literal_execute=True))
    is_later = nodes.c.contact_time_ms > round(1000 * start_time)
    statement = sa.select(nodes.c.node_index, nodes.c.contact_time_ms).where(is_listed, is_later)
    return dict(connection.execute(statement).all())


def merge_reports(
    roster: Roster,
    stations: StationTable,
    solution: Solution,
    reports: Sequence[tuple[int, PeakReport]],
    select_contact_times_ms: Callable[[list[int]], Mapping[int, int]],
    now: float,
) -> SitePeaks:
    """Return a row for each node, whose peak can be 0. A report counts only in its sender's district."""
    count = len(stations.latitude)
    districts = _list_districts(roster, count) if reports else np.zeros(count, int)
    peaks, end_times, states = np.zeros(count), np.full(count, -np.inf), np.zeros(count, np.uint8)
    report_times = np.full(count, now - _REPORT_DELAY_S_MAX)
    for sender, report in sorted(reports, key=lambda pair: pair[1].time):
        rows = report.unpack_rows()
        rows = rows[rows["node_index"] < count]
        rows = rows[districts[rows["node_index"]] == (districts[sender] if sender < count else -2)]
        indexes, times = rows["node_index"], report.start_time + rows["end_s"].astype(float)
        peaks[indexes] = np.maximum(peaks[indexes], rows["peak"])
        report_times[indexes] = np.maximum(report_times[indexes], min(now, report.time))
        is_current = times > end_times[indexes] - 0.1  # `end_s` is rounded.
        end_times[indexes[is_current]], states[indexes[is_current]] = (
            times[is_current],
            rows["state"][is_current],
        )
    distances_km = compute_distance_km(
        solution.latitude, solution.longitude, stations.latitude, stations.longitude
    )
    s_times = solution.origin_time + np.hypot(distances_km, solution.depth_km) / S_VELOCITY_KM_S
    has_ended = (states == PeakState.ENDED) & (end_times > s_times - _S_TIME_ERROR_S)
    # A P wave's coda can end before the S wave, whose first update is then due.
    due_times = np.maximum(end_times, s_times) + _UPDATE_INTERVAL_S_MAX
    is_lost = ~has_ended & (report_times > due_times + _UPDATE_DELAY_S_MAX)
    is_lost |= states == PeakState.OVERDUE
    has_s_wave = end_times > s_times + _S_RISE_S
    is_lost &= ~(has_s_wave & (peaks < _WEAK_PEAK_M_S2_MAX))
    is_measured = has_ended | (has_s_wave & ~is_lost)
    s_peaks, p_peaks = (
        compute_peak_acceleration(relation, solution.magnitude, distances_km, solution.depth_km)
        for relation in (S_HORIZONTAL_SOIL, P_VERTICAL_SOIL)
    )
    peaks *= np.where(~is_measured & (end_times < s_times), s_peaks / p_peaks, 1.0)
    silence_times = np.where(is_lost & (peaks > 0), end_times, np.nan)
    for index, time_ms in select_contact_times_ms(
        np.flatnonzero(np.isfinite(silence_times)).tolist()
    ).items():
        if time_ms > 1000 * due_times.item(index):
            silence_times[index] = np.nan
    return SitePeaks(
        np.arange(count), stations.latitude, stations.longitude, peaks, is_measured, silence_times
    )


def reduce_to_sites(node_peaks: SitePeaks, stations: StationTable) -> SitePeaks:
    """A site has its highest measured peak, and is silent only if all its nodes that have picked are."""
    peaks = node_peaks.select_rows(node_peaks.peak > 0)
    peaks = peaks.select_rows(np.lexsort((-peaks.peak, np.isfinite(peaks.silence_time), ~peaks.is_measured)))
    return peaks.select_rows(np.unique(stations.site_index[peaks.node_index], return_index=True)[1])


def _list_districts(roster: Roster, node_count: int) -> IndexArray:
    districts, topology = np.full(node_count, -1), roster.topology
    for district, cells in enumerate(topology.district_cells):
        districts[np.concatenate(topology.cell_members[cells.start : cells.stop])] = district
    return districts
