import contextlib
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from quakemesh.errors import InputError
from quakemesh.member.endpoint import MeshConfig
from quakemesh.node.config import NodeConfig
from quakemesh.node.launcher import run_configured_node
from quakemesh.node.pick_log import PickLog
from quakemesh.node.runtime import NodeRuntime, run_node
from quakemesh.protocol.keys import write_signing_key
from quakemesh.protocol.upload import Cursor, Receipt
from support.catalog.network import Network
from support.mesh.harness import ScriptedCluster
from support.ports import find_free_port
from support.waiting import wait_until
from tests.node.loopback import run_tasks

NODE_INDEX = 11


def write_node(network, directory):
    (roster_file := directory / "node-roster").write_bytes(network.roster.data)
    write_signing_key(key_file := directory / "node.key", network.keys[NODE_INDEX])
    mesh = MeshConfig(network.config.network_key, roster_file, key_file, "127.0.0.1", find_free_port())
    return NodeConfig(mesh, directory / "data", catalog_url=network.url)


async def test_revoked_node_stays_revoked_after_a_restart_without_the_catalog(tmp_path):
    async def record_runtime(runtime):
        runtimes.append(runtime)

    config, runtimes = write_node(Network(tmp_path), tmp_path), []
    with contextlib.closing(PickLog(config.data_directory)) as log:
        log.save_receipt(Receipt(Cursor(1), 0, 0, is_revoked=True), 0)
    async with run_tasks(run_node(config, None, services=[record_runtime])):
        await wait_until(lambda: runtimes and runtimes[0].endpoint.node._member.is_revoked)


@pytest.mark.parametrize("roster_state", ["earlier", "revoking", "damaged", "deleted"])
async def test_restarted_revoked_node_delivers_its_saved_picks(tmp_path, roster_state):
    async def run_until_exit():
        with contextlib.suppress(InputError):
            await run_configured_node(config)

    async def are_picks_delivered():
        return await network.fetch_pick_keys() == network.get_pick_keys(picks)

    network = Network(tmp_path)
    config, picks = write_node(network, tmp_path), [network.build_pick(NODE_INDEX) for _ in range(3)]
    async with run_tasks(run_configured_node(config)):
        await wait_until((config.data_directory / "upload-identity.msgpack").exists)
    with contextlib.closing(PickLog(config.data_directory)) as log:
        log.append_picks(picks)
    network.members[NODE_INDEX] = replace(network.members[NODE_INDEX], is_revoked=True)
    network.write_roster()
    if roster_state == "revoking":
        config.mesh.roster_file.write_bytes(network.roster.data)
    elif roster_state == "damaged":
        config.mesh.roster_file.write_bytes(bytes(512))
    elif roster_state == "deleted":
        config.mesh.roster_file.unlink()
    async with network.serve_catalog(), run_tasks(run_until_exit()):
        await wait_until(are_picks_delivered)


@pytest.mark.parametrize("is_revoked", [False, True])
def test_nodes_whose_receipts_say_revoked_raise_no_alert_among_themselves(is_revoked):
    cluster = ScriptedCluster(node_count=20)
    cluster.start_sensors()
    cluster.run_until(1)
    nodes = cluster.select_neighbors(6)
    cluster.cut_links(nodes, set(cluster.members) - set(nodes))
    for node in nodes:
        NodeRuntime.handle_receipt(
            Mock(**{"endpoint.node": cluster.get_node(node)}), Mock(is_revoked=is_revoked)
        )
    cluster.run_until(20)
    assert any(map(cluster.list_receipts, nodes)) != is_revoked
