"""Counts the checker's violations when many nodes restart just after a noise burst or a quake's onset.

Each seed runs twice in virtual time: with and without the report of saved picks at a start.
"""

import random
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from quakemesh.mesh.clock import Instant
from quakemesh.mesh.effects import Effects
from quakemesh.mesh.mesh_node import MeshNode
from quakemesh.seismology.picking.picker import WARM_UP_S
from quakemesh.simulation.faults import Fault
from quakemesh.simulation.plan import Plan, RunSettings
from quakemesh.simulation.scenario import BurstSpec, KillFault, QuakeSpec, Scenario
from quakemesh.simulation.virtual.cluster import VirtualCluster
from quakemesh.simulation.virtual.sensors import compute_picker_outputs

ONSET_S, DURATION_S = 12.0, 45.0

OutcomeCounts = Counter[tuple[str, str, bool]]
"""Trials by cause, outcome, and whether saved picks are reported."""


def set_sensing(is_sensing: bool, node: MeshNode, now: Instant) -> Effects:
    return node.set_sensing(is_sensing, now)


def run_seed(seed: int) -> OutcomeCounts:
    rng, counts = random.Random(seed), OutcomeCounts()
    cause = "quake" if seed % 3 == 0 else "noise"
    if cause == "quake":
        scenario = Scenario(DURATION_S, quakes=(QuakeSpec(ONSET_S, magnitude=rng.uniform(3.5, 5.5)),))
    else:
        scenario = Scenario(DURATION_S, bursts=(BurstSpec(ONSET_S, simultaneous_count=rng.randint(1, 3)),))
    node_count, layout = rng.choice([(20, "citywide"), (40, "district"), (100, "district")])
    plan = Plan(RunSettings(scenario, node_count, layout, seed, subscriber_count=0))  # type: ignore[arg-type]
    outputs = [compute_picker_outputs(plan, node) for node in range(node_count)]
    kill = KillFault(at_s=ONSET_S + 8 * rng.random() ** 2, duration_s=rng.uniform(0.5, 6))
    killed = rng.sample(range(node_count), round(node_count * rng.choice([0.5, 0.8, 1])))
    start_s = kill.at_s + (kill.duration_s or 0) + 1e-6
    for reports_picks in (False, True):
        cluster = VirtualCluster(plan)
        cluster.reboot_share = 0.0 if reports_picks else 1.0
        cluster.schedule_fault(Fault(kill, [killed]))
        for node, node_outputs in enumerate(outputs):
            cluster.schedule_picker_outputs(node, node_outputs)
        for node in killed:  # A real node is no observer until its picker has warmed up.
            for time_s, is_sensing in ((start_s, False), (start_s + WARM_UP_S, True)):
                node_input = partial(set_sensing, is_sensing)
                cluster.network.schedule_call(time_s, partial(cluster.hosts[node].apply_input, node_input))
        outcomes = {"trials", *(violation.kind for violation in cluster.run_to_convergence().violations)}
        outcomes |= {"alerted"} if cluster.history.receipts else set()
        counts.update((cause, outcome, reports_picks) for outcome in outcomes)
        if outcomes - {"trials", "alerted"}:
            print(f"seed {seed}, reports_picks={reports_picks}: {sorted(outcomes)}", flush=True)
    return counts


def main(first_seed: int, seed_count: int, workers: int = 2) -> None:
    seeds = range(first_seed, first_seed + seed_count)
    with ProcessPoolExecutor(workers) as pool:
        counts = sum(pool.map(run_seed, seeds), OutcomeCounts())
    print("cause, outcome: without, with saved picks")
    for cause, outcome in sorted({key[:2] for key in counts}):
        print(f"{cause}, {outcome}: {counts[cause, outcome, False]}, {counts[cause, outcome, True]}")
