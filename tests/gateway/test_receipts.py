"""Receipts from Chromium, through real gateways, to a real catalog's delivery report."""

import shutil
import time

import aiohttp
import pytest
from playwright.async_api import expect

from quakemesh.gateway.config import PageConfig, UpstreamConfig
from quakemesh.member import receipt_intake
from quakemesh.protocol import delivery_receipts
from support.browser import open_page
from support.catalog.network import Network as CatalogNetwork
from support.gateway.network import LATITUDE, LONGITUDE
from support.gateway.push_devices import build_push_notification
from support.waiting import wait_until

HOME = {"latitude": LATITUDE + 0.012, "longitude": LONGITUDE + 0.012}
RECORD_SOUND = """
const { start } = OscillatorNode.prototype;
const getTime = Date.now;
OscillatorNode.prototype.start = function () { window.soundTime = getTime() / 1000; start.call(this); };
Date.now = () => getTime() + 3_600_000;
"""
DELIVER_PUSH = """(data) =>
  new Promise((waitUntil) => dispatchEvent(Object.assign(new PushEvent("push", { data }), { waitUntil })))"""
DISPATCH_EVENT = """(type) =>
  dispatchEvent(Object.assign(new Event(type), { tag: "push-receipts", waitUntil() {} }))"""


@pytest.fixture(autouse=True)
def shorten_delays(monkeypatch):
    monkeypatch.setattr("quakemesh.gateway.page.RECEIPT_DELAY_S", 0.02)
    monkeypatch.setattr(receipt_intake, "BATCH_INTERVAL_S", 0.01)


@pytest.fixture
async def catalog(tmp_path):
    async with CatalogNetwork(tmp_path).serve_catalog() as catalog:
        yield catalog


@pytest.fixture
async def page():
    if shutil.which("chromium") is None:
        pytest.skip("chromium is not installed")
    async with open_page(geolocation=HOME, permissions=["geolocation", "notifications"]) as page:
        await page.add_init_script(RECORD_SOUND)
        yield page


async def set_up_page(page, url):
    await page.goto(url)
    await page.get_by_role("button", name="Use my location").click()
    await page.get_by_role("button", name="Test the sound").click()
    await expect(page.get_by_role("heading", name="Ready to warn you")).to_be_visible()


async def add_event(catalog, delivery):
    """The catalog's network has other keys, so it signs the same alert again."""
    alert = delivery.certificate.alert
    fields = {"solution": alert.solution, "issued_time_ms": alert.issued_time_ms}
    await catalog.upload_records(0, certificates=(catalog.build_certificate(alert.event_id, **fields),))


async def wait_for_report(catalog, channel, event_id="a"):
    async def fetch_channel():
        return (await catalog.fetch_json(f"/v1/events/{event_id}/delivery"))["channels"][channel]

    return await wait_until(fetch_channel)


async def post_receipts(url, *receipt_ids):
    fields = {"event_id": "a", "channel": "page", "outcome": "sounded", "time_ms": 0, "weight": 1}
    receipts = [fields | {"receipt_id": f"{receipt_id:016x}"} for receipt_id in receipt_ids]
    async with aiohttp.request("POST", f"{url}/v1/receipts", json=receipts) as response:
        return response.status


async def test_page_with_a_wrong_clock_reports_its_alarm_once_through_its_backup(
    page, network, catalog, start_gateway
):
    backup = await start_gateway(catalog_url=catalog.url)
    first = await start_gateway(catalog_url=catalog.url, page=PageConfig(backup_urls=(backup.url,)))
    await set_up_page(page, first.url)
    requests = []
    page.on("request", lambda request: request.method == "POST" and requests.append(request))
    first.publish(delivery := network.issue_alert())
    await expect(page.get_by_role("alertdialog")).to_be_visible()
    await first.stop()
    await add_event(catalog, delivery)
    report = await wait_for_report(catalog, "page")
    await wait_until(lambda: page.evaluate("JSON.parse(localStorage.receipts)[0].receipt === null"))
    assert (report["receipt_count"], report["sounded_count"], report["missed_count"]) == (1, 1, 0)
    (receipt,) = requests[-1].post_data_json
    assert receipt.keys() == {"receipt_id", "event_id", "channel", "outcome", "time_ms", "weight", "area"}
    assert receipt["area"] == [LATITUDE, LONGITUDE]
    # The error is the delay of one response, which a loaded machine can stretch. The clock is an hour off.
    delay_s = await page.evaluate("soundTime") - delivery.certificate.alert.issued_time
    assert report["delay_s"]["p50"] == pytest.approx(delay_s, abs=20)


