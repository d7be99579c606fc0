"""The join page in Chromium."""

import asyncio
import json
import shutil

import pytest
import trustme
from aiohttp import web
from playwright.async_api import expect

from quakemesh.administration.registrar import run_registrar
from quakemesh.http.server import serve_application
from support.administration.join import Machine, enable_join_page, read_rows
from support.administration.organizer import run_server
from support.browser import open_page
from support.ports import find_free_port
from support.waiting import wait_until

pytestmark = pytest.mark.skipif(shutil.which("chromium") is None, reason="chromium is not installed")

MARKUP = '<img src=x onerror="throw 1">'


async def submit_form(page, contact="ana@example.org"):
    await page.fill("#name", "Ana")
    await page.fill("#contact", contact)
    await page.click("#submit")


def list_submissions(organizer):
    with organizer.network.open_registry() as registry:
        return [application.submission for application in registry.applications.list_applications("pending")]


async def test_host_applies_over_https_and_enrolls_with_the_downloaded_file(organizer):
    root, port = organizer.root, find_free_port()
    trustme.CA().issue_cert("127.0.0.1").private_key_and_cert_chain_pem.write_to_path(root / "tls.pem")
    tls_table = f'[join.tls]\ncertificate_file = "../tls.pem"\nkey_file = "../tls.pem"\nport = {port}'
    url, requests = enable_join_page(organizer.network, tls_table, f"https://127.0.0.1:{port}/join"), []
    options = {"geolocation": {"latitude": 37.812346, "longitude": -122.25}, "permissions": ["geolocation"]}
    async with (
        run_server(run_registrar(organizer.network), organizer.network.settings.registrar.url),
        open_page(ignore_https_errors=True, **options) as page,
    ):
        page.on("request", lambda request: requests.append(request.url))
        await page.goto(url)
        await page.click("#locate")
        await expect(page.locator("#position-status")).to_have_text("Position: 37.81235, -122.25")
        await submit_form(page, f"{MARKUP} ana@example.org")
        await expect(page.locator("#receipt-text")).to_contain_text(MARKUP)
        organizer.run_command("approve", "--all", standard_input="y\n")
        organizer.run_command("invite", "--output", root / "codes.csv")
        row = read_rows(root / "codes.csv")[-1]
        await expect(page.locator("#receipt-text")).to_contain_text(row["node_id"])

        await page.goto("about:blank")
        await page.goto(row["link"])
        async with page.expect_download() as download_event:
            await page.click("#download")
        download, machine = await download_event.value, Machine(root / "machine")
        await download.save_as(machine.boot_directory / download.suggested_filename)
        assert await asyncio.to_thread(machine.run_first_boot) == 0
        assert machine.read_log().startswith(f"Enrolled as {row['node_id']}")

        await page.goto("about:blank")
        await page.goto(row["link"][:-3])
        await expect(page.locator("#error")).to_contain_text("This link is incomplete")
    assert requests and all(request.removeprefix("blob:").startswith(url[:-4]) for request in requests)


async def test_taps_zoom_in_before_they_select_a_position(organizer, url, page):
    await page.goto(url)
    for _ in range(3):
        await page.click("#map")
        await expect(page.locator("#position-status")).to_contain_text("Tap your building again")
        await expect(page.locator("#latitude")).to_be_empty()
    await page.click("#map")
    center = [float(await page.input_value(selector)) for selector in ("#latitude", "#longitude")]
    assert center == pytest.approx([37.8, -122.2], abs=0.02)
    box = await page.locator("#map").bounding_box()
    await page.click("#map", position={"x": box["width"] / 2 + 100, "y": box["height"] / 2})
    await submit_form(page)
    await expect(page.locator("#receipt")).to_be_visible()
    (submission,) = list_submissions(organizer)
    expected = [center[0], center[1] + 100 * 360 / 2**24]
    assert [submission.latitude, submission.longitude] == pytest.approx(expected, abs=5e-5)


