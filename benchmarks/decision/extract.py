"""Records the features of every candidate that passes the gates, for `benchmarks.decision.fit`.

The result does not depend on the present weights: no candidate is confirmed, except an earlier quake.
"""

import math
from pathlib import Path
from unittest.mock import patch

import numpy as np

from benchmarks.decision.candidates import save_candidates
from benchmarks.decision.overlaps import CaseSet, generate_case_set
from benchmarks.decision.runner import iterate_evaluations
from benchmarks.decision.waveforms import load_noise_records
from benchmarks.detection.common import map_seeds
from benchmarks.qualifying_pick import find_qualifying_time, select_p_picks
from quakemesh.seismology.association import quake_search
from quakemesh.seismology.classification.decision_rule import Judgment, Verdict, find_failed_gate
from quakemesh.seismology.classification.features import compute_features
from quakemesh.seismology.classification.gates import has_quorum

_INTERVAL_RANGE_S = (0.05, 0.12)
_EARLIER_QUAKE_AGE_S = 0.4
_LABEL_WINDOW_S = (-0.2, 1.0)


def record_case(rng, case):
    """Return one dictionary of features and labels per candidate."""
    rows, qualifying_time, is_due = [], math.inf, False
    end_time, interval_s = case.start_time + rng.choice([5.0, 5.0, 14.0]), rng.uniform(*_INTERVAL_RANGE_S)
    if case.p_times is not None:
        p_picks = select_p_picks(case.picks, case.p_times)
        is_due = find_qualifying_time(case.stations, p_picks) < math.inf
        qualifying_time = find_qualifying_time(case.stations, p_picks, allows_compact=True)
        end_time = min(
            qualifying_time + (1.7 if is_due and case.family != "weak" else 4.0), case.start_time + 14
        )

    def record_candidate(context):
        if verdict := find_failed_gate(context):
            return verdict
        if not has_quorum(context):
            return Verdict.NO_QUORUM
        if context.now < case.start_time:
            is_confirmed = case.follows_quake and context.age_s > _EARLIER_QUAKE_AGE_S
            return Verdict.QUAKE if is_confirmed and not context.coda_rate_hz else Verdict.BACKGROUND
        labels = {
            "age_s": context.threshold_age_s,
            "live_site_count": context.sites.live_site_count,
            "latency_s": context.now - qualifying_time,
            "is_due": is_due,
            "sample_weight": 1.0,
            **_count_true_picks(case, context),
        }
        rows.append(compute_features(context) | labels)
        return Verdict.BACKGROUND

    end_time = max(end_time, case.start_time + case.backlog_s + 0.4)
    with patch.object(quake_search, "judge_candidate", lambda context: Judgment(record_candidate(context))):
        for now, detections in iterate_evaluations(case, end_time, interval_s):
            if case.follows_quake and now >= case.start_time and not detections:
                return []
    return rows


def _count_true_picks(case, context):
    if case.p_times is None:
        return {"true_count": 0, "true_share": 0}
    picks = context.picks.get_all_observations(context.candidate.rows)
    delays_s = np.array([item.arrival_time - case.p_times[item.node_index] for item in picks])
    is_true = (delays_s > _LABEL_WINDOW_S[0]) & (
        delays_s < (_LABEL_WINDOW_S[1] if case.follows_quake else math.inf)
    )
    return {"true_count": is_true.sum(), "true_share": is_true.mean()}


def record_seed(split, case_set, seed):
    rng, results = np.random.default_rng(seed), []
    for case in generate_case_set(case_set, split, seed):
        rows = record_case(rng, case)
        results.append(tabulate_case(seed, case.family, case.format, case.is_live, case.backlog_s, rows))
    return results


def tabulate_case(seed, family, case_format, is_live, backlog_s, rows):
    """Return the description of a case, and the table of its `rows`, which is None if there are none."""
    columns = [(name, "f2") for name in rows[0]] if rows else None
    table = columns and np.array([tuple(row.values()) for row in rows], columns)
    return (seed, family, case_format, len(is_live), is_live.sum(), backlog_s, len(rows)), table


def save_cases(output, seed_results):
    results = [item for items in seed_results.values() for item in items]
    names = "seed,family,format,node_count,live_count,backlog_s,row_count"
    cases = np.rec.fromrecords([description for description, _ in results], names=names)
    rows = np.concatenate([table for _, table in results if table is not None])
    save_candidates(output, cases, {name: rows[name] for name in rows.dtype.names})


def main(
    output: Path,
    split: str = "train",
    first_seed: int = 0,
    seeds: int = 1000,
    workers: int = 2,
    case_set: CaseSet = "general",
):
    load_noise_records(split)
    save_cases(output, map_seeds(record_seed, (split, case_set), first_seed, seeds, workers))
