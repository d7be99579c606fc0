"""Runs random fault schedules in virtual time and judges each history.

--dense-nodes selects the schedules of dense_faults.py. --nodes-per-core charges CPU time to either kind.
"""

import gc
import os
import statistics
import sys
import traceback
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor, as_completed
from dataclasses import dataclass, field
from pathlib import Path
from typing import Annotated

import msgspec
import numpy as np
import typer

from quakemesh.simulation.checker.uniqueness import measure_merge_delays
from quakemesh.simulation.virtual.cpu import Hardware
from quakemesh.simulation.virtual.dense_faults import build_dense_cluster
from quakemesh.simulation.virtual.lateness import LatenessCause, find_lateness_cause
from quakemesh.simulation.virtual.load import RunLoad, measure_load
from quakemesh.simulation.virtual.random_faults import build_random_cluster
from quakemesh.simulation.virtual.random_operations import build_operated_cluster


@dataclass
class Outcome:
    seed: int
    fault_names: list[str]
    violations: list[str]
    latencies_s: list[float] = field(default_factory=list)
    merge_delays_s: list[float] = field(default_factory=list)
    has_noisy_quorum: bool = False
    """A true alert has two or more picks of noise among its first four."""
    load: RunLoad | None = None
    lateness_cause: LatenessCause | None = None


@dataclass(frozen=True)
class Mode:
    dense_node_count: int | None = None
    hardware: Hardware | None = None
    has_operations: bool = False


def run_seed(seed: int, mode: Mode) -> Outcome:
    # Workers collect only between runs: a run creates almost no cyclic garbage before it ends.
    gc.collect()
    if mode.has_operations:
        cluster, trial = build_operated_cluster(seed)
    elif mode.dense_node_count is None:
        cluster, trial = build_random_cluster(seed, mode.hardware)
    else:
        cluster, trial = build_dense_cluster(seed, mode.dense_node_count, mode.hardware)
    try:
        result = cluster.run_scenario()
    except Exception:
        return Outcome(seed, trial.names, [f"exception: {traceback.format_exc(limit=-3)}"])
    outcome = Outcome(
        seed,
        trial.names,
        [f"{item.kind}: {item.message}" for item in result.violations],
        load=measure_load(cluster, result.truth),
        lateness_cause=find_lateness_cause(cluster, result.truth),
    )
    for quake in result.truth.quakes:
        for qualification in quake.qualifications:
            if receipt := result.truth.find_leaving_receipt(quake, qualification.side):
                outcome.latencies_s.append(float(receipt.received_time - qualification.time))
        # JSON has no infinity, and an ID that was never merged is already a violation.
        if (delay_s := max(measure_merge_delays(result.truth, quake).values(), default=np.inf)) < np.inf:
            outcome.merge_delays_s.append(float(delay_s))
    outcome.has_noisy_quorum = any(
        result.truth.find_cause(result.truth.first_receipts[event_id].alert.quorum) is None
        for event_id in result.truth.event_quakes
    )
    return outcome


def format_percentiles(values: list[float]) -> str:
    if not values:
        return "none"
    percentiles = np.percentile(values, [50, 99, 100], method="higher")
    return " / ".join(f"{value:.2f}" for value in percentiles) + f" ({len(values)})"


def print_load_table(groups: list[tuple[str, list[Outcome]]]) -> None:
    print(
        "\n| Fault | Role starts / replica outages | Emergency ballots | Datagrams per node and quake ",
        end="",
    )
    print("| First P to 99% of nodes, s | Runs that warned fewer |\n|---|--:|--:|--:|---|--:|")
    for name, group in groups:
        if not (loads := [outcome.load for outcome in group if outcome.load is not None]):
            continue
        start_count = statistics.mean(load.role_start_count for load in loads)
        outage_count = statistics.mean(load.replica_outage_count for load in loads)
        ballot_count = statistics.mean(load.emergency_ballot_count for load in loads)
        datagram_count = statistics.mean(load.datagrams_per_node for load in loads)
        delays_s = [load.siren_delay_s for load in loads if load.siren_delay_s is not None]
        print(
            f"| {name} | {start_count:.1f} / {outage_count:.1f} | {ballot_count:.1f} | {datagram_count:.0f} "
            f"| {format_percentiles(delays_s)} | {len(loads) - len(delays_s)} |"
        )


