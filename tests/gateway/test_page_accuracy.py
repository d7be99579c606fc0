"""What the resident's page says about its sound, its notifications and the shaking, in Chromium."""

# ruff: noqa: F811

import json
import re

import numpy as np
import pytest
from msgspec.structs import replace
from playwright.async_api import expect

from quakemesh.gateway import alarm_tests
from quakemesh.gateway.api import Coverage
from quakemesh.seismology.alarm_area import ZONE_DISTANCES_KM, build_zone
from support.gateway.network import LATITUDE, LONGITUDE
from support.gateway.push_devices import Device, create_push_setup, read_subscriptions
from support.gateway.resident_page import page, set_up_page  # noqa: F401
from tests.gateway.test_page import BREAK_NEW_CONNECTIONS, SUSPEND_SOUND
from tests.gateway.test_page_places import PLACES, save_place

# As the Push API specifies. Each subscription has a new endpoint.
USE_PUSH_MANAGER = """({ endpoint: url, p256dh, auth }) => {
  PushManager.prototype.getSubscription = async () => {
    const endpoint = `${url}/${localStorage.subscriptionCount}`;
    const unsubscribe = async () => delete localStorage.subscribedKey;
    const toJSON = () => ({ endpoint, keys: { p256dh, auth } });
    return localStorage.subscribedKey ? { endpoint, toJSON, unsubscribe } : null;
  };
  PushManager.prototype.subscribe = async function ({ applicationServerKey }) {
    if (localStorage.isDenied) throw new DOMException("", "NotAllowedError");
    localStorage.subscriptionCount ??= 0;
    if (!localStorage.subscribedKey) localStorage.subscriptionCount++;
    localStorage.subscribedKey ??= applicationServerKey;
    if (localStorage.subscribedKey !== applicationServerKey) throw new DOMException("", "InvalidStateError");
    return this.getSubscription();
  };
}"""
SHIFT_CLOCK = "{ const { now } = Date; Date.now = () => now() + 1000 * (localStorage.clockErrorS ?? 0); }"
# Moves the stored warnings into the past of both clocks, as if the page had been closed for that long.
AGE_WARNINGS = """(ageS) => {
  const keys = ["origin_time", "issued_time", "issuedTime", "alarmTime", "soundEndTime", "updateTime"];
  const shiftTime = (key, value) => (keys.includes(key) ? value - ageS : value);
  localStorage.warnings = JSON.stringify(JSON.parse(localStorage.warnings, shiftTime));
}"""


@pytest.mark.parametrize(
    ("lost_rows", "expected_text"), [((), "outside the network"), (((10, 0, 0),), "are not working")]
)
async def test_status_with_another_problem_also_says_that_the_sound_is_off(
    page, gateway, lost_rows, expected_text
):
    await set_up_page(page, gateway.url)
    gateway.coverage = Coverage(LATITUDE, LONGITUDE, 100, rows=((0, 0, 0),), lost_rows=lost_rows)
    await page.add_init_script(SUSPEND_SOUND)
    await page.reload()
    await expect(page.locator("#status")).to_contain_text(re.compile(f"{expected_text}.*sound is off", re.S))
    await page.get_by_role("button", name="Test the sound").click()
    await expect(page.locator("#status")).not_to_contain_text("sound is off")


@pytest.fixture
def enable_push(page, start_gateway, start_receiver, tmp_path, exit_stack):
    async def enable(*service_statuses):
        service = await start_receiver(*service_statuses)
        catalog, config = create_push_setup(tmp_path, service.url)
        await exit_stack.enter_async_context(catalog.serve_catalog())
        gateway = await start_gateway(push=replace(config, shard_indexes=()))
        await page.add_init_script(f"({USE_PUSH_MANAGER})({json.dumps(Device(service.url).subscription)})")
        await set_up_page(page, gateway.url)
        await page.get_by_role("button", name="Turn on notifications").click()
        await expect(page.locator("#push-state")).to_have_text("Notifications are on.")
        return gateway

    return enable


async def list_endpoint_numbers(gateway):
    return [item["endpoint"].rpartition("/")[2] for item in await read_subscriptions(gateway.config.push)]


async def test_page_follows_a_new_push_key(page, enable_push):
    gateway = await enable_push()
    await page.evaluate("localStorage.subscribedKey = 'the old key'")
    async with page.expect_response(lambda response: response.request.method == "PUT"):
        await page.reload()
    await expect(page.locator("#push-state")).to_have_text("Notifications are on.")
    assert await list_endpoint_numbers(gateway) == ["2"]


@pytest.mark.parametrize("status", [404, 410])
async def test_test_alarm_shows_that_a_subscription_is_gone(page, enable_push, monkeypatch, status):
    monkeypatch.setattr(alarm_tests, "DELAY_S", 0)
    gateway = await enable_push(201, status)
    await page.get_by_role("button", name="Send me a test alarm").click()
    await expect(page.locator("#push-state")).to_contain_text("Notifications have stopped")
    await page.get_by_role("button", name="Turn on notifications").click()
    await expect(page.locator("#push-state")).to_have_text("Notifications are on.")
    assert await list_endpoint_numbers(gateway) == ["2"]


