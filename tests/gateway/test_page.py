"""The resident's page in Chromium, at the size of a phone."""

# ruff: noqa: F811

import asyncio
import itertools
import json
import re
import shutil
import time

import aiohttp
import msgspec
import numpy as np
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer
from msgspec.structs import replace
from playwright.async_api import expect

from quakemesh.gateway.api import HEARTBEAT_INTERVAL_S, Coverage
from quakemesh.gateway.config import PageConfig
from quakemesh.gateway.frames import build_phone_record, build_shaking_profile
from quakemesh.gateway.notices import build_explanation_notice
from quakemesh.gateway.push.notifications import build_explanation_notification
from quakemesh.gateway.texts import load_locales
from quakemesh.mesh.effects import Delivery
from quakemesh.seismology.alarm_area import ZONE_DISTANCES_KM, build_zone
from quakemesh.seismology.ground_motion import predict_shaking
from support.browser import open_page
from support.gateway.https_proxy import NGINX, run_https_proxy
from support.gateway.network import build_state
from support.gateway.push_devices import (
    Device,
    build_push_notification,
    create_push_setup,
    read_subscriptions,
)
from support.gateway.resident_page import (
    ALARM_OUTPUTS,
    DELIVER_PUSH,
    HOME,
    LIST_NOTIFICATIONS,
    LIST_OVERFLOWS,
    RECORD_OUTPUTS,
    USE_SUBSCRIPTION,
    page,  # noqa: F401
    set_up_page,
    take_outputs,
)
from support.ports import find_free_port
from support.waiting import TIMEOUT_S, wait_until

SUSPEND_SOUND = (
    "window.AudioContext = class extends AudioContext { constructor() { super(); this.suspend(); } };"
)
BREAK_NEW_CONNECTIONS = "window.EventSource = class extends EventTarget { close() {} };"
RETURN_ON_DEAD_LINK = f"""async () => {{
  {BREAK_NEW_CONNECTIONS}
  const lockTypes = [];
  Object.defineProperty(WakeLockSentinel.prototype, "released", {{ value: true }});
  navigator.wakeLock.request = async (type) => void lockTypes.push(type);
  document.dispatchEvent(new Event("visibilitychange"));
  return [document.getElementById("status").dataset.state, lockTypes];
}}"""
CHANGE_SUBSCRIPTION = """
new Promise((waitUntil) => dispatchEvent(Object.assign(new Event("pushsubscriptionchange"), { waitUntil })))
"""
DELAY_REQUESTS = """async () => {
  const response = await fetch("settings.json");
  self.fetch = async (_, { signal }) => {
    await new Promise((resolve) => setTimeout(resolve, 1300));
    signal.throwIfAborted();
    return response;
  };
}"""
STEP_CLOCK = "(stepS) => { const { now } = Date; Date.now = () => now() + 1000 * stepS; }"
RECORD_SOURCE = """
window.EventSource = class extends EventSource { constructor(url) { super(url); window.source = this; } };
"""
REPEAT_HEARTBEAT = """
source.dispatchEvent(new MessageEvent("status", { data: JSON.stringify({ time: 0, can_warn: true }) }))
"""
COUNT_SIRENS = """
window.sirenCount = 0;
const { start, stop } = OscillatorNode.prototype;
OscillatorNode.prototype.start = function () { sirenCount += 1; start.call(this); };
OscillatorNode.prototype.stop = function (time = 0) { sirenCount -= !time; stop.call(this, time); };
"""
CAN_FETCH = "(url) => fetch(url).then(() => true, () => false)"
HOLD_REGISTRATIONS = """() => {
  const send = fetch;
  window.fetch = async (url, options) => {
    if (options?.method === "PUT") await new Promise((resolve) => (window.releaseRegistration = resolve));
    return send(url, options);
  };
}"""
STALL_OWN_GATEWAY = """(stepS) => {
  const [{ now }, { fetch }] = [Date, self];
  Date.now = () => now() + 1000 * stepS;
  AbortSignal.timeout = () => new AbortController().signal;
  self.fetch = (url, options) =>
    new URL(url, location).origin === location.origin ? new Promise(() => {}) : fetch(url, options);
}"""
FREEZE_PAGE = """() => {
  const { setTimeout } = window;
  window.setTimeout = () => 0;
  document.dispatchEvent(new Event("freeze"));
  window.resumePage = () => {
    window.setTimeout = setTimeout;
    document.dispatchEvent(new Event("resume"));
  };
}"""
COUNT_CARDS = """
window.cardCount = 0;
const createElement = document.createElement.bind(document);
document.createElement = (name) => ((cardCount += name === "article"), createElement(name));
"""
STORE_RECORD = """async ([key, value]) =>
  (await caches.open("resident")).put(key, new Response(JSON.stringify(value)))"""
CLICK_NOTIFICATION = """() => new Promise((resolve) => {
  WindowClient.prototype.focus = async () => resolve("focus");
  clients.openWindow = async () => resolve("open");
  const fields = { notification: { close() {} }, waitUntil() {} };
  dispatchEvent(Object.assign(new Event("notificationclick"), fields));
})"""


async def test_notice_becomes_one_alarm_and_then_a_cancellation(page, network, gateway):
    await set_up_page(page, gateway.url)
    alarm = page.get_by_role("alertdialog")
    gateway.publish(network.issue_alert(magnitude=4.5))
    await expect(page.locator("#notice")).to_contain_text(
        "Expected shaking here: weak. Magnitude 4.5, 57 km away."
    )
    assert await take_outputs(page) == []

    gateway.publish(network.issue_alert(magnitude=7.0))
    await expect(alarm).to_contain_text("Drop, cover, hold on")
    assert await take_outputs(page) == ALARM_OUTPUTS

    gateway.publish(network.issue_alert("a", status="merged", merged_into="b"))
    gateway.publish(network.issue_alert("b", age_s=10, magnitude=7.5, linked_event_ids=("a",)))
    await expect(alarm).to_contain_text("Magnitude 7.5")
    await page.get_by_role("button", name="Dismiss").click()
    await expect(alarm).to_be_hidden()
    gateway.publish(network.issue_alert("b", status="cancelled"))
    await expect(alarm).to_contain_text("Warning cancelled")
    assert await take_outputs(page) == []


@pytest.mark.parametrize("clock_error_s", [-3600, 3600])
async def test_countdown_ignores_the_clock_of_the_phone(page, network, gateway, clock_error_s):
    await page.clock.install(time=time.time() + clock_error_s)
    await set_up_page(page, gateway.url)
    assert await page.evaluate("Date.now() / 1000") == pytest.approx(time.time() + clock_error_s, abs=100)
    gateway.publish(delivery := network.issue_alert(magnitude=7.0))
    arrival_time = predict_shaking(delivery.certificate.alert.solution, **HOME).s_arrival_time
    await expect(page.get_by_role("timer")).to_contain_text("seconds until shaking")
    countdown_s = int(await page.locator("#countdown").inner_text())
    assert (
        arrival_time - time.time() - 1.2
        <= countdown_s
        <= arrival_time - delivery.certificate.alert.issued_time + 1
    )


