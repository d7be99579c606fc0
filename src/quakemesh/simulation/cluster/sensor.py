"""Delivers a node's samples in real time, stamped by the node's own clock."""

import asyncio
import itertools
import math
import time
from array import array
from collections import deque
from collections.abc import AsyncIterator, Iterator

import msgspec

from quakemesh.seismology.picking.picker import Picker
from quakemesh.seismology.types import SampleBlock
from quakemesh.simulation.cluster.host import Host

# A node reports a stalled sensor after 5 s without samples.
_BATCH_S_MIN = 2.0
_BATCH_SPREAD_S = 1.0
_PREFETCH_S = 30.0
# 2 MiB for each node.
_PREFETCH_S_MAX = 900.0
# Without an announced start time, the run waits for the synthesis.
_AWAITED_PREFETCH_S_MAX = 300.0
# It differs from the sample rate of the scenario, so the picker starts afresh at each change.
_QUIET_SAMPLE_RATE_HZ = 77
_GOLDEN_RATIO = 1.618034
_QUIET_NOISE_M_S2 = 1e-6


class Sensor:
    """Synthesizes well ahead, so that during a quake the cores do only the work of real nodes."""

    def __init__(self, host: Host, node_index: int) -> None:
        self._state = host.state
        self._node_index = node_index
        self._has_start_time = host.options.start_time is not None
        self.due_time = 0.0
        """When the last sample of the latest block was taken, on the true clock."""
        # Real sensors are not in phase, and nodes in phase would all wake at once.
        phase = node_index * _GOLDEN_RATIO % 1
        first_s = max(0.0, time.time() - host.state.start_time) + phase * host.block_s
        batch_s = _BATCH_S_MIN + phase * _BATCH_SPREAD_S if host.batches_blocks else 0.0
        length_s = max(1, round(batch_s / host.block_s)) * host.block_s
        blocks = host.plan.world.generate_blocks(node_index, first_s, length_s, self._get_injected_times)
        self._end_s = math.inf if host.options.is_interactive else host.plan.scenario.duration_s
        self._blocks = end_with_quiet(
            split_at_outputs(blocks, host.block_s) if host.batches_blocks else blocks, self._end_s
        )
        self._prefetch_s = _PREFETCH_S if host.batches_blocks and not host.options.is_interactive else 0.0
        self._buffer: deque[SampleBlock] = deque()
        self._fill_buffer(first_s + (1 + phase) * self._prefetch_s)

    async def prefetch_blocks(self) -> None:
        """Use the time before the start to synthesize further, in turn with the other nodes."""
        end_s = min(self._end_s, _PREFETCH_S_MAX if self._has_start_time else _AWAITED_PREFETCH_S_MAX)
        while (
            self._prefetch_s
            and time.time() + _PREFETCH_S < self._state.start_time
            and self._buffer[-1].start_time < end_s
        ):
            self._fill_buffer(min(end_s, self._buffer[-1].start_time + _PREFETCH_S))
            await asyncio.sleep(0)
        self._state.is_sensor_prepared[self._node_index] = True

    async def stream_blocks(self) -> AsyncIterator[SampleBlock]:
        """Yield each block once its last sample was taken. After a pause, the missed blocks come at once."""
        # A real sensor works from boot, before the first heartbeat.
        yield _build_quiet_block(time.time(), sample_count=2)
        start_time = await self._state.wait_for_start_time()
        while self._buffer:
            block = self._buffer.popleft()
            last_sample_s = _get_last_sample_s(block)
            await asyncio.sleep(start_time + last_sample_s - time.time())
            self.due_time = start_time + last_sample_s
            block_time = start_time + block.start_time + self._state.clock_offsets_s.item(self._node_index)
            if not self._state.is_sensor_stalled.item(self._node_index):
                yield msgspec.structs.replace(block, start_time=block_time)
            if not self._buffer:
                self._fill_buffer(last_sample_s + self._prefetch_s)

    def _fill_buffer(self, end_s: float) -> None:
        for block in self._blocks:
            self._buffer.append(block)
            if block.start_time >= end_s:
                return

    def _get_injected_times(self) -> tuple[list[float], list[float]]:
        return (
            self._state.injected_quake_times_s.list_times(),
            self._state.injected_burst_times_s.list_times(),
        )


def split_at_outputs(batches: Iterator[SampleBlock], block_s: float) -> Iterator[SampleBlock]:
    """Split long `batches` only after each block of `block_s` that causes picker output, to save wake-ups.

    A second picker finds those blocks. The node's own picker still processes every sample, and gets each
    block that causes output at the same time as without batching.
    """
    picker = Picker()
    for batch in batches:
        rate_hz, length = batch.sample_rate_hz, len(batch.vertical)
        block_length = max(1, round(block_s * rate_hz))
        ends = {min(count + -count % block_length, length) for count, _ in picker.iterate_outputs(batch)}
        for start, end in itertools.pairwise(sorted({0, *ends, length})):
            axes = (array("d", axis[start:end]) for axis in (batch.east, batch.north, batch.vertical))
            yield SampleBlock(batch.start_time + start / rate_hz, rate_hz, *axes)


def _get_last_sample_s(block: SampleBlock) -> float:
    return block.start_time + (len(block.vertical) - 1) / block.sample_rate_hz


def end_with_quiet(blocks: Iterator[SampleBlock], end_s: float) -> Iterator[SampleBlock]:
    """After `end_s` the sensor works but triggers nothing, so that the catalog can catch up."""
    for block in blocks:
        if _get_last_sample_s(block) < end_s:
            yield block
            continue
        for start_s in itertools.count(block.start_time):
            yield _build_quiet_block(start_s, _QUIET_SAMPLE_RATE_HZ)


def _build_quiet_block(start_time: float, sample_count: int) -> SampleBlock:
    samples = [index % 2 * _QUIET_NOISE_M_S2 for index in range(sample_count)]
    return SampleBlock(start_time, _QUIET_SAMPLE_RATE_HZ, samples, samples, samples)
