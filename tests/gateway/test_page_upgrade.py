"""A page's files must all be of one release, in Chromium."""

# ruff: noqa: F811

import asyncio

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer
from playwright.async_api import expect

from support.gateway.resident_page import page  # noqa: F401
from support.waiting import wait_until

MARKER = b"/* the next release */"
LOADS_NEW_FILE = "fetch('style.css').then(async (item) => (await item.text()).includes('next release'))"
HAS_STORED_NEW_FILE = """async () => {
  for (const cacheName of await caches.keys()) {
    const text = await (await caches.match("style.css", { cacheName }))?.text();
    if (text?.includes("next release")) return true;
  }
}"""
SHARES_ONE_CACHE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="all tabs read one cache")


@pytest.mark.parametrize("opens_second_tab", [False, pytest.param(True, marks=SHARES_ONE_CACHE)])
async def test_late_download_changes_no_file_until_the_next_load(page, gateway, opens_second_tab):
    async def forward_request(request):
        if "/v1/" in request.path:
            return web.Response(status=503)
        async with aiohttp.request("GET", gateway.url + request.path_qs) as upstream:
            body = await upstream.read()
        if request.path == "/style.css" and is_upgraded:
            await is_responsive.wait()
            body += MARKER
        return web.Response(body=body, content_type=upstream.content_type)

    is_upgraded, is_responsive = False, asyncio.Event()
    async with RawTestServer(forward_request) as proxy:
        try:
            await page.goto(url := str(proxy.make_url("/")))
            await page.evaluate("navigator.serviceWorker.ready")
            is_upgraded = True
            await page.reload()
            await expect(page.get_by_role("button", name="Test the sound")).to_be_visible()
        finally:
            is_responsive.set()
        await wait_until(lambda: page.evaluate(HAS_STORED_NEW_FILE))
        if opens_second_tab:
            async with page.expect_popup() as popup:
                await page.evaluate("(url) => void open(url)", url)
            await expect((await popup.value).get_by_role("button", name="Test the sound")).to_be_visible()
        assert not await page.evaluate(LOADS_NEW_FILE)
        await page.reload()
        assert await page.evaluate(LOADS_NEW_FILE)
        await page.close()