async def test_expired_alert_and_reload_do_not_sound(page, network, gateway):
    await set_up_page(page, gateway.url)
    gateway.publish(network.issue_alert("old", age_s=100, magnitude=7.1))
    await expect(page.locator("#notice")).to_contain_text("Magnitude 7.1")
    await expect(page.get_by_role("alertdialog")).to_be_hidden()
    gateway.publish(network.issue_alert("new", magnitude=7.2))
    await expect(page.get_by_role("alertdialog")).to_be_visible()
    await page.reload()
    await expect(page.get_by_role("alertdialog")).to_contain_text("Magnitude 7.2")
    gateway.publish(network.issue_alert("new", magnitude=7.3))
    await expect(page.get_by_role("alertdialog")).to_contain_text("Magnitude 7.3")
    assert await take_outputs(page) == []


async def test_tap_starts_the_sound_of_a_silent_alarm(page, network, gateway):
    await page.add_init_script(SUSPEND_SOUND)
    await page.goto(gateway.url)
    await expect(page.locator("#status")).to_contain_text("the sound is off")
    gateway.publish(network.issue_alert())
    await expect(page.get_by_role("alertdialog")).to_be_visible()
    assert await take_outputs(page) == ["vibration"]
    await page.get_by_text("Tap for sound").click()
    await expect(page.get_by_text("Tap for sound")).to_be_hidden()
    await wait_until(lambda: page.evaluate("outputs.includes('sound')"))


@pytest.mark.parametrize(("width", "height"), [(568, 320), (320, 480)])
async def test_whole_alarm_fits_a_small_screen(page, network, gateway, width, height):
    await page.set_viewport_size({"width": width, "height": height})
    await set_up_page(page, gateway.url)
    await page.get_by_label("Language").select_option("Español")
    gateway.publish(network.issue_alert(magnitude=7.0, drill=True))
    for selector in ("#alarm-title", "#alarm-action", "#alarm-timer", "#alarm-shaking", "#dismiss"):
        await expect(page.locator(selector)).to_be_in_viewport(ratio=1)
    await page.reload()
    for selector in ("#alarm-sound", "#alarm-action", "#countdown", "#dismiss"):
        await expect(page.locator(selector)).to_be_in_viewport(ratio=1)


async def test_status_is_ready_only_while_a_warning_can_arrive(page, gateway):
    status = page.locator("#status")
    await page.route("**/settings.json", lambda route: route.abort())
    await page.goto(gateway.url)
    await expect(status).to_contain_text("This page cannot warn you yet")
    await page.unroute("**/settings.json")
    await page.get_by_text("Enter coordinates").click()
    await page.get_by_label("Latitude").fill("37.8")
    for longitude, selector, text in [
        ("122.12 N", "#location-error", "The longitude was not understood"),
        ("122.12", "#status", "Your location is outside the network"),
        ("122.12 W", "#status", "Ready to warn you"),
    ]:
        await page.get_by_label("Longitude").fill(longitude)
        await page.get_by_role("button", name="Save location").click()
        await expect(page.locator(selector)).to_contain_text(text)
    await expect(status).to_be_in_viewport(ratio=1)
    gateway.is_shadow_mode = True
    await expect(status).to_contain_text("Trial operation")
    gateway.is_shadow_mode = False
    await expect(status).to_contain_text("Ready to warn you")
    assert await page.evaluate(RETURN_ON_DEAD_LINK) == ["connecting", ["screen"]]


async def test_status_is_ready_only_near_working_sensors(page, start_gateway):
    backup = await start_gateway()
    primary = await start_gateway(page=PageConfig(backup_urls=(backup.url,)))
    await set_up_page(page, primary.url)
    primary.coverage = Coverage(38.3, -122.2, 100, rows=((0, 1, 5),), lost_rows=((0, -5, 0),))
    await asyncio.sleep(0.5)
    await expect(page.locator("#status")).to_contain_text("Ready to warn you")
    backup.coverage = primary.coverage
    await expect(page.locator("#status")).to_contain_text("The sensors near you are not working")


async def test_ready_status_ends_within_15_s_of_a_hung_gateway(page, gateway):
    await page.clock.install()
    await page.add_init_script(RECORD_SOURCE)
    await set_up_page(page, gateway.url)
    await page.clock.pause_at(time.time() + 0.5)
    await page.evaluate(f"() => {{ source.close(); {BREAK_NEW_CONNECTIONS} }}")
    await page.evaluate(REPEAT_HEARTBEAT)
    await page.clock.run_for(round(1000 * HEARTBEAT_INTERVAL_S) + 2000)
    assert "Ready to warn you" in await page.locator("#status").inner_text()
    await page.evaluate(REPEAT_HEARTBEAT)
    await page.clock.run_for(15_000)
    assert "Not connected" in await page.locator("#status").inner_text()


async def test_sleep_of_the_device_ends_the_ready_status(page, gateway):
    await page.clock.install()
    await set_up_page(page, gateway.url)
    await page.evaluate(f"() => {{ {BREAK_NEW_CONNECTIONS} }}")
    hour_counts = itertools.count(1)

    async def is_disconnected_after_sleep():
        await page.clock.set_system_time(time.time() + 3600 * next(hour_counts))
        await page.clock.run_for(1000)
        return "Not connected" in await page.locator("#status").inner_text()

    await wait_until(is_disconnected_after_sleep)
    assert next(hour_counts) <= 3  # A heartbeat can arrive during the first attempt.


async def test_measured_shaking_is_mapped_and_downloaded_from_the_catalog_once(page, network, start_gateway):
    async def get_map(request):
        paths.append(request.path)
        areas = [{"south": 38.3 - 0.05 * row, "west": -122.25, "intensity": 4.8 + row} for row in range(3)]
        return web.json_response({"area_degrees": 0.05, "areas": areas})

    paths = []
    async with RawTestServer(get_map) as catalog:
        gateway = await start_gateway(catalog_url=str(catalog.make_url("/")))
        gateway.publish(network.issue_alert(age_s=300))
        await set_up_page(page, gateway.url)
        for _ in range(2):
            await page.reload()
            await page.get_by_text("Measured shaking").click()
            await expect(page.locator("#notice")).to_contain_text("In your area (outlined): moderate.")
        await expect(page.locator("#notice svg text")).to_have_text(["5", "6", "7"])
        assert (await page.request.get(f"{gateway.url}/v1/events/unknown/shaking")).status == 404
    assert paths == ["/v1/events/a/shaking"]


