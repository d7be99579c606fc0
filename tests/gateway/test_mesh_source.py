"""A gateway as a member of a real mesh of five nodes, over UDP."""

import asyncio
import time

import aiohttp
import msgspec
import pytest

from quakemesh.gateway.client import read_events
from quakemesh.gateway.config import GatewayConfig
from quakemesh.gateway.server import run_gateway
from quakemesh.node.config import NodeConfig
from quakemesh.node.endpoint import MeshConfig
from quakemesh.node.environment import Environment
from quakemesh.node.runtime import run_node
from quakemesh.node.siren import SirenConfig
from quakemesh.protocol.keys import write_signing_key
from quakemesh.protocol.orders import Cancellation, Drill, sign_order
from quakemesh.protocol.roster import build_roster
from tests.ports import find_free_port
from tests.waiting import TIMEOUT_S, cancel_task, wait_for_port, wait_until


async def wait_for_correct_time(url):
    async with asyncio.timeout(TIMEOUT_S), aiohttp.request("GET", f"{url}/v1/alerts") as response:
        async for _, data in read_events(response.content):
            if abs(msgspec.json.decode(data)["time"] - time.time()) < 10:
                return


@pytest.mark.parametrize("gateway_clock_error_s", [0, 3600])
async def test_drill_and_its_cancellation_reach_a_subscriber_and_every_siren(
    network, connect_client, exit_stack, tmp_path, gateway_clock_error_s
):
    members = [
        msgspec.structs.replace(member, address=("127.0.0.1", find_free_port()), is_gateway=index == 5)
        for index, member in enumerate(network.members)
    ]
    (tmp_path / "roster").write_bytes(build_roster(network.signing_key, members))
    port = find_free_port()
    for index, member in enumerate(members):
        mesh = MeshConfig(network.network_key, tmp_path / "roster", tmp_path / f"{index}.key", "127.0.0.1")
        write_signing_key(mesh.key_file, network.keys[index])
        if member.is_gateway:
            environment = Environment(get_wall_time=lambda: time.time() + gateway_clock_error_s)
            service = run_gateway(GatewayConfig(mesh, port=port), environment)
        else:
            siren = SirenConfig(("touch", str(tmp_path / f"{index}.sounded")))
            service = run_node(NodeConfig(mesh, tmp_path / str(index), siren=siren), None)
        exit_stack.push_async_callback(cancel_task, asyncio.create_task(service))
    await wait_for_port(port)
    await wait_for_correct_time(url := f"http://127.0.0.1:{port}")
    client = await connect_client(url)

    now_ms, solution = round(time.time() * 1000), network.issue_alert().certificate.alert.solution
    for count, order in enumerate([Drill("d", now_ms, solution), Cancellation("d", now_ms)], start=1):
        body = msgspec.msgpack.encode(sign_order(network.signing_key, order))
        async with aiohttp.request("POST", f"{url}/v1/orders", data=body, raise_for_status=True):
            await client.wait_for_alerts(count)
            await wait_until(lambda: len(list(tmp_path.glob("*.sounded"))) == 5)
    assert [(alert.record["drill"], alert.record["status"], alert.is_live) for alert in client.alerts] == [
        (True, "active", True),
        (True, "cancelled", False),
    ]
