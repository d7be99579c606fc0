"""Times the catalog's queries, ingest and maintenance commands on 30 days of picks.

The first run fills the database, in `directory` or at `database_url`, and later runs reuse it. With
65 million picks it takes 9 GB in SQLite or 15 GB in PostgreSQL, and the backup step 18 GB more.
`--postgresql` starts a temporary server instead. The catalog, its review and that server share one core.
"""

import asyncio
import contextlib
import os
import resource
import subprocess
import sys
import tempfile
import time
from enum import StrEnum
from pathlib import Path

import psutil
import uvloop
from msgspec.structs import replace

from benchmarks.catalog_month.history import store_history, store_statuses
from benchmarks.catalog_month.quakes import measure_quakes
from benchmarks.catalog_month.queries import measure_queries
from benchmarks.catalog_storm import CATALOG_CORE, NODE_CORES, start_catalog
from quakemesh.catalog.database import open_database
from quakemesh.catalog.pick_store import select_last_pick_id
from quakemesh.formats.toml_file import write_toml
from quakemesh.simulation.city import generate_city
from support.catalog.network import Network
from support.catalog.postgresql import start_server
from support.waiting import wait_until

Step = StrEnum("Step", ["queries", "quakes", "backup", "archive"])


def measure_command(config, *arguments):
    write_toml(config_path := config.roster_file.with_name("command.toml"), config)
    command = [sys.executable, "-m", "quakemesh", "catalog", *arguments, "--config", config_path]
    start_time = time.perf_counter()
    output = subprocess.check_output(command, text=True)
    print(f"{arguments[0]}: {time.perf_counter() - start_time:.1f} s: {output.splitlines()[-1]}", flush=True)


def measure_backup(network):
    with tempfile.TemporaryDirectory(dir=network.directory) as directory:
        backup_path = Path(directory, "backup.sqlite")
        measure_command(network.config, "backup", backup_path)
        restored_config = replace(network.config, data_directory=Path(directory), database_url=None)
        measure_command(restored_config, "restore", backup_path)


def main(
    directory: Path,
    steps: list[Step],
    node_count: int = 38_000,
    pick_count: int = 65_000_000,
    quake_count: int = 5,
    slots: bool = True,
    postgresql: bool = False,
    database_url: str | None = None,
    seed: int = 1,
):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    directory.mkdir(exist_ok=True)
    os.sched_setaffinity(0, {CATALOG_CORE})
    city = generate_city(node_count, "citywide", seed)
    with contextlib.ExitStack() as stack:
        if postgresql:
            database_url = stack.enter_context(start_server()).create_database()
        network = Network(directory.resolve(), city.stations, database_url=database_url)
        with open_database(network.config) as database:
            if not database.read(select_last_pick_id):
                store_history(database, network, city, pick_count, seed)
            database.write(store_statuses, node_count)
        catalog_process = psutil.Process(start_catalog(stack, network).pid)
        os.sched_setaffinity(0, NODE_CORES)
        asyncio.run(wait_until(network.is_healthy))
        if Step.queries in steps:
            uvloop.run(measure_queries(network))
        if Step.quakes in steps:
            uvloop.run(measure_quakes(network, city, catalog_process, quake_count, slots, seed))
        if Step.backup in steps:
            measure_backup(network)
        if Step.archive in steps:
            measure_command(network.config, "archive", directory / "archive", "--keep-days", "29")
