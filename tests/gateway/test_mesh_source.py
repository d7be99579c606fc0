"""A gateway as a member of a real mesh of five nodes, over UDP."""

import asyncio
import time

import aiohttp
import msgspec
import pytest

from quakemesh.gateway import silent_test
from quakemesh.gateway.config import GatewayConfig, SilentTestConfig, UpstreamConfig, WebhookConfig
from quakemesh.gateway.server import run_gateway
from quakemesh.gateway.subscription import read_events
from quakemesh.member.endpoint import MeshConfig, open_endpoint
from quakemesh.member.environment import Environment
from quakemesh.node.config import NodeConfig
from quakemesh.node.runtime import run_node
from quakemesh.node.siren import SirenConfig
from quakemesh.node.siren_history import FILE_NAME
from quakemesh.protocol.keys import write_signing_key
from quakemesh.protocol.orders import OrderRequest, sign_cancellation, sign_drill, sign_order
from quakemesh.protocol.roster import build_roster
from support.gateway.network import WEBHOOK_SECRET, open_stream
from support.ports import find_free_port
from support.waiting import TIMEOUT_S, cancel_task, wait_for_port, wait_until


async def wait_for_keys(port):
    """The port opens before the gateway has joined the mesh, and it refuses orders until then."""

    async def has_keys():
        async with aiohttp.request("GET", f"http://127.0.0.1:{port}/v1/keys") as response:
            return response.ok

    await wait_for_port(port)
    await wait_until(has_keys)


async def wait_for_correct_time(url):
    async with asyncio.timeout(TIMEOUT_S), aiohttp.request("GET", f"{url}/v1/alerts") as response:
        async for _, data in read_events(response.content):
            if abs(msgspec.json.decode(data)["time"] - time.time()) < 10:
                return


def sign_drill_and_cancellation(network):
    key, key_chain, now = network.signing_key, network.roster.key_chain, time.time()
    drill = sign_drill(key, key_chain, "d", network.issue_alert().certificate.alert.solution, now)
    certificates = (drill, sign_cancellation(key, key_chain, drill.alert, now))
    return [sign_order(key, OrderRequest("d", round(now * 1000), item)) for item in certificates]


@pytest.fixture
def mesh_configs(network, tmp_path):
    """Those of five nodes, then that of the gateway."""
    members = [
        msgspec.structs.replace(member, address=("127.0.0.1", find_free_port()), is_gateway=index == 5)
        for index, member in enumerate(network.members)
    ]
    (tmp_path / "roster").write_bytes(build_roster(network.signing_key, members))
    configs = []
    for index, key in enumerate(network.keys):
        write_signing_key(key_file := tmp_path / f"{index}.key", key)
        configs.append(MeshConfig(network.network_key, tmp_path / "roster", key_file, "127.0.0.1"))
    return configs


@pytest.fixture
def start_service(exit_stack):
    return lambda service: exit_stack.push_async_callback(cancel_task, asyncio.create_task(service))


@pytest.mark.parametrize("gateway_clock_error_s", [0, 3600])
async def test_drill_and_its_cancellation_reach_a_subscriber_and_every_siren(
    network, connect_client, mesh_configs, start_service, tmp_path, gateway_clock_error_s
):
    for index, mesh in enumerate(mesh_configs[:-1]):
        siren = SirenConfig(("touch", str(tmp_path / f"{index}.sounded")))
        start_service(run_node(NodeConfig(mesh, tmp_path / str(index), siren=siren), None))
    port = find_free_port()
    environment = Environment(get_wall_time=lambda: time.time() + gateway_clock_error_s)
    start_service(run_gateway(GatewayConfig(mesh_configs[-1], port=port), environment))
    await wait_for_port(port)
    await wait_for_correct_time(url := f"http://127.0.0.1:{port}")
    client = await connect_client(url)

    for count, order in enumerate(sign_drill_and_cancellation(network), start=1):
        body = msgspec.msgpack.encode(order)
        async with aiohttp.request("POST", f"{url}/v1/orders", data=body, raise_for_status=True):
            await client.wait_for_alerts(count)
            await wait_until(lambda: len(list(tmp_path.glob("*.sounded"))) == 5)
    assert [(alert.record["drill"], alert.record["status"], alert.is_live) for alert in client.alerts] == [
        (True, "active", True),
        (True, "cancelled", False),
    ]


