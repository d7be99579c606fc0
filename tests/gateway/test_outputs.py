import asyncio
import base64
import contextlib
import hashlib
import hmac
import json
import time

import aiohttp
import aiomqtt
import msgspec
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer
from lxml import etree

from quakemesh.gateway.config import MqttConfig, NtfyConfig, PageConfig, WebhookConfig
from quakemesh.gateway.notices import OperatorNotice
from quakemesh.gateway.outputs import output
from quakemesh.gateway.outputs.output import OutputContext
from quakemesh.gateway.outputs.webhook import WebhookOutput
from quakemesh.uptime import get_uptime_s
from quakemesh.warning.state import AlertVersion
from quakemesh.warning.tables import WARNING_COUNT_MAX
from support.gateway.network import LATITUDE, LONGITUDE, build_past_delivery
from support.gateway.separate_quakes import SeparateQuakes
from support.ports import find_free_port
from support.waiting import TIMEOUT_S, cancel_task, wait_until

SECRET_BYTES = bytes(range(32))
SECRET = "whsec_" + base64.b64encode(SECRET_BYTES).decode()
WEBHOOK_TIMEOUT = "quakemesh.gateway.outputs.webhook.REQUEST_TIMEOUT_S"


@pytest.fixture
def network():
    return SeparateQuakes()


@pytest.fixture
async def ntfy_url(start_program, tmp_path):
    """The cache is a file, because the one in memory fails on concurrent reads and writes."""
    address = f"127.0.0.1:{(port := find_free_port())}"
    await start_program(
        port, "ntfy", "serve", "--listen-http", address, "--cache-file", tmp_path / "cache.db"
    )
    return f"http://{address}"


async def read_ntfy_events(response, event_type):
    async for line in response.content:
        if (event := json.loads(line))["event"] == event_type:
            yield event


async def has_cached_messages(url, expected):
    await asyncio.sleep(0.2)  # The server allows a burst of 60 requests.
    async with aiohttp.request("GET", f"{url}/json?poll=1&scheduled=1") as response:
        return [
            (event["title"], event["priority"]) async for event in read_ntfy_events(response, "message")
        ] == expected


def create_output(url, output_type=WebhookOutput, **fields):
    """Return an output without a gateway, whose method `publish` takes a delivery."""

    def publish(delivery):
        version = AlertVersion(delivery.certificate, delivery.deadline)
        sender.publish_update(context.state.warnings.add_version(version, get_uptime_s()))

    sender = output_type(context := OutputContext(), "webhook", WebhookConfig(url, SECRET, **fields))
    sender.publish = publish
    return sender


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
    monkeypatch.setattr(WEBHOOK_TIMEOUT, 2 * TIMEOUT_S)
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


async def test_ntfy_url_may_end_in_a_slash(network, start_gateway, ntfy_url):
    async def has_alarm():
        async with aiohttp.request("GET", f"{ntfy_url}/centro/json?poll=1") as response:
            return '"priority":5' in await response.text()

    gateway = await start_gateway(ntfy=(NtfyConfig(f"{ntfy_url}/centro/", LATITUDE, LONGITUDE),))
    gateway.publish(network.issue_alert())
    await wait_until(has_alarm)


async def test_ntfy_gets_one_alarm_and_its_cancellation(network, start_gateway, ntfy_url):
    url = f"{ntfy_url}/centro"
    gateway = await start_gateway(ntfy=(NtfyConfig(url, LATITUDE, LONGITUDE, language="es"),))
    async with asyncio.timeout(TIMEOUT_S), aiohttp.request("GET", f"{url}/json") as response:
        messages = read_ntfy_events(response, "message")
        for magnitude in (2.0, 6.0, 6.5):
            gateway.publish(network.issue_alert(magnitude=magnitude))
        alarm = await anext(messages)
        # An iPhone fetches the alarm from the cache, and a phone that was offline gets its replacement.
        await wait_until(lambda: has_cached_messages(url, [("Sismo", 5), ("Alerta anterior", 2)]))
        gateway.publish(network.issue_alert(status="cancelled"))
        cancellation = await anext(messages)
    assert (alarm["title"], alarm["priority"], alarm["sequence_id"]) == ("Sismo", 5, "a")
    assert alarm["message"].startswith("Agáchese") and alarm["message"].endswith("Magnitud 6.5.")
    assert (cancellation["title"], cancellation["sequence_id"]) == ("Alerta cancelada", "a")
    await wait_until(lambda: has_cached_messages(url, [("Sismo", 5), ("Alerta cancelada", 3)]))


