"""Plays recorded quakes to one core's share of the city, and times and checks each subscriber's alarm."""

import asyncio
import contextlib
import itertools
import json
import signal
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import psutil

from benchmarks.fanout.pages import Receipts, collect_receipts, start_pages
from benchmarks.fanout.path import SERVER_HOST, NetworkPath
from benchmarks.fanout.recording import Version
from benchmarks.fanout.rounds import encode_payload
from benchmarks.fanout.servers import ServerOptions, start_brokers, start_chained_gateway
from benchmarks.fanout.subscribers import Load, collect_results, start_clients
from quakemesh.gateway.api import BACKUP_HEARTBEAT_INTERVAL_S
from quakemesh.gateway.config import DomainConfig
from quakemesh.mesh.effects import Delivery
from quakemesh.seismology.alarm_area import compute_area_intensity
from quakemesh.seismology.types import PICK_AGE_S_MAX
from quakemesh.simulation.cluster.gateway_choice import Gateway as ListedGateway
from quakemesh.warning.policy import DEFAULT_ALARM_INTENSITY
from support.gateway.network import LATITUDE, LONGITUDE, Gateway, Network

GATEWAY_COUNT = 4
_FIRST_PORT = 8500
_TIMEOUT_S = 1800.0
_PAUSE_S = 8.0
_WINDOW_S = BACKUP_HEARTBEAT_INTERVAL_S
"""Of each measurement, so that all contain the same heartbeats."""
_IDLE_TIMEOUT_S = 60


@dataclass(frozen=True)
class SequenceOptions:
    """`stages` run in their order. A bottleneck remains for all later ones."""

    versions_files: Sequence[Path]
    stages: Sequence[str]
    count: int
    bottleneck_mbit_s: float
    loss_percent: float
    query: str
    has_domains: bool


class _Usage(NamedTuple):
    time: float
    cpu_s: float
    write_count: int
    retransmitted_count: int


def _read_usage(processes: Sequence[psutil.Process]) -> _Usage:
    """A killed process keeps its counters until it is waited for."""
    cpu_s = sum(process.cpu_times().user + process.cpu_times().system for process in processes)
    write_count = sum(process.io_counters().write_count for process in processes)
    return _Usage(time.time(), cpu_s, write_count, _read_tcp_counters()["RetransSegs"])


def _read_tcp_counters() -> dict[str, int]:
    lines = Path("/proc/thread-self/net/snmp").read_text().splitlines()
    names, values = (line.split()[1:] for line in lines if line.startswith("Tcp:"))
    return dict(zip(names, map(int, values), strict=True))


async def _wait_until_idle(processes: Sequence[psutil.Process]) -> None:
    for _ in range(_IDLE_TIMEOUT_S):
        cpu_s = _read_usage(processes).cpu_s
        await asyncio.sleep(1)
        if _read_usage(processes).cpu_s < cpu_s + 0.05:
            return


