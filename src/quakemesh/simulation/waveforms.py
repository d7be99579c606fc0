"""The samples of one node's accelerometer: gravity, sensor noise, household disturbances, bursts and quakes.

Samples are synthesized in fixed chunks, each a pure function of the seed, the node and the chunk index. Any
division of the stream into blocks therefore yields the same values, and a restarted node resumes it exactly.
"""

import math
from collections.abc import Callable, Sequence
from typing import Protocol

import numpy as np

from quakemesh.seismology.ground_motion import GRAVITY_M_S2
from quakemesh.seismology.types import FloatArray, SampleBlock
from quakemesh.simulation.city import City
from quakemesh.simulation.household import HOUR_S, build_household_packets
from quakemesh.simulation.noise import Burst, build_burst_packets
from quakemesh.simulation.quake import Quake, build_quake_packets
from quakemesh.simulation.random_streams import Stream, create_rng

SAMPLE_RATE_HZ = 100.0
FULL_SCALE_M_S2 = 2 * GRAVITY_M_S2

_CHUNK_SAMPLE_COUNT = 200
_OFFSET_SIGMA_M_S2 = 0.3
# Packets are built for this many chunks at a time, so the cost does not grow with the scenario's length.
_WINDOW_CHUNK_COUNT = 150
# No source shakes a node for longer than this after it starts.
_SOURCE_DURATION_S_MAX = 600.0

GetInjectedTimes = Callable[[], tuple[list[float], list[float]]]
"""Returns the times of the quakes and of the bursts that were added while the scenario ran."""


class Signal(Protocol):
    """Ground motion at one node, with the rows east, north and vertical."""

    @property
    def start_time(self) -> float: ...

    @property
    def end_time(self) -> float: ...

    def compute_acceleration(self, times: FloatArray) -> FloatArray: ...


class WaveformGenerator:
    """Sample 0 is at time 0 of the true clock, on which `quakes`, `bursts` and `signals` are timed too."""

    def __init__(
        self,
        city: City,
        node_index: int,
        quakes: Sequence[Quake],
        bursts: Sequence[Burst],
        seed: int,
        signals: Sequence[Signal] = (),
    ) -> None:
        self._city = city
        self._node_index = node_index
        self._quakes = quakes
        self._bursts = bursts
        self._seed = seed
        self._signals = signals
        rng = create_rng(seed, Stream.MOUNTING, node_index)
        self._offset = rng.normal([[0.0], [0.0], [GRAVITY_M_S2]], _OFFSET_SIGMA_M_S2)
        # Nodes that share a machine must not all synthesize a chunk at the same instant.
        self._chunk_phase = int(rng.integers(_CHUNK_SAMPLE_COUNT))
        self._chunk_index: int | None = None
        self._chunk: FloatArray = np.empty((3, 0))
        self._window_index: int | None = None
        self._packets: list[Signal] = []

    def generate_block(self, start_sample: int, sample_count: int) -> SampleBlock:
        axes: tuple[list[float], list[float], list[float]] = ([], [], [])
        while (remaining_count := sample_count - len(axes[0])) > 0:
            position = start_sample + len(axes[0]) + self._chunk_phase
            chunk_index, offset = divmod(position, _CHUNK_SAMPLE_COUNT)
            if chunk_index != self._chunk_index:
                self._chunk_index, self._chunk = chunk_index, self._synthesize_chunk(chunk_index)
            rows = self._chunk[:, offset : offset + remaining_count].tolist()
            for axis, row in zip(axes, rows, strict=True):
                axis.extend(row)
        return SampleBlock(start_sample / SAMPLE_RATE_HZ, SAMPLE_RATE_HZ, *axes)

    def _get_chunk_time(self, chunk_index: int) -> float:
        return (chunk_index * _CHUNK_SAMPLE_COUNT - self._chunk_phase) / SAMPLE_RATE_HZ

    def _synthesize_chunk(self, chunk_index: int) -> FloatArray:
        window_index = chunk_index // _WINDOW_CHUNK_COUNT
        if window_index != self._window_index:
            self._window_index, self._packets = window_index, self._build_packets(window_index)
        rng = create_rng(self._seed, Stream.SENSOR, self._node_index, chunk_index)
        samples = rng.normal(0.0, self._city.sensor_noise[self._node_index], (3, _CHUNK_SAMPLE_COUNT))
        samples += self._offset
        start_time, end_time = self._get_chunk_time(chunk_index), self._get_chunk_time(chunk_index + 1)
        if packets := _select_overlapping(self._packets, start_time, end_time):
            times = start_time + np.arange(_CHUNK_SAMPLE_COUNT) / SAMPLE_RATE_HZ
            for packet in packets:
                samples += packet.compute_acceleration(times)
            samples.clip(-FULL_SCALE_M_S2, FULL_SCALE_M_S2, out=samples)
        return samples

    def _build_packets(self, window_index: int) -> list[Signal]:
        city, node_index, seed = self._city, self._node_index, self._seed
        start_time = self._get_chunk_time(window_index * _WINDOW_CHUNK_COUNT)
        end_time = self._get_chunk_time((window_index + 1) * _WINDOW_CHUNK_COUNT)
        earliest_time = start_time - _SOURCE_DURATION_S_MAX
        packets = list(self._signals)
        for hour_index in range(math.floor(earliest_time / HOUR_S), math.ceil(end_time / HOUR_S)):
            packets += build_household_packets(city, node_index, hour_index, seed)
        for burst in self._bursts:
            if earliest_time <= burst.start_time < end_time and node_index in burst.node_indexes:
                packets += build_burst_packets(city, node_index, burst, seed)
        for quake in self._quakes:
            if earliest_time <= quake.origin_time < end_time:
                packets += build_quake_packets(city, node_index, quake, seed)
        return _select_overlapping(packets, start_time, end_time)


def _select_overlapping(packets: list[Signal], start_time: float, end_time: float) -> list[Signal]:
    return [packet for packet in packets if packet.start_time < end_time and packet.end_time > start_time]