async def test_two_gateways_on_one_ntfy_topic_sound_once_and_survive_either(network, start_gateway, ntfy_url):
    url, gateways = f"{ntfy_url}/centro", []
    async with asyncio.timeout(TIMEOUT_S), aiohttp.request("GET", f"{url}/json") as response:
        for _ in range(2):
            async with aiohttp.request("GET", f"{url}-gateways/json") as claims:
                gateways.append(await start_gateway(ntfy=(NtfyConfig(url, LATITUDE, LONGITUDE),)))
                await anext(read_ntfy_events(claims, "message_clear"))
        messages, delivery = read_ntfy_events(response, "message"), network.issue_alert("a")
        for gateway in gateways:
            gateway.publish(delivery)
        assert (await anext(messages))["sequence_id"] == "a"
        await gateways[1].stop()
        gateways[0].publish(network.issue_alert("b"))
        assert (await anext(messages))["sequence_id"] == "b"


async def test_two_gateways_on_one_mqtt_topic_sound_once_and_stay_online_with_either(
    network, start_gateway, start_program
):
    async def receive_payload(topic):
        async for message in client.messages:
            topics.append(str(message.topic))
            if topics[-1] == "quakemesh/status":
                statuses.append(message.payload)
            if topics[-1] == f"quakemesh/{topic}":
                return message.payload

    port, gateways, topics, statuses = find_free_port(), [], [], []
    await start_program(port, "mosquitto", "-p", str(port))
    async with asyncio.timeout(TIMEOUT_S), aiomqtt.Client("127.0.0.1", port) as client:
        await client.subscribe("quakemesh/#")
        for _ in range(2):
            gateways.append(
                await start_gateway(mqtt=(MqttConfig("127.0.0.1", LATITUDE, LONGITUDE, port=port),))
            )
            await receive_payload("status")
        delivery = network.issue_alert("a")
        for gateway in gateways:
            gateway.publish(delivery)
        assert json.loads(await receive_payload("alarm"))["event_id"] == "a"
        await gateways[1].stop()
        assert await receive_payload("status") == b"offline"
        while await receive_payload("status") != b"online":
            pass
        gateways[0].publish(network.issue_alert("b"))
        assert json.loads(await receive_payload("alarm"))["event_id"] == "b"
    assert topics.count("quakemesh/alarm") == 2
    # A broker that writes to the closed connection before it reads the disconnection also sends the will.
    assert statuses[-1] == b"online"


async def test_restarted_gateway_repeats_no_mqtt_alarm_or_cancellation(network, start_gateway, start_program):
    await start_program(port := find_free_port(), "mosquitto", "-p", str(port))
    gateway = await start_gateway(mqtt=(MqttConfig("127.0.0.1", LATITUDE, LONGITUDE, port=port),))
    alarm, cancellation = network.issue_alert("a"), network.issue_alert("b", status="cancelled")
    async with asyncio.timeout(TIMEOUT_S), aiomqtt.Client("127.0.0.1", port) as client:

        async def receive_alarm_ids(*deliveries):
            """The versions are sent after the alarms."""
            for delivery in deliveries:
                gateway.publish(delivery)
            event_ids = []
            async for message in client.messages:
                record = json.loads(message.payload)
                if "event_type" in record:
                    event_ids.append(record["event_id"])
                elif record["status"] == "cancelled":
                    return event_ids

        await client.subscribe([("quakemesh/alarm", 0), ("quakemesh/alerts", 0)])
        assert await receive_alarm_ids(alarm, cancellation) == ["a", "b"]
        await gateway.stop()
        await gateway.start()
        assert await receive_alarm_ids(alarm, cancellation, network.issue_alert("c")) == ["c"]


