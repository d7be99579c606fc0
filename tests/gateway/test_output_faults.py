"""Real ntfy and Mosquitto servers that stall, restart, refuse or limit, with one or two gateways."""

import asyncio
import contextlib
import json
import os
import re
import signal
import sqlite3
import time
from collections import Counter

import aiohttp
import aiomqtt
import msgspec
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer
from msgspec.structs import replace
from paho.mqtt.packettypes import PacketTypes
from paho.mqtt.reasoncodes import ReasonCode

from quakemesh.gateway.config import MqttConfig, NtfyConfig
from quakemesh.gateway.outputs import claims, mqtt, ntfy, ntfy_server
from quakemesh.gateway.outputs.ntfy_server import NtfyServer, encode_claim
from quakemesh.gateway.outputs.output import Message, Output
from quakemesh.warning import policy
from quakemesh.warning.state import AlertVersion, WarningState
from quakemesh.warning.tables import WarningTable
from support.gateway.network import LATITUDE, LONGITUDE, build_past_delivery, build_state
from support.gateway.separate_quakes import SeparateQuakes
from support.gateway.tcp_proxy import open_tcp_proxy
from support.ports import find_free_port
from support.waiting import TIMEOUT_S, wait_until

READER_ADDRESS = "127.0.0.2"


class Ntfy:
    def __init__(self, start_program, directory):
        self.port, self._start_program, self._directory = find_free_port(), start_program, directory

    async def start(self, exempts_gateways=True, cache_duration="1m"):
        exempt_hosts = READER_ADDRESS + exempts_gateways * ",127.0.0.1"
        self.process = await self._start_program(
            *(self.port, "ntfy", "serve", "--listen-http", f"127.0.0.1:{self.port}"),
            *(
                "--cache-file",
                self._directory / "cache.db",
                "--cache-startup-queries",
                "pragma journal_mode = WAL;",
            ),
            *("--visitor-request-limit-exempt-hosts", exempt_hosts),
            *("--visitor-subscription-limit", "100000", "--cache-duration", cache_duration),
        )

    def build_config(self, topics=("area",), port=None):
        urls = (f"http://127.0.0.1:{port or self.port}/{topic}" for topic in topics)
        return {"ntfy": tuple(NtfyConfig(url, LATITUDE, LONGITUDE) for url in urls)}

    async def list_ids(self, priority=5, topics=("area",)):
        url = f"http://127.0.0.1:{self.port}/{','.join(topics)}/json?poll=1&scheduled=1"
        connector = aiohttp.TCPConnector(local_addr=(READER_ADDRESS, 0))
        async with aiohttp.ClientSession(connector=connector) as session, session.get(url) as response:
            events = [json.loads(line) async for line in response.content]
        return [event["sequence_id"] for event in events if event.get("priority") == priority]


class Mosquitto:
    """A persistent session collects the alarms."""

    def __init__(self, start_program, directory, exit_stack):
        self.port, self._start_program, self._directory = find_free_port(), start_program, directory
        self._exit_stack, self.records = exit_stack, []

    async def start(self, settings=""):
        (path := self._directory / "mosquitto.conf").write_text(
            f"user root\nlistener {self.port} 127.0.0.1\nallow_anonymous true\n"
            f"persistence true\npersistence_location {self._directory}/\n{settings}"
        )
        self.process = await self._start_program(self.port, "mosquitto", "-c", path)
        client = aiomqtt.Client("127.0.0.1", self.port, identifier="reader", clean_session=False)
        self._reader = await self._exit_stack.enter_async_context(client)
        await client.subscribe("quakemesh/alarm", 1)

    def build_config(self):
        return {"mqtt": (MqttConfig("127.0.0.1", LATITUDE, LONGITUDE, port=self.port),)}

    async def list_ids(self):
        while len(self._reader.messages):
            self.records.append(json.loads((await anext(self._reader.messages)).payload))
        return [record["event_id"] for record in self.records]

    async def read_payloads(self, topic):
        async with asyncio.timeout(TIMEOUT_S), aiomqtt.Client("127.0.0.1", self.port) as client:
            await client.subscribe(topic)
            await client.unsubscribe(topic)
            return [(await anext(client.messages)).payload for _ in range(len(client.messages))]


@pytest.fixture
def network():
    return SeparateQuakes()


@pytest.fixture(params=[Ntfy, Mosquitto])
async def server(request, start_program, tmp_path, exit_stack):
    arguments = (start_program, tmp_path)
    server = Ntfy(*arguments) if request.param is Ntfy else Mosquitto(*arguments, exit_stack)
    await server.start()
    return server


@pytest.fixture
def start_gateways(start_gateway, monkeypatch):
    """Return a function that starts and connects a gateway for each configuration."""

    async def subscribe_topics(client, topics, subscribe_topics=mqtt.MqttClient.subscribe_topics):
        refused_topics = await subscribe_topics(client, topics)
        if "quakemesh/alarm" in topics:
            connections.append(client)
        return refused_topics

    def report_status(server, label, report_status, initialize=NtfyServer.__init__):
        initialize(server, label, lambda status: (connections.append(server), report_status(status)))

    connections = []
    monkeypatch.setattr(mqtt.MqttClient, "subscribe_topics", subscribe_topics)
    monkeypatch.setattr(NtfyServer, "__init__", report_status)
    monkeypatch.setattr(claims, "TAKEOVER_DELAY_S", 3.0)  # A loaded machine does not exceed it.

    async def start(*configs):
        gateways = []
        for config in configs:
            connections.clear()
            gateways.append(await start_gateway(**config))
            await wait_until(lambda: connections)
        return gateways

    return start


