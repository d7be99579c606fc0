"""Fits the alarm rule on the training cases, and measures the alarms of the test cases."""

import multiprocessing
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Annotated

import numpy as np
import typer

from benchmarks.alarms.cases import DURATION_S, FAMILIES, draw_city
from benchmarks.alarms.fit import encode_model, fit_model
from benchmarks.alarms.mesh import FIRST_P_TIME, VirtualMesh
from benchmarks.alarms.noise import NOISE_OUTCOMES, count_noise_outcomes
from benchmarks.alarms.recording import load_recordings
from benchmarks.alarms.rule_table import RuleTable
from benchmarks.alarms.samples import CaseKey, build_sample_case, impair_nodes, list_case_keys
from benchmarks.alarms.scoring import Residents, build_truth, find_alarm_times
from benchmarks.alarms.stages import print_stages
from quakemesh.replay.engine import replay_picks
from quakemesh.seismology.alarm_model import FEATURE_NAMES, WEIGHTS_PATH, forecast_onset_levels

Sizes = Annotated[
    list[str],
    typer.Option("--size", help="NODES:[FIRST-]END[:STEP], a range of rounds with every family. Repeatable."),
]
Workers = Annotated[int, typer.Option("--workers")]
Cache = Annotated[Path, typer.Option("--cache", help="A directory, valid for one picker and detector.")]
NoiseSeeds = Annotated[int, typer.Option("--noise-seeds")]

_FOLD_COUNT = 3
_SHARED_NODE_COUNT_MIN = 5000
_SOURCE_VARIANTS = {"lower_sigma_count": (0.35, 0.7, 1.2), "support_gain": (1e9,)}

_shared_meshes = {}

app = typer.Typer()
app.command("stages")(print_stages)


def list_keys(split, sizes, families=tuple(FAMILIES)):
    """Keys with one source are adjacent, so that one worker runs the picker on its traces."""
    keys = []
    for size in sizes:
        node_count, bounds, step, *_ = f"{size}:1".split(":")
        keys += list_case_keys(
            split, int(node_count), range(*map(int, bounds.split("-")))[:: int(step)], families
        )
    return sorted(keys, key=lambda key: (key.seed, key.family))


def load_table(cache_directory, split, sizes, noise_seed_count, worker_count):
    """Return the table, and the key of each of its cases."""
    cache_directory.mkdir(parents=True, exist_ok=True)
    keys = list_keys(split, sizes) + [CaseKey("noise", split, 0, seed) for seed in range(noise_seed_count)]
    with ProcessPoolExecutor(worker_count) as executor:
        groups = list(executor.map(partial(load_recordings, cache_directory), keys, chunksize=8))
    table = RuleTable([item for group in groups for item in group])
    return table, [key for key, group in zip(keys, groups, strict=True) for _ in group]


def print_alarms(name, table, times):
    print(
        f"\n{name}: cost {table.compute_cost_s(times):.3f} s\n\n{table.residents.format_table(times)}",
        flush=True,
    )


@app.command("fit")
def fit_forecast(
    sizes: Sizes, cache_directory: Cache, noise_seed_count: NoiseSeeds = 600, worker_count: Workers = 4
):
    """Write the weights of the forecast from the first picks, and print the training cases' alarms."""
    table, keys = load_table(cache_directory, "train", sizes, noise_seed_count, worker_count)
    model = fit_model(table, np.arange(len(keys)), worker_count)
    WEIGHTS_PATH.write_bytes(encode_model(model))
    times = table.find_shaking_times(forecast_onset_levels(table.inputs, model))
    print_alarms("Training", table, np.minimum(times, table.find_source_times()))


@app.command("ablate")
def print_ablations(
    sizes: Sizes,
    cache_directory: Cache,
    noise_seed_count: NoiseSeeds = 600,
    worker_count: Workers = 4,
    excluded_names: Annotated[list[str], typer.Option("--without", help="A feature. Repeatable.")] = (),
):
    """Cross-validate the fit on the training cases, and print their alarms with parts of the rule changed."""
    table, keys = load_table(cache_directory, "train", sizes, noise_seed_count, worker_count)
    folds, levels = np.array([key.seed % _FOLD_COUNT for key in keys]), np.zeros(len(table.measured_levels))
    for fold in range(_FOLD_COUNT):
        model = fit_model(table, np.flatnonzero(folds != fold), worker_count, excluded_names)
        states, _ = table.list_states(np.flatnonzero(folds == fold))
        levels[states] = forecast_onset_levels(table.inputs, model)[states]
    shaking_times, source_times = table.find_shaking_times(levels), table.find_source_times()
    onset_levels = np.exp(table.inputs.features[:, FEATURE_NAMES.index("onset_level")])
    variants = {
        "The whole rule": (shaking_times, source_times),
        "No fitted factor": (table.find_shaking_times(onset_levels), source_times),
        "No forecast from the first picks": (table.find_shaking_times(0.0), source_times),
        "No source": (shaking_times, np.inf),
    }
    for name, values in _SOURCE_VARIANTS.items():
        for value in values:
            variants[f"{name} {value:g}"] = (
                shaking_times,
                table.find_source_times(**{name: value}),
            )
    for name, times in variants.items():
        print_alarms(name, table, np.minimum(*times))


def start_shared_mesh(node_count):
    city = draw_city(np.random.default_rng(node_count), node_count)
    _shared_meshes[node_count] = city, VirtualMesh(city.stations)


def measure_case(key, is_mesh, duration_s, late_share=0.0, dead_share=0.0):
    """Call it in a new process for each case. A shared mesh stops once all residents are alarmed."""
    city, mesh = _shared_meshes.get(key.node_count, (None, None))
    case, residents = build_sample_case(key, duration_s, city)
    case, truth = impair_nodes(case, late_share, dead_share), build_truth(key, case, residents)
    if not is_mesh:
        alerts = list(replay_picks(case.stations, case.picks))
        return truth, find_alarm_times(truth, alerts, case.quakes[0].first_p_time), {}, len(alerts)

    def is_finished(alerts):
        return city is not None and np.isfinite(find_alarm_times(truth, alerts, FIRST_P_TIME)).all()

    alerts, loads = (mesh or VirtualMesh(case.city.stations)).run_case(case, duration_s, is_finished)
    return truth, find_alarm_times(truth, alerts, FIRST_P_TIME), loads, len(alerts)


@app.command("measure")
def measure_alarms(
    sizes: Sizes,
    worker_count: Workers = 4,
    families: Annotated[list[str], typer.Option("--family", help="Repeatable.")] = tuple(FAMILIES),
    is_mesh: Annotated[bool, typer.Option("--mesh", help="In the virtual mesh instead of a replay.")] = False,
    duration_s: Annotated[
        float, typer.Option("--duration", help="From each first P wave, in s.")
    ] = DURATION_S,
    late_share: Annotated[float, typer.Option(help="Of the nodes, which report 1 to 2 s late.")] = 0.0,
    dead_share: Annotated[float, typer.Option(help="Of the nodes, whose reports end at their S wave.")] = 0.0,
):
    """Print the times from the first P wave to the version that alarms, and the late and needless alarms."""
    keys = list_keys("test", sizes, families)
    for node_count in {
        key.node_count for key in keys if is_mesh and key.node_count >= _SHARED_NODE_COUNT_MIN
    }:
        start_shared_mesh(node_count)
    with multiprocessing.get_context("fork").Pool(worker_count, maxtasksperchild=1) as pool:
        results = pool.starmap(
            measure_case, [(key, is_mesh, duration_s, late_share, dead_share) for key in keys], 1
        )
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
