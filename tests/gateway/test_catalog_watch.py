"""A real gateway beside a real catalog. No node runs, so the silent test fails."""

import asyncio
import json
import time

import aiohttp
import msgspec
from msgspec.structs import replace

from quakemesh.gateway import silent_test
from quakemesh.gateway.config import GatewayConfig, SilentTestConfig, WebhookConfig
from quakemesh.gateway.server import run_gateway
from quakemesh.member.endpoint import MeshConfig
from quakemesh.protocol.health import Health
from quakemesh.protocol.keys import write_signing_key
from quakemesh.protocol.orders import OrderRequest, sign_drill, sign_order
from quakemesh.simulation.city import generate_city_in_area
from support.catalog.network import OPERATOR_TOKEN, SOLUTION, Network
from support.gateway.network import WEBHOOK_SECRET
from support.ports import find_free_port
from support.waiting import cancel_task, wait_for_port, wait_until


def add_gateway(network, index, directory, **fields):
    """Make the member `index` a gateway, and return its configuration."""
    network.members[index] = replace(
        network.members[index], is_gateway=True, address=("127.0.0.1", find_free_port())
    )
    network.roster = None
    network.write_roster()
    write_signing_key(directory / "gateway.key", network.keys[index])
    mesh = MeshConfig(
        network.config.network_key, network.config.roster_file, directory / "gateway.key", "127.0.0.1"
    )
    return GatewayConfig(mesh, port=find_free_port(), catalog_url=network.url, **fields)


async def test_operator_is_notified_once_of_each_change(tmp_path, start_receiver, exit_stack, monkeypatch):
    monkeypatch.setattr(silent_test, "STAGE_TIMEOUT_S", 0.5)
    network = Network(tmp_path, generate_city_in_area(30, 400, seed=1).stations)
    receiver = await start_receiver()
    config = add_gateway(
        network,
        29,
        tmp_path,
        silent_test=SilentTestConfig(interval_s=1),
        webhook=(WebhookConfig(receiver.url, WEBHOOK_SECRET, notifies_operator=True),),
    )

    def list_notices():
        records = [json.loads(request.body) for request in receiver.requests]
        return [(record["key"], record["failing"]) for record in records if record["key"] != "silent_test"]

    async def fetch_test_report():
        (gateway,) = (await network.fetch_json("/console/problems", OPERATOR_TOKEN))["gateways"]
        return gateway["silent_test"]

    async with network.serve_catalog():
        exit_stack.push_async_callback(cancel_task, asyncio.create_task(run_gateway(config)))
        assert (await wait_until(fetch_test_report))["failure"]
        await wait_until(list_notices)
        for node_index in range(1, 29):
            await network.upload_records(node_index)
        await wait_until(lambda: len(list_notices()) > 1)
        # Node 0 is still offline, which loses some areas but is no outage.
        assert (await network.fetch_json("/v1/coverage"))["lost_area_count"] > 0
        await network.upload_records(0, health=Health(is_committee_reachable=False, upstream_peers=(1,)))
        await wait_until(lambda: len(list_notices()) > 2)
    await wait_until(lambda: len(list_notices()) > 3)
    assert list_notices() == [("coverage", True), ("coverage", False), ("partition", True), ("catalog", True)]


async def test_gateway_reports_its_alerts_without_waiting_for_a_silent_test(tmp_path, exit_stack):
    async def has_resident_warning():
        areas = (await network.fetch_json("/console/events/d/warnings"))["areas"]
        return all(area["resident_warning_s"] is not None for area in areas)

    network = Network(tmp_path)
    config = add_gateway(network, 11, tmp_path)
    async with network.serve_catalog():
        exit_stack.push_async_callback(cancel_task, asyncio.create_task(run_gateway(config)))
        await wait_for_port(config.port)
        key, solution = network.signing_key, replace(SOLUTION, origin_time=time.time(), magnitude=6.0)
        drill = sign_drill(key, network.roster.key_chain, "d", solution, time.time())
        await network.upload_records(0, certificates=[drill])
        assert not await has_resident_warning()
        body = msgspec.msgpack.encode(sign_order(key, OrderRequest("d", round(time.time() * 1000), drill)))

        async def post_order():
            async with aiohttp.request(
                "POST", f"http://127.0.0.1:{config.port}/v1/orders", data=body
            ) as response:
                return response.ok

        await wait_until(post_order)
        await wait_until(has_resident_warning)
        (gateway,) = (await network.fetch_json("/console/problems", OPERATOR_TOKEN))["gateways"]
    assert [gateway[name] for name in ("silent_test", "is_committee_reachable", "has_sensor_quorum")] == [
        None,
        False,
        False,
    ]