async def test_page_reports_only_a_missed_alarm_that_was_due_while_it_was_open(
    page, network, catalog, start_gateway
):
    gateway = await start_gateway(catalog_url=catalog.url)
    gateway.publish(network.issue_alert("earlier", age_s=300))
    await set_up_page(page, gateway.url)
    await gateway.stop()
    network.clock_offset_s = gateway.clock_offset_s = 600
    await page.evaluate("() => { const { now } = Date; Date.now = () => now() + 600_000; }")
    await gateway.start()
    gateway.publish(network.issue_alert("weak", age_s=200, magnitude=1.5))
    gateway.publish(missed := network.issue_alert(age_s=100))
    await add_event(catalog, missed)
    report = await wait_for_report(catalog, "page")
    assert (report["sounded_count"], report["missed_count"], report["delay_s"]) == (0, 1, None)
    assert await page.evaluate("JSON.parse(localStorage.receipts).map(({ eventIds }) => eventIds)") == [["a"]]


@pytest.mark.parametrize(("random_value", "is_sampled"), [(0.24, True), (0.26, False)])
async def test_page_is_sampled_with_its_gateways_weight(
    page, network, catalog, start_gateway, monkeypatch, random_value, is_sampled
):
    monkeypatch.setattr(delivery_receipts, "SAMPLE_SIZE", 0.25)
    gateway = await start_gateway(catalog_url=catalog.url)
    await page.add_init_script(f"Math.random = () => {random_value}")
    await page.goto(gateway.url)
    await expect(page.locator("#status")).not_to_have_attribute("data-state", "connecting")
    gateway.publish(network.issue_alert(age_s=-600))
    (entry,) = await wait_until(lambda: page.evaluate("JSON.parse(localStorage.receipts ?? null)"))
    assert (entry["receipt"] and entry["receipt"]["weight"]) == (4 if is_sampled else None)


@pytest.mark.parametrize(
    ("age_s", "field", "event_type"),
    [(-600, "sounded_count", "sync"), (45, "missed_count", "notificationclose")],
)
async def test_push_from_two_gateways_gives_one_receipt(
    page, network, catalog, start_gateway, age_s, field, event_type
):
    gateway = await start_gateway(catalog_url=catalog.url)
    await set_up_page(page, gateway.url)
    await page.evaluate("navigator.serviceWorker.ready")
    (worker,) = await wait_until(lambda: page.context.service_workers)
    delivery = network.issue_alert(age_s=age_s)
    await add_event(catalog, network.issue_alert())
    for _ in range(2):
        await worker.evaluate(
            DELIVER_PUSH, build_push_notification(delivery, "sound").payloads["en"].decode()
        )
    await worker.evaluate(DISPATCH_EVENT, event_type)
    report = await wait_for_report(catalog, "push")
    assert report[field] == report["receipt_count"] == 1


async def test_gateway_takes_no_receipt_while_an_alert_is_live(network, catalog, start_gateway):
    gateway = await start_gateway(catalog_url=catalog.url)
    await add_event(catalog, network.issue_alert())
    gateway.publish(network.issue_alert(age_s=-600))
    async with aiohttp.request("GET", f"{gateway.url}/v1/receipts") as response:
        assert response.status == await post_receipts(gateway.url, 1) == 503
    gateway.publish(network.issue_alert(status="cancelled"))
    async with aiohttp.request("GET", f"{gateway.url}/v1/receipts") as response:
        assert (await response.json())["time"] == pytest.approx(time.time(), abs=60)
    assert await post_receipts(gateway.url, 2) == 200
    assert (await wait_for_report(catalog, "page"))["receipt_count"] == 1


async def test_chained_gateway_answers_only_once_the_catalog_has_the_receipts(
    network, tmp_path, start_gateway
):
    catalog = CatalogNetwork(tmp_path)
    upstream = await start_gateway(catalog_url=catalog.url)
    chained = await start_gateway(upstream=UpstreamConfig((upstream.url,), network.network_key))
    assert await post_receipts(chained.url, 1) == 503
    async with catalog.serve_catalog():
        await add_event(catalog, network.issue_alert())
        assert await post_receipts(chained.url, *range(101)) == 429
        assert await post_receipts(chained.url, *range(1000)) == 413
        for _ in range(2):
            assert await post_receipts(chained.url, *range(100)) == 200
        assert (await catalog.fetch_json("/v1/events/a/delivery"))["channels"]["page"]["receipt_count"] == 100
