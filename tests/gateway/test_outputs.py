import asyncio
import base64
import hmac
import json
import time

import aiohttp
import aiomqtt
import msgspec
import pytest
from lxml import etree

from quakemesh.gateway.config import MqttConfig, NtfyConfig, WebhookConfig
from quakemesh.gateway.notices import OperatorNotice
from quakemesh.gateway.outputs import output
from tests.gateway.support import LATITUDE, LONGITUDE
from tests.ports import find_free_port
from tests.waiting import TIMEOUT_S, wait_until

SECRET_BYTES = bytes(range(32))
SECRET = "whsec_" + base64.b64encode(SECRET_BYTES).decode()


async def test_webhooks_are_signed(network, start_gateway, start_receiver):
    receiver = await start_receiver()
    gateway = await start_gateway(
        webhook=tuple(WebhookConfig(f"{receiver.url}/{name}", SECRET, name) for name in ("json", "cap"))
    )
    gateway.publish(network.issue_alert())
    bodies = {}
    for request in await receiver.wait_for_requests(2):
        content = (
            f"{request.headers['webhook-id']}.{request.headers['webhook-timestamp']}.".encode() + request.body
        )
        signature = base64.b64encode(hmac.digest(SECRET_BYTES, content, "sha256")).decode()
        assert request.headers["webhook-signature"] == f"v1,{signature}"
        bodies[request.path] = request.body
    assert json.loads(bodies["/json"]).items() >= {"event_id": "a", "live": True}.items()
    assert etree.fromstring(bodies["/cap"]).findtext("{*}msgType") == "Alert"


async def test_fast_host_clock_does_not_expire_a_message(network, start_gateway, start_receiver):
    network.clock_offset_s = -3600
    receiver = await start_receiver()
    gateway = await start_gateway(webhook=(WebhookConfig(receiver.url, SECRET),))
    gateway.publish(network.issue_alert())
    [request] = await receiver.wait_for_requests(1)
    assert json.loads(request.body)["live"]


async def test_stalled_output_delays_no_other_and_later_gets_the_newest_version(
    network, start_gateway, start_receiver, monkeypatch
):
    monkeypatch.setattr(output, "REQUEST_TIMEOUT_S", 2 * TIMEOUT_S)
    stalled, healthy = await start_receiver(), await start_receiver()
    stalled.is_responsive.clear()
    gateway = await start_gateway(
        webhook=(WebhookConfig(stalled.url, SECRET), WebhookConfig(healthy.url, SECRET)),
        mqtt=(MqttConfig("127.0.0.1", LATITUDE, LONGITUDE, port=find_free_port()),),
    )
    for count in range(1, 5):
        gateway.publish(network.issue_alert())
        await healthy.wait_for_requests(count)
    stalled.is_responsive.set()
    assert [request.body for request in await stalled.wait_for_requests(2)] == [
        healthy.requests[0].body,
        healthy.requests[3].body,
    ]


async def test_only_temporary_failures_are_retried_and_the_url_is_not_logged(
    network, start_gateway, start_receiver, caplog
):
    receiver = await start_receiver(503, 429, 404)
    gateway = await start_gateway(webhook=(WebhookConfig(f"{receiver.url}/secret-id", SECRET),))
    gateway.publish(network.issue_alert("a"))
    gateway.publish(network.issue_alert("b"))
    assert [json.loads(request.body)["event_id"] for request in await receiver.wait_for_requests(4)] == list(
        "aaab"
    )
    assert "status 503" in caplog.text
    assert "secret-id" not in caplog.text


async def test_alarm_that_expires_during_an_outage_is_dropped(network, start_gateway, start_receiver, caplog):
    receiver = await start_receiver(*[503] * 100)
    gateway = await start_gateway(ntfy=(NtfyConfig(receiver.url, LATITUDE, LONGITUDE),))
    gateway.publish(network.issue_alert(age_s=29.5))
    await wait_until(lambda: "dropped an expired message" in caplog.text)
    assert len(receiver.requests) < 10


