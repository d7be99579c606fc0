import asyncio
import base64
import contextlib
import itertools
import json
import logging
import re
import sqlite3
import sys
import time
from types import SimpleNamespace

import aiohttp
import msgspec
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer
from msgspec.structs import replace
from yarl import URL

from quakemesh.errors import InputError
from quakemesh.gateway.config import PushConfig, WebhookConfig
from quakemesh.gateway.feed import PartnersUpdate
from quakemesh.gateway.outputs import monitor
from quakemesh.gateway.push import connection, routes, sender, shard
from quakemesh.gateway.push.availability import AvailabilityMonitor
from quakemesh.gateway.push.shard_file import ShardFile
from quakemesh.gateway.push.subscriptions import (
    PushSubscription,
    SubscriptionStore,
    compute_subscription_id,
    find_push_service,
    find_shard_index,
)
from quakemesh.gateway.push.vapid import VapidSigner
from quakemesh.gateway.texts import describe_alert
from quakemesh.protocol.explanations import SignedExplanation
from quakemesh.seismology.alarm_area import compute_area_intensity
from quakemesh.uptime import get_uptime_s
from quakemesh.warning.policy import DEFAULT_ALARM_INTENSITY
from quakemesh.warning.state import AlertVersion
from support.gateway.https_proxy import NGINX, run_https_proxy
from support.gateway.network import LATITUDE, LONGITUDE, WEBHOOK_SECRET, build_past_delivery
from support.gateway.push_devices import Device, create_push_setup, read_subscriptions
from support.gateway.separate_quakes import SeparateQuakes
from support.gateway.tcp_proxy import filter_packets, open_tcp_proxy
from support.ports import find_free_port
from support.waiting import TIMEOUT_S, cancel_task, wait_until


class Sender(sender.PushSender):
    def publish(self, update):
        """Pass on the state that a gateway makes of a delivery or an explanation."""
        table, now = self._state.warnings, get_uptime_s()
        if isinstance(update, SignedExplanation):
            self.publish_update(table.add_explanation(update, now))
        else:
            self.publish_update(table.add_version(AlertVersion(update.certificate, update.deadline), now))


async def send_subscription(gateway, body, method="PUT", headers=None):
    async with aiohttp.request(method, f"{gateway.url}/v1/push", json=body, headers=headers) as response:
        return response.status


async def save_devices(config, devices):
    for device in devices:
        await SubscriptionStore(config).save_subscription(
            msgspec.convert(device.subscription, PushSubscription)
        )


@pytest.fixture
def network():
    return SeparateQuakes()


@pytest.fixture
def start_sender(exit_stack, tmp_path, caplog, monkeypatch):
    """Start a sender that has one request open per service, so that their order is fixed."""

    async def start(
        services, devices, history=(), stream_count=1, timeout_s=2 * TIMEOUT_S, roles=None, **fields
    ):
        caplog.set_level(logging.INFO)
        monkeypatch.setattr(connection, "STREAM_COUNT", stream_count)
        monkeypatch.setattr(connection, "REQUEST_TIMEOUT_S", timeout_s)
        catalog, config = create_push_setup(tmp_path, *(service.url for service in services))
        config = replace(config, **{"refresh_interval_s": 0.1} | fields)
        await exit_stack.enter_async_context(catalog.serve_catalog())
        await save_devices(config, devices)
        push_sender = Sender(config, 0, roles=roles)
        for update in history:
            push_sender.publish(update)
        exit_stack.push_async_callback(cancel_task, asyncio.create_task(push_sender.run(lambda: None)))
        await wait_until(lambda: f"has {len(devices)} subscriptions" in caplog.text)
        return push_sender, config

    return start


async def test_subscription_gets_an_alarm_that_precedes_the_next_refresh(
    network, start_receiver, start_sender
):
    service = await start_receiver()
    push_sender, config = await start_sender(
        [service], [Device(f"{service.url}/old")], refresh_interval_s=3600
    )
    await save_devices(config, [Device(f"{service.url}/new")])
    push_sender.publish(network.issue_alert(magnitude=7.0))
    assert [request.path for request in await service.wait_for_requests(2)] == ["/old", "/new"]


async def test_alarm_is_sent_with_the_catalog_and_the_registering_gateway_stopped(
    network, start_gateway, start_receiver, tmp_path, capfd
):
    service = await start_receiver()
    catalog, config = create_push_setup(tmp_path, service.url)
    device = Device(f"{service.url}/phone", language="es")
    async with catalog.serve_catalog():
        first_gateway = await start_gateway(push=replace(config, shard_indexes=()))
        assert await send_subscription(first_gateway, device.subscription) == 204
        assert device.receive_request(service.requests.pop())["type"] == "confirmation"
        await first_gateway.stop()
    async with catalog.serve_catalog():
        gateway = await start_gateway(push=config)
        await wait_until(lambda: "has 1 subscriptions" in capfd.readouterr().err)

    for magnitude in (2.0, 6.0, 6.5):
        gateway.publish(network.issue_alert(magnitude=magnitude))
    await service.wait_for_requests(1)
    gateway.publish(network.issue_alert(status="cancelled"))
    alarm, cancellation = await service.wait_for_requests(2)
    assert device.receive_request(alarm).items() >= {"title": "Sismo", "magnitude": 6.0}.items()
    assert device.receive_request(cancellation)["title"] == "Alerta cancelada"
    assert int(alarm.headers["TTL"]) <= 30
    assert alarm.headers["Topic"] == cancellation.headers["Topic"]


