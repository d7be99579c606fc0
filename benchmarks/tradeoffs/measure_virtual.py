"""Runs each design on the same seeds and picker outputs in virtual time. Prints one JSON line per run."""

import argparse
import copy
import gc
import itertools
import json
import os
import pickle
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import nullcontext
from functools import partial
from pathlib import Path
from unittest.mock import patch

import numpy as np
from first_confirmer import use_first_confirmer
from msgspec.structs import replace

from quakemesh.protocol.topology import DISTRICT_SIZE_MAX
from quakemesh.simulation.checker.check import check_history
from quakemesh.simulation.checker.ground_truth import GroundTruth
from quakemesh.simulation.checker.measurements import measure_latencies, measure_outcome
from quakemesh.simulation.plan import GATEWAY_COUNT, Plan, RunSettings
from quakemesh.simulation.scenario import BurstSpec, KillFault, PartitionFault, QuakeSpec, Scenario
from quakemesh.simulation.virtual.cluster import VirtualCluster
from quakemesh.simulation.virtual.host import START_TIME
from quakemesh.simulation.virtual.sensors import compute_picker_outputs

FIRST_P_S = 12
QUAKE_END_S = 16
NOISE_START_S = 10
STEP_S = 0.05
FAULT_S = FIRST_P_S - 0.2
ODD_SEED_SITE_DELAY_S = 0.2
QUAKE = Scenario(60, quakes=(QuakeSpec(FIRST_P_S),))
BURSTS = Scenario(70, bursts=tuple(BurstSpec(10 * count, count, interval_s=30) for count in (1, 2, 3)))
FAULTS = {
    "west": PartitionFault(at_s=FAULT_S, order="west", share=0.5, gateway_count=1),
    "provider": PartitionFault(at_s=FAULT_S, order="random", share=0.3, gateway_count=1),
    "associator": KillFault(at_s=FAULT_S, role="associator", count=1),
    "leader": KillFault(at_s=FAULT_S, role="committee", count=2),
    "majority": KillFault(at_s=FAULT_S, role="committee", count=3),
    "mid-round": KillFault(at_s=FAULT_S, role="committee", count=2, after_sending=("Accept",)),
}
SCENARIOS = {"quake": QUAKE, "bursts": BURSTS, "idle": BURSTS} | {
    name: replace(QUAKE, faults=(fault,)) for name, fault in FAULTS.items()
}
DESIGNS = {
    "current": nullcontext,
    "first": use_first_confirmer,
    "first-ranked": partial(use_first_confirmer, rank_delay_s=0.06),
    "first-random": partial(use_first_confirmer, random_delay_s_max=0.4),
}


def load_picker_outputs(plan, end_s, cache_directory):
    settings = plan.settings
    path = cache_directory / f"{settings.layout}-{plan.node_count}-{settings.seed}-{end_s}.pickle"
    if not path.exists():
        short_plan = copy.copy(plan)
        short_plan.scenario = replace(plan.scenario, duration_s=end_s)
        outputs = [compute_picker_outputs(short_plan, node) for node in range(plan.node_count)]
        path.write_bytes(pickle.dumps(outputs))
    return pickle.loads(path.read_bytes())


def is_burst_output(plan, node_index, output):
    return any(
        node_index in burst.node_indexes
        and -1 < output.value.arrival_time - burst.start_time < burst.duration_s + 2
        for burst in plan.world.bursts
    )


def measure_load(cluster, seconds, reduce_seconds):
    """Return the load per second of the median node, the mean node and the busiest node."""
    load = {}
    for name in ("datagram_counts", "byte_counts", "cpu_ns"):
        hosts = cluster.hosts[: cluster.plan.node_count]
        values = [reduce_seconds([getattr(host.load, name)[second] for second in seconds]) for host in hosts]
        load[name] = [float(function(values)) for function in (np.median, np.mean, np.max)]
    return load


