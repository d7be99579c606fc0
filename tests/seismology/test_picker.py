import math

import msgspec
import numpy as np
import pytest

from quakemesh.seismology.picking.picker import Picker
from quakemesh.seismology.types import AmplitudeUpdate, PhaseHint, SampleBlock
from support.seismology.signals import Signal, pick_arrival_times, pick_triggers, run_picker

SAMPLE_RATES_HZ = (31.25, 50.0, 100.0, 125.0, 200.0, 1000.0)


def select_updates(signal, arrival_time):
    return [
        output
        for output in run_picker(signal.build_blocks())
        if isinstance(output, AmplitudeUpdate) and abs(output.arrival_time - arrival_time) < 0.1
    ]


RESEMBLES_A_TONE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="one sinusoid under 4 Hz is withheld until its decay shows"
)


@pytest.mark.parametrize("tilt_degrees", (55, 90, 120, 180))
def test_tilted_sensor_picks_a_vertical_wave_as_p(tilt_degrees):
    signal = Signal(12).add_wave(5.0, 0.1).add_wave(9.0, 1.0, axis=1)
    rotated = (signal.samples[1] + 1j * signal.samples[2]) * np.exp(1j * np.radians(tilt_degrees))
    signal.samples[1:] = rotated.real, rotated.imag
    signal.samples[:, :3] = math.nan
    assert [item.phase_hint for item in pick_triggers(signal.build_blocks())] == [PhaseHint.P, PhaseHint.S]
    assert run_picker(signal.build_blocks(1)) == run_picker(signal.build_blocks(1200))


@pytest.mark.parametrize("sideways_samples", (slice(0, 1000), slice(1000, None)), ids=["righted", "fallen"])
def test_sensor_that_is_turned_while_it_runs_is_leveled_again(sideways_samples):
    signal = Signal(45).add_wave(40.0, 0.1)
    signal.samples[:, sideways_samples] = signal.samples[::-1, sideways_samples].copy()
    triggers = [item for item in pick_triggers(signal.build_blocks()) if item.arrival_time > 11]
    assert [(round(item.arrival_time), item.phase_hint) for item in triggers] == [(40, PhaseHint.P)]


@pytest.mark.parametrize("sample_rate_hz", SAMPLE_RATES_HZ)
def test_onset_is_picked_once_at_any_sample_rate(sample_rate_hz):
    blocks = Signal(30, sample_rate_hz).add_wave(4.0, 0.3).build_blocks()
    assert pick_arrival_times(blocks) == pytest.approx([4.0], abs=0.003 + 1 / sample_rate_hz)


@pytest.mark.parametrize("sample_rate_hz", (100.0, 200.0))
@pytest.mark.parametrize(
    ("frequency_hz", "delay_s_max"),
    (pytest.param(2, 0.05, marks=RESEMBLES_A_TONE), (2, 0.45), (6, 0.05), (15, 0.05), (30, 0.05)),
)
def test_trigger_is_emitted_within_50_ms_of_a_sharp_onset(sample_rate_hz, frequency_hz, delay_s_max):
    picker = Picker()
    blocks = Signal(6, sample_rate_hz).add_wave(5.0, 1.0, frequency_hz=frequency_hz).build_blocks(1)
    emission_time = next(block.start_time for block in blocks if picker.process_block(block))
    assert 5.0 < emission_time <= 5.0 + delay_s_max


@pytest.mark.parametrize("sample_count", (1, 7, 32, 100))
def test_output_is_independent_of_block_size(sample_count):
    signal = Signal(40).add_wave(12.0, 0.05).add_wave(16.0, 1.0, axis=0)
    signal.samples[0, 500] += 3
    signal.samples[:, 700:750] = math.nan
    signal.samples[1, 1230] = math.inf
    expected = run_picker(signal.build_blocks(4000, start_time=1.8e9))
    assert len(expected) >= 12
    assert run_picker(signal.build_blocks(sample_count, start_time=1.8e9)) == expected


@pytest.mark.parametrize("seed", range(30))
def test_random_mix_of_waves_and_faults_gives_valid_output_for_any_block_size(seed):
    rng = np.random.default_rng(seed)
    signal = Signal(40, float(rng.choice([10, 20, 31.25, 100, 250, 500])), seed)
    for _ in range(8):
        signal.add_wave(
            rng.uniform(0, 40), 10 ** rng.uniform(-2, 1), rng.uniform(0.1, 3), 3.3, rng.integers(3)
        )
        start_index, length = rng.integers(len(signal.times)), int(10 ** rng.uniform(0, 2))
        signal.samples[rng.integers(3) :, start_index : start_index + length] = rng.choice(
            [math.nan, 0, 19.6]
        )
    outputs = run_picker(signal.build_blocks(int(rng.integers(1, 50))))
    assert outputs == run_picker(signal.build_blocks(20_000))
    assert all(0 <= value < 1000 for output in outputs for value in msgspec.structs.astuple(output))


