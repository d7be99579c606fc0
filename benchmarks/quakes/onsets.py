"""Compares the onsets of simulated ruptures with those of real records, at equal magnitudes and distances.

Each value is a median over the quakes of their median over the records within 35 km. `--fit` prints the
`direct_share` of `draw_impulsive_rupture` that matches the training split best.
"""

from dataclasses import replace
from itertools import product

import numpy as np

from benchmarks.quakes.records import list_events
from quakemesh.simulation.accelerograms.records import read_samples
from quakemesh.simulation.accelerograms.ruptures import draw_impulsive_rupture, draw_rupture
from quakemesh.simulation.accelerograms.traces import PRE_EVENT_S, S_MINUS_P_S_PER_KM, count_samples

DISTANCE_KM_MAX = 35.0
RECORD_COUNT_MAX = 4
DRAW_COUNT = 4
DIRECT_SHARES = (0.1, 0.2, 0.4, 0.6, 0.8, 1.0)


def measure_onset(samples, distance_km):
    """Return the log10 of the vertical peak in 0.25 s, of its growth until 1 s, and of S over P."""
    samples = samples[:, count_samples(PRE_EVENT_S) :]
    p_wave = np.abs(samples[2, : count_samples(0.8 * S_MINUS_P_S_PER_KM * distance_km)])
    first_peak, second_peak = (p_wave[: count_samples(duration_s)].max() for duration_s in (0.25, 1.0))
    return np.log10([first_peak, second_peak / first_peak, np.abs(samples[:2]).max() / p_wave.max()])


def measure_event(event, draw_source=None):
    """Measure the records of `event`, or the simulations of `draw_source(seed, magnitude)` in their place."""
    records = [record for record in event.records if record.distance_km <= DISTANCE_KM_MAX]
    if draw_source is None:
        return np.median([measure_onset(read_samples(item), item.distance_km) for item in records], axis=0)
    rng, values = np.random.default_rng(list(event.name.encode())), []
    for record in records[:: len(records) // RECORD_COUNT_MAX + 1] * DRAW_COUNT:
        source = draw_source(int(rng.integers(2**31)), event.quake.magnitude)
        traces = source.assign_traces(rng, np.array([[record.epicentral_km], [0.0], [event.quake.depth_km]]))
        samples = traces.gains[0] * source.build_trace(*traces.keys[0].tolist())
        values.append(measure_onset(samples, record.distance_km))
    return np.median(values, axis=0)


def measure_split(split, draw_source=None):
    events = [e for e in list_events(split) if min(item.distance_km for item in e.records) <= DISTANCE_KM_MAX]
    return np.array([measure_event(event, draw_source) for event in events])


def fit_direct_share():
    recorded = measure_split("train")

    def compute_misfit(direct_share):
        def draw_source(seed, magnitude):
            return replace(draw_impulsive_rupture(seed, magnitude), direct_share=direct_share)

        return np.square(np.median(measure_split("train", draw_source) - recorded, axis=0)).sum()

    return min(DIRECT_SHARES, key=compute_misfit)


def main(fit: bool = False):
    if fit:
        print(fit_direct_share())
        return
    print("| Split | Source | Quakes | Vertical peak in 0.25 s (m/s²) | Its growth until 1 s | S over P |")
    print("|---|---|--:|--:|--:|--:|")
    sources = {"Real": None, "Rupture": draw_rupture, "Impulsive rupture": draw_impulsive_rupture}
    for split, (name, draw_source) in product(("train", "test"), sources.items()):
        values = measure_split(split, draw_source)
        cells = (f"{value:.2g} |" for value in 10 ** np.median(values, axis=0))
        print(f"| {split} | {name} | {len(values)} |", *cells)
