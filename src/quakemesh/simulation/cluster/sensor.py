"""Delivers a node's samples in real time, stamped by the node's own clock."""

import asyncio
import itertools
import math
import time
from collections.abc import AsyncIterator, Iterator

import msgspec

from quakemesh.seismology.types import SampleBlock
from quakemesh.simulation.cluster.host import Host

_QUIET_NOISE_M_S2 = 1e-6


async def stream_blocks(host: Host, node_index: int) -> AsyncIterator[SampleBlock]:
    """Yield each block once its last sample has been taken. After a pause, the missed blocks come at once."""
    state, plan = host.state, host.plan
    start_time = await state.wait_for_start_time()
    end_s = math.inf if host.options.is_interactive else plan.scenario.duration_s

    def get_injected_times() -> tuple[list[float], list[float]]:
        return state.injected_quake_times_s.list_times(), state.injected_burst_times_s.list_times()

    # Real sensors are not in phase, and nodes in phase would all wake at once.
    phase_s = node_index * 0.618034 % 1 * host.block_s
    first_sample_s = max(0.0, time.time() - start_time) + phase_s
    blocks = plan.world.generate_blocks(node_index, first_sample_s, host.block_s, get_injected_times)
    for block in _end_with_quiet(blocks, end_s):
        last_sample_s = block.start_time + (len(block.vertical) - 1) / block.sample_rate_hz
        await asyncio.sleep(start_time + last_sample_s - time.time())
        block_time = start_time + block.start_time + state.clock_offsets_s.item(node_index)
        yield msgspec.structs.replace(block, start_time=block_time)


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
