"""Fits the weights of `tracking.separation` to the output of `separation_extract`.

A wave gets an ID at the first review in which no known quake explains it. So the loss counts waves: a known
one by the sum of its reviews' odds, and a new one by that sum at each of `DEADLINES_S`.
"""

import json
import pickle
from collections import Counter, defaultdict
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

import jax
import jax.numpy as jnp
import numpy as np
import optax

from benchmarks.quakes.catalogs import LOADERS
from benchmarks.quakes.separation_extract import Review
from quakemesh.seismology.classification.model import Model
from quakemesh.seismology.tracking.separation import LOG_ODDS_MIN, WEIGHTS_PATH

NETWORK_COUNT = 4
HIDDEN_SIZES = (48, 16)
STEP_COUNT = 5000
BATCH_ROW_COUNT = 1536
BATCH_WAVE_COUNT = 256
LEARNING_RATE = 0.006
WEIGHT_DECAY = 0.1
INPUT_NOISE = 0.2
"""In standard deviations of each feature."""
DEADLINES_S = (0.3, 1.0, np.inf)
LABEL_WEIGHTS = {"known": 1.0, "new": 1.0, "late": 0.2}
# A penalty keeps the odds of a new quake from falling with the first group, or rising with the second.
INCREASING_FEATURES = (
    "vertical_share",
    "is_vertical",
    "excessive_share",
    "has_own_s_wave",
    "own_leading_share",
)
DECREASING_FEATURES = (
    "is_horizontal",
    "is_fitted_as_s",
    "shaken_share",
    "certified_magnitude",
    "earlier_recent_share",
)
MONOTONICITY_WEIGHT = 0.3


class Wave(NamedTuple):
    """`features` has a row for each pair of a review and a known quake. `reviews` has that review's index."""

    family: str
    seed: int
    view: str
    label: str
    features: np.ndarray
    reviews: np.ndarray
    delays_s: np.ndarray


def load_waves(paths):
    """Return the feature names and the waves. A wave whose label changes counts once for each label."""
    waves = []
    for path in paths:
        family, *_, seed = path.stem.split("_")
        for reviews in pickle.loads(path.read_bytes()):
            groups = defaultdict(list)
            for review in map(Review._make, reviews):
                groups[review.view, review.wave_number, review.label].append(review)
            for (view, _, label), items in groups.items():
                names, start_s = list(items[0].features[0]), items[0].delay_s
                rows = [[row[name] for name in names] for item in items for row in item.features]
                indexes = np.repeat(np.arange(len(items)), [len(item.features) for item in items])
                delays_s = np.array([item.delay_s - start_s for item in items])
                label_at_start = "late" if label == "new" and start_s > DEADLINES_S[1] else label
                waves.append(
                    Wave(family, int(seed), view, label_at_start, np.float32(rows), indexes, delays_s)
                )
    return names, waves


def compute_outputs(layers, inputs):
    for layer in layers:
        outputs = inputs @ layer[:-1] + layer[-1]
        inputs = jax.nn.silu(outputs)
    return outputs[:, 0]


def sum_odds(log_odds, segments, count):
    """Return the log of the summed odds of each segment."""
    odds = jax.ops.segment_sum(jnp.exp(log_odds.clip(-40, 40)), segments, count, indices_are_sorted=True)
    return jnp.log(odds + 1e-17)


def compute_loss(layers, steps, noise, inputs, reviews, waves, delays_s, is_new, weights):
    inputs = inputs + noise
    outputs = compute_outputs(layers, inputs)
    review_log_odds, loss = -sum_odds(-outputs, reviews, BATCH_ROW_COUNT), 0.0
    for deadline_s in DEADLINES_S:
        is_counted = (delays_s <= deadline_s) | ~is_new[waves]
        log_odds = sum_odds(jnp.where(is_counted, review_log_odds, -40), waves, BATCH_WAVE_COUNT)
        loss += optax.sigmoid_binary_cross_entropy(log_odds, is_new) @ weights / len(DEADLINES_S)
    drops = outputs[: len(steps)] - compute_outputs(layers, inputs[: len(steps)] + steps)
    return loss / weights.sum() + MONOTONICITY_WEIGHT * jax.nn.relu(drops).mean()


def iterate_batches(rng, waves):
    """Yield whole waves in arrays of a fixed size, whose padding belongs to a last wave of weight 0."""
    while True:
        batch, row_count = [], 0
        for index in rng.permutation(len(waves)):
            wave = waves[index]
            if row_count + len(wave.features) >= BATCH_ROW_COUNT or len(batch) == BATCH_WAVE_COUNT - 1:
                yield build_batch(batch)
                batch, row_count = [], 0
            batch.append(wave)
            row_count += len(wave.features)


