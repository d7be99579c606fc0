"""Fits the alarm rule on the training cases, and measures the alarms of the test cases."""

from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Annotated

import numpy as np
import typer

from benchmarks.alarms.cases import FAMILIES
from benchmarks.alarms.fit import EARLIER_RULE, RuleTable
from benchmarks.alarms.mesh import run_mesh
from benchmarks.alarms.noise import NOISE_OUTCOMES, count_noise_outcomes
from benchmarks.alarms.recording import load_recording
from benchmarks.alarms.samples import build_sample_case, impair_nodes, list_case_keys
from benchmarks.alarms.scoring import Residents, build_truth, find_alarm_times
from benchmarks.alarms.stages import print_stages
from quakemesh.replay.engine import replay_picks
from quakemesh.seismology.alarm_rule import DEFAULT_RULE
from quakemesh.seismology.alarm_score import DEFAULT_SCORE_RULE

Sizes = Annotated[
    list[str], typer.Option("--size", help="NODES:ROUNDS[:STEP], repeatable. Each round has every family.")
]
Workers = Annotated[int, typer.Option("--workers")]
Cache = Annotated[Path, typer.Option("--cache", help="A directory, valid for one picker and detector.")]

app = typer.Typer()
app.command("stages")(print_stages)


def list_keys(split, sizes, families=tuple(FAMILIES)):
    """Keys with one source are adjacent, so that one worker runs the picker on its traces."""
    keys = []
    for size in sizes:
        node_count, round_count, step, *_ = map(int, f"{size}:1".split(":"))
        keys += list_case_keys(split, node_count, range(0, round_count, step), families)
    return sorted(keys, key=lambda key: (key.seed, key.family))


def load_table(cache_directory, split, sizes, worker_count):
    cache_directory.mkdir(parents=True, exist_ok=True)
    load, keys = partial(load_recording, cache_directory), list_keys(split, sizes)
    with ProcessPoolExecutor(worker_count) as executor:
        return RuleTable(list(executor.map(load, keys, chunksize=8)))


@app.command("fit")
def fit_rules(sizes: Sizes, cache_directory: Cache, worker_count: Workers = 4, needless_weight: float = 1.0):
    """Print the best rules for the training cases, their cost and their alarms."""
    table = load_table(cache_directory, "train", sizes, worker_count)
    cost_s, *rules = table.fit_rules(worker_count, needless_weight)
    print(f"{cost_s:.3f} s: {rules}\n\n{table.residents.format_table(table.find_alarm_times(*rules))}")


@app.command("ablate")
def print_ablations(sizes: Sizes, cache_directory: Cache, worker_count: Workers = 4):
    """Print the test cases' alarms with each part of the rule left out."""
    table = load_table(cache_directory, "test", sizes, worker_count)

    def find_times(rule=DEFAULT_RULE, **score_fields):
        return table.find_alarm_times(DEFAULT_SCORE_RULE._replace(**score_fields), rule)

    for name, times in {
        "The whole rule": find_times(),
        "No fall with the frequency": find_times(frequency_exponent=0.0),
        "No fall with the duration": find_times(duration_exponent=0.0),
        "No raise for growth": find_times(growth_exponent=0.0),
        "No onset level": find_times(onset_gain=0.0),
        "No measured level": find_times(measured_gain=0.0),
        "No source": table.find_shaking_times(DEFAULT_SCORE_RULE, DEFAULT_RULE),
        "No limit by support": find_times(DEFAULT_RULE._replace(support_gain=1e9)),
        "The earlier rule": table.find_source_times(EARLIER_RULE),
    }.items():
        print(f"\n{name}: cost {table.compute_cost_s(times):.3f} s\n\n{table.residents.format_table(times)}")


def measure_case(shard_count, late_share, dead_share, key):
    case, residents = build_sample_case(key)
    case = impair_nodes(case, late_share, dead_share)
    if shard_count:
        alerts, first_p_time, loads = run_mesh(case, shard_count)
    else:
        alerts = list(replay_picks(case.stations, case.picks))
        first_p_time, loads = case.quakes[0].first_p_time, {}
    truth = build_truth(key, case, residents)
    return truth, find_alarm_times(truth, alerts, first_p_time), loads, len(alerts)


@app.command("measure")
def measure_alarms(
    sizes: Sizes,
    worker_count: Workers = 4,
    families: Annotated[list[str], typer.Option("--family", help="Repeatable.")] = tuple(FAMILIES),
    shard_count: Annotated[int, typer.Option("--mesh", help="Processes per virtual mesh; 0 replays.")] = 0,
    late_share: Annotated[float, typer.Option(help="Of the nodes, which report 1 to 2 s late.")] = 0.0,
    dead_share: Annotated[float, typer.Option(help="Of the nodes, whose reports end at their S wave.")] = 0.0,
):
    """Print the times from the first P wave to the version that alarms, and the late and needless alarms."""
    keys = list_keys("test", sizes, families)
    measure = partial(measure_case, shard_count, late_share, dead_share)
    with ProcessPoolExecutor(worker_count) as executor:
        results = list(map(measure, keys) if shard_count > 1 else executor.map(measure, keys))
    print(
        Residents([result[0] for result in results]).format_table(np.array([result[1] for result in results]))
    )
    values = defaultdict(list)
    for truth, _, loads, version_count in results:
        if truth.magnitude >= 5:
            values[truth.node_count, "versions"].append(version_count)
            for role, load in loads.items():
                for name, value in load.items():
                    values[truth.node_count, f"{role}: {name} in the busiest second"].append(value)
    print("\n| Nodes | From M5 | Mean | Highest |\n|--:|---|--:|--:|")
    for (node_count, name), items in sorted(values.items()):
        print(f"| {node_count} | {name} | {np.mean(items):.0f} | {max(items)} |")


@app.command("noise")
def measure_noise(seed_count: Annotated[int, typer.Option("--seeds")] = 300, worker_count: Workers = 4):
    """Print how often noise alone gives a level that alarms, proves strong shaking, or starts an event."""
    with ProcessPoolExecutor(worker_count) as executor:
        counts = sum(executor.map(count_noise_outcomes, range(seed_count)), Counter())
    print(f"| Noise | {' | '.join(NOISE_OUTCOMES)} |\n|---|{'--:|' * len(NOISE_OUTCOMES)}")
    for family in sorted({family for family, _ in counts}):
        print(f"| {family} | {' | '.join(str(counts[family, outcome]) for outcome in NOISE_OUTCOMES)} |")


if __name__ == "__main__":
    app()