async def publish_claim(server, delivery):
    """Act as a gateway that dies after its claim."""
    alert = delivery.certificate.alert
    claim = claims.Claim(1, "sound", alert.event_id, alert.issued_time)
    if isinstance(server, Ntfy):
        url = f"http://127.0.0.1:{server.port}/area-gateways/{encode_claim(claim)}/clear"
        async with aiohttp.request("PUT", url, raise_for_status=True):
            return
    async with aiomqtt.Client("127.0.0.1", server.port, identifier="claimant") as client:
        await client.publish("quakemesh/gateway", msgspec.json.encode(claim), 1)


async def wait_for_ids(server, count, **query):
    async def has_count():
        return len(await server.list_ids(**query)) >= count

    await wait_until(has_count)
    return await server.list_ids(**query)


async def list_alarms_before_drills(network, server, gateways, prefix="drill"):
    """A gateway sends alarms in order, so it has dealt with the earlier ones once its own drill appears."""
    drill_ids = {f"{prefix}{index}": gateway for index, gateway in enumerate(gateways)}
    for event_id, gateway in drill_ids.items():
        gateway.publish(network.issue_alert(event_id, drill=True))

    async def has_drills():
        return drill_ids.keys() <= set(await server.list_ids())

    await wait_until(has_drills)
    return [event_id for event_id in await server.list_ids() if not re.fullmatch(r"drill\d+", event_id)]


def test_real_alarm_that_keeps_failing_precedes_a_drill(network):
    def build_message(**fields):
        delivery = network.issue_alert(**fields)
        version = AlertVersion(delivery.certificate, delivery.deadline)
        state = WarningState(delivery.warning_id, (version,))
        return Message.from_action(policy.Action("sound", state, version, state.warning_id, is_live=True))

    real, drill = build_message(), build_message(event_id="drill", drill=True)
    real.attempt_count = 100
    assert max((drill, real), key=Output._rank_message) is real


async def test_three_gateways_send_each_simultaneous_alarm_once(network, server, start_gateways):
    gateways = await start_gateways(*3 * [server.build_config()])
    event_ids = [f"drill{index}x" for index in range(3)]
    for count, event_id in enumerate(event_ids, start=1):
        delivery = network.issue_alert(event_id, drill=True, age_s=-TIMEOUT_S)
        for gateway in gateways:
            gateway.publish(delivery)
        await wait_for_ids(server, count)
    assert await list_alarms_before_drills(network, server, gateways) == event_ids


async def test_alarm_is_sent_if_the_first_gateway_to_claim_it_dies(network, server, start_gateways):
    gateways = await start_gateways(server.build_config(), server.build_config())
    await publish_claim(server, delivery := network.issue_alert())
    start_time = time.monotonic()
    for gateway in gateways:
        gateway.publish(delivery)
    await wait_for_ids(server, 1)
    assert time.monotonic() - start_time >= claims.TAKEOVER_DELAY_S
    assert await list_alarms_before_drills(network, server, gateways) == ["a"]


async def test_gateway_that_died_earlier_delays_no_alarm(network, server, start_gateways, monkeypatch):
    monkeypatch.setattr(claims, "TAKEOVER_DELAY_S", 2 * TIMEOUT_S)
    survivor, other = await start_gateways(server.build_config(), server.build_config())
    other.publish(network.issue_alert("earlier", drill=True))
    await wait_for_ids(server, 1)
    await other.stop()
    survivor.publish(network.issue_alert())
    assert await wait_for_ids(server, 2) == ["earlier", "a"]


async def test_stronger_shaking_under_the_same_id_sounds_again_once(
    network, server, start_gateways, monkeypatch
):
    for module in (claims, policy):
        monkeypatch.setattr(module, "ALARM_DURATION_S", 3.0)
    gateways = await start_gateways(server.build_config(), server.build_config())
    origin_time = time.time()
    for count, magnitude in enumerate((3.8, 7.0), start=1):
        delivery = network.issue_alert(magnitude=magnitude, origin_time=origin_time)
        for gateway in gateways:
            gateway.publish(delivery)
        await wait_for_ids(server, count)
        assert await list_alarms_before_drills(network, server, gateways, f"drill{count}") == count * ["a"]
        await asyncio.sleep(5 * (count == 1))


@pytest.mark.parametrize(("message_age_s", "expected_ids"), [(11, ["a"]), (0, [])])
def test_first_alarm_that_was_sent_late_does_not_stand_for_the_second(network, message_age_s, expected_ids):
    state, log = build_state(network.issue_alert()), claims.TopicLog(WarningTable())
    issued_time = state.latest.alert.issued_time
    log.add_claim(claims.Claim(1, "sound", "a", issued_time - 31))
    log.add_message("a", issued_time - message_age_s, is_cancellation=False)
    assert log.list_missing_ids(policy.Action("sound", state, state.latest, "a")) == expected_ids


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="neither server can publish on a condition")
async def test_gateway_that_stalls_after_its_claim_repeats_no_alarm(
    network, server, start_gateways, monkeypatch
):
    async def publish_after_the_other(output, *arguments, **options):
        if not stalled_outputs:
            stalled_outputs.append(output)
            gateways[1].publish(alarm)
            await wait_for_ids(server, 1)
        await publish(output, *arguments, **options)

    target = (
        (ntfy.NtfyOutput, "_publish_text")
        if isinstance(server, Ntfy)
        else (mqtt.MqttOutput, "_publish_record")
    )
    gateways = await start_gateways(server.build_config(), server.build_config())
    publish, stalled_outputs = getattr(*target), []
    monkeypatch.setattr(*target, publish_after_the_other)
    gateways[0].publish(alarm := network.issue_alert(age_s=-600))
    await wait_for_ids(server, 1)
    assert await list_alarms_before_drills(network, server, gateways) == ["a"]


