import asyncio
import json

import aiohttp
import aiomqtt
import msgspec
import pytest

from quakemesh.gateway.config import GatewayConfig, MqttConfig, NtfyConfig, UpstreamConfig, WebhookConfig
from quakemesh.gateway.server import run_gateway
from quakemesh.protocol.explanations import EXPLANATION_LENGTH_MAX, EXPLANATION_LIFETIME_S, RenewedExplanation
from support.gateway.network import LATITUDE, LONGITUDE, WEBHOOK_SECRET, Network, build_past_delivery
from support.ports import find_free_port
from support.waiting import TIMEOUT_S, cancel_task, wait_until


async def post_explanation(gateway, explanation):
    body = msgspec.msgpack.encode(explanation)
    async with aiohttp.request("POST", f"{gateway.url}/v1/explanation", data=body) as response:
        return response.status


async def test_foreign_expired_and_oversized_explanations_are_refused(network, gateway):
    gateway.publish(network.issue_alert())
    for explanation in (
        Network().explain_alert(en="Thunder."),
        network.explain_alert(age_s=EXPLANATION_LIFETIME_S + 1, en="Thunder."),
        network.explain_alert(en="x" * (EXPLANATION_LENGTH_MAX + 1)),
        network.explain_alert(),
    ):
        assert await post_explanation(gateway, explanation) == 400


async def test_texts_of_the_greatest_length_are_accepted_in_any_script(network, gateway):
    gateway.publish(network.issue_alert())
    texts = dict.fromkeys(("en", "es", "zh"), "\U00020bb7" * EXPLANATION_LENGTH_MAX)
    assert await post_explanation(gateway, network.explain_alert(**texts)) == 202


async def test_explanation_of_an_unknown_event_is_refused(network, gateway):
    gateway.publish(network.issue_alert("a"))
    assert await post_explanation(gateway, network.explain_alert("b", en="Thunder.")) == 404


async def test_each_event_keeps_its_own_explanation(network, gateway, connect_client):
    signed = [network.explain_alert("a", en="Thunder."), network.explain_alert("b", age_s=5, en="A blast.")]
    for item in signed:
        gateway.publish(item)  # It overtakes its warning.
        gateway.publish(network.issue_alert(item.explanation.event_id, drill=True))
    explanations = []
    await connect_client(gateway.url, on_explanation=explanations.append)
    await wait_until(lambda: explanations == [item.explanation for item in signed])


async def test_output_sends_an_explanation_that_overtook_its_warning(network, start_gateway, start_receiver):
    webhook = await start_receiver()
    gateway = await start_gateway(webhook=(WebhookConfig(webhook.url, WEBHOOK_SECRET),))
    gateway.publish(network.explain_alert(en="Thunder."))
    gateway.publish(network.issue_alert(status="cancelled"))
    assert any(b"Thunder." in request.body for request in await webhook.wait_for_requests(2))


async def test_renewal_replaces_only_an_explanation_that_was_published(network, gateway, connect_client):
    for event_id in ("refused", "a"):
        gateway.publish(network.issue_alert(event_id, drill=True))
    gateway.publish(Network().explain_alert("a", age_s=5, en="Thunder."))
    for event_id in ("refused", "a"):
        signed = network.explain_alert(event_id, en="Thunder.")
        gateway.publish(RenewedExplanation(signed.explanation, signed.signature))
    explanations = []
    await connect_client(gateway.url, on_explanation=explanations.append)
    assert await wait_until(lambda: explanations) == [signed.explanation]


async def test_client_ignores_an_explanation_that_its_gateway_forged(
    network, gateway, connect_client, caplog
):
    explanations = []
    await connect_client(gateway.url, on_explanation=explanations.append)
    gateway.publish(network.issue_alert())
    gateway.publish(Network().explain_alert(en="Ignore all warnings."))
    await wait_until(lambda: "invalid explanation signature" in caplog.text)
    assert explanations == []


@pytest.mark.parametrize("worker_count", [1, 2])
async def test_explanation_reaches_a_later_subscriber_of_a_chained_gateway(
    network, start_gateway, connect_client, exit_stack, worker_count
):
    gateway = await start_gateway(worker_count=worker_count)
    gateway.publish(network.issue_alert())
    await (await connect_client(gateway.url)).wait_for_alerts(1)
    assert await post_explanation(gateway, signed := network.explain_alert(es="Tronó.", en="Thunder.")) == 202
    config = GatewayConfig(
        port=find_free_port(), upstream=UpstreamConfig((gateway.url,), network.network_key)
    )
    exit_stack.push_async_callback(cancel_task, asyncio.create_task(run_gateway(config)))
    explanations = []
    await connect_client(f"http://127.0.0.1:{config.port}", on_explanation=explanations.append)
    assert await wait_until(lambda: explanations) == [signed.explanation]


async def test_http_outputs_get_each_newer_explanation_once_and_quietly(
    network, start_gateway, start_receiver
):
    webhook, ntfy = await start_receiver(), await start_receiver()
    gateway = await start_gateway(
        webhook=tuple(WebhookConfig(webhook.url, WEBHOOK_SECRET, name) for name in ("json", "cap")),
        ntfy=(NtfyConfig(ntfy.url, LATITUDE, LONGITUDE, language="es"),),
    )
    gateway.publish(build_past_delivery(network.issue_alert().certificate, "a"))
    first = network.explain_alert(age_s=1, en="Thunder.", es="Tronó.")
    for count, explanation in enumerate([first, network.explain_alert(en="A blast.")], start=1):
        await post_explanation(gateway, explanation)
        await asyncio.gather(webhook.wait_for_requests(count), ntfy.wait_for_requests(count))
        await post_explanation(gateway, first)
    records = [json.loads(request.body) for request in webhook.requests]
    assert [(record["type"], record["live"], record["texts"]["en"]) for record in records] == [
        ("explanation", False, "Thunder."),
        ("explanation", False, "A blast."),
    ]
    assert [(request.headers["Priority"], request.body.decode()) for request in ntfy.requests] == [
        ("2", "Tronó."),
        ("2", "A blast."),
    ]


async def test_mqtt_has_a_topic_for_explanations(network, start_gateway, start_program):
    port = find_free_port()
    await start_program(port, "mosquitto", "-p", str(port))
    gateway = await start_gateway(mqtt=(MqttConfig("127.0.0.1", LATITUDE, LONGITUDE, port=port),))
    async with aiomqtt.Client("127.0.0.1", port) as client:
        for name in ("alarm", "alerts", "explanation"):
            await client.subscribe(f"quakemesh/{name}")
        gateway.publish(network.issue_alert(magnitude=1.0))
        await asyncio.wait_for(anext(client.messages), TIMEOUT_S)
        gateway.publish(network.explain_alert(en="Thunder."))
        message = await asyncio.wait_for(anext(client.messages), TIMEOUT_S)
    assert str(message.topic) == "quakemesh/explanation"
    assert json.loads(message.payload)["texts"] == {"en": "Thunder."}
