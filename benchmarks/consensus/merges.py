"""Times the merges after a long partition, and an alert during them, in virtual time."""

import math
import statistics
from typing import Annotated

import typer

from quakemesh.simulation.checker.uniqueness import MERGE_DELAY_S_MAX
from quakemesh.simulation.scenario import LinkSpec
from support.mesh.long_partition import PartitionedCluster

_DRILL_DELAYS_S = (3, 10, 20, 30)


def main(
    quake_count: int,
    node_count: Annotated[int, typer.Option("--nodes")] = 64,
    interval_s: Annotated[float, typer.Option("--interval", help="Seconds between quakes.")] = 200.0,
    uplink_mbit_s: float = 1.0,
    loss: float = 0.01,
    seed: int = 1,
):
    links = LinkSpec(dropouts_per_hour=0, loss=loss)
    cluster = PartitionedCluster(quake_count, interval_s, node_count, seed=seed, links=links)
    cluster.limit_uplinks(uplink_mbit_s * 1000, cluster.members)
    order_times = {}
    for delay_s in _DRILL_DELAYS_S:
        cluster.run_until(cluster.heal_s + delay_s)
        order_times[f"drill{delay_s}"] = cluster.wall_time
        cluster.start_drill(f"drill{delay_s}", cluster.gateways[1])
    cluster.run_until(cluster.heal_s + MERGE_DELAY_S_MAX + quake_count / 5)
    delays_s = cluster.measure_merge_delays(cluster.members)
    print(
        f"{len(delays_s)} warnings; {delays_s.count(math.inf)} never linked; the others after a median of "
        f"{statistics.median(filter(math.isfinite, delays_s)):.1f} s, "
        f"and at most {max(filter(math.isfinite, delays_s)):.1f} s"
    )
    for event_id, order_time in order_times.items():
        receipts = [receipt for receipt in cluster.history.receipts if receipt.alert.event_id == event_id]
        times_s = [receipt.received_time - order_time for receipt in receipts] or [math.inf]
        print(f"{event_id}: {len(receipts)} receivers, {min(times_s):.2f} to {max(times_s):.2f} s")
    raise typer.Exit(max(delays_s) > MERGE_DELAY_S_MAX)
