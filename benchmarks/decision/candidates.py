"""The recorded candidates of many cases, and their labels."""

from typing import NamedTuple

import numpy as np

from quakemesh.seismology.classification.decision_rule import NOISE_CLASSES, Verdict
from quakemesh.seismology.quorum import QUORUM_NODE_COUNT

LABEL_NAMES = ("age_s", "live_site_count", "latency_s", "is_due", "true_count", "true_share", "sample_weight")
FAMILY_CLASSES = {
    **dict.fromkeys(
        (
            "burst",
            "2-bursts",
            "3-bursts",
            "many-bursts",
            "simulated-burst",
            "hard-burst",
            "summed-coda",
            "train",
        ),
        Verdict.LOCAL_SOURCES,
    ),
    **dict.fromkeys(("power-dip", "power-return", "sirens", "summed-noise"), Verdict.COMMON_CAUSE),
    **dict.fromkeys(("thunder", "sonic-boom"), Verdict.SLOW_FRONT),
    **dict.fromkeys(("coincidence", "coda", "later-phase"), Verdict.BACKGROUND),
}
# The prior is the mix of the cases, times these factors.
FAMILY_WEIGHTS = {
    "burst": 10.0,
    "hard-burst": 2.5,
    "2-bursts": 3.0,
    "simulated-burst": 2.0,
    "sirens": 2.0,
    "second-quake": 2.0,
    "summed-coda": 20.0,
    "summed-noise": 3.0,
    "summed-second-quake": 2.0,
    "later-phase": 0.1,
    "weak": 0.5,
    "real": 2.0,
    "quake": 2.0,
}
# Noise weighs more by this log factor. An offset in the loss removes it again, so that the log odds keep
# their meaning but are most accurate near the thresholds.
NOISE_LOG_WEIGHT = 3.5
PREMATURE_WEIGHT = 60.0


class Candidates(NamedTuple):
    """`columns` has the features and labels by name. `case_indexes` refers to the records of `cases`."""

    cases: np.recarray
    case_indexes: np.ndarray
    columns: dict[str, np.ndarray]

    @property
    def feature_names(self):
        return [name for name in self.columns if name not in LABEL_NAMES]

    def select_rows(self, is_selected):
        columns = {name: column[is_selected] for name, column in self.columns.items()}
        return Candidates(self.cases, self.case_indexes[is_selected], columns)

    def stack_features(self, names):
        return np.array([self.columns[name] for name in names], dtype=np.float32).T

    def compute_log_odds(self, model):
        features = self.stack_features(model.feature_names)
        chunks = np.array_split(features, len(features) // 1024 + 1)
        return -np.logaddexp.reduce(-np.concatenate(list(map(model.compute_log_odds, chunks))), axis=1)


class Labels(NamedTuple):
    """Class 0 is a quake, and the others follow `NOISE_CLASSES`."""

    case_indexes: np.ndarray
    classes: np.ndarray
    weights: np.ndarray


class Peaks(NamedTuple):
    """The highest log odds of each case that has a candidate, with its label and its weight in the prior."""

    log_odds: np.ndarray
    is_quake: np.ndarray
    weights: np.ndarray


def find_peaks(candidates, log_odds):
    peaks = np.full(len(candidates.cases), -np.inf)
    np.maximum.at(peaks, candidates.case_indexes, log_odds)
    families = candidates.cases.family[np.isfinite(peaks)]
    weights = np.array([FAMILY_WEIGHTS.get(family, 1.0) for family in families])
    return Peaks(peaks[np.isfinite(peaks)], ~np.isin(families, list(FAMILY_CLASSES)), weights)


def save_candidates(path, cases, columns):
    np.savez_compressed(path, cases=cases, **columns)
    print(f"{len(cases)} cases, {cases.row_count.sum()} candidates")


def load_candidates(paths):
    files = list(map(np.load, paths))
    columns = {name: np.concatenate([file[name] for file in files]) for name in files[0]}
    cases = columns.pop("cases").view(np.recarray)
    return Candidates(cases, np.repeat(np.arange(len(cases)), cases.row_count), columns)


def label_candidates(candidates):
    """In the case of a quake, a candidate is that quake if a quorum and most of its picks are true ones.

    With one or two true picks it would be a false alert, and so would a burst alone that the quake has made
    grow. The others of that case do not count.
    """
    (cases, case_indexes, columns), verdicts = candidates, (Verdict.QUAKE, *NOISE_CLASSES)
    families = cases.family.tolist()
    classes = np.array([verdicts.index(FAMILY_CLASSES.get(name, Verdict.QUAKE)) for name in families])[
        case_indexes
    ]
    weights = np.array([FAMILY_WEIGHTS.get(name, 1.0) for name in families])[case_indexes]
    is_quake = (columns["true_count"] >= QUORUM_NODE_COUNT) & (columns["true_share"] >= 0.5)
    is_premature = np.isin(columns["true_count"], (1, 2))
    is_premature |= (cases.family == "summed-mixed")[case_indexes] & (columns["true_count"] == 0)
    weights *= columns["sample_weight"] * np.where(
        classes > 0, np.exp(NOISE_LOG_WEIGHT), is_quake + PREMATURE_WEIGHT * is_premature
    )
    classes[is_premature] = verdicts.index(Verdict.BACKGROUND)
    return Labels(case_indexes, classes, weights / weights[is_quake].sum())
