"""The times, delay and CPU cost of the chip drivers, on emulated chips. See journal/sensor-chips.md."""

import asyncio
import contextlib
import math
import tempfile
import time
from pathlib import Path

import numpy as np
import pytest
import uvloop

from quakemesh.node.sensors import chip_reader
from quakemesh.node.sensors.chips import CHIP_TYPES
from quakemesh.node.sensors.factory import open_sensor
from quakemesh.node.waveform_buffer import WaveformBuffer
from quakemesh.seismology.picking.picker import Picker
from support.sensors.chip_emulators import EMULATOR_TYPES
from support.sensors.i2c_bus import EmulatedBus, attach_virtual_bus

VIRTUAL_DURATION_S, REAL_DURATION_S = 900, 15


def format_percentiles_ms(values):
    return " / ".join(f"{1000 * value:.1f}" for value in np.percentile(np.abs(values), [50, 99, 100]))


def find_true_times(chip, blocks):
    """Return the assigned and the true times. No sample may be missing."""
    times = np.concatenate(
        [item.start_time + np.arange(len(item.east)) / item.sample_rate_hz for item in blocks]
    )
    true_times = np.array(chip.sample_times)
    return times, true_times[np.abs(true_times - times[0]).argmin() :][: len(times)]


def measure_virtual_run(emulator_type, config):
    """The oscillator is 3% fast, and swings by 0.2% in 10 minutes."""
    chip = emulator_type(rate_error=lambda now: 0.03 + 0.002 * math.sin(now * math.tau / 600))
    blocks, buffer, picker, pick_count = [], WaveformBuffer(), Picker(), 0
    with pytest.MonkeyPatch.context() as monkeypatch:
        _, clock = attach_virtual_bus(monkeypatch, [chip])
        with contextlib.closing(chip_reader.ChipReader(config).read_blocks()) as results:
            while clock.now < VIRTUAL_DURATION_S:
                if (block := next(results)) is not None:
                    blocks.append(block)
                    buffer.add_block(block)
                    pick_count += len(picker.process_block(block))
    segment_count = len(buffer.select_segments(clock.time() - 90, clock.time()))
    return format_percentiles_ms(np.subtract(*find_true_times(chip, blocks))), segment_count, pick_count


async def measure_real_run(emulator_type, config):
    """The CPU time includes the picker, and excludes the emulator, which takes the kernel driver's part."""
    chip = emulator_type(rate_error=lambda _now: 0.03)
    bus, emulator_s = EmulatedBus([chip], time.time, time.sleep), 0.0
    blocks, received_times, picker = [], [], Picker()

    def handle_ioctl(*arguments):
        nonlocal emulator_s
        start_s = time.thread_time()
        bus.handle_ioctl(*arguments)
        emulator_s += time.thread_time() - start_s

    with pytest.MonkeyPatch.context() as monkeypatch, contextlib.suppress(TimeoutError):
        monkeypatch.setattr("smbus2.smbus2.ioctl", handle_ioctl)
        async with contextlib.aclosing(open_sensor(config)) as stream, asyncio.timeout(REAL_DURATION_S):
            await anext(stream)
            start_s, start_time = time.process_time() - emulator_s, time.monotonic()
            async for block in stream:
                received_times += [time.time()] * len(block.east)
                blocks.append(block)
                picker.process_block(block)
    cpu_ms = 1000 * (time.process_time() - emulator_s - start_s) / (time.monotonic() - start_time)
    times, true_times = find_true_times(chip, blocks)
    delays_s = received_times - true_times - chip.filter_delay_s
    return format_percentiles_ms(times - true_times), format_percentiles_ms(delays_s), f"{cpu_ms:.1f}"


def main():
    print("Times are p50 / p99 / maximum in ms.\n")
    print("| Chip | Virtual: error | Segments in 90 s | Picks | Real: error | From the FIFO | CPU, ms/s |")
    with tempfile.NamedTemporaryFile() as bus_file:
        for chip_type in CHIP_TYPES:
            config = chip_type.config_type(Path(bus_file.name))
            emulator_type = next(item for item in EMULATOR_TYPES if item.kind == config.__struct_config__.tag)
            cells = (
                *measure_virtual_run(emulator_type, config),
                *uvloop.run(measure_real_run(emulator_type, config)),
            )
            print("|", " | ".join(map(str, (chip_type.__name__, *cells))), "|", flush=True)