async def test_restarted_gateway_repeats_no_ntfy_alarm(network, start_gateway, ntfy_url):
    url, alarm = f"{ntfy_url}/centro", network.issue_alert("a")
    gateway = await start_gateway(ntfy=(NtfyConfig(url, LATITUDE, LONGITUDE, language="es"),))
    gateway.publish(alarm)
    await wait_until(lambda: has_cached_messages(url, [("Sismo", 5), ("Alerta anterior", 2)]))
    await gateway.stop()
    async with asyncio.timeout(TIMEOUT_S), aiohttp.request("GET", f"{url}/json") as response:
        await gateway.start()
        gateway.publish(alarm)
        gateway.publish(network.issue_alert("b"))
        assert (await anext(read_ntfy_events(response, "message")))["sequence_id"] == "b"


async def test_ntfy_tells_only_the_operator_of_a_failure(network, start_gateway, ntfy_url):
    async def read_messages(topic):
        async with aiohttp.request("GET", f"{ntfy_url}/{topic}/json?poll=1") as response:
            messages = [event async for event in read_ntfy_events(response, "message")]
        return [(message["priority"], message["message"]) for message in messages]

    gateway = await start_gateway(
        ntfy=(
            NtfyConfig(f"{ntfy_url}/operator", LATITUDE, LONGITUDE, notifies_operator=True),
            NtfyConfig(f"{ntfy_url}/centro", LATITUDE, LONGITUDE, language="es"),
        )
    )
    gateway.publish(OperatorNotice("silent_test", "Title", "It failed.", True, time.time()))
    gateway.publish(network.issue_alert(magnitude=2.0))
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


async def test_old_merges_do_not_evict_an_unsent_warning():
    network, messages = SeparateQuakes(), asyncio.Queue()

    class QueueOutput(WebhookOutput):
        async def _run_connection(self):
            await self._send_messages(messages.put)

    sender = create_output("http://127.0.0.1", QueueOutput)
    sender.publish(network.issue_alert("live"))
    for index in range(2 * WARNING_COUNT_MAX):
        sender.publish(network.issue_alert(f"old{index}", age_s=3600, linked_event_ids=(f"other{index}",)))
    task = asyncio.create_task(sender.run())
    assert (await messages.get()).action.warning_id == "live"
    await cancel_task(task)


@pytest.mark.parametrize("raises_error", [True, False])
async def test_output_stops_although_its_connection_loses_the_cancellation(raises_error):
    """A task group raises a lost connection's error instead, and `asyncio.wait_for` can return its result."""

    class LossyOutput(WebhookOutput):
        async def _run_connection(self):
            if not is_connected.is_set():
                is_connected.set()
                with contextlib.suppress(asyncio.CancelledError):
                    await asyncio.Future()
                if raises_error:
                    raise ConnectionError
            await asyncio.Future()

    is_connected = asyncio.Event()
    task = asyncio.create_task(create_output("http://127.0.0.1", LossyOutput).run())
    await is_connected.wait()
    task.cancel()
    await wait_until(task.done)


async def test_message_that_keeps_failing_blocks_no_later_one(network, start_gateway, start_receiver):
    receiver = await start_receiver(*[500] * 100)
    gateway = await start_gateway(webhook=(WebhookConfig(receiver.url, SECRET),))
    gateway.publish(network.issue_alert("a"))
    gateway.publish(network.issue_alert("b", status="cancelled"))
    assert json.loads((await receiver.wait_for_requests(4))[3].body)["event_id"] == "b"


async def test_webhook_that_is_slower_than_the_timeout_gets_its_queue(network, start_gateway, monkeypatch):
    async def handle_request(request):
        event_id = (await request.json())["event_id"]
        await asyncio.sleep(0.3)
        if request.transport is not None:
            answered_ids.add(event_id)
        return web.Response()

    monkeypatch.setattr(WEBHOOK_TIMEOUT, 0.2)
    answered_ids = set()
    async with RawTestServer(handle_request) as server:
        gateway = await start_gateway(webhook=(WebhookConfig(str(server.make_url("/")), SECRET),))
        for event_id in "ab":
            gateway.publish(network.issue_alert(event_id))
        await wait_until(lambda: answered_ids == {"a", "b"})