async def test_area_is_alarmed_if_only_its_nearest_edge_reaches_the_threshold(
    network, start_receiver, start_sender
):
    def predict_intensity(offset_degrees):
        return compute_area_intensity(
            delivery.certificate.alert.get_alarm_area(), latitude + offset_degrees, longitude
        )

    service = await start_receiver()
    device = Device(f"{service.url}/edge")
    push_sender, _ = await start_sender([service], [device])
    latitude, longitude = device.subscription["area"]
    for distance_degrees in itertools.count(0.1, 0.005):
        network.newest_alerts.clear()
        delivery = network.issue_alert(latitude=latitude + distance_degrees, longitude=longitude, age_s=-60)
        if predict_intensity(0) < DEFAULT_ALARM_INTENSITY:
            break
    assert predict_intensity(0.024) > DEFAULT_ALARM_INTENSITY
    push_sender.publish(network.issue_alert("far", latitude=latitude + distance_degrees + 0.05))
    push_sender.publish(delivery)
    push_sender.publish(network.issue_alert("drill", drill=True))
    requests = await service.wait_for_requests(2)
    assert [device.receive_request(request)["event_id"] for request in requests] == ["a", "drill"]


async def test_nearest_area_is_first_and_a_stalled_service_delays_no_other(
    network, start_receiver, start_sender
):
    stalled, service = await start_receiver(), await start_receiver(503)
    stalled.is_responsive.clear()
    offsets = {"unaffected": 5.0, "far": 0.2, "near": 0.05, "middle": -0.1}
    devices = [Device(f"{service.url}/{name}", LATITUDE + offset) for name, offset in offsets.items()]
    push_sender, _ = await start_sender([stalled, service], [Device(stalled.url), *devices])
    push_sender.publish(network.issue_alert())
    assert [request.path for request in await service.wait_for_requests(4)] == [
        "/near",
        "/middle",
        "/far",
        "/near",
    ]


@pytest.mark.parametrize(
    ("down_url", "expected_roles"), [("other", [0, 0, 1, 2]), ("partner-2", [0, 2, 0, 1])]
)
async def test_backups_follow_a_senders_own_recipients_unless_their_first_senders_domain_is_down(
    network, start_receiver, start_sender, down_url, expected_roles
):
    def create_device(role, distance_index):
        candidates = (f"{service.url}/{role}/{distance_index}/{number}" for number in itertools.count())
        endpoint = next(
            url for url in candidates if find_shard_index(compute_subscription_id(url), 3) == role
        )
        return Device(endpoint, LATITUDE + 0.05 * distance_index)

    service = await start_receiver()
    service.is_responsive.clear()
    devices = [create_device(*item) for item in ((1, 0), (2, 1), (0, 2), (0, 3))]
    roles = {0: frozenset(), 1: frozenset({"partner-1"}), 2: frozenset({"partner-2", "unwatched"})}
    fields = {"is_shared": True, "shard_count": 3, "shard_indexes": (0, 1, 2)}
    push_sender, _ = await start_sender([service], devices, roles=roles, **fields)
    push_sender.publish(network.issue_alert(magnitude=7.5))
    await service.wait_for_requests(1)
    push_sender.publish_update(PartnersUpdate(frozenset({down_url})))
    service.is_responsive.set()
    assert [int(item.path[1]) for item in await service.wait_for_requests(4)] == expected_roles


async def test_resident_with_a_priority_code_precedes_nearer_subscriptions_from_many_networks(
    network, start_gateway, start_receiver, start_sender, caplog
):
    service = await start_receiver()
    devices = [Device(f"{service.url}/{index}") for index in range(10)]
    devices[0].subscription["priority_code"] = "withdrawn-code"
    push_sender, config = await start_sender([service], devices, priority_codes=("resident-code",))
    gateway = await start_gateway(push=replace(config, shard_indexes=()))
    for name, offset_degrees in (("resident", 0.1), ("guessed", 0.15)):
        body = Device(f"{service.url}/{name}", LATITUDE + offset_degrees).subscription
        assert await send_subscription(gateway, body | {"priority_code": f"{name}-code"}) == 204
    await wait_until(lambda: "has 12 subscriptions" in caplog.text)
    service.requests.clear()
    push_sender.publish(network.issue_alert())
    paths = [request.path for request in await service.wait_for_requests(12)]
    assert (paths[0], paths[-1]) == ("/resident", "/guessed")


@pytest.mark.parametrize("address_format", ["192.0.2.1", "2001:db8:0:{}::1"])
async def test_bulk_subscriptions_from_one_network_follow_the_residents(
    network, start_gateway, start_receiver, start_sender, caplog, monkeypatch, address_format
):
    async def register(device, address, ticket=""):
        headers = {"X-Forwarded-For": address, routes.TICKET_HEADER: ticket}
        body = device.subscription | {"is_bulk": False}
        async with aiohttp.request("PUT", f"{gateway.url}/v1/push", json=body, headers=headers) as response:
            return response.headers[routes.TICKET_HEADER]

    monkeypatch.setattr(routes, "DAILY_SUBSCRIPTION_COUNT_MAX", 1, raising=False)
    service = await start_receiver()
    push_sender, config = await start_sender([service], [Device(f"{service.url}/resident", LATITUDE + 0.1)])
    gateway = await start_gateway(push=replace(config, shard_indexes=()))
    for index in range(5):
        device, address = Device(f"{service.url}/{index}"), address_format.format(index)
        await register(device, address, await register(device, address))
    # A resident who shares that network has the usual priority after loading the page from another.
    neighbor = Device(f"{service.url}/neighbor", LATITUDE + 0.05)
    await register(neighbor, "192.0.2.2", await register(neighbor, address))
    await register(Device(f"{service.url}/unaffected", LATITUDE + 5), "192.0.2.3")
    await wait_until(lambda: "has 8 subscriptions" in caplog.text)
    service.requests.clear()
    push_sender.publish(network.issue_alert())
    paths = [request.path for request in await service.wait_for_requests(7)]
    assert paths[:3] == ["/0", "/neighbor", "/resident"]


