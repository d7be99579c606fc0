"""Checks a short recording of a sensor at rest: scale, orientation, noise, sample rate and clock."""

import asyncio
import contextlib
import math
import statistics
import time
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from quakemesh.node.sensors.checks import (
    DELAY_S_MAX,
    GRAVITY_TOLERANCE,
    Finding,
    RestState,
    check_delay,
    check_gaps,
    check_rest_state,
)
from quakemesh.node.sensors.config import ChipConfig, OpenEewConfig, SensorConfig
from quakemesh.node.sensors.feed import BlockStream, ReceiptDatedBlock
from quakemesh.protocol.waveforms import select_valid_samples
from quakemesh.seismology.picking.picker import WARM_UP_S, Picker
from quakemesh.seismology.types import SampleBlock

SAMPLE_COUNT_MIN = 30
SAMPLE_COUNT_MAX = 200_000
SAMPLE_RATE_TOLERANCE = 0.05

_CLOCK_LEAD_S_MAX = 0.1


class ReceivedBlock(NamedTuple):
    block: SampleBlock
    received_time: float


async def record_blocks(blocks: BlockStream, duration_s: float) -> list[ReceivedBlock]:
    """Return the blocks that arrive within `duration_s`, but no more than that much signal from a file."""
    recording: list[ReceivedBlock] = []
    sample_count = 0
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(duration_s), contextlib.aclosing(blocks):
            async for block in blocks:
                recording.append(ReceivedBlock(block, time.time()))
                sample_count += len(block.vertical)
                if sample_count >= min(duration_s * block.sample_rate_hz, SAMPLE_COUNT_MAX):
                    break
    return recording


def check_recording(recording: Sequence[ReceivedBlock], config: SensorConfig | None = None) -> list[Finding]:
    blocks = [block for block, _ in recording]
    sample_count = sum(len(block.vertical) for block in blocks)
    if sample_count < SAMPLE_COUNT_MIN:
        remedy = (
            "Check the sensor's power and cable, that it sends all three axes, and the [sensor] settings."
        )
        return [Finding("data", f"{sample_count} samples received", remedy)]
    samples = np.hstack([[block.east, block.north, block.vertical] for block in blocks])
    if invalid_count := sample_count - len(select_valid_samples(samples.T)):
        return [
            Finding(
                "data",
                f"{invalid_count} samples are not numbers or impossibly large",
                "Check the sensor's wiring.",
            )
        ]
    return [
        *_check_sample_rate(blocks, config),
        *_check_timestamps(blocks, config),
        *check_gaps(_measure_armed_share(blocks)),
        *check_rest_state(RestState.from_samples(samples), config, GRAVITY_TOLERANCE),
        check_delay(_measure_delay_s(recording), -_CLOCK_LEAD_S_MAX, DELAY_S_MAX),
    ]


def _check_sample_rate(blocks: Sequence[SampleBlock], config: SensorConfig | None) -> list[Finding]:
    if len(blocks) < 2:
        return []
    elapsed_s = blocks[-1].start_time - blocks[0].start_time
    measured_hz = sum(len(block.vertical) for block in blocks[:-1]) / elapsed_s if elapsed_s > 0 else math.inf
    is_valid = math.isclose(measured_hz, blocks[0].sample_rate_hz, rel_tol=SAMPLE_RATE_TOLERANCE)
    measurement = f"{measured_hz:.1f} Hz received, {blocks[0].sample_rate_hz:g} Hz expected"
    remedy = "Correct sample_rate_hz. If it is correct, samples are being lost: use a wired connection."
    if isinstance(config, ChipConfig):
        remedy = "Samples are being lost: check the board's contacts, and use shorter wires."
    return [Finding("sample rate", measurement, None if is_valid else remedy)]


def _check_timestamps(blocks: Sequence[SampleBlock], config: SensorConfig | None) -> list[Finding]:
    if 2 * sum(isinstance(block, ReceiptDatedBlock) for block in blocks) <= len(blocks):
        return []
    remedy = (
        "Install firmware that sends fractions of a second in device_t. "
        "If the broker is on the same wired network, you can set allow_whole_seconds = true instead."
    )
    is_allowed = isinstance(config, OpenEewConfig) and config.allow_whole_seconds
    measurement = "whole seconds, so a lost or delayed message can misdate a pick"
    return [Finding("timestamps", measurement, None if is_allowed else remedy)]


def _measure_armed_share(blocks: Sequence[SampleBlock]) -> float:
    picker, duration_s, armed_s = Picker(), 0.0, 0.0
    for block in blocks:
        picker.process_block(block)
        block_s = len(block.vertical) / block.sample_rate_hz
        armed_s += block_s * (picker.is_armed or duration_s < WARM_UP_S)
        duration_s += block_s
    return armed_s / duration_s


def _measure_delay_s(recording: Sequence[ReceivedBlock]) -> float:
    return statistics.median(
        received_time - block.start_time - (len(block.vertical) - 1) / 2 / block.sample_rate_hz
        for block, received_time in recording
    )
