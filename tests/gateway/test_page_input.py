"""Double taps, keys and edits of the places on the resident's page, in Chromium."""

# ruff: noqa: F811

import time

import pytest
from playwright.async_api import expect

from support.gateway.resident_page import ALARM_OUTPUTS, page, set_up_page, take_outputs  # noqa: F401
from support.waiting import wait_until
from tests.gateway.test_page import SUSPEND_SOUND
from tests.gateway.test_page_places import PLACES, save_place, set_up_places

HOLD_FIXES = """() => {
  window.callbacks = [];
  navigator.geolocation.getCurrentPosition = (callback) => callbacks.push(callback);
}"""
DELIVER_FIX = "(latitude) => callbacks.shift()({ coords: { latitude, longitude: -122.2 } })"


async def tap_twice(page, button):
    """The events carry their own times, 150 ms apart, and as on iOS each counts as a first click."""
    await button.scroll_into_view_if_needed()
    box, session = await button.bounding_box(), await page.context.new_cdp_session(page)
    fields = {"x": box["x"] + 20, "y": box["y"] + box["height"] / 2, "button": "left", "clickCount": 1}
    start_time = time.time() - 1
    for offset_s in (0, 0.15):
        for event_type in ("mousePressed", "mouseReleased"):
            event = {"type": event_type, "timestamp": start_time + offset_s, **fields}
            await session.send("Input.dispatchMouseEvent", event)


async def list_places(page):
    return await page.evaluate("JSON.parse(localStorage.places).map((item) => [item.name, item.latitude])")


@pytest.mark.parametrize("device", ["pointer", "keyboard"])
async def test_saving_a_place_twice_keeps_the_unnamed_home(page, gateway, device):
    await set_up_page(page, gateway.url)
    await page.get_by_text("Enter coordinates", exact=True).click()
    await page.get_by_label("Name, such as").fill("School")
    await page.get_by_label("Latitude").fill("37.8, -122.2")
    if device == "pointer":
        await tap_twice(page, page.get_by_role("button", name="Save location"))
    else:
        for _ in range(2):
            await page.get_by_label("Latitude").press("Enter")
    assert await list_places(page) == [["", 38.31234], ["School", 37.8]]
    await expect(page.locator("#location-error")).to_be_empty()


@pytest.mark.parametrize("is_first_fix_slow", [False, True])
async def test_locating_twice_keeps_the_unnamed_home(page, gateway, is_first_fix_slow):
    await set_up_page(page, gateway.url)
    await page.evaluate(HOLD_FIXES)
    await page.get_by_label("Name, such as").fill("School")
    await page.locator("#locate").press("Enter")
    if not is_first_fix_slow:
        await page.evaluate(DELIVER_FIX, 37.8)
    await page.locator("#locate").press("Enter")
    if is_first_fix_slow:
        await page.evaluate(DELIVER_FIX, 37.81)
    await page.evaluate(DELIVER_FIX, 37.8)
    assert await list_places(page) == [["", 38.31234], ["School", 37.8]]


async def test_double_tap_removes_one_place_and_the_last_can_be_removed(page, gateway):
    await set_up_page(page, gateway.url)
    for name, coordinates in [("Home", PLACES["Home"]), ("School", "37.8, -122.2"), ("Work", "38, -122")]:
        await save_place(page, name, coordinates)
    await tap_twice(page, page.get_by_role("button", name="Remove: School"))
    assert [name for name, _ in await list_places(page)] == ["Home", "Work"]
    for name in ("Work", "Home"):
        await page.get_by_role("button", name=f"Remove: {name}").press("Enter")
    await expect(page.locator("#status")).to_contain_text("Set your location")


async def test_pasted_pair_is_saved_after_a_place_that_filled_both_fields(page, gateway):
    await set_up_page(page, gateway.url)
    await page.get_by_text("Enter coordinates", exact=True).click()
    await page.get_by_label("Longitude").fill("-122.2")
    await save_place(page, "School", "37.8")
    await save_place(page, "Work", "37.95, -121.87")
    assert (await list_places(page))[1:] == [["School", 37.8], ["Work", 37.95]]


@pytest.mark.parametrize(
    ("first_name", "name", "coordinates"),
    [("Home", "home", PLACES["Home"]), ("", "Home", PLACES["Home"]), ("", "Cabin", PLACES["Cabin"])],
)
async def test_editing_the_places_does_not_repeat_a_dismissed_alarm(
    page, network, gateway, first_name, name, coordinates
):
    await set_up_page(page, gateway.url)
    await save_place(page, first_name, PLACES["Home"])
    gateway.publish(network.issue_alert(magnitude=7.0))
    await page.get_by_role("button", name="Dismiss").click()
    assert await take_outputs(page) == ALARM_OUTPUTS
    await save_place(page, name, coordinates)
    gateway.publish(network.issue_alert(magnitude=7.1))
    await expect(page.locator("#notice")).to_contain_text("Magnitude 7.1")
    assert await take_outputs(page) == [] and await page.get_by_role("alertdialog").is_hidden()


@pytest.mark.parametrize("key", ["Enter", "Space"])
async def test_key_starts_the_sound_of_a_silent_alarm(page, network, gateway, key):
    await page.add_init_script(SUSPEND_SOUND)
    await page.goto(gateway.url)
    gateway.publish(network.issue_alert())
    await expect(page.get_by_text("Tap for sound")).to_be_visible()
    await page.keyboard.press(key)
    await wait_until(lambda: page.evaluate("outputs.includes('sound')"))


async def test_dismiss_covers_no_countdown_with_large_text_and_long_names(page, network, gateway):
    await page.set_viewport_size({"width": 320, "height": 568})
    await set_up_places(page, gateway.url)
    await page.evaluate(
        """() => localStorage.places = JSON.stringify(["Grandmother", "Elementary", "Downtown"].map(
          (word, index) => ({ name: `${word} on Main Road`, latitude: 39 + index / 100,
            longitude: -122.2 })))"""
    )
    await page.reload()
    await page.evaluate("document.documentElement.style.fontSize = '150%'")
    await page.get_by_role("button", name="Test the sound").click()
    gateway.publish(network.issue_alert(magnitude=8.0))
    await expect(page.locator("#countdown-label")).to_contain_text("until shaking (Grandmother")
    timer, button = [await page.locator(selector).bounding_box() for selector in ("#alarm-timer", "#dismiss")]
    assert timer["y"] + timer["height"] <= button["y"]