async def test_subscription_that_the_service_reports_gone_is_deleted(
    network, start_receiver, start_sender, caplog
):
    service = await start_receiver(410)
    push_sender, config = await start_sender([service], [Device(service.url)])
    push_sender.publish(network.issue_alert())
    await wait_until(lambda: "has 0 subscriptions" in caplog.text)
    assert await read_subscriptions(config) == []


async def test_alarm_is_retried_as_the_service_asks_with_a_new_key_each_time(
    network, start_receiver, start_sender
):
    service = await start_receiver(429, 429, 503)
    service.response_headers["Retry-After"] = "1"
    push_sender, _ = await start_sender([service], [device := Device(service.url)])
    push_sender.publish(network.issue_alert())
    requests = await service.wait_for_requests(4)
    assert all(later.time - earlier.time >= 1 for earlier, later in itertools.pairwise(requests))
    assert {device.receive_request(request)["event_id"] for request in requests} == {"a"}
    assert len({request.body[:16] for request in requests}) == 4


async def test_cancellation_withdraws_the_unsent_alarms(network, start_receiver, start_sender):
    service = await start_receiver()
    service.is_responsive.clear()
    devices = {f"/{index}": Device(f"{service.url}/{index}") for index in range(3)}
    push_sender, _ = await start_sender([service], devices.values())
    push_sender.publish(network.issue_alert())
    await service.wait_for_requests(1)
    push_sender.publish(network.issue_alert(status="cancelled"))
    service.is_responsive.set()
    messages = [
        devices[request.path].receive_request(request) for request in await service.wait_for_requests(4)
    ]
    assert [message["status"] for message in messages] == ["active"] + 3 * ["cancelled"]


async def test_restarted_sender_sends_a_live_alarm_and_cancels_an_earlier_one(
    network, start_receiver, start_sender
):
    service = await start_receiver()
    history = [
        build_past_delivery(network.issue_alert("old").certificate, "old"),
        network.issue_alert("live"),
    ]
    push_sender, _ = await start_sender([service], [device := Device(service.url)], history=history)
    push_sender.publish(network.issue_alert("old", status="cancelled"))
    messages = map(device.receive_request, await service.wait_for_requests(2))
    assert [(item["event_id"], item["status"]) for item in messages] == [
        ("live", "active"),
        ("old", "cancelled"),
    ]


async def test_alarm_cancelled_while_the_gateway_was_down_is_cancelled_on_the_phones(
    network, start_receiver, start_sender
):
    service = await start_receiver()
    history = [build_past_delivery(network.issue_alert(status="cancelled").certificate, "a")]
    devices = [Device(f"{service.url}/unaffected", LATITUDE + 5), device := Device(f"{service.url}/near")]
    push_sender, _ = await start_sender([service], devices, history=history)
    push_sender.publish(network.explain_alert(en="It was thunder."))
    cancellation, explanation = map(device.receive_request, await service.wait_for_requests(2))
    assert (cancellation["status"], explanation["body"]) == ("cancelled", "It was thunder.")


async def test_gateway_that_missed_a_stronger_version_cancels_where_that_sounded(
    network, start_receiver, start_sender
):
    service = await start_receiver()
    push_sender, _ = await start_sender([service], [device := Device(service.url)])
    network.issue_alert(magnitude=6.0)  # Only another gateway has pushed it.
    push_sender.publish(network.issue_alert(status="cancelled", magnitude=2.0))
    await asyncio.sleep(0.5)
    push_sender.publish(network.issue_alert("drill", drill=True))
    (request, *_) = await service.wait_for_requests(1)
    assert device.receive_request(request)["status"] == "cancelled"


@pytest.mark.skipif(NGINX is None, reason="nginx is not installed")
async def test_alarms_share_one_http2_connection(
    network, start_receiver, start_sender, tmp_path, monkeypatch
):
    service = await start_receiver()
    service.is_responsive.clear()
    async with run_https_proxy(tmp_path, service.server.port) as (url, authority_file):
        monkeypatch.setattr(connection, "CERTIFICATE_FILE", str(authority_file))
        devices = {f"/{index}": Device(f"{url}/{index}") for index in range(20)}
        push_sender, _ = await start_sender([SimpleNamespace(url=url)], devices.values(), stream_count=100)
        push_sender.publish(network.issue_alert())
        requests = await service.wait_for_requests(len(devices))
    assert all(devices.pop(request.path).receive_request(request)["event_id"] == "a" for request in requests)
    (client_connection,) = {request.headers["Client-Connection"] for request in requests}
    assert client_connection.startswith("HTTP/2.0")


@pytest.mark.skipif(NGINX is None, reason="nginx is not installed")
async def test_alarm_is_retried_on_a_new_connection_if_the_old_one_is_silently_dead(
    network, start_receiver, start_sender, tmp_path, monkeypatch
):
    service = await start_receiver()
    async with (
        run_https_proxy(tmp_path, service.server.port) as (url, authority_file),
        open_tcp_proxy(URL(url).port) as proxy,
    ):
        monkeypatch.setattr(connection, "CERTIFICATE_FILE", str(authority_file))
        device = Device(url := f"https://127.0.0.1:{proxy.port}")
        push_sender, _ = await start_sender([SimpleNamespace(url=url)], [device], timeout_s=2)
        for event_id in ("a", "b"):
            push_sender.publish(network.issue_alert(event_id))
            while device.receive_request((await service.wait_for_requests(1)).pop())["event_id"] != event_id:
                pass
            await asyncio.sleep(0.2)
            proxy.silence_connections()