async def test_webhook_gets_a_late_version_but_none_that_can_still_prove_live(
    network, start_gateway, start_receiver
):
    receiver = await start_receiver()
    gateway = await start_gateway(webhook=(WebhookConfig(receiver.url, SECRET),))
    restored = network.issue_alert("restored", age_s=-TIMEOUT_S)
    gateway.publish(build_past_delivery(restored.certificate, "restored"))
    gateway.publish(build_past_delivery(network.issue_alert("late", age_s=40).certificate, "late"))
    await receiver.wait_for_requests(1)
    gateway.publish(restored)
    records = [json.loads(request.body) for request in await receiver.wait_for_requests(2)]
    assert [(record["event_id"], record["live"]) for record in records] == [
        ("late", False),
        ("restored", True),
    ]


async def test_messages_that_an_earlier_release_has_sent_are_not_repeated(
    network, start_gateway, start_receiver, tmp_path
):
    receiver, sent = await start_receiver(), network.issue_alert("sent", status="cancelled")
    name = f"json {receiver.url} version-sent-{sent.certificate.alert.version}"
    key = hashlib.blake2b(name.encode(), digest_size=16).digest()
    (tmp_path / "history.sent").write_bytes(msgspec.msgpack.encode([key]))
    gateway = await start_gateway(
        history_file=tmp_path / "history", webhook=(WebhookConfig(receiver.url, SECRET),)
    )
    gateway.publish(sent)
    gateway.publish(network.issue_alert("new", status="cancelled"))
    assert json.loads((await receiver.wait_for_requests(1))[0].body)["event_id"] == "new"


async def test_cap_message_that_is_posted_after_its_expiry_asks_for_no_action(
    network, start_gateway, start_receiver
):
    receiver, delivery = await start_receiver(), network.issue_alert()
    network.clock_offset_s = 60
    gateway = await start_gateway(webhook=(WebhookConfig(receiver.url, SECRET, "cap"),))
    gateway.publish(delivery)
    (request,) = await receiver.wait_for_requests(1)
    assert etree.fromstring(request.body).findtext(".//{*}urgency") == "Past"


async def test_real_quake_is_posted_before_a_drill(network, start_gateway, start_receiver):
    receiver = await start_receiver()
    gateway = await start_gateway(webhook=(WebhookConfig(receiver.url, SECRET),))
    gateway.publish(network.issue_alert("drill", drill=True))
    gateway.publish(network.issue_alert("real"))
    assert json.loads((await receiver.wait_for_requests(2))[0].body)["event_id"] == "real"


async def test_live_alert_does_not_wait_for_a_timeout_that_has_grown(network, start_receiver, exit_stack):
    receiver = await start_receiver()
    receiver.is_responsive.clear()
    webhook = create_output(receiver.url)
    exit_stack.push_async_callback(cancel_task, asyncio.create_task(webhook.run()))
    await asyncio.sleep(0)
    webhook._timeout_s = 2 * TIMEOUT_S
    for count, status in enumerate(("cancelled", "active"), start=1):
        webhook.publish(network.issue_alert(status, status=status))
        assert json.loads((await receiver.wait_for_requests(count))[-1].body)["status"] == status


@pytest.fixture
async def stalled_webhook(start_receiver, exit_stack, monkeypatch):
    """A receiver that does not answer, and its output, whose timeout has grown."""
    monkeypatch.setattr(WEBHOOK_TIMEOUT, 0.5)
    monkeypatch.setattr("quakemesh.gateway.outputs.webhook.SLOW_REQUEST_TIMEOUT_S", 2 * TIMEOUT_S)
    receiver = await start_receiver()
    receiver.is_responsive.clear()
    webhook = create_output(receiver.url)
    webhook._timeout_s = 2 * TIMEOUT_S
    exit_stack.push_async_callback(cancel_task, asyncio.create_task(webhook.run()))
    return receiver, webhook