async def test_subscription_that_is_gone_at_its_registration_is_replaced(page, enable_push):
    gateway = await enable_push(201, 410)
    for expected_text in ("are off", "could not be set up", "are on"):
        await page.locator("#toggle-push").click()
        await expect(page.locator("#push-state")).to_contain_text(expected_text)
    assert await list_endpoint_numbers(gateway) == ["3"]


async def test_failed_registration_names_its_cause(page, enable_push):
    await (await enable_push()).stop()
    await page.reload()
    await expect(page.locator("#push-state")).to_contain_text("were turned on, but cannot be checked")
    await save_place(page, "School", "37.8, -122.2")
    await expect(page.locator("#push-state")).to_contain_text("could not be set up. Check your connection")
    await page.evaluate("localStorage.isDenied = true")
    await page.reload()
    await expect(page.locator("#push-state")).to_contain_text("Allow them in your browser")


async def test_removing_the_last_place_ends_the_subscription(page, enable_push):
    gateway = await enable_push()
    await page.get_by_role("button", name="Remove: Your location").click()
    await expect(page.locator("#push-state")).to_have_text("Notifications are off.")
    assert await list_endpoint_numbers(gateway) == []


@pytest.mark.parametrize(("clock_error_s", "is_online"), [(1200, False), (86_400, False), (900, True)])
async def test_old_alarm_does_not_return_after_the_phones_clock_is_corrected(
    page, network, gateway, start_gateway, clock_error_s, is_online
):
    await page.add_init_script(SHIFT_CLOCK)
    await page.goto(f"{gateway.url}/settings.json")
    await page.evaluate("(value) => (localStorage.clockErrorS = value)", clock_error_s)
    await set_up_page(page, gateway.url)
    gateway.publish(network.issue_alert(magnitude=7.0))
    await expect(page.locator("#notice")).to_contain_text("Magnitude 7.0")
    await page.goto(f"{gateway.url}/settings.json")
    await page.evaluate(AGE_WARNINGS, 930)
    await page.evaluate("delete localStorage.clockErrorS")
    await gateway.stop()
    await start_gateway(port=gateway.config.port)
    if not is_online:
        await page.add_init_script(BREAK_NEW_CONNECTIONS)
    await page.goto(gateway.url)
    await expect(page.locator("#status-title")).to_contain_text("Connected" if is_online else "Connecting")
    assert await page.get_by_role("alertdialog").is_hidden()


async def test_each_place_keeps_its_countdown(page, network, gateway):
    await page.clock.install()
    await set_up_page(page, gateway.url)
    await save_place(page, "Home", PLACES["Home"])
    await save_place(page, "Home", "39.6, -122.2")
    await save_place(page, "School", "37.8, -122.2")
    gateway.publish(network.issue_alert(magnitude=8.5))
    await expect(page.locator("#alarm-shaking")).to_contain_text(re.compile(r"Home: [a-z ]+, in \d+ s"))
    await page.clock.fast_forward(25_000)
    await expect(page.locator("#countdown-label")).to_have_text("seconds until shaking (Home)")
    assert await page.locator("#alarm-advice").is_hidden()
    await page.clock.fast_forward(60_000)
    await expect(page.locator("#countdown-label")).to_contain_text("should have started by now")


async def test_cancellation_soon_after_a_real_alarm_is_scrolled_into_view(page, network, gateway):
    await set_up_page(page, gateway.url)
    gateway.publish(network.issue_alert("real", age_s=15, magnitude=7.0))
    await page.get_by_role("button", name="Dismiss").click()
    await page.locator("#advice summary").click()
    gateway.publish(network.issue_alert("false", magnitude=7.1))
    await expect(page.get_by_role("alertdialog")).to_contain_text("Magnitude 7.1")
    gateway.publish(network.issue_alert("false", status="cancelled"))
    await expect(page.locator("#notice").get_by_text("Warning cancelled")).to_be_in_viewport(ratio=1)


async def test_card_has_the_alarms_level_and_stays_above_a_weak_quake(page, network, gateway):
    await set_up_page(page, gateway.url)
    area = build_zone(LATITUDE, LONGITUDE, np.full(len(ZONE_DISTANCES_KM), 8.0))
    gateway.publish(network.issue_alert("strong", age_s=10, magnitude=5.0, alarm_area=area))
    await expect(page.locator("#alarm-shaking")).to_contain_text("here: very strong")
    await page.get_by_role("button", name="Dismiss").click()
    gateway.publish(network.issue_alert("weak", magnitude=4.5))
    expected_texts = ["here: very strong. Magnitude 5.0", "Magnitude 4.5"]
    await expect(page.locator("#notice article")).to_contain_text(expected_texts)
