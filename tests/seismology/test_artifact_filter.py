import numpy as np
import pytest

from quakemesh.seismology.picking.picker import Picker
from quakemesh.seismology.types import AmplitudeUpdate, Trigger
from quakemesh.simulation.wave_packet import WavePacket
from support.seismology.signals import Signal, pick_triggers, run_picker

ONSET_S = 10


def add_tone(signal, amplitude, frequency_hz, rise_s=1e-9, start_s=ONSET_S, duration_s=12):
    elapsed_s = np.maximum(signal.times - start_s, 0)
    envelope = amplitude * np.minimum(elapsed_s / rise_s, 1) * (elapsed_s < duration_s)
    signal.samples += envelope * np.sin(2 * np.pi * frequency_hz * elapsed_s) * [[0.6], [0.8], [1]]
    return signal


def add_quake(signal, start_s, peak, rise_s=0.3):
    packet = WavePacket(start_s, peak / 2, peak, 8, 0.5, rise_s, 2, 2, carrier_seed=1)
    signal.samples += packet.compute_acceleration(signal.times)
    return signal


def run_with_siren(signal, is_drill, siren_s=ONSET_S - 0.25):
    picker, outputs = Picker(), []
    for block in signal.build_blocks():
        if block.start_time == siren_s:
            picker.artifact_filter.expect_siren(0, is_drill)
        outputs += picker.process_block(block)
    return outputs


def list_arrival_times(outputs):
    return [output.arrival_time for output in outputs if isinstance(output, Trigger)]


@pytest.mark.parametrize("sample_rate_hz", [50, 100, 250])
@pytest.mark.parametrize(("amplitude", "frequency_hz"), [(0.3, 2), (3, 2), (1, 1)])
def test_steady_tone_gives_no_output(amplitude, frequency_hz, sample_rate_hz):
    signal = add_tone(Signal(40, sample_rate_hz), amplitude, frequency_hz)
    assert run_picker(signal.build_blocks()) == []


def test_tone_at_the_frequency_of_a_p_wave_gives_a_pick_and_no_update():
    assert [type(item) for item in run_picker(add_tone(Signal(40), 1, 10).build_blocks())] == [Trigger]


def test_quake_during_a_tone_is_picked():
    signal = add_quake(add_tone(Signal(20), 0.5, 2), 16, 0.5)
    assert list_arrival_times(run_picker(signal.build_blocks())) == pytest.approx([16], abs=0.2)


@pytest.mark.parametrize("block_length", [1, 25])
def test_onset_that_resembles_a_tone_is_released_with_its_own_time(block_length):
    signal = Signal(15).add_wave(ONSET_S, 0.3, frequency_hz=2)
    (trigger,) = pick_triggers(signal.build_blocks(block_length))
    assert trigger.arrival_time == pytest.approx(ONSET_S, abs=0.03)
    assert run_picker(signal.build_blocks(block_length)) == run_picker(signal.build_blocks(1500))


@pytest.mark.parametrize("is_drill", [False, True])
@pytest.mark.parametrize("frequency_hz", [7, 23, 44])
def test_own_siren_gives_no_output(frequency_hz, is_drill):
    signal = add_tone(Signal(40), 0.2, frequency_hz, rise_s=1.5)
    assert pick_triggers(signal.build_blocks())
    assert run_with_siren(signal, is_drill) == []


def test_siren_that_does_not_move_the_sensor_changes_no_later_output():
    signal = Signal(20).add_wave(ONSET_S + 4, 0.5)
    assert run_with_siren(signal, is_drill=True) == run_picker(signal.build_blocks()) != []


def test_siren_that_rattles_gives_no_output_in_a_drill():
    signal = Signal(30)
    signal.samples[:, 1000:2000] += np.random.default_rng(1).normal(0, 0.2, (3, 1000))
    assert run_with_siren(signal, is_drill=True) == []


@pytest.mark.parametrize("is_drill", [False, True])
def test_quake_is_picked_while_the_siren_sounds(is_drill):
    signal = add_quake(add_tone(Signal(20), 0.2, 23, rise_s=1.5), 16, 0.3)
    assert list_arrival_times(run_with_siren(signal, is_drill)) == pytest.approx([16], abs=0.2)


@pytest.mark.parametrize(("is_drill", "peak"), [(False, 0.2), (True, 0.1), (True, 0.5), (True, 4)])
def test_quake_just_after_the_sirens_start_is_picked(is_drill, peak):
    outputs = run_with_siren(add_quake(Signal(20), ONSET_S + 1, peak), is_drill)
    assert isinstance(outputs[0], Trigger)
    assert outputs[0].arrival_time == pytest.approx(ONSET_S + 1, abs=0.1)


def test_quake_is_picked_within_a_second_while_the_siren_of_a_drill_starts_to_shake_the_sensor():
    signal = add_quake(add_tone(Signal(ONSET_S + 1.2), 0.2, 23, rise_s=1.5), ONSET_S + 0.1, 0.3)
    assert list_arrival_times(run_with_siren(signal, is_drill=True)) == pytest.approx([ONSET_S], abs=0.2)


@pytest.mark.parametrize("rise_s", [4, 6, 8])
def test_motor_that_spins_up_gives_no_output_in_a_drill(rise_s):
    signal = Signal(ONSET_S + 3.5)
    speeds = np.interp(signal.times, [ONSET_S - 0.01, ONSET_S, ONSET_S + rise_s], [0, 0.1, 1])
    motor = np.sin(2 * np.pi * 0.48 * speeds.cumsum() + [[0], [1], [2]])
    signal.samples += 0.3 * speeds * np.random.default_rng(1).normal(motor, 0.15)
    assert run_with_siren(signal, is_drill=True) == []


def add_rising_rattle(signal):
    envelope = np.interp(signal.times, [ONSET_S, ONSET_S + 8], [0, 0.15])
    signal.samples += envelope * np.random.default_rng(1).normal(size=signal.samples.shape)
    return signal


def test_siren_whose_rattle_builds_up_for_8_s_gives_no_output_in_a_drill():
    assert run_with_siren(add_rising_rattle(Signal(21)), is_drill=True) == []


def test_strong_quake_after_the_tests_of_a_muted_pick_gets_a_pick_of_its_own():
    signal = add_quake(add_rising_rattle(Signal(21)), ONSET_S + 5, 1.5)
    assert list_arrival_times(run_with_siren(signal, is_drill=True)) == pytest.approx([ONSET_S + 5], abs=0.3)


def test_siren_does_not_raise_the_amplitude_of_the_pick_that_it_follows():
    signal = add_tone(add_quake(Signal(40), ONSET_S - 1, 0.03), 1, 23, rise_s=0.3, start_s=ONSET_S + 0.2)
    updates = [item for item in run_with_siren(signal, is_drill=False) if isinstance(item, AmplitudeUpdate)]
    assert 0 < max(update.peak_amplitude for update in updates) < 0.1
