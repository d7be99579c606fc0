"""Measures false and suppressed alerts while adjacent stolen keys send random picks, in virtual time."""

import itertools
import os
import random
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from typing import Annotated

import typer

from quakemesh.protocol.messages import PickReport
from quakemesh.protocol.picks import sign_pick
from quakemesh.protocol.topology import REPLICA_COUNT
from quakemesh.seismology.types import Trigger
from support.mesh.harness import FIRST_P_S, ScriptedCluster
from support.mesh.impostor import StolenKeys

START_S, END_S = FIRST_P_S - 4, FIRST_P_S + 8
STEP_S = 0.1
PICK_RATE_HZ = 3.0
MEASUREMENTS = (0.0, 1e-9, 0.02, 0.5, 30.0, 1e9)


def forge_report(cluster: ScriptedCluster, member: int, sequence: int, rng: random.Random) -> PickReport:
    arrival_time = cluster.wall_time + rng.choice((0, 0.9, -3 * rng.random(), -29))
    trigger = Trigger(arrival_time, rng.choice(MEASUREMENTS), rng.choice((0, 1)))
    pick = sign_pick(cluster.plan.derive_key(member), member, sequence, trigger)
    return PickReport(pick, *rng.choices(MEASUREMENTS, k=4))


def run_seed(node_count: int, key_count: int, seed: int) -> str:
    """Return the outcome at the first gateway."""
    cluster = ScriptedCluster(duration_s=END_S, node_count=node_count, seed=seed)
    topology, rng, sequences = cluster.roster.topology, random.Random(seed), itertools.count()
    cluster.run_until(START_S)
    keys = StolenKeys(cluster, key_count)
    cluster.start_sensors([node for node in cluster.nodes if node not in keys.members])
    while cluster.network.now < END_S:
        for impostor in keys.impostors:
            if rng.random() < PICK_RATE_HZ * STEP_S:
                aggregators = topology.rank_aggregators(topology.get_cell(impostor.member))[:REPLICA_COUNT]
                report = forge_report(cluster, impostor.member, next(sequences), rng)
                impostor.send_message(aggregators, report)
        cluster.run_for(STEP_S)
        if cluster.list_receipts(cluster.gateways[0]):
            return "false alert" if cluster.network.now < FIRST_P_S else "alert after the first P"
    return "no alert"


def main(
    node_count: Annotated[int, typer.Option("--nodes", min=40)] = 100,
    key_count: Annotated[int, typer.Option("--keys", min=1)] = 10,
    first_seed: int = 3000,
    seed_count: Annotated[int, typer.Option("--seeds", min=1)] = 40,
) -> None:
    seeds = range(first_seed, first_seed + seed_count)
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        outcomes = Counter(pool.map(partial(run_seed, node_count, key_count), seeds))
    for outcome, count in sorted(outcomes.items()):
        print(f"{outcome}: {count} of {seed_count}")
