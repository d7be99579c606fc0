"""What each rule of `tracking.separation` gains: the faults of `identity` with that rule disabled.

A case is replayed again only for the rules that held in it.
"""

from collections import Counter
from contextlib import ExitStack
from unittest.mock import patch

import typer

from benchmarks.detection.common import FIRST_SEED, map_seeds
from benchmarks.quakes.identity import generate_case, list_faults, replay_case
from quakemesh.seismology.tracking import separation, tracker

RULES = {
    "_is_inseparable": separation,
    "_may_continue_p_wave": separation,
    "_may_continue_rupture": separation,
    "_was_shaken_before_confirmation": separation,
    "_may_be_coda": separation,
    "_fits_phase": separation,
    "_fits_certified_s_wave": separation,
    "_has_s_moveout": separation,
    "_may_be_sensor_failure": separation,
    "is_horizontal_shaking": tracker,
    "needs_own_warning": tracker,
}
FAULTS = ("missed", "late", "doubled")


def count_faults(case):
    return Counter(name for _, name in list_faults(case, replay_case(case)))


def ablate_rules(case):
    """Return the faults of `case` by disabled rule, and under `none` those with all rules."""
    held_rules = set()

    def record_results(name, rule):
        def apply_rule(*arguments):
            if result := rule(*arguments):
                held_rules.add(name)
            return result

        return apply_rule

    with ExitStack() as stack:
        for name, module in RULES.items():
            stack.enter_context(patch.object(module, name, record_results(name, getattr(module, name))))
        faults = dict.fromkeys(("none", *RULES), count_faults(case))
    for name in held_rules:
        with patch.object(RULES[name], name, lambda *_: False):
            faults[name] = count_faults(case)
    return faults


def run_seed(family, node_counts, seed):
    return ablate_rules(generate_case(family, node_counts, seed))


def print_table(outcomes):
    print("| Disabled rule | Due |", " | ".join(map(str.capitalize, FAULTS)), "|")
    print("|---|--:|" + "--:|" * len(FAULTS))
    for name in ("none", *RULES):
        counts = sum((faults[name] for faults in outcomes), Counter())
        print(f"| `{name}` |", *(f"{counts[fault]} |" for fault in ("due", *FAULTS)))


def main(
    families: list[str],
    nodes: tuple[int, int] = (10, 100),
    first_seed: int = FIRST_SEED,
    seeds: int = 100,
    workers: int = 2,
):
    results = (map_seeds(run_seed, (family, nodes), first_seed, seeds, workers) for family in families)
    print_table([faults for outcomes in results for faults in outcomes.values()])


if __name__ == "__main__":
    typer.run(main)
