"""Named places, the routes to a locked phone, and the advice, in Chromium."""

# ruff: noqa: F811

import json
import shutil

import aiohttp
import pytest
from msgspec.structs import replace
from playwright.async_api import expect
from yarl import URL

from quakemesh.gateway import alarm_tests
from quakemesh.gateway.api import Area, Coverage
from quakemesh.gateway.config import NtfyAreasConfig
from quakemesh.gateway.outputs.ntfy_areas import format_topic_suffix
from quakemesh.gateway.texts import load_locales
from support.browser import open_page
from support.gateway.network import LATITUDE, LONGITUDE
from support.gateway.ntfy import NTFY, TOKEN, run_ntfy, subscribe_to_topics
from support.gateway.push_devices import Device, create_push_setup, read_subscriptions
from support.gateway.resident_page import (
    ALARM_OUTPUTS,
    DELIVER_PUSH,
    LIST_NOTIFICATIONS,
    LIST_OVERFLOWS,
    USE_SUBSCRIPTION,
    page,  # noqa: F401
    set_up_page,
    take_outputs,
)
from support.waiting import wait_until

# The quakes are at the school. M4.5 alarms only that, M7 also the home, and neither the cabin.
PLACES = {"Home": "38.31234, -122.21234", "<b>School</b>": "37.80123, -122.20123", "Cabin": "47.6, -122.2"}
IPHONE = (
    "Mozilla/5.0 (iPhone; CPU iPhone OS 17_5 like Mac OS X) AppleWebKit/605.1.15 Version/17.5 Safari/604.1"
)


async def save_place(page, name, coordinates):
    await page.locator("details:has(#location-form)").evaluate("(element) => (element.open = true)")
    await page.get_by_label("Name, such as").fill(name)
    await page.get_by_label("Latitude").fill(coordinates)
    await page.get_by_role("button", name="Save location").click()


async def set_up_places(page, url):
    """Return a growing list of the page's requests."""
    requests = []
    page.context.on("request", lambda request: requests.append(request))
    await set_up_page(page, url)
    for name, coordinates in PLACES.items():
        await save_place(page, name, coordinates)
    await expect(page.locator(".place h3")).to_have_text(list(PLACES))
    await expect(page.locator("#status")).to_contain_text("Ready to warn you")
    return requests


def list_stream_queries(requests):
    return [URL(request.url).query for request in requests if "/v1/alerts" in request.url]


async def test_alarm_names_its_places_and_sounds_again_for_a_further_one(page, network, gateway):
    requests = await set_up_places(page, gateway.url)
    await expect(page.locator(".place").last).to_contain_text("This place is outside the network.")
    gateway.publish(network.issue_alert(magnitude=4.5))
    await expect(page.locator("#alarm-places")).to_have_text("<b>School</b>")
    assert await take_outputs(page) == ALARM_OUTPUTS
    await page.get_by_role("button", name="Dismiss").click()
    gateway.publish(network.issue_alert(magnitude=4.6))
    await expect(page.locator("#notice")).to_contain_text("Magnitude 4.6")
    await expect(page.get_by_role("alertdialog")).to_be_hidden()
    gateway.publish(network.issue_alert(magnitude=7.0))
    await expect(page.locator("#alarm-places")).to_have_text("Home, <b>School</b>")
    await expect(page.locator("#alarm-shaking")).to_contain_text("Cabin: not felt.")
    assert await take_outputs(page) == ALARM_OUTPUTS
    await page.reload()
    await expect(page.locator("#alarm-places")).to_have_text("Home, <b>School</b>")
    gateway.publish(network.issue_alert(status="cancelled"))
    await expect(page.get_by_role("alertdialog")).to_contain_text("Warning cancelled")
    assert await take_outputs(page) == []
    assert {query.get("area") for query in list_stream_queries(requests)} == {None, "38.3,-122.2"}
    assert "alarm_intensity" not in list_stream_queries(requests)[-1]