@pytest.mark.parametrize(
    ("status", "is_expected", "expected_text"),
    [(200, True, "have arrived yet"), (200, False, "There is no map"), (500, True, "could not be loaded")],
)
async def test_empty_map_promises_only_measurements_that_can_arrive(
    page, network, start_gateway, status, is_expected, expected_text
):
    async def get_map(_request):
        return web.json_response({"areas": [], "is_expected": is_expected}, status=status)

    async with RawTestServer(get_map) as catalog:
        gateway = await start_gateway(catalog_url=str(catalog.make_url("/")))
        gateway.publish(network.issue_alert(age_s=300))
        await page.goto(gateway.url)
        await page.get_by_text("Measured shaking").click()
        await expect(page.locator("#notice")).to_contain_text(expected_text)


async def test_gateway_without_a_catalog_offers_no_map(page, network, gateway):
    gateway.publish(network.issue_alert(age_s=300))
    await page.goto(gateway.url)
    await expect(page.locator("#notice")).to_contain_text("Earthquake detected")
    assert await page.get_by_text("Measured shaking").count() == 0


async def test_false_alarm_after_a_quake_is_explained_on_the_gray_screen_and_at_the_top(
    page, network, gateway
):
    gateway.publish(network.issue_alert("real", age_s=600))
    await set_up_page(page, gateway.url)
    gateway.publish(network.issue_alert("false", magnitude=7.0))
    await expect(page.get_by_role("alertdialog")).to_be_visible()
    gateway.publish(network.issue_alert("false", status="cancelled"))
    gateway.publish(network.explain_alert("false", en="It was thunder."))
    await expect(page.get_by_role("alertdialog").get_by_text("It was thunder.")).to_be_in_viewport(ratio=1)
    await page.get_by_role("button", name="Dismiss").click()
    await page.evaluate("scrollTo(0, 0)")
    for text in ("It was thunder.", "Earthquake detected"):
        await expect(page.locator("#notice").get_by_text(text)).to_be_in_viewport(ratio=1)


async def test_alarm_stops_announcing_shaking_that_is_past(page, network, gateway):
    await set_up_page(page, gateway.url)
    gateway.publish(network.issue_alert(magnitude=7.0, origin_time=time.time() - 60))
    await expect(page.get_by_role("timer")).to_contain_text("can start at any moment")
    await gateway.stop()
    await page.evaluate(STEP_CLOCK, 21)
    await expect(page.get_by_role("timer")).to_contain_text("should have started by now")


async def test_tabs_share_one_siren_the_dismissal_and_the_location(page, network, gateway):
    async def count_sirens():
        return sum([await tab.evaluate("sirenCount") for tab in context.pages])

    async def has_sirens(expected_count):
        await asyncio.sleep(0.2)
        return await count_sirens() == expected_count

    context = await page.context.browser.new_context(geolocation=HOME, permissions=["geolocation"])
    await context.add_init_script(COUNT_SIRENS)
    for _ in range(3):
        await (await context.new_page()).goto(gateway.url)
        await context.pages[-1].get_by_text("Sound", exact=True).click()
    await context.pages[0].get_by_role("button", name="Use my location").click()
    for tab in context.pages:
        await expect(tab.locator("#status")).to_contain_text("Ready to warn you")
    gateway.publish(network.issue_alert(magnitude=7.0, origin_time=time.time() + 300))
    for tab in context.pages:
        await expect(tab.get_by_role("timer")).to_contain_text("seconds until shaking")
    await wait_until(lambda: has_sirens(1))
    await next(iter([tab for tab in context.pages if await tab.evaluate("sirenCount")])).close()
    await wait_until(lambda: has_sirens(1))
    await context.pages[0].get_by_role("button", name="Dismiss").click()
    await expect(context.pages[1].get_by_role("alertdialog")).to_be_hidden()
    assert await count_sirens() == 0


@pytest.mark.parametrize("language", load_locales())
async def test_enlarged_text_fits_the_width_of_a_small_phone(page, network, gateway, language):
    await page.set_viewport_size({"width": 320, "height": 568})
    gateway.publish(network.issue_alert("old", age_s=300))
    await set_up_page(page, gateway.url)
    await page.get_by_text("Enter coordinates").click()
    await page.locator("#language").select_option(language)
    await page.evaluate("document.documentElement.style.fontSize = '150%'")
    assert await page.evaluate(LIST_OVERFLOWS) == []
    for fields, kind in [
        ({"drill": True}, "drill"),
        ({"drill": True, "status": "cancelled"}, "cancelled"),
        ({"event_id": "b"}, "quake"),
    ]:
        gateway.publish(network.issue_alert(magnitude=7.0, **fields))
        await expect(page.locator("#alarm")).to_have_attribute("data-kind", kind)
        assert await page.evaluate(LIST_OVERFLOWS) == []
        for selector in ("#alarm-title", "#alarm-action", "#dismiss"):
            await expect(page.locator(selector)).to_be_in_viewport(ratio=1)


async def test_late_opener_sees_a_false_alarm_explained_and_not_under_the_next_quake(page, network, gateway):
    network.clock_offset_s = -7200
    gateway.publish(network.issue_alert("false", status="cancelled"))
    gateway.publish(network.explain_alert("false", age_s=7000, en="It was thunder."))
    network.clock_offset_s = 0
    await page.goto(gateway.url)
    explained = re.compile("Warning cancelled.*It was thunder.")
    await expect(page.locator("#notice")).to_contain_text(explained)
    await expect(page.get_by_role("alertdialog")).to_be_hidden()
    gateway.publish(network.issue_alert("real"))
    await expect(page.locator("#history")).to_contain_text(explained)
    await expect(page.locator("#notice")).to_contain_text("Earthquake detected")
    await expect(page.locator("#notice")).not_to_contain_text("thunder")


async def test_drill_is_labelled_and_never_hides_a_quake(page, network, gateway):
    await page.goto(gateway.url)
    alarm = page.get_by_role("alertdialog")
    gateway.publish(network.issue_alert("drill", drill=True))
    await expect(alarm).to_have_accessible_name("Drill: not a real earthquake")
    gateway.publish(network.issue_alert("quake"))
    await expect(alarm).to_have_accessible_name("Earthquake")
    gateway.publish(network.issue_alert("drill", drill=True, status="cancelled"))
    await expect(page.locator("#history")).to_contain_text("Drill cancelled")
    await expect(alarm).to_have_accessible_description(re.compile("Drop, cover, hold on.*at the epicenter"))
    await page.get_by_role("button", name="Dismiss").click()
    assert await alarm.is_hidden()


async def test_cancelled_quake_is_not_announced_as_a_cancelled_drill(page, network, gateway):
    await set_up_page(page, gateway.url)
    drill = {"event_id": "drill", "drill": True, "magnitude": 7.0}
    gateway.publish(network.issue_alert(**drill))
    await expect(page.locator("#alarm-title")).to_contain_text("Drill")
    gateway.publish(network.issue_alert(magnitude=7.0))
    await expect(page.locator("#alarm-title")).to_have_text("Earthquake")
    gateway.publish(network.issue_alert(**drill, status="cancelled"))
    gateway.publish(network.issue_alert(magnitude=7.0, status="cancelled"))
    await expect(page.locator("#alarm-title")).to_have_text("Warning cancelled")


