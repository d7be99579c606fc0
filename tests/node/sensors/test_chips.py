"""The chip drivers against emulated registers, in virtual time."""

import asyncio
import contextlib
import errno
import math
import random

import numpy as np
import pytest

from quakemesh.node.sensors.chip_reader import ChipReader
from quakemesh.node.sensors.chips import CHIP_TYPES
from quakemesh.node.sensors.factory import open_sensor
from quakemesh.node.waveform_buffer import WaveformBuffer
from quakemesh.seismology.picking.picker import Picker
from quakemesh.seismology.types import Trigger
from support.real_data import PLEASANT_HILL_ORIGIN_TIME, read_pleasant_hill_blocks
from support.seismology.signals import join_samples
from support.sensors.chip_emulators import (
    EMULATOR_TYPES,
    GRAVITY_M_S2,
    EmulatedAdxl355,
    EmulatedLsm6ds3,
    EmulatedMpu6050,
    build_motion,
)
from support.sensors.i2c_bus import attach_virtual_bus
from support.waiting import TIMEOUT_S

every_chip = pytest.mark.parametrize("emulator_type", EMULATOR_TYPES)
START_TIME = 1_800_000_000.0
RAMP_M_S3 = 10.0


def get_ramp(time):
    """The x axis encodes the time within 6 s, so that each sample shows whether it is dated correctly."""
    return RAMP_M_S3 * ((time + 3) % 6 - 3), -2.0, GRAVITY_M_S2


class Rig:
    def __init__(self, monkeypatch, directory):
        self._monkeypatch, self._path = monkeypatch, directory / "i2c"
        self._path.touch()

    def attach_chip(self, chip, lateness_s_max=0.001, **options):
        self.bus, self.clock = attach_virtual_bus(self._monkeypatch, [chip], lateness_s_max)
        config_types = {item.config_type.__struct_config__.tag: item.config_type for item in CHIP_TYPES}
        self.config = config_types[chip.kind](self._path, **options)
        self.results = ChipReader(self.config).read_blocks()

    def read_blocks(self, duration_s):
        """Also keep in `delays_s` how old each block's first sample was."""
        end_time, blocks, self.delays_s = self.clock.now + duration_s, [], []
        while self.clock.now < end_time:
            if (block := next(self.results)) is not None:
                blocks.append(block)
                self.delays_s.append(self.clock.time() - block.start_time)
        return blocks


@pytest.fixture
def rig(monkeypatch, tmp_path):
    return Rig(monkeypatch, tmp_path)


def list_times(blocks):
    return np.concatenate(
        [item.start_time + np.arange(len(item.east)) / item.sample_rate_hz for item in blocks]
    )


def assert_true_samples(blocks, error_s_max=0.02):
    """Noise adds up to 12 ms to the time that the x axis shows."""
    east, north, vertical = join_samples(blocks)
    errors_s = (east / RAMP_M_S3 - list_times(blocks) + 3) % 6 - 3
    assert np.abs(errors_s).max() < error_s_max
    assert np.abs(north + 2.0).max() < 0.2 and np.abs(vertical - GRAVITY_M_S2).max() < 0.25


@every_chip
@pytest.mark.parametrize("rate_error", [-0.08, 0.0, 0.03])
def test_every_sample_arrives_promptly_with_its_true_time_despite_drift(rig, emulator_type, rate_error):
    chip = emulator_type(get_ramp, lambda time: rate_error + 0.002 * math.sin((time - START_TIME) / 20))
    rig.attach_chip(chip)
    blocks = rig.read_blocks(30)
    times = list_times(blocks)

    assert_true_samples(blocks)
    assert times[0] < START_TIME + 1.6
    true_times = np.array(chip.sample_times)
    first_index = np.abs(true_times - times[0]).argmin()
    assert len(true_times) - first_index - len(times) <= 1
    assert np.abs(times - true_times[first_index:][: len(times)]).max() < 0.006
    assert max(rig.delays_s) - chip.filter_delay_s < 0.025


@every_chip
def test_blocks_are_contiguous_enough_for_a_compact_recording_and_keep_the_picker_armed(rig, emulator_type):
    rig.attach_chip(emulator_type(rate_error=lambda _time: 0.049))
    buffer, picker = WaveformBuffer(), Picker()
    for block in rig.read_blocks(60):
        buffer.add_block(block)
        assert not picker.process_block(block)
        assert picker.is_armed or block.start_time < START_TIME + 5
    assert len(buffer.select_segments(0, 2e9)) < 30


