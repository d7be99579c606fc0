"""A gateway tells the operator of a committee that needs help."""

import asyncio
import contextlib

from msgspec.structs import replace

from quakemesh.gateway import silent_test
from quakemesh.gateway.config import GatewayConfig, SilentTestConfig, WebhookConfig
from quakemesh.gateway.server import run_gateway
from quakemesh.member.endpoint import MeshConfig, open_endpoint
from quakemesh.member.environment import Environment
from quakemesh.mesh.consensus import problems
from quakemesh.protocol.keys import write_signing_key
from support.gateway.network import WEBHOOK_SECRET, Receiver
from support.ports import find_free_port
from support.protocol.signing import NETWORK_KEY, build_members, derive_key, sign_roster
from support.waiting import cancel_task, wait_until


async def test_absent_members_are_reported(tmp_path, monkeypatch):
    monkeypatch.setattr(silent_test, "STAGE_TIMEOUT_S", 0.5)
    monkeypatch.setattr(problems, "_OUTAGE_S_MAX", 1.0)
    members = [
        replace(member, address=("127.0.0.1", find_free_port()), is_gateway=index == 5)
        for index, member in enumerate(build_members(6))
    ]
    (tmp_path / "roster").write_bytes(sign_roster(members).data)
    meshes = []
    for index in (0, 1, 2, 5):
        write_signing_key(key_file := tmp_path / f"{index}.key", derive_key(index))
        meshes.append(MeshConfig(NETWORK_KEY.hex(), tmp_path / "roster", key_file, "127.0.0.1"))
    mesh, operator = meshes.pop(), Receiver([])
    async with operator.server, contextlib.AsyncExitStack() as stack:
        for node_mesh in meshes:
            await stack.enter_async_context(open_endpoint(node_mesh, Environment(), lambda _effects: None))
        webhook = WebhookConfig(operator.url, WEBHOOK_SECRET, notifies_operator=True)
        config = GatewayConfig(
            mesh, port=find_free_port(), silent_test=SilentTestConfig(1), webhook=(webhook,)
        )
        task = asyncio.create_task(run_gateway(config))
        try:
            await wait_until(
                lambda: any(b"2 members do not answer" in item.body for item in operator.requests)
            )
        finally:
            await cancel_task(task)