async def test_backup_gateway_covers_an_outage_without_a_second_alarm(page, network, start_gateway):
    backup = await start_gateway()
    primary = await start_gateway(page=PageConfig(backup_urls=(backup.url,)))
    urls = []
    page.on("request", lambda request: urls.append(request.url))
    await set_up_page(page, primary.url)
    await page.evaluate("navigator.serviceWorker.ready")
    primary.publish(first := network.issue_alert("a", magnitude=7.0))
    await expect(page.get_by_role("alertdialog")).to_contain_text("Magnitude 7.0")
    await primary.stop()
    backup.publish(
        network.issue_alert("b", magnitude=7.2, origin_time=first.certificate.alert.solution.origin_time + 1)
    )
    await expect(page.get_by_role("alertdialog")).to_contain_text("Magnitude 7.2")
    assert await take_outputs(page) == ALARM_OUTPUTS
    assert {url.partition("area=")[2] for url in urls} == {"", "38.3,-122.2", "38.3,-122.2&backup=true"}

    backup.can_warn = False
    await page.get_by_role("button", name="Dismiss").click()
    await page.reload()
    await expect(page.locator("#status")).to_contain_text("The network cannot warn now")
    await backup.stop()
    await expect(page.locator("#status")).to_contain_text("Not connected")
    await primary.start()
    await page.get_by_role("button", name="Test the sound").click()
    await expect(page.locator("#status")).to_contain_text("Ready to warn you")


async def test_page_holds_one_backup_and_moves_to_another_when_it_fails(page, network, start_gateway):
    backups = {gateway.url: gateway for gateway in [await start_gateway(), await start_gateway()]}
    primary = await start_gateway(page=PageConfig(backup_urls=tuple(backups)))
    urls = []
    page.on("request", lambda request: urls.append(request.url))
    await set_up_page(page, primary.url)
    (held_url,) = {url.partition("/v1/")[0] for url in urls if "backup=true" in url}
    await primary.stop()
    await backups.pop(held_url).stop()
    backups.popitem()[1].publish(network.issue_alert(magnitude=7.0))
    await expect(page.get_by_role("alertdialog")).to_contain_text("Magnitude 7.0")


async def test_page_leaves_a_backup_that_cannot_warn(page, network, start_gateway):
    backups = {gateway.url: gateway for gateway in [await start_gateway(), await start_gateway()]}
    primary = await start_gateway(page=PageConfig(backup_urls=tuple(backups)))
    urls = []
    page.on("request", lambda request: urls.append(request.url))
    await set_up_page(page, primary.url)
    held_url = [url for url in urls if "backup=true" in url][-1].partition("/v1/")[0]
    await primary.stop()
    backups.pop(held_url).can_warn = False
    other_url, other = backups.popitem()
    await wait_until(lambda: any(url.startswith(f"{other_url}/v1/") for url in urls))
    other.publish(network.issue_alert(magnitude=7.0))
    await expect(page.get_by_role("alertdialog")).to_contain_text("Magnitude 7.0")


async def test_page_keeps_its_backup_while_no_other_can_warn(page, start_gateway):
    backups = [await start_gateway(), await start_gateway()]
    primary = await start_gateway(page=PageConfig(backup_urls=tuple(backup.url for backup in backups)))
    await set_up_page(page, primary.url)
    await asyncio.sleep(1)
    urls = []
    page.on("request", lambda request: urls.append(request.url))
    for backup in backups:
        backup.can_warn = False
    await wait_until(lambda: any(not url.startswith(primary.url) for url in urls))
    await asyncio.sleep(1)
    assert not any("backup=true" in url for url in urls)


async def test_quake_just_after_a_cancelled_alert_sounds(page, network, gateway):
    await set_up_page(page, gateway.url)
    gateway.publish(false_alert := network.issue_alert("a", magnitude=7.0))
    await expect(page.get_by_role("alertdialog")).to_be_visible()
    gateway.publish(network.issue_alert("duplicate", status="merged", merged_into="a"))
    gateway.publish(network.issue_alert("a", status="cancelled"))
    await expect(page.get_by_role("alertdialog")).to_have_accessible_name("Warning cancelled")
    origin_time = false_alert.certificate.alert.solution.origin_time + 2
    gateway.publish(network.issue_alert("b", magnitude=7.0, origin_time=origin_time))
    await expect(page.get_by_role("alertdialog")).to_have_accessible_name("Earthquake")
    assert await take_outputs(page) == 2 * ALARM_OUTPUTS


async def test_cancellation_on_one_side_of_a_partition_does_not_sound_the_other_id(
    page, network, start_gateway
):
    backup = await start_gateway()
    primary = await start_gateway(page=PageConfig(backup_urls=(backup.url,)))
    await set_up_page(page, primary.url)
    fields = {"magnitude": 7.0, "age_s": -TIMEOUT_S}
    east, west = network.issue_alert("east", **fields), network.issue_alert("west", **fields)
    primary.publish(east)
    await page.get_by_role("button", name="Dismiss").click()
    backup.publish(west)
    await wait_until(lambda: page.evaluate("localStorage.warnings.includes('west')"))
    primary.publish(network.issue_alert("east", status="cancelled", **fields))
    await wait_until(lambda: page.evaluate("localStorage.warnings.includes('cancelled')"))
    await asyncio.sleep(0.5)
    assert await take_outputs(page) == ALARM_OUTPUTS


async def test_separate_quake_at_the_same_place_sounds_and_is_not_cancelled(page, network, gateway):
    await set_up_page(page, gateway.url)
    gateway.publish(network.issue_alert("a", magnitude=6.5))
    await page.get_by_role("button", name="Dismiss").click()
    gateway.publish(network.issue_alert("b", magnitude=7.0))
    gateway.publish(network.issue_alert("a", status="cancelled"))
    await expect(page.locator("#notice")).to_contain_text("Warning cancelled")
    await expect(page.get_by_role("alertdialog")).to_contain_text("Magnitude 7.0")
    assert await take_outputs(page) == 2 * ALARM_OUTPUTS


async def test_double_tap_dismisses_only_one_of_two_approaching_quakes(page, network, gateway):
    await set_up_page(page, gateway.url)
    for event_id, magnitude, delay_s in [("a", 7.0, 100), ("b", 7.2, 120)]:
        gateway.publish(network.issue_alert(event_id, magnitude=magnitude, origin_time=time.time() + delay_s))
    await expect(page.locator("#history")).to_contain_text("Magnitude 7.0")
    await page.get_by_role("button", name="Dismiss").dblclick()
    await expect(page.get_by_role("alertdialog")).to_contain_text("Magnitude 7.2")


async def test_live_alert_sounds_after_a_forward_step_of_the_clock(page, network, gateway):
    await set_up_page(page, gateway.url)
    await page.evaluate(STEP_CLOCK, 32)
    gateway.publish(network.issue_alert(magnitude=7.0))
    await expect(page.get_by_role("alertdialog")).to_be_visible()