async def test_alarm_during_a_restart_of_the_server_is_sent_once(network, server, start_gateways):
    gateways = await start_gateways(server.build_config(), server.build_config())
    server.process.terminate()
    await wait_until(lambda: server.process.poll() is not None)
    delivery = network.issue_alert()
    for gateway in gateways:
        gateway.publish(delivery)
    await asyncio.sleep(0.5)
    await server.start()
    assert await list_alarms_before_drills(network, server, gateways) == ["a"]


async def test_stalled_server_gets_a_live_alarm_once_and_no_expired_one(network, server, start_gateways):
    (gateway,) = await start_gateways(server.build_config())
    server.process.send_signal(signal.SIGSTOP)
    await asyncio.sleep(0.2)
    gateway.publish(network.issue_alert("expired", age_s=29))
    gateway.publish(network.issue_alert("live", age_s=-100))
    await asyncio.sleep(4)
    server.process.send_signal(signal.SIGCONT)
    assert await list_alarms_before_drills(network, server, [gateway]) == ["live"]


@pytest.mark.parametrize(("interval_s", "expected_ids"), [(0.5, ["east"]), (4.0, ["east", "west"])])
async def test_sides_of_a_partition_sound_once_for_each_quake(
    network, server, start_gateways, interval_s, expected_ids
):
    gateways = await start_gateways(server.build_config(), server.build_config())
    west = network.issue_alert("west")
    origin_time = west.certificate.alert.solution.origin_time - interval_s
    gateways[1].publish(network.issue_alert("east", origin_time=origin_time))
    await wait_for_ids(server, 1)
    gateways[0].publish(west)
    assert await list_alarms_before_drills(network, server, gateways) == expected_ids


async def test_cancellation_names_the_alarm_of_the_other_side_of_a_partition(network, server, start_gateways):
    gateways = await start_gateways(server.build_config(), server.build_config())
    origin_time = time.time()
    gateways[1].publish(network.issue_alert("east", origin_time=origin_time))
    await wait_for_ids(server, 1)
    gateways[0].publish(network.issue_alert("west", origin_time=origin_time))
    assert await list_alarms_before_drills(network, server, gateways[:1]) == ["east"]
    gateways[0].publish(network.issue_alert("west", status="cancelled", origin_time=origin_time))
    if isinstance(server, Ntfy):
        assert await wait_for_ids(server, 1, priority=3) == ["east"]
    else:
        await wait_for_ids(server, 3)
        assert server.records[-1]["linked_event_ids"] == ["east"]


async def test_gateway_that_missed_a_cancellation_sends_no_alarm_after_it(network, server, start_gateways):
    first, second = await start_gateways(server.build_config(), server.build_config())
    first.publish(alarm := network.issue_alert(age_s=-600))
    await wait_for_ids(server, 1)
    first.publish(network.issue_alert(status="cancelled"))
    await (wait_for_ids(server, 1, priority=3) if isinstance(server, Ntfy) else wait_for_ids(server, 2))
    sent_ids = await server.list_ids()
    second.publish(alarm)
    assert await list_alarms_before_drills(network, server, [second]) == sent_ids


@pytest.mark.parametrize("is_topic_read_first", [True, False])
async def test_gateway_that_missed_an_alarm_cancels_it_where_the_topic_has_it(
    network, server, start_gateway, start_gateways, is_topic_read_first
):
    """It knows only the last version, which is too weak to sound."""
    (sender,) = await start_gateways(server.build_config())
    sender.publish(network.issue_alert("quake"))
    await wait_for_ids(server, 1)
    await list_alarms_before_drills(network, server, [sender])
    await sender.stop()
    server.process.send_signal(signal.SIGSTOP)
    gateway = await start_gateway(**server.build_config())
    if is_topic_read_first:
        server.process.send_signal(signal.SIGCONT)
        await asyncio.sleep(1)
    for event_id in ("never_sounded", "quake"):
        gateway.publish(network.issue_alert(event_id, status="cancelled", magnitude=2.0))
    await asyncio.sleep(0.2)
    server.process.send_signal(signal.SIGCONT)
    if isinstance(server, Ntfy):
        assert await wait_for_ids(server, 1, priority=3) == ["quake"]
    else:
        assert await wait_for_ids(server, 3) == ["quake", "drill0", "quake"]
        assert server.records[-1]["event_type"] == "cancelled"


@pytest.mark.parametrize("server", [Mosquitto], indirect=True)
async def test_refused_subscription_is_retried(network, server, start_gateway, monkeypatch):
    async def subscribe(client, topics):
        clients.append(client)
        if clients.count(client) == 1:
            return [ReasonCode(PacketTypes.SUBACK, "Not authorized")] * len(topics)
        return await aiomqtt.Client.subscribe(client, topics)

    monkeypatch.setattr(mqtt.MqttClient, "subscribe", subscribe)
    clients, gateways = [], []
    for count in (2, 4):
        gateways.append(await start_gateway(**server.build_config()))
        await wait_until(lambda count=count: len(clients) == count)
    await asyncio.sleep(1)
    delivery = network.issue_alert()
    for gateway in gateways:
        gateway.publish(delivery)
    assert await list_alarms_before_drills(network, server, gateways) == ["a"]


@pytest.mark.parametrize("server", [Ntfy], indirect=True)
async def test_tags_in_the_url_do_not_filter_what_a_gateway_reads(network, server, start_gateways):
    config = server.build_config(["area?tags=warning"])
    gateways = await start_gateways(config, config)
    delivery = network.issue_alert()
    for gateway in gateways:
        gateway.publish(delivery)
    assert await list_alarms_before_drills(network, server, gateways) == ["a"]


