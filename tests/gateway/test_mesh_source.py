"""A gateway as a member of a real mesh of five nodes, over UDP."""

import asyncio
import time

import aiohttp
import msgspec

from quakemesh.gateway.config import GatewayConfig
from quakemesh.gateway.server import run_gateway
from quakemesh.node.config import NodeConfig
from quakemesh.node.endpoint import MeshConfig
from quakemesh.node.runtime import run_node
from quakemesh.node.siren import SirenConfig
from quakemesh.protocol.keys import write_signing_key
from quakemesh.protocol.orders import Cancellation, Drill, sign_order
from quakemesh.protocol.roster import build_roster
from tests.gateway.support import cancel_task, find_free_port, wait_until


async def test_drill_and_its_cancellation_reach_a_subscriber_and_every_siren(
    network, connect_client, exit_stack, tmp_path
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
            service = run_gateway(GatewayConfig(mesh, port=port))
        else:
            siren = SirenConfig(("touch", str(tmp_path / f"{index}.sounded")))
            service = run_node(NodeConfig(mesh, tmp_path / str(index), siren=siren), None)
        exit_stack.push_async_callback(cancel_task, asyncio.create_task(service))
    client = await connect_client(url := f"http://127.0.0.1:{port}")

    now_ms, solution = round(time.time() * 1000), network.issue_alert().certificate.alert.solution
    for count, order in enumerate([Drill("d", now_ms, solution), Cancellation("d", now_ms)], start=1):
        body = msgspec.msgpack.encode(sign_order(network.signing_key, order))
        async with aiohttp.request("POST", f"{url}/v1/orders", data=body, raise_for_status=True):
            await client.wait_for_alerts(count)
            await wait_until(lambda: len(list(tmp_path.glob("*.sounded"))) == 5)
    assert [(alert.record["drill"], alert.record["status"]) for alert in client.alerts] == [
        (True, "active"),
        (True, "cancelled"),
    ]