async def test_finished_alarm_does_not_return_with_a_slow_gateway_clock(page, network, gateway):
    await set_up_page(page, gateway.url)
    gateway.publish(network.issue_alert(magnitude=7.0))
    await expect(page.get_by_role("alertdialog")).to_be_visible()
    await gateway.stop()
    await page.evaluate(STEP_CLOCK, 600)
    await expect(page.get_by_role("alertdialog")).to_be_hidden()
    gateway.clock_offset_s, gateway.can_warn = -600, False
    await gateway.start()
    gateway.publish(network.issue_alert(age_s=40, magnitude=7.1))
    await expect(page.locator("#status")).to_contain_text("cannot warn now")
    await expect(page.locator("body")).to_contain_text("Magnitude 7.1")
    assert await page.get_by_role("alertdialog").is_hidden()
    assert await take_outputs(page) == ALARM_OUTPUTS


async def test_alarm_ends_during_a_sleep_without_a_connection(page, network, gateway):
    await set_up_page(page, gateway.url)
    gateway.publish(network.issue_alert(magnitude=7.0))
    await expect(page.get_by_role("alertdialog")).to_be_visible()
    await gateway.stop()
    await page.evaluate(STEP_CLOCK, 600)
    await expect(page.get_by_role("alertdialog")).to_be_hidden()


async def test_page_reloads_from_its_cache_while_response_bodies_stall(page, gateway):
    async def forward_request(request):
        async with aiohttp.request("GET", gateway.url + request.path_qs) as upstream:
            response = web.StreamResponse(headers={"Content-Type": upstream.content_type})
            await response.prepare(request)
            async for chunk in upstream.content.iter_any():
                await response.write(chunk)
        if request.path.endswith(".js") and request.path != "/service-worker.js":
            await is_responsive.wait()
        return response

    is_responsive = asyncio.Event()
    is_responsive.set()
    async with RawTestServer(forward_request) as proxy:
        await set_up_page(page, str(proxy.make_url("/")))
        await page.evaluate("navigator.serviceWorker.ready")
        is_responsive.clear()
        await page.goto("about:blank")
        await page.goto(str(proxy.make_url("/")))
        await expect(page.locator("#status")).to_contain_text("Connected")
        is_responsive.set()
        await page.close()


async def test_explanation_is_shown_silently_as_text_in_the_chosen_language(page, network, gateway):
    await set_up_page(page, gateway.url)
    section = page.locator("#notice")
    gateway.publish(network.issue_alert(age_s=100))
    gateway.publish(network.explain_alert(age_s=1, en="It was <b>thunder</b>.", es="Fue un trueno."))
    await expect(section).to_contain_text("It was <b>thunder</b>.")
    await page.get_by_label("Language").select_option("Español")
    await expect(section).to_contain_text("Fue un trueno.")
    gateway.publish(network.explain_alert(en="It was a blast."))
    await expect(section.locator("[lang=en]")).to_have_text("It was a blast.")
    assert await take_outputs(page) == []


async def test_typed_location_and_language_are_remembered_and_the_page_is_installable(page, network, gateway):
    await page.goto(gateway.url)
    await page.get_by_label("Language").select_option("Español")
    await page.get_by_text("Escribir coordenadas").click()
    await page.get_by_label("Latitud").fill("37.9")
    await page.get_by_label("Longitud").fill("-122.2")
    await page.get_by_role("button", name="Guardar ubicación").click()
    await page.reload()
    gateway.publish(network.issue_alert())
    await expect(page.get_by_role("alertdialog")).to_contain_text("Magnitud 6.0, a 11 km.")
    session = await page.context.new_cdp_session(page)
    errors = (await session.send("Page.getInstallabilityErrors"))["installabilityErrors"]
    assert {error["errorId"] for error in errors} <= {"in-incognito"}


async def test_push_message_from_two_gateways_sounds_once(
    page, network, start_gateway, start_receiver, tmp_path, capfd, exit_stack
):
    """A test browser has no push service, so the subscription is a local one and DevTools delivers."""
    service = await start_receiver()
    catalog, config = create_push_setup(tmp_path, service.url)
    await exit_stack.enter_async_context(catalog.serve_catalog())
    gateway = await start_gateway(push=replace(config, refresh_interval_s=0.1))
    device = Device(service.url)
    await page.add_init_script(f"({USE_SUBSCRIPTION})({json.dumps(device.subscription)})")
    await set_up_page(page, gateway.url)
    await page.get_by_role("button", name="Turn on notifications").click()
    await wait_until(lambda: "has 1 subscriptions" in capfd.readouterr().err)
    async with page.expect_response("**/v1/push"):
        await page.reload()
    assert [device.receive_request(request)["type"] for request in service.requests] == ["confirmation"]
    service.requests.clear()
    gateway.publish(network.issue_alert(magnitude=7.0))
    await service.wait_for_requests(1)
    gateway.publish(network.issue_alert(status="cancelled"))
    await service.wait_for_requests(2)
    gateway.publish(network.explain_alert(en="It was thunder."))
    alarm, cancellation, explanation = (
        device.receive_request(request) for request in await service.wait_for_requests(3)
    )
    alarm["expiry_time"] += 3600  # The deliveries below can be slow.

    session = await page.context.new_cdp_session(page)
    registrations = []
    session.on(
        "ServiceWorker.workerRegistrationUpdated", lambda event: registrations.extend(event["registrations"])
    )
    await session.send("ServiceWorker.enable")
    await wait_until(lambda: registrations)
    target = {"origin": gateway.url, "registrationId": registrations[0]["registrationId"]}
    (worker,) = page.context.service_workers
    for message, expected in [
        (alarm, [["Earthquake", False]]),
        (alarm, [["Earthquake", True]]),
        (cancellation, [cancelled := ["Warning cancelled", True]]),
        (explanation, [explained := ["About an earlier warning", True], cancelled]),
        (alarm | {"event_id": "b"}, [explained, sounding := ["Earthquake", False], cancelled]),
        (alarm | {"event_id": "c"}, [explained, sounding, sounding, cancelled]),
        (
            alarm | {"event_id": "d", "expiry_time": time.time() - 600},
            [explained, ["Earlier warning", True], sounding, sounding, cancelled],
        ),
    ]:
        await session.send("ServiceWorker.deliverPushMessage", target | {"data": json.dumps(message)})
        async with asyncio.timeout(TIMEOUT_S):
            while sorted(await worker.evaluate(LIST_NOTIFICATIONS)) != expected:
                await asyncio.sleep(0.05)

    await page.get_by_role("button", name="Dismiss").click()
    await page.get_by_role("button", name="Turn off notifications").click()
    await expect(page.get_by_text("Notifications are off.")).to_be_visible()
    assert await read_subscriptions(config) == []

    await page.get_by_role("button", name="Turn on notifications").click()
    await expect(page.get_by_text("Notifications are on.")).to_be_visible()
    await worker.evaluate(USE_SUBSCRIPTION, renewed := Device(f"{service.url}/renewed", 38.3).subscription)
    await worker.evaluate(CHANGE_SUBSCRIPTION)
    assert renewed in await read_subscriptions(config)


