"""Runs a city on home links in virtual time, and prints each second's load on the upper roles.

calm: an M6.5. storm: an M5.5, 5 s after a fifth of the city and three committee members regain power.
damage: an M7 whose S wave fails 30 to 70% of the nodes and most of the committee.

Computation takes no virtual time. It exits with 1 if a promise is broken, or if the uplink of a committee
member or an associator overflows.
"""

import gc
import sys
from collections import Counter
from typing import Annotated

import numpy as np
import typer

from quakemesh.simulation.checker.check import check_history
from quakemesh.simulation.virtual.host import START_TIME
from support.mesh.city_cases import CityCase, build_city, build_scenario, measure_alarm_delays_s
from support.mesh.traffic_meter import TrafficMeter

UPPER_ROLES = ("committee", "associator")
COLLECTION_INTERVAL_S = 10


def format_load(meter, role, kbit_s):
    sent_bytes, senders = meter.find_busiest_sender(role), meter.find_busiest_receiver(role)
    uplink_s = Counter({name: byte_count * 8 / 1000 / kbit_s for name, byte_count in sent_bytes.items()})
    shares = ", ".join(f"{name} {duration_s:.2f}" for name, duration_s in uplink_s.most_common(3))
    return f"{len(senders)} / {senders.total()} | {uplink_s.total():.2f} ({shares})"


def run_and_print_load(cluster, first_p_s):
    meter, scenario, network = TrafficMeter(cluster), cluster.plan.scenario, cluster.network
    print("Each role's figures are of its busiest default holder.\n")
    columns = " | ".join(f"To {role}: senders / datagrams | Its uplink, s" for role in UPPER_ROLES)
    print(f"| Second | Datagrams | {columns} |\n|--:|--:|--:|---|--:|---|")
    for second in range(1, round(scenario.duration_s) + 1):
        network.run_until(second)
        loads = " | ".join(format_load(meter, role, scenario.links.uplink_kbit_s) for role in UPPER_ROLES)
        print(f"| {second - first_p_s:+.0f} | {network.sent_counts[second - 1]} | {loads} |", flush=True)
        meter.reset_counts()
        if second % COLLECTION_INTERVAL_S == 0:
            gc.collect()


def print_alarm_delays(cluster):
    print("\n| Quake | Receiver | Homes at V | First P to alarm, s: p50 / p90 / p99 | After the S wave |")
    print("|---|---|--:|---|--:|")
    for quake_index, quake in enumerate(cluster.plan.scenario.quakes):
        for kind in ("gateway", "node"):
            delays_s, s_delays_s = measure_alarm_delays_s(cluster, quake_index, kind)
            if len(delays_s):
                percentiles = np.percentile(delays_s, [50, 90, 99], method="higher")
                times = " / ".join(f"{delay_s:.2f}" for delay_s in percentiles)
                late_share = np.mean(delays_s > s_delays_s)
                print(f"| M{quake.magnitude} | {kind} | {len(delays_s)} | {times} | {late_share:.1%} |")


def main(
    case: CityCase,
    nodes: int = 3000,
    seed: int = 9601,
    first_p_s: float = 25.0,
    after_s: Annotated[float, typer.Option(help="The run's length after the last quake's first P.")] = 8.0,
    aftershock_s: Annotated[
        float | None, typer.Option(help="Add an M5.8 this long after the first P.")
    ] = None,
) -> None:
    duration_s = first_p_s + (aftershock_s or 0.0) + after_s
    cluster = build_city(build_scenario(case, first_p_s, duration_s, aftershock_s), nodes, seed)
    gc.disable()
    run_and_print_load(cluster, first_p_s)
    print_alarm_delays(cluster)
    cluster.history.end_time = START_TIME + duration_s
    violations = check_history(cluster.history).violations
    drop_counts = Counter()
    for member, count in cluster.network.drop_counts.items():
        drop_counts[cluster.plan.roles[member]] += count
    print(f"\nDropped by full uplinks: {dict(drop_counts) or 'none'}")
    for kind, count in Counter(violation.kind for violation in violations).items():
        print(f"{kind} ({count}): {next(item.message for item in violations if item.kind == kind)}")
    sys.exit(bool(violations) or any(map(drop_counts.get, UPPER_ROLES)))
