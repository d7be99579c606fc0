"""Delivers a node's samples in real time, stamped by the node's own clock."""

import asyncio
import itertools
import math
import time
from collections.abc import AsyncIterator, Iterator

import msgspec

from quakemesh.seismology.picker import Picker
from quakemesh.seismology.types import SampleBlock
from quakemesh.simulation.cluster.host import Host

BATCH_S_MAX = 2.5

_GOLDEN_RATIO = 1.618034
_QUIET_NOISE_M_S2 = 1e-6


async def stream_blocks(host: Host, node_index: int) -> AsyncIterator[SampleBlock]:
    """Yield each block once its last sample has been taken. After a pause, the missed blocks come at once."""
    state, plan = host.state, host.plan
    start_time = await state.wait_for_start_time()
    end_s = math.inf if host.options.is_interactive else plan.scenario.duration_s

    def get_injected_times() -> tuple[list[float], list[float]]:
        return state.injected_quake_times_s.list_times(), state.injected_burst_times_s.list_times()

    # Real sensors are not in phase, and nodes in phase would all wake at once.
    phase = node_index * _GOLDEN_RATIO % 1
    first_sample_s = max(0.0, time.time() - start_time) + phase * host.block_s
    blocks = _end_with_quiet(
        plan.world.generate_blocks(node_index, first_sample_s, host.block_s, get_injected_times), end_s
    )
    for block in (
        batch_blocks(blocks, first_sample_s + phase * BATCH_S_MAX) if host.batches_blocks else blocks
    ):
        last_sample_s = block.start_time + (len(block.vertical) - 1) / block.sample_rate_hz
        await asyncio.sleep(start_time + last_sample_s - time.time())
        block_time = start_time + block.start_time + state.clock_offsets_s.item(node_index)
        yield msgspec.structs.replace(block, start_time=block_time)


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
        blocks[0].start_time, blocks[0].sample_rate_hz, *(list(itertools.chain(*axis)) for axis in axes)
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
