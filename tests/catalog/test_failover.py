import asyncio
import contextlib
import copy
import dataclasses
import random

from msgspec.structs import replace

from quakemesh.catalog.database import DATABASE_ERRORS, open_database
from quakemesh.http.client import send_request
from support.catalog.network import Network
from support.catalog.postgresql import start_server
from support.ports import find_free_port
from support.waiting import wait_until
from tests.catalog.crash_points import run_crashing_catalog, start_process
from tests.catalog.nodes import deliver_picks


async def test_standby_promoted_during_a_reconnect_storm(tmp_path):
    """Two catalog processes share a primary with a synchronous standby. Each upload goes to either."""
    with start_server() as primary, start_server(primary) as standby:
        primary.execute_sql("ALTER SYSTEM SET synchronous_standby_names = '*'")
        primary.execute_sql("SELECT pg_reload_conf()")
        query = "SELECT 1 FROM pg_stat_replication WHERE sync_state = 'sync'"
        await wait_until(lambda: asyncio.to_thread(primary.execute_sql, query))
        database_url = f"postgresql://postgres@/postgres?host={primary.address}&host={standby.address}"
        first = Network(tmp_path, database_url=database_url)
        second = copy.copy(first)
        second.config = replace(first.config, port=find_free_port())
        picks = [first.build_pick(index % 12, 100.0 * index) for index in range(12 * 1100)]

        def post_to_either(url, body):
            return send_request(url.replace(first.url, random.choice([first, second]).url), body)

        async def have_both_stored_picks():
            return all([await network.fetch_ingest_count("pick", "stored") for network in (first, second)])

        with start_process(run_crashing_catalog, None, second.config):
            async with first.serve_catalog():
                await wait_until(second.is_healthy)
                async with asyncio.TaskGroup() as tasks:
                    for index in range(12):
                        uploader = dataclasses.replace(first.create_uploader(index), post=post_to_either)
                        tasks.create_task(deliver_picks(uploader, tmp_path / str(index), picks[index::12]))
                    await wait_until(have_both_stored_picks)
                    primary.crash()
                    await wait_until(lambda: first.fetch_ingest_count("upload", "failed"))
                    assert (await second.send_request("/health"))[0] == 503
                    standby.run_program("pg_ctl", "promote")
                assert await second.fetch_pick_keys() == first.get_pick_keys(picks)


async def test_process_that_missed_an_upload_answers_with_the_current_cursor(tmp_path, database_url):
    first = Network(tmp_path, database_url=database_url)
    second = copy.copy(first)
    second.config = replace(first.config, port=find_free_port())
    first_upload = first.encode_records(0)
    async with first.serve_catalog(), second.serve_catalog():
        await first.upload_records(0)
        expected_cursor = (await second.upload_records(0)).cursor
        _, receipt = await first.post_upload(first_upload)
    assert (receipt.is_stale, receipt.cursor) == (True, expected_cursor)


async def test_catalog_leaves_a_primary_that_has_become_read_only(tmp_path):
    with start_server() as primary, start_server() as successor:
        database_url = f"postgresql://postgres@/postgres?host={primary.address}&host={successor.address}"

        def select_address():
            with contextlib.suppress(*DATABASE_ERRORS):
                return database.read(lambda connection: connection.connection.driver_connection.info.port)

        with open_database(Network(tmp_path, database_url=database_url).config) as database:
            old_port = select_address()
            primary.execute_sql("ALTER SYSTEM SET default_transaction_read_only = on")
            primary.execute_sql("SELECT pg_reload_conf()")
            await wait_until(lambda: select_address() not in (None, old_port))
