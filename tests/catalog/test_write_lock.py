"""A writer that holds the database's lock for long must not stop the queries, or be starved itself."""

import asyncio
import contextlib
import os
import sqlite3
from concurrent.futures import ThreadPoolExecutor

from quakemesh.catalog.context import Catalog
from quakemesh.catalog.database import DATABASE_FILE_NAME, open_database
from quakemesh.catalog.pick_store import select_last_pick_id
from quakemesh.catalog.review.priority import lower_priority
from quakemesh.member.request_batcher import RequestBatcher
from support.catalog.network import Network


async def test_waiting_writers_leave_threads_and_connections_to_the_queries(tmp_path):
    network = Network(tmp_path)
    with open_database(network.config) as database:
        catalog = Catalog(network.config, network.roster, database)
        path = network.config.data_directory / DATABASE_FILE_NAME
        with contextlib.closing(sqlite3.connect(path)) as connection:
            connection.execute("BEGIN IMMEDIATE")
            writes = asyncio.gather(*(catalog.write(select_last_pick_id) for _ in range(40)))
            await asyncio.sleep(0)
            assert await asyncio.wait_for(catalog.read(select_last_pick_id), 20) == 0
        assert await writes == 40 * [0]


async def test_items_that_arrive_during_a_slow_write_share_the_next():
    async def store_batch(batch):
        batches.append(batch)
        await is_unlocked.wait()

    batches, is_unlocked, tasks = [], asyncio.Event(), []
    batcher = RequestBatcher(store_batch, 10)
    for item in range(4):
        tasks.append(asyncio.create_task(batcher.add_items([item], 0)))
        await asyncio.sleep(0.01)
    is_unlocked.set()
    await asyncio.gather(*tasks)
    assert batches == [[0], [1, 2, 3]]


def test_review_holds_the_write_lock_at_the_catalogs_priority(tmp_path):
    def measure_niceness(database):
        database = lower_priority(database.engine)
        return database.read(lambda _: os.nice(0)), database.write(lambda _: os.nice(0))

    with open_database(Network(tmp_path).config) as database, ThreadPoolExecutor(1) as executor:
        assert executor.submit(measure_niceness, database).result() == (19, os.nice(0))
