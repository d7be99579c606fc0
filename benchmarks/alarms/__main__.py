"""Fits the alarm rule on the training cases, and compares it with other rules on the test cases."""

import itertools
import math
import tempfile
from collections import Counter
from functools import partial
from pathlib import Path
from typing import Annotated

import numpy as np
import typer
from scipy.optimize import differential_evolution

from benchmarks.alarms.case_cache import load_cases
from benchmarks.alarms.cases import FAMILIES, PLUM_INTENSITIES, PLUM_RADII_KM
from benchmarks.alarms.scoring import Residents, VersionTable
from quakemesh.seismology.alarm_rule import DEFAULT_RULE, AlarmRule, compute_alarm_magnitude

_SMALL, _LARGE = ("generated-small", "small"), ("generated-large", "large")
_MODERATE = ("generated-moderate", "moderate", "real")
# Below the target of 1%, which must also hold on other quakes.
_NEEDLESS_SHARE_MAX = 0.007
_EXCESS_COST_S = 100.0
# The costs of an alarm after the S wave, and of a needless one in a moderate quake, in seconds of delay.
_LATE_COST_S = 3.0
_NEEDLESS_COST_S = 3.0
_DELAY_S_MAX = 6.0
_MAGNITUDE_LIMITS = (2.5, 3.5, 4.0, 4.5, 5.0, 6.0)
_RULE_BOUNDS = AlarmRule((0.0, 1.5), (2.5, 4.2), (1.0, 6.0), (0.5, 2.0))

app = typer.Typer()


@app.callback()
def select_cases(
    context: typer.Context,
    node_counts: Annotated[list[int], typer.Option("--nodes", help="Repeatable.")] = (100, 400, 1500, 3800),
    seed_count: Annotated[int, typer.Option("--seeds", help="Cases of each family and size.")] = 40,
    worker_count: Annotated[int, typer.Option("--workers")] = 4,
    cache_directory: Annotated[Path | None, typer.Option("--cache", help="Valid for one detector.")] = None,
):
    split = "train" if context.invoked_subcommand == "fit" else "test"
    with tempfile.TemporaryDirectory() as directory:
        context.obj = load_cases(
            cache_directory or Path(directory), split, node_counts, seed_count, worker_count
        )


def apply_rule(table, rule):
    return table.find_alarm_times(partial(compute_alarm_magnitude, rule=rule))


def compute_cost_s(residents, times):
    delays_s = [
        residents.select_strong(times, family)[0].clip(max=_DELAY_S_MAX).mean()
        for family in (*_LARGE, "real", "pilot")
    ]
    excesses = [residents.compute_needless_share(times, family) - _NEEDLESS_SHARE_MAX for family in _SMALL]
    return (
        np.mean(delays_s)
        + _LATE_COST_S * residents.compute_late_share(times, *FAMILIES)
        + _NEEDLESS_COST_S * residents.compute_needless_share(times, *_MODERATE)
        + _EXCESS_COST_S * np.maximum(excesses, 0.0).sum()
    )


@app.command("fit")
def fit_rule(context: typer.Context):
    """Print the rule with the soonest alarms among those that rarely sound for a small quake."""
    table, residents = VersionTable(context.obj), Residents(context.obj)

    def compute_rule_cost_s(values):
        return compute_cost_s(residents, apply_rule(table, AlarmRule(*values.round(2))))

    result = differential_evolution(
        compute_rule_cost_s, _RULE_BOUNDS, popsize=10, tol=0.003, polish=False, rng=0
    )
    print(f"{AlarmRule(*result.x.round(2).tolist())}, cost {result.fun:.3f} s")


