"""Keeps the candidates that a preliminary model finds hard, and a weighted sample of the others."""

from pathlib import Path

import numpy as np

from benchmarks.decision.candidates import label_candidates, load_candidates, save_candidates
from quakemesh.seismology.classification.model import load_model

_HARDEST_LOG_ODDS = 2.0
_KEPT_SHARE_MIN = 0.02


def main(weights: Path, output: Path, paths: list[Path]):
    candidates = load_candidates(paths)
    labels, log_odds = label_candidates(candidates), candidates.compute_log_odds(load_model(weights))
    margins = np.where(labels.classes == 0, 1, -1) * (log_odds - _HARDEST_LOG_ODDS)
    shares = np.exp(1 - margins / 2).clip(_KEPT_SHARE_MIN, 1)
    is_kept = (np.random.default_rng(0).random(len(shares)) < shares) & (labels.weights > 0)
    columns = candidates.columns | {"sample_weight": (1 / shares).astype(np.float16)}
    candidates.cases.row_count = np.bincount(
        candidates.case_indexes[is_kept], minlength=len(candidates.cases)
    )
    save_candidates(output, candidates.cases, {name: column[is_kept] for name, column in columns.items()})
