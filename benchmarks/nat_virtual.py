"""Latency, recovery time, idle traffic and relay load behind modelled home routers, in virtual time."""

import itertools
import math
from collections import Counter
from types import SimpleNamespace
from typing import Annotated, Literal

import numpy as np
import typer

from quakemesh.protocol.relay_assignment import RelayAssignment
from quakemesh.protocol.topology import REPLICA_COUNT
from quakemesh.simulation.scenario import KillFault, PartitionFault
from support.nat.city_roster import build_city_roster
from support.nat.virtual_homes import build_homes, build_slow_homes, list_warning_delays_s

ROUTER_PATTERNS = {
    "forwarded": ["forwarded"],
    "cone": ["cone"],
    "symmetric": ["symmetric"],
    "mixed": ["forwarded", "cone", "symmetric", "cone"],
}
FAULTS = ("none", "relay", "aggregator", "associator", "committee", "partition")
FIRST_P_S = 45.0
RECOVERY_S_MAX = 120.0
CITY_NODE_COUNT = 38_000


def build_network(name, seed, arguments, first_p_s=FIRST_P_S):
    kinds = list(itertools.islice(itertools.cycle(ROUTER_PATTERNS[name]), arguments.homes))
    return build_homes(kinds, first_p_s, seed=seed)


def format_values(values):
    return f"median {np.median(values):.2f}, max {max(values):.2f} (n = {len(values)})" if values else "none"


def inject_fault(homes, fault):
    """Kill one relay or three role holders, or cut the half nearest to the quake off from the gateways."""
    at_s = FIRST_P_S - 0.1
    if fault == "partition":
        nodes = np.argsort(homes.plan.world.true_quakes[0].p_arrival_times).tolist()
        homes.add_fault(PartitionFault(at_s=at_s), nodes[: len(nodes) // 2])
    elif fault == "relay":
        relays = RelayAssignment(homes.roster).select_relays(homes.committee[0])
        homes.add_fault(KillFault(at_s=at_s), relays[:1])
    elif fault != "none":
        homes.add_fault(KillFault(at_s=at_s), homes.list_holders(fault)[:REPLICA_COUNT])


def measure_latency(arguments):
    """Inject each fault 0.1 s before first P, and time qualifying pick to alert."""
    for fault, name in itertools.product(arguments.faults, arguments.routers):
        latencies_s, violations = [], {}
        for seed in arguments.seeds:
            homes = build_network(name, seed, arguments)
            inject_fault(homes, fault)
            homes.start_sensors()
            result = homes.run_to_convergence()
            if result.violations:
                violations[seed] = {violation.kind for violation in result.violations}
            for qualification in (quake := result.truth.quakes[0]).qualifications:
                if receipt := result.truth.find_leaving_receipt(quake, qualification.side):
                    latencies_s.append(receipt.received_time - qualification.time)
        print(f"{fault:<10} {name:<9} s: {format_values(latencies_s)}; violations {violations}", flush=True)


def is_connected(homes, node):
    topology = homes.roster.topology
    aggregators = topology.rank_aggregators(topology.get_cell(node))[:REPLICA_COUNT]
    return set(aggregators) <= {node, *homes.get_node(node).list_upstream_peers()}


def time_cold_restart(homes):
    homes.run_until(20)
    homes.stop_members(homes.members)
    homes.change_addresses(homes.nodes)
    homes.run_for(60)
    homes.start_members(homes.members)
    for elapsed_s in np.arange(0, RECOVERY_S_MAX, 0.1):
        if all(is_connected(homes, node) for node in homes.nodes):
            return elapsed_s
        homes.run_for(0.1)
    return math.inf


def measure_recovery(arguments):
    """Restart everything with new addresses, and time until all aggregators of every node answer it."""
    # A network of reachable nodes has no relays, and recovers only with the next roster version.
    for name in filter("forwarded".__ne__, arguments.routers):
        times_s = [time_cold_restart(build_network(name, seed, arguments, 400)) for seed in arguments.seeds]
        print(f"{name:<9} s: {format_values(times_s)}", flush=True)


def measure_idle_traffic(arguments):
    """Extrapolate 10 idle minutes to a day."""
    for name in arguments.routers:
        ordinary, holders = [], []
        for seed in arguments.seeds:
            homes = build_network(name, seed, arguments, 2000)
            homes.run_until(600)
            megabytes = homes.measure_daily_megabytes(600)
            relays = set().union(*map(RelayAssignment(homes.roster).select_relays, homes.nodes))
            for node in homes.nodes:
                is_ordinary = node in homes.ordinary_nodes and node not in relays
                (ordinary if is_ordinary else holders).append(megabytes[node])
        print(f"{name:<9} MB a day: ordinary {format_values(ordinary)}; roles {format_values(holders)}")


def measure_congestion(arguments):
    """Time a main shock that follows a foreshock, on slow uplinks of which 5% are reachable."""
    shares = {"ipv6_share": arguments.ipv6_share, "ipv6_only_share": arguments.ipv6_only_share}
    for seed in arguments.seeds:
        homes = build_slow_homes(arguments.homes, round(arguments.homes / 20), 0.5, seed, **shares)
        homes.start_sensors()
        violations = {violation.kind for violation in homes.run_to_convergence().violations}
        delays_s = list_warning_delays_s(homes, homes.plan.scenario.quakes[1])
        peak_rate = max(homes.network.sent_counts[second] for second in range(int(FIRST_P_S), 67))
        relayed_count = homes.sum_counters()["sent.RelayRequest"]
        print(
            f"seed {seed}: first P to each member, s: {format_values(delays_s)}; peak {peak_rate} datagrams "
            f"a second; {relayed_count} relayed; {homes.drop_counts.total()} dropped; "
            f"violations {violations or None}",
            flush=True,
        )


def measure_relay_load(arguments):
    """Count the clients of each relay in a city with two gateways."""
    seed = arguments.seeds[0]
    for node_count, share in itertools.product((CITY_NODE_COUNT // 8, CITY_NODE_COUNT), (0.5, 0.1, 0.02)):
        roster = build_city_roster(node_count, share, seed)
        relay_lists = map(RelayAssignment(roster).select_relays, range(node_count))
        counts = Counter(itertools.chain.from_iterable(relay_lists))
        gateway_count = max(counts.pop(gateway, 0) for gateway in roster.gateway_indexes)
        print(
            f"{node_count} nodes, {share:.0%} reachable: clients of a relay "
            f"{format_values(list(counts.values()))}; of a gateway {gateway_count}"
        )


def main(
    measurement: Literal["latency", "recovery", "idle", "congestion", "relay-load"],
    routers: list[str] = tuple(ROUTER_PATTERNS),
    faults: list[str] = FAULTS,
    homes: int = 20,
    ipv6_share: Annotated[float, typer.Option(help="Of all homes, for congestion.")] = 0.0,
    ipv6_only_share: Annotated[float, typer.Option(help="Included in --ipv6-share.")] = 0.0,
    first_seed: int = 1000,
    seed_count: int = 20,
):
    measurements = {
        "latency": measure_latency,
        "recovery": measure_recovery,
        "idle": measure_idle_traffic,
        "congestion": measure_congestion,
        "relay-load": measure_relay_load,
    }
    arguments = SimpleNamespace(
        routers=routers,
        faults=faults,
        homes=homes,
        ipv6_share=ipv6_share,
        ipv6_only_share=ipv6_only_share,
        seeds=range(first_seed, first_seed + seed_count),
    )
    measurements[measurement](arguments)
