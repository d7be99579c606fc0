"""Every saved pick is catalogued once, through failed and hung disks, kills and restores."""

import asyncio
import contextlib
import errno
import itertools
import os
import random
import signal
import sqlite3
import threading
from functools import partial

import pytest
import sqlalchemy as sa
from msgspec.structs import replace

from quakemesh.catalog.database import open_database
from quakemesh.node.forwarder import run_forwarder
from quakemesh.node.pick_log import LOG_FILE_NAME, PickLog
from quakemesh.node.recorder import open_recorder
from support.catalog.commands import run_catalog_command
from support.catalog.network import ORIGIN_TIME, Network
from support.catalog.small_disk import fill_disk, mount_small_disk
from support.waiting import TIMEOUT_S, cancel_task, wait_until
from tests.catalog.crash_points import run_crashing_catalog, start_process
from tests.catalog.nodes import FAST_SCHEDULE

SEEDS = range(*map(int, os.environ.get("QUAKEMESH_STORAGE_SEEDS", "1:2").split(":")))
NODE_FAULTS = ("none", "error", "error after the write", "hung", "full", "damaged header")
CATALOG_FAULTS = ("backup", "restore", "restore", "kill", "pause", "hung", "unwritable", "none")
FAULT_DURATION_S = 1.0
PICK_COUNT_PER_FAULT = 10


class FaultyPickLog(PickLog):
    def __init__(self, node, directory):
        self._node = node
        super().__init__(directory)

    def append_records(self, records):
        self._call_disk(self._append_picks, list(records))

    def _append_picks(self, picks):
        super().append_records(picks)
        self._node.written_picks.update(picks)

    def read_batch(self, *arguments):
        return self._call_disk(super().read_batch, *arguments)

    def save_receipt(self, *arguments):
        self._call_disk(super().save_receipt, *arguments)

    def _call_disk(self, method, *arguments):
        assert self._node.is_responsive.wait(TIMEOUT_S)
        if self._node.fault == "error":
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        result = method(*arguments)
        if self._node.fault == "error after the write":
            raise sqlite3.OperationalError("disk I/O error")
        return result


class Node:
    def __init__(self, network, node_index, directory):
        self._network, self._node_index, self._directory = network, node_index, directory
        self.stack, self.fault, self.saved_picks = contextlib.AsyncExitStack(), "none", []
        self.emitted_picks, self.written_picks = [], set()
        self.is_responsive = threading.Event()
        self.is_responsive.set()

    async def start_node(self):
        self.recorder = await self.stack.enter_async_context(
            open_recorder(self._directory, self.saved_picks.append, partial(FaultyPickLog, self))
        )
        uploader = self._network.create_uploader(self._node_index)
        task = asyncio.create_task(run_forwarder(self.recorder, uploader, schedule=FAST_SCHEDULE))
        self.stack.push_async_callback(cancel_task, task)

    def make_pick(self):
        pick = self._network.build_pick(self._node_index, ORIGIN_TIME, self.recorder.allocate_sequence())
        self.emitted_picks.append(pick)
        self.recorder.save_pick(pick)
        return pick

    @contextlib.asynccontextmanager
    async def inject_fault(self, fault):
        if fault == "damaged header":
            await self.stack.aclose()
            with (self._directory / LOG_FILE_NAME).open("r+b") as file:
                file.write(b"damaged")
            await self.start_node()
        elif fault == "hung":
            self.is_responsive.clear()
        self.fault = fault
        try:
            with fill_disk(self._directory) if fault == "full" else contextlib.nullcontext():
                yield
        finally:
            self.fault = "none"
            self.is_responsive.set()