async def test_errors_keep_the_form_and_a_lost_response_can_be_repeated(organizer, url):
    async def drop_response(route):
        await route.fetch()
        await route.abort()

    geolocation = {"latitude": 37.7, "longitude": -122.1, "accuracy": 4000}
    options = {"locale": "es-MX", "viewport": {"width": 320, "height": 600}, "permissions": ["geolocation"]}
    async with open_page(geolocation=geolocation, **options) as page:
        await page.goto(url)
        await page.click("#locate")
        await expect(page.locator("#position-status")).to_contain_text("error de 4000 m")
        await expect(page.locator("#latitude")).to_be_empty()
        await page.route("**/applications", drop_response)
        await page.fill("#latitude", "37,81 N; 122,21 O")
        await submit_form(page)
        await expect(page.locator("#error")).to_contain_text("no confirmó")
        await page.unroute("**/applications")
        for text, expected_error in [("Calle 5", "no son válidas"), ("37.81, 122.21", "fuera del área")]:
            await page.fill("#latitude", text)
            await page.click("#submit")
            await expect(page.locator("#error")).to_contain_text(expected_error)
        assert await page.evaluate("document.documentElement.scrollWidth") == 320
        await page.fill("#latitude", "37.81, -122.21")
        await page.click("#submit")
        await expect(page.locator("#receipt")).to_be_visible()
    assert [(item.latitude, item.longitude) for item in list_submissions(organizer)] == [(37.81, -122.21)]


async def test_each_invalid_field_is_named_and_a_decimal_comma_is_read(organizer, url, page):
    await page.goto(url)
    await page.fill("#latitude", "37.81, -122.21")
    await page.fill("#name", "Ana")
    await page.fill("#contact", "ana@example.org")
    for selector, invalid_text, valid_text, expected_error in [
        ("#name", " ", "Ana", "Enter your name"),
        ("#contact", "ana@example", "+1 (510) 555-0100", "complete e-mail address"),
        ("#elevation", "1,250", "1250", "elevation in meters"),
        ("#elevation", "12500", "12,5", "elevation in meters"),
    ]:
        await page.fill(selector, invalid_text)
        await page.click("#submit")
        await expect(page.locator("#error")).to_contain_text(expected_error)
        await page.fill(selector, valid_text)
        await expect(page.locator("#error")).to_be_empty()
    await page.click("#submit")
    await expect(page.locator("#receipt")).to_be_visible()
    assert [item.elevation_m for item in list_submissions(organizer)] == [12.5]


async def test_map_shows_the_configured_tiles_and_features(organizer, page):
    async def get_tile(_request):
        return web.Response(text='<svg xmlns="http://www.w3.org/2000/svg"/>', content_type="image/svg+xml")

    ring = [[-122.3, 37.7], [-122.1, 37.7], [-122.1, 37.9], [-122.3, 37.9], [-122.3, 37.7]]
    geometry = {"type": "Polygon", "coordinates": [ring]}
    feature = {"type": "Feature", "properties": {"name": MARKUP}, "geometry": geometry}
    (organizer.directory / "city.geojson").write_text(json.dumps(feature))
    tile_server, port = web.Application(), find_free_port()
    tile_server.add_routes([web.get("/{z}/{x}/{y}", get_tile)])
    settings = f"tile_url = 'http://127.0.0.1:{port}/{{z}}/{{x}}/{{y}}'\ntile_attribution = '{MARKUP}'"
    url = enable_join_page(organizer.network, f"{settings}\nmap_file = 'city.geojson'")
    async with (
        run_server(run_registrar(organizer.network), organizer.network.settings.registrar.url),
        serve_application(tile_server, "127.0.0.1", port),
    ):
        await page.goto(url)
        await expect(page.locator("img.leaflet-tile-loaded").first).to_be_attached()
        await expect(page.locator(".leaflet-control-attribution")).to_have_text(MARKUP)

        async def read_tooltips():
            await page.hover("#map", position={"x": 5, "y": 200})
            await page.hover("#map")
            return await page.locator(".leaflet-tooltip").all_text_contents()

        assert (await wait_until(read_tooltips))[0] == MARKUP
