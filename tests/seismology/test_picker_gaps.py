"""The picker on a stream that loses packets, or whose sensor fails during shaking."""

import itertools

import numpy as np
import pytest
from msgspec.structs import replace

from quakemesh.seismology.types import AmplitudeUpdate
from quakemesh.simulation.scenario import QuakeSpec, load_scenario
from quakemesh.simulation.synthetic_world import SyntheticWorld
from support.seismology.signals import Signal, join_samples, pick_arrival_times, run_picker


def drop_packets(signal, start_time, packet_count):
    blocks, index = signal.build_blocks(25), round(4 * start_time)
    return blocks[:index] + blocks[index + packet_count :]


@pytest.mark.parametrize(("packet_count", "delay_s"), [(1, -0.1), (1, 0.0), (1, 0.5), (2, 0.15), (4, 0.5)])
def test_wave_just_after_lost_packets_is_picked(packet_count, delay_s):
    onset_time = 10 + packet_count / 4 + delay_s
    blocks = drop_packets(Signal(15).add_wave(onset_time, 1.0), 10, packet_count)
    assert pick_arrival_times(blocks) == pytest.approx([onset_time - min(0, delay_s)], abs=0.02)


@pytest.mark.parametrize("packet_count", [2, 4])
def test_wave_that_began_in_a_short_gap_is_not_picked(packet_count):
    assert pick_arrival_times(drop_packets(Signal(15).add_wave(10.1, 1.0), 10, packet_count)) == []


@pytest.mark.parametrize("packet_count", [1, 2])
def test_lost_packets_in_a_coda_are_not_picked(packet_count):
    signal = Signal(25).add_wave(5.0, 2.0, 15.0, 1.5, axis=0).add_wave(5.0, 0.8, 15.0, 1.3)
    for start_time in np.arange(7, 23, 0.75):
        assert pick_arrival_times(drop_packets(signal, start_time, packet_count)) == pytest.approx(
            [5], abs=0.05
        )


@pytest.mark.parametrize("has_noise", [False, True])
def test_sensors_that_stop_following_the_ground_during_shaking_do_not_pick(has_noise):
    scenario = replace(load_scenario("quake"), duration_s=79, quakes=tuple(map(QuakeSpec, (15, 35, 55, 75))))
    world, signal = SyntheticWorld(scenario, 300, "district", seed=6423, site_delay_s=0.2), Signal(32)
    for node_index in range(40):
        samples = join_samples(
            itertools.islice(world.generate_blocks(node_index, 50.0, 1.0, lambda: ([], [])), 32)
        )
        noise_m_s2 = 0.001 if has_noise else 1e-6
        samples[:, 2900:] = np.random.default_rng(node_index).normal(
            samples[:, 2900:2901], noise_m_s2, (3, 300)
        )
        signal.samples = samples
        assert 75 < max(pick_arrival_times(signal.build_blocks(start_time=50.0))) < 78.9, f"{node_index=}"


@pytest.mark.parametrize("onset_time", [0.2, 0.6, 1.0, 2.5])
def test_wave_just_after_the_start_is_picked(onset_time):
    blocks = Signal(5).add_wave(onset_time, 1.0).build_blocks()
    assert pick_arrival_times(blocks) == pytest.approx([onset_time], abs=0.02)


@pytest.mark.parametrize("sample_rate_hz", [10, 20, 31.25, 50, 100, 2000])
@pytest.mark.parametrize("onset_time", [0.5, 1.0, 2.0, 3.0])
def test_warm_up_takes_half_a_second_at_every_sample_rate(sample_rate_hz, onset_time):
    signal = Signal(onset_time + 1, sample_rate_hz).add_wave(onset_time, 0.3, frequency_hz=2.0)
    tolerance_s = 0.01 + 1 / sample_rate_hz
    assert pick_arrival_times(signal.build_blocks()) == pytest.approx([onset_time], abs=tolerance_s)


@pytest.mark.parametrize("sample_rate_hz", [10, 31.25, 100])
@pytest.mark.parametrize("frequency_hz", [0.5, 1.0, 3.0])
def test_shaking_that_began_before_the_start_is_not_picked(sample_rate_hz, frequency_hz):
    for start_time in np.linspace(-2 / frequency_hz, -1 / frequency_hz, 16):
        signal = Signal(5, sample_rate_hz).add_wave(start_time, 1.0, 10.0, frequency_hz)
        assert pick_arrival_times(signal.build_blocks()) == [], f"{start_time=}"


def test_aftershock_weaker_than_the_coda_is_picked_just_after_a_lost_packet():
    signal = Signal(25).add_wave(5.0, 2.0, 15.0, 1.5, axis=0).add_wave(5.0, 0.8, 15.0, 1.3)
    blocks = drop_packets(signal.add_wave(20.0, 0.1, frequency_hz=8.0), 18.5, 1)
    assert pick_arrival_times(blocks) == pytest.approx([5, 20], abs=0.07)


@pytest.mark.parametrize("delay_s", [-0.1, 0.0, 0.25, 1.0])
@pytest.mark.parametrize(("lost_count", "step_s"), [(2, 0.0), (8, 0.0), (0, 20.0), (0, -2.0)])
def test_strong_shaking_is_measured_after_a_gap_or_clock_step_at_its_onset(lost_count, step_s, delay_s):
    blocks = Signal(25).add_wave(15 - delay_s, 1.0, decay_s=8.0).build_blocks(25)
    later_blocks = [replace(item, start_time=item.start_time + step_s) for item in blocks[60 + lost_count :]]
    outputs = run_picker(blocks[:60] + later_blocks)
    assert isinstance(update := outputs[-1], AmplitudeUpdate)
    assert update.duration_s >= 3 and update.peak_amplitude > 0.5
    assert update.arrival_time < later_blocks[0].start_time + 0.6