class CatalogProcess:
    def __init__(self, network, server):
        self._network, self._server, self._backup_files = network, server, []
        self.stack = contextlib.ExitStack()

    async def restart_catalog(self):
        self.stack.close()
        self._process = self.stack.enter_context(
            start_process(run_crashing_catalog, None, self._network.config)
        )
        await wait_until(self._network.is_healthy)

    def write_backup(self):
        self._backup_files.append(self._network.directory / f"backup-{len(self._backup_files)}")
        run_catalog_command(self._network.config, "backup", self._backup_files[-1])

    async def inject_fault(self, stack, fault, rng):
        """The fault ends when `stack` closes."""
        network = self._network
        if fault == "backup":
            self.write_backup()
        elif fault == "kill":
            await self.restart_catalog()
        elif fault == "restore":
            self.stack.close()
            for path in network.config.data_directory.glob("catalog.sqlite*"):
                path.unlink()
            network.config = replace(
                network.config, database_url=self._server and self._server.create_database()
            )
            run_catalog_command(network.config, "restore", rng.choice(self._backup_files))
            await self.restart_catalog()
        elif fault == "pause":
            os.kill(self._process.pid, signal.SIGSTOP)
            stack.callback(os.kill, self._process.pid, signal.SIGCONT)
        elif fault == "hung":  # A commit that waits for its disk holds the write lock.
            database, is_released = stack.enter_context(open_database(network.config)), threading.Event()
            thread = threading.Thread(target=database.write, args=[lambda _: is_released.wait(TIMEOUT_S)])
            thread.start()
            stack.callback(thread.join)
            stack.callback(is_released.set)
        elif fault == "unwritable" and self._server is None:
            stack.enter_context(fill_disk(network.config.data_directory))
        elif fault == "unwritable":
            self._set_read_only(True)
            stack.callback(self._set_read_only, False)

    def _set_read_only(self, is_read_only):
        name = sa.make_url(self._network.config.database_url).database
        self._server.execute_sql(f"ALTER DATABASE {name} SET default_transaction_read_only = {is_read_only}")
        self._server.execute_sql(
            f"SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = '{name}'"
        )


@pytest.mark.parametrize("seed", SEEDS)
async def test_every_saved_pick_is_catalogued_once(tmp_path, request, database_url, seed):
    rng, network = random.Random(seed), Network(tmp_path, database_url=database_url)
    catalog = CatalogProcess(network, database_url and request.getfixturevalue("postgresql_server"))
    nodes = [Node(network, index, tmp_path / f"node-{index}") for index in range(len(NODE_FAULTS))]

    async def make_picks():
        for node in itertools.islice(itertools.cycle(nodes), PICK_COUNT_PER_FAULT * len(nodes)):
            node.make_pick()
            await asyncio.sleep(rng.uniform(0, 2 * FAULT_DURATION_S / PICK_COUNT_PER_FAULT / len(nodes)))

    async def deliver_last_pick(node):
        async def is_delivered():
            return pick in node.saved_picks and await node.recorder.count_backlog() == 0

        pick = node.make_pick()
        await wait_until(is_delivered)

    async with contextlib.AsyncExitStack() as stack:
        stack.enter_context(mount_small_disk(network.config.data_directory, 32))
        stack.enter_context(catalog.stack)
        await catalog.restart_catalog()
        for index, node in enumerate(nodes):
            stack.enter_context(mount_small_disk(tmp_path / f"node-{index}", 16))
            await stack.enter_async_context(node.stack)
            await node.start_node()
        await make_picks()
        catalog.write_backup()
        for catalog_fault in rng.sample(CATALOG_FAULTS, len(CATALOG_FAULTS)):
            async with contextlib.AsyncExitStack() as faults:
                for node, fault in zip(nodes, rng.sample(NODE_FAULTS, len(nodes)), strict=True):
                    await faults.enter_async_context(node.inject_fault(fault))
                await asyncio.gather(make_picks(), catalog.inject_fault(faults, catalog_fault, rng))
        await asyncio.gather(*map(deliver_last_pick, nodes))
        await catalog.restart_catalog()
        saved_picks = [pick for node in nodes for pick in node.saved_picks]
        print(f"saved_pick_count={len(saved_picks)}")
        # A node that stops after an "error after the write" has a pick that it never acknowledged.
        unacknowledged = {pick for node in nodes for pick in node.written_picks}.difference(saved_picks)
        # One that stops on a failed disk loses the picks in its memory, unless it has uploaded them.
        keys, emitted = (
            await network.fetch_pick_keys(),
            {pick for node in nodes for pick in node.emitted_picks},
        )
        unwritten = emitted.difference(saved_picks, unacknowledged)
        uploaded = [pick for pick in unwritten if network.get_pick_keys([pick])[0] in keys]
        assert keys == network.get_pick_keys([*saved_picks, *unacknowledged, *uploaded])
        assert await network.fetch_pick_keys(conflicting="true") == []