async def test_places_in_one_area_keep_one_stream_with_a_threshold(page, gateway):
    await set_up_page(page, gateway.url)
    await save_place(page, "Home", PLACES["Home"])
    async with page.expect_request("**/v1/alerts?*") as request:
        await save_place(page, "Shop", "38.29, -122.19")
    assert list_stream_queries([await request.value])[0]["alarm_intensity"] == "4"

    async def count_streams():
        return (await (await page.request.get(f"{gateway.url}/health")).json())["stream_count"] == 1

    await wait_until(count_streams)


async def test_invalid_place_is_refused_and_loses_none(page, gateway):
    await set_up_places(page, gateway.url)
    names = page.locator(".place h3")
    for name, message in [("Work", "already have three places"), (25 * "x", "at most 24 characters")]:
        await save_place(page, name, "38, -122")
        await expect(page.locator("#location-error")).to_contain_text(message)
        await expect(names).to_have_text(list(PLACES))
        await expect(page.get_by_label("Name, such as")).to_have_value(name)
    await save_place(page, "  CABIN ", "38, -122")
    await page.get_by_role("button", name="Put first: CABIN").click()
    await page.get_by_role("button", name="Remove: Home").click()
    await page.reload()
    await expect(names).to_have_text(["CABIN", "<b>School</b>"])
    await expect(page.locator(".place").first).to_contain_text("38.000° N")


async def test_position_of_an_earlier_release_is_the_first_place(page, gateway):
    await page.add_init_script(
        "localStorage.position ??= JSON.stringify({ latitude: 37.9, longitude: -122.1 })"
    )
    await page.goto(gateway.url)
    await save_place(page, "Work", "38, -122")
    await page.reload()
    await expect(page.locator(".place h3")).to_have_text(["Your location", "Work"])
    await expect(page.locator(".place").first).to_contain_text("37.900° N")


@pytest.mark.parametrize(("width", "height"), [(568, 320), (320, 480)])
async def test_alarm_with_three_places_fits_a_small_screen(page, network, gateway, width, height):
    await page.set_viewport_size({"width": width, "height": height})
    await set_up_places(page, gateway.url)
    assert await page.evaluate(LIST_OVERFLOWS) == []
    gateway.publish(network.issue_alert(magnitude=7.0))
    for selector in ("#alarm-title", "#alarm-places", "#alarm-action", "#alarm-timer", "#dismiss"):
        await expect(page.locator(selector)).to_be_in_viewport(ratio=1)


@pytest.fixture
def start_push(page, start_gateway, start_receiver, tmp_path, exit_stack):
    async def start():
        service = await start_receiver()
        catalog, config = create_push_setup(tmp_path, service.url)
        await exit_stack.enter_async_context(catalog.serve_catalog())
        gateway, device = (
            await start_gateway(push=replace(config, refresh_interval_s=0.1)),
            Device(service.url),
        )
        await page.add_init_script(f"({USE_SUBSCRIPTION})({json.dumps(device.subscription)})")
        return gateway, service, device

    return start


async def deliver_request(page, device, request):
    """Return the body of the one notification that is then shown, and its title and silence."""
    (worker,) = page.context.service_workers
    [(_, body, _)] = await worker.evaluate(DELIVER_PUSH, json.dumps(device.receive_request(request)))
    return body, *(await worker.evaluate(LIST_NOTIFICATIONS))[0]