@pytest.mark.parametrize("sample_rate_hz", (31.25, 100.0))
def test_an_hour_of_sensor_noise_causes_no_pick(sample_rate_hz):
    assert run_picker(Signal(3600, sample_rate_hz).build_blocks()) == []


def test_quality_increases_with_the_signal_to_noise_ratio():
    triggers = [pick_triggers(Signal(8).add_wave(5.0, peak).build_blocks())[0] for peak in (0.03, 0.08, 5.0)]
    assert 0 < triggers[0].quality < triggers[1].quality < triggers[2].quality == 1


@pytest.mark.parametrize("frequency_hz", (4, 10, 30))
def test_dominant_frequency(frequency_hz):
    outputs = run_picker(Signal(10).add_wave(5.0, 1.0, frequency_hz=frequency_hz).build_blocks())
    assert [output.frequency_hz for output in outputs] == pytest.approx([frequency_hz] * 6, rel=0.25)


def test_updates_separate_sustained_shaking_from_an_impulse():
    sustained = select_updates(Signal(40).add_wave(5.0, 0.5, 100).add_wave(5.0, 0.1, 100, 11, 0), 5.0)
    impulse = select_updates(Signal(40).add_wave(5.0, 0.5, decay_s=0.1, frequency_hz=25), 5.0)
    assert [update.duration_s for update in sustained] == [0.25, 0.5, 1, 2, 3, 6, 12, 24]
    assert [update.duration_s for update in impulse] == [0.25, 0.5, 1, 2, 3]
    assert sustained[2].peak_amplitude == pytest.approx(0.5, rel=0.15)
    assert sustained[2].recent_amplitude == pytest.approx(0.5, rel=0.05)
    assert impulse[2].recent_amplitude < 0.05 * impulse[2].peak_amplitude


def test_late_update_reports_the_s_wave_on_the_p_pick():
    updates = select_updates(Signal(40).add_wave(5.0, 0.2).add_wave(9.5, 2.0, axis=0), 5.0)
    assert [update.duration_s for update in updates] == [0.25, 0.5, 1, 2, 3, 5, 6, 12]
    assert updates[5].peak_amplitude == pytest.approx(2.0, rel=0.15)


def test_late_update_reports_a_small_rise_to_strong_shaking():
    updates = select_updates(Signal(40).add_wave(5.0, 0.34).add_wave(12.5, 0.46, axis=0), 5.0)
    assert next(update.duration_s for update in updates if update.peak_amplitude > 0.4) == 8


def test_growing_rupture_keeps_updating_its_first_pick():
    updates = select_updates(Signal(40).add_wave(5.0, 0.1, decay_s=100).add_wave(9.5, 3.0), 5.0)
    assert updates[-1].peak_amplitude > 2.5


def test_smoothly_growing_rupture_is_picked_once():
    signal = Signal(20)
    elapsed_s = np.clip(signal.times - 5.0, 0, 4.5)
    signal.samples[2] += 0.02 * np.exp(1.1 * elapsed_s) * (elapsed_s > 0) * np.sin(38 * signal.times)
    assert len(pick_triggers(signal.build_blocks())) == 1


def test_main_shock_is_not_attributed_to_a_decaying_foreshock():
    updates = select_updates(Signal(40).add_wave(5.0, 0.1).add_wave(9.5, 3.0), 5.0)
    assert updates[-1].peak_amplitude < 0.15


@pytest.mark.parametrize(
    ("first_wave", "second_wave"),
    [
        pytest.param((5.0, 0.1, 3.0), (7.0, 1.0), id="main shock after a foreshock"),
        pytest.param((5.0, 5.0, 5.0), (30.0, 0.4), id="aftershock in the coda"),
        pytest.param((5.0, 0.04, 100.0, 13.0), (9.0, 0.25), id="quake during a truck"),
        pytest.param((5.0, 8.0, 0.1, 25.0), (11.0, 0.04), id="weak quake after a door"),
    ],
)
def test_picker_rearms_without_picking_the_coda(first_wave, second_wave):
    blocks = Signal(150).add_wave(*first_wave).add_wave(*second_wave).build_blocks()
    assert pick_arrival_times(blocks) == pytest.approx([first_wave[0], second_wave[0]], abs=0.05)


def build_coda(sample_rate_hz=100.0):
    """Return slow shaking from 5 s on, which is 0.7 m/s² on a horizontal axis at 20 s."""
    signal = Signal(40, sample_rate_hz).add_wave(5.0, 2.0, 15.0, 1.5, axis=0)
    return signal.add_wave(5.0, 0.8, 15.0, 1.3)


@pytest.mark.parametrize("sample_rate_hz", SAMPLE_RATES_HZ)
def test_aftershock_weaker_than_the_coda_is_picked_for_any_block_size(sample_rate_hz):
    signal = build_coda(sample_rate_hz).add_wave(20.0, 0.1, frequency_hz=8.0)
    for sample_count in (1, 37):
        assert pick_arrival_times(signal.build_blocks(sample_count)) == pytest.approx([5.0, 20.0], abs=0.07)


