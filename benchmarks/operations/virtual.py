"""Repeats single faults of the operations campaign in virtual time, at each later quake of a swarm."""

import random
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from typing import Annotated
from unittest.mock import patch

import typer

from benchmarks.consensus.faults import format_percentiles, measure_latencies
from benchmarks.operations.world import DEPTH_RANGE_KM, MAGNITUDE_RANGE, PILOT_AREA_KM2
from quakemesh.simulation.city import generate_city_in_area
from quakemesh.simulation.scenario import KillFault, PartitionFault, QuakeSpec
from quakemesh.simulation.virtual.lateness import find_lateness_cause
from support.mesh.harness import ScriptedCluster

NODE_COUNT = 24
QUAKE_TIMES_S = range(12, 85, 9)
DURATION_S = QUAKE_TIMES_S[-1] + 6.0
_FAULT_DURATION_S = 4.0


def split_network(cluster, rng, first_p_s):
    group = [*rng.sample(cluster.nodes, rng.choice([8, 12])), cluster.gateways[1]]
    start_s = first_p_s + rng.uniform(-1.0, 1.0)
    cluster.add_fault(PartitionFault(at_s=start_s, duration_s=_FAULT_DURATION_S), group)


def kill_committee(cluster, rng, first_p_s):
    fault = KillFault(at_s=first_p_s + rng.uniform(-0.2, 1.0), duration_s=_FAULT_DURATION_S)
    cluster.add_fault(fault, rng.sample(cluster.committee, 3))


def restart_holders(role, cluster, rng, first_p_s):
    fault = KillFault(at_s=first_p_s + rng.uniform(-4.0, 1.0), duration_s=rng.uniform(0.5, 3.0))
    cluster.add_fault(fault, rng.sample(cluster.list_holders(role), 3))


def reset_committee(cluster, rng, first_p_s):
    committee = rng.choice([cluster.committee, rng.sample(cluster.nodes, len(cluster.committee))])
    cluster.schedule_call(first_p_s + rng.uniform(-2.0, 1.0), cluster.reset_committee, committee)


FAULTS = {
    "none": lambda cluster, rng, first_p_s: None,
    "partition": split_network,
    "kill-committee": kill_committee,
    "restart-committee": partial(restart_holders, "committee"),
    "restart-associators": partial(restart_holders, "associator"),
    "reset-committee": reset_committee,
}


def build_cluster(name, seed):
    world_rng, rng = random.Random(seed), random.Random(f"{name} {seed}")
    quakes = [
        QuakeSpec(time_s, world_rng.uniform(*MAGNITUDE_RANGE), depth_km=world_rng.uniform(*DEPTH_RANGE_KM))
        for time_s in QUAKE_TIMES_S
    ]
    city = generate_city_in_area(NODE_COUNT, PILOT_AREA_KM2, seed)
    with patch("quakemesh.simulation.synthetic_world.generate_city", return_value=city):
        cluster = ScriptedCluster(DURATION_S, quakes, node_count=NODE_COUNT, seed=seed)
        cluster.start_sensors()
    for first_p_s in QUAKE_TIMES_S[1:]:
        FAULTS[name](cluster, rng, first_p_s)
    return cluster


def run_fault(name, seed):
    """Return the latencies and the failures. A late or missing alert is labelled with its cause."""
    cluster = build_cluster(name, seed)
    result = cluster.run_to_convergence()
    failures = sorted({violation.kind for violation in result.violations})
    if cause := find_lateness_cause(cluster, result.truth):
        failures.append(f"({cause})")
    return measure_latencies(result.truth), " ".join(failures)


def run_seed(names, seed):
    return {name: run_fault(name, seed) for name in names}


def main(
    first_seed: int,
    seed_count: int,
    names: Annotated[list[str] | None, typer.Option("--only", help=", ".join(FAULTS))] = None,
    workers: int | None = None,
):
    names, seeds = names or list(FAULTS), range(first_seed, first_seed + seed_count)
    if unknown_names := set(names) - set(FAULTS):
        raise typer.BadParameter(f"unknown faults {sorted(unknown_names)}; expected any of {list(FAULTS)}")
    with ProcessPoolExecutor(workers) as pool:
        outcomes = dict(zip(seeds, pool.map(partial(run_seed, names), seeds), strict=True))
    for name in names:
        print(f"{name}: seconds,", format_percentiles(outcome[name][0] for outcome in outcomes.values()))
        failed_seeds = defaultdict(list)
        for seed, outcome in outcomes.items():
            if failures := outcome[name][1]:
                failed_seeds[failures].append(seed)
        for failures, group in sorted(failed_seeds.items()):
            print(f"    {failures}:", *group)
    raise typer.Exit(any(failures for outcome in outcomes.values() for _, failures in outcome.values()))
