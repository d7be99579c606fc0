"""Fits the amplitude model of the magnitude estimate, and writes its weights.

A sample is the records of a network at one time after the first pick, with the true hypocenter. It uses only
the training split: real records, simulated ruptures, and quakes of the waveform generator.
"""

from concurrent.futures import ProcessPoolExecutor
from typing import NamedTuple

import msgspec
import numpy as np
from scipy.optimize import minimize

from benchmarks.alarms.cases import build_city_case, build_generated_case
from benchmarks.quakes.cases import draw_network, generate_quake_case
from benchmarks.quakes.records import load_events
from quakemesh.seismology.association.pick_buffer import PickBuffer
from quakemesh.seismology.association.site_map import SiteMap
from quakemesh.seismology.association.wave_search import select_evenly
from quakemesh.seismology.tracking import magnitude
from quakemesh.seismology.tracking.magnitude import GROUP_COUNT_MAX, AmplitudeModel, Groups, Records
from quakemesh.seismology.tracking.site_records import RECORD_COUNT_MAX
from quakemesh.simulation.pick_generator.cases import EVENT_TIME
from quakemesh.simulation.quake import draw_quake

# The number of cases of each family, and its weight in the likelihood. `city` families are those of the alarm
# benchmark, whose networks are dense enough to show the growth of the first second.
FAMILIES = {
    "real": (400, 0.28),
    "inside": (150, 0.1),
    "deep": (60, 0.03),
    "outside": (100, 0.04),
    "generator": (150, 0.15),
    "city real": (120, 0.3),
    "city small": (120, 0.05),
    "city moderate": (120, 0.1),
    "city large": (120, 0.06),
    "city generated-small": (60, 0.03),
    "city generated-moderate": (60, 0.04),
    "city generated-large": (60, 0.02),
}
CITY_NODE_COUNTS = (100, 400, 1500)
ELAPSED_TIMES_S = (0.25, 0.5, 0.8, 1.3, 2.3, 3.5, 7.0, 14.0, 29.0)
CITY_ELAPSED_TIMES_S = (0.4, 0.6, 0.8, 1.0, 1.3, 1.7, 2.3, 3.5)
MAGNITUDE_ERRORS = np.linspace(-4.2, 4.2, 15, dtype=np.float32)
DISCRIMINATIVE_SHARE = 0.85
START_MODEL = AmplitudeModel(
    p_gain=1.0,
    s_gain=1.0,
    gain_ratio_per_magnitude=1.0,
    depth_weight=0.5,
    trigger_level_m_s2=0.01,
    rise_s_at_m5=0.5,
    rise_decades_per_magnitude=0.4,
    rise_s_per_km=0.005,
    rise_exponent=1.3,
    s_rise_ratio=1.0,
    hold_s_min=0.5,
    hold_s_at_m5=2.0,
    hold_decades_per_magnitude=0.3,
    hold_s_per_km=0.02,
    s_hold_ratio=1.0,
    peak_sigma=0.2,
    rising_peak_sigma=0.2,
    growth_sigma=0.2,
    decay_sigma=0.2,
    decay_site_sigma=0.15,
)


class Sample(NamedTuple):
    """`groups` has the epicentral distances, and then a row for each field of `Groups` after `positions`."""

    magnitude: float
    depth_km: float
    groups: np.ndarray


def generate_case(family, seed):
    if family.startswith("city"):
        index, size_index = divmod(seed, len(CITY_NODE_COUNTS))
        return build_city_case(family.split()[1], "train", CITY_NODE_COUNTS[size_index], index)[0]
    city = draw_network(seed, 20, 60)
    if family == "generator":
        size = np.random.default_rng(seed).uniform(2.5, 7.5)
        quake = msgspec.structs.replace(draw_quake(city, seed, EVENT_TIME), magnitude=size)
        return build_generated_case(city, quake, seed, ELAPSED_TIMES_S[-1] + 1)
    return generate_quake_case(family, "train", seed, city)


def build_sample(quake, hypocenter_km, records):
    """Pad the groups with empty ones, so that all samples have one shape."""
    positions, *rows = magnitude.group_records(START_MODEL, hypocenter_km, records, is_s_wave=False)
    distances_km = np.hypot(*(positions - hypocenter_km[:2, None]))
    groups = np.pad([distances_km, *rows], [(0, 0), (0, GROUP_COUNT_MAX - len(distances_km))], "edge")
    groups[-2:, len(distances_km) :] = 0.0
    return Sample(quake.magnitude, quake.depth_km, groups)