@pytest.mark.parametrize(("coda_frequency_hz", "frequency_hz"), [(5.0, 12.0), (14.0, 6.0)])
def test_aftershock_with_another_spectrum_is_picked_in_ten_times_its_amplitude(
    coda_frequency_hz, frequency_hz
):
    signal = Signal(30).add_wave(5.0, 2.0, 30.0, coda_frequency_hz).add_wave(20.0, 0.12, 3.0, frequency_hz)
    assert pick_arrival_times(signal.build_blocks()) == pytest.approx([5.0, 20.0], abs=0.07)


def test_aftershock_does_not_inherit_the_amplitude_of_the_coda():
    updates = select_updates(build_coda().add_wave(20.0, 0.1, frequency_hz=8.0), 20.0)
    assert [update.peak_amplitude for update in updates] == pytest.approx(7 * [0.1], rel=0.3)


@pytest.mark.parametrize("size", (0.08, 0.3, 1.0))
@pytest.mark.parametrize("sample_count", (1, 2, 5000), ids=("spike", "double spike", "step"))
def test_glitch_in_a_coda_is_not_picked_and_does_not_hide_an_aftershock(sample_count, size):
    signal = build_coda().add_wave(20.0, 0.1, frequency_hz=8.0)
    signal.samples[2, 1850 : 1850 + sample_count] += size
    assert pick_arrival_times(signal.build_blocks()) == pytest.approx([5.0, 20.0], abs=0.07)


def add_spikes(samples, size):
    samples[1, 500:1500:97] += size


def add_double_spike(samples, size):
    samples[2, 800:802] += size


def add_step(samples, size):
    samples[:, 800:] += size


def add_pulse(samples, size):
    samples[0, 800:810] += size


@pytest.mark.parametrize("sample_rate_hz", (31.25, 100.0, 200.0))
@pytest.mark.parametrize("size", (0.08, 1.0, 19.6))
@pytest.mark.parametrize("add_glitch", (add_spikes, add_double_spike, add_step, add_pulse))
def test_glitch_is_not_picked_and_does_not_hide_a_weak_quake(add_glitch, size, sample_rate_hz):
    quake_time = 1500 / sample_rate_hz + 1
    signal = Signal(quake_time + 5, sample_rate_hz).add_wave(quake_time, 0.04)
    add_glitch(signal.samples, size)
    assert pick_arrival_times(signal.build_blocks()) == pytest.approx([quake_time], abs=0.07)


@pytest.mark.parametrize("value", (math.nan, math.inf, 1e300, 0.0, 19.6))
@pytest.mark.parametrize(
    "span", (slice(0, 1), slice(0, 600), slice(700, 701), slice(700, 710), slice(500, 9000))
)
def test_invalid_or_flat_samples_are_not_picked_and_the_picker_recovers(span, value):
    quake_time = span.stop / 100 + 7
    signal = Signal(quake_time + 5).add_wave(quake_time, 0.05)
    signal.samples[:, span] = value
    assert pick_arrival_times(signal.build_blocks()) == pytest.approx([quake_time], abs=0.05)


def test_clipped_quake_is_picked_once():
    signal = Signal(60).add_wave(5.0, 60.0)
    signal.samples = signal.samples.clip(-19.6, 19.6)
    assert pick_arrival_times(signal.build_blocks()) == pytest.approx([5.0], abs=0.02)


@pytest.mark.parametrize("step_s", (-3600.0, -0.1, 0.1, 3600.0))
def test_clock_step_with_a_changed_offset_is_not_picked(step_s):
    signal = Signal(20).add_wave(15.0, 0.1)
    signal.samples[:, 1000:] += 2.0
    blocks = signal.build_blocks(100)
    blocks[10:] = [
        msgspec.structs.replace(block, start_time=block.start_time + step_s) for block in blocks[10:]
    ]
    assert pick_arrival_times(blocks) == pytest.approx([15.0 + step_s], abs=0.02)


def test_shaking_that_began_in_a_gap_is_not_picked():
    blocks = Signal(40).add_wave(11.0, 1.0).build_blocks(100)
    assert run_picker(blocks[:10] + blocks[13:]) == []


def test_sample_rate_change_and_empty_block_are_not_picked():
    faster = Signal(10, 200.0).add_wave(6.0, 0.2).build_blocks(start_time=10.0)
    blocks = [*Signal(10).build_blocks(), SampleBlock(10.0, 100.0, [], [], []), *faster]
    assert pick_arrival_times(blocks) == pytest.approx([16.0], abs=0.02)


def test_permanent_rise_of_the_noise_is_picked_once():
    signal = Signal(300).add_wave(250.0, 0.5)
    signal.samples[:, 1000:] += np.random.default_rng(1).normal(0, 0.03, (3, 29000))
    assert pick_arrival_times(signal.build_blocks()) == pytest.approx([10.0, 250.0], abs=0.05)