async def test_gateway_that_missed_an_alarm_cancels_it_although_the_broker_has_no_record(
    network, start_program, start_gateway, tmp_path, exit_stack
):
    await (server := Mosquitto(start_program, tmp_path, exit_stack)).start("retain_available false\n")
    sender = await start_gateway(**server.build_config())
    sender.publish(network.issue_alert("quake"))
    await wait_for_ids(server, 1)
    await sender.stop()
    gateway = await start_gateway(**server.build_config())
    gateway.publish(network.issue_alert("quake", status="cancelled", magnitude=2.0))
    gateway.publish(network.issue_alert("strong", status="cancelled"))
    assert (await wait_for_ids(server, 2))[1] == "quake"


@pytest.mark.parametrize("setting", ["max_qos 0", "allow_zero_length_clientid false"])
async def test_restrictive_broker_gets_one_alarm(
    network, start_program, start_gateways, tmp_path, exit_stack, setting
):
    await (server := Mosquitto(start_program, tmp_path, exit_stack)).start(f"{setting}\n")
    gateways, delivery = (
        await start_gateways(server.build_config(), server.build_config()),
        network.issue_alert(),
    )
    for gateway in gateways:
        gateway.publish(delivery)
    assert await list_alarms_before_drills(network, server, gateways) == ["a"]


@pytest.mark.parametrize("server", [Mosquitto], indirect=True)
async def test_position_far_from_the_network_is_reported(server, start_gateway, caplog):
    async def fetch_problems():
        async with aiohttp.request("GET", f"{gateway.url}/health") as response:
            return (await response.json())["output_problems"]

    (config,) = server.build_config()["mqtt"]
    nearby = replace(config, latitude=LATITUDE + 3, topic="nearby")
    gateway = await start_gateway(mqtt=(nearby, replace(config, longitude=-LONGITUDE)))
    assert list(await wait_until(fetch_problems)) == ["mqtt 2"]
    assert "9,300 km from the network; check their signs" in caplog.text
    for topic, expected in (("nearby", b"online"), ("quakemesh", b"offline")):
        assert await wait_until(lambda topic=topic: server.read_payloads(f"{topic}/status")) == [expected]


async def test_refused_discovery_is_logged_and_blocks_no_alarm(
    network, start_program, start_gateways, tmp_path, exit_stack, caplog
):
    (acl_file := tmp_path / "acl").write_text("topic quakemesh/#\n")
    await (server := Mosquitto(start_program, tmp_path, exit_stack)).start(f"acl_file {acl_file}\n")
    (gateway,) = await start_gateways(server.build_config())
    gateway.publish(network.issue_alert())
    assert await wait_for_ids(server, 1) == ["a"]
    assert "refused a message to homeassistant/event" in caplog.text


@pytest.fixture
async def unsent_explanations_file(network, start_gateway, tmp_path):
    """A history file with explanations of the events "a" and "b", which no output has sent."""
    gateway = await start_gateway(history_file=tmp_path / "history")
    for event_id in "ab":
        gateway.publish(network.issue_alert(event_id, magnitude=2.0))
        gateway.publish(network.explain_alert(event_id, en=f"Thunder {event_id}."))
    await gateway.wait_for_storage("Thunder b.", sent_count=0)
    await gateway.stop()
    return gateway.history_file


@pytest.mark.parametrize("server", [Mosquitto], indirect=True)
async def test_restored_explanation_is_sent_unless_the_broker_has_had_its_correction(
    network, server, start_gateway, unsent_explanations_file
):
    async def receive_text():
        return json.loads((await anext(client.messages)).payload)["texts"]["en"]

    async with asyncio.timeout(TIMEOUT_S), aiomqtt.Client("127.0.0.1", server.port) as client:
        await client.subscribe("quakemesh/explanation")
        (other := await start_gateway(**server.build_config())).publish(network.issue_alert(magnitude=2.0))
        other.publish(network.explain_alert(en="A blast."))
        assert await receive_text() == "A blast."
        await wait_until(lambda: server.read_payloads("quakemesh/sent/a/#"))
        await start_gateway(history_file=unsent_explanations_file, **server.build_config())
        assert await receive_text() == "Thunder b."


NO_RECORD_REMAINS = pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="with the gateway's disk and ntfy's cache lost, no record remains",
)
EXCEEDS_BURST = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="ntfy accepts a burst of only 60 requests by default"
)
RETRIES_UNCACHED_MESSAGE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="iPhones get only a message that ntfy has stored"
)