@pytest.mark.parametrize("has_history_file", [True, False])
async def test_restarted_gateway_serves_the_cancellation_and_its_explanation(
    network, mesh_configs, exit_stack, has_history_file
):
    async def start_gateway():
        task = asyncio.create_task(run_gateway(GatewayConfig(mesh_configs[-1], port=port)))
        exit_stack.push_async_callback(cancel_task, task)
        await wait_for_keys(port)
        return task

    for mesh in mesh_configs[:-1]:
        await exit_stack.enter_async_context(open_endpoint(mesh, Environment(), lambda _effects: None))
    url = f"http://127.0.0.1:{(port := find_free_port())}"
    gateway = await start_gateway()
    async with open_stream(url) as read_event:
        for path, value in [
            *(("orders", order) for order in sign_drill_and_cancellation(network)),
            ("explanation", network.explain_alert("d", en="Thunder.")),
        ]:
            body = msgspec.msgpack.encode(value)
            async with aiohttp.request("POST", f"{url}/v1/{path}", data=body, raise_for_status=True):
                await read_event()
    history_file = mesh_configs[-1].key_file.with_suffix(".history.msgpack")
    await wait_until(lambda: history_file.exists() and b"Thunder." in history_file.read_bytes())
    await cancel_task(gateway)
    if not has_history_file:
        history_file.write_bytes(b"damaged")

    await start_gateway()
    async with open_stream(url) as read_event:
        _, record = await read_event()
        assert (record["event_id"], record["status"]) == ("d", "cancelled")
        if has_history_file:
            assert (await read_event())[1]["explanation"]["texts"] == {"en": "Thunder."}


async def test_operator_is_told_when_the_silent_test_fails_and_recovers(
    network, mesh_configs, start_service, start_receiver, connect_client, exit_stack, monkeypatch
):
    async def wait_for_state(failure):
        async def read_matching_state():
            async with aiohttp.request("GET", f"{url}/health") as response:
                state = (await response.json())["silent_test"]
            return state and str(state["failure"]).startswith(str(failure)) and state

        state = await wait_until(read_matching_state)
        await wait_until(lambda: list_failing_flags()[-1:] == [failure is not None])
        return state

    async def has_status(can_warn):
        async with aiohttp.request("GET", f"{url}/health") as response:
            return (await response.json())["can_warn"] == can_warn

    def list_failing_flags():
        return [msgspec.json.decode(request.body)["failing"] for request in operator.requests]

    def set_sensing(is_sensing, node_count=None):
        for endpoint in endpoints[:node_count]:
            endpoint.execute_effects(endpoint.node.set_sensing(is_sensing, endpoint.read_clock()))

    monkeypatch.setattr(silent_test, "STAGE_TIMEOUT_S", 2.0)
    node_effects, port, chained_port = [], find_free_port(), find_free_port()
    url, chained_url = f"http://127.0.0.1:{port}", f"http://127.0.0.1:{chained_port}"
    endpoints = [
        await exit_stack.enter_async_context(open_endpoint(mesh, Environment(), node_effects.append))
        for mesh in mesh_configs[:-1]
    ]
    operator, residents = await start_receiver(), await start_receiver()
    config = GatewayConfig(
        mesh_configs[-1],
        port=port,
        worker_count=2,
        silent_test=SilentTestConfig(1, (chained_url,)),
        webhook=(
            WebhookConfig(operator.url, WEBHOOK_SECRET, notifies_operator=True),
            WebhookConfig(residents.url, WEBHOOK_SECRET),
        ),
    )
    start_service(run_gateway(config))
    client = await connect_client(url)

    await wait_for_state(f"a subscriber cannot connect to {chained_url}")
    upstream = UpstreamConfig((url,), network.network_key)
    start_service(run_gateway(GatewayConfig(port=chained_port, upstream=upstream)))
    assert (await wait_for_state(None))["latency_s"] > 0
    set_sensing(False)
    state = await wait_for_state("no node with a working sensor answered")
    assert state["success_time"] < state["attempt_time"]
    await wait_until(lambda: has_status(can_warn=False))
    set_sensing(True, node_count=3)
    await wait_for_state("fewer than 4 nodes with a working sensor answered")
    assert await has_status(can_warn=False)
    set_sensing(True)
    await wait_until(lambda: has_status(can_warn=True))
    await wait_for_state(None)

    flags = list_failing_flags()
    assert len(flags) >= 4 and flags == [index % 2 == 0 for index in range(len(flags))]
    assert client.alerts == residents.requests == []
    assert not any(effects.deliveries for effects in node_effects)


