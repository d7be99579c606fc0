"""Real accelerograms, adapted to a node's distance from the hypocenter."""

import importlib
import math
from dataclasses import dataclass
from functools import cache
from pathlib import Path
from types import ModuleType
from typing import Any, NamedTuple

import numpy as np

from quakemesh.errors import InputError
from quakemesh.formats.csv_table import TableRow, read_table
from quakemesh.node.sensors.miniseed import decode_traces
from quakemesh.seismology.types import FloatArray, IndexArray, Station
from quakemesh.simulation.accelerograms.traces import (
    DISTANCE_STEP_RATIO,
    POST_S_WAVE_S,
    PRE_EVENT_S,
    S_MINUS_P_S_PER_KM,
    SAMPLE_RATE_HZ,
    TraceAssignment,
    count_distance_steps,
    count_samples,
)
from quakemesh.simulation.quake import Quake
from quakemesh.simulation.recorded_world import RECORDING_COLUMNS, parse_sensitivity, parse_station

QUAKE_RANGES = {"latitude": (-90, 90), "longitude": (-180, 180), "depth_km": (0.1, 700), "magnitude": (0, 10)}

# Amplitude falls with this power of the distance between a record's own distance and a node's.
_DECAY_EXPONENT = 1.3
# A trace is lengthened or shortened at this share of its S-minus-P time, which is safely ahead of the S wave.
_SPLICE_S_PER_KM = 0.8 * S_MINUS_P_S_PER_KM
_RECORD_CHOICE_LOG_SIGMA = 0.15


class Record(NamedTuple):
    """`distance_km` is hypocentral, and `counts_per_m_s2` has the east, north and vertical sensitivity."""

    station: Station
    distance_km: float
    epicentral_km: float
    p_time: float
    path: Path
    counts_per_m_s2: tuple[float, ...]


@dataclass(frozen=True, eq=False)
class RecordedEvent:
    name: str
    quake: Quake
    records: list[Record]

    def assign_traces(self, rng: np.random.Generator, offsets_km: FloatArray) -> TraceAssignment:
        """Give each node one of the records from about its distance. `offsets_km` has a column per node."""
        distances_km = np.linalg.norm(offsets_km, axis=0)
        record_distances_km = np.array([record.distance_km for record in self.records])
        misfits = np.log(distances_km[:, None] / record_distances_km) / _RECORD_CHOICE_LOG_SIGMA
        indexes = (rng.gumbel(size=misfits.shape) - misfits**2 / 2).argmax(axis=1)
        return self.assign_records(indexes, distances_km)

    def assign_records(self, indexes: IndexArray, distances_km: FloatArray) -> TraceAssignment:
        recorded_km = np.array([record.distance_km for record in self.records])[indexes]
        steps = count_distance_steps(distances_km / recorded_km)
        trace_km = recorded_km * DISTANCE_STEP_RATIO**steps
        return TraceAssignment(
            np.column_stack([indexes, steps]),
            trace_km,
            (recorded_km / distances_km) ** _DECAY_EXPONENT,
            _SPLICE_S_PER_KM * trace_km,
        )

    def build_trace(self, record_index: int, distance_step: int) -> FloatArray:
        """Return a record with the S-minus-P time of another distance, by mirroring or cutting its P coda."""
        record = self.records[record_index]
        distance_km = record.distance_km * DISTANCE_STEP_RATIO**distance_step
        samples, splice_s = read_samples(record), _SPLICE_S_PER_KM * record.distance_km
        added_s = S_MINUS_P_S_PER_KM * (distance_km - record.distance_km)
        splice = count_samples(PRE_EVENT_S + splice_s)
        if added_s > 0:
            start = count_samples(PRE_EVENT_S + splice_s / 2)
            coda = np.pad(samples[:, start:splice], [(0, 0), (0, count_samples(added_s))], "reflect")
            parts = [samples[:, :start], coda, samples[:, splice:]]
        else:
            end = count_samples(PRE_EVENT_S + _SPLICE_S_PER_KM * distance_km)
            parts = [samples[:, :end], samples[:, end - count_samples(added_s) :]]
        duration_s = PRE_EVENT_S + S_MINUS_P_S_PER_KM * distance_km + POST_S_WAVE_S
        return np.hstack(parts)[:, : count_samples(duration_s)]