async def test_subscription_is_stored_only_if_its_service_accepts_a_message(
    start_gateway, start_receiver, tmp_path, monkeypatch
):
    async def register(path, ticket):
        body, headers = Device(service.url + path).subscription, {routes.TICKET_HEADER: ticket}
        async with aiohttp.request("PUT", f"{gateway.url}/v1/push", json=body, headers=headers) as response:
            return response.status, response.headers.get(routes.TICKET_HEADER)

    service = await start_receiver(201, 404, 503)
    catalog, config = create_push_setup(tmp_path, service.url)
    gateway = await start_gateway(push=replace(config, shard_indexes=()))
    async with catalog.serve_catalog():
        _, ticket = await register("/real", "")
        results = [await register(path, ticket) for path in ("/real", "/invented", "/unanswered")]
        assert results == [(204, ticket), (400, None), (503, None)]
        monkeypatch.setattr(routes, "ADDRESS_REQUEST_COUNT_MAX", 3)
        assert [(await register(path, ticket))[0] for path in ("/real", "/new")] == [204, 429]
        assert [row["endpoint"] for row in await read_subscriptions(config)] == [f"{service.url}/real"]
    assert [request.path for request in service.requests] == ["/real", "/invented", "/unanswered"]


async def test_shards_hold_each_subscription_once(tmp_path):
    catalog, config = create_push_setup(tmp_path)
    endpoints = sorted(f"https://push.test/{index}" for index in range(30))
    async with catalog.serve_catalog():
        await save_devices(config, map(Device, endpoints))
        shards = [await read_subscriptions(config, index, 3) for index in range(3)]
    assert all(shards)
    assert sorted(row["endpoint"] for shard in shards for row in shard) == endpoints


async def test_registration_stores_only_valid_subscriptions_and_coarse_areas(
    start_gateway, start_receiver, tmp_path, monkeypatch
):
    service, unlisted_service = await start_receiver(), await start_receiver()
    catalog, config = create_push_setup(tmp_path, service.url)
    gateway = await start_gateway(push=replace(config, shard_indexes=()))
    valid = Device(service.url, latitude=37.81234).subscription
    assert await send_subscription(gateway, valid) == 503
    async with catalog.serve_catalog():
        invalid_fields = {
            "endpoint": unlisted_service.url,
            "p256dh": "B" * 87,
            "auth": "",
            "area": [91, 0],
            "language": "xx",
        }
        for name, value in invalid_fields.items():
            assert await send_subscription(gateway, valid | {name: value}) == 400
        assert await send_subscription(gateway, valid) == 204
        assert await read_subscriptions(config) == [valid | {"area": [37.8, -122.2]}]
        assert await send_subscription(gateway, {"endpoint": service.url}, "DELETE") == 204
        assert await read_subscriptions(config) == []
        monkeypatch.setattr(routes, "ADDRESS_REQUEST_COUNT_MAX", 8)
        assert await send_subscription(gateway, valid) == 429
        for addresses, status in [("127.0.0.2, 127.0.0.1", 429), ("127.0.0.1, 127.0.0.2", 204)]:
            assert await send_subscription(gateway, valid, headers={"X-Forwarded-For": addresses}) == status


@pytest.mark.parametrize(
    "endpoint",
    [
        "http://push.test/a",
        "https://push.test:8443/a",
        "https://otherpush.test/a",
        "https://push.test.other.test/a",
        "https://push.test@other.test/a",
        "https://invented.push.test/a",
        "https://a.b.regions.test/a",
        "https://other.test\\.regions.test/a",
        "https://other.test#.regions.test/a",
    ],
)
def test_endpoint_must_match_a_service_exactly(tmp_path, endpoint):
    config = PushConfig(tmp_path, "", "", "", service_origins=("https://push.test", "https://*.regions.test"))
    assert find_push_service(config, "https://push.test/a") == "https://push.test"
    assert find_push_service(config, "https://west.regions.test/a") == "https://west.regions.test"
    with pytest.raises(ValueError, match="not at a known push service"):
        find_push_service(config, endpoint)


async def test_invalid_key_file_is_an_input_error(start_gateway, tmp_path):
    _, config = create_push_setup(tmp_path)
    config.key_file.write_text("not a key")
    with pytest.raises(InputError, match="P-256 private key"):
        await start_gateway(push=config)


async def test_retries_do_not_stop_the_reload_of_subscriptions(
    network, start_receiver, start_sender, caplog, monkeypatch
):
    monkeypatch.setattr("quakemesh.gateway.push.service._RETRY_DELAY_S_MAX", 0.1)
    service = await start_receiver(*[503] * 10_000)
    push_sender, config = await start_sender([service], [Device(service.url)])
    push_sender.publish(network.issue_alert(status="cancelled"))
    await service.wait_for_requests(5)
    await save_devices(config, [Device(f"{service.url}/new")])
    await wait_until(lambda: "has 2 subscriptions" in caplog.text)


async def test_restarted_sender_sends_an_explanation_until_its_correction(
    network, start_receiver, start_sender
):
    service = await start_receiver(201, 503)
    service.response_headers["Retry-After"] = "2"
    history = [network.issue_alert(status="cancelled"), network.explain_alert(age_s=1, en="Thunder.")]
    push_sender, _ = await start_sender([service], [device := Device(service.url)], history=history)
    await service.wait_for_requests(2)
    push_sender.publish(network.explain_alert(en="A blast."))
    await service.wait_for_requests(3)
    await asyncio.sleep(2.5)
    assert device.receive_request(service.requests[-1])["body"] == "A blast."


async def test_restarted_sender_sends_a_stored_explanation_that_was_never_sent(
    network, start_receiver, start_sender
):
    service, signed = await start_receiver(), network.explain_alert(age_s=1, en="Thunder.")
    history = [network.issue_alert(status="cancelled"), signed]
    await start_sender([service], [device := Device(service.url)], history=history)
    await wait_until(lambda: len(service.requests) == 2)
    assert device.receive_request(service.requests[-1])["body"] == "Thunder."


async def fetch_health(gateway):
    async with aiohttp.request("GET", f"{gateway.url}/health") as response:
        return await response.json()


async def wait_for_health(gateway, condition):
    async def fetch_matching_health():
        return condition(health := await fetch_health(gateway)) and health

    return await wait_until(fetch_matching_health)


