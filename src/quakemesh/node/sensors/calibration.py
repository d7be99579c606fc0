"""Checks a short recording of a sensor at rest: scale, orientation, noise, sample rate and clock."""

import asyncio
import contextlib
import math
import statistics
import time
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from quakemesh.node.sensors.feed import BlockStream
from quakemesh.seismology.ground_motion import GRAVITY_M_S2
from quakemesh.seismology.types import FloatArray, SampleBlock

SAMPLE_COUNT_MIN = 30
SAMPLE_COUNT_MAX = 200_000
SAMPLE_RATE_TOLERANCE = 0.05
SCALE_TOLERANCE = 0.15
TILT_DEGREES_MAX = 15.0
NOISE_M_S2_MAX = 0.03
DELAY_S_MAX = 0.5
"""A longer delay leaves too little of the alert's latency budget."""

_CLOCK_LEAD_S_MAX = 0.1
# A smaller constant offset means that the sensor subtracts gravity itself.
_GRAVITY_OFFSET_M_S2_MIN = 0.7


class Finding(NamedTuple):
    """`remedy` is None if the measurement is acceptable."""

    name: str
    measurement: str
    remedy: str | None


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


def check_recording(recording: Sequence[ReceivedBlock]) -> list[Finding]:
    blocks = [block for block, _ in recording]
    sample_count = sum(len(block.vertical) for block in blocks)
    if sample_count < SAMPLE_COUNT_MIN:
        remedy = (
            "Check the sensor's power and cable, that it sends all three axes, and the [sensor] settings."
        )
        return [Finding("data", f"{sample_count} samples received", remedy)]
    samples = np.hstack([[block.east, block.north, block.vertical] for block in blocks])
    if invalid_count := int((~np.isfinite(samples)).sum()):
        return [Finding("data", f"{invalid_count} values are not numbers", "Check the sensor's wiring.")]
    return [
        *_check_sample_rate(blocks),
        *_check_gravity(np.median(samples, axis=1)),
        _check_noise(samples.std(axis=1)),
        _check_delay(recording),
    ]


def _check_sample_rate(blocks: Sequence[SampleBlock]) -> list[Finding]:
    if len(blocks) < 2:
        return []
    elapsed_s = blocks[-1].start_time - blocks[0].start_time
    measured_hz = sum(len(block.vertical) for block in blocks[:-1]) / elapsed_s if elapsed_s > 0 else math.inf
    is_valid = math.isclose(measured_hz, blocks[0].sample_rate_hz, rel_tol=SAMPLE_RATE_TOLERANCE)
    measurement = f"{measured_hz:.1f} Hz received, {blocks[0].sample_rate_hz:g} Hz expected"
    remedy = "Correct sample_rate_hz. If it is correct, samples are being lost: use a wired connection."
    return [Finding("sample rate", measurement, None if is_valid else remedy)]


def _check_gravity(offset: FloatArray) -> list[Finding]:
    magnitude = math.hypot(*offset)
    if magnitude < _GRAVITY_OFFSET_M_S2_MIN:
        return [
            Finding("scale", f"not checked: the sensor removes gravity (offset {magnitude:.2g} m/s²)", None)
        ]
    scale = magnitude / GRAVITY_M_S2
    tilt_degrees = math.degrees(math.atan2(math.hypot(offset[0], offset[1]), abs(offset[2])))
    scale_remedy = f"Multiply counts_per_m_s2 by {scale:.4g}."
    tilt_remedy = "Level the sensor, and check that its vertical axis is the third."
    return [
        Finding(
            "scale",
            f"gravity reads {magnitude:.2f} m/s², {GRAVITY_M_S2:.2f} expected",
            scale_remedy if abs(scale - 1) > SCALE_TOLERANCE else None,
        ),
        Finding("tilt", f"{tilt_degrees:.0f}°", tilt_remedy if tilt_degrees > TILT_DEGREES_MAX else None),
    ]


def _check_noise(noise: FloatArray) -> Finding:
    remedy = None
    if noise.min() < 1e-9:
        remedy = (
            "An axis is constant. Check the wiring and the sensor's range setting, or replace the sensor."
        )
    elif noise.max() > NOISE_M_S2_MAX:
        remedy = "Fix the sensor to a concrete floor away from appliances, and keep the room still."
    return Finding("noise", "{:.2g} east, {:.2g} north, {:.2g} vertical (m/s² RMS)".format(*noise), remedy)


def _check_delay(recording: Sequence[ReceivedBlock]) -> Finding:
    delay_s = statistics.median(
        received_time - block.start_time - (len(block.vertical) - 1) / 2 / block.sample_rate_hz
        for block, received_time in recording
    )
    remedy = None
    if delay_s < -_CLOCK_LEAD_S_MAX:
        remedy = "The sensor's clock is ahead of this computer's. Enable NTP on both."
    elif delay_s > DELAY_S_MAX:
        remedy = "Enable NTP on the sensor and this computer, and set the sensor to send shorter packets."
    return Finding("delay", f"{delay_s:.2f} s from sample to node", remedy)
