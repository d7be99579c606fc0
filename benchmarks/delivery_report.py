"""Checks the delivery report against the subscribers' own records.

Four gateways in two domains sit behind proxies that delay every packet, and get the alert at different times.
One dies before the quake, and another while the receipts are sent. Pages and service workers run in Chromium,
with wrong clocks. A second quake has thousands of plain streams, which sample themselves as a page does.
"""

import asyncio
import contextlib
import functools
import json
import random
import secrets
import shutil
import tempfile
import time
from pathlib import Path
from typing import Any

import aiohttp
import numpy as np
import uvloop
from playwright.async_api import Browser, Page, async_playwright

from quakemesh.gateway.api import HEARTBEAT_INTERVAL_S
from quakemesh.gateway.config import DomainConfig, PageConfig
from quakemesh.gateway.receipts import RECEIPT_DELAY_S
from quakemesh.gateway.subscription import read_events
from quakemesh.mesh.effects import Delivery
from support.catalog.network import Network as CatalogNetwork
from support.gateway.network import LATITUDE, LONGITUDE, Gateway, Network
from support.gateway.push_devices import build_push_notification
from support.ports import find_free_port
from support.waiting import wait_until

_ALERT_DELAYS_S = (0.0, 0.4, 1.5, 3.0)
_PUSH_DELAYS_S = (0.5, 2.0, 6.0, 33.0)
_REPORT_TIMEOUT_S = 900
_SET_CLOCK = """(() => {
  const { now } = Date;
  [self.getTrueTime, Date.now] = [() => now() / 1000, () => now() + %d];
})();"""
_RECORD_SOUND = """
const { start } = OscillatorNode.prototype;
OscillatorNode.prototype.start = function () { window.soundTime ??= getTrueTime(); start.call(this); };
"""
_DELIVER_PUSH = """async (data) => {
  const show = registration.showNotification.bind(registration);
  let soundTime = null;
  registration.showNotification = (title, options) => {
    if (!options.silent) soundTime = getTrueTime();
    return show(title, options);
  };
  const event = new PushEvent("push", { data });
  await new Promise((waitUntil) => dispatchEvent(Object.assign(event, { waitUntil })));
  dispatchEvent(Object.assign(new Event("notificationclose"), { waitUntil() {} }));
  return soundTime;
}"""


async def _forward_connection(
    port: int, delay_s: float, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
) -> None:
    async def copy_data(source: asyncio.StreamReader, target: asyncio.StreamWriter) -> None:
        with contextlib.suppress(OSError, RuntimeError), contextlib.closing(target):
            while data := await source.read(2**20):
                await asyncio.sleep(delay_s)
                target.write(data)

    with contextlib.suppress(OSError), contextlib.closing(writer):
        target_reader, target_writer = await asyncio.open_connection("127.0.0.1", port)
        await asyncio.gather(copy_data(reader, target_writer), copy_data(target_reader, writer))


async def _issue_alert(
    network: Network, catalog: CatalogNetwork, gateways: list[Gateway], event_id: str
) -> Delivery:
    alert = (delivery := network.issue_alert(event_id, magnitude=7.0)).certificate.alert
    for gateway, delay_s in zip(gateways, _ALERT_DELAYS_S, strict=True):
        if not gateway.has_stopped:
            asyncio.get_running_loop().call_later(delay_s, gateway.publish, delivery)
    fields = {"solution": alert.solution, "issued_time_ms": alert.issued_time_ms}
    await catalog.upload_records(0, certificates=(catalog.build_certificate(event_id, **fields),))
    return delivery


async def _compare_report(
    catalog: CatalogNetwork, delivery: Delivery, channel: str, times: list[float | None], receipt_count: int
) -> None:
    """`times` are the subscribers' own, and None for a miss."""

    async def fetch_whole_report() -> Any:
        await asyncio.sleep(1)
        report = (await catalog.fetch_json(f"/v1/events/{alert.event_id}/delivery"))["channels"][channel]
        return report and report["receipt_count"] >= receipt_count and report

    alert = delivery.certificate.alert
    report = await wait_until(fetch_whole_report, _REPORT_TIMEOUT_S)
    delays_s = [item - alert.issued_time for item in times if item is not None]
    expected = np.percentile(delays_s, (50, 90, 99), method="inverted_cdf").round(2).tolist()
    print(
        f"{channel} of {alert.event_id}: {report['receipt_count']} receipts "
        f"by {time.time() - alert.issued_time:.0f} s; "
        f"sounded {report['sounded_count']} (own records: {len(delays_s)}), "
        f"missed {report['missed_count']} ({times.count(None)}), "
        f"p50, p90 and p99 {list(report['delay_s'].values())} s ({expected})"
    )


