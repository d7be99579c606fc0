"""The console with a city's nodes and one quake's picks: response times and frame intervals in Chromium."""

import asyncio
import itertools
import math
import tempfile
import time
from pathlib import Path

import numpy as np
from playwright.async_api import expect

from quakemesh.catalog.database import open_database
from quakemesh.catalog.event_store import insert_certificate
from quakemesh.catalog.node_store import NodeStatus, upsert_node_statuses
from quakemesh.catalog.pick_store import insert_picks
from quakemesh.protocol.health import Health
from quakemesh.seismology.types import Solution
from quakemesh.simulation.city import generate_city
from quakemesh.simulation.quake import compute_p_arrival_times, draw_quake
from support.browser import open_page
from support.catalog.network import OPERATOR_TOKEN, Network

EVENT_ID = "benchmark"
PICKING_SHARE = 0.4
ONLINE_SHARE = 0.97
INTERACTION_DURATION_S = 18.0
RECORD_FRAMES_SCRIPT = """() => {
  window.frameTimes = [];
  requestAnimationFrame(function recordFrame(time) {
    frameTimes.push(time);
    requestAnimationFrame(recordFrame);
  });
}"""


def store_quake(network, city, seed):
    rng, now = np.random.default_rng(seed), time.time()
    quake = draw_quake(city, seed, now)
    arrival_times = compute_p_arrival_times(city, quake)
    picking, online = (
        np.flatnonzero(rng.random(len(city.stations)) < share).tolist()
        for share in (PICKING_SHARE, ONLINE_SHARE)
    )
    picks = [network.build_pick(index, float(arrival_times[index])) for index in picking]
    solution = Solution(
        now, quake.latitude, quake.longitude, quake.depth_km, quake.magnitude, 1.0, 2.0, 0.3, len(picks)
    )
    with open_database(network.config) as database:
        database.write(
            upsert_node_statuses, [NodeStatus(index, round(now * 1000), Health()) for index in online]
        )
        database.write(insert_picks, picks, round(now * 1000))
        database.write(insert_certificate, network.build_certificate(EVENT_ID, solution=solution), now)
    print(f"{len(city.stations)} nodes, {len(picks)} picks")


async def measure_responses(network):
    for path in ("coverage", "status", "nodes", "problems", "picks", f"events/{EVENT_ID}/arrivals"):
        start_time = time.perf_counter()
        status, body = await network.send_request(f"/console/{path}", token=OPERATOR_TOKEN)
        assert status == 200, body
        print(
            f"/console/{path}: {(time.perf_counter() - start_time) * 1000:.0f} ms, {len(body) / 1000:.0f} kB"
        )


async def measure_page(page, network, screenshot_file):
    start_time = time.perf_counter()
    await page.goto(f"{network.url}/#token={OPERATOR_TOKEN}")
    await expect(page.locator("#problems")).to_contain_text("Offline")
    print(f"page load: {time.perf_counter() - start_time:.2f} s")
    if screenshot_file:
        await page.screenshot(path=screenshot_file)
    session = await page.context.new_cdp_session(page)
    await session.send("Performance.enable", {"timeDomain": "threadTicks"})
    await page.evaluate(RECORD_FRAMES_SCRIPT)
    wheel_deltas = itertools.cycle((-120, -120, 120, 120))
    while time.perf_counter() < start_time + INTERACTION_DURATION_S:
        await page.mouse.move(650, 450)
        await page.mouse.down()
        for angle in np.linspace(0, 2 * math.pi, 60):
            await page.mouse.move(500 + 150 * math.cos(angle), 450 + 150 * math.sin(angle))
        await page.mouse.up()
        await page.mouse.wheel(0, next(wheel_deltas))
        await asyncio.sleep(0.5)
    await expect(page.locator(".wavefront-S")).to_be_attached(timeout=1000)
    intervals_ms = np.diff(await page.evaluate("frameTimes"))
    p50, p95, p99, maximum = np.percentile(intervals_ms, (50, 95, 99, 100))
    print(
        f"{len(intervals_ms)} frames while panning and zooming during the quake: "
        f"p50 {p50:.0f} ms, p95 {p95:.0f} ms, p99 {p99:.0f} ms, max {maximum:.0f} ms"
    )
    metrics = {
        item["name"]: item["value"] for item in (await session.send("Performance.getMetrics"))["metrics"]
    }
    print(f"main thread CPU: {1000 * metrics['TaskDuration'] / len(intervals_ms):.1f} ms per frame")


async def measure_console(directory, node_count, seed, screenshot_file):
    city = generate_city(node_count, "citywide", seed)
    async with (
        open_page(viewport={"width": 1440, "height": 900}) as page,
        Network(directory, city.stations).serve_catalog() as network,
    ):
        store_quake(network, city, seed)
        await measure_responses(network)
        await measure_page(page, network, screenshot_file)


def main(nodes: int = 38_000, seed: int = 1, screenshot_file: Path | None = None):
    with tempfile.TemporaryDirectory() as directory:
        asyncio.run(measure_console(Path(directory), nodes, seed, screenshot_file))
