"""A generated town whose nodes fail during a quake, and what they and one associator send to the catalog.

The samples are the generator's. The picker, the recordings and the reports are the real ones. The mesh is
replaced by a table of each pick's latest update, and the solution by the true source with an error.
"""

import math
import random
from dataclasses import dataclass, field

import numpy as np
from msgspec.structs import replace

from quakemesh.node.district_peaks import DistrictPeaks
from quakemesh.node.measurement_collector import SAVE_DELAY_S
from quakemesh.node.save_schedule import STRONG_SAVE_DELAY_S
from quakemesh.node.waveform_buffer import WaveformBuffer
from quakemesh.node.waveform_service import LEAD_S, TAIL_S
from quakemesh.protocol.observations import pack_observation
from quakemesh.seismology.picking.picker import Picker
from quakemesh.seismology.types import PICK_AGE_S_MAX, Observation, SampleBlock, Solution, Trigger
from quakemesh.simulation.city import generate_city_in_area
from quakemesh.simulation.quake import Quake, compute_s_arrival_times
from quakemesh.simulation.waveforms import WaveformGenerator
from support.protocol.signing import build_alert

ORIGIN_S, END_S = 20.0, 96.0
EVENT_ID = "a"
FAULTS = ("none", "none", "destroyed", "restart", "rewound", "dropout", "long dropout", "stalled", "scale")

_NODE_COUNT, _AREA_KM2, _RATE_HZ = 48, 6.0, 100


@dataclass
class TownNode:
    fault: str
    fault_s: float
    recovery_s: float
    true_peak: float = 0.0
    updates: list = field(default_factory=list)
    """Pairs of the time at which the associator receives an observation, and that observation."""
    picks: dict = field(default_factory=dict)
    """The trigger and the updates of each pick whose measurements were saved, by arrival time."""
    recording: object = None

    def is_connected(self, time_s):
        return self.fault in ("none", "stalled", "scale") or not self.fault_s <= time_s < self.recovery_s