@pytest.mark.parametrize("next_event_id", [None, "a", "b"])
async def test_stalled_request_stays_open_and_delays_no_repeat_version_or_quake(
    network, stalled_webhook, next_event_id
):
    receiver, webhook = stalled_webhook
    webhook.publish(delivery := network.issue_alert())
    await receiver.wait_for_requests(1)
    if next_event_id:
        webhook.publish(delivery := network.issue_alert(next_event_id))
    await asyncio.sleep(1.5)
    assert len(receiver.requests) > 1
    first, second, *_ = receiver.requests
    assert second.headers["Webhook-Id"] == f"{delivery.warning_id}-{delivery.certificate.alert.version}"
    assert first.is_open()


async def test_slow_receiver_gets_only_one_speculative_request(network, stalled_webhook):
    receiver, webhook = stalled_webhook
    for count in (1, 2, 2):
        webhook.publish(network.issue_alert(age_s=-2 * TIMEOUT_S))
        await receiver.wait_for_requests(count)
    await asyncio.sleep(2)
    assert len(receiver.requests) == 2
    webhook.publish(network.issue_alert("aftershock", age_s=-2 * TIMEOUT_S))
    assert b"aftershock" in (await receiver.wait_for_requests(3))[2].body


async def test_stalled_request_delays_no_new_quake_and_no_much_larger_magnitude(
    network, stalled_webhook, monkeypatch
):
    monkeypatch.setattr(WEBHOOK_TIMEOUT, 2 * TIMEOUT_S)
    receiver, webhook = stalled_webhook
    for count, (event_id, magnitude) in enumerate((("a", 3.5), ("a", 6.0), ("b", 4.0)), start=1):
        webhook.publish(network.issue_alert(event_id, magnitude=magnitude, age_s=-2 * TIMEOUT_S))
        await receiver.wait_for_requests(count)


LOOKS_LIKE_A_BACKLOG = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="two stalled requests look like a serial receiver's backlog"
)


@pytest.mark.parametrize("is_concurrent", [True, pytest.param(False, marks=LOOKS_LIKE_A_BACKLOG)])
async def test_stalled_requests_of_a_concurrent_receiver_delay_no_version(
    network, stalled_webhook, is_concurrent
):
    receiver, webhook = stalled_webhook
    webhook._config = msgspec.structs.replace(webhook._config, is_concurrent=is_concurrent)
    for count in (1, 2, 2):
        webhook.publish(network.issue_alert(age_s=-2 * TIMEOUT_S))
        await receiver.wait_for_requests(count)
    await asyncio.sleep(2)
    assert len(receiver.requests) > 2


@pytest.mark.parametrize("is_concurrent", [True, False])
async def test_next_version_overtakes_a_stalled_request_only_if_the_slow_receiver_is_concurrent(
    network, exit_stack, monkeypatch, is_concurrent
):
    async def send_message(message):
        """The first two take 3 s, and the third stalls."""
        messages.append(message)
        if len(messages) in (1, 3):
            webhook.publish(network.issue_alert(age_s=-2 * TIMEOUT_S))
        async with contextlib.nullcontext() if is_concurrent else lock:
            await asyncio.sleep(3 if len(messages) <= 2 else 2 * TIMEOUT_S)
        return True

    monkeypatch.setattr(WEBHOOK_TIMEOUT, 0.1)
    monkeypatch.setattr("quakemesh.gateway.outputs.webhook.SLOW_REQUEST_TIMEOUT_S", 2 * TIMEOUT_S)
    monkeypatch.setattr("quakemesh.gateway.outputs.webhook._QUEUE_DELAY_S_MAX", 1.5)
    messages, lock = [], asyncio.Lock()
    webhook = create_output("http://127.0.0.1")
    webhook._timeout_s, webhook._adapt_timeout = 2 * TIMEOUT_S, lambda _duration_s: None
    webhook._post_message = send_message
    exit_stack.push_async_callback(cancel_task, asyncio.create_task(webhook.run()))
    webhook.publish(network.issue_alert(age_s=-2 * TIMEOUT_S))
    await wait_until(lambda: len(messages) == 2 and not webhook._requests)
    webhook.publish(network.issue_alert(age_s=-2 * TIMEOUT_S))
    await wait_until(lambda: len(messages) >= 3 + is_concurrent)
    await asyncio.sleep(0.5)
    assert len(set(map(id, messages))) == len(messages) == 3 + is_concurrent