async def open_service_worker(page, url):
    await set_up_page(page, url)
    await page.evaluate("navigator.serviceWorker.ready")
    return (await wait_until(lambda: page.context.service_workers))[0]


async def deliver_push(worker, notification):
    """Return the tag, body and silence of each shown notification."""
    return await worker.evaluate(DELIVER_PUSH, notification.payloads["en"].decode())


def remove_new_fields(record):
    """Return a compact record as the releases of protocol 1 sent it."""
    return {
        key: record[key] for key in record.keys() - {"alarm_area", "linked_ids", "issued_time", "lifetime_s"}
    }


async def test_stored_warnings_of_protocol_1_are_listed_and_do_not_sound_again(page, network, gateway):
    def build_record(delivery):
        alert = delivery.certificate.alert
        record = build_phone_record(alert, build_state(delivery)) | {"profile": build_shaking_profile(alert)}
        return remove_new_fields(record)

    live, old = network.issue_alert(magnitude=7.0), network.issue_alert("old", age_s=9000, magnitude=6.5)
    alarm_fields = {"alarmTime": time.time(), "soundEndTime": 0, "isDismissed": True}
    stored = [{"alerts": [build_record(live)]} | alarm_fields, {"alerts": [build_record(old)]}]
    await page.add_init_script(f"localStorage.warnings = {json.dumps(json.dumps(stored))}")
    await set_up_page(page, gateway.url)
    gateway.publish(network.issue_alert(magnitude=7.1))
    await expect(page.locator("#notice")).to_contain_text("Magnitude 7.1")
    await expect(page.locator("#history")).to_contain_text("Magnitude 6.5")
    assert await take_outputs(page) == []


async def test_signed_area_alone_decides_whether_the_page_sounds(page, network, gateway):
    def publish_area(event_id, magnitude, intensity):
        delivery = network.issue_alert(event_id, magnitude=magnitude)
        area = build_zone(*HOME.values(), np.where(ZONE_DISTANCES_KM <= 6, intensity, 1))
        certificate = replace(
            delivery.certificate, alert=replace(delivery.certificate.alert, alarm_area=area)
        )
        gateway.publish(Delivery(certificate, event_id, delivery.deadline))

    await set_up_page(page, gateway.url)
    publish_area("unsupported", 7.5, 3.9)
    await expect(page.locator("#notice")).to_contain_text("Magnitude 7.5")
    assert await take_outputs(page) == []
    publish_area("observed", 2.5, 7)
    await expect(page.get_by_role("alertdialog")).to_contain_text("Expected shaking here: strong.")
    assert await take_outputs(page) == ALARM_OUTPUTS


async def test_stronger_shaking_under_one_id_sounds_again_on_the_page_and_by_push(page, network, gateway):
    worker = await open_service_worker(page, gateway.url)
    await worker.evaluate(STORE_RECORD, ["push-preferences", {"area": [38.3, -122.2]}])
    for clock_offset_s, magnitude, expected_outputs in [
        (0, 5.6, ALARM_OUTPUTS),
        (40, 5.7, []),
        (41, 8.5, ALARM_OUTPUTS),
    ]:
        network.clock_offset_s = clock_offset_s
        gateway.publish(delivery := network.issue_alert(magnitude=magnitude))
        await expect(page.locator("#notice")).to_contain_text(f"Magnitude {magnitude}")
        assert await take_outputs(page) == expected_outputs
        ((_, _, is_silent),) = await deliver_push(worker, build_push_notification(delivery, "sound"))
        assert is_silent == (not expected_outputs) == await page.get_by_role("alertdialog").is_hidden()
        await page.keyboard.press("Escape")


async def test_pushed_cancellation_ends_a_related_id_until_that_is_pushed_again(page, network, gateway):
    async def push_version(event_id, kind, **fields):
        delivery = network.issue_alert(event_id, warning_id="a", **fields)
        ((_, body, is_silent),) = await deliver_push(worker, build_push_notification(delivery, kind))
        return body.split()[0], is_silent

    worker = await open_service_worker(page, gateway.url)
    assert await push_version("a", "sound", age_s=-600) == ("Drop,", False)
    assert await push_version("b", "cancel", status="cancelled") == ("Expect", True)
    assert await push_version("a", "sound", age_s=-600) == ("Drop,", False)


async def test_push_history_of_release_0_2_is_kept(page, network, gateway):
    def build_push(action, event_id, **fields):
        return build_push_notification(network.issue_alert(event_id, age_s=-600, **fields), action)

    worker = await open_service_worker(page, gateway.url)
    sounded, late = build_push("sound", "sounded"), build_push("sound", "false")
    stored = [
        json.loads(item.payloads["en"])
        for item in (build_push("cancel", "false", status="cancelled"), sounded)
    ]
    history = [
        remove_new_fields(message) | {"tag": message["event_id"], "sender_id": None} for message in stored
    ]
    await worker.evaluate(STORE_RECORD, ["push-history", history])
    assert await deliver_push(worker, sounded) == [["sounded", stored[1]["body"], True]]
    assert ["false", stored[0]["body"], True] in await deliver_push(worker, late)


async def test_repeated_explanation_does_not_replace_its_correction(page, network, gateway):
    worker = await open_service_worker(page, gateway.url)
    for signed in (network.explain_alert(en="A blast."), network.explain_alert(age_s=5, en="Thunder.")):
        shown = await deliver_push(
            worker, build_explanation_notification(build_explanation_notice(signed.explanation), 0.0)
        )
        assert [body for _, body, _ in shown] == ["A blast."]


async def test_correction_replaces_the_explanations_of_all_merged_ids(page, network, gateway):
    worker = await open_service_worker(page, gateway.url)
    for event_id, age_s, event_ids in (("a", 9, ""), ("b", 8, ""), ("a", 0, "ab"), ("b", 8, "")):
        notice = build_explanation_notice(network.explain_alert(event_id, age_s, en=f"{age_s}").explanation)
        shown = await deliver_push(worker, build_explanation_notification(notice, 0.0, event_ids))
    assert [body for _, body, _ in shown] == ["0"]


async def test_late_push_is_silent_although_the_gateway_is_slow(page, network, gateway):
    worker = await open_service_worker(page, gateway.url)
    await worker.evaluate(DELAY_REQUESTS)
    notification = build_push_notification(network.issue_alert(age_s=45), "sound")
    assert await deliver_push(worker, notification) == [["a", "", True]]


@pytest.mark.parametrize(("age_s", "step_s", "is_silent"), [(45, 0, True), (-600, 3600, False)])
async def test_backup_gateway_tells_the_age_of_a_push_at_once(
    page, network, gateway, start_gateway, age_s, step_s, is_silent
):
    own_gateway = await start_gateway(page=PageConfig(backup_urls=(gateway.url,)))
    worker = await open_service_worker(page, own_gateway.url)
    await worker.evaluate(STALL_OWN_GATEWAY, step_s)
    notification = build_push_notification(network.issue_alert(age_s=age_s), "sound")
    ((_, _, was_silent),) = await asyncio.wait_for(deliver_push(worker, notification), TIMEOUT_S)
    assert was_silent == is_silent