@pytest.mark.parametrize("server", [Ntfy], indirect=True)
class TestNtfy:
    async def test_cancellation_replaces_the_alarms_of_all_merged_ids(self, network, server, start_gateways):
        (gateway,) = await start_gateways(server.build_config())
        for event_id in "ab":
            gateway.publish(network.issue_alert(event_id))
        await wait_for_ids(server, 2)
        gateway.publish(network.issue_alert("a", status="cancelled", linked_event_ids=("b",)))
        assert await wait_for_ids(server, 2, priority=3) == ["a", "b"]

    async def test_sides_of_a_partition_sound_once_although_the_first_alarm_is_on_another_topic(
        self, network, server, start_gateway, start_gateways
    ):
        (other,) = await start_gateways(server.build_config())
        (shared,), (own,) = (server.build_config([topic])["ntfy"] for topic in ("area", "own"))
        gateway = await start_gateway(ntfy=(replace(own, alarm_intensity=1), shared))
        origin_time = time.time()
        for topic, magnitude in (("own", 2.5), ("area", 6.0)):
            gateway.publish(network.issue_alert("east", origin_time=origin_time, magnitude=magnitude))
            await wait_for_ids(server, 1, topics=[topic])
        other.publish(network.issue_alert("west", origin_time=origin_time))
        assert await list_alarms_before_drills(network, server, [other]) == ["east"]

    async def test_two_gateways_sound_once_on_40_topics(self, network, server, start_gateways):
        topics = [f"area{index}" for index in range(40)]
        gateways = await start_gateways(server.build_config(topics), server.build_config(topics))
        delivery = network.issue_alert()
        for gateway in gateways:
            gateway.publish(delivery)
        gateways[0].publish(network.issue_alert("drill", drill=True))
        assert Counter(await wait_for_ids(server, 80, topics=topics)) == {"a": 40, "drill": 40}

    async def test_polls_of_40_topics_leave_half_of_the_subscription_limit_to_another_gateway(
        self, network, server, start_gateways, monkeypatch
    ):
        request, polls, poll_counts = NtfyServer._request, [], []

        async def count_polls(self, topic, method, url, *arguments, **options):
            if "poll" in url.query:
                polls.append(url)
                poll_counts.append(len(polls))
                await asyncio.sleep(0.1)
                polls.pop()
            return await request(self, topic, method, url, *arguments, **options)

        monkeypatch.setattr(NtfyServer, "_request", count_polls)
        topics = [f"area{index}" for index in range(40)]
        (gateway,) = await start_gateways(server.build_config(topics))
        gateway.publish(network.issue_alert())
        await wait_for_ids(server, 40, topics=topics)
        assert max(poll_counts) <= 15

    async def test_gateway_with_a_silently_dead_connection_repeats_nothing(
        self, network, server, start_gateways
    ):
        async with open_tcp_proxy(server.port) as proxy:
            gateways = await start_gateways(server.build_config(port=proxy.port), server.build_config())
            proxy.silence_connections()
            delivery = network.issue_alert()
            for gateway in gateways:
                gateway.publish(delivery)
            assert await list_alarms_before_drills(network, server, gateways) == ["a"]

    @pytest.mark.xfail(
        strict=True, raises=AssertionError, reason="ntfy can neither expire nor delete one cached message"
    )
    async def test_phone_that_reconnects_gets_no_expired_alarm(self, network, server, start_gateways):
        (gateway,) = await start_gateways(server.build_config())
        gateway.publish(network.issue_alert())
        await wait_for_ids(server, 1)
        gateway.publish(network.issue_alert(age_s=60))
        await asyncio.sleep(2)
        assert await server.list_ids() == []

    async def test_later_explanation_replaces_the_earlier_one(self, network, server, start_gateways):
        (gateway,) = await start_gateways(server.build_config())
        gateway.publish(network.issue_alert(magnitude=2.0))
        for count, text in enumerate(("Thunder.", "A blast.", "Thunder."), start=1):
            await asyncio.sleep(0.2)
            gateway.publish(network.explain_alert(age_s=-10 * count, en=text))
            assert await wait_for_ids(server, count, priority=2) == count * ["explanation-a"]

    async def test_restored_cancellation_that_the_cache_has_lost_is_silent(
        self, network, server, start_gateways
    ):
        restored = build_past_delivery(network.issue_alert(status="cancelled").certificate, "a")
        (gateway,) = await start_gateways(server.build_config())
        await asyncio.sleep(0.2)
        gateway.publish(restored)
        gateway.publish(
            build_past_delivery(network.issue_alert("new", status="cancelled").certificate, "new")
        )
        assert await wait_for_ids(server, 1, priority=3) == ["new"]
        assert await wait_for_ids(server, 1, priority=2) == ["a"]

    async def test_replacements_of_12_topics_are_scheduled_at_once(self, network, server, start_gateways):
        topics = [f"area{index}" for index in range(12)]
        (gateway,) = await start_gateways(server.build_config(topics))
        gateway.publish(network.issue_alert())
        await wait_for_ids(server, 12, topics=topics)
        await asyncio.sleep(2)
        assert len(await server.list_ids(priority=2, topics=topics)) == 12

    @pytest.mark.parametrize(
        ("has_disk", "silent_ids"),
        [(True, []), (False, ["a"]), pytest.param(False, [], marks=NO_RECORD_REMAINS)],
    )
    async def test_restart_repeats_no_cancellation_that_the_cache_has_lost(
        self, network, server, start_gateways, tmp_path, has_disk, silent_ids
    ):
        history_file = tmp_path / "history" if has_disk else None
        (gateway,) = await start_gateways(server.build_config() | {"history_file": history_file})
        gateway.publish(cancellation := network.issue_alert(status="cancelled"))
        await wait_for_ids(server, 1, priority=3)
        if has_disk:
            await gateway.wait_for_storage("cancelled", sent_count=1)
        await gateway.stop()
        server.process.kill()
        server.process.wait()
        for path in tmp_path.glob("cache.db*"):
            path.unlink()
        await server.start()
        await gateway.start()
        gateway.publish(network.issue_alert("restored", magnitude=2.0))
        if has_disk:
            await gateway.wait_for_storage("restored", sent_count=1)
        gateway.publish(build_past_delivery(cancellation.certificate, "a"))
        gateway.publish(network.issue_alert("new", status="cancelled"))
        assert await wait_for_ids(server, 1, priority=3) == ["new"]
        assert await wait_for_ids(server, len(silent_ids), priority=2) == silent_ids

    async def test_server_that_stalls_after_the_claim_publishes_no_expired_alarm(
        self, network, server, start_gateways, monkeypatch
    ):
        async def stall_server(*arguments):
            events = await claim_message(*arguments)
            server.process.send_signal(signal.SIGSTOP)
            os.waitpid(server.process.pid, os.WUNTRACED)
            monkeypatch.setattr(NtfyServer, "claim_message", claim_message)
            return events

        claim_message = NtfyServer.claim_message
        (gateway,) = await start_gateways(server.build_config())
        monkeypatch.setattr(NtfyServer, "claim_message", stall_server)
        gateway.publish(network.issue_alert(age_s=29))
        await asyncio.sleep(2)
        server.process.send_signal(signal.SIGCONT)
        assert await list_alarms_before_drills(network, server, [gateway]) == []

    async def test_wrong_clock_of_a_proxy_loses_no_alarm(self, network, server, start_gateways, monkeypatch):
        monkeypatch.setattr(ntfy_server, "mktime_tz", lambda _fields: time.time() - 3600)
        (gateway,) = await start_gateways(server.build_config())
        gateway.publish(network.issue_alert())
        assert await list_alarms_before_drills(network, server, [gateway]) == ["a"]

    async def test_alarm_of_an_hour_ago_is_replaced_at_a_start(self, server, start_gateways, tmp_path):
        config, headers = server.build_config(), {"Priority": "5", "Sequence-ID": "a", "Title": "Earthquake"}
        async with aiohttp.request("POST", config["ntfy"][0].url, headers=headers):
            with contextlib.closing(sqlite3.connect(tmp_path / "cache.db")) as cache, cache:
                cache.execute("UPDATE messages SET time = time - 3600")
        await start_gateways(config)
        assert await wait_for_ids(server, 1, priority=2) == ["a"]

    async def test_restored_explanation_is_sent_unless_the_topic_has_a_later_text(
        self, network, server, start_gateways, unsent_explanations_file
    ):
        (other,) = await start_gateways(config := server.build_config())
        other.publish(network.issue_alert(magnitude=2.0))
        other.publish(network.explain_alert(en="A blast."))
        await wait_for_ids(server, 1, priority=2)
        await start_gateways(config | {"history_file": unsent_explanations_file})
        assert await wait_for_ids(server, 2, priority=2) == ["explanation-a", "explanation-b"]

    async def test_alarm_of_a_gateway_that_died_is_replaced(self, server, start_gateways, monkeypatch):
        monkeypatch.setattr(ntfy, "REPLACEMENT_DELAY_S", 0)
        config, headers = server.build_config(), {"Priority": "5", "Sequence-ID": "a", "Title": "Earthquake"}
        async with aiohttp.request("POST", config["ntfy"][0].url, headers=headers):
            await start_gateways(config)
        assert await wait_for_ids(server, 1, priority=2) == ["a"]