@every_chip
@pytest.mark.parametrize("pause_s", [0.2, 0.7, 2.0, 20.0])
@pytest.mark.parametrize("transfer_number", [0, 1, 2])
def test_pause_before_any_transfer_leaves_at_most_a_gap(rig, emulator_type, pause_s, transfer_number):
    rig.attach_chip(emulator_type(get_ramp, lambda _time: 0.03))
    blocks = rig.read_blocks(3)
    pauses_s = iter([0.0] * transfer_number + [pause_s])
    rig.bus.before_transfer = lambda _register: rig.clock.wait_for_bus(next(pauses_s, 0.0))
    blocks += rig.read_blocks(pause_s + 2)

    assert_true_samples(blocks, 0.025)
    gaps_s = np.diff(list_times(blocks))
    assert gaps_s.min() > 0 and gaps_s.max() < (0.02 if pause_s == 0.2 else pause_s + 0.2)
    assert rig.clock.time() - blocks[-1].start_time < 0.05


@every_chip
def test_busy_process_loses_no_sample(rig, emulator_type):
    """Another thread then keeps the interpreter's lock for 5 ms at each transfer."""
    rig.attach_chip(emulator_type(get_ramp, lambda _time: 0.03), lateness_s_max=0.05)
    rig.bus.before_transfer = lambda _register: rig.clock.wait_for_bus(0.005)
    blocks = rig.read_blocks(20)
    assert_true_samples(blocks, 0.025)
    assert np.diff(list_times(blocks)).max() < 0.025


@every_chip
def test_failed_transfers_cost_short_gaps(rig, emulator_type, caplog):
    rig.attach_chip(emulator_type(get_ramp))
    blocks, rng, failure_times = rig.read_blocks(2), random.Random(1), [0.0]

    def fail_sometimes(_register):
        if rng.random() < 0.01 and rig.clock.now > failure_times[-1] + 0.2:
            failure_times.append(rig.clock.now)
            raise OSError(errno.EREMOTEIO, "Remote I/O error")

    rig.bus.before_transfer = fail_sometimes
    blocks += rig.read_blocks(10)
    assert len(failure_times) > 5 and "samples were lost: [Errno 121]" in caplog.text
    assert_true_samples(blocks, 0.025)
    assert np.diff(list_times(blocks)).max() < 0.1


@pytest.mark.parametrize(
    ("emulator_type", "entry_bytes"),
    [(EmulatedAdxl355, 3), (EmulatedLsm6ds3, 2), (EmulatedMpu6050, 2), (EmulatedMpu6050, 3)],
)
def test_lost_fifo_entry_does_not_swap_the_axes(rig, emulator_type, entry_bytes):
    rig.attach_chip(chip := emulator_type(get_ramp))
    rig.read_blocks(2)
    rig.clock.wait_for_bus(0.05)
    chip.advance_to(rig.clock.time())
    chip.pop_bytes(entry_bytes)
    assert_true_samples(rig.read_blocks(1))


@pytest.mark.parametrize("byte_count", range(6))
def test_incomplete_read_of_an_mpu6050_yields_no_wrong_sample(rig, byte_count):
    rig.attach_chip(chip := EmulatedMpu6050(get_ramp))
    rig.read_blocks(2)

    def leave_transfer(length):
        del chip.pop_bytes
        return chip.pop_bytes(byte_count).ljust(length, b"\xff")

    chip.pop_bytes = leave_transfer
    blocks = rig.read_blocks(0.9)
    assert_true_samples(blocks)
    assert len(list_times(blocks)) > 80


def test_count_during_the_write_of_a_sample_loses_none(rig):
    rig.attach_chip(chip := EmulatedMpu6050(get_ramp))
    blocks = rig.read_blocks(2)

    def count_partial_sample(register, length):
        del chip.read_registers
        return (int.from_bytes(chip.read_registers(register, length)) + 2).to_bytes(length)

    chip.read_registers = count_partial_sample
    assert np.diff(list_times(blocks + rig.read_blocks(0.5))).max() < 0.015


