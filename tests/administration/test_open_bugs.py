"""Open bugs of the organizer's commands and pages, which docs/limits.md lists."""

import asyncio

import pytest

from quakemesh.administration.orders import build_site_drill
from quakemesh.administration.registrar import run_registrar
from quakemesh.protocol.orders import sign_drill
from support.administration.join import enable_join_page
from support.administration.organizer import NODE_IDS, run_server
from support.browser import page  # noqa: F401
from support.catalog.network import OPERATOR_TOKEN, Network
from tests.administration.test_orders import create_gateway


def mark_open_bug(reason):
    return pytest.mark.xfail(reason=reason, raises=AssertionError, strict=True)


@mark_open_bug("the command knows only the roster, which lists no sirens")
async def test_drill_of_a_site_without_a_siren_says_so(organizer):
    organizer.register_members(*NODE_IDS[:5])
    organizer.publish_roster()
    gateway, _ = create_gateway()
    async with gateway:
        arguments = ("drill", "--site", "site-1", "--yes", "--gateway", gateway.make_url("/"))
        assert "siren" in await asyncio.to_thread(organizer.run_command, *arguments)


@mark_open_bug("the certificate has only digests of the sites, which the console does not compare")
async def test_console_names_the_sites_of_a_drill(tmp_path, page):  # noqa: F811
    network = Network(tmp_path)
    order, key_chain = build_site_drill(network.roster, ["site-3"], 10.0, 6.0), network.roster.key_chain
    drill = sign_drill(
        network.signing_key,
        key_chain,
        order.event_id,
        order.solution,
        order.solution.origin_time,
        order.site_ids,
    )
    network.ingest_records(certificates=(drill,))
    async with network.serve_catalog():
        await page.goto(f"{network.url}/#token={OPERATOR_TOKEN}")
        await page.goto(f"{network.url}/#event={order.event_id}")
        await page.locator("#event-summary", has_text=order.event_id).wait_for()
        assert "site-3" in await page.locator("#event-details").inner_text()


@mark_open_bug("the page does not ask the registrar whether the code is valid")
async def test_join_page_offers_no_file_for_an_unknown_code(organizer, page):  # noqa: F811
    url = enable_join_page(organizer.network)
    async with run_server(run_registrar(organizer.network), organizer.network.settings.registrar.url):
        await page.goto(f"{url}/#{'-'.join(['AAAAA'] * 4)}")
        await page.locator("#approval:visible, #error:not(:empty)").wait_for()
        is_offered = await page.locator("#download").is_visible()
    assert not is_offered