async def test_timeout_does_not_prolong_the_wait_for_the_next_repeat(
    network, start_receiver, exit_stack, monkeypatch
):
    monkeypatch.setattr(WEBHOOK_TIMEOUT, 0.1)
    monkeypatch.setattr("quakemesh.gateway.outputs.webhook.SLOW_REQUEST_TIMEOUT_S", 0.5)
    receiver = await start_receiver()
    receiver.is_responsive.clear()
    webhook = create_output(receiver.url)
    exit_stack.push_async_callback(cancel_task, asyncio.create_task(webhook.run()))
    webhook.publish(network.issue_alert(age_s=-2 * TIMEOUT_S))
    first, *_ = await receiver.wait_for_requests(1)
    await wait_until(lambda: not first.is_open())
    assert webhook._timeout_s == 0.1


async def test_only_live_versions_overtake_after_a_timeout(network, stalled_webhook):
    """A serial receiver would otherwise never work off the requests of its stall."""

    async def send_message(message):
        messages.append(message)
        if len(messages) == 1:
            raise TimeoutError
        await asyncio.Future()

    messages, (_, webhook) = [], stalled_webhook
    webhook._timeout_s = 0.1
    webhook._post_message = send_message
    for event_id in "abc":
        webhook.publish(network.issue_alert(event_id, status="cancelled"))
    await wait_until(lambda: len(messages) >= 2)
    await asyncio.sleep(1)
    assert len(messages) == 2
    webhook.publish(network.issue_alert("live", age_s=-2 * TIMEOUT_S))
    await wait_until(lambda: messages[-1].key == ("report", "live"))


async def test_stalled_warning_cannot_arrive_after_its_cancellation(network, stalled_webhook):
    receiver, webhook = stalled_webhook
    webhook._timeout_s = 0.5
    webhook.publish(network.issue_alert(age_s=-2 * TIMEOUT_S))
    first, *_ = await receiver.wait_for_requests(1)
    webhook.publish(network.issue_alert(status="cancelled"))
    await wait_until(lambda: b"cancelled" in receiver.requests[-1].body and not first.is_open())


async def test_alarm_is_retried_promptly_after_status_500(
    network, start_gateway, start_receiver, monkeypatch
):
    monkeypatch.setattr(output, "_RETRY_DELAY_S_MIN", 2 * TIMEOUT_S)
    receiver = await start_receiver(500)
    gateway = await start_gateway(ntfy=(NtfyConfig(receiver.url, LATITUDE, LONGITUDE),))
    gateway.publish(network.issue_alert())
    assert (await receiver.wait_for_requests(2))[1].headers["Priority"] == "5"


async def test_history_files_with_one_stem_have_separate_records(
    network, start_gateway, start_receiver, tmp_path
):
    receiver, delivery = await start_receiver(), network.issue_alert("quake")
    for name in ("history.a", "history.b"):
        gateway = await start_gateway(
            history_file=tmp_path / name, webhook=(WebhookConfig(receiver.url, SECRET),)
        )
        gateway.publish(delivery)
        await gateway.wait_for_storage("quake", sent_count=1)
    assert len(receiver.requests) == 2


async def test_restart_repeats_no_version_that_was_sent_live(
    network, start_gateway, start_receiver, tmp_path
):
    receiver = await start_receiver()
    gateway = await start_gateway(
        history_file=tmp_path / "history", webhook=(WebhookConfig(receiver.url, SECRET),)
    )
    gateway.publish(delivery := network.issue_alert("quake", age_s=-600))
    await gateway.wait_for_storage("quake", sent_count=1)
    await gateway.stop()
    await gateway.start()
    gateway.publish(network.issue_alert("restored", age_s=-600))
    await gateway.wait_for_storage("restored", sent_count=2)
    gateway.publish(delivery)
    gateway.publish(network.issue_alert("last", age_s=-600))
    requests = await receiver.wait_for_requests(3)
    assert [json.loads(request.body)["event_id"] for request in requests] == ["quake", "restored", "last"]


