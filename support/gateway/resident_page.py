"""The resident's page at the size of a phone, and scripts that observe it."""

import shutil

import pytest
from playwright.async_api import expect

from support.browser import open_page

HOME = {"latitude": 38.31234, "longitude": -122.21234}
RECORD_OUTPUTS = """
window.outputs = [];
const { start } = OscillatorNode.prototype;
OscillatorNode.prototype.start = function () { outputs.push("sound"); start.call(this); };
navigator.vibrate = (pattern) => pattern && outputs.push("vibration");
"""
ALARM_OUTPUTS = ["vibration", "sound"]
USE_SUBSCRIPTION = """({ endpoint, p256dh, auth }) => {
  PushManager.prototype.subscribe = PushManager.prototype.getSubscription = async () =>
    ({ endpoint, toJSON: () => ({ endpoint, keys: { p256dh, auth } }), unsubscribe() {} });
}"""
DELIVER_PUSH = """async (data) => {
  const event = new PushEvent("push", { data });
  await new Promise((waitUntil) => dispatchEvent(Object.assign(event, { waitUntil })));
  return (await registration.getNotifications()).map(({ tag, body, silent }) => [tag, body, Boolean(silent)]);
}"""
LIST_OVERFLOWS = """[...document.querySelectorAll("html, header, section, dialog, h1, h2, p, button")]
  .filter((item) => item.scrollWidth > item.clientWidth + 1 && item.clientWidth > 1)
  .map((item) => item.id || item.textContent)"""
# The icon must be empty, because a browser downloads it before it shows the notification.
LIST_NOTIFICATIONS = """
navigator.locks.request("push-warnings", () => registration.getNotifications())
  .then((notifications) => notifications.map(({ title, silent, icon }) => [title + icon, Boolean(silent)]))
"""


@pytest.fixture
async def page():
    if shutil.which("chromium") is None:
        pytest.skip("chromium is not installed")
    options = {"viewport": {"width": 360, "height": 720}, "geolocation": HOME, "locale": "en-US"}
    async with open_page(**options, permissions=["geolocation", "notifications"]) as page:
        await page.add_init_script(RECORD_OUTPUTS)
        yield page


async def take_outputs(page):
    return await page.evaluate("outputs.splice(0)")


async def set_up_page(page, url):
    await page.goto(url)
    await page.get_by_role("button", name="Use my location").click()
    await page.get_by_role("button", name="Test the sound").click()
    await expect(page.get_by_role("heading", name="Ready to warn you")).to_be_visible()
    assert await take_outputs(page) == ALARM_OUTPUTS
