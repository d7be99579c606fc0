"""A gateway's details in the console."""

import time

import pytest
from msgspec.structs import replace
from playwright.async_api import expect

from quakemesh.administration.registry import build_gateway_station
from quakemesh.catalog.database import open_database
from quakemesh.catalog.schema import nodes
from quakemesh.protocol.health import Health, SilentTestReport
from support.catalog.network import OPERATOR_TOKEN, Network
from support.waiting import wait_until
from tests.catalog.console.test_page import has_pixels

NODE_CANVAS = ".leaflet-nodes-pane canvas"


@pytest.mark.parametrize(("age_s", "expected_text"), [(-3600, "Committeereachable"), (60, "Stateoffline")])
async def test_popup_keeps_the_map_on_the_network_and_shows_no_outdated_state(
    page, tmp_path, age_s, expected_text
):
    network = Network(tmp_path)
    network.members[11] = replace(network.members[11], station=build_gateway_station("hub"), is_gateway=True)
    network.write_roster()
    network.ingest_health([11], Health(silent_test=SilentTestReport(0, None), is_committee_reachable=True))
    with open_database(network.config) as database:
        statement = nodes.update().values(contact_time_ms=round(1000 * (time.time() - age_s)))
        database.write(lambda connection: connection.execute(statement))
    async with network.serve_catalog():
        await page.goto(f"{network.url}/#token={OPERATOR_TOKEN}")
        await wait_until(lambda: has_pixels(page, NODE_CANVAS))
        await page.get_by_label("Find a node, site or gateway").fill("hub")
        await page.get_by_role("button", name="hub").click()
        await expect(popup := page.locator(".leaflet-popup")).to_contain_text(expected_text)
        assert ("passed" in await popup.inner_text()) is (age_s < 0)
        await expect(popup).to_be_in_viewport()
        await page.evaluate("new Promise(requestAnimationFrame)")
        assert await has_pixels(page, NODE_CANVAS)