@contextlib.asynccontextmanager
async def run_sender(config, shard_file, *updates):
    push_sender = Sender(config, 0, shard_file)
    for update in updates:
        push_sender.publish(update)
    task = asyncio.create_task(push_sender.run(lambda: None))
    try:
        yield push_sender
    finally:
        await cancel_task(task)


async def wait_for_copy(shard_file, key, condition):
    async def has_value():
        return condition(await ShardFile(shard_file).read_value(key, object) or {})

    await wait_until(has_value)


def has_agreements(count):
    return lambda page: len(page) == count and all(agreement for _, _, agreement, _ in page)


async def test_gateway_is_not_ready_until_it_has_its_subscriptions_and_then_needs_no_catalog(
    network, start_gateway, start_receiver, tmp_path
):
    service = await start_receiver()
    catalog, config = create_push_setup(tmp_path, service.url)
    async with catalog.serve_catalog():
        await save_devices(config, [device := Device(service.url)])
    gateway = await start_gateway(push=config, history_file=tmp_path / "history")
    assert not (await fetch_health(gateway))["can_warn"]
    health = await wait_for_health(gateway, lambda health: "catalog" in str(health["output_problems"]))
    assert not health["can_warn"]
    async with catalog.serve_catalog():
        assert not (await wait_for_health(gateway, lambda health: health["can_warn"]))["output_problems"]
    await wait_for_copy(shard_file := tmp_path / "history.push-0.sqlite", "page 0", has_agreements(1))
    assert shard_file.stat().st_mode & 0o077 == 0
    await gateway.stop()
    await gateway.start()
    gateway.publish(network.issue_alert(age_s=-TIMEOUT_S))
    assert device.receive_request((await service.wait_for_requests(1))[0])["event_id"] == "a"
    await wait_for_health(gateway, lambda health: health["can_warn"])


async def test_loaded_recipients_are_alarmed_while_the_others_load(
    network, start_receiver, tmp_path, monkeypatch
):
    async def read_pages(*_arguments):
        for index in range(2):
            yield [json.dumps(Device(f"{service.url}/{index}").subscription)]
            await may_continue.wait()

    monkeypatch.setattr(SubscriptionStore, "read_pages", read_pages)
    service, may_continue = await start_receiver(), asyncio.Event()
    _, config = create_push_setup(tmp_path, service.url)
    async with run_sender(config, None, network.issue_alert(age_s=-TIMEOUT_S)) as push_sender:
        await service.wait_for_requests(1)
        assert not push_sender.build_status().is_ready
        may_continue.set()
        await wait_until(lambda: push_sender.build_status().is_ready)
        assert [request.path for request in await service.wait_for_requests(2)] == ["/0", "/1"]


def read_if_present(path):
    """The sender deletes and recreates a damaged file in another thread."""
    try:
        return path.read_bytes()
    except FileNotFoundError:
        return b""


@pytest.mark.parametrize("fault", ["damaged", "stalled", "unwritable"])
async def test_faulty_copy_loses_no_alarm(network, start_receiver, tmp_path, exit_stack, monkeypatch, fault):
    service, shard_file = await start_receiver(), tmp_path / "shard"
    catalog, config = create_push_setup(tmp_path, service.url)
    await exit_stack.enter_async_context(catalog.serve_catalog())
    await save_devices(config, [Device(service.url)])
    if fault == "damaged":
        shard_file.write_bytes(4096 * b"x")
    elif fault == "stalled":
        monkeypatch.setattr(shard, "READ_TIMEOUT_S", 0.1)
        monkeypatch.setattr(ShardFile, "read_value", lambda *_arguments: asyncio.Future())
    else:
        shard_file = tmp_path / "missing" / "shard"
    async with run_sender(config, shard_file, network.issue_alert(age_s=-TIMEOUT_S)) as push_sender:
        await service.wait_for_requests(1)
        if fault == "damaged":
            await wait_until(lambda: service.url.encode() in read_if_present(shard_file))
        elif fault == "unwritable":
            await wait_until(lambda: "cannot write" in (push_sender.build_status().problem or ""))


async def test_copy_follows_removals_and_a_new_recipient_inherits_no_progress(
    network, start_receiver, tmp_path
):
    service, shard_file, alert = await start_receiver(), tmp_path / "shard", network.issue_alert(age_s=-600)
    catalog, config = create_push_setup(tmp_path, service.url)
    config = replace(config, refresh_interval_s=0.1)
    async with catalog.serve_catalog():
        await save_devices(config, [Device(f"{service.url}/removed")])
        async with run_sender(config, shard_file, alert):
            await wait_for_copy(shard_file, "progress", bool)
            await save_devices(config, [Device(f"{service.url}/kept")])
            await wait_for_copy(
                shard_file, "progress", lambda rows: [row[0] for row in rows.values()] == [b"\3"]
            )
            await SubscriptionStore(config).delete_subscription(f"{service.url}/removed")
            await wait_for_copy(shard_file, "page 0", has_agreements(1))
        await save_devices(config, [Device(f"{service.url}/new")])
        async with run_sender(config, shard_file, alert):
            await wait_for_copy(shard_file, "page 0", has_agreements(2))
            assert [request.path for request in await service.wait_for_requests(3)] == [
                "/removed",
                "/kept",
                "/new",
            ]


async def test_copy_of_another_shard_count_alarms_but_is_not_ready(network, start_receiver, tmp_path):
    service, shard_file = await start_receiver(), tmp_path / "shard"
    catalog, config = create_push_setup(tmp_path, service.url)
    async with catalog.serve_catalog():
        await save_devices(config, [Device(service.url)])
        async with run_sender(config, shard_file):
            await wait_for_copy(shard_file, "page 0", has_agreements(1))
    async with run_sender(replace(config, shard_count=2), shard_file, network.issue_alert()) as push_sender:
        await service.wait_for_requests(1)
        await wait_until(lambda: "catalog" in push_sender.build_status().problem)
        assert not push_sender.build_status().is_ready