async def test_default_limit_of_ntfy_lasts_for_four_quakes_on_10_topics_just_after_a_start(
    network, start_program, start_gateways, tmp_path, caplog
):
    await (server := Ntfy(start_program, tmp_path)).start(exempts_gateways=False)
    topics = [f"area{index}" for index in range(10)]
    (gateway,) = await start_gateways(server.build_config(topics))
    for count in range(1, 5):
        gateway.publish(network.issue_alert(f"quake{count}"))
        await wait_for_ids(server, count * len(topics), topics=topics)
    assert "status 429" not in caplog.text


@pytest.mark.parametrize("topic_count", [56, pytest.param(80, marks=EXCEEDS_BURST)])
async def test_default_limit_of_ntfy_lasts_for_a_quake_just_after_a_start(
    network, start_program, start_gateways, tmp_path, caplog, topic_count
):
    """The alert has 3 s left, which is less than the server takes to allow one more request."""

    async def has_ended():
        return "dropped an expired" in caplog.text or len(await server.list_ids(topics=topics)) == topic_count

    await (server := Ntfy(start_program, tmp_path)).start(exempts_gateways=False)
    topics = [f"area{index}" for index in range(topic_count)]
    (gateway,) = await start_gateways(server.build_config(topics))
    await asyncio.sleep(1)
    gateway.publish(network.issue_alert(age_s=27))
    await wait_until(has_ended)
    assert len(await server.list_ids(topics=topics)) == topic_count
    assert "status 429" not in caplog.text


@pytest.mark.parametrize(("topic_count", "is_exempt"), [(9, False), (10, False), (10, True)])
async def test_more_than_nine_topics_without_an_exemption_are_reported(
    start_program, start_gateways, tmp_path, topic_count, is_exempt
):
    await (server := Ntfy(start_program, tmp_path)).start(exempts_gateways=is_exempt)
    (gateway,) = await start_gateways(server.build_config([f"area{index}" for index in range(topic_count)]))
    async with aiohttp.request("GET", f"{gateway.url}/health") as response:
        problem = (await response.json())["output_problems"].get("server of ntfy 1", "")
    assert ("visitor-request-limit-exempt-hosts" in problem) == (topic_count > 9 and not is_exempt)


async def test_outage_of_ntfy_is_reported_before_an_alarm_needs_it(
    start_program, start_gateways, tmp_path, monkeypatch
):
    async def has_problem(expected):
        async with aiohttp.request("GET", f"{gateway.url}/health") as response:
            return bool((await response.json())["output_problems"]) == expected

    monkeypatch.setattr(ntfy_server, "CHECK_INTERVAL_S", 0.2)
    await (server := Ntfy(start_program, tmp_path)).start()
    (gateway,) = await start_gateways(server.build_config())
    assert await has_problem(False)
    server.process.kill()
    await wait_until(lambda: has_problem(True))
    await server.start()
    await wait_until(lambda: has_problem(False))