def read_events(directory: Path) -> list[RecordedEvent]:
    """Read `events.csv`, `records.csv`, and each event's `stations.csv` beside its `waveforms.mseed`."""
    record_rows = list(
        read_table(directory / "records.csv", ("event_id", "station", "epicentral_km", "p_time"))
    )
    events = []
    for row in read_table(directory / "events.csv", ("event_id", "origin_time", *QUAKE_RANGES)):
        name, quake = row.get_text("event_id"), parse_quake(row, "origin_time")
        rows = {item.get_text("station"): item for item in record_rows if item.get_text("event_id") == name}
        records = [
            build_record(
                directory / name,
                station_row,
                quake,
                record_row.get_float("epicentral_km", 0, 999),
                record_row.get_time("p_time"),
            )
            for station_row in read_table(directory / name / "stations.csv", RECORDING_COLUMNS)
            if (record_row := rows.get(station_row.get_text("station")))
        ]
        if not records:
            raise row.build_error(f"no station of event {name!r} has a row in records.csv")
        events.append(RecordedEvent(name, quake, records))
    return events


@cache
def read_samples(record: Record) -> FloatArray:
    """Return the rows east, north and vertical, in m/s², from `PRE_EVENT_S` before the P wave."""
    axes = []
    for axis, sensitivity in zip("ENZ", record.counts_per_m_s2, strict=True):
        trace = _read_trace(record.path, record.station.node_id, axis)
        trace.trim(_import_obspy().UTCDateTime(record.p_time - PRE_EVENT_S))
        trace.data = (trace.data - trace.data[: count_samples(PRE_EVENT_S / 2)].mean()) / sensitivity
        if trace.stats.sampling_rate != SAMPLE_RATE_HZ:
            trace.decimate(round(trace.stats.sampling_rate / SAMPLE_RATE_HZ))
        axes.append(trace.data)
    return np.array([values[: min(map(len, axes))] for values in axes])


def parse_quake(row: TableRow, time_column: str) -> Quake:
    values = (row.get_float(column, *limits) for column, limits in QUAKE_RANGES.items())
    return Quake(row.get_time(time_column), *values)


def build_record(directory: Path, row: TableRow, quake: Quake, epicentral_km: float, p_time: float) -> Record:
    distance_km, path = math.hypot(epicentral_km, quake.depth_km), directory / "waveforms.mseed"
    return Record(parse_station(row), distance_km, epicentral_km, p_time, path, parse_sensitivity(row))


@cache
def _read_stream(path: Path) -> Any:
    obspy = _import_obspy()
    try:
        traces = decode_traces(path.read_bytes())
    except ValueError as error:
        raise InputError(f"{path}: {error}") from error
    stream = obspy.Stream()
    for trace in traces:
        header = {"starttime": trace.start_time, "sampling_rate": trace.sample_rate_hz}
        stream += obspy.Trace(np.array(trace.counts), header)
        stream[-1].id = trace.name
    return stream


def _import_obspy() -> ModuleType:
    try:
        return importlib.import_module("obspy")
    except ImportError as error:
        raise InputError(f"real records need ObsPy ({error}): install quakemesh[seismic]") from error


def _read_trace(path: Path, station_code: str, axis: str) -> Any:
    traces = _read_stream(path).select(id=f"{station_code}.*.HN{axis}")
    if len(traces) != 1 or traces[0].stats.sampling_rate % SAMPLE_RATE_HZ:
        raise InputError(
            f"{path}: expected one HN{axis} trace of {station_code}, at a multiple of {SAMPLE_RATE_HZ} Hz"
        )
    return traces[0].copy()
