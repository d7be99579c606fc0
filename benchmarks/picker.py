"""Measures the picker and the waveform generator: accuracy, false picks, re-arming and CPU time."""

import time
from collections import Counter
from itertools import chain

import msgspec
import numpy as np

from quakemesh.seismology.picking.picker import Picker
from quakemesh.seismology.types import SampleBlock, Trigger
from quakemesh.simulation.city import generate_city
from quakemesh.simulation.noise import draw_burst
from quakemesh.simulation.quake import compute_p_arrival_times, compute_s_arrival_times, draw_quake
from quakemesh.simulation.waveforms import SAMPLE_RATE_HZ, WaveformGenerator

MATCH_WINDOW_S = (-0.15, 0.8)
QUAKE_COUNT = 20
NODES_PER_QUAKE = 100


def pick_arrival_times(blocks):
    outputs = chain.from_iterable(map(Picker().process_block, blocks))
    return [output.arrival_time for output in outputs if isinstance(output, Trigger)]


def pick_node(city, node_index, quakes, bursts, seed, duration_s):
    generator = WaveformGenerator(city, node_index, quakes, bursts, seed)
    starts = range(0, round(duration_s * SAMPLE_RATE_HZ), 200)
    return pick_arrival_times(generator.generate_block(start, 200) for start in starts)


def is_match(arrival_time, expected_time):
    return MATCH_WINDOW_S[0] < arrival_time - expected_time < MATCH_WINDOW_S[1]


def format_percentiles(values, percents=(10, 50, 90)):
    pairs = zip(percents, np.percentile(values, percents), strict=True)
    return " ".join(f"p{percent} {value:.3g}" for percent, value in pairs)


def draw_cases(seed, magnitude):
    for case_seed in range(seed * QUAKE_COUNT, (seed + 1) * QUAKE_COUNT):
        city = generate_city(NODES_PER_QUAKE, "citywide", case_seed)
        yield city, msgspec.structs.replace(draw_quake(city, case_seed, 10.0), magnitude=magnitude), case_seed


def measure_quake_picks(seed, magnitude):
    errors_s, counts = [], Counter()
    for city, quake, case_seed in draw_cases(seed, magnitude):
        p_times, s_times = compute_p_arrival_times(city, quake), compute_s_arrival_times(city, quake)
        for node_index in range(NODES_PER_QUAKE):
            for arrival_time in pick_node(city, node_index, [quake], [], case_seed, 60):
                if is_match(arrival_time, p_times[node_index]):
                    counts["P"] += 1
                    errors_s.append(arrival_time - p_times[node_index])
                else:
                    counts["S" if is_match(arrival_time, s_times[node_index]) else "other"] += 1
    rates = ", ".join(
        f"{name} {counts[name] / (QUAKE_COUNT * NODES_PER_QUAKE):.2f}" for name in ("P", "S", "other")
    )
    print(f"M{magnitude}: picks per node: {rates}; P onset error (s): {format_percentiles(errors_s)}")


def measure_confirmation_delay(seed):
    """Feed single samples, and time each node's first trigger from the latest threshold crossing."""
    delays_s = []
    for city, quake, case_seed in draw_cases(seed, 4):
        for node_index, p_time in enumerate(compute_p_arrival_times(city, quake)):
            generator, picker = WaveformGenerator(city, node_index, [quake], [], case_seed), Picker()
            crossing_index = onset_index = round(p_time * SAMPLE_RATE_HZ)
            picker.process_block(generator.generate_block(0, onset_index))
            for index in range(onset_index, onset_index + 120):
                outputs = picker.process_block(generator.generate_block(index, 1))
                if any(isinstance(output, Trigger) for output in outputs):
                    delays_s.append((index - crossing_index) / SAMPLE_RATE_HZ)
                    break
                if picker._stream._sta_lta.is_above_threshold:
                    crossing_index = index
    print(
        f"crossing to trigger (s), {len(delays_s)} M4 picks: {format_percentiles(delays_s, (50, 90, 99))}, "
        f"{np.mean(np.less_equal(delays_s, 0.05)):.1%} within 0.05"
    )