def print_table(outcomes: list[Outcome]) -> None:
    groups = defaultdict(list)
    for outcome in outcomes:
        for name in set(outcome.fault_names):
            groups[name].append(outcome)
    print("| Fault | Runs | Failed | Qualifying pick to alert, s: p50 / p99 / max (n) | Heal to merge, s |")
    print("|---|--:|--:|---|---|")
    named_groups = [*sorted(groups.items()), ("all", outcomes)]
    for name, group in named_groups:
        failed_count = sum(bool(outcome.violations) for outcome in group)
        latencies = format_percentiles([value for outcome in group for value in outcome.latencies_s])
        merges = format_percentiles([value for outcome in group for value in outcome.merge_delays_s])
        print(f"| {name} | {len(group)} | {failed_count} | {latencies} | {merges} |")
    print_load_table(named_groups)
    noisy_count = sum(outcome.has_noisy_quorum for outcome in outcomes)
    print(f"\nRuns in which the quorum of a true alert had two or more picks of noise: {noisy_count}")
    failed_seeds = defaultdict(list)
    for outcome in outcomes:
        for kind in {violation.partition(":")[0] for violation in outcome.violations}:
            failed_seeds[kind].append(outcome.seed)
        if outcome.lateness_cause:
            failed_seeds[f"late or missing because of the {outcome.lateness_cause}"].append(outcome.seed)
    for kind, seeds in sorted(failed_seeds.items()):
        print(f"{kind} ({len(seeds)}): {' '.join(map(str, seeds))}")


def run_seeds(seeds: list[int], mode: Mode, worker_count: int, output_file: Path) -> list[Outcome]:
    """Each outcome is written at once, so an interrupted campaign keeps its results."""
    outcomes = []
    with (
        ProcessPoolExecutor(worker_count, initializer=gc.disable) as pool,
        output_file.open("wb", buffering=0) as output,
    ):
        for future in as_completed(pool.submit(run_seed, seed, mode) for seed in seeds):
            outcomes.append(outcome := future.result())
            output.write(msgspec.json.encode(outcome) + b"\n")
            if outcome.violations:
                print(f"seed {outcome.seed} {outcome.fault_names}: {outcome.violations[0]}", file=sys.stderr)
    return sorted(outcomes, key=lambda outcome: outcome.seed)


def read_outcomes(seeds: list[int], result_files: list[Path]) -> list[Outcome]:
    """A seed without exactly one result has failed."""
    seed_outcomes = defaultdict(list)
    for path in result_files:
        for outcome in msgspec.json.Decoder(Outcome).decode_lines(path.read_bytes()):
            seed_outcomes[outcome.seed].append(outcome)
    return [
        outcomes[0]
        if len(outcomes := seed_outcomes[seed]) == 1
        else Outcome(seed, [], [f"result_count: {len(outcomes)}"])
        for seed in seeds
    ]


def main(
    first_seed: int,
    seed_count: int,
    seed_file: Annotated[Path | None, typer.Option(help="Further seeds, separated by white space.")] = None,
    workers: int = len(os.sched_getaffinity(0)),
    dense_nodes: Annotated[
        int | None, typer.Option(help="Run an M6.5 under this many nodes at city density.")
    ] = None,
    operations: Annotated[bool, typer.Option(help="Roster changes, swarms and long partitions.")] = False,
    nodes_per_core: Annotated[
        float | None, typer.Option(help="Charge CPU time, on cores that nodes share.")
    ] = None,
    slowdown: Annotated[float, typer.Option(help="Multiplies the charged CPU time.")] = 1.0,
    output: Annotated[Path, typer.Option(help="Write one JSON line for each seed.")] = Path(os.devnull),
    results: Annotated[
        list[Path] | None, typer.Option(help="Run nothing, and read these output files.")
    ] = None,
) -> None:
    seeds = list(range(first_seed, first_seed + seed_count))
    if seed_file is not None:
        seeds += map(int, seed_file.read_text().split())
    if results:
        outcomes = read_outcomes(seeds, results)
    else:
        hardware = nodes_per_core and Hardware(nodes_per_core, slowdown)
        mode = Mode(dense_nodes, hardware, operations)
        outcomes = run_seeds(seeds, mode, workers, output)
    print_table(outcomes)
    sys.exit(any(outcome.violations for outcome in outcomes))