async def test_restart_posts_the_unsent_messages_and_repeats_no_other(
    network, start_gateway, start_receiver, tmp_path
):
    receiver = await start_receiver()
    gateway = await start_gateway(
        history_file=tmp_path / "history", webhook=(WebhookConfig(receiver.url, SECRET),)
    )
    for event_id, request_count in (("sent", 2), ("unsent", 3)):
        gateway.publish(network.issue_alert(event_id, status="cancelled"))
        gateway.publish(network.explain_alert(event_id, en=f"Text {event_id}."))
        await receiver.wait_for_requests(request_count)
        await gateway.wait_for_storage(f"Text {event_id}.", sent_count=2)
        receiver.is_responsive.clear()
    await gateway.stop()
    receiver.requests.clear()
    receiver.is_responsive.set()
    await gateway.start()
    records = [json.loads(request.body) for request in await receiver.wait_for_requests(2)]
    assert [(record["event_id"], record.get("type")) for record in records] == [
        ("unsent", None),
        ("unsent", "explanation"),
    ]


CORRECTION_IS_UNREACHABLE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="without any peer, a missed correction looks like none"
)


@pytest.mark.parametrize("peer_state", ["up", "late", pytest.param("down", marks=CORRECTION_IS_UNREACHABLE)])
async def test_unsent_explanation_does_not_follow_a_correction_that_its_gateway_missed(
    network, start_gateway, start_receiver, tmp_path, peer_state, monkeypatch
):
    monkeypatch.setattr("quakemesh.gateway.outputs.corrections.RETRY_INTERVAL_S", 0.1, raising=False)
    config = {"webhook": (WebhookConfig((receiver := await start_receiver()).url, SECRET),)}
    other = await start_gateway()
    gateway = await start_gateway(
        history_file=tmp_path / "history", page=PageConfig(backup_urls=(other.url,)), **config
    )
    cancellation = network.issue_alert(status="cancelled")
    for item in (gateway, other):
        item.publish(cancellation)
    await gateway.wait_for_storage("cancelled", sent_count=1)
    receiver.is_responsive.clear()
    gateway.publish(network.explain_alert(en="Thunder."))
    await gateway.wait_for_storage("Thunder.", sent_count=1)
    await gateway.stop()
    receiver.requests.clear()
    receiver.is_responsive.set()
    other.publish(correction := network.explain_alert(en="A blast."))
    if peer_state != "up":
        await other.stop()
    await gateway.start()
    (request,) = await receiver.wait_for_requests(1)
    if peer_state == "late":
        await other.start()
        for update in (cancellation, correction):
            other.publish(update)
        request = await wait_until(
            lambda: b"A blast." in receiver.requests[-1].body and receiver.requests[-1]
        )
    assert json.loads(request.body)["texts"] == {"en": "A blast."}


@pytest.mark.parametrize("age_s", [28.5, 40])
async def test_restart_posts_a_quake_that_was_still_queued(
    network, start_gateway, start_receiver, tmp_path, age_s
):
    receiver = await start_receiver()
    gateway = await start_gateway(
        history_file=tmp_path / "history", webhook=(WebhookConfig(receiver.url, SECRET),)
    )
    for event_id in ("sent", "queued"):
        for _ in range(2):
            gateway.publish(delivery := network.issue_alert(event_id, age_s=age_s))
        await receiver.wait_for_requests(1)
        await gateway.wait_for_storage(event_id, sent_count=1)
        receiver.is_responsive.clear()
        receiver.requests.clear()
    await gateway.stop()
    await gateway.start()
    expected = {"event_id": "queued", "version": delivery.certificate.alert.version, "live": False}
    assert json.loads((await receiver.wait_for_requests(1))[0].body).items() >= expected.items()
