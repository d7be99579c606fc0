"""Continues the fit of `separation_fit` on the real swarms, and holds its log odds for the generated cases.

A new fit from random weights moves the marginal cases of every family, even those whose data are the same.
"""

from pathlib import Path

import jax
import jax.numpy as jnp
import numpy as np
import optax

from benchmarks.quakes.catalogs import LOADERS
from benchmarks.quakes.separation_fit import (
    BATCH_WAVE_COUNT,
    build_directions,
    compute_loss,
    compute_outputs,
    iterate_batches,
    load_waves,
    print_errors,
    write_model,
)
from quakemesh.seismology.classification.model import load_model
from quakemesh.seismology.tracking.separation import WEIGHTS_PATH

STEP_COUNT = 2500
LEARNING_RATE = 0.004
ANCHOR_WEIGHT = 1.0
ANCHOR_ROW_COUNT = 1024
INPUT_NOISE = 0.1
ANCHOR_NOISE_MAX = 0.6
"""Both are in standard deviations of each feature. The second holds cases that the training set lacks."""

_LOG_ODDS_SCALE = 6.0


def compute_anchor_loss(layers, start_layers, inputs):
    """Changes far from the threshold count less."""
    outputs, start_outputs = (
        jnp.arcsinh(compute_outputs(item, inputs) / _LOG_ODDS_SCALE) for item in (layers, start_layers)
    )
    return jnp.mean((_LOG_ODDS_SCALE * (outputs - start_outputs)) ** 2)


def refine_model(model, waves):
    lowest, highest = model.limits
    waves = [
        wave._replace(features=np.float32(2 * (wave.features - lowest) / (highest - lowest) - 1).clip(-1, 1))
        for wave in waves
    ]
    deviations = np.concatenate([wave.features for wave in waves]).std(axis=0) + 0.05
    anchors = np.concatenate([wave.features for wave in waves if wave.family not in LOADERS])
    rng, directions = np.random.default_rng(0), build_directions(model.feature_names) * deviations
    start_networks = list(map(jnp.array, model.layers))
    schedule = optax.cosine_decay_schedule(LEARNING_RATE, STEP_COUNT)
    optimizer = optax.chain(optax.clip_by_global_norm(1.0), optax.adam(schedule))

    def compute_network_loss(layers, start_layers, anchor_inputs, *batch):
        anchor_loss = compute_anchor_loss(layers, start_layers, anchor_inputs)
        return compute_loss(layers, *batch) + ANCHOR_WEIGHT * anchor_loss

    @jax.jit
    def take_step(networks, state, *batch):
        compute_gradients = jax.vmap(jax.grad(compute_network_loss), (0, 0, *[None] * len(batch)))
        updates, state = optimizer.update(compute_gradients(networks, start_networks, *batch), state)
        return optax.apply_updates(networks, updates), state

    networks, state = start_networks, optimizer.init(start_networks)
    noise = np.float32(rng.normal(0, deviations, (50_000, len(deviations))))
    for _, batch in zip(range(STEP_COUNT), iterate_batches(rng, waves), strict=False):
        steps = rng.exponential(1.0) * rng.choice(directions, BATCH_WAVE_COUNT)
        wave_noise = INPUT_NOISE * noise[rng.integers(len(noise) - BATCH_WAVE_COUNT) + batch[2][batch[1]]]
        anchor_noise = rng.uniform(0, ANCHOR_NOISE_MAX) * rng.choice(noise, ANCHOR_ROW_COUNT)
        anchor_inputs = (rng.choice(anchors, ANCHOR_ROW_COUNT) + anchor_noise).clip(-1, 1)
        networks, state = take_step(networks, state, anchor_inputs, steps, wave_noise, *batch)
    return model._replace(layers=[np.array(layer, dtype=float).round(3) for layer in networks])


def main(input_directory: Path, validate: bool = False):
    """With `--validate`, leave out every fourth seed and print the errors on those, instead of writing."""
    _, waves = load_waves(sorted(input_directory.glob("*.pk")))
    model = refine_model(load_model(WEIGHTS_PATH), [wave for wave in waves if wave.seed % 4 or not validate])
    if validate:
        print_errors(model, [wave for wave in waves if not wave.seed % 4])
    else:
        write_model(model, WEIGHTS_PATH)