def build_batch(batch):
    def pad(parts, size, value):
        values = np.concatenate(parts)
        return np.concatenate([values, np.full((size - len(values), *values.shape[1:]), value, values.dtype)])

    review_counts = [len(wave.delays_s) for wave in batch]
    starts = np.cumsum([0, *review_counts]).tolist()
    return (
        pad([wave.features for wave in batch], BATCH_ROW_COUNT, 0),
        pad(
            [wave.reviews + start for wave, start in zip(batch, starts, strict=False)],
            BATCH_ROW_COUNT,
            BATCH_ROW_COUNT - 1,
        ),
        pad([np.repeat(np.arange(len(batch)), review_counts)], BATCH_ROW_COUNT, BATCH_WAVE_COUNT - 1),
        pad([wave.delays_s for wave in batch], BATCH_ROW_COUNT, 0),
        pad([[wave.label != "known" for wave in batch]], BATCH_WAVE_COUNT, False),
        pad([[LABEL_WEIGHTS[wave.label] for wave in batch]], BATCH_WAVE_COUNT, 0),
    )


def build_directions(names):
    """Return one row for each monotonic feature: the unit step that must not lower the log odds."""
    signs = np.array([(name in INCREASING_FEATURES) - (name in DECREASING_FEATURES) for name in names])
    return np.diag(signs)[np.flatnonzero(signs)]


def fit_networks(waves, names):
    """Return the layers of `NETWORK_COUNT` networks. The features of `waves` are standardized."""
    rng, sizes = np.random.default_rng(0), (len(names), *HIDDEN_SIZES, 1)
    schedule = optax.cosine_decay_schedule(LEARNING_RATE, STEP_COUNT)
    optimizer = optax.chain(optax.clip_by_global_norm(1.0), optax.adamw(schedule, weight_decay=WEIGHT_DECAY))

    @jax.jit
    def take_step(layers, state, *batch):
        updates, state = optimizer.update(jax.grad(compute_loss)(layers, *batch), state, layers)
        return optax.apply_updates(layers, updates), state

    networks = [
        [jnp.array(rng.normal(0, rows**-0.5, (rows + 1, columns))) for rows, columns in pairwise(sizes)]
        for _ in range(NETWORK_COUNT)
    ]
    states, directions = list(map(optimizer.init, networks)), build_directions(names)
    noise = rng.normal(0, INPUT_NOISE, (50_000, len(names))).astype(np.float32)
    for _, batch in zip(range(STEP_COUNT), iterate_batches(rng, waves), strict=False):
        steps = rng.exponential(1.0) * rng.choice(directions, BATCH_WAVE_COUNT)
        for index in range(NETWORK_COUNT):
            # The reviews of one wave share their errors, so noise of their own would only raise the maximum.
            wave_noise = noise[rng.integers(len(noise) - BATCH_WAVE_COUNT) + batch[2][batch[1]]]
            networks[index], states[index] = take_step(
                networks[index], states[index], steps, wave_noise, *batch
            )
    return [np.array(layer, dtype=float) for layer in zip(*networks, strict=True)]


def fit_model(names, waves):
    features = np.concatenate([wave.features for wave in waves])
    lowest, highest = limits = np.quantile(features, (0.0005, 0.9995), axis=0).round(2) + np.array(
        [[0.0], [0.01]]
    )

    def scale_features(values):
        return (2 * (values - lowest) / (highest - lowest) - 1).clip(-1, 1)

    means, deviations = scale_features(features).mean(axis=0), scale_features(features).std(axis=0) + 0.05
    waves = [
        wave._replace(features=((scale_features(wave.features) - means) / deviations).astype(np.float32))
        for wave in waves
    ]
    first, *layers = fit_networks(waves, names)
    matrices = first[:, :-1] / deviations[:, None]
    first = np.concatenate([matrices, first[:, -1:] - (means @ matrices)[:, None]], axis=1)
    return Model(names, limits.round(2), [layer.round(3) for layer in (first, *layers)])


def write_model(model, path):
    fields = {
        "limits": dict(zip(model.feature_names, model.limits.T.tolist(), strict=True)),
        "layers": [layer.tolist() for layer in model.layers],
    }
    path.write_text(json.dumps(fields, separators=(",", ":")) + "\n")


def print_errors(model, waves):
    counts = defaultdict(Counter)
    for wave in waves:
        log_odds = np.full(len(wave.delays_s), np.inf)
        np.minimum.at(log_odds, wave.reviews, model.compute_log_odds(wave.features)[:, 0])
        for name in (wave.family, wave.view, "all"):
            counts[name][wave.label, log_odds.max() > LOG_ODDS_MIN] += 1
    print("| Waves | New: released | Absorbed | Known: absorbed | Released |\n|---|--:|--:|--:|--:|")
    keys = (("new", True), ("new", False), ("known", False), ("known", True))
    for name, count in sorted(counts.items()):
        print(f"| {name} |", *(f"{count[key]} |" for key in keys))


def main(input_directory: Path, validate: bool = False):
    """With `--validate`, leave out every fourth seed and print the errors on those, instead of writing."""
    names, waves = load_waves(sorted(input_directory.glob("*.pk")))
    # The real swarms have almost no known waves, so they only enter through `separation_refine`.
    waves = [wave for wave in waves if wave.family not in LOADERS]
    model = fit_model(names, [wave for wave in waves if wave.seed % 4 or not validate])
    if validate:
        print_errors(model, [wave for wave in waves if not wave.seed % 4])
    else:
        write_model(model, WEIGHTS_PATH)