async def test_push_names_its_places_which_stay_on_the_device(page, network, start_push, capfd):
    gateway, service, device = await start_push()
    requests = await set_up_places(page, gateway.url)
    await page.get_by_role("button", name="Turn on notifications").click()
    await wait_until(lambda: "has 1 subscriptions" in capfd.readouterr().err)
    await expect(page.get_by_text("Notifications are on.")).to_be_visible()
    [stored] = await read_subscriptions(gateway.config.push)
    assert (stored["area"], stored["further_areas"]) == ([38.3, -122.2], [[37.8, -122.2], [47.6, -122.2]])
    traffic = " ".join(f"{request.url} {request.post_data}" for request in requests)
    assert not any(text in traffic for text in ("Home", "School", "Cabin", "38.312", "37.801"))
    service.requests.clear()

    gateway.publish(network.issue_alert(magnitude=4.5))
    [first] = await service.wait_for_requests(1)
    body, *notification = await deliver_request(page, device, first)
    assert body.startswith("<b>School</b>: Drop, cover") and notification == [
        "Earthquake: <b>School</b>",
        False,
    ]
    gateway.publish(network.issue_alert(magnitude=7.0))
    _, second = await service.wait_for_requests(2)
    for request, is_silent in [(second, False), (second, True), (first, True)]:
        body, *notification = await deliver_request(page, device, request)
        assert body.startswith("Home: ") and notification == ["Earthquake: <b>School</b>, Home", is_silent]
    gateway.publish(network.issue_alert(status="cancelled"))
    cancellation = (await service.wait_for_requests(3))[2]
    assert (await deliver_request(page, device, cancellation))[1].startswith("Warning cancelled")


@pytest.mark.parametrize("step", [1, -1])
async def test_push_for_several_places_describes_the_strongest_shaking(
    page, network, start_push, capfd, step
):
    gateway, service, device = await start_push()
    await set_up_places(page, gateway.url)
    await page.get_by_role("button", name="Turn on notifications").click()
    await wait_until(lambda: "has 1 subscriptions" in capfd.readouterr().err)
    await expect(page.get_by_text("Notifications are on.")).to_be_visible()
    service.requests.clear()
    gateway.publish(network.issue_alert(magnitude=7.0))
    requests = sorted(
        await service.wait_for_requests(2), key=lambda item: device.receive_request(item)["area"]
    )
    school_body = device.receive_request(requests[0])["body"]
    for request in requests[::step]:
        body, title, _ = await deliver_request(page, device, request)
    assert (body, title) == (f"<b>School</b>: {school_body}", "Earthquake: Home, <b>School</b>")


async def test_push_test_alarm_sounds_and_needs_the_ticket_of_its_endpoint(page, start_push, monkeypatch):
    monkeypatch.setattr(alarm_tests, "DELAY_S", 0)
    gateway, service, device = await start_push()
    await set_up_page(page, gateway.url)
    async with page.expect_response("**/v1/push") as response:
        await page.get_by_role("button", name="Turn on notifications").click()
    ticket = await (await response.value).header_value("Push-Ticket")
    for text in [*3 * ["The test was sent."], "Too many tests."]:
        async with page.expect_response("**/v1/push/test"):
            await page.get_by_role("button", name="Send me a test alarm").click()
        await expect(page.locator("#push-test-state")).to_contain_text(text)
    for endpoint, expected_status in [(f"{service.url}/neighbor", 403), ("https://push.example.org/a", 400)]:
        body, headers = Device(endpoint).subscription, {"Push-Ticket": ticket}
        async with aiohttp.request(
            "POST", f"{gateway.url}/v1/push/test", json=body, headers=headers
        ) as refusal:
            assert refusal.status == expected_status
    _, *tests = service.requests
    assert [request.headers["Urgency"] for request in tests] == 3 * ["high"]
    assert (await deliver_request(page, device, tests[0]))[1:] == ("Test alarm: no earthquake", False)