class _Run:
    def __init__(self, options: SequenceOptions, servers: ServerOptions, path: NetworkPath) -> None:
        self.options, self.servers, self.path = options, servers, path
        self.origin = Gateway(Network())
        self.positions = np.random.default_rng(0).normal(
            (LATITUDE, LONGITUDE), (0.08, 0.1), (options.count, 2)
        )
        self.is_correct = True
        self._quake_numbers = itertools.count(1)

    async def start_gateways(self, stack: contextlib.AsyncExitStack) -> None:
        """Each gateway is a failure domain, and all share the servers' cores."""
        await self.origin.start()
        stack.push_async_callback(self.origin.stop)
        addresses = {str(index): (SERVER_HOST, _FIRST_PORT + index) for index in range(GATEWAY_COUNT)}
        domains = [DomainConfig(name, ("https://{}:{}".format(*item),)) for name, item in addresses.items()]
        other_processes = psutil.Process().children()
        for address in addresses.values():
            gateway = start_chained_gateway(
                self.origin.url,
                self.origin.network.network_key,
                self.servers,
                *address,
                domains=domains if self.options.has_domains else (),
            )
            await stack.enter_async_context(gateway)
        self.processes = [item for item in psutil.Process().children() if item not in other_processes]
        gateways = [ListedGateway(addresses[item.name], item.name, *item.urls) for item in domains]
        namespace, start_time = self.path.get_namespace("clients"), time.time()
        pages = start_pages(namespace, gateways, self.positions, self.options.query, _TIMEOUT_S)
        self.pipes = await asyncio.to_thread(stack.enter_context, pages)
        counters, duration_s = _read_tcp_counters(), time.time() - start_time
        print(f"# {2 * self.options.count:,} streams opened in {duration_s:.0f} s", flush=True)
        print("# {PassiveOpens:,} connections, {InSegs:,} packets in, {OutSegs:,} out".format(**counters))
        start = _read_usage(self.processes)
        await asyncio.sleep(_WINDOW_S)
        usage = np.subtract(_read_usage(self.processes), start)
        self.idle_rates = usage / usage[0]
        print("# idle: {:.2f} cores and {:,.0f} writes a second".format(*self.idle_rates[1:3]), flush=True)

    async def run_stage(self, stage: str) -> None:
        files, victim = self.options.versions_files, self.processes[0]
        if stage == "bottleneck":
            self.path.set_bottleneck(self.options.bottleneck_mbit_s)
        if stage == "lossy":
            self.path.set_loss(self.options.loss_percent)
        signal_number = {"paused": signal.SIGSTOP, "killed": signal.SIGKILL}.get(stage)
        for versions_file in files if stage in ("lossless", "bottleneck") else files[:1]:
            await asyncio.to_thread(collect_receipts, self.pipes)
            start = _read_usage(self.processes)
            if signal_number is not None:
                victim.send_signal(signal_number)
            if stage == "paused":
                asyncio.get_running_loop().call_later(_PAUSE_S, victim.resume)
            deliveries = await self._play_quake(versions_file, self.origin.publish)
            await asyncio.sleep(start.time + _WINDOW_S - time.time())
            usage = np.subtract(_read_usage(self.processes), start)
            receipts = await asyncio.to_thread(collect_receipts, self.pipes)
            result = self._judge_receipts(deliveries, receipts) | self._describe_usage(usage)
            print(json.dumps({"stage": stage, "quake": versions_file.stem} | result), flush=True)
        if stage == "lossy":
            self.path.set_loss(0)

    async def run_brokers(self) -> None:
        """nats-server carries every version to as many streams, on the same cores and the same path."""
        servers = ServerOptions(
            GATEWAY_COUNT, self.servers.cores, self.servers.directory, self.servers.credentials
        )
        others, stream_count = set(psutil.Process().children()), 2 * self.options.count
        async with contextlib.AsyncExitStack() as stack:
            addresses, publish = await stack.enter_async_context(start_brokers("nats", servers, SERVER_HOST))
            processes = list(set(psutil.Process().children()) - others)
            load = Load(
                "nats", addresses, stream_count, 1, servers.credentials, self.path.get_namespace("clients")
            )
            pipes = await asyncio.to_thread(
                stack.enter_context, start_clients(load, time.time() + _TIMEOUT_S)
            )
            payloads = []
            for versions_file in self.options.versions_files:
                await asyncio.sleep(3)
                start = _read_usage(processes)
                deliveries = await self._play_quake(versions_file, publish)
                payloads += [encode_payload(delivery).decode() for delivery in deliveries]
                await _wait_until_idle(processes)
                cpu_s = round(_read_usage(processes).cpu_s - start.cpu_s, 2)
                print(json.dumps({"stage": "nats", "quake": versions_file.stem, "cpu_s": cpu_s}), flush=True)
            counts = (
                sum(item.values())
                for result in collect_results(pipes)
                for item in result.latency_counts.values()
            )
            self.is_correct &= sum(counts) == stream_count * len(payloads)

    async def _play_quake(self, versions_file: Path, publish: Callable[[Delivery], None]) -> list[Delivery]:
        start_time, deliveries = time.time(), []
        # With different step counts, the quakes are separate warnings however close they are.
        fields = {"clock_step_count": next(self._quake_numbers)}
        for version in msgspec.json.decode(versions_file.read_bytes(), type=list[Version]):
            await asyncio.sleep(start_time + version.issued_time - time.time())
            fields |= version.estimate | {"origin_time": start_time + version.origin_time}
            deliveries.append(
                self.origin.network.issue_alert(
                    str(round(start_time * 1e5)),
                    age_s=version.issued_time,
                    alarm_area=version.alarm_area,
                    **fields,
                )
            )
            publish(deliveries[-1])
        return deliveries

    def _judge_receipts(self, deliveries: list[Delivery], receipts: list[Receipts]) -> dict[str, float]:
        """A delay runs from before the signing of the first version that alarms a page, to its own alarm."""
        alerts, count = [delivery.certificate.alert for delivery in deliveries], self.options.count
        due_times, alarm_times, first_times, last_times = np.full((4, count), np.inf)
        for alert in reversed(alerts):
            due_times[self._find_alarmed(alert.get_alarm_area())] = alert.issued_time
        frame_count = 0
        for (event_id, version, area), rows in itertools.chain(*(item.times.items() for item in receipts)):
            if event_id == alerts[0].event_id:
                indexes, times, frame_count = rows[:, 0].astype(int), rows[:, 1], frame_count + len(rows)
                np.minimum.at(
                    alarm_times, indexes, np.where(self._find_alarmed(area)[indexes], times, np.inf)
                )
                np.minimum.at(first_times, indexes, times)
                np.minimum.at(last_times, indexes, times if version == alerts[-1].version else np.inf)
        is_due = np.isfinite(due_times)
        wrong_count = int((is_due != np.isfinite(alarm_times)).sum())
        self.is_correct &= wrong_count == 0
        delays_s = np.minimum(alarm_times[is_due] - due_times[is_due], PICK_AGE_S_MAX)
        p50, p99, last = np.percentile(delays_s if is_due.any() else [0.0], [50, 99, 100]).round(2).tolist()
        return {
            "alarms": int(is_due.sum()),
            "wrong": wrong_count,
            "p50_s": p50,
            "p99_s": p99,
            "last_s": last,
            "last_notice_s": round(first_times.max() - alerts[0].issued_time, 1),
            "last_refresh_s": round(last_times.max() - alerts[-1].issued_time, 1),
            "alerts_each": round(frame_count / count, 2),
            "streams": sum(item.open_count for item in receipts),
        }

    def _find_alarmed(self, area: bytes) -> np.ndarray:
        return compute_area_intensity(area, *self.positions.T) >= DEFAULT_ALARM_INTENSITY

    def _describe_usage(self, usage: np.ndarray) -> dict[str, float]:
        """The writes and `cpu_s` exclude what the heartbeats of an idle gateway take in the same time."""
        added = _Usage(*(usage - usage[0] * self.idle_rates))
        return {
            "writes_each": round(added.write_count / self.options.count, 2),
            "retransmits_each": round(usage[3] / self.options.count, 2),
            "cpu_s": round(added.cpu_s, 2),
            "total_cpu_s": round(usage[1], 2),
        }


async def measure_alarms(options: SequenceOptions, servers: ServerOptions, path: NetworkPath) -> None:
    """Exit with status 1 unless exactly the subscribers in the signed area were alarmed."""
    run = _Run(options, servers, path)
    if "nats" in options.stages:
        await run.run_brokers()
    if stages := [stage for stage in options.stages if stage != "nats"]:
        async with contextlib.AsyncExitStack() as stack:
            await run.start_gateways(stack)
            for stage in stages:
                await run.run_stage(stage)
    if not run.is_correct:
        raise SystemExit("at least one subscriber missed its alarm, or got one that was not due")