@pytest.mark.parametrize("server", [Mosquitto], indirect=True)
async def test_status_is_offline_while_the_sensors_near_the_position_are_down(server, start_gateways):
    async def has_status(expected):
        return await server.read_payloads("quakemesh/status") == [expected]

    (gateway,) = await start_gateways(server.build_config())
    await wait_until(lambda: has_status(b"online"))
    gateway.coverage = replace(gateway.coverage, rows=((9, 0, 0),), lost_rows=((0, -1, 1),))
    await wait_until(lambda: has_status(b"offline"))
    gateway.coverage = replace(gateway.coverage, rows=((0, -1, 1),), lost_rows=((9, 0, 0),))
    await wait_until(lambda: has_status(b"online"))


async def test_discovery_is_repeated_when_home_assistant_starts(
    start_program, start_gateway, tmp_path, exit_stack
):
    async def announce_start():
        await client.publish("homeassistant/status", "online", 1)
        return len(client.messages)

    await (server := Mosquitto(start_program, tmp_path, exit_stack)).start("retain_available false\n")
    async with asyncio.timeout(TIMEOUT_S), aiomqtt.Client("127.0.0.1", server.port) as client:
        await client.subscribe("homeassistant/event/#")
        await start_gateway(**server.build_config())
        first = await anext(client.messages)
        await wait_until(announce_start)
        assert (await anext(client.messages)).payload == first.payload


async def test_broker_that_hides_the_claims_delays_no_alarm(
    network, start_program, start_gateways, tmp_path, exit_stack, monkeypatch
):
    monkeypatch.setattr(claims, "TAKEOVER_DELAY_S", 2 * TIMEOUT_S)
    (acl_file := tmp_path / "acl").write_text("topic deny quakemesh/gateway\ntopic #\n")
    await (server := Mosquitto(start_program, tmp_path, exit_stack)).start(f"acl_file {acl_file}\n")
    (gateway,) = await start_gateways(server.build_config())
    await wait_until(lambda: server.read_payloads("quakemesh/status"))
    gateway.publish(network.issue_alert())
    assert await wait_for_ids(server, 1) == ["a"]


async def test_short_cache_drops_an_alarm_and_loses_no_cancellation(
    network, start_program, start_gateways, tmp_path, monkeypatch, caplog
):
    async def is_cache_empty():
        return not await server.list_ids()

    monkeypatch.setenv("NTFY_MANAGER_INTERVAL", "5s")
    await (server := Ntfy(start_program, tmp_path)).start(cache_duration="5s")
    (gateway,) = await start_gateways(server.build_config())
    gateway.publish(network.issue_alert())
    await wait_for_ids(server, 1)
    await wait_until(is_cache_empty)
    gateway.publish(network.issue_alert(status="cancelled"))
    assert await wait_for_ids(server, 1, priority=3) == ["a"]
    assert "expired alarm" not in caplog.text


@pytest.mark.parametrize("is_partitioned", [False, True])
async def test_two_gateways_sound_once_on_20_topics_of_a_limited_server(
    network, start_program, start_gateways, tmp_path, monkeypatch, is_partitioned
):
    monkeypatch.setenv("NTFY_VISITOR_REQUEST_LIMIT_BURST", "120")  # The two share an address.
    await (server := Ntfy(start_program, tmp_path)).start(exempts_gateways=False)
    topics = [f"area{index}" for index in range(20)]
    gateways = await start_gateways(server.build_config(topics), server.build_config(topics[::-1]))
    origin_time = time.time()
    delivery = network.issue_alert(origin_time=origin_time)
    gateways[0].publish(delivery)
    gateways[1].publish(network.issue_alert("b", origin_time=origin_time) if is_partitioned else delivery)
    await wait_for_ids(server, len(topics), topics=topics)
    await asyncio.sleep(claims.TAKEOVER_DELAY_S + 1)
    assert len(await server.list_ids(topics=topics)) == len(topics)


async def test_replacements_and_explanations_leave_the_requests_for_an_aftershock(
    network, start_program, start_gateway, tmp_path, caplog, monkeypatch
):
    monkeypatch.setattr(ntfy, "REPLACEMENT_DELAY_S", 0)
    await (server := Ntfy(start_program, tmp_path)).start(exempts_gateways=False)
    topics = [f"area{index}" for index in range(20)]
    gateway = await start_gateway(**server.build_config(topics))
    gateway.publish(network.issue_alert())
    gateway.publish(network.explain_alert(en="A blast."))
    await wait_for_ids(server, 1, priority=2, topics=topics)
    await asyncio.sleep(2.5)
    gateway.publish(network.issue_alert("b"))
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(wait_for_ids(server, 40, topics=topics), 30)
    assert Counter(await server.list_ids(topics=topics)) == {"a": 20, "b": 20}
    assert "status 429" not in caplog.text


async def test_replacement_is_retried_without_its_alarm(network, start_gateway, start_receiver):
    receiver = await start_receiver(200, 503)
    gateway = await start_gateway(ntfy=(NtfyConfig(f"{receiver.url}/area", LATITUDE, LONGITUDE),))
    gateway.publish(network.issue_alert())
    assert [request.headers["Priority"] for request in await receiver.wait_for_requests(3)] == ["5", "2", "2"]


async def test_online_status_is_refreshed_and_does_not_outlive_a_crash_of_the_broker(
    start_program, start_gateways, tmp_path, monkeypatch, exit_stack
):
    async def has_status(is_online):
        return (await server.read_payloads("quakemesh/status") == [b"online"]) == is_online

    monkeypatch.setattr(mqtt, "STATUS_LIFETIME_S", 3)
    await (server := Mosquitto(start_program, tmp_path, exit_stack)).start("autosave_interval 1\n")
    (gateway,) = await start_gateways(server.build_config())
    await asyncio.sleep(4)
    await wait_until(lambda: has_status(is_online=True))
    server.process.kill()
    server.process.wait()
    await gateway.stop()
    await server.start()
    await wait_until(lambda: has_status(is_online=False))