def measure_second_quake(seed, first_magnitude, second_magnitude, delay_s):
    picked_count = 0
    for city, first, case_seed in draw_cases(seed, first_magnitude):
        second = msgspec.structs.replace(first, origin_time=10.0 + delay_s, magnitude=second_magnitude)
        for node_index, p_time in enumerate(compute_p_arrival_times(city, second)):
            arrival_times = pick_node(city, node_index, [first, second], [], case_seed, p_time + 2)
            picked_count += any(is_match(arrival_time, p_time) for arrival_time in arrival_times)
    share = picked_count / (QUAKE_COUNT * NODES_PER_QUAKE)
    print(f"M{second_magnitude} {delay_s} s after M{first_magnitude}: {share:.0%} of nodes pick its P")


def measure_noise_picks(seed):
    city = generate_city(1000, "citywide", seed)
    counts = [len(pick_node(city, node_index, [], [], seed, 3600)) for node_index in range(500)]
    print(f"picks per node-hour: mean {np.mean(counts):.2f}, {format_percentiles(counts, (10, 50, 90, 100))}")
    is_picked = []
    for burst_seed in range(100):
        burst = draw_burst(city, 10.0, burst_seed)
        for node_index, delay_s in zip(burst.node_indexes, burst.delays_s, strict=True):
            arrival_times = pick_node(city, node_index, [], [burst], burst_seed, 20)
            is_picked.append(any(is_match(arrival_time, 10.0 + delay_s) for arrival_time in arrival_times))
    print(f"burst nodes that pick: {sum(is_picked)} of {len(is_picked)}")


def measure_glitch_picks(seed, trial_count=2000):
    rng = np.random.default_rng(seed)
    for name, length in {"spike": 1, "double spike": 2, "pulse of 10 samples": 10, "step": 1000}.items():
        pick_count = 0
        for _ in range(trial_count):
            samples = rng.normal(0.0, 0.003, (3, 800))
            samples[rng.integers(3), 600 : 600 + length] += 0.003 * 10 ** rng.uniform(0.5, 4)
            pick_count += len(pick_arrival_times([SampleBlock(0.0, 100.0, *samples.tolist())]))
        print(f"{name} of 3 to 10,000 times the noise: {pick_count} picks in {trial_count}")


def measure_cpu_time(seed, block_length, has_quake):
    city = generate_city(200, "district", seed)
    quakes = [draw_quake(city, seed, 4.0)] if has_quake else []
    generator_s = picker_s = 0.0
    for node_index in range(200):
        generator, picker = WaveformGenerator(city, node_index, quakes, [], seed), Picker()
        picker.process_block(generator.generate_block(0, 500))
        start_time = time.process_time()
        blocks = [generator.generate_block(start, block_length) for start in range(500, 1500, block_length)]
        generated_time = time.process_time()
        for block in blocks:
            picker.process_block(block)
        generator_s += generated_time - start_time
        picker_s += time.process_time() - generated_time
    signal_s = 200 * 10
    print(
        f"CPU per second of {'quake' if has_quake else 'quiet'} in blocks of {block_length}: "
        f"generator {generator_s / signal_s * 1e6:.0f} µs, picker {picker_s / signal_s * 1e6:.0f} µs"
    )


def main(seed: int = 1):
    for block_length in (5, 25, 100):
        measure_cpu_time(seed, block_length, has_quake=False)
        measure_cpu_time(seed, block_length, has_quake=True)
    for magnitude in (3, 4, 5, 6, 7):
        measure_quake_picks(seed, magnitude)
    measure_confirmation_delay(seed)
    for case in ((4, 6, 3), (4, 6, 8), (6, 5, 30), (6, 4, 60)):
        measure_second_quake(seed, *case)
    measure_glitch_picks(seed)
    measure_noise_picks(seed)