@pytest.mark.parametrize("is_source_late", [False, True])
async def test_restart_pushes_only_to_the_recipients_whose_message_was_not_accepted(
    network, start_receiver, tmp_path, exit_stack, is_source_late
):
    service, shard_file = await start_receiver(201, 429), tmp_path / "shard"
    service.response_headers["Retry-After"] = "600"
    catalog, config = create_push_setup(tmp_path, service.url)
    await exit_stack.enter_async_context(catalog.serve_catalog())
    devices = {f"/{index}": Device(f"{service.url}/{index}") for index in range(2)}
    await save_devices(config, devices.values())
    cancellation, explanation = network.issue_alert(status="cancelled"), network.explain_alert(en="Thunder.")
    async with run_sender(config, shard_file, cancellation) as push_sender:
        refused_path = (await service.wait_for_requests(2))[1].path
        push_sender.publish(explanation)
        await wait_for_copy(shard_file, "progress", lambda rows: b"\3" in [row[0] for row in rows.values()])
    service.requests.clear()
    updates = (cancellation, explanation)
    async with run_sender(config, shard_file, *(() if is_source_late else updates)) as push_sender:
        if is_source_late:
            await wait_until(lambda: push_sender.build_status().is_ready)
            for update in updates:
                push_sender.publish(update)
        await service.wait_for_requests(1)
        push_sender.publish(network.explain_alert(en="A blast."))
        first, *others = await service.wait_for_requests(3)
    assert (first.path, devices[first.path].receive_request(first)["status"]) == (refused_path, "cancelled")
    assert [devices[item.path].receive_request(item)["body"] for item in others] == 2 * ["A blast."]


async def test_each_message_has_a_new_sender_key_once_the_sender_has_been_idle(
    network, start_receiver, start_sender
):
    service = await start_receiver()
    push_sender, _ = await start_sender([service], [Device(service.url)])
    for count in (1, 2):
        push_sender.publish(network.issue_alert(f"drill{count}", drill=True))
        await service.wait_for_requests(count)
        await wait_until(lambda: push_sender._shard._slots[0].has_unused_agreement)
    assert len({request.body[21:86] for request in service.requests}) == 2


@pytest.mark.parametrize("is_registered", [False, True])
async def test_refused_vapid_token_reaches_the_operator(
    network, start_gateway, start_receiver, tmp_path, exit_stack, monkeypatch, caplog, is_registered
):
    async def send_message(event_id):
        if is_registered:
            gateway.publish(network.issue_alert(event_id, drill=True, age_s=-TIMEOUT_S))
        else:
            await send_subscription(gateway, device.subscription)

    def list_notices():
        return [record for request in operator.requests if "failing" in (record := json.loads(request.body))]

    monkeypatch.setattr(monitor, "CONFIRMATION_DELAY_S", 0.0)
    service, operator = await start_receiver(403), await start_receiver()
    catalog, config = create_push_setup(tmp_path, service.url)
    await exit_stack.enter_async_context(catalog.serve_catalog())
    await save_devices(config, [device := Device(service.url)])
    gateway = await start_gateway(
        push=replace(config, shard_indexes=(0,) if is_registered else ()),
        webhook=(WebhookConfig(operator.url, WEBHOOK_SECRET, notifies_operator=True),),
    )
    await send_message("a")
    await wait_until(lambda: any("status 403" in notice["body"] for notice in list_notices()))
    assert "status 403" in (await fetch_health(gateway))["output_problems"][f"push service {service.url}"]
    assert "status 403" in caplog.text
    await send_message("b")
    await wait_until(lambda: not list_notices()[-1]["failing"])


async def test_explanation_from_a_rotation_is_not_pushed_again(network, start_receiver, start_sender):
    service, signed = await start_receiver(), network.explain_alert(age_s=1, en="Thunder.")
    history = [
        network.issue_alert(status="cancelled"),
        network.explain_alert(age_s=3600, en="Thunder."),
    ]
    push_sender, _ = await start_sender([service], [device := Device(service.url)], history=history)
    await service.wait_for_requests(1)
    push_sender.publish(signed)
    await asyncio.sleep(0.3)
    push_sender.publish(network.explain_alert(en="A blast."))
    assert device.receive_request((await service.wait_for_requests(2))[1])["body"] == "A blast."


async def test_renewal_of_an_unsent_explanation_does_not_count_as_sent(network, start_receiver, start_sender):
    service, renewed = await start_receiver(), network.explain_alert(en="Thunder.")
    service.is_responsive.clear()
    history = [network.issue_alert(status="cancelled"), network.explain_alert(age_s=1, en="Thunder.")]
    push_sender, _ = await start_sender([service], [device := Device(service.url)], history=history)
    await service.wait_for_requests(1)
    push_sender.publish(renewed)
    service.is_responsive.set()
    assert device.receive_request((await service.wait_for_requests(2))[1])["body"] == "Thunder."


async def test_explanation_that_overtakes_the_version_that_sounded_is_sent(
    network, start_receiver, start_sender
):
    service = await start_receiver()
    push_sender, _ = await start_sender([service], [device := Device(service.url)])
    push_sender.publish(network.issue_alert(age_s=60, magnitude=1.0))
    push_sender.publish(network.explain_alert(en="Thunder."))
    push_sender.publish(build_past_delivery(network.issue_alert(age_s=60).certificate, "a"))
    assert device.receive_request((await service.wait_for_requests(1))[0])["body"] == "Thunder."


@pytest.mark.parametrize("step_s", [-13 * 3600, 13 * 3600])
def test_vapid_token_is_valid_after_a_step_of_the_clock(tmp_path, monkeypatch, step_s):
    signer, now = VapidSigner(create_push_setup(tmp_path, "https://push.test")[1]), time.time()
    for wall_time in (now, now + step_s):
        monkeypatch.setattr(time, "time", lambda wall_time=wall_time: wall_time)
        payload = signer.get_authorization("https://push.test").split(".")[1]
        assert 0 < json.loads(base64.urlsafe_b64decode(payload + "=="))["exp"] - wall_time <= 24 * 3600


