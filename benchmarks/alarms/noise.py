"""Runs the noise of the detector's test cases through the forecast from the shaking."""

from collections import Counter
from itertools import takewhile

import numpy as np

from benchmarks.decision.cases import generate_cases
from quakemesh.mesh.roles.shaking_monitor import ShakingMonitor
from quakemesh.seismology.alarm_field import PEAK_LEVEL_MIN, ShakingField
from quakemesh.seismology.alarm_score import STRONG_AMPLITUDE_M_S2
from quakemesh.seismology.quorum import select_quorum

NOISE_OUTCOMES = (
    "Cases",
    "Widens a simultaneous quake",
    "Widens a recent quake",
    "Starts an event",
    "Adds a patch",
)

NOISE_STEP_TIMES_S = np.arange(0.0, 25.0, 0.25).tolist()

_FIRST_SEEDS = {"test": 7_000_000, "train": 8_000_000}


def iterate_noise_cases(split, seed):
    return takewhile(lambda case: case.p_times is None, generate_cases(split, _FIRST_SEEDS[split] + seed))


def count_noise_outcomes(seed):
    return Counter(
        (case.family, outcome)
        for case in iterate_noise_cases("test", seed)
        for outcome in _find_outcomes(case)
    )


def _find_outcomes(case):
    field, monitor = ShakingField(case.stations, case.nodes), ShakingMonitor(case.stations)
    field.set_live(case.nodes, case.is_live)
    pending, outcomes = case.picks[::-1], {NOISE_OUTCOMES[0]}
    for elapsed_s in NOISE_STEP_TIMES_S:
        now = case.start_time + elapsed_s
        while pending and pending[-1].received_time <= now:
            field.add_observation(pending.pop().observation)
        peaks = field.find_peaks(now, PEAK_LEVEL_MIN)
        detection = monitor.review_field(field, [], [], now).detection
        has_quorum = detection is not None and select_quorum(case.stations, detection.observations)
        is_alarming = any(peak.level >= STRONG_AMPLITUDE_M_S2 for peak in peaks)
        has_patch = field.find_patches(now, case.start_time, b"")
        results = (is_alarming, any(peak.is_strong for peak in peaks), has_quorum, has_patch)
        outcomes.update(name for name, result in zip(NOISE_OUTCOMES[1:], results, strict=True) if result)
    # A patch counts only for noise whose level does not already widen a simultaneous quake.
    return outcomes - {NOISE_OUTCOMES[-1]} if NOISE_OUTCOMES[1] in outcomes else outcomes
