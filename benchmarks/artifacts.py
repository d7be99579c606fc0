"""Measures what the picker reports for test tones and sirens, and what their filter costs in real quakes."""

import wave
from itertools import product
from pathlib import Path
from typing import Annotated
from unittest import mock

import numpy as np
import typer

from quakemesh.node.siren_config import SOUND_DIRECTORY
from quakemesh.seismology.picking.artifact_filter import ArtifactFilter
from quakemesh.seismology.picking.picker import Picker
from quakemesh.seismology.types import SampleBlock, Trigger
from quakemesh.simulation.accelerograms.records import PRE_EVENT_S, read_events, read_samples
from quakemesh.simulation.city import generate_city
from quakemesh.simulation.quake import compute_p_arrival_times, draw_quake
from quakemesh.simulation.waveforms import WaveformGenerator

RATE_HZ, ONSET_S = 100, 10
NOISE_LEVELS = (0.001, 0.003, 0.03)
SIREN_KINDS = (
    "tone",
    "chord",
    "beeps",
    "two notes",
    "wail",
    "motor",
    "rattle",
    "filtered rattle",
    "built-in sound",
)


def run_picker(samples, siren_s=None, is_drill=False):
    """Return each output with the time at which it is emitted."""
    picker, outputs = Picker(), []
    split = round(RATE_HZ * (siren_s or 1))
    for start, part in ((0, samples[:, :split]), (split, samples[:, split:])):
        block = SampleBlock(start / RATE_HZ, RATE_HZ, *part.tolist())
        outputs += [((start + count) / RATE_HZ, item) for count, item in picker.iterate_outputs(block)]
        if siren_s and not start:
            picker.artifact_filter.expect_siren(0, is_drill)
    return outputs


def run_unfiltered(samples):
    with mock.patch.object(ArtifactFilter, "filter_outputs", lambda _, outputs, _time: outputs):
        return run_picker(samples)


def build_tone(rng, noise, amplitude, frequency_hz, rise_s=1e-9):
    elapsed_s = np.maximum(
        np.arange(RATE_HZ * (ONSET_S + 16)) / RATE_HZ - ONSET_S - rng.random() / RATE_HZ, 0
    )
    envelope = np.minimum(elapsed_s / rise_s, 1) * (elapsed_s < 10)
    phases = rng.uniform(0, 6, (3, 1)) * (rise_s > 0.1)
    tone = amplitude * rng.uniform(0.3, 1, (3, 1)) * np.sin(2 * np.pi * frequency_hz * elapsed_s + phases)
    return rng.normal(envelope * tone, noise)


def build_siren(rng, kind, noise, amplitude):
    """Return 10 s of vibration. A sensor without an analog filter aliases a sound to any frequency."""
    times_s = np.maximum(np.arange(RATE_HZ * (ONSET_S + 16)) / RATE_HZ - ONSET_S, 0)
    phases = 2 * np.pi * rng.uniform(0, 50, (2, 1, 1)) * times_s + rng.uniform(0, 6, (2, 3, 1))
    tones, rattle = np.sin(phases), rng.normal(0, 0.4, (3, len(times_s)))
    is_first_half = times_s * rng.uniform(0.5, 4) % 1 < 0.5
    motor_hz = rng.uniform(40, 55) * np.minimum(rng.uniform(0, 0.15) + times_s / rng.uniform(2, 10), 1)
    motor_phases = 2 * np.pi * motor_hz.cumsum() / RATE_HZ
    with wave.open(str(rng.choice(sorted(SOUND_DIRECTORY.glob("[cd]*.wav"))))) as sound:
        audio = np.frombuffer(sound.readframes(sound.getnframes()), np.uint8) / 128 - 1
        indexes = (times_s * rng.normal(1, 0.01) * sound.getframerate()).astype(int) % len(audio)
    vibration = {
        "tone": tones[0],
        "chord": tones.mean(axis=0),
        "beeps": tones[0] * is_first_half,
        "two notes": np.where(is_first_half, *tones),
        "wail": np.sin(phases[0] + rng.uniform(100, 1000) * np.sin(rng.uniform(1, 3) * times_s)),
        "motor": np.sin(motor_phases + rng.uniform(0, 6, (3, 1))) + rng.uniform(0.1, 0.4) * rattle,
        "rattle": rattle,
        "filtered rattle": (rattle + np.roll(rattle, 1, axis=1)) / 2**0.5,
        "built-in sound": audio[indexes],
    }[kind]
    envelope = np.minimum(times_s / rng.choice([0.02, 0.3, 1.5, 8.0]), 1) * (times_s < 10)
    return rng.normal(amplitude * rng.uniform(0.3, 1, (3, 1)) * envelope * vibration, noise)


def measure_drills(rng):
    for kind, noise in product(SIREN_KINDS, NOISE_LEVELS[1:]):
        signals = (build_siren(rng, kind, noise, rng.choice([0.2, 1])) for _ in range(100))
        runs = [run_picker(samples, ONSET_S - 0.2, is_drill=True) for samples in signals]
        share = np.mean([any(isinstance(item, Trigger) for _, item in run) for run in runs])
        print(f"drill with {kind}, noise {noise}: {share:.0%} pick")


