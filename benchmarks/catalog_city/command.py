"""Times the catalog during a city's reconnect storm and large quakes, and the CPU of each of its processes.

A fifth of the nodes return with 15 picks each, just before the first quake. Every node uploads in its slot,
three associators of each district post their peaks, 64 gateway workers poll the public map, and an operator
polls the grid. Only `share` of the nodes upload. The other requests, and the roster, have their full size.
"""

import asyncio
import contextlib
import gc
import logging
import random
import resource
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import msgspec
import numpy as np
import psutil
import sqlalchemy as sa
import uvloop

from benchmarks.catalog_city.nodes import Client, Node
from benchmarks.catalog_city.workload import QUAKE_INTERVAL_S, build_backlog, generate_shakings, list_entries
from benchmarks.catalog_storm import start_catalog
from quakemesh.catalog.database import open_database
from quakemesh.catalog.schema import picks
from quakemesh.node.district_peaks import COLLECTION_S
from quakemesh.node.peak_uploader import REPORT_INTERVAL_S
from quakemesh.node.save_schedule import HOLD_S
from quakemesh.protocol.peak_reports import PEAK_REPORTS, PEAK_ROW, PeakReport, PeakState
from quakemesh.simulation.city import generate_city
from support.catalog.network import OPERATOR_TOKEN, Network
from support.waiting import wait_until

_STORM_SHARE = 0.211
_STORM_LEAD_S = 2.0
_LEAD_S, _SIGNING_S_PER_PICK = 12.0, 80e-6
_SHAKING_S, _SETTLE_S = 25.0, 45.0
_UPDATE_DELAY_S = 2.2
"""From a node's S wave to the associator: the picker's check once a second, and the aggregator's batch."""
_GATEWAY_COUNT, _GATEWAY_CACHE_S = 64, 3.0
_SAMPLE_INTERVAL_S = 10.0


def _format_percentiles(values):
    return "p50 {:.2f}, p99 {:.2f}, worst {:.2f} s".format(
        *np.percentile(values, (50, 99, 100), method="higher")
    )


class _Run:
    def __init__(self, network, shakings, is_uploading, rng):
        self._network, self._shakings, self.client = network, shakings, Client(network)
        pick_count = sum(len(item.observations) for item in shakings) + 4 * is_uploading.sum()
        self.start_time = time.time() + _LEAD_S + _SIGNING_S_PER_PICK * int(pick_count)
        self.end_time = self.start_time + shakings[-1].warning_time + _SHAKING_S + _SETTLE_S
        self.durations_s, self.site_counts = defaultdict(list), defaultdict(list)
        topology, self.storm_time = network.roster.topology, self.start_time - _STORM_LEAD_S
        self._districts = [
            np.concatenate(topology.cell_members[cells.start : cells.stop])
            for cells in topology.district_cells
        ]
        associators = [index for members in self._districts for index in members[:3].tolist()]
        roles, self.nodes = {*associators, *network.roster.initial_epoch.members}, {}
        for index in {*np.flatnonzero(is_uploading).tolist(), *roles}:
            is_offline = index not in roles and rng.random() < _STORM_SHARE
            node = self.nodes[index] = Node(self.client, index, self.storm_time * is_offline)
            for pick in build_backlog(network, index, self.start_time, rng) if is_offline else ():
                node.add_entry(pick)
        logs = [list_entries(network, item, self.start_time, associators) for item in shakings]
        self._certificates = [certificate for _, certificate in logs]
        self._entries = sorted((entry for entries, _ in logs for entry in entries), key=lambda item: item[0])
        self._entries = [entry for entry in self._entries if entry[0] < self.end_time - _SETTLE_S]

    async def apply_load(self):
        if time.time() > self.storm_time:
            raise SystemExit("the preparation ended after the storm's start; the cores are too busy")
        jobs = [node.run_uploads() for node in self.nodes.values()]
        jobs += [self._save_entries(), *map(self._run_quake, self._shakings, self._certificates)]
        tasks = list(map(asyncio.create_task, jobs))
        await asyncio.sleep(self.end_time - time.time())
        for task in tasks:
            if task.done():
                task.result()
            task.cancel()

    async def _save_entries(self):
        for save_time, node_index, entry in self._entries:
            if save_time > time.time():
                await asyncio.sleep(save_time - time.time() + 0.05)
            self.nodes[node_index].add_entry(entry)

    async def _run_quake(self, shaking, certificate):
        async def send_report(sender, members):
            now_s, origin_s = time.time() - self.start_time, shaking.quake.origin_time
            ready = members[shaking.s_times[members] + _UPDATE_DELAY_S < now_s]
            rows = np.zeros(len(ready), PEAK_ROW)
            rows["node_index"], rows["peak"], rows["state"] = ready, shaking.peaks[ready], PeakState.ENDED
            rows["start_s"] = shaking.s_times[ready] - origin_s - 1
            rows["end_s"] = shaking.s_times[ready] - origin_s + _UPDATE_DELAY_S
            report = PeakReport(shaking.event_id, self.start_time + origin_s, time.time(), rows.tobytes())
            await self.client.send_request(PEAK_REPORTS, sender, report)

        async def poll_map(name, query, token=None):
            status, body = await self._network.send_request(f"{path}{query}", token=token)
            self.client.outcomes[name, status] += 1
            if status == 200 and token:
                count = sum(cell["site_count"] for cell in msgspec.json.decode(body)["areas"])
                self.site_counts[shaking.event_id].append((time.time() - self.start_time, count))

        async def repeat_request(name, interval_s, duration_s, send, *arguments):
            await asyncio.sleep(HOLD_S + random.uniform(0, interval_s))
            while (request_time := time.time()) < warning_time + duration_s:
                with contextlib.suppress(OSError):
                    await send(*arguments)
                self.durations_s[name].append(time.time() - request_time)
                await asyncio.sleep(request_time + interval_s - time.time())

        path, warning_time = f"/v1/events/{shaking.event_id}/shaking", self.start_time + shaking.warning_time
        await asyncio.sleep(warning_time - time.time())
        for node in self.nodes.values():
            node.add_warning(certificate)
        jobs = [
            ("peak report", REPORT_INTERVAL_S, COLLECTION_S, send_report, sender, members)
            for members in self._districts
            for sender in members[:3].tolist()
        ]
        jobs += _GATEWAY_COUNT * [
            ("public map", _GATEWAY_CACHE_S, QUAKE_INTERVAL_S, poll_map, "public map", "")
        ]
        jobs += [("grid", 1.0, QUAKE_INTERVAL_S, poll_map, "grid", "?detailed=true", OPERATOR_TOKEN)]
        await asyncio.gather(*(repeat_request(*job) for job in jobs))