async def test_service_worker_reaches_a_backup_that_was_added_after_its_installation(
    page, gateway, start_gateway
):
    own_gateway = await start_gateway()
    await open_service_worker(page, own_gateway.url)
    await own_gateway.stop()
    await start_gateway(port=own_gateway.config.port, page=PageConfig(backup_urls=(gateway.url,)))
    await page.evaluate("navigator.serviceWorker.ready.then((item) => item.update()).then(() => null)")
    await wait_until(lambda: page.context.service_workers[-1].evaluate(CAN_FETCH, gateway.url))


async def test_late_push_is_silent_if_a_gateway_that_cannot_warn_agrees_with_the_phone(
    page, network, gateway
):
    worker = await open_service_worker(page, gateway.url)
    gateway.can_warn = False
    await expect(page.locator("#status")).to_contain_text("cannot warn now")
    notification = build_push_notification(network.issue_alert(age_s=45), "sound")
    assert await deliver_push(worker, notification) == [["a", "", True]]


async def test_fast_clock_of_a_gateway_that_cannot_warn_silences_no_push(
    page, network, gateway, start_gateway
):
    own_gateway = await start_gateway(page=PageConfig(backup_urls=(gateway.url,)))
    worker = await open_service_worker(page, own_gateway.url)
    for item in (gateway, own_gateway):
        item.can_warn, item.clock_offset_s = False, 3000
    await expect(page.locator("#status")).to_contain_text("cannot warn now")
    await worker.evaluate("() => { const { now } = Date; Date.now = () => now() + 3_600_000; }")
    notification = build_push_notification(network.issue_alert(age_s=-600), "sound")
    ((_, _, is_silent),) = await deliver_push(worker, notification)
    assert not is_silent


LOOKS_LIKE_A_CLOCK_STEP = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a late push looks like a live one after a step of the clock"
)


@pytest.mark.parametrize(
    ("age_s", "step_s"),
    [pytest.param(45, 0, marks=LOOKS_LIKE_A_CLOCK_STEP), (0, 45)],
    ids=["late push", "live push after a clock step"],
)
async def test_only_a_live_push_sounds_if_no_gateway_answers(page, network, gateway, age_s, step_s):
    """The worker has the same inputs in both cases, and must not silence the live one."""
    worker = await open_service_worker(page, gateway.url)
    await gateway.stop()
    await worker.evaluate(STEP_CLOCK, step_s)
    notification = build_push_notification(network.issue_alert(age_s=age_s), "sound")
    ((_, _, is_silent),) = await deliver_push(worker, notification)
    assert is_silent == bool(age_s)


async def test_priority_code_of_the_link_is_kept_for_later_registrations(
    page, start_gateway, start_receiver, tmp_path
):
    service = await start_receiver()
    catalog, config = create_push_setup(tmp_path, service.url)
    gateway = await start_gateway(push=replace(config, shard_indexes=()))
    await page.add_init_script(f"({USE_SUBSCRIPTION})({json.dumps(Device(service.url).subscription)})")
    await set_up_page(page, f"{gateway.url}/?code=resident-code")
    async with catalog.serve_catalog():
        await page.get_by_role("button", name="Turn on notifications").click()
        await expect(page.get_by_text("Notifications are on.")).to_be_visible()
        async with page.expect_request("**/v1/push") as request:
            await page.goto(gateway.url)
        assert (await request.value).post_data_json["priority_code"] == "resident-code"


async def test_second_gateways_push_leaves_the_alarm_on_the_screen(page, network, gateway):
    worker = await open_service_worker(page, gateway.url)
    for _ in range(2):
        await deliver_push(worker, build_push_notification(network.issue_alert(age_s=-600), "sound"))
    assert await worker.evaluate(
        "registration.getNotifications().then(([shown]) => shown.requireInteraction)"
    )


async def test_seventh_tab_is_warned(page, network, gateway):
    context = await page.context.browser.new_context()
    for _ in range(7):
        await (tab := await context.new_page()).goto(gateway.url)
        await expect(tab.locator("#status")).to_contain_text("Connected")
    gateway.publish(network.issue_alert(age_s=-600))
    await expect(tab.get_by_role("alertdialog")).to_be_visible()
    for tab in context.pages[1:]:
        await tab.goto("about:blank")
    await expect(context.pages[0].get_by_role("alertdialog")).to_be_visible()


async def test_frozen_tab_releases_its_connection(page, network, gateway):
    """Playwright keeps every tab visible, so Chromium would refuse to freeze one."""

    async def has_no_stream():
        return (await (await page.request.get(f"{gateway.url}/health")).json())["stream_count"] == 0

    await set_up_page(page, gateway.url)
    await page.evaluate(FREEZE_PAGE)
    await wait_until(has_no_stream)
    gateway.publish(network.issue_alert(magnitude=7.0, age_s=-600))
    await page.evaluate("resumePage()")
    await expect(page.get_by_role("alertdialog")).to_be_visible()


async def test_replay_does_not_rebuild_the_cards_for_each_event(page, network, gateway):
    for index in range(100):
        gateway.publish(network.issue_alert(f"old{index}", age_s=3600))
    await page.add_init_script(COUNT_CARDS)
    await page.goto(gateway.url)
    await expect(page.locator("article")).to_have_count(100)
    assert await page.evaluate("cardCount") < 2000  # Once for each event would be 5,050.


async def test_replay_leaves_an_open_map_open(page, network, start_gateway):
    gateway = await start_gateway(catalog_url=f"http://127.0.0.1:{find_free_port()}")
    gateway.publish(network.issue_alert(age_s=300))
    await set_up_page(page, gateway.url)
    await page.get_by_text("Measured shaking").click()
    await page.evaluate("dispatchEvent(new Event('online'))")
    gateway.publish(network.issue_alert("older", age_s=3600))
    await expect(page.locator("#history")).to_contain_text("Earthquake detected")
    assert await page.locator("#notice details").evaluate("(details) => details.open")


async def test_explanation_that_precedes_its_warning_is_shown(page, network, gateway):
    """A gateway holds back a stored version that may be live, but not its explanation."""
    await page.add_init_script(RECORD_SOURCE)
    await set_up_page(page, gateway.url)
    data = msgspec.json.encode(network.explain_alert(en="It was thunder.")).decode()
    await page.evaluate("(data) => source.dispatchEvent(new MessageEvent('explanation', { data }))", data)
    gateway.publish(network.issue_alert(age_s=60, status="cancelled"))
    await expect(page.locator("#notice")).to_contain_text("It was thunder.")


