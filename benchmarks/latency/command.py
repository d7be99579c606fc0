"""Prints each stage of the alert latency, the floor, and the share of residents who were not warned in time.

Residents are assumed to be distributed like the nodes. The quakes of several runs are pooled.
"""

import gc
import math
import multiprocessing
from collections import defaultdict
from pathlib import Path
from typing import Annotated

import typer

from benchmarks.latency.stages import ALERT_WINDOW_S, RunTrace
from quakemesh.simulation.checker.measurements import summarize_values
from quakemesh.simulation.cluster.host import count_cores
from quakemesh.simulation.cluster.run_files import load_run, read_manifest

# Node to aggregator, to associator, to leader, to a voter, and to a gateway.
LINK_COUNT = 5

_trace = None


def trace_quake(quake_index):
    return _trace.trace_quake(quake_index)


def trace_run(manifests, link_count):
    """Return the figures of each quake, and the time that each pick took to be saved."""
    global _trace  # Forked workers inherit it, which is far cheaper than pickling it.
    first = next(iter(manifests.values()))
    lost_hosts = set(range(first.host_count)) - {manifest.host_index for manifest in manifests.values()}
    run = load_run(list(manifests), lost_hosts=sorted(lost_hosts))
    print(f"seed {first.settings.seed}: {run.plan.node_count} nodes, lost hosts {run.lost_hosts}")
    _trace = RunTrace(run, max(manifest.block_s for manifest in manifests.values()), link_count)
    with multiprocessing.get_context("fork").Pool(count_cores()) as pool:
        quakes = pool.map(trace_quake, range(len(run.history.quakes)), chunksize=1)
    live_picks = (pick for pick in run.history.picks if pick.true_arrival_time > run.start_time)
    return quakes, [pick.saved_time - pick.emitted_time for pick in live_picks if pick.saved_time]


def main(
    directories: Annotated[list[Path], typer.Argument(help="The output directory of each host of each run.")],
    link_count: int = LINK_COUNT,
):
    gc.disable()
    runs, figures, missed_count = defaultdict(dict), defaultdict(list), 0
    for directory in directories:
        manifest = read_manifest(directory)
        runs[manifest.settings, manifest.start_time][directory] = manifest
    for manifests in runs.values():
        quakes, save_delays_s = trace_run(manifests, link_count)
        missed_count += quakes.count(None)
        for quake in filter(None, quakes):
            for name, value in quake.items():
                figures[name].append(value)
        figures["fsync, beside the path (each pick)"] += save_delays_s
    print(f"{missed_count} quakes had no alert within {ALERT_WINDOW_S:.0f} s. Times are in seconds.\n")
    print("| Figure | Count | p50 | p90 | p99 | Worst |\n|---|--:|--:|--:|--:|--:|")
    for name, values in figures.items():
        count, *percentiles = summarize_values(filter(math.isfinite, values)).values()
        print(f"| {name} | {count} |", *(f"{value:.3f} |" for value in percentiles))
