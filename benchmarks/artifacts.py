"""Measures what the picker reports for test tones and sirens, and what their filter costs in real quakes."""

from itertools import product
from pathlib import Path
from typing import Annotated
from unittest import mock

import numpy as np
import typer

from quakemesh.seismology.picking.artifact_filter import ArtifactFilter
from quakemesh.seismology.picking.picker import Picker
from quakemesh.seismology.types import SampleBlock, Trigger
from quakemesh.simulation.accelerograms.records import PRE_EVENT_S, read_events, read_samples
from quakemesh.simulation.city import generate_city
from quakemesh.simulation.quake import compute_p_arrival_times, draw_quake
from quakemesh.simulation.waveforms import WaveformGenerator

RATE_HZ, ONSET_S = 100, 10
NOISE_LEVELS = (0.001, 0.003, 0.03)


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
    measure_quakes("generated", list(generate_traces(seed)))
    if records:
        samples = [read_samples(item) for event in read_events(records) for item in event.records]
        traces = [
            (rng.normal(item[:, :4000], noise), PRE_EVENT_S) for item in samples for noise in NOISE_LEVELS
        ]
        measure_quakes("recorded", traces)