async def _sample_cpu(catalog, start_time, samples):
    """Append the CPU time of each kind of process to `samples`, at every interval from `start_time` on."""
    while True:
        await asyncio.sleep(start_time + len(samples) * _SAMPLE_INTERVAL_S - time.time())
        sample = defaultdict(float, main=sum(catalog.cpu_times()[:2]), load=time.process_time())
        sample["main, waiting for a core"] = (
            int(Path(f"/proc/{catalog.pid}/schedstat").read_text().split()[1]) / 1e9
        )
        for child in catalog.children():
            with contextlib.suppress(psutil.NoSuchProcess):
                sample[child.cmdline()[3].removeprefix("quakemesh.catalog.")] += sum(child.cpu_times()[:2])
        samples.append(sample)


async def _measure_run(network, catalog, *arguments):
    await wait_until(network.is_healthy)
    run, samples = _Run(network, *arguments), []
    gc.disable()
    sampler = asyncio.create_task(_sample_cpu(catalog, run.storm_time, samples))
    await run.apply_load()
    sampler.cancel()
    print(f"cores used in each {_SAMPLE_INTERVAL_S:g} s from the storm on:")
    for name in samples[-1]:
        cores = np.diff([sample[name] for sample in samples]) / _SAMPLE_INTERVAL_S
        print(f"  {name}: mean {cores.mean():.2f}; {' '.join(f'{value:.2f}' for value in cores)}")
    return run


def _report_picks(network, run):
    with open_database(network.config) as database:
        statement = sa.select(*picks.c["node_index", "sequence", "arrival_time_ms", "received_time_ms"])
        rows = database.read(lambda connection: connection.execute(statement).all())
    storm_s = [row[3] / 1000 - run.storm_time for row in rows if row[2] / 1000 < run.storm_time]
    delays_s = [
        received_time_ms / 1000 - run.nodes[node_index].save_times[sequence]
        for node_index, sequence, arrival_time_ms, received_time_ms in rows
        if arrival_time_ms / 1000 >= run.storm_time
    ]
    missing_count = sum(len(node.save_times) for node in run.nodes.values()) - len(rows)
    print(f"the storm's {len(storm_s):,} picks, from the reconnection: {_format_percentiles(storm_s)}")
    print(f"the quakes' {len(delays_s):,} picks, from their saving: {_format_percentiles(delays_s)}")
    print(f"missing {_SETTLE_S:g} s after the last was saved: {missing_count}")


def _report_maps(network, run, shakings):
    sites, delays_s = network.roster.stations.site_index, []
    for shaking in shakings:
        site_times = np.full(len(sites), np.inf)
        np.minimum.at(site_times, sites, shaking.s_times)
        site_times = np.sort(site_times[np.isfinite(site_times)])
        times, counts = np.array([*run.site_counts[shaking.event_id], (np.inf, len(site_times))]).T
        # The sites are taken to appear in the order of their S waves.
        delays_s += list(times[np.searchsorted(counts, np.arange(len(site_times)), "right")] - site_times)
    print(f"from a site's S wave to the operator's grid: {_format_percentiles(delays_s)}")
    for name, values in run.durations_s.items():
        print(f"{name}: {len(values)} requests, {_format_percentiles(values)}")
    print("responses:", dict(run.client.outcomes))


def main(
    node_count: int = 38_000, share: float = 1.0, quake_count: int = 3, worker_count: int = 3, seed: int = 1
):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    logging.getLogger("quakemesh.node.forwarder").setLevel(logging.ERROR)
    city, rng = generate_city(node_count, "citywide", seed), np.random.default_rng(seed)
    is_uploading = rng.random(node_count) < share
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        network = Network(Path(directory), city.stations, upload_worker_count=worker_count)
        catalog = psutil.Process(start_catalog(stack, network).pid)
        shakings = generate_shakings(city, quake_count, seed, is_uploading)
        run = uvloop.run(_measure_run(network, catalog, shakings, is_uploading, rng))
        catalog.kill()
        _report_picks(network, run)
        _report_maps(network, run, shakings)
