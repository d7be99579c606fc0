"""Checks in virtual time that strong shaking always alarms, in sequences that confuse event identity.

It exits 1 if any verdict fails. The family `faults` has the schedules of virtual_campaign.py.
"""

import os
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product
from typing import Annotated

import typer

from quakemesh.simulation.checker.verdict import Verdict
from quakemesh.simulation.virtual.random_faults import build_random_cluster
from quakemesh.simulation.virtual.shaking_trials import FAMILIES, build_shaking_cluster


def run_trial(node_count: int | None, trial: tuple[int, str]) -> tuple[Verdict, set[str]]:
    """Return the verdict, and the kinds of the other verdicts' violations."""
    seed, family = trial
    is_random = family == "faults"
    cluster = build_random_cluster(seed)[0] if is_random else build_shaking_cluster(family, seed, node_count)
    result = cluster.run_scenario()
    verdict = result.verdicts["strong_shaking"]
    for name, item in result.verdicts.items():
        if not item.passed:
            print(
                f"{family} {seed}: {name} {item.violation_counts}: {item.violations[0].message}",
                file=sys.stderr,
            )
    return verdict, {item.kind for item in result.violations} - verdict.violation_counts.keys()


def main(
    first_seed: int,
    seed_count: int,
    families: Annotated[list[str], typer.Option("--family", help="These, or `faults`.")] = tuple(FAMILIES),
    nodes: Annotated[int | None, typer.Option(help="Instead of 16 to 1,200.")] = None,
    workers: int = len(os.sched_getaffinity(0)),
) -> None:
    seeds = range(first_seed, first_seed + seed_count)
    trials = list(product(seeds, families))
    with ProcessPoolExecutor(workers) as pool:
        outcomes = dict(zip(trials, pool.map(partial(run_trial, nodes), trials), strict=True))
    print("| Family | Runs | Alarms judged | Absent | Late | Failed seeds | Runs with other violations |")
    print("|---|--:|--:|--:|--:|---|---|")
    failed_trials = {trial for trial, (verdict, kinds) in outcomes.items() if kinds or not verdict.passed}
    for family in families:
        verdicts = {seed: outcomes[seed, family][0] for seed in seeds}
        counts = sum((Counter(item.violation_counts) for item in verdicts.values()), Counter[str]())
        other_counts = Counter(kind for seed in seeds for kind in outcomes[seed, family][1])
        print(
            f"| {family} | {len(seeds)} | {sum(item.checked_count for item in verdicts.values())} "
            f"| {counts['unalarmed_receiver']} | {counts['slow_alarm'] + counts['late_alarm']} "
            f"| {' '.join(str(seed) for seed in seeds if (seed, family) in failed_trials)} "
            f"| {', '.join(f'{kind} {count}' for kind, count in sorted(other_counts.items()))} |"
        )
    sys.exit(bool(failed_trials))
