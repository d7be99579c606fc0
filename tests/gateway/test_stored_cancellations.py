"""A cancellation that only a gateway's history holds."""

import asyncio

import aiohttp
import msgspec

from quakemesh.gateway.config import GatewayConfig
from quakemesh.gateway.server import run_gateway
from quakemesh.member.endpoint import open_endpoint
from quakemesh.member.environment import Environment
from support.gateway.network import open_stream
from support.ports import find_free_port
from support.waiting import cancel_task, wait_until
from tests.gateway.test_mesh_source import mesh_configs, sign_drill_and_cancellation, wait_for_keys  # noqa: F401


async def test_nodes_get_a_cancellation_from_a_gateway_that_restarted_while_they_were_off(
    network,
    mesh_configs,  # noqa: F811
    exit_stack,
):
    async def start_gateway():
        task = asyncio.create_task(run_gateway(GatewayConfig(mesh_configs[-1], port=port)))
        exit_stack.push_async_callback(cancel_task, task)
        await wait_for_keys(port)
        return task

    url = f"http://127.0.0.1:{(port := find_free_port())}"
    gateway = await start_gateway()
    async with open_stream(url) as read_event:
        for order in sign_drill_and_cancellation(network):
            body = msgspec.msgpack.encode(order)
            async with aiohttp.request("POST", f"{url}/v1/orders", data=body, raise_for_status=True):
                await read_event()
    history_file = mesh_configs[-1].key_file.with_suffix(".history.msgpack")
    await wait_until(lambda: history_file.exists() and b"cancelled" in history_file.read_bytes())
    await cancel_task(gateway)

    await start_gateway()
    effects = [[] for _ in mesh_configs[:-1]]
    for mesh, node_effects in zip(mesh_configs, effects, strict=False):
        await exit_stack.enter_async_context(open_endpoint(mesh, Environment(), node_effects.append))

    def has_cancellation(node_effects):
        states = (state for item in node_effects for state in item.warnings)
        return any(state.latest.alert.status == "cancelled" for state in states)

    await wait_until(lambda: all(map(has_cancellation, effects)))
    assert any(item.certificates_to_upload for node_effects in effects for item in node_effects)
