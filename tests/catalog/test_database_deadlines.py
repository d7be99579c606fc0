"""No wait for the database is unbounded, and /health fails whenever an upload cannot be stored."""

import asyncio
import contextlib
import os
import signal

import aiohttp
import psycopg
import pytest

from quakemesh.catalog import database, health_check, postgresql
from quakemesh.catalog.server import run_catalog
from support.catalog.network import Network
from support.catalog.small_disk import fill_disk, mount_small_disk
from support.waiting import TIMEOUT_S, wait_until
from tests.node.loopback import run_tasks


async def post_pick(network):
    upload = network.encode_records(0, picks=[network.build_pick(0)])
    return (await asyncio.wait_for(network.post_upload(upload), TIMEOUT_S))[0]


@pytest.mark.parametrize(
    "last_statement", ["SELECT 1", "SELECT repeat('x', 50000000)"], ids=["idle", "unread result"]
)
async def test_silent_holder_of_the_write_lock_is_terminated(
    tmp_path, postgresql_server, monkeypatch, last_statement
):
    monkeypatch.setattr(postgresql, "_LOCK_ATTEMPT_TIMEOUT_S", 0.1)
    network = Network(tmp_path, database_url=postgresql_server.create_database())

    async def is_unhealthy():
        return (await network.send_request("/health"))[0] == 503

    async with network.serve_catalog():
        with contextlib.closing(psycopg.connect(network.config.database_url)) as holder:
            with monkeypatch.context() as patch:
                patch.setattr(postgresql, "_HOLDER_SILENCE_S_MAX", 1000)
                patch.setattr(health_check, "_PROBE_TIMEOUT_S", 1)
                holder.execute(f"SELECT pg_advisory_xact_lock({postgresql.WRITE_LOCK_ID})")
                holder.pgconn.send_query(last_statement.encode())
                await wait_until(is_unhealthy)
            assert await post_pick(network) == 200
            await wait_until(network.is_healthy)


async def test_ingest_leaves_a_hung_server_whose_kernel_still_answers(
    tmp_path, postgresql_server, monkeypatch
):
    monkeypatch.setattr(database, "_STATEMENT_TIMEOUT_S", 3)
    network = Network(tmp_path, database_url=postgresql_server.create_database())
    query = "SELECT pid FROM pg_stat_activity WHERE datname = current_database() AND pid != pg_backend_pid()"

    async def is_pick_stored():
        return await post_pick(network) == 200

    async with network.serve_catalog():
        with psycopg.connect(network.config.database_url) as connection, contextlib.ExitStack() as stack:
            # A backend that is stopped must not hold the write lock, as it would not on a promoted standby.
            connection.execute(f"SELECT pg_advisory_xact_lock({postgresql.WRITE_LOCK_ID})")
            for (backend_pid,) in connection.execute(f"{query} AND state = 'idle'"):
                with contextlib.suppress(ProcessLookupError):
                    os.kill(backend_pid, signal.SIGSTOP)
                    stack.callback(os.kill, backend_pid, signal.SIGCONT)
            connection.rollback()
            assert await post_pick(network) == 503
            assert not await network.is_healthy()
            await wait_until(is_pick_stored)
            await wait_until(network.is_healthy)


async def test_health_fails_while_uploads_fail_on_a_full_disk(tmp_path):
    with mount_small_disk(tmp_path / "catalog", 8) as disk:
        async with Network(tmp_path).serve_catalog() as network:
            with fill_disk(disk):
                with pytest.raises(AssertionError, match="unavailable"):
                    for _ in range(100):
                        await network.upload_records(1, picks=[network.build_pick(1)])
                assert not await network.is_healthy()
            assert await post_pick(network) == 200
            await wait_until(network.is_healthy, 30)


async def test_health_fails_while_the_key_for_uploads_is_missing(tmp_path):
    async def is_key_reported():
        with contextlib.suppress(aiohttp.ClientError):
            status, body = await network.send_request("/health")
            assert (status, b"catalog.key" in body) == (503, True)
            return True

    network = Network(tmp_path)
    moved_file = (tmp_path / "catalog.key").rename(tmp_path / "moved")
    async with run_tasks(run_catalog(network.config)):
        await wait_until(is_key_reported)
        moved_file.rename(tmp_path / "catalog.key")
        await wait_until(network.is_healthy)
