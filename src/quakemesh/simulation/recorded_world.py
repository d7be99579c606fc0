"""Recorded waveforms of a real quake. Times are seconds from the start of the scenario."""

import math
from collections.abc import Iterator, Sequence

import msgspec
import numpy as np

from quakemesh.errors import InputError
from quakemesh.formats.csv_table import TableRow, read_table
from quakemesh.formats.stations_csv import ELEVATION_M_MAX, ELEVATION_M_MIN
from quakemesh.node.sensors.miniseed import read_miniseed_blocks, split_block
from quakemesh.seismology.geometry import compute_distance_km
from quakemesh.seismology.ground_motion import P_VELOCITY_KM_S, S_VELOCITY_KM_S
from quakemesh.seismology.types import FloatArray, SampleBlock, Station
from quakemesh.simulation.checker.history import TrueQuake
from quakemesh.simulation.noise import Burst
from quakemesh.simulation.scenario import RecordingSpec
from quakemesh.simulation.waveforms import GetInjectedTimes

_SENSITIVITY_COLUMNS = ("counts_per_m_s2_e", "counts_per_m_s2_n", "counts_per_m_s2_z")
RECORDING_COLUMNS = ("station", "latitude", "longitude", "elevation_m", *_SENSITIVITY_COLUMNS)
_STORED_BLOCK_S = 1.0
_ONSET_WINDOW_S = (-3.0, 1.2)
_SEGMENT_SAMPLE_COUNT_MIN = 10


class RecordedWorld:
    def __init__(self, spec: RecordingSpec) -> None:
        rows = list(read_table(spec.stations_file, RECORDING_COLUMNS))
        if not rows:
            raise InputError(f"{spec.stations_file}: no station rows below the header")
        self.stations = [parse_station(row) for row in rows]
        self._blocks = [_read_shifted_blocks(spec, row) for row in rows]
        self.clock_offsets_s = np.zeros(len(rows))
        self.bursts: list[Burst] = []
        p_times = [_find_p_onset(spec, *pair) for pair in zip(self.stations, self._blocks, strict=True)]
        self.true_quakes = [
            TrueQuake(spec.origin_s, spec.latitude, spec.longitude, spec.depth_km, spec.magnitude, p_times)
        ]

    def compute_shaking(self, quake_index: int) -> tuple[FloatArray, FloatArray]:
        """Return each node's horizontal peak acceleration, and the S time that its P onset implies."""
        quake = self.true_quakes[quake_index]
        traces = (self.compute_ground_motion(quake_index, node)[1] for node in range(len(self.stations)))
        peak_accelerations = [np.abs(trace).max() for trace in traces]
        paths_km = (np.array(quake.p_arrival_times) - quake.origin_time) * P_VELOCITY_KM_S
        return np.array(peak_accelerations), quake.origin_time + paths_km / S_VELOCITY_KM_S

    def compute_ground_motion(self, _quake_index: int, node_index: int) -> tuple[FloatArray, FloatArray]:
        """Return the sample times of one node, and the rows east and north."""
        blocks = self._blocks[node_index]
        trace = np.hstack([(block.east, block.north) for block in blocks])
        return _list_sample_times(blocks), trace - trace.mean(axis=1, keepdims=True)

    def iterate_ground_motion(
        self, quake_index: int, node_index: int, _acceleration_min: float
    ) -> Iterator[tuple[FloatArray, FloatArray]]:
        yield self.compute_ground_motion(quake_index, node_index)

    def generate_blocks(
        self, node_index: int, start_s: float, block_s: float, _get_injected_times: GetInjectedTimes
    ) -> Iterator[SampleBlock]:
        for block in self._blocks[node_index]:
            if block.start_time >= start_s:
                yield from split_block(block, max(1, round(block_s * block.sample_rate_hz)))


def parse_station(row: TableRow) -> Station:
    return Station(
        row.get_text("station"),
        row.get_text("station"),
        row.get_float("latitude", -90, 90),
        row.get_float("longitude", -180, 180),
        row.get_float("elevation_m", ELEVATION_M_MIN, ELEVATION_M_MAX),
    )


def parse_sensitivity(row: TableRow) -> tuple[float, ...]:
    return tuple(row.get_float(column, 1e-3, 1e12) for column in _SENSITIVITY_COLUMNS)


def _read_shifted_blocks(spec: RecordingSpec, row: TableRow) -> list[SampleBlock]:
    blocks = read_miniseed_blocks(
        spec.waveform_file, row.get_text("station"), parse_sensitivity(row), _STORED_BLOCK_S
    )
    shift_s = spec.origin_s - spec.origin_time.timestamp()
    return [msgspec.structs.replace(block, start_time=block.start_time + shift_s) for block in blocks]


def _list_sample_times(blocks: Sequence[SampleBlock]) -> FloatArray:
    return np.concatenate(
        [block.start_time + np.arange(len(block.vertical)) / block.sample_rate_hz for block in blocks]
    )


def _find_p_onset(spec: RecordingSpec, station: Station, blocks: Sequence[SampleBlock]) -> float:
    """Return the minimum of the Akaike information criterion on the vertical axis, near the predicted time.

    A uniform crust predicts real arrivals only to about 0.6 s, which is too coarse to time an alert against.
    """
    distance_km = compute_distance_km(spec.latitude, spec.longitude, station.latitude, station.longitude)
    predicted_s = spec.origin_s + math.hypot(distance_km, spec.depth_km) / P_VELOCITY_KM_S
    times = _list_sample_times(blocks)
    is_inside = (times >= predicted_s + _ONSET_WINDOW_S[0]) & (times <= predicted_s + _ONSET_WINDOW_S[1])
    samples = np.concatenate([block.vertical for block in blocks])[is_inside]
    splits = range(_SEGMENT_SAMPLE_COUNT_MIN, len(samples) - _SEGMENT_SAMPLE_COUNT_MIN)
    if not splits:
        raise InputError(f"{spec.waveform_file}: {station.node_id} has no samples at the quake's P arrival")

    def compute_criterion(split: int) -> float:
        return sum(len(part) * math.log(part.var() + 1e-20) for part in np.split(samples, [split]))

    return float(times[is_inside][min(splits, key=compute_criterion)])
