"""What agreeing on and distributing each of many successive quakes costs, in virtual time.

Links have the default loss and Wi-Fi dropouts. The run fails if the history breaks a promise.
"""

import math
from collections import defaultdict
from typing import Annotated

import numpy as np
import typer

from quakemesh.simulation.plan import Plan, RunSettings
from quakemesh.simulation.scenario import QuakeSpec, Scenario
from quakemesh.simulation.virtual.cluster import VirtualCluster
from quakemesh.simulation.virtual.host import START_TIME
from quakemesh.simulation.virtual.metered_host import MeteredHost
from quakemesh.simulation.virtual.sensors import compute_picker_outputs

FIRST_P_S = 20
INTERVAL_S = 40
RETURN_S_MAX = 26
"""A node whose dropout ends within this time of the first P can be warned before the alert expires."""
GROUP_COUNT = 3


def list_dropout_ends(cluster, start_time, end_time):
    """Return the end of the last dropout of each node that has one in the interval."""
    return {
        outage.member_id: outage.end_time
        for outage in sorted(cluster.history.outages, key=lambda outage: outage.end_time)
        if outage.start_time < end_time and outage.end_time > start_time
    }


def measure_quake(cluster, first_p_s, proposal_times):
    """Run one quake. Return its figures by name, and each returning node's delay until its warning."""
    cluster.network.run_until(first_p_s)
    initial_counters, receipt_count = cluster.sum_counters(), len(cluster.history.receipts)
    proposal_times.clear()
    cluster.network.run_until(first_p_s + INTERVAL_S)
    counters, receipts = cluster.sum_counters() - initial_counters, cluster.history.receipts[receipt_count:]
    first = next(receipt for receipt in receipts if receipt.receiver_kind == "gateway")
    receipts = [receipt for receipt in receipts if receipt.alert.event_id == first.alert.event_id]
    start_time, node_count = START_TIME + first_p_s, cluster.plan.node_count
    warning_times = {receipt.receiver_id: receipt.received_time for receipt in reversed(receipts)}
    versions = {receipt.receiver_id: receipt.alert.version for receipt in receipts}
    dropouts = list_dropout_ends(cluster, start_time, start_time + INTERVAL_S)
    gateway_time = first.received_time
    seconds = range(first_p_s, first_p_s + INTERVAL_S)
    cpu_ms = defaultdict(list)
    for role, host in zip(cluster.plan.roles, cluster.hosts, strict=False):
        cpu_ms[role].append(sum(host.load.cpu_ns[second] for second in seconds) / 1e6)
    figures = {
        "Versions": len({receipt.alert.version for receipt in receipts}),
        "Versions verified per node": len(receipts) / len(warning_times),
        "Announcements per node": counters["sent.Announcement"] / node_count,
        "Inventories per node": counters["sent.Inventory"] / node_count,
        "Connected nodes without the last version": sum(
            versions.get(node_id) != max(versions.values())
            for node_id in cluster.plan.member_ids[:node_count]
            if node_id not in dropouts
        ),
        "First proposal to a gateway, ms": 1000 * (gateway_time - START_TIME - proposal_times[0]),
        "CPU of the median ordinary node, ms": np.median(cpu_ms["ordinary"]),
        "CPU of the busiest committee member, ms": max(cpu_ms["committee"]),
    }
    return figures, [
        warning_times.get(node_id, math.inf) - end_time
        for node_id, end_time in list_dropout_ends(cluster, gateway_time + 1, gateway_time).items()
        if end_time == dropouts[node_id] and end_time < start_time + RETURN_S_MAX
    ]


def main(
    node_count: Annotated[int, typer.Option("--nodes")] = 300,
    quake_count: Annotated[int, typer.Option("--quakes", min=GROUP_COUNT)] = 30,
    seed: int = 1,
):
    quakes = tuple(QuakeSpec(FIRST_P_S + index * INTERVAL_S) for index in range(quake_count))
    scenario = Scenario(FIRST_P_S + quake_count * INTERVAL_S, quakes=quakes)
    plan = Plan(RunSettings(scenario, node_count, "citywide", seed, subscriber_count=0))
    cluster = VirtualCluster(plan, host_type=MeteredHost)
    proposal_times = []

    def record_proposal(datagram):
        if datagram.message_type == "Proposal":
            proposal_times.append(cluster.network.now)

    for node in range(node_count):
        cluster.schedule_picker_outputs(node, compute_picker_outputs(cluster.plan, node))
        cluster.hosts[node].send_hooks.append(record_proposal)
    results = [measure_quake(cluster, quake.first_p_s, proposal_times) for quake in quakes]
    groups = [*np.array_split(range(quake_count), GROUP_COUNT), range(quake_count)]
    print("| Mean of quakes |", *(f"{group[0] + 1}-{group[-1] + 1} |" for group in groups))
    print("|---|" + "--:|" * len(groups))
    for name in results[0][0]:
        values = np.array([figures[name] for figures, _ in results])
        print(f"| {name} |", *(f"{values[group].mean():.2f} |" for group in groups))
    delays_s = np.array([delay_s for _, quake_delays_s in results for delay_s in quake_delays_s])
    print(f"{len(delays_s)} nodes returned during an alert, {np.isinf(delays_s).sum()} were not warned")
    if len(delays_s):
        print(
            "Return to warning, s, p50 / p90 / worst:", np.quantile(delays_s, [0.5, 0.9, 1], method="higher")
        )
    violations = cluster.run_to_convergence().violations
    assert not violations, violations