class ShakenTown:
    """Times that end in `_s` count from `start_time`. The nodes of a cell of the map often share a fault."""

    def __init__(self, seed, start_time):
        self.start_time, self._rng = start_time, (rng := random.Random(seed))
        self.city = city = generate_city_in_area(_NODE_COUNT, _AREA_KM2, seed, 0.2)
        east_km, north_km = rng.uniform(-10, 10), rng.uniform(-10, 10)
        position = list(map(float, city.projection.to_degrees(east_km, north_km)))
        quake = Quake(ORIGIN_S, *position, rng.uniform(5, 15), rng.uniform(5.5, 7.0))
        quakes = [quake, Quake(ORIGIN_S + rng.uniform(35, 65), *position, 8.0, 4.0)]
        estimate = city.projection.to_degrees(east_km + rng.gauss(0, 1.5), north_km + rng.gauss(0, 1.5))
        self.solution = Solution(
            start_time + ORIGIN_S + rng.gauss(0, 0.3),
            *map(float, estimate),
            quake.depth_km + rng.gauss(0, 1.5),
            quake.magnitude + rng.uniform(-0.5, 0.2),
            *(2.0, 3.0, 0.4, 4),
        )
        self.cell_keys = [(item.latitude // 0.01, item.longitude // 0.01) for item in city.stations]
        s_time_s = float(np.median(compute_s_arrival_times(city, quake)))
        cell_faults = {key: self._draw_fault(s_time_s) for key in sorted(set(self.cell_keys))}
        site_faults = {
            site: cell_faults[key] if rng.random() < 0.8 else self._draw_fault(s_time_s)
            for site, key in zip(city.site_index.tolist(), self.cell_keys, strict=True)
        }
        self.nodes = [TownNode(*site_faults[site]) for site in city.site_index.tolist()]
        for index in range(_NODE_COUNT):
            block = WaveformGenerator(city, index, quakes, [], seed).generate_block(
                0, round(END_S * _RATE_HZ)
            )
            self._run_node(index, np.array([block.east, block.north, block.vertical]))

    def collect_reports(self):
        """Yield the time of each round, and its log entries. The associator restarts once."""
        restart_s, peaks = ORIGIN_S + self._rng.uniform(6, 28), None
        updates = sorted((item for node in self.nodes for item in node.updates), key=lambda item: item[0])
        for now_s in np.arange(ORIGIN_S + 6, END_S, 2.0).tolist():
            if peaks is None or now_s - 2 <= restart_s < now_s:
                (peaks := DistrictPeaks()).add_alert(EVENT_ID, build_alert(EVENT_ID, solution=self.solution))
            now = self.start_time + now_s
            latest = {
                (item.node_index, item.arrival_time): pack_observation(item)
                for time_s, item in updates
                if time_s <= now_s and now - item.arrival_time < PICK_AGE_S_MAX
            }
            yield now_s, peaks.add_records([b"".join(latest.values())], now)

    def _draw_fault(self, s_time_s):
        fault, fault_s = self._rng.choice(FAULTS), s_time_s + self._rng.uniform(-5, 7)
        duration_s = {"destroyed": math.inf, "long dropout": 400}.get(fault, self._rng.uniform(6, 45))
        return fault, fault_s, fault_s + duration_s

    def _run_node(self, index, samples):
        node = self.nodes[index]
        horizontal = samples[:2] - samples[:2].mean(axis=1, keepdims=True)
        node.true_peak = float(np.abs(horizontal).max())
        door_index = round(_RATE_HZ * self._rng.uniform(ORIGIN_S + 25, END_S - 5))
        samples[:, door_index : door_index + 40] += np.random.default_rng(index).normal(0, 0.05, (3, 40))
        if node.fault == "scale":
            samples *= 0.01
        if node.fault == "stalled":
            stall_index = round(_RATE_HZ * node.fault_s)
            samples[:, stall_index:] = samples[:, stall_index, np.newaxis]
        interval = self.start_time + ORIGIN_S - LEAD_S, self.start_time + ORIGIN_S + TAIL_S
        saved, has_reboot = [], node.fault in ("destroyed", "restart", "rewound")
        buffer = self._run_process(index, samples, 0.0, node.fault_s if has_reboot else END_S, 0.0)
        if has_reboot:
            saved = buffer.select_segments(interval[0], self.start_time + node.fault_s - STRONG_SAVE_DELAY_S)
            lag_s = (
                node.recovery_s - node.fault_s + self._rng.uniform(0, 20) if node.fault == "rewound" else 0.0
            )
            buffer = self._run_process(index, samples, min(node.recovery_s, END_S), END_S, lag_s)
        if node.fault not in ("destroyed", "long dropout"):
            peak_interval = self.solution.origin_time, interval[1]
            node.recording = buffer.build_recording(EVENT_ID, *interval, peak_interval, saved, 0.0)

    def _run_process(self, index, samples, start_s, end_s, lag_s):
        """Its clock is `lag_s` behind. The mesh drops the picks of such a clock, and the log keeps them."""
        node, picker, buffer, picks = self.nodes[index], Picker(), WaveformBuffer(), {}
        for first in range(round(start_s * _RATE_HZ), last := round(end_s * _RATE_HZ), _RATE_HZ):
            axes = samples[:, first : min(first + _RATE_HZ, last)].tolist()
            block = SampleBlock(self.start_time + first / _RATE_HZ - lag_s, _RATE_HZ, *axes)
            buffer.add_block(block, network_offset_s=-lag_s)
            for count, output in picker.iterate_outputs(block):
                time_s = (first + count) / _RATE_HZ
                observation = Observation(index, output.arrival_time, output.peak_amplitude, 0.9)
                if isinstance(output, Trigger):
                    picks[output.arrival_time] = time_s, output, []
                else:
                    picks[output.arrival_time][2].append((time_s, output))
                    observation = replace(
                        observation, duration_s=output.duration_s, recent_amplitude=output.recent_amplitude
                    )
                if node.is_connected(time_s) and not lag_s:
                    node.updates.append((time_s + self._rng.uniform(0, 1.2), observation))
        node.picks |= {key: item[1:] for key, item in picks.items() if item[0] + SAVE_DELAY_S < end_s}
        return buffer
