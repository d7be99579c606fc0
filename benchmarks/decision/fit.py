"""Fits the weights of the decision model to the output of `benchmarks.decision.extract`.

The loss is a cross-entropy that counts decisions. A case of noise counts once, by the sum of the odds of its
candidates, and the candidates of a quake count until an earlier one would have alerted. Batches prefer the
candidates with a high loss, and are reweighted to stay unbiased.

With `--initial`, the fit continues from those weights. A penalty keeps their outputs for the cases of each
`--anchor` file, and so stands in for the many cases to which they were fitted. With `--coda`, it uses
only the candidates in a coda, and adds the features of that coda.
"""

import json
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import pairwise
from pathlib import Path
from typing import Annotated

import jax
import jax.numpy as jnp
import numpy as np
import optax
import typer

from benchmarks.decision.candidates import (
    NOISE_LOG_WEIGHT,
    label_candidates,
    load_candidates,
)
from quakemesh.seismology.classification.decision_rule import NOISE_CLASSES
from quakemesh.seismology.classification.model import CODA_FEATURE_NAME, load_model

# A penalty keeps the log odds from falling with the first group of features, or rising with the second.
INCREASING_FEATURES = ("evidence", "source_prior", "outside_", "order", "amplitude", "growth", "persistence")
DECREASING_FEATURES = ("clustering", "early_count", "frequency")

NETWORK_COUNT = 4
HIDDEN_SIZES = (64, 32)
ROUND_COUNT = 12
STEPS_PER_ROUND = 2000
BATCH_SIZE = 1024
LEARNING_RATE = 0.008
WEIGHT_DECAY = 0.04
NOISE_CLASS_WEIGHT = 0.1
MONOTONICITY_WEIGHT = 0.1
MONOTONICITY_BATCH_SIZE = 192
LATE_QUAKE_WEIGHT_MIN = 0.05
ALERT_ODDS = 30.0
CONTINUED_LEARNING_RATE = 0.001
KEPT_ANCHOR_WEIGHT = 8.0


def compute_outputs(layers, inputs):
    """Return the log odds by candidate and noise class, like one network of `Model.compute_log_odds`."""
    for layer in layers:
        outputs = inputs @ layer[:-1] + layer[-1]
        inputs = jax.nn.silu(outputs)
    return outputs


def compute_log_odds(layers, inputs):
    return -jax.nn.logsumexp(-compute_outputs(layers, inputs), axis=1)


@jax.jit
def compute_losses(layers, inputs, classes):
    log_odds = compute_log_odds(layers, inputs) - NOISE_LOG_WEIGHT
    return optax.sigmoid_binary_cross_entropy(log_odds, classes == 0)


def compute_objective(layers, weights, steps, inputs, classes, anchors, anchor_weights):
    """Each of `steps` changes one feature of a candidate in a way that cannot make a quake less likely."""
    drops = compute_log_odds(layers, inputs)[: len(steps)] - compute_log_odds(
        layers, inputs[: len(steps)] + steps
    )
    outputs = compute_outputs(layers, inputs)
    class_losses = optax.softmax_cross_entropy(-outputs, jax.nn.one_hot(classes - 1, len(NOISE_CLASSES)))
    return (
        compute_losses(layers, inputs, classes) @ weights
        + NOISE_CLASS_WEIGHT * class_losses.mean()
        + MONOTONICITY_WEIGHT * jax.nn.relu(drops).mean()
        + (optax.huber_loss(outputs, anchors) * anchor_weights[:, None]).mean()
    )


def compute_decision_weights(labels, losses):
    """Return the factors that turn the gradient of the loss per candidate into that per decision."""
    is_noise, cases = labels.classes > 0, labels.case_indexes
    error_odds = np.expm1(losses.astype(float).clip(1e-5, 12))
    noise_factors = (1 + error_odds) / (1 + np.bincount(cases, error_odds * is_noise)[cases])
    quake_odds = (~is_noise & (labels.weights > 0)) / error_odds
    earlier_odds = quake_odds.cumsum() - quake_odds
    earlier_odds -= earlier_odds[cases.searchsorted(cases)]
    return np.where(
        is_noise, noise_factors, np.maximum(LATE_QUAKE_WEIGHT_MIN, 1 / (1 + earlier_odds / ALERT_ODDS))
    )


