"""Runs fault schedules that are aimed at the committee while it decides, and judges each history.

A run has 30 nodes, one quake and up to three faults, most of which begin or end during the decision. It costs
a quarter of a run of virtual_campaign.py, and is far harder on the committee.
"""

import random
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import cache
from itertools import chain
from pathlib import Path
from typing import Annotated

import msgspec
import numpy as np
import typer

from quakemesh.simulation.checker.uniqueness import measure_merge_delays
from quakemesh.simulation.scenario import KillFault, PartitionFault, PauseFault
from quakemesh.simulation.virtual.network import Anomalies, Impairment
from support.mesh.harness import FIRST_P_S, LINKS, ScriptedCluster

NODE_COUNT = 30
WORLD_COUNT = 6
DURATION_S = FIRST_P_S + 8
FIRST_FAULT_S = 6.0
FAULT_NAMES = ["crash", "pause", "partition", "impairment", "revocation"]


class Outcome(msgspec.Struct):
    seed: int
    fault_names: list[str]
    violations: list[str]
    latencies_s: list[float]
    merge_delays_s: list[float]
    event_id_count: int
    counters: dict[str, int]


@cache
def measure_alert_time(world):
    """Return when the quake of `world` is alerted without faults, and the committee."""
    cluster = ScriptedCluster(DURATION_S, node_count=NODE_COUNT, seed=world)
    cluster.start_sensors()
    cluster.run_until_warned(cluster.gateways[0])
    return round(cluster.network.now, 1), cluster.committee


def draw_start_s(rng, alert_s):
    return rng.choice([rng.uniform(FIRST_FAULT_S, alert_s), alert_s + rng.uniform(-0.5, 0.05)])


def add_outage(cluster, rng, alert_s, fault_type):
    fault = fault_type(
        at_s=draw_start_s(rng, alert_s),
        duration_s=rng.choice([0.01, 0.3, 1.0, None]),
        after_sending=rng.choice([(), (), (), ("Accept",), ("Accepted",), ("Announcement",), ("Promise",)]),
    )
    cluster.add_fault(fault, rng.sample(cluster.committee, rng.randint(1, 5)))


def add_partition(cluster, rng, alert_s):
    start_s = draw_start_s(rng, alert_s)
    duration_s = rng.choice([max(0.1, alert_s + rng.uniform(-0.1, 0.5) - start_s), None])
    group = rng.sample(cluster.members, rng.choice([8, 12, 16]))
    cluster.add_fault(PartitionFault(at_s=start_s, duration_s=duration_s), group)


def draw_impairments(rng, alert_s, committee):
    kinds = ["no_outbound", "no_inbound", "flapping", "lossy_pairs"]
    return tuple(
        Impairment(member, rng.choice(kinds), draw_start_s(rng, alert_s), DURATION_S, rng.choice([0.2, 0.7]))
        for member in rng.sample(committee, rng.randint(1, 3))
    )


def build_cluster(seed):
    rng, world = random.Random(f"committee {seed}"), 1 + seed % WORLD_COUNT
    alert_s, committee = measure_alert_time(world)
    names = rng.sample(FAULT_NAMES, rng.randint(1, 3), counts=[3, 2, 2, 1, 1])
    impairments = draw_impairments(rng, alert_s, committee) if "impairment" in names else ()
    anomalies = Anomalies(rng.choice([0.0, 0.05]), rng.choice([0.0, 0.02]), 2.0, impairments)
    links = msgspec.structs.replace(LINKS, loss=rng.choice([0.01, 0.05]))
    cluster = ScriptedCluster(DURATION_S, node_count=NODE_COUNT, seed=world, links=links, anomalies=anomalies)
    cluster.network.rng.seed(seed)
    for name in names:
        if name in ("crash", "pause"):
            add_outage(cluster, rng, alert_s, KillFault if name == "crash" else PauseFault)
        elif name == "partition":
            add_partition(cluster, rng, alert_s)
        elif name == "revocation":
            cluster.schedule_revocation({rng.choice(committee)}, draw_start_s(rng, alert_s), DURATION_S)
    cluster.start_sensors()
    return cluster, names


def measure_latencies(truth):
    return [
        float(receipt.received_time - qualification.time)
        for quake in truth.quakes
        for qualification in quake.qualifications
        if (receipt := truth.find_leaving_receipt(quake, qualification.side))
    ]


def run_seed(seed):
    cluster, names = build_cluster(seed)
    cluster.run_until(DURATION_S)
    counters = cluster.sum_counters()
    result = cluster.run_to_convergence()
    (quake,) = result.truth.quakes
    return Outcome(
        seed,
        names,
        sorted({violation.kind for violation in result.violations}),
        measure_latencies(result.truth),
        [float(delay_s) for delay_s in measure_merge_delays(result.truth, quake).values()],
        len(quake.event_ids),
        {
            name: counters[name]
            for name in ("ballots.regular", "ballots.emergency", "started.CommitteeMember")
        },
    )


def format_percentiles(groups):
    values = list(chain.from_iterable(groups)) or [np.nan]
    percentiles = np.percentile(values, [50, 90, 99, 100], method="higher")
    return f"p50 / p90 / p99 / max of {len(values)}: " + " / ".join(f"{value:.2f}" for value in percentiles)


def print_summary(outcomes):
    print(f"{len(outcomes)} runs, {sum(bool(outcome.violations) for outcome in outcomes)} failed")
    print("Qualifying pick to alert, s,", format_percentiles(outcome.latencies_s for outcome in outcomes))
    print("Healing to merge, s,", format_percentiles(outcome.merge_delays_s for outcome in outcomes))
    print(f"Runs with a second ID: {sum(outcome.event_id_count > 1 for outcome in outcomes)}")
    for name, count in sorted(sum((Counter(outcome.counters) for outcome in outcomes), Counter()).items()):
        print(f"{name} per run: {count / len(outcomes):.2f}")
    failed_seeds = defaultdict(list)
    for outcome in outcomes:
        for kind in outcome.violations:
            failed_seeds[kind].append(outcome.seed)
    for kind, seeds in sorted(failed_seeds.items()):
        print(f"{kind} ({len(seeds)}):", *seeds)


def main(
    first_seed: int,
    seed_count: int,
    workers: int | None = None,
    output: Annotated[Path | None, typer.Option(help="Receives one JSON line for each seed.")] = None,
):
    with ProcessPoolExecutor(workers) as pool:
        outcomes = list(pool.map(run_seed, range(first_seed, first_seed + seed_count)))
    if output is not None:
        output.write_bytes(msgspec.json.Encoder().encode_lines(outcomes))
    print_summary(outcomes)
    raise typer.Exit(any(outcome.violations for outcome in outcomes))
