"""Time a reconnect storm: real pick logs and forwarders, on default settings, against `quakemesh catalog`.

The catalog, its review process and its database get one core, and the nodes the others.
"""

import asyncio
import contextlib
import json
import logging
import multiprocessing
import os
import resource
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import sqlalchemy as sa
import uvloop

from quakemesh.catalog import schema
from quakemesh.catalog.database import open_database
from quakemesh.formats.toml_file import write_toml
from quakemesh.node.forwarder import run_forwarder
from quakemesh.node.pick_log import Batch
from quakemesh.node.recorder import open_recorder
from quakemesh.protocol.upload import INITIAL_RECEIPT, RECORD_COUNT_MAX
from quakemesh.protocol.upload_measurements import ROW_BYTES, MeasuredPick
from quakemesh.simulation.city import generate_city
from support.catalog.network import Network
from support.catalog.postgresql import start_server
from support.waiting import wait_until

ROSTER_SIZE = 38_000
PICKS_PER_HOUR = 2.5
NODE_PROCESS_COUNT = 40
TIMEOUT_S = 120
CATALOG_CORE, *NODE_CORES = sorted(os.sched_getaffinity(0))
NODE_CORES = NODE_CORES or [CATALOG_CORE]


def measure_pick(pick):
    """Noise has a row for the trigger, and about six for its updates."""
    return MeasuredPick(pick, bytes(7 * ROW_BYTES))


class MemoryRecorder:
    """Holds backlog without a disk, so that one core of nodes can overload the catalog."""

    epoch_changes = ()
    is_disk_ok = True
    is_unresponsive = False

    def __init__(self, picks):
        self.entry_saved = asyncio.Event()
        self._picks = picks

    async def count_backlog(self):
        return len(self._picks)

    async def read_batch(self, after_entry_id, _byte_count_max):
        start = after_entry_id or 0
        end = min(start + RECORD_COUNT_MAX // 2, len(self._picks))
        picks = self._picks[start:end]
        return Batch(end, picks, (), len(self._picks) - end, measured_picks=list(map(measure_pick, picks)))

    async def read_receipt(self):
        return INITIAL_RECEIPT

    async def save_receipt(self, receipt):
        pass


async def save_backlog(stack, directory, picks):
    recorder = await stack.enter_async_context(open_recorder(directory, lambda pick: None))
    for pick in picks:
        recorder.save_pick(pick)
        recorder.save_measurements(measure_pick(pick))
    if picks:
        await recorder.entry_saved.wait()
    return recorder


async def run_nodes(network, backlogs, node_disks, barrier):
    os.sched_setaffinity(0, NODE_CORES)
    os.nice(19)  # On one core, the node processes would otherwise leave the catalog a fortieth of it.
    # A thread waiting for the GIL wakes once per switch interval, which for 8,000 threads is a livelock.
    sys.setswitchinterval(5)
    signal.alarm(2 * TIMEOUT_S)
    async with contextlib.AsyncExitStack() as stack:
        forwarders = []
        for index, picks in backlogs:
            directory = network.directory / str(index)
            recorder = await save_backlog(stack, directory, picks) if node_disks else MemoryRecorder(picks)
            forwarders.append(run_forwarder(recorder, network.create_uploader(index)))
        barrier.wait(TIMEOUT_S)
        await asyncio.gather(*forwarders)


def start_nodes(stack, network, backlogs, node_disks):
    """Return a barrier that releases every forwarder once all backlog is saved."""
    context = multiprocessing.get_context("fork")
    groups = [backlogs[start::NODE_PROCESS_COUNT] for start in range(NODE_PROCESS_COUNT)]
    barrier = context.Barrier(len(groups) + 1)
    for group in groups:
        process = context.Process(
            target=lambda group=group: uvloop.run(run_nodes(network, group, node_disks, barrier))
        )
        process.start()
        stack.callback(process.join)
        stack.callback(process.kill)
    return barrier


def start_catalog(stack, network):
    write_toml(config_path := network.directory / "catalog.toml", network.config)
    process = stack.enter_context(
        subprocess.Popen([sys.executable, "-m", "quakemesh", "catalog", "--config", config_path])
    )
    stack.callback(process.kill)
    return process


def wait_for_picks(database, pick_count):
    statement = sa.select(sa.func.count()).select_from(schema.picks)
    deadline = time.monotonic() + TIMEOUT_S
    while database.read(sa.Connection.scalar, statement) < pick_count:
        if time.monotonic() > deadline:
            raise TimeoutError(f"fewer than {pick_count} picks after {TIMEOUT_S} s")
        time.sleep(0.2)


def main(
    node_count: int = 8000,
    hours: float = 6,
    kill_count: int = 0,
    postgresql: bool = False,
    node_disks: bool = True,
    seed: int = 1,
):
    """The catalog gets SIGKILL `kill_count` times, at equal shares of the backlog, and is restarted."""
    logging.getLogger("quakemesh.node.forwarder").setLevel(logging.ERROR)
    os.sched_setaffinity(0, {CATALOG_CORE})
    rng = np.random.default_rng(seed)
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        database_url = stack.enter_context(start_server()).create_database() if postgresql else None
        city = generate_city(max(ROSTER_SIZE, node_count), "citywide", seed)
        network = Network(directory, city.stations, database_url=database_url)
        weights = rng.lognormal(0, 1, node_count)
        pick_counts = rng.multinomial(round(node_count * hours * PICKS_PER_HOUR), weights / weights.sum())
        backlogs = [
            (
                index,
                [
                    network.build_pick(index, time.time() - age_s)
                    for age_s in rng.uniform(0, hours * 3600, count).tolist()
                ],
            )
            for index, count in enumerate(pick_counts)
        ]
        expected_keys = network.get_pick_keys(pick for _, picks in backlogs for pick in picks)
        barrier = start_nodes(stack, network, backlogs, node_disks)
        catalog = start_catalog(stack, network)
        asyncio.run(wait_until(network.is_healthy))
        database = stack.enter_context(open_database(network.config))
        barrier.wait(TIMEOUT_S)
        start_time, start_cpu_s = time.monotonic(), sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
        for kill_index in range(1, kill_count + 1):
            wait_for_picks(database, len(expected_keys) * kill_index // (kill_count + 1))
            catalog.kill()
            catalog.wait()
            catalog = start_catalog(stack, network)
        wait_for_picks(database, len(expected_keys))
        duration_s = time.monotonic() - start_time
        if asyncio.run(network.fetch_pick_keys()) != expected_keys:
            sys.exit("the catalog does not hold every saved pick exactly once")
        refusal_count = asyncio.run(network.fetch_ingest_count("upload", "overloaded"))
        catalog.kill()
        catalog.wait()
        cpu_s = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - start_cpu_s
        print(
            json.dumps(
                {
                    "pick_count": len(expected_keys),
                    "duration_s": round(duration_s, 1),
                    "catalog_cpu_s": round(cpu_s, 1),
                    "refusals_since_restart": refusal_count,
                }
            )
        )