async def test_silent_tabs_do_not_disconnect_the_one_that_can_sound(page, network, gateway):
    context = await page.context.browser.new_context(geolocation=HOME, permissions=["geolocation"])
    await (first := await context.new_page()).add_init_script(RECORD_OUTPUTS)
    await set_up_page(first, gateway.url)
    for _ in range(4):
        await (tab := await context.new_page()).add_init_script(SUSPEND_SOUND)
        await tab.goto(gateway.url)
        await expect(tab.locator("#status")).to_contain_text("the sound is off")
    gateway.publish(network.issue_alert(magnitude=7.0, age_s=-600))
    await expect(first.get_by_role("alertdialog")).to_be_visible()
    assert await take_outputs(first) == ALARM_OUTPUTS


async def test_click_on_a_notification_opens_the_page_only_if_no_tab_has_it(page, gateway):
    worker = await open_service_worker(page, gateway.url)
    assert await worker.evaluate(CLICK_NOTIFICATION) == "focus"
    await page.goto(f"{gateway.url}/health")
    assert await worker.evaluate(CLICK_NOTIFICATION) == "open"


@pytest.mark.parametrize("is_page_open", [False, True])
async def test_replaced_subscription_is_registered_after_an_outage(
    page, start_gateway, start_receiver, tmp_path, exit_stack, is_page_open
):
    async def is_registered():
        return renewed in await read_subscriptions(config)

    async def has_notifications(expected):
        return await worker.evaluate(LIST_NOTIFICATIONS) == expected

    service = await start_receiver()
    catalog, config = create_push_setup(tmp_path, service.url)
    gateway = await start_gateway(push=replace(config, shard_indexes=()))
    worker, renewed = (
        await open_service_worker(page, gateway.url),
        Device(f"{service.url}/renewed", 38.3).subscription,
    )
    await page.evaluate(USE_SUBSCRIPTION, Device(service.url).subscription)
    async with catalog.serve_catalog():
        await page.get_by_role("button", name="Turn on notifications").click()
        await expect(page.get_by_text("Notifications are on.")).to_be_visible()
    if is_page_open:
        await page.add_init_script(f"({USE_SUBSCRIPTION})({json.dumps(renewed)})")
        await page.reload()
        await expect(page.get_by_text("Notifications could not be set up")).to_be_visible()
    else:
        await worker.evaluate(USE_SUBSCRIPTION, renewed)
        await worker.evaluate(f"void ({CHANGE_SUBSCRIPTION})")
        await wait_until(lambda: has_notifications([["Earthquake notifications have stopped", True]]))
    await exit_stack.enter_async_context(catalog.serve_catalog())
    await wait_until(is_registered)
    await wait_until(lambda: has_notifications([]))
    await expect(page.get_by_text("Notifications are on.")).to_be_visible()


async def test_notifications_can_be_turned_off_while_the_catalog_is_down(
    page, start_gateway, start_receiver, tmp_path
):
    service = await start_receiver()
    catalog, config = create_push_setup(tmp_path, service.url)
    gateway = await start_gateway(push=replace(config, shard_indexes=()))
    await page.add_init_script(f"({USE_SUBSCRIPTION})({json.dumps(Device(service.url).subscription)})")
    await set_up_page(page, gateway.url)
    async with catalog.serve_catalog():
        await page.get_by_role("button", name="Turn on notifications").click()
        await expect(page.get_by_text("Notifications are on.")).to_be_visible()
    await page.reload()
    await expect(page.get_by_text("were turned on, but cannot be checked now")).to_be_visible()
    assert await page.locator("#toggle-push").inner_text() == "Turn off notifications"
    await page.locator("#toggle-push").click()
    await expect(page.get_by_text("Notifications are off.")).to_be_visible()


async def test_slow_registration_does_not_turn_notifications_on_again(
    page, start_gateway, start_receiver, tmp_path
):
    service = await start_receiver()
    catalog, config = create_push_setup(tmp_path, service.url)
    gateway = await start_gateway(push=replace(config, shard_indexes=()))
    await page.add_init_script(f"({USE_SUBSCRIPTION})({json.dumps(Device(service.url).subscription)})")
    await set_up_page(page, gateway.url)
    async with catalog.serve_catalog():
        await page.get_by_role("button", name="Turn on notifications").click()
        await expect(page.get_by_text("Notifications are on.")).to_be_visible()
        await page.evaluate(HOLD_REGISTRATIONS)
        await page.locator("#language").dispatch_event("change")
        await page.wait_for_function("() => window.releaseRegistration !== undefined")
        await page.locator("#toggle-push").click()
        await expect(page.get_by_text("Notifications are off.")).to_be_visible()
        async with page.expect_response(lambda response: response.request.method == "PUT"):
            await page.evaluate("releaseRegistration()")
        await asyncio.sleep(1)
        await expect(page.get_by_text("Notifications are off.")).to_be_visible(timeout=5000)


async def test_reconnecting_page_gets_a_cancellation_that_reached_the_gateway_late(page, network, gateway):
    network.clock_offset_s = -3600
    gateway.publish(network.issue_alert(magnitude=7.0, age_s=40))
    cancellation = network.issue_alert(magnitude=7.0, status="cancelled")
    await set_up_page(page, gateway.url)
    await expect(page.locator("#history")).to_contain_text("Magnitude 7.0")
    gateway.is_shadow_mode = True
    await expect(page.locator("#status")).to_contain_text("Trial operation")
    await gateway.stop()
    gateway.is_shadow_mode = False
    await gateway.start()
    gateway.publish(cancellation)
    await expect(page.locator("#notice")).to_contain_text("Warning cancelled")


async def test_forward_step_of_the_phones_clock_does_not_end_an_alarm(page, network, gateway):
    await set_up_page(page, gateway.url)
    gateway.publish(delivery := network.issue_alert(magnitude=7.0, origin_time=time.time() + 120))
    await expect(page.get_by_role("alertdialog")).to_be_visible()
    await gateway.stop()
    await page.evaluate(
        "() => { const { now } = Date; Date.now = () => now() + 600_000; outputs.length = 0; }"
    )
    await expect(page.get_by_role("alertdialog")).to_be_hidden()
    await gateway.start()
    gateway.publish(delivery)
    await expect(page.get_by_role("timer")).to_be_visible()
    assert await take_outputs(page) == ALARM_OUTPUTS


@pytest.mark.skipif(NGINX is None or shutil.which("chromium") is None, reason="needs nginx and chromium")
async def test_alarm_passes_an_https_proxy(network, gateway, tmp_path):
    async with (
        run_https_proxy(tmp_path, gateway.config.port) as (url, _),
        open_page(ignore_https_errors=True) as page,
    ):
        await page.goto(url)
        await expect(page.locator("#status")).to_contain_text("Connected")
        gateway.publish(network.issue_alert())
        await expect(page.get_by_role("alertdialog")).to_have_accessible_name("Earthquake")


def test_every_language_has_the_same_texts_and_placeholders():
    placeholders = [
        {key: set(re.findall(r"\{\w+\}", text)) for key, text in texts.items()}
        for texts in load_locales().values()
    ]
    assert len(placeholders) >= 2
    assert all(language == placeholders[0] for language in placeholders)
