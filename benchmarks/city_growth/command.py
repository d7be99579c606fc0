"""Runs the real mesh of a city of any size at 27 nodes per km², and prints the highest load in each role.

The input is generated picks with amplitude updates, not waveforms. Datagrams and bytes count both
directions, with IP headers. CPU time is that of the state machines alone.
"""

import gc
import multiprocessing
import time
from collections import Counter, defaultdict
from functools import partial
from typing import Annotated

import numpy as np
import typer

from benchmarks.city_growth.shards import NetworkShard
from quakemesh.protocol.roster import Roster
from quakemesh.seismology.ground_motion import P_VERTICAL_SOIL, compute_peak_acceleration
from quakemesh.seismology.picking.amplitude import UPDATE_DURATIONS_S
from quakemesh.seismology.types import AmplitudeUpdate, Trigger
from quakemesh.simulation.checker.history import History
from quakemesh.simulation.city import CITY_PROJECTION, generate_city
from quakemesh.simulation.cluster.host import count_cores
from quakemesh.simulation.home_links import UDP_IP_HEADER_BYTES
from quakemesh.simulation.pick_generator.batch import iterate_picks, merge_batches
from quakemesh.simulation.pick_generator.noise import generate_background
from quakemesh.simulation.pick_generator.quakes import Crust, generate_quake_picks
from quakemesh.simulation.plan import Plan, RunSettings
from quakemesh.simulation.quake import Quake
from quakemesh.simulation.scenario import Scenario
from quakemesh.simulation.virtual.host import START_TIME
from quakemesh.simulation.virtual.metered_host import MeteredHost
from quakemesh.simulation.virtual.network import build_address

DEPTH_KM = 10.0
P_FREQUENCY_HZ = 8.0
RISE_S = 0.8
COLUMNS = (
    *("Idle datagrams/s", "Idle kB/s", "Idle CPU, %"),
    *("Peak datagrams/s", "Peak kB/s", "Peak CPU, %"),
)


