"""Fits the alarm rule on the training cases, and measures the alarms of the test cases."""

from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Annotated

import numpy as np
import typer

from benchmarks.alarms.cases import FAMILIES, build_city_case, list_case_keys
from benchmarks.alarms.fit import RuleTable
from benchmarks.alarms.mesh import run_mesh
from benchmarks.alarms.noise import NOISE_OUTCOMES, count_noise_outcomes
from benchmarks.alarms.recording import FIELD_RULES, load_recording
from benchmarks.alarms.scoring import Residents, build_truth, find_alarm_times
from quakemesh.replay.engine import replay_picks
from quakemesh.seismology.alarm_field import DEFAULT_FIELD_RULE
from quakemesh.seismology.alarm_rule import DEFAULT_RULE

Sizes = Annotated[
    list[str], typer.Option("--size", help="NODES:SEEDS, repeatable. Each seed has every family.")
]
Workers = Annotated[int, typer.Option("--workers")]
Cache = Annotated[Path, typer.Option("--cache", help="A directory, valid for one picker and detector.")]

app = typer.Typer()


def list_keys(split, sizes, families=tuple(FAMILIES)):
    pairs = [map(int, size.split(":")) for size in sizes]
    return [key for nodes, count in pairs for key in list_case_keys(split, [nodes], range(count), families)]


def load_recordings(cache_directory, split, sizes, worker_count):
    cache_directory.mkdir(parents=True, exist_ok=True)
    with ProcessPoolExecutor(worker_count) as executor:
        return list(executor.map(partial(load_recording, cache_directory), list_keys(split, sizes)))


def fit_variant(recordings, needless_weight, field_rule_index):
    return RuleTable(recordings, field_rule_index).fit_rule(needless_weight)


@app.command("fit")
def fit_rule(sizes: Sizes, cache_directory: Cache, worker_count: Workers = 4, needless_weight: float = 1.0):
    """Print the best rule for each reduction of the levels, with its cost."""
    recordings = load_recordings(cache_directory, "train", sizes, worker_count)
    with ProcessPoolExecutor(worker_count) as executor:
        results = executor.map(partial(fit_variant, recordings, needless_weight), range(len(FIELD_RULES)))
        for field_rule, (cost_s, rule) in zip(FIELD_RULES, results, strict=True):
            print(f"{cost_s:.3f} s: {field_rule}, {rule}")


@app.command("ablate")
def print_ablations(sizes: Sizes, cache_directory: Cache, worker_count: Workers = 4):
    """Print the test cases' alarms with each part of the rule left out."""
    recordings = load_recordings(cache_directory, "test", sizes, worker_count)
    table = RuleTable(recordings, FIELD_RULES.index(DEFAULT_FIELD_RULE))
    unsupported_rule = DEFAULT_RULE._replace(support_gain=1e9)
    for name, times in {
        "Both forecasts": table.find_alarm_times(DEFAULT_RULE),
        "Only the shaking": table.find_shaking_times(DEFAULT_RULE),
        "Only the source": table.find_source_times(DEFAULT_RULE),
        "Both, without the limit by support": table.find_alarm_times(unsupported_rule),
        "Only the source, without that limit": table.find_source_times(unsupported_rule),
    }.items():
        print(f"\n{name}: cost {table.compute_cost_s(times):.3f} s\n\n{table.residents.format_table(times)}")


def measure_case(shard_count, key):
    case, residents = build_city_case(*key)
    if shard_count:
        alerts, first_p_time, loads = run_mesh(case, shard_count)
    else:
        alerts, first_p_time, loads = (
            list(replay_picks(case.stations, case.picks)),
            case.quakes[0].first_p_time,
            {},
        )
    truth = build_truth(key, case, residents)
    return truth, find_alarm_times(truth, alerts, first_p_time), loads, len(alerts)


@app.command("measure")
def measure_alarms(
    sizes: Sizes,
    worker_count: Workers = 4,
    families: Annotated[list[str], typer.Option("--family", help="Repeatable.")] = tuple(FAMILIES),
    shard_count: Annotated[int, typer.Option("--mesh", help="Processes per virtual mesh; 0 replays.")] = 0,
):
    """Print the times from the first P wave to the version that alarms, and the late and needless alarms."""
    keys, measure = list_keys("test", sizes, families), partial(measure_case, shard_count)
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