def measure_drilled_quakes(rng, traces):
    """`traces` are pairs of samples and the P time, at which a drill has sounded for up to 2.5 s."""
    for amplitude in (0.0, 0.2):
        delays_s = []
        for samples, p_time in traces:
            siren_s = p_time - rng.uniform(0.2, 2.5)
            tone = build_tone(rng, 0, amplitude, rng.uniform(5, 45), rise_s=1.5)
            tone = np.roll(tone, round(RATE_HZ * (siren_s + 0.2 - ONSET_S)), axis=1)[:, : samples.shape[1]]
            runs = (run_picker(samples), run_picker(samples[:, : tone.shape[1]] + tone, siren_s, True))
            expected_s, time_s = (next((time for time, _ in run if time > p_time), np.inf) for run in runs)
            delays_s += [time_s - expected_s] if expected_s < p_time + 0.5 else []
        shares = ", ".join(f"{np.mean(np.less(delays_s, limit_s)):.0%}" for limit_s in (0.6, 1.1, 3.1))
        print(f"{len(delays_s)} P picks in a drill of {amplitude} m/s², within 0.6, 1.1 and 3.1 s: {shares}")


def print_artifacts(name, amplitude, runs):
    """A quake's magnitude follows from the updates, so the picks and the updates are counted apart."""
    picked = [any(isinstance(item, Trigger) for _, item in run) for run in runs]
    peaks = [max((item.peak_amplitude for _, item in run), default=0) / amplitude for run in runs]
    print(
        f"{name}: {np.mean(picked):.0%} pick, {np.mean(np.greater(peaks, 0.5)):.0%} report over half the peak"
    )


def measure_tones(rng):
    for noise, amplitude, frequency_hz in product(NOISE_LEVELS[1:], (0.05, 0.2, 1, 4), (1, 2, 10)):
        runs = [run_picker(build_tone(rng, noise, amplitude, frequency_hz)) for _ in range(30)]
        print_artifacts(f"tone of {amplitude} m/s² at {frequency_hz} Hz, noise {noise}", amplitude, runs)
    for noise, amplitude, is_drill in product(NOISE_LEVELS[1:], (0.2, 1), (True, False)):
        signals = (build_tone(rng, noise, amplitude, rng.uniform(5, 45), rise_s=1.5) for _ in range(100))
        runs = [run_picker(samples, ONSET_S - 0.2, is_drill) for samples in signals]
        print_artifacts(f"siren of {amplitude} m/s², noise {noise}, is_drill={is_drill}", amplitude, runs)


def measure_quakes(name, traces):
    """`traces` are pairs of samples and the P time."""
    references = [run_unfiltered(samples) for samples, _ in traces]
    for label, lead_s in (("no siren", None), ("silent siren 1 s before P", 1), ("and 1 s after P", -1)):
        delays_s, update_delays_s = [], []
        for (samples, p_time), reference in zip(traces, references, strict=True):
            outputs = run_picker(samples, lead_s and p_time - lead_s)
            for emitted_s, expected in reference:
                matches = (
                    time_s
                    for time_s, item in outputs
                    if (type(item), item.arrival_time) == (type(expected), expected.arrival_time)
                    and time_s >= emitted_s
                )
                delay_s = next(matches, np.inf) - emitted_s
                (delays_s if isinstance(expected, Trigger) else update_delays_s).append(delay_s)
        for kind, values in (("picks", np.array(delays_s)), ("updates", np.array(update_delays_s))):
            finite = values[np.isfinite(values)]
            print(
                f"{name}, {label}: of {len(values)} {kind}, {np.count_nonzero(finite)} delayed; mean of "
                f"all {1000 * finite.mean():.1f} ms, at most {finite.max():.2f} s; "
                f"{len(values) - len(finite)} lost"
            )


def generate_traces(seed):
    for case_seed in range(20 * seed, 20 * seed + 20):
        city = generate_city(30, "citywide", case_seed)
        quake = draw_quake(city, case_seed, ONSET_S)
        for node, p_time in enumerate(compute_p_arrival_times(city, quake)):
            block = WaveformGenerator(city, node, [quake], [], case_seed).generate_block(0, 30 * RATE_HZ)
            yield np.array([block.east, block.north, block.vertical]), p_time


def main(
    records: Annotated[Path | None, typer.Option(help="The directory of a library of accelerograms.")] = None,
    seed: int = 1,
):
    rng = np.random.default_rng(seed)
    measure_tones(rng)
    measure_quakes("generated", traces := list(generate_traces(seed)))
    measure_drilled_quakes(rng, traces)
    measure_drills(rng)
    if records:
        samples = [read_samples(item) for event in read_events(records) for item in event.records]
        traces = [
            (rng.normal(item[:, :4000], noise), PRE_EVENT_S) for item in samples for noise in NOISE_LEVELS
        ]
        measure_quakes("recorded", traces)
        measure_drilled_quakes(rng, traces)
