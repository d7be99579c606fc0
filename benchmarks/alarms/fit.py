"""Fits the networks of `alarm_model` to the cost of the alarms, by Adam on a smoothed alarm threshold."""

import multiprocessing
from functools import partial

import msgspec
import numpy as np

from quakemesh.seismology.alarm_model import FACTOR_MAX, FEATURE_NAMES
from quakemesh.seismology.association.wave import compute_logistic
from quakemesh.seismology.classification.model import Model

_NETWORK_COUNT, _HIDDEN_COUNT = 4, 12
_STEP_COUNT, _BATCH_CASE_COUNT, _BATCH_RESIDENT_COUNT = 2000, 96, 64
_LEARNING_RATE, _WEIGHT_DECAY = 0.02, 0.004
# The width of the smoothed threshold at the first and the last step, in natural logarithms of a level.
_THRESHOLD_WIDTHS = (0.6, 0.2)
_LIMIT_QUANTILES = (0.002, 0.998)

_inputs = []


def fit_model(table, cases, worker_count, excluded_names=()):
    """Return the `Model` for `cases` of `table`, given the alarms of the default source forecast."""
    features = table.inputs.features
    sample = features[table.inputs.base_levels > 0][::10]
    limits = np.quantile(sample, _LIMIT_QUANTILES, axis=0).round(3)
    mean, scale = sample.mean(axis=0), ~np.isin(FEATURE_NAMES, excluded_names) / sample.std(axis=0)
    costs = table.compute_step_costs(table.find_source_times())
    costs = costs[..., :_BATCH_RESIDENT_COUNT] * (costs.shape[2] / _BATCH_RESIDENT_COUNT)
    _inputs[:] = table, ((features.clip(*limits) - mean) * scale).astype(np.float32), costs
    with multiprocessing.get_context("fork").Pool(worker_count) as pool:
        networks = pool.map(
            partial(_fit_network, np.intersect1d(cases, table.list_active_cases())), range(_NETWORK_COUNT)
        )
    weights, biases, output_weights, output_biases = map(np.array, zip(*networks, strict=True))
    # `Model` scales its inputs by `limits` instead.
    biases += ((limits.mean(axis=0) - mean) * scale) @ weights
    weights *= (scale * (limits[1] - limits[0]) / 2)[:, None]
    layers = (
        np.concatenate([weights, biases[:, None]], axis=1),
        np.hstack([output_weights, output_biases])[..., None],
    )
    return Model(list(FEATURE_NAMES), limits, [layer.astype(float).round(4) for layer in layers])


def encode_model(model):
    limits = dict(zip(model.feature_names, model.limits.astype(float).round(3).T.tolist(), strict=True))
    return (
        msgspec.json.encode({"limits": limits, "layers": [layer.tolist() for layer in model.layers]}) + b"\n"
    )


def _fit_network(cases, seed):
    rng, (_, features, costs) = np.random.default_rng(seed), _inputs
    shapes = (features.shape[1], _HIDDEN_COUNT), _HIDDEN_COUNT
    parameters = [*(rng.normal(0.0, 0.3, shape) for shape in shapes), np.zeros(_HIDDEN_COUNT), np.zeros(1)]
    parameters = [item.astype(np.float32) for item in parameters]
    means, squares = ([np.zeros_like(item) for item in parameters] for _ in range(2))
    probabilities = np.sqrt(np.abs(costs).sum(axis=(1, 2), dtype=float)[cases])
    probabilities /= probabilities.sum()
    for step in range(1, _STEP_COUNT + 1):
        batch, counts = np.unique(
            rng.choice(len(cases), _BATCH_CASE_COUNT, p=probabilities), return_counts=True
        )
        case_weights = counts / probabilities[batch] / _BATCH_CASE_COUNT
        width = np.interp(step, (0, _STEP_COUNT), _THRESHOLD_WIDTHS)
        gradients = _compute_gradients(parameters, cases[batch], case_weights, width)
        for parameter, mean, square, gradient in zip(parameters, means, squares, gradients, strict=True):
            mean += 0.1 * (gradient - mean)
            square += 0.01 * (gradient**2 - square)
            direction = mean / (1 - 0.9**step) / (np.sqrt(square / (1 - 0.99**step)) + 1e-8)
            parameter -= _LEARNING_RATE * (1 - step / _STEP_COUNT) * direction
    return parameters


def _compute_gradients(parameters, cases, case_weights, width):
    """A resident's cost at a step depends only on the state that is nearest to alarming it."""
    (table, features, costs), (weights, biases, output_weights, output_bias) = _inputs, parameters
    states, indexes = table.list_states(cases)
    sums = features[states] @ weights + biases
    gates = compute_logistic(sums)
    outputs = (sums * gates) @ output_weights + output_bias
    onset_levels = table.inputs.base_levels[states] * np.exp(outputs.clip(-10.0, np.log(FACTOR_MAX)))
    levels = np.maximum(onset_levels, table.measured_levels[states])
    margins, rows = table.find_margins(states, indexes, np.log(levels + 1e-9), costs.shape[2])
    spreads = 1 + (margins / np.float32(2 * width)) ** 2
    slopes = costs[cases] / (spreads * spreads * spreads)
    errors = -0.4 / width * np.bincount(rows.ravel(), slopes.ravel(), len(states)) * case_weights[indexes]
    used = np.flatnonzero(errors * (levels == onset_levels) * (outputs < np.log(FACTOR_MAX)))
    errors, sums, gates = errors[used], sums[used], gates[used]
    hidden_errors = errors[:, None] * output_weights * gates * (1 + sums * (1 - gates))
    return (
        features[states[used]].T @ hidden_errors + _WEIGHT_DECAY * weights,
        hidden_errors.sum(axis=0),
        errors @ (sums * gates) + _WEIGHT_DECAY * output_weights,
        errors.sum(keepdims=True),
    )