async def test_alarm_that_the_broker_refuses_from_one_gateway_is_sent_by_the_other(
    network, start_program, start_gateways, tmp_path, exit_stack
):
    (acl_file := tmp_path / "acl").write_text("topic #\nuser limited\ntopic deny quakemesh/alarm\ntopic #\n")
    await (server := Mosquitto(start_program, tmp_path, exit_stack)).start(f"acl_file {acl_file}\n")
    limited = MqttConfig("127.0.0.1", LATITUDE, LONGITUDE, port=server.port, username="limited")
    gateways, delivery = (
        await start_gateways(server.build_config(), {"mqtt": (limited,)}),
        network.issue_alert(),
    )
    for gateway in reversed(gateways):
        gateway.publish(delivery)
        await asyncio.sleep(0.2)
    assert await wait_for_ids(server, 1) == ["a"]


async def test_broker_without_retained_messages_gets_each_alarm_once(
    network, start_program, start_gateways, tmp_path, exit_stack
):
    await (server := Mosquitto(start_program, tmp_path, exit_stack)).start("retain_available false\n")
    gateways = await start_gateways(server.build_config(), server.build_config())
    delivery = network.issue_alert(age_s=-TIMEOUT_S)
    for gateway in gateways:
        gateway.publish(delivery)
    assert await list_alarms_before_drills(network, server, gateways) == ["a"]


async def test_restart_during_a_quake_repeats_no_alarm_that_the_broker_has_not_retained(
    network, start_program, start_gateways, tmp_path, exit_stack
):
    await (server := Mosquitto(start_program, tmp_path, exit_stack)).start("retain_available false\n")
    (gateway,) = await start_gateways(server.build_config() | {"history_file": tmp_path / "history"})
    gateway.publish(network.issue_alert("quake", age_s=-TIMEOUT_S))
    await gateway.wait_for_storage("quake", sent_count=2)
    await gateway.stop()
    await gateway.start()
    gateway.publish(network.issue_alert("restored", magnitude=2.0))
    await gateway.wait_for_storage("restored", sent_count=3)
    gateway.publish(network.issue_alert("quake", age_s=-TIMEOUT_S))
    assert await list_alarms_before_drills(network, server, [gateway]) == ["quake"]


@pytest.mark.parametrize("server", [Mosquitto], indirect=True)
async def test_gateway_retains_the_record_of_an_alarm_whose_sender_died(network, server, start_gateways):
    (gateway,) = await start_gateways(server.build_config())
    async with aiomqtt.Client("127.0.0.1", server.port) as client:
        await client.publish("quakemesh/alarm", json.dumps({"event_id": "a", "event_type": "earthquake"}), 1)
    gateway.publish(network.issue_alert())
    assert await list_alarms_before_drills(network, server, [gateway]) == ["a"]
    assert await server.read_payloads("quakemesh/sent/a")


async def test_connection_that_the_broker_never_acknowledges_is_closed(start_gateway, monkeypatch):
    async def read_until_closed(reader, writer):
        with contextlib.suppress(ConnectionError), contextlib.closing(writer):
            await reader.read()
        is_closed.set()

    monkeypatch.setattr(mqtt, "REQUEST_TIMEOUT_S", 0.2)
    monkeypatch.setattr(mqtt, "_KEEPALIVE_S", 600)
    is_closed = asyncio.Event()
    with contextlib.closing(
        await asyncio.start_server(read_until_closed, "127.0.0.1", port := find_free_port())
    ):
        await start_gateway(mqtt=(MqttConfig("127.0.0.1", LATITUDE, LONGITUDE, port=port),))
        await wait_until(is_closed.is_set)


async def test_write_only_topic_does_not_double_the_alarms_of_another(
    network, start_program, start_gateways, tmp_path, monkeypatch
):
    monkeypatch.setenv("NTFY_AUTH_FILE", str(tmp_path / "users.db"))
    monkeypatch.setenv("NTFY_AUTH_ACCESS", "*:operator:write-only")
    await (server := Ntfy(start_program, tmp_path)).start()
    gateways = await start_gateways(server.build_config(["area", "operator"]))
    async with aiohttp.request("GET", f"http://127.0.0.1:{server.port}/operator/auth") as response:
        assert response.status == 403
    headers = {"Priority": "5", "Sequence-ID": "a", "Title": "Earthquake"}
    async with aiohttp.request("POST", f"http://127.0.0.1:{server.port}/area", headers=headers):
        await asyncio.sleep(1)
    gateways[0].publish(network.issue_alert())
    assert await list_alarms_before_drills(network, server, gateways) == ["a"]


@pytest.mark.parametrize("expected_count", [2, pytest.param(1, marks=RETRIES_UNCACHED_MESSAGE)])
async def test_message_that_ntfy_streams_but_cannot_store_is_repeated_once(
    network, start_gateway, expected_count
):
    """iPhones read only the cache, so the one repeat is safer than none."""

    async def handle_request(request):
        if request.method == "POST":
            sequence_ids.append(request.headers["Sequence-ID"])
        body = '{"code":50001,"http":500,"error":"internal server error"}'
        return web.Response() if request.method == "GET" else web.Response(status=500, text=body)

    sequence_ids = []
    async with RawTestServer(handle_request) as server:
        gateway = await start_gateway(ntfy=(NtfyConfig(str(server.make_url("/area")), LATITUDE, LONGITUDE),))
        for event_id in "ab":
            gateway.publish(network.issue_alert(event_id, status="cancelled"))
        await wait_until(lambda: "b" in sequence_ids)
    assert sequence_ids.count("a") == expected_count