def fit_network(inputs, signs, labels, anchor_weights, anchor_gains, round_count, seed, initial_layers):
    rng, sizes = np.random.default_rng(seed), (len(signs), *HIDDEN_SIZES, len(NOISE_CLASSES))
    means, deviations = inputs.mean(axis=0, dtype=float), inputs.std(axis=0, dtype=float)
    deviations[deviations == 0] = 1.0
    if initial_layers:
        (*matrix, bias), *layers = initial_layers
        layers.insert(0, np.vstack([matrix * deviations[:, None], bias + means @ matrix]))
    else:
        layers = [rng.normal(0, 0.5 / rows**0.5, (rows + 1, columns)) for rows, columns in pairwise(sizes)]
    layers = list(map(jnp.array, layers))
    learning_rate = CONTINUED_LEARNING_RATE if initial_layers else LEARNING_RATE
    schedule = optax.cosine_decay_schedule(learning_rate, round_count * STEPS_PER_ROUND)
    optimizer = optax.chain(optax.clip_by_global_norm(1.0), optax.adamw(schedule, weight_decay=WEIGHT_DECAY))
    state = optimizer.init(layers)
    columns = ((inputs - means) / deviations).astype(np.float32, order="C"), labels.classes
    anchors = np.array(compute_outputs(layers, columns[0])) + anchor_gains[:, None], anchor_weights

    @jax.jit
    def take_step(layers, state, *batch):
        updates, state = optimizer.update(jax.grad(compute_objective)(layers, *batch), state, layers)
        return optax.apply_updates(layers, updates), state

    for round_index in range(round_count):
        chunks = (
            [column[start : start + 8192] for column in columns] for start in range(0, len(inputs), 8192)
        )
        losses = np.concatenate([compute_losses(layers, *chunk) for chunk in chunks])
        weights = labels.weights * (compute_decision_weights(labels, losses) if round_index else 1)
        probabilities = weights * np.sqrt(np.minimum(losses, 1) + 1e-6)
        probabilities /= probabilities.sum()
        for rows in rng.choice(len(inputs), (STEPS_PER_ROUND, BATCH_SIZE), p=probabilities):
            steps = rng.exponential(0.7) * rng.choice(np.diag(signs), MONOTONICITY_BATCH_SIZE)
            batch_weights = weights[rows] / probabilities[rows] / BATCH_SIZE
            layers, state = take_step(
                layers, state, batch_weights, steps, *(column[rows] for column in (*columns, *anchors))
            )
    matrix = layers[0][:-1] / deviations[:, None]
    return [np.vstack([matrix, layers[0][-1] - means @ matrix]), *layers[1:]]


def split_networks(model, feature_count, offset):
    """Return each network's layers without the calibration `offset`. Further features get weights of 0."""
    first, *layers = (layer.copy() for layer in model.layers)
    layers[-1][:, -1] -= offset
    first = np.insert(first, [-1] * (feature_count - len(model.feature_names)), 0.0, axis=1)
    return list(zip(first, *layers, strict=True))


def main(
    paths: list[Path],
    output: Annotated[Path, typer.Option()],
    initial: Path | None = None,
    offset: float = 0.0,
    anchor: list[Path] | None = None,
    anchor_weight: float = 1.0,
    other_anchor_weight: float = 0.0,
    shift: float = 0.0,
    kept_node_count: int = 0,
    quake_gain: float = 0.0,
    coda: bool = False,
    rounds: int = ROUND_COUNT,
):
    """`offset` is the one that `benchmarks.decision.calibrate` added to `initial`. The output keeps it.

    `other_anchor_weight` applies the penalty to the cases of `paths` too, which limits overfitting to few.
    `shift` is added to the log odds, to trade missed quakes for false alerts. Networks of fewer nodes than
    `kept_node_count` and picks files get a far higher penalty, so that they keep their decisions. In the
    others, the penalty draws the log odds of quakes to `quake_gain` above those of `initial`.
    """
    candidates = load_candidates([*paths, *(anchor or ())])
    case_count = sum(len(np.load(path)["cases"]) for path in paths)
    if coda:
        candidates = candidates.select_rows(candidates.columns[CODA_FEATURE_NAME] > 0)
    names = [name for name in candidates.feature_names if coda or not name.startswith("earlier_")]
    features = candidates.stack_features(names)
    limits, initial_networks = (
        np.quantile(features, (0.0001, 0.9999), axis=0).round(2),
        [None] * NETWORK_COUNT,
    )
    if initial:
        model = load_model(initial)
        if names[: len(model.feature_names)] != model.feature_names:
            raise typer.BadParameter(f"the recorded features must begin with those of {initial}")
        limits[:, : len(model.feature_names)] = model.limits
        initial_networks = split_networks(model, len(names), offset)
    anchor_weights = np.where(candidates.case_indexes < case_count, other_anchor_weight, anchor_weight)
    labels, cases = label_candidates(candidates), candidates.cases
    is_kept = (cases.node_count < kept_node_count) | ((cases.format == "file") & (kept_node_count > 0))
    anchor_weights[is_kept[candidates.case_indexes]] = KEPT_ANCHOR_WEIGHT
    anchor_gains = quake_gain * ((labels.classes == 0) & ~is_kept[candidates.case_indexes])
    lowest, highest = limits
    inputs = (2 * (features - lowest) / (highest - lowest) - 1).clip(-1, 1)
    signs = [name.startswith(INCREASING_FEATURES) - name.startswith(DECREASING_FEATURES) for name in names]
    with ThreadPoolExecutor() as executor:
        fit = partial(fit_network, inputs, signs, labels, anchor_weights, anchor_gains, rounds)
        networks = executor.map(fit, range(NETWORK_COUNT), initial_networks)
    layers = [np.array(layer, dtype=float) for layer in zip(*networks, strict=True)]
    layers[-1][:, -1] += offset + shift
    fields = {
        "limits": dict(zip(names, limits.T.tolist(), strict=True)),
        "layers": [layer.round(3).tolist() for layer in layers],
    }
    output.write_text(json.dumps(fields, separators=(",", ":")) + "\n")
