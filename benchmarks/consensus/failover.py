"""Times the alert and its delivery through one fault at the P wave, in virtual time."""

import math
import random
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product
from typing import Annotated, NamedTuple

import numpy as np
import typer
from msgspec.structs import replace

from quakemesh.simulation.checker.detection import could_receive_alert
from quakemesh.simulation.checker.ground_truth import ALERT_LATENCY_S_MAX, GroundTruth
from quakemesh.simulation.scenario import HOME_LINKS, KillFault, PartitionFault, QuakeSpec
from quakemesh.simulation.virtual.cpu import Hardware
from support.mesh.harness import LINKS, ScriptedCluster

_FIRST_P_S = 15.0
_OBSERVATION_S = 5.0
_DENSE_NODE_COUNT_MIN = 400

NETWORKS = {
    "good": {"links": LINKS},
    "home": {"links": replace(HOME_LINKS, dropouts_per_hour=0)},
    "300ms": {"links": replace(LINKS, round_trip_ms=300)},
    "weak": {"links": replace(LINKS, loss=0.05, uplink_kbit_s=1000), "hardware": Hardware(1, 10)},
}
FAULTS = {
    "none": None,
    "leader": partial(KillFault, role="committee", count=1),
    "committee-3": partial(KillFault, role="committee", count=3),
    "committee-5": partial(KillFault, role="committee"),
    "associators": partial(KillFault, role="associator"),
    "aggregators": partial(KillFault, role="aggregator"),
    "partition": partial(PartitionFault, share=0.35, gateway_count=1),
}


class Outcome(NamedTuple):
    alert_delays_s: list[float]
    """From the qualifying pick, for each side."""
    delivery_s: float
    """From the last side's alert to 99% of the reachable nodes."""
    datagrams_per_node: float
    event_count: int


def build_cluster(network, fault, node_count, seed):
    at_s = _FIRST_P_S + random.Random(f"{fault} {seed}").uniform(-0.3, 1.0)
    cluster = ScriptedCluster(
        _FIRST_P_S + _OBSERVATION_S + 1,
        [QuakeSpec(_FIRST_P_S, magnitude=5.5)],
        [FAULTS[fault](at_s=at_s)] if FAULTS[fault] else [],
        node_count,
        "district" if node_count >= _DENSE_NODE_COUNT_MIN else "citywide",
        seed,
        **NETWORKS[network],
    )
    cluster.start_sensors()
    return cluster


def measure_outcome(cluster):
    cluster.run_until(_FIRST_P_S + _OBSERVATION_S)
    cluster.history.end_time = cluster.wall_time
    truth = GroundTruth(cluster.history)
    (quake,) = truth.quakes
    receipts = [truth.find_leaving_receipt(quake, item.side) for item in quake.qualifications]
    leaving_times = [receipt.received_time if receipt else math.inf for receipt in receipts]
    warning_times = quake.get_warning_times("node")
    times = [
        warning_times.get(node_id, math.inf)
        for node_id in truth.geometry.node_ids
        if could_receive_alert(truth, quake, node_id)
    ]
    seconds = range(int(_FIRST_P_S), int(_FIRST_P_S + _OBSERVATION_S))
    return Outcome(
        [time - item.time for time, item in zip(leaving_times, quake.qualifications, strict=True)],
        np.percentile(times or [math.inf], 99, method="higher")
        - max(filter(math.isfinite, leaving_times), default=0),
        sum(cluster.network.sent_counts[second] for second in seconds) / len(cluster.nodes),
        len(quake.event_ids),
    )


def run_seed(cases, node_count, seed):
    return [measure_outcome(build_cluster(*case, node_count, seed)) for case in cases]


def format_percentiles(values):
    return " / ".join(f"{value:.2f}" for value in np.percentile(values, [50, 90, 100], method="higher"))


def main(
    first_seed: int,
    seed_count: int,
    networks: Annotated[list[str] | None, typer.Option("--network", help=", ".join(NETWORKS))] = None,
    faults: Annotated[list[str] | None, typer.Option("--fault", help=", ".join(FAULTS))] = None,
    node_count: Annotated[int, typer.Option("--nodes")] = 50,
    workers: int | None = None,
):
    cases, seeds = (
        list(product(networks or NETWORKS, faults or FAULTS)),
        range(first_seed, first_seed + seed_count),
    )
    with ProcessPoolExecutor(workers) as pool:
        results = list(pool.map(partial(run_seed, cases, node_count), seeds))
    print("| Network | Fault | Alert, s: p50 / p90 / max | Delivery, s | Datagrams/node | IDs | Late seeds |")
    for case, outcomes in zip(cases, zip(*results, strict=True), strict=True):
        late_seeds = [
            seed
            for seed, outcome in zip(seeds, outcomes, strict=True)
            if max(outcome.alert_delays_s, default=0) > ALERT_LATENCY_S_MAX
        ]
        cells = (
            format_percentiles([delay_s for outcome in outcomes for delay_s in outcome.alert_delays_s]),
            format_percentiles([outcome.delivery_s for outcome in outcomes]),
            f"{np.mean([outcome.datagrams_per_node for outcome in outcomes]):.0f}",
            f"{np.mean([outcome.event_count for outcome in outcomes]):.2f}",
            " ".join(map(str, late_seeds)),
        )
        print("|", " | ".join((*case, *cells)), "|")