def list_rules(cases):
    """Yield the name and the alarm times of each rule, at several points of its curve."""
    table = VersionTable(cases)
    adopted_times = apply_rule(table, DEFAULT_RULE)
    yield "Adopted", adopted_times
    yield "Its floor", np.minimum(adopted_times, apply_rule(VersionTable(cases, "estimates"), DEFAULT_RULE))
    for shift in (-0.3, -0.15, 0.15):
        rule = DEFAULT_RULE._replace(pivot_magnitude=DEFAULT_RULE.pivot_magnitude + shift)
        yield f"Pivot at M{rule.pivot_magnitude:.2f}", apply_rule(table, rule)
    for count in (0.0, 0.25, 0.5, 1.0):
        times = table.find_alarm_times(
            lambda magnitude, sigma, count=count: magnitude + count * sigma.clip(max=1)
        )
        yield f"Margin of {count:g} sigma", times
    alert_times = np.array([[case.versions[0][0] if case.versions else np.inf] for case in cases])
    for (row, radius_km), (column, intensity) in itertools.product(
        enumerate(PLUM_RADII_KM), enumerate(PLUM_INTENSITIES)
    ):
        times = np.maximum(alert_times, [case.plum_times[row, column] for case in cases])
        yield f"PLUM, {radius_km:g} km, intensity {intensity:g}", times
        yield "The same, or adopted", np.minimum(times, adopted_times)


def format_times(residents, times, family):
    if not len(strong_times := residents.select_strong(times, family)[0]):
        return ""
    return "{:.2f} / {:.2f} / {:.2f}".format(*np.quantile(strong_times, (0.5, 0.9, 0.99), method="higher"))


def list_cells(residents, times):
    for family in (*_LARGE, "real"):
        yield f"{family}: p50 / p90 / p99, s", format_times(residents, times, family)
    alarm_times, s_times = residents.select_strong(times, "outside")
    yield "outside: in 3 s, or 5 s before S", f"{np.mean(alarm_times <= np.maximum(3, s_times - 5)):.0%}"
    yield "pilot: after S", f"{residents.compute_late_share(times, 'pilot'):.1%}"
    yield "all: after S", f"{residents.compute_late_share(times, *FAMILIES):.1%}"
    for family in _SMALL:
        yield f"{family}: needless", f"{residents.compute_needless_share(times, family):.1%}"
    yield "moderate, real: needless", f"{residents.compute_needless_share(times, *_MODERATE):.1%}"


@app.command("compare")
def compare_rules(context: typer.Context):
    """Print each rule's times from the first P to the alarm, and its late and needless alarms."""
    residents = Residents(context.obj)
    rows = [{"Rule": name, **dict(list_cells(residents, times))} for name, times in list_rules(context.obj)]
    for cells in (rows[0], ["---"] * len(rows[0]), *map(dict.values, rows)):
        print(f"| {' | '.join(cells)} |")


def name_group(case):
    if case.family == "large":
        weak_start_s = math.ceil(case.weak_start_s)
        return f"large, weak for {weak_start_s - 1} to {weak_start_s} s" if weak_start_s else "large, steady"
    if case.family in ("outside", "pilot"):
        return case.family
    lower_magnitude = max(limit for limit in _MAGNITUDE_LIMITS if limit <= case.magnitude)
    return f"{'real' if case.family == 'real' else 'simulated'}, from M{lower_magnitude}"


@app.command("detail")
def print_groups(context: typer.Context):
    """Print the adopted rule's times, floor and needless alarms, by magnitude and by kind of start."""
    cases = [case._replace(family=name_group(case)) for case in context.obj]
    residents = Residents(cases)
    times, floor_times = (
        apply_rule(VersionTable(cases, name), DEFAULT_RULE) for name in ("versions", "estimates")
    )
    print("| Quakes | Cases | p50 / p90 / p99, s | Floor, s | Needless |\n|---|--:|---|---|--:|")
    for group, count in sorted(Counter(case.family for case in cases).items()):
        cells = (format_times(residents, item, group) for item in (times, np.minimum(times, floor_times)))
        needless_share = residents.compute_needless_share(times, group)
        print(f"| {group} | {count} | {' | '.join(cells)} | {needless_share:.1%} |")


if __name__ == "__main__":
    app()