@pytest.mark.skipif(NTFY is None, reason="ntfy is not installed")
async def test_ntfy_links_of_the_page_get_the_test_and_the_alarm(
    page, network, start_gateway, tmp_path, exit_stack, monkeypatch
):
    monkeypatch.setattr(alarm_tests, "DELAY_S", 0)
    url = await exit_stack.enter_async_context(run_ntfy(tmp_path))
    gateway = await start_gateway(ntfy_areas=NtfyAreasConfig(url, TOKEN))
    gateway.coverage = Coverage(LATITUDE, LONGITUDE, 100, rows=((10, 0, 0),), lost_rows=((0, 0, 0),))
    await set_up_places(page, gateway.url)
    await page.get_by_label("Language").select_option("Español")
    await page.get_by_text("Configurar ntfy").click()
    await expect(page.locator("#ntfy-topics")).to_contain_text("Cabin: Este lugar está fuera de la red.")
    assert await page.evaluate(LIST_OVERFLOWS) == []
    links = [URL(await link.get_attribute("href")) for link in await page.locator("#ntfy a").all()]
    assert [link.query["display"] for link in links] == ["Home", "<b>School</b>", "Alarmas de prueba"]
    assert {(link.scheme, link.port, link.query["secure"]) for link in links} == {
        ("ntfy", URL(url).port, "false")
    }
    home, school, test = (link.name for link in links)
    async with subscribe_to_topics(url, [home, school, test]) as messages:
        await page.get_by_role("button", name="Enviarme una alarma de prueba").click()
        await expect(page.locator("#ntfy-test-state")).to_contain_text("Se envió la prueba.")
        gateway.publish(network.issue_alert(magnitude=7.0))
        await wait_until(lambda: len(messages) == 3)
    titles = {message["topic"]: message["title"] for message in messages}
    assert titles == {home: "Sismo", school: "Sismo", test: "Alarma de prueba: no hay sismo"}


async def test_page_and_gateway_name_a_topic_alike(page, gateway):
    positions = [(-33.46, 151.21), (0.01, -0.01), (-0.04, -70.66), (35.14, 139.34), (8.2, -4.1)]
    await page.goto(gateway.url)
    topics = await page.evaluate(
        """async (positions) => {
          const { formatAreaTopic } = await import("./phone.js");
          const ntfy = { topic_prefix: "q", languages: ["es"] };
          const formatTopic = ([latitude, longitude]) => formatAreaTopic(ntfy, "en", { latitude, longitude });
          return positions.map(formatTopic);
        }""",
        positions,
    )
    assert topics == [f"q-{format_topic_suffix(Area.from_position(*item), 'es')}" for item in positions]


@pytest.mark.skipif(shutil.which("chromium") is None, reason="chromium is not installed")
@pytest.mark.parametrize("is_on_home_screen", [False, True])
async def test_iphone_tab_explains_the_home_screen(start_gateway, tmp_path, is_on_home_screen):
    gateway = await start_gateway(push=replace(create_push_setup(tmp_path)[1], shard_indexes=()))
    async with open_page(user_agent=IPHONE, has_touch=True) as phone:
        await phone.add_init_script(
            "navigator.standalone = true" if is_on_home_screen else "delete window.PushManager"
        )
        await phone.goto(gateway.url)
        await expect(phone.get_by_role("button", name="Test the sound")).to_be_visible()
        assert await phone.get_by_text("Add to Home Screen").is_visible() != is_on_home_screen
        assert (
            await phone.get_by_role("button", name="Turn on notifications").is_visible() == is_on_home_screen
        )


@pytest.mark.parametrize("language", load_locales())
async def test_advice_follows_the_shaking_of_a_real_quake(page, network, gateway, language):
    await page.clock.install()
    await set_up_page(page, gateway.url)
    await page.get_by_label("Language").select_option(language)
    advice = load_locales()[language]["advice_gas"]
    gateway.publish(network.issue_alert("weak", age_s=200, magnitude=4.5))
    await expect(page.locator("#notice")).to_contain_text("4.5")
    await expect(page.locator("#notice")).not_to_contain_text(advice)
    gateway.publish(network.issue_alert(magnitude=7.0))
    await expect(page.get_by_role("alertdialog")).to_be_visible()
    await expect(page.locator("#alarm-advice")).to_be_hidden()
    await page.clock.fast_forward(60_000)
    await expect(page.get_by_role("alertdialog").get_by_text(advice)).to_be_visible()
    await page.locator("#dismiss").click()
    await expect(page.locator("#notice").get_by_text(advice)).to_be_visible()
    await page.locator("#advice summary").click()
    await expect(page.locator("#advice").get_by_text(advice)).to_be_visible()
