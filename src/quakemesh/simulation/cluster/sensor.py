"""Delivers a node's samples in real time, stamped by the node's own clock."""

import asyncio
import itertools
import math
import time
from array import array
from collections import deque
from collections.abc import AsyncIterator, Iterator

import msgspec

from quakemesh.seismology.picker import Picker
from quakemesh.seismology.types import SampleBlock
from quakemesh.simulation.cluster.host import Host

BATCH_S_MAX = 2.5

_PREFETCH_S = 30.0
_BOOT_SAMPLE_RATE_HZ = 77.0
_GOLDEN_RATIO = 1.618034
_QUIET_NOISE_M_S2 = 1e-6


class Sensor:
    """Synthesizes well ahead, so that during a quake the cores do only the work of real nodes."""

    def __init__(self, host: Host, node_index: int) -> None:
        self._state = host.state
        self._node_index = node_index
        # Real sensors are not in phase, and nodes in phase would all wake at once.
        phase = node_index * _GOLDEN_RATIO % 1
        first_s = max(0.0, time.time() - host.state.start_time) + phase * host.block_s
        blocks = host.plan.world.generate_blocks(node_index, first_s, host.block_s, self._get_injected_times)
        blocks = _end_with_quiet(
            blocks, math.inf if host.options.is_interactive else host.plan.scenario.duration_s
        )
        self._blocks = batch_blocks(blocks, first_s + phase * BATCH_S_MAX) if host.batches_blocks else blocks
        self._prefetch_s = _PREFETCH_S if host.batches_blocks and not host.options.is_interactive else 0.0
        self._buffer: deque[SampleBlock] = deque()
        self._fill_buffer(first_s + (1 + phase) * self._prefetch_s)

    async def stream_blocks(self) -> AsyncIterator[SampleBlock]:
        """Yield each block once its last sample was taken. After a pause, the missed blocks come at once."""
        # A real sensor works from boot, before the first heartbeat. The picker starts afresh at the next
        # block, whose sample rate differs.
        boot_samples = [0.0, _QUIET_NOISE_M_S2]
        yield SampleBlock(time.time(), _BOOT_SAMPLE_RATE_HZ, boot_samples, boot_samples, boot_samples)
        start_time = await self._state.wait_for_start_time()
        while self._buffer:
            block = self._buffer.popleft()
            last_sample_s = block.start_time + (len(block.vertical) - 1) / block.sample_rate_hz
            await asyncio.sleep(start_time + last_sample_s - time.time())
            block_time = start_time + block.start_time + self._state.clock_offsets_s.item(self._node_index)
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


def batch_blocks(blocks: Iterator[SampleBlock], first_due_s: float) -> Iterator[SampleBlock]:
    """Join each block for which the picker has no output to the following ones, to save wake-ups.

    A second picker finds those blocks. The node's own picker still processes every sample, and gets each
    block that causes output at the same time as without batching.
    """
    picker, due_s = Picker(), first_due_s
    batch: list[SampleBlock] = []
    for block in blocks:
        if batch and not _is_contiguous(batch[-1], block):
            yield _join_blocks(batch)
            batch = []
        batch.append(block)
        if picker.process_block(block) or block.start_time >= due_s:
            yield _join_blocks(batch)
            batch, due_s = [], block.start_time + BATCH_S_MAX
    if batch:
        yield _join_blocks(batch)


def _is_contiguous(block: SampleBlock, next_block: SampleBlock) -> bool:
    return round((next_block.start_time - block.start_time) * next_block.sample_rate_hz) == len(
        block.vertical
    )


def _join_blocks(blocks: list[SampleBlock]) -> SampleBlock:
    axes = zip(*((block.east, block.north, block.vertical) for block in blocks), strict=True)
    return SampleBlock(
        blocks[0].start_time, blocks[0].sample_rate_hz, *(array("d", itertools.chain(*axis)) for axis in axes)
    )


def _end_with_quiet(blocks: Iterator[SampleBlock], end_s: float) -> Iterator[SampleBlock]:
    """After `end_s` the sensor works but triggers nothing, so that the catalog can catch up."""
    for block in blocks:
        if block.start_time < end_s:
            yield block
            continue
        east, north, vertical = (
            [axis[0] + index % 2 * _QUIET_NOISE_M_S2 for index in range(round(block.sample_rate_hz))]
            for axis in (block.east, block.north, block.vertical)
        )
        for start_s in itertools.count(block.start_time):
            yield SampleBlock(start_s, block.sample_rate_hz, east, north, vertical)