async def test_alarm_is_retried_after_microsofts_status_for_throttling(network, start_receiver, start_sender):
    service = await start_receiver(406)
    push_sender, _ = await start_sender([service], [Device(service.url)])
    push_sender.publish(network.issue_alert())
    await service.wait_for_requests(2)


async def test_closing_a_surplus_connection_retries_its_requests(
    network, start_receiver, start_sender, monkeypatch
):
    monkeypatch.setattr("quakemesh.gateway.push.service.STREAM_COUNT", 1)
    service = await start_receiver()
    devices = [Device(f"{service.url}/{index}") for index in range(2)]
    push_sender, config = await start_sender([service], devices)
    service.is_responsive.clear()
    push_sender.publish(network.issue_alert(age_s=-2 * TIMEOUT_S))
    requests = await service.wait_for_requests(2)
    await SubscriptionStore(config).delete_subscription(devices[0].subscription["endpoint"])
    (closed,) = await wait_until(lambda: [request for request in requests if not request.is_open()])
    service.is_responsive.set()
    assert (await service.wait_for_requests(3))[2].path == closed.path


def test_default_origins_include_chromiums_second_host(tmp_path):
    config = PushConfig(tmp_path, "mailto:operator@example.org", "http://127.0.0.1", "token")
    assert find_push_service(config, "https://jmt17.google.com/fcm/send/a") == "https://jmt17.google.com"


async def test_unsent_alarm_is_resumed_if_the_source_returns_after_the_copy_has_loaded(
    network, start_receiver, tmp_path, exit_stack
):
    service, shard_file = await start_receiver(201, 429), tmp_path / "shard"
    service.response_headers["Retry-After"] = "6000"
    catalog, config = create_push_setup(tmp_path, service.url)
    await exit_stack.enter_async_context(catalog.serve_catalog())
    await save_devices(config, [Device(f"{service.url}/{index}") for index in range(2)])
    async with run_sender(config, shard_file, alert := network.issue_alert(age_s=-600)):
        refused_path = (await service.wait_for_requests(2))[1].path
        await wait_for_copy(shard_file, "progress", lambda rows: any(any(row[0]) for row in rows.values()))
    service.requests.clear()
    async with run_sender(config, shard_file) as push_sender:
        await wait_until(lambda: push_sender.build_status().is_ready)
        push_sender.publish(alert)
        await service.wait_for_requests(1)
        push_sender.publish(network.issue_alert(age_s=-600))
        push_sender.publish(network.issue_alert("drill", drill=True))
        await wait_until(lambda: sum(item.headers["Topic"][0] == "d" for item in service.requests) == 2)
    assert [item.path for item in service.requests if item.headers["Topic"][0] == "a"] == [refused_path]


async def test_alarmed_device_gets_a_cancellation_whose_area_omits_it(network, start_receiver, start_sender):
    service = await start_receiver()
    push_sender, _ = await start_sender([service], [device := Device(service.url, LATITUDE + 0.3)])
    push_sender.publish(network.issue_alert(magnitude=7.0))
    await service.wait_for_requests(1)
    network.newest_alerts.clear()
    push_sender.publish(network.issue_alert(status="cancelled", magnitude=2.0))
    push_sender.publish(network.explain_alert(en="Thunder."))
    _, cancellation, explanation = map(device.receive_request, await service.wait_for_requests(3))
    assert (cancellation["status"], explanation["body"]) == ("cancelled", "Thunder.")


@pytest.mark.parametrize("fault", ["stalled", "locked"])
@pytest.mark.parametrize("has_catalog_page", [False, True])
async def test_slow_copy_is_kept_and_loaded_while_the_catalog_is_down(
    network, start_receiver, tmp_path, monkeypatch, fault, has_catalog_page
):
    async def read_slowly(*arguments, read_value=ShardFile.read_value):
        if fault == "locked" and not is_disk_ready.is_set():
            raise sqlite3.OperationalError("database is locked")
        await is_disk_ready.wait()
        return await read_value(*arguments)

    async def read_first_page(*_arguments):
        if has_catalog_page:
            yield [json.dumps(Device(f"{service.url}/new").subscription)]
        raise TimeoutError

    service, shard_file, is_disk_ready = await start_receiver(), tmp_path / "shard", asyncio.Event()
    catalog, config = create_push_setup(tmp_path, service.url)
    async with catalog.serve_catalog():
        await save_devices(config, [Device(f"{service.url}/stored")])
        async with run_sender(config, shard_file):
            await wait_for_copy(shard_file, "page 0", has_agreements(1))
    monkeypatch.setattr(shard, "READ_TIMEOUT_S", 0.1)
    monkeypatch.setattr(shard, "_WRITE_INTERVAL_S", 0.01)
    monkeypatch.setattr(ShardFile, "read_value", read_slowly)
    monkeypatch.setattr(SubscriptionStore, "read_pages", read_first_page)
    async with run_sender(config, shard_file, network.issue_alert(age_s=-600)) as push_sender:
        await wait_until(lambda: "catalog" in push_sender.build_status().problem)
        await asyncio.sleep(0.1)
        assert b"/stored" in read_if_present(shard_file)
        is_disk_ready.set()
        await wait_until(lambda: "/stored" in [item.path for item in service.requests])
        await wait_until(lambda: push_sender.build_status().is_ready)
        await wait_until(lambda: ("/new" in [item.path for item in service.requests]) == has_catalog_page)


