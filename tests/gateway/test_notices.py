"""The organizer's silent notice, on each route to residents."""

# ruff: noqa: F811

import asyncio
import json

import aiohttp
import msgspec
import pytest
from playwright.async_api import expect

from quakemesh.gateway.api import Coverage
from quakemesh.gateway.config import GatewayConfig, NtfyAreasConfig, UpstreamConfig, WebhookConfig
from quakemesh.gateway.push.subscriptions import PushSubscription, SubscriptionStore
from quakemesh.gateway.server import run_gateway
from quakemesh.protocol.explanations import EXPLANATION_LIFETIME_S, NOTICE_ID
from support.gateway.network import LATITUDE, LONGITUDE, WEBHOOK_SECRET, Network
from support.gateway.ntfy import NTFY, TOKEN, run_ntfy, subscribe_to_topics
from support.gateway.push_devices import Device, create_push_setup
from support.gateway.resident_page import DELIVER_PUSH, page, set_up_page, take_outputs  # noqa: F401
from support.ports import find_free_port
from support.waiting import cancel_task, wait_for_port, wait_until


async def post_notice(gateway, notice):
    async with aiohttp.request(
        "POST", f"{gateway.url}/v1/explanation", data=msgspec.msgpack.encode(notice)
    ) as response:
        return response.status


async def test_page_of_a_chained_gateway_shows_the_latest_notice_as_text(page, network, gateway, exit_stack):
    config = GatewayConfig(
        port=find_free_port(), upstream=UpstreamConfig((gateway.url,), network.network_key)
    )
    exit_stack.push_async_callback(cancel_task, asyncio.create_task(run_gateway(config)))
    await wait_for_port(config.port)
    await set_up_page(page, f"http://127.0.0.1:{config.port}")
    first, second = (
        network.explain_alert(NOTICE_ID, age_s, en=f"<b>Drill</b> at {age_s}.") for age_s in (10, 9)
    )
    assert await post_notice(gateway, Network().explain_alert(NOTICE_ID, en="Forged.")) == 400
    for notice, expected_text in [(first, "at 10."), (second, "at 9."), (first, "at 9.")]:
        assert await post_notice(gateway, notice) == 202
        await expect(page.locator("#organizer-notice")).to_contain_text(f"<b>Drill</b> {expected_text}")
    assert await take_outputs(page) == []
    await expect(page.locator("#notice")).to_be_hidden()


async def test_notice_outlasts_a_restart_but_not_its_lifetime(page, network, start_gateway, tmp_path):
    gateway = await start_gateway(history_file=(path := tmp_path / "history"))
    await post_notice(gateway, network.explain_alert(NOTICE_ID, en="Boil your water."))
    await wait_until(lambda: path.exists() and b"Boil" in path.read_bytes())
    await gateway.stop()
    gateway = await start_gateway(history_file=path)
    await page.goto(gateway.url)
    await expect(page.locator("#organizer-notice")).to_contain_text("Boil your water.")
    gateway.clock_offset_s = EXPLANATION_LIFETIME_S + 1
    await expect(page.locator("#organizer-notice")).to_be_hidden()


@pytest.mark.skipif(NTFY is None, reason="ntfy is not installed")
async def test_outputs_send_a_notice_silently(
    page, network, start_gateway, start_receiver, tmp_path, exit_stack
):
    service, json_receiver, cap_receiver = [await start_receiver() for _ in range(3)]
    catalog, push = create_push_setup(tmp_path, service.url)
    await exit_stack.enter_async_context(catalog.serve_catalog())
    device = Device(service.url, language="es")
    await SubscriptionStore(push).save_subscription(PushSubscription(**device.subscription))
    url = await exit_stack.enter_async_context(run_ntfy(tmp_path))
    messages = await exit_stack.enter_async_context(subscribe_to_topics(url, ["quake-es-3780n-12220w"]))
    webhooks = (
        WebhookConfig(json_receiver.url, WEBHOOK_SECRET),
        WebhookConfig(cap_receiver.url, WEBHOOK_SECRET, "cap"),
    )
    gateway = await start_gateway(push=push, ntfy_areas=NtfyAreasConfig(url, TOKEN), webhook=webhooks)
    gateway.coverage = Coverage(LATITUDE, LONGITUDE, 100, rows=((0, 0, 0),))
    texts = {"en": "Drill at ten.", "es": "Simulacro a las diez."}
    await post_notice(gateway, network.explain_alert(NOTICE_ID, **texts))

    [message] = await wait_until(lambda: messages)
    assert (message["title"], message["message"], message["priority"]) == ("Aviso de su red", texts["es"], 2)
    [request] = await json_receiver.wait_for_requests(1)
    assert json.loads(request.body).items() >= {"type": "notice", "live": False, "texts": texts}.items()
    [request] = await service.wait_for_requests(1)
    await page.goto(gateway.url)
    await page.evaluate("navigator.serviceWorker.ready")
    [worker] = await wait_until(lambda: page.context.service_workers)
    [(_, *shown)] = await worker.evaluate(DELIVER_PUSH, json.dumps(device.receive_request(request)))
    assert shown == [texts["es"], True]
    gateway.publish(network.issue_alert())
    assert b"<msgType>Alert" in (await cap_receiver.wait_for_requests(1))[0].body