async def _open_page(browser: Browser, url: str) -> Page:
    position = {"latitude": LATITUDE + random.uniform(-0.1, 0.1), "longitude": LONGITUDE}
    page = await browser.new_page(geolocation=position, permissions=["geolocation", "notifications"])  # type: ignore[arg-type]
    await page.add_init_script(
        (set_clock := _SET_CLOCK % random.randint(-3_600_000, 3_600_000)) + _RECORD_SOUND
    )
    await page.goto(url)
    await page.get_by_role("button", name="Use my location").click()
    await page.get_by_role("button", name="Test the sound").click()
    await page.get_by_role("heading", name="Ready to warn you").wait_for()
    await page.evaluate("navigator.serviceWorker.ready.then(() => (window.soundTime = null))")
    await (await wait_until(lambda: page.context.service_workers))[0].evaluate(set_clock)
    return page


async def _check_browsers(
    network: Network, catalog: CatalogNetwork, gateways: list[Gateway], urls: list[str], page_count: int
) -> None:
    async def deliver_push(page: Page, delay_s: float) -> Any:
        await asyncio.sleep(delay_s)
        return await page.context.service_workers[0].evaluate(_DELIVER_PUSH, payload)

    async with async_playwright() as playwright:
        browser = await playwright.chromium.launch(executable_path=shutil.which("chromium"))
        pages = [await _open_page(browser, urls[index % len(urls)]) for index in range(page_count)]
        await gateways[0].stop()
        delivery = await _issue_alert(network, catalog, gateways, "browsers")
        payload = build_push_notification(delivery, "sound").payloads["en"].decode()
        push_times = await asyncio.gather(
            *(deliver_push(page, random.choice(_PUSH_DELAYS_S)) for page in pages)
        )
        await asyncio.sleep(delivery.certificate.alert.issued_time + 2 * RECEIPT_DELAY_S - time.time())
        await gateways[2].stop()
        page_times = [await page.evaluate("window.soundTime") for page in pages]
        await asyncio.gather(
            _compare_report(catalog, delivery, "page", page_times, page_count),
            _compare_report(catalog, delivery, "push", push_times, page_count),
        )


async def _check_sample(
    network: Network, catalog: CatalogNetwork, gateways: list[Gateway], count: int
) -> None:
    async def follow_stream(url: str) -> tuple[float, int]:
        async with handshakes:
            response = await session.get(f"{url}/v1/alerts?format=packed")
        async with response:
            async for event_type, data in read_events(response.content):
                if event_type == "status":
                    weight = json.loads(data)["receipt_weight"]
                    connected.add(response)
                elif event_type == "alert":
                    return time.time(), weight
        raise SystemExit("a stream has ended")

    async def send_receipt(alarm_time: float, weight: int) -> None:
        receipt = {"receipt_id": secrets.token_hex(8), "event_id": "sample", "channel": "page"}
        receipts = [receipt | {"outcome": "sounded", "time_ms": round(1000 * alarm_time), "weight": weight}]
        await asyncio.sleep(alarm_time + RECEIPT_DELAY_S * random.uniform(1, 3) - time.time())
        (await session.post(f"{random.choice(gateways).url}/v1/receipts", json=receipts)).raise_for_status()

    connected, handshakes = set[object](), asyncio.Semaphore(100)
    connector, timeout = aiohttp.TCPConnector(limit=0), aiohttp.ClientTimeout()
    async with aiohttp.ClientSession(connector=connector, timeout=timeout) as session:
        # The gateways' loads differ, and so do their weights.
        streams = asyncio.gather(
            *(follow_stream(item.url) for item in random.choices(gateways, (8, 4, 2, 1), k=count))
        )
        await wait_until(lambda: len(connected) == count)
        await asyncio.sleep(2 * HEARTBEAT_INTERVAL_S)
        delivery = await _issue_alert(network, catalog, gateways, "sample")
        sampled = [
            (alarm_time, weight) for alarm_time, weight in await streams if random.random() * weight < 1
        ]
        await asyncio.gather(*(send_receipt(*item) for item in sampled))
    await _compare_report(catalog, delivery, "page", [item[0] for item in streams.result()], len(sampled))


async def check_report(directory: Path, page_count: int, stream_count: int, one_way_delay_s: float) -> None:
    network, ports = Network(), [find_free_port() for _ in _ALERT_DELAYS_S]
    urls = [f"http://127.0.0.1:{port}" for port in ports]
    page = PageConfig(domain=(DomainConfig("a", tuple(urls[:2])), DomainConfig("b", tuple(urls[2:]))))
    async with CatalogNetwork(directory).serve_catalog() as catalog, contextlib.AsyncExitStack() as stack:
        gateways = [Gateway(network, catalog_url=catalog.url, page=page) for _ in ports]
        for gateway, port in zip(gateways, ports, strict=True):
            await gateway.start()
            stack.push_async_callback(gateway.stop)
            forward = functools.partial(_forward_connection, gateway.config.port, one_way_delay_s)
            stack.callback((await asyncio.start_server(forward, "127.0.0.1", port)).close)
        if stream_count:
            await _check_sample(network, catalog, gateways, stream_count)
        if page_count:
            await _check_browsers(network, catalog, gateways, urls, page_count)


def main(page_count: int = 16, stream_count: int = 9000, one_way_delay_s: float = 0.05) -> None:
    with tempfile.TemporaryDirectory() as directory:
        uvloop.run(check_report(Path(directory), page_count, stream_count, one_way_delay_s))