async def test_can_warn_follows_the_sensors_with_a_dead_test_url_and_after_a_restart(
    mesh_configs, start_receiver, exit_stack, monkeypatch
):
    async def fetch_health():
        async with aiohttp.request("GET", f"http://127.0.0.1:{port}/health") as response:
            return await response.json()

    async def has_status(can_warn):
        return (await fetch_health())["can_warn"] == can_warn

    async def start_gateway(test_config):
        webhook = WebhookConfig(operator.url, WEBHOOK_SECRET, notifies_operator=True)
        config = GatewayConfig(mesh_configs[-1], port=port, silent_test=test_config, webhook=(webhook,))
        exit_stack.push_async_callback(cancel_task, task := asyncio.create_task(run_gateway(config)))
        await wait_for_keys(port)
        return task

    def set_sensing(is_sensing):
        for endpoint in endpoints:
            endpoint.execute_effects(endpoint.node.set_sensing(is_sensing, endpoint.read_clock()))

    monkeypatch.setattr(silent_test, "STAGE_TIMEOUT_S", 2.0)
    port, operator = find_free_port(), await start_receiver()
    endpoints = [
        await exit_stack.enter_async_context(open_endpoint(mesh, Environment(), lambda _effects: None))
        for mesh in mesh_configs[:-1]
    ]
    gateway = await start_gateway(SilentTestConfig(1, (f"http://127.0.0.1:{find_free_port()}",)))
    await wait_until(lambda: has_status(can_warn=True))
    set_sensing(False)
    await wait_until(lambda: has_status(can_warn=False))
    await wait_until(mesh_configs[-1].key_file.with_suffix(".conditions.json").exists)
    await cancel_task(gateway)

    gateway = await start_gateway(SilentTestConfig())
    for _ in range(20):
        assert await has_status(can_warn=False)
        await asyncio.sleep(0.1)
    await cancel_task(gateway)

    set_sensing(True)
    await start_gateway(SilentTestConfig(1))
    await wait_until(lambda: any(b'"failing": false' in request.body for request in operator.requests))


async def test_node_that_was_down_during_the_cancellation_stops_its_siren(
    network, mesh_configs, exit_stack, tmp_path
):
    def start_node():
        exit_stack.push_async_callback(cancel_task, task := asyncio.create_task(run_node(config, None)))
        return task

    def submit_order(order):
        gateway.execute_effects(gateway.node.submit_order(order.order.certificate, gateway.read_clock()))

    sound_file, cancel_file, deliveries = tmp_path / "sounded", tmp_path / "cancelled", []
    siren = SirenConfig(("touch", str(sound_file)), ("touch", str(cancel_file)))
    config = NodeConfig(mesh_configs[0], tmp_path / "data", siren=siren)
    node = start_node()
    for mesh in mesh_configs[1:-1]:
        await exit_stack.enter_async_context(open_endpoint(mesh, Environment(), lambda _effects: None))
    gateway = await exit_stack.enter_async_context(
        open_endpoint(mesh_configs[-1], Environment(), lambda effects: deliveries.extend(effects.deliveries))
    )
    drill, cancellation = sign_drill_and_cancellation(network)
    submit_order(drill)
    await wait_until(lambda: sound_file.exists() and (config.data_directory / FILE_NAME).exists())
    await cancel_task(node)
    submit_order(cancellation)
    await wait_until(lambda: any(item.certificate.alert.status == "cancelled" for item in deliveries))
    start_node()
    await wait_until(cancel_file.exists)


@pytest.mark.parametrize("cause", ["two sites", "quarantine"])
async def test_network_without_a_possible_quorum_cannot_warn(
    network, mesh_configs, start_service, exit_stack, monkeypatch, cause
):
    async def fetch_tested_health():
        async with aiohttp.request("GET", f"http://127.0.0.1:{port}/health") as response:
            health = await response.json()
        test = health["silent_test"]
        return test and "not quarantined" in (test["failure"] or "not quarantined") and health

    members = [
        msgspec.structs.replace(
            member,
            station=msgspec.structs.replace(
                member.station, site_id=f"home-{index % 2 if cause == 'two sites' else index}"
            ),
            address=("127.0.0.1", find_free_port()),
            is_gateway=index == 5,
            is_quarantined=cause == "quarantine" and index < 2,
        )
        for index, member in enumerate(network.members)
    ]
    mesh_configs[0].roster_file.write_bytes(build_roster(network.signing_key, members))
    monkeypatch.setattr(silent_test, "STAGE_TIMEOUT_S", 2.0)
    for mesh in mesh_configs[:-1]:
        await exit_stack.enter_async_context(open_endpoint(mesh, Environment(), lambda _effects: None))
    port = find_free_port()
    start_service(run_gateway(GatewayConfig(mesh_configs[-1], port=port, silent_test=SilentTestConfig(1))))
    await wait_for_port(port)
    health = await wait_until(fetch_tested_health)
    assert not health["can_warn"] and health["silent_test"]["failure"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the silent test runs no picker or detector")
async def test_silent_test_fails_if_no_node_can_pick(mesh_configs, start_service, exit_stack):
    async def fetch_test_state():
        async with aiohttp.request("GET", f"http://127.0.0.1:{port}/health") as response:
            return (await response.json())["silent_test"]

    for mesh in mesh_configs[:-1]:
        await exit_stack.enter_async_context(open_endpoint(mesh, Environment(), lambda _effects: None))
    port = find_free_port()
    start_service(run_gateway(GatewayConfig(mesh_configs[-1], port=port, silent_test=SilentTestConfig(1))))
    await wait_for_port(port)
    await wait_until(fetch_test_state)
    for _ in range(2 * TIMEOUT_S):  # A loaded machine can fail a test for another reason.
        assert (await fetch_test_state())["success_time"] is None
        await asyncio.sleep(0.5)