def test_mpu6050_clone_is_read(rig):
    rig.attach_chip(chip := EmulatedMpu6050(get_ramp))
    chip.registers[0x75] = 0x72
    assert_true_samples(rig.read_blocks(2))


@pytest.mark.parametrize("step_s", [-3600.0, -0.05, 0.05, 86400.0])
def test_times_follow_a_step_of_the_clock(rig, step_s):
    rig.attach_chip(chip := EmulatedAdxl355())
    rig.read_blocks(10)
    rig.bus.get_time = lambda: START_TIME + rig.clock.now
    rig.clock.wall_offset_s += step_s
    blocks = rig.read_blocks(10)
    assert all(0.0 < delay_s - chip.filter_delay_s < 0.03 for delay_s in rig.delays_s)
    assert all(abs(block.sample_rate_hz - 125) < 1 for block in blocks)


def test_impossible_rate_is_an_error(rig):
    rig.attach_chip(EmulatedAdxl355(rate_error=lambda _time: -0.3))
    with pytest.raises(OSError, match=r"samples at 8\d\.\d Hz; expected 125 Hz"):
        rig.read_blocks(3)


@every_chip
def test_strong_shaking_is_not_clipped(rig, emulator_type):
    motion = 3.5 * GRAVITY_M_S2, -3.5 * GRAVITY_M_S2, 3 * GRAVITY_M_S2
    rig.attach_chip(emulator_type(lambda _time: motion), vertical_axis="x", vertical_offset_m_s2=1.0)
    expected = motion[1], motion[2], motion[0] - 1.0
    assert np.mean(join_samples(rig.read_blocks(2)), axis=1) == pytest.approx(expected, abs=0.02)


@every_chip
@pytest.mark.parametrize("fault", ["power", "wire"])
async def test_chip_is_set_up_again_after_it_lost_its_power_or_a_wire(rig, emulator_type, fault, caplog):
    rig.attach_chip(chip := emulator_type(get_ramp))
    fault_time = START_TIME + 2

    def inject_fault(_register):
        nonlocal fault_time
        if rig.clock.time() > fault_time:
            fault_time, rig.bus.chips = math.inf, {} if fault == "wire" else rig.bus.chips
            chip.cycle_power()
        elif "reconnecting" in caplog.text:
            rig.bus.chips = {chip.address: chip}

    rig.bus.before_transfer, blocks = inject_fault, []
    async with asyncio.timeout(TIMEOUT_S), contextlib.aclosing(open_sensor(rig.config)) as stream:
        async for block in stream:
            blocks.append(block)
            if block.start_time > START_TIME + 4:
                break
    assert ("delivers no samples" if fault == "power" else "Remote I/O error") in caplog.text
    assert_true_samples(blocks)


@every_chip
@pytest.mark.parametrize("station_code", ["NP.1844", "CE.58360"])
def test_real_accelerogram_gives_the_p_pick_the_timing_and_the_peak_of_the_original(
    rig, emulator_type, station_code
):
    original = read_pleasant_hill_blocks(station_code, 1.0)
    original = [block for block in original if -10 < block.start_time - PLEASANT_HILL_ORIGIN_TIME < 10]
    shift_s, axes = START_TIME + 1 - original[0].start_time, join_samples(original)
    axes = axes - np.mean(axes[:, :500], axis=1, keepdims=True)
    get_motion = build_motion(list_times(original) + shift_s, axes)
    rig.attach_chip(chip := emulator_type(get_motion, lambda _time: 0.03))
    blocks = rig.read_blocks(21)

    def find_first_pick(blocks):
        picker = Picker()
        outputs = (output for block in blocks for output in picker.process_block(block))
        return next(output.arrival_time for output in outputs if isinstance(output, Trigger))

    # Noise hides the start of these P waves. Their S waves follow after about 2 s.
    delay_s = find_first_pick(blocks) - shift_s - find_first_pick(original)
    assert -0.02 < delay_s < (0.03 if max(chip.get_noise_m_s2()) < 0.002 else 0.6)
    samples, times = np.transpose(join_samples(blocks)), list_times(blocks)
    misfits = {
        lag_s: np.std(samples - [get_motion(time + lag_s) for time in times]) for lag_s in (-0.008, 0, 0.008)
    }
    assert min(misfits, key=misfits.get) == 0
    assert np.abs(samples[:, :2]).max() == pytest.approx(np.abs(axes[:2]).max(), rel=0.1)
