"""The wall time of sign-ups, their approval and `network coverage`, with the production commands on loopback.

The network has `nodes` members before the sign-ups, each with a stored application. It checks every result.
"""

import asyncio
import statistics
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.network_commands import Run
from quakemesh.administration.join.applications import Submission
from quakemesh.administration.network import Network
from quakemesh.formats.csv_table import write_table
from quakemesh.formats.stations_csv import write_stations
from quakemesh.http.client import send_request
from quakemesh.simulation.city import CITY_PROJECTION, generate_city, generate_city_in_area
from support.administration.join import (
    Machine,
    build_submission,
    enable_join_page,
    post_application,
    read_rows,
)
from support.browser import open_page
from support.ports import find_free_port

CLIENT_COUNT = 50
PILOT_AREA_KM2 = 150


def write_population(path, row_count, rng):
    """2.1 million residents in 12 towns of unequal size, within 35 km of the city's center."""
    towns = rng.uniform(-25, 25, (12, 2))
    points = towns[rng.choice(12, row_count, p=rng.dirichlet(np.ones(12)))] + rng.normal(0, 3, (row_count, 2))
    counts = rng.exponential(2.1e6 / row_count, row_count)
    columns = (*np.round(CITY_PROJECTION.to_degrees(*points.T), 5).tolist(), counts.round(2).tolist())
    write_table(path, ("latitude", "longitude", "population"), zip(*columns, strict=True))


async def submit_concurrently(url, submissions, results):
    semaphore = asyncio.Semaphore(CLIENT_COUNT)

    async def submit_application(submission):
        async with semaphore:
            start_time = time.perf_counter()
            assert (await post_application(url, submission))[0] == 201
            results[f"one sign-up among {CLIENT_COUNT} at once (s)"].append(time.perf_counter() - start_time)

    await asyncio.gather(*map(submit_application, submissions))


async def submit_in_browser(url, submissions, results):
    async with open_page() as page:
        for submission in submissions:
            start_time = time.perf_counter()
            await page.goto(url)
            for name, value in submission.items():
                await page.fill(f"#{name}", str(value))
            await page.click("#submit")
            await page.wait_for_selector("#receipt")
            results["one sign-up in Chromium, from loading (s)"].append(time.perf_counter() - start_time)


def store_earlier_applications(network):
    """Direct inserts, because `add_submission` chooses its own IDs."""
    with network.open_registry() as registry:
        content = msgspec.json.encode(Submission(**build_submission())).decode()
        registry._connection.execute(
            "INSERT INTO applications SELECT node_id, randomblob(16), 0, NULL, ? FROM members", (content,)
        )


def measure_sign_ups(run, submissions, submit_applications):
    ports = f"--catalog-port {find_free_port()} --registrar-port {find_free_port()}"
    run.run_command(f"network create --server 127.0.0.1 {ports}")
    run.run_command("network import members.csv")
    store_earlier_applications(network := Network(run.directory))
    run.run_command("network invite --output earlier.csv")
    del run.results["network invite (s)"][-1]
    url, registrar_url = (
        enable_join_page(network, "client_applications_per_hour = 2000\nradius_km = 80"),
        network.settings.registrar.url,
    )
    with run.start_service(
        "registrar start", "network serve", lambda: send_request(f"{registrar_url}/health")
    ):
        start_time = time.perf_counter()
        asyncio.run(submit_applications(url, submissions, run.results))
        run.results[f"{len(submissions)} sign-ups (s)"].append(time.perf_counter() - start_time)
        run.run_command("network applications --output applications.csv")
        run.run_command("network approve --file applications.csv")
        run.run_command("network invite --output codes.csv")
        rows = read_rows(run.directory / "codes.csv")
        assert sorted(row["contact"] for row in rows) == sorted(item["contact"] for item in submissions)
        machine = Machine(run.directory / "machine")
        machine.copy_boot_file(registrar_url, rows[0]["link"])
        start_time = time.perf_counter()
        assert machine.run_first_boot() == 0
        run.results["first-boot.sh without a chip (s)"].append(time.perf_counter() - start_time)


def main(nodes: int = 38_000, sign_ups: int = 500, browser: bool = False, seed: int = 1, runs: int = 3):
    results, rng = defaultdict(list), np.random.default_rng(seed)
    city = (
        generate_city_in_area(nodes, PILOT_AREA_KM2, seed)
        if nodes < 1000
        else generate_city(nodes, "citywide", seed)
    )
    submissions = [
        build_submission(index, latitude=round(station.latitude, 5), longitude=round(station.longitude, 5))
        for index, station in enumerate(generate_city(sign_ups, "citywide", seed + 1).stations)
    ]
    for _ in range(runs):
        with tempfile.TemporaryDirectory() as directory:
            run = Run(Path(directory), results)
            write_stations(run.directory / "members.csv", city.stations)
            measure_sign_ups(run, submissions, submit_in_browser if browser else submit_concurrently)
            for row_count in (10_000, 1_000_000):
                write_population(run.directory / "population.csv", row_count, rng)
                report = run.run_command("network coverage members.csv --population population.csv")
                results[f"coverage, {row_count:,} rows (s)"].append(results.pop("network coverage (s)")[0])
    print(report)
    for label, values in results.items():
        print(
            f"{label:44} median {statistics.median(values):6.2f}, worst {max(values):6.2f} of {len(values)}"
        )