class City:
    def __init__(self, node_count, magnitude, seed, quake_seconds):
        self.idle_seconds, self.quake_seconds = (
            range(quake_seconds.start // 2, quake_seconds.start),
            quake_seconds,
        )
        self.plan = Plan(RunSettings(Scenario(quake_seconds.stop), node_count, "district", seed))
        addresses = [build_address(member) for member in range(len(self.plan.roster))]
        self.roster = Roster(self.plan.encode_roster(addresses), self.plan.network_key)
        city, rng = generate_city(node_count, "district", seed), np.random.default_rng(seed)
        center = [float(degrees) for degrees in CITY_PROJECTION.to_degrees(0.0, 0.0)]
        quake = Quake(quake_seconds.start, *center, DEPTH_KM, magnitude)
        quake_picks = generate_quake_picks(rng, city, quake, Crust())
        self.first_p_s = quake_picks.first_p_time
        self.quake_picks = merge_batches([quake_picks.p_picks, quake_picks.later_picks])
        self.noise_picks = generate_background(rng, city, 0.0, quake_seconds.stop)
        distances_km = np.hypot(city.east_km, city.north_km)
        self.peaks = city.amplification * compute_peak_acceleration(P_VERTICAL_SOIL, magnitude, distances_km)


def report_pick(network, host, observation, final_peak):
    arrival_time, first_peak = observation.arrival_time, observation.peak_amplitude
    host.report_picker_output(Trigger(arrival_time, first_peak, observation.quality, P_FREQUENCY_HZ))
    for duration_s in UPDATE_DURATIONS_S:
        peak = max(first_peak, final_peak * min(1.0, duration_s / RISE_S))
        update = AmplitudeUpdate(arrival_time, duration_s, peak, peak, P_FREQUENCY_HZ)
        network.schedule_call(arrival_time + duration_s, partial(host.report_picker_output, update))


def schedule_inputs(city, network, hosts):
    for host in hosts.values():
        network.schedule_call(0.0, host.start)
    for dropout in city.plan.faults:
        start_s, counts = dropout.spec.at_s, network.offline_counts
        network.schedule_call(start_s, partial(counts.update, dropout.members))
        network.schedule_call(start_s + dropout.spec.duration_s, partial(counts.subtract, dropout.members))
    for batch, peaks in ((city.quake_picks, city.peaks), (city.noise_picks, np.zeros_like(city.peaks))):
        for pick in iterate_picks(batch):
            if host := hosts.get(node := pick.observation.node_index):
                report = partial(report_pick, network, host, pick.observation, peaks.item(node))
                network.schedule_call(pick.received_time, report)


def measure_load(city, load):
    """Return the values of `COLUMNS`."""

    def read_second(second):
        count = load.datagram_counts[second]
        kilobytes = (load.byte_counts[second] + count * UDP_IP_HEADER_BYTES) / 1000
        return count, kilobytes, load.cpu_ns[second] / 1e7

    idle, quake = (
        np.array(list(map(read_second, seconds))) for seconds in (city.idle_seconds, city.quake_seconds)
    )
    return [*idle.mean(axis=0), *quake.max(axis=0)]


def run_shard(city, shard, queues, results):
    plan, roster = city.plan, city.roster
    member_shards = [(roster.topology.get_cell(member) or 0) % len(queues) for member in range(len(roster))]
    network = NetworkShard(plan.scenario.links, plan.settings.seed, shard, member_shards, queues)
    history = History(stations=[], end_time=START_TIME)
    hosts = {
        member: MeteredHost(network, history, roster, member, plan.derive_key(member))
        for member in range(len(roster))
        if member_shards[member] == shard
    }
    schedule_inputs(city, network, hosts)
    for second in range(end_s := city.quake_seconds.stop):
        network.run_windows(second + 1)
        if shard == 0:
            typer.echo(f"{time.strftime('%X')} simulated {second + 1} of {end_s} s", err=True)
    warning_times = {receipt.receiver_id: receipt.received_time for receipt in reversed(history.receipts)}
    versions = {(receipt.alert.event_id, receipt.alert.version) for receipt in history.receipts}
    loads = {member: measure_load(city, host.load) for member, host in hosts.items()}
    counters = Counter()
    for host in hosts.values():
        counters.update(host.node.counters)
    results.put((loads, warning_times, versions, counters))


def print_results(city, loads, warning_times, versions, counters):
    plan = city.plan
    delays_s = np.array(list(warning_times.values())) - START_TIME - city.first_p_s
    print(
        f"{plan.node_count} nodes, {len(city.quake_picks.node_indexes)} quake picks, "
        f"{len(dict(versions))} event IDs, {len(versions)} versions, {len(delays_s)} members warned"
    )
    print("First P to the first, the median and the p99 member, s:", np.percentile(delays_s, [0, 50, 99]))
    print({name: count for name, count in counters.most_common() if not name.startswith("received.")})
    role_loads = defaultdict(list)
    for member, load in loads.items():
        role_loads[plan.roles[member]].append(load)
    print("\n| Role (median / highest) | Nodes |", *(f"{column} |" for column in COLUMNS))
    print("|---|" + "--:|" * (len(COLUMNS) + 1))
    for role in ("ordinary", "aggregator", "associator", "committee"):
        rows = role_loads[role]
        cells = (f"{np.median(column):.4g} / {max(column):.4g} |" for column in zip(*rows, strict=True))
        print(f"| {role} | {len(rows)} |", *cells)


def main(
    node_count: Annotated[int, typer.Option("--nodes")] = 3800,
    magnitude: float = 5.0,
    seed: int = 1,
    origin_s: int = 30,
    end_s: int = 37,
):
    # A collection over all nodes' objects would be charged to the one node that it interrupts.
    gc.disable()
    city, context = (
        City(node_count, magnitude, seed, range(origin_s, end_s)),
        multiprocessing.get_context("fork"),
    )
    shards = range(count_cores())
    queues, results = [[context.Queue() for _ in shards] for _ in shards], context.Queue()
    for shard in shards:
        context.Process(target=run_shard, args=(city, shard, queues, results), daemon=True).start()
    totals = {}, {}, set(), Counter()
    for _ in shards:
        for total, part in zip(totals, results.get(), strict=True):
            total.update(part)
    print_results(city, *totals)
