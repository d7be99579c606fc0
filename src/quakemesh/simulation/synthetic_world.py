"""A scenario's city, quakes and bursts. Times are seconds from the start of the scenario."""

import itertools
import math
from collections.abc import Iterator
from functools import partial, reduce

import msgspec
import numpy as np

from quakemesh.seismology.types import FloatArray, SampleBlock
from quakemesh.simulation.accelerogram_quake import AccelerogramQuake
from quakemesh.simulation.checker.history import TrueQuake
from quakemesh.simulation.city import City, Layout, generate_city
from quakemesh.simulation.noise import Burst, draw_burst, draw_bursts
from quakemesh.simulation.process_map import map_indexes
from quakemesh.simulation.quake import (
    Quake,
    build_quake_packets,
    compute_p_arrival_times,
    compute_s_arrival_times,
    draw_quake,
)
from quakemesh.simulation.scenario import QuakeSpec, Scenario
from quakemesh.simulation.waveforms import SAMPLE_RATE_HZ, GetInjectedTimes, WaveformGenerator

_PART_SAMPLE_COUNT = 200


def compute_horizontal_peaks(city: City, quake: Quake, seed: int) -> FloatArray:
    return np.array(map_indexes(partial(_compute_horizontal_peak, city, quake, seed), len(city.stations)))


def _compute_horizontal_peak(city: City, quake: Quake, seed: int, node_index: int) -> float:
    return max(packet.horizontal_peak for packet in build_quake_packets(city, node_index, quake, seed))


def _split_interval(start_time: float, end_time: float) -> Iterator[FloatArray]:
    """Yield the sample times in consecutive parts."""
    times = np.arange(math.ceil(start_time * SAMPLE_RATE_HZ), end_time * SAMPLE_RATE_HZ) / SAMPLE_RATE_HZ
    for start in range(0, len(times), _PART_SAMPLE_COUNT):
        yield times[start : start + _PART_SAMPLE_COUNT]


class SyntheticWorld:
    def __init__(
        self, scenario: Scenario, node_count: int, layout: Layout, seed: int, site_delay_s: float
    ) -> None:
        self._seed = seed
        self._city = generate_city(node_count, layout, seed, site_delay_s)
        self._quakes = [
            self._build_quake(
                msgspec.structs.replace(spec, first_p_s=spec.first_p_s + index * spec.interval_s)
            )
            for spec in scenario.quakes
            for index in range(spec.count)
            if scenario.has_time_for_quake(spec.first_p_s + index * spec.interval_s)
        ]
        self.stations = self._city.stations
        self.clock_offsets_s = self._city.clock_offset_s
        self.true_quakes = [self.describe_quake(quake) for quake in self._quakes]
        self.bursts: list[Burst] = draw_bursts(self._city, scenario.duration_s, seed) + [
            draw_burst(self._city, start_s, seed + index)
            for spec in scenario.bursts
            for start_s in np.arange(
                spec.at_s, scenario.duration_s, spec.interval_s or scenario.duration_s
            ).tolist()
            for index in range(spec.simultaneous_count)
        ]

    def resolve_quake(self, spec: QuakeSpec) -> Quake:
        names = ("latitude", "longitude", "depth_km", "magnitude")
        given = {name: value for name in names if (value := getattr(spec, name)) is not None}
        quake = msgspec.structs.replace(draw_quake(self._city, self._seed, spec.first_p_s), **given)
        travel_s = float(compute_p_arrival_times(self._city, quake).min()) - quake.origin_time
        return msgspec.structs.replace(quake, origin_time=round(spec.first_p_s - travel_s, 3))

    def describe_quake(self, quake: Quake | AccelerogramQuake) -> TrueQuake:
        if isinstance(quake, AccelerogramQuake):
            source, p_arrival_times = quake.quake, quake.p_arrival_times
        else:
            source, p_arrival_times = quake, compute_p_arrival_times(self._city, quake)
        return TrueQuake(**msgspec.structs.asdict(source), p_arrival_times=p_arrival_times.tolist())

    def compute_shaking(self, quake_index: int) -> tuple[FloatArray, FloatArray]:
        """Return each node's horizontal peak acceleration and S arrival time."""
        quake = self._quakes[quake_index]
        if isinstance(quake, AccelerogramQuake):
            return quake.peak_accelerations, quake.s_arrival_times
        return compute_horizontal_peaks(self._city, quake, self._seed), compute_s_arrival_times(
            self._city, quake
        )

    def iterate_ground_motion(
        self, quake_index: int, node_index: int, acceleration_min: float
    ) -> Iterator[tuple[FloatArray, FloatArray]]:
        """Yield parts of one quake at one node, to past its peak: the times, and the rows east and north.

        A part that cannot reach `acceleration_min` may be omitted.
        """
        quake = self._quakes[quake_index]
        if isinstance(quake, AccelerogramQuake):
            accelerogram = quake.get_accelerogram(node_index)
            if quake.peak_accelerations[node_index] >= acceleration_min:
                for times in _split_interval(accelerogram.start_time, accelerogram.end_time):
                    yield times, accelerogram.compute_acceleration(times)[:2]
            return
        packets = build_quake_packets(self._city, node_index, quake, self._seed)
        end_time = max(item.start_time + item.rise_s + item.hold_s for item in packets)
        for times in _split_interval(packets[0].start_time, end_time):
            first_time, last_time = times.item(0), times.item(-1)
            if sum(item.bound_horizontal_peak(first_time, last_time) for item in packets) >= acceleration_min:
                rows = [
                    item.compute_acceleration(times)[:2] for item in packets if item.start_time < last_time
                ]
                yield times, reduce(np.add, rows)

    def generate_blocks(
        self, node_index: int, start_s: float, block_s: float, get_injected_times: GetInjectedTimes
    ) -> Iterator[SampleBlock]:
        sample_count = round(block_s * SAMPLE_RATE_HZ)
        point_quakes = [quake for quake in self._quakes if isinstance(quake, Quake)]
        signals = [
            quake.get_accelerogram(node_index)
            for quake in self._quakes
            if isinstance(quake, AccelerogramQuake)
        ]
        known_times = None
        for start_sample in itertools.count(round(start_s * SAMPLE_RATE_HZ), sample_count):
            if (injected_times := get_injected_times()) != known_times:
                known_times = quake_times, burst_times = injected_times
                quakes = point_quakes + [self.resolve_quake(QuakeSpec(time_s)) for time_s in quake_times]
                bursts = self.bursts + [draw_burst(self._city, time_s, self._seed) for time_s in burst_times]
                generator = WaveformGenerator(self._city, node_index, quakes, bursts, self._seed, signals)
            yield generator.generate_block(start_sample, sample_count)

    def _build_quake(self, spec: QuakeSpec) -> Quake | AccelerogramQuake:
        quake = self.resolve_quake(spec)
        if spec.finite_rupture or spec.event_directory:
            return AccelerogramQuake(self._city, spec, quake, self._seed)
        return quake
