"""What a starting node passes from its siren to its mesh."""

import asyncio

import msgspec
from msgspec.structs import replace

from quakemesh.member import warning_store
from quakemesh.member.environment import Environment
from quakemesh.node.runtime import run_node
from quakemesh.node.siren_config import SirenConfig
from quakemesh.node.siren_history import FILE_NAME, SirenHistory
from quakemesh.protocol.messages import Role
from quakemesh.warning.state import AlertVersion, WarningState
from support.protocol.signing import build_alert, sign_certificate
from support.waiting import TIMEOUT_S
from tests.node.loopback import run_tasks, write_network


async def test_mesh_gets_the_threshold_and_the_stored_versions_of_the_siren(tmp_path, monkeypatch):
    monkeypatch.setattr(warning_store, "LOAD_TIMEOUT_S", TIMEOUT_S)
    config = replace(write_network(tmp_path)[0], siren=SirenConfig(("true",), alarm_intensity=2.5))
    state = WarningState("a", (AlertVersion(sign_certificate(build_alert(revision=2))),))
    config.data_directory.mkdir()
    (config.data_directory / FILE_NAME).write_bytes(msgspec.msgpack.encode(SirenHistory(states=[state])))
    runtimes = asyncio.Queue()
    async with run_tasks(run_node(config, None, Environment(), [runtimes.put])):
        node = (await asyncio.wait_for(runtimes.get(), TIMEOUT_S)).endpoint.node
    assert node._member.build_heartbeat(0, Role.AGGREGATOR).alarm_intensity == 2.5
    assert list(node._gossip._deliverer._warnings) == [state]