async def test_unreachable_service_is_reported_before_an_alarm_and_until_it_returns(
    start_sender, monkeypatch
):
    monkeypatch.setattr("quakemesh.gateway.push.service.KEEPALIVE_INTERVAL_S", 0.1)
    url = f"http://127.0.0.1:{(port := find_free_port())}"
    push_sender, _ = await start_sender([SimpleNamespace(url=url)], [Device(url)])
    await wait_until(lambda: push_sender.build_status().problem == f"{url} does not answer")
    async with RawTestServer(lambda _request: asyncio.sleep(0, web.Response(status=404)), port=port):
        await wait_until(lambda: push_sender.build_status().problem is None)


async def test_service_that_fails_every_message_is_reported_until_it_accepts_one(
    network, start_receiver, start_sender
):
    service = await start_receiver(503)
    service.response_headers["Retry-After"] = "6000"
    push_sender, _ = await start_sender([service], [Device(service.url)])
    push_sender.publish(network.issue_alert())
    await wait_until(lambda: push_sender.build_status().problem == f"{service.url} answers with status 503")
    push_sender.publish(network.issue_alert(status="cancelled"))
    await wait_until(lambda: push_sender.build_status().problem is None)


def test_failure_of_one_device_is_no_outage():
    availability = AvailabilityMonitor()
    for status in (201, 503, 0):
        availability.record_message(status, time.monotonic())
    assert availability.problem is None


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="bulk subscriptions from many networks look like residents'"
)
async def test_later_bulk_subscriptions_do_not_delay_a_resident(
    network, start_receiver, start_sender, caplog
):
    service = await start_receiver()
    push_sender, config = await start_sender([service], [Device(f"{service.url}/resident", LATITUDE + 0.1)])
    await save_devices(config, [Device(f"{service.url}/{index}") for index in range(10)])
    await wait_until(lambda: "has 11 subscriptions" in caplog.text)
    push_sender.publish(network.issue_alert())
    assert (await service.wait_for_requests(11))[-1].path != "/resident"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a sender learns of it only from the catalog")
async def test_new_subscription_is_alarmed_although_the_catalog_fails_at_once(
    network, start_receiver, tmp_path, exit_stack
):
    service = await start_receiver()
    catalog, config = create_push_setup(tmp_path, service.url)
    async with catalog.serve_catalog():
        await save_devices(config, [Device(f"{service.url}/old")])
        push_sender = await exit_stack.enter_async_context(
            run_sender(replace(config, refresh_interval_s=3600), None)
        )
        await wait_until(lambda: push_sender.build_status().is_ready)
        await save_devices(config, [Device(f"{service.url}/new")])
    push_sender.publish(network.issue_alert())
    await service.wait_for_requests(1)
    await wait_until(lambda: push_sender.build_status().problem or len(service.requests) == 2)
    assert "/new" in [request.path for request in service.requests]


@pytest.mark.skipif(sys.platform != "linux", reason="it needs socket filters")
async def test_slow_handshake_is_no_failure(network, start_receiver, start_sender):
    service = await start_receiver()
    async with open_tcp_proxy(service.server.port) as proxy:
        filter_packets(proxy.listener, is_dropped=True)
        url = f"http://127.0.0.1:{proxy.port}"
        push_sender, _ = await start_sender([SimpleNamespace(url=url)], [Device(url)])
        await asyncio.sleep(2.2)
        assert "does not answer" not in str(push_sender.build_status().problem)
        filter_packets(proxy.listener, is_dropped=False)
        push_sender.publish(network.issue_alert(age_s=-600))
        await service.wait_for_requests(1)


@pytest.mark.skipif(sys.platform != "linux", reason="it needs socket filters")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a dead path looks like a congested one")
async def test_connection_whose_path_has_died_is_replaced_before_the_request_times_out(
    network, start_receiver, start_sender
):
    service = await start_receiver()
    async with open_tcp_proxy(service.server.port) as proxy:
        url = f"http://127.0.0.1:{proxy.port}"
        push_sender, _ = await start_sender([SimpleNamespace(url=url)], [Device(url)])
        push_sender.publish(network.issue_alert("a"))
        await service.wait_for_requests(1)
        await wait_until(lambda: any(item.bitmap for item in push_sender._shard._progress.values()))
        proxy.drop_packets()
        push_sender.publish(network.issue_alert("b", age_s=-600))
        await wait_until(lambda: len(service.requests) == 2, timeout_s=2)


async def test_alarm_that_expired_unsent_follows_a_later_versions_expiry(
    network, start_receiver, start_sender, monkeypatch
):
    service = await start_receiver(201, 429)
    service.response_headers["Retry-After"] = "6000"
    push_sender, _ = await start_sender([service], [Device(f"{service.url}/{index}") for index in range(2)])
    push_sender.publish(network.issue_alert(age_s=-600))
    await service.wait_for_requests(2)
    await wait_until(lambda: any(item.bitmap for item in push_sender._shard._progress.values()))
    push_sender.publish(network.issue_alert(age_s=-1200))
    monkeypatch.setattr(sender, "get_uptime_s", lambda: get_uptime_s() + 700)
    requests = await service.wait_for_requests(3)
    assert requests[2].path == requests[1].path


async def test_refusal_by_the_catalog_is_not_reported_as_its_outage(tmp_path):
    catalog, config = create_push_setup(tmp_path)
    async with (
        catalog.serve_catalog(),
        run_sender(replace(config, catalog_token=32 * "a"), None) as push_sender,
    ):
        await wait_until(lambda: "catalog" in push_sender.build_status().problem)
        assert "check catalog_token" in push_sender.build_status().problem


def test_alarm_from_a_wider_area_does_not_announce_weak_shaking(network):
    strong, weak = (network.issue_alert(magnitude=magnitude).certificate.alert for magnitude in (7.0, 2.0))
    texts = [describe_alert(alert, "en", (LATITUDE, LONGITUDE)).description for alert in (strong, weak)]
    assert all(re.search("strong|severe|violent", text) for text in texts)