def measure_quake(truth):
    quake = truth.quakes[0]
    receipts = [receipt for receipt in quake.receipts if receipt.receiver_kind == "gateway"]
    return {
        "gateway_latency_s": receipts[0].received_time - quake.first_p_time if receipts else None,
        **measure_latencies(truth, quake),
        **measure_outcome(truth, quake),
    }


def count_warned_gateways(history):
    receipts = [receipt for receipt in history.receipts if receipt.receiver_kind == "gateway"]
    if len(receipts) < GATEWAY_COUNT:
        return 0
    # A false alert must not end the run.
    truth = GroundTruth(history)
    return len({item.receiver_id for item in receipts if item.alert.event_id in truth.event_quakes})


def run_until_warned(cluster, end_s, tail_s):
    """Run until `tail_s` after both gateways have an alert, but no longer than until `end_s`."""
    network = cluster.network
    network.run_until(FIRST_P_S if cluster.plan.scenario.quakes else end_s)
    while network.now < end_s and count_warned_gateways(cluster.history) < GATEWAY_COUNT:
        network.run_until(min(end_s, network.now + STEP_S))
    network.run_until(min(end_s, network.now + tail_s))


def run_case(arguments, plan, case):
    end_s = QUAKE_END_S if plan.scenario.quakes else plan.scenario.duration_s
    cluster = VirtualCluster(plan, district_size_max=arguments.district_size_max)
    for node, outputs in enumerate(load_picker_outputs(plan, end_s, arguments.cache_directory)):
        selected = [item for item in outputs if case != "idle" or not is_burst_output(plan, node, item)]
        cluster.schedule_picker_outputs(node, selected)
    # A collection of the whole cluster's heap would be charged to one node.
    gc.collect()
    gc.disable()
    # Unlike elapsed time, CPU time excludes preemption by other processes.
    with patch("time.perf_counter_ns", time.thread_time_ns):
        run_until_warned(cluster, end_s, arguments.tail_s)
    gc.enable()
    cluster.history.end_time = START_TIME + cluster.network.now
    result = check_history(cluster.history)
    record = {
        "district_count": len(cluster.roster.topology.district_cells),
        "violations": {
            kind: count for item in result.verdicts.values() for kind, count in item.violation_counts.items()
        },
    }
    if plan.scenario.quakes:
        return record | measure_quake(result.truth) | measure_load(cluster, range(FIRST_P_S, end_s), max)
    load = measure_load(cluster, range(NOISE_START_S, end_s), np.mean)
    return record | load | {"burst_count": len(plan.world.bursts), "pick_count": len(cluster.history.picks)}


def run_seed(arguments, seed, layout):
    for case in arguments.cases:
        site_delay_s = seed % 2 * ODD_SEED_SITE_DELAY_S
        plan = Plan(RunSettings(SCENARIOS[case], arguments.nodes, layout, seed, site_delay_s, 0))
        for design in arguments.designs:
            start_time = time.monotonic()
            with DESIGNS[design]():
                record = run_case(arguments, plan, case)
            labels = {"layout": layout, "nodes": arguments.nodes, "case": case, "design": design}
            record |= {"seed": seed, "elapsed_s": round(time.monotonic() - start_time, 1)}
            print(json.dumps(labels | record) + "\n", end="", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cache_directory", type=Path)
    parser.add_argument("first_seed", type=int)
    parser.add_argument("seed_count", type=int)
    parser.add_argument("--designs", nargs="+", choices=DESIGNS, required=True)
    parser.add_argument("--cases", nargs="+", choices=SCENARIOS, default=["quake"])
    parser.add_argument("--layouts", nargs="+", default=["district", "citywide"])
    parser.add_argument("--tail-s", type=float, default=0.0)
    parser.add_argument("--nodes", type=int, default=400)
    parser.add_argument("--district-size-max", type=int, default=DISTRICT_SIZE_MAX)
    arguments = parser.parse_args()
    arguments.cache_directory.mkdir(parents=True, exist_ok=True)
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seed_count)
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        jobs = itertools.product(seeds, arguments.layouts)
        for future in [pool.submit(run_seed, arguments, *job) for job in jobs]:
            future.result()


if __name__ == "__main__":
    main()
