"""Shifts a model's log odds so that the highest value of a case matches the observed odds of a quake.

A case is judged many times, so its highest value is biased upward. `paths` must not have been fitted.
"""

import json
from pathlib import Path

import numpy as np

from benchmarks.decision.candidates import NOISE_LOG_WEIGHT, find_peaks, load_candidates
from quakemesh.seismology.classification.model import WEIGHTS_PATH, load_model

_OFFSETS = np.linspace(-8, 8, 161)


def fit_offset(peaks):
    """Return the offset with the least cross-entropy. As in the fit, it is most accurate at high odds."""
    log_odds = peaks.log_odds + _OFFSETS[:, None] - NOISE_LOG_WEIGHT
    losses = np.where(
        peaks.is_quake, np.logaddexp(0, -log_odds), np.exp(NOISE_LOG_WEIGHT) * np.logaddexp(0, log_odds)
    )
    return _OFFSETS.item((losses @ peaks.weights).argmin())


def main(weights: Path, paths: list[Path], output: Path = WEIGHTS_PATH):
    candidates, fields = load_candidates(paths), json.loads(weights.read_text())
    offset = fit_offset(find_peaks(candidates, candidates.compute_log_odds(load_model(weights))))
    for last_layer in fields["layers"][-1]:
        last_layer[-1] = [round(bias + offset, 3) for bias in last_layer[-1]]
    output.write_text(json.dumps(fields, separators=(",", ":")) + "\n")
    print(f"offset {offset:.1f}")
