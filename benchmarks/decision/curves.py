"""The calibration of the model, and false alerts against latency, on recorded candidates of live networks."""

from pathlib import Path

import numpy as np

from benchmarks.decision.candidates import FAMILY_CLASSES, find_peaks, load_candidates
from benchmarks.decision.evaluate import DEADLINE_S, LIVE_COUNT_EDGES, UNTIMED_FAMILIES
from quakemesh.seismology.classification.decision_rule import CODA_LOG_ODDS_GAIN_MAX, compute_threshold
from quakemesh.seismology.classification.model import CODA_FEATURE_NAME, CODA_WEIGHTS_PATH, load_model

MARGINS = (-2, 0, 2, 4)
LOG_ODDS_EDGES = np.arange(-6, 9, 2)


def print_calibration(peaks):
    """Compare the highest log odds of each case with the weighted share of quakes among similar cases."""
    print("mean log odds | quakes | noise cases | observed log odds")
    for index in range(1, len(LOG_ODDS_EDGES)):
        is_inside = np.digitize(peaks.log_odds, LOG_ODDS_EDGES) == index
        quakes, noise = peaks.weights[is_inside & peaks.is_quake], peaks.weights[is_inside & ~peaks.is_quake]
        observed = f"{np.log(quakes.sum() / noise.sum()):.1f}" if len(noise) else "-"
        print(f"{peaks.log_odds[is_inside].mean():.1f}", len(quakes), len(noise), observed, sep=" | ")


def print_curves(candidates, log_odds, is_noise):
    cases, case_indexes, columns = candidates
    thresholds = np.vectorize(compute_threshold)(columns["live_site_count"], columns["age_s"], True)
    is_due = np.bincount(case_indexes, columns["is_due"], len(cases)) * (cases.backlog_s == 0) > 0
    is_counted = (cases.format != "file") & ~np.isin(cases.family, UNTIMED_FAMILIES)
    print("live nodes from | margin | false alerts | late or missed quakes | median latency s")
    for index, live_count in enumerate(LIVE_COUNT_EDGES, start=1):
        is_inside = is_counted & (np.digitize(cases.live_count, LIVE_COUNT_EDGES) == index)
        for margin in MARGINS:
            is_alert, latencies_s = log_odds >= thresholds + margin, np.full(len(cases), np.inf)
            np.minimum.at(latencies_s, case_indexes[is_alert], columns["latency_s"][is_alert])
            false_alerts = np.bincount(case_indexes, is_alert, len(cases))[is_inside & is_noise] > 0
            latencies_s = latencies_s[is_inside & is_due]
            counts = (
                f"{values.sum()} of {len(values)}" for values in (false_alerts, latencies_s > DEADLINE_S)
            )
            print(live_count, margin, *counts, f"{np.median(latencies_s):.2f}", sep=" | ")


def main(paths: list[Path]):
    candidates = load_candidates(paths)
    log_odds = candidates.compute_log_odds(load_model())
    coda_log_odds = candidates.compute_log_odds(load_model(CODA_WEIGHTS_PATH))
    gains = CODA_LOG_ODDS_GAIN_MAX * candidates.columns[CODA_FEATURE_NAME]
    np.minimum(coda_log_odds, log_odds + gains, out=log_odds, where=gains > 0)
    print_calibration(find_peaks(candidates, log_odds))
    print_curves(candidates, log_odds, np.isin(candidates.cases.family, list(FAMILY_CLASSES)))