def collect_samples(family, seed):
    """Return the weight of a case and its samples."""
    stations, _, picks, ((event_name, quake, p_times, s_times, *_),) = generate_case(family, seed)
    # An event with one record mostly shows the amplification of that site.
    weight = len(load_events()[event_name].records) ** 0.5 if family.endswith("real") else 1.0
    sites = SiteMap(stations, np.arange(len(p_times)))
    buffer, pending, samples = PickBuffer(sites), picks[::-1], []
    hypocenter_km = np.array([*sites.projection.to_km(quake.latitude, quake.longitude), quake.depth_km])

    def is_p_pick(item):
        return p_times[item.node_index] - 0.3 < item.arrival_time < s_times[item.node_index] - 0.1

    first_time = next((pick.received_time for pick in picks if is_p_pick(pick.observation)), 0.0)
    elapsed_times_s = CITY_ELAPSED_TIMES_S if family.startswith("city") else ELAPSED_TIMES_S
    for now in np.add(first_time, elapsed_times_s).tolist():
        while pending and pending[-1].received_time <= now:
            buffer.add_observation(pending.pop().observation)
        buffer.admit_rows(now)
        rows = np.flatnonzero(
            list(map(is_p_pick, buffer.get_first_observations(np.arange(len(buffer.times)))))
        )
        rows = rows[np.unique(buffer.sites[rows], return_index=True)[1]]
        if len(rows) >= 4:
            chosen = select_evenly(rows[buffer.times[rows].argsort()], RECORD_COUNT_MAX)
            observations = [buffer.join_records(row, np.inf)[0] for row in chosen.tolist()]
            records = Records.from_observations(sites.positions[:2, buffer.sites[chosen]], observations)
            samples.append(build_sample(quake, hypocenter_km, records))
    return weight, samples


def collect_training_set(worker_count):
    """Return all samples, as one `Sample` of stacked arrays, and their weights."""
    samples, weights = [], []
    with ProcessPoolExecutor(worker_count) as executor:
        for family, (case_count, share) in FAMILIES.items():
            cases = list(executor.map(collect_samples, [family] * case_count, range(case_count)))
            samples += (sample for _, items in cases for sample in items)
            case_weights = np.array([weight for weight, items in cases for _ in items])
            weights.append(share * case_weights / case_weights.sum())
    columns = (np.array(column, dtype=np.float32) for column in zip(*samples, strict=True))
    return Sample._make(columns), np.concatenate(weights) / sum(map(np.sum, weights))


def compute_log_likelihoods(model, samples, magnitudes):
    """`magnitudes` has one row per sample, and so has the result."""
    groups = Groups(*samples.groups.swapaxes(0, 1)[:, :, None])
    inputs = (magnitudes[..., None], groups.positions, samples.depth_km[:, None, None], groups.durations_s)
    return magnitude.compute_log_likelihood(model, magnitude.predict_records(model, *inputs), groups)


def fit_model(samples, weights):
    """Maximize the odds of the true magnitude against the others, and in part the likelihood itself."""
    magnitudes = samples.magnitude[:, None] + MAGNITUDE_ERRORS
    is_possible = magnitudes <= magnitude.MAGNITUDES[-1]

    def compute_loss(logarithms):
        model = AmplitudeModel(*np.exp(logarithms).tolist())
        log_likelihoods = compute_log_likelihoods(model, samples, magnitudes).astype(np.float64)
        log_totals = np.log((np.exp(log_likelihoods) * is_possible).sum(axis=1))
        return weights @ (DISCRIMINATIVE_SHARE * log_totals - log_likelihoods[:, len(MAGNITUDE_ERRORS) // 2])

    start = np.log(msgspec.structs.astuple(START_MODEL))
    # The step of the numerical gradient suits the single precision of `samples`.
    result = minimize(compute_loss, start, method="L-BFGS-B", tol=1e-4, options={"eps": 1e-3})
    print(f"{len(weights)} samples, mean loss {result.fun:.3f}")
    return AmplitudeModel(*(float(f"{value:.3g}") for value in np.exp(result.x)))


def main(workers: int = 2):
    text = msgspec.json.format(msgspec.json.encode(fit_model(*collect_training_set(workers))))
    magnitude.MODEL_FILE.write_bytes(text + b"\n")
    print(text.decode())