async def test_ntfy_gets_one_alarm_and_its_cancellation(network, start_gateway, start_program):
    port = find_free_port()
    await start_program(port, "ntfy", "serve", "--listen-http", f"127.0.0.1:{port}")
    url = f"http://127.0.0.1:{port}/centro"
    gateway = await start_gateway(ntfy=(NtfyConfig(url, LATITUDE, LONGITUDE, language="es"),))
    async with asyncio.timeout(TIMEOUT_S), aiohttp.request("GET", f"{url}/json") as response:
        await response.content.readline()
        for magnitude in (2.0, 6.0, 6.5):
            gateway.publish(network.issue_alert(magnitude=magnitude))
        alarm = json.loads(await response.content.readline())
        gateway.publish(network.issue_alert(status="cancelled"))
        cancellation = json.loads(await response.content.readline())
    assert (alarm["title"], alarm["priority"], alarm["sequence_id"]) == ("Sismo", 5, "a")
    assert alarm["message"].startswith("Agáchese") and alarm["message"].endswith("Magnitud 6.0.")
    assert (cancellation["title"], cancellation["sequence_id"]) == ("Alerta cancelada", "a")
    async with aiohttp.request("GET", f"{url}/json?poll=1") as response:
        assert [json.loads(line)["title"] async for line in response.content] == ["Alerta cancelada"]


async def test_ntfy_tells_only_the_operator_of_a_failure(network, start_gateway, start_program):
    async def read_messages(topic):
        async with aiohttp.request("GET", f"{url}/{topic}/json?poll=1") as response:
            messages = [json.loads(line) async for line in response.content]
        return [(message["priority"], message["message"]) for message in messages]

    port = find_free_port()
    await start_program(port, "ntfy", "serve", "--listen-http", f"127.0.0.1:{port}")
    url = f"http://127.0.0.1:{port}"
    gateway = await start_gateway(
        ntfy=(
            NtfyConfig(f"{url}/operator", LATITUDE, LONGITUDE, notifies_operator=True),
            NtfyConfig(f"{url}/centro", LATITUDE, LONGITUDE, language="es"),
        )
    )
    gateway.publish(OperatorNotice("silent_test", "Title", "It failed.", True, time.time()))
    gateway.publish(network.explain_alert(en="Thunder.", es="Tronó."))
    expected = [[(3, "It failed."), (2, "Thunder.")], [(2, "Tronó.")]]
    async with asyncio.timeout(TIMEOUT_S):
        while [await read_messages("operator"), await read_messages("centro")] != expected:
            await asyncio.sleep(0.2)


async def test_mqtt_announces_its_entities_after_a_broker_restart_and_sounds_once(
    network, start_gateway, start_program
):
    port = find_free_port()
    broker = await start_program(port, "mosquitto", "-p", str(port))
    gateway = await start_gateway(mqtt=(MqttConfig("127.0.0.1", LATITUDE, LONGITUDE, port=port),))

    async def receive_payload(client):
        return (await asyncio.wait_for(anext(client.messages), TIMEOUT_S)).payload

    async def read_retained_payload(topic):
        async with aiomqtt.Client("127.0.0.1", port) as client:
            await client.subscribe(topic)
            return await receive_payload(client)

    assert await read_retained_payload("quakemesh/status") == b"online"
    broker.kill()
    broker.wait()
    await start_program(port, "mosquitto", "-p", str(port))
    entity = json.loads(await read_retained_payload("homeassistant/event/+/config"))

    async with aiomqtt.Client("127.0.0.1", port) as alarms, aiomqtt.Client("127.0.0.1", port) as versions:
        await alarms.subscribe(entity["state_topic"])
        await versions.subscribe("quakemesh/alerts")
        for fields in ({"magnitude": 2.0}, {}, {}, {"event_id": "b", "drill": True}, {"status": "cancelled"}):
            gateway.publish(delivery := network.issue_alert(**fields))
            assert (
                json.loads(await receive_payload(versions))["version"] == delivery.certificate.alert.version
            )
        event_types = [json.loads(await receive_payload(alarms))["event_type"] for _ in range(3)]
    assert event_types == entity["event_types"] == ["earthquake", "drill", "cancelled"]
    await gateway.stop()
    assert await read_retained_payload("quakemesh/status") == b"offline"


@pytest.mark.parametrize(
    ("table_type", "fields", "field_name"),
    [
        (WebhookConfig, {"url": "hooks.test", "secret": SECRET}, "url"),
        (WebhookConfig, {"url": "https://hooks.test", "secret": "short"}, "secret"),
        (
            NtfyConfig,
            {"url": "https://ntfy.test/a", "latitude": 0, "longitude": 0, "language": "xx"},
            "language",
        ),
        (MqttConfig, {"host": "broker.test", "latitude": -122, "longitude": 37}, "latitude"),
        (MqttConfig, {"host": "broker.test", "latitude": 0, "longitude": 0, "topic": "a/#"}, "topic"),
    ],
)
def test_invalid_setting_is_named(table_type, fields, field_name):
    with pytest.raises(msgspec.ValidationError, match=field_name):
        msgspec.convert(fields, table_type)
