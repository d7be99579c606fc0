"""A cell with too few sites for three copies of a pick also sends it to the nearest other cell."""

import time

from quakemesh.mesh.mesh_node import MeshNode
from quakemesh.node.pick_copies import PickCopies
from quakemesh.node.pick_copy_files import PickCopyFiles
from quakemesh.protocol.copy_cells import find_copy_cell
from quakemesh.protocol.topology import REPLICA_COUNT
from quakemesh.seismology.types import Station, Trigger
from support.catalog.network import Network
from support.mesh.harness import ScriptedCluster
from support.waiting import wait_until
from tests.node.loopback import run_tasks


def test_pick_of_a_node_that_is_alone_in_its_cell_reaches_three_other_sites(monkeypatch):
    def handle_message(node, sender, message):
        if getattr(message, "pick", None) and sender == lone_node != node.node_index:
            holders.add(node.node_index)
        original(node, sender, message)

    cluster, holders = ScriptedCluster(quakes=(), node_count=100, layout="towns", seed=7), set()
    lone_node = next(members.item() for members in cluster.roster.topology.cell_members if len(members) == 1)
    original = MeshNode._handle_message
    monkeypatch.setattr(MeshNode, "_handle_message", handle_message)
    cluster.run_until(5)
    trigger = Trigger(cluster.wall_time, 0.1, 0.9)
    cluster.hosts[lone_node].apply_input(lambda node, now: node.report_trigger(trigger, 1, now, False)[1])
    cluster.run_for(3)
    assert len(set(cluster.roster.stations.site_index[list(holders)].tolist())) >= REPLICA_COUNT


async def test_only_the_nearest_cell_stores_the_picks_of_a_small_one(tmp_path):
    town = [(37.8 + index // 10 / 100, -122.2 + index % 10 / 100) for index in range(100)]
    stations = [Station(f"n{n}", f"s{n}", *position, 0) for n, position in enumerate([(37.8, -125.0), *town])]
    roster = (network := Network(tmp_path, stations)).roster
    topology, picks = roster.topology, [network.build_pick(index) for index in (0, 100, 1)]
    assert find_copy_cell(roster, topology.get_cell(0)) == topology.get_cell(1) != topology.get_cell(100)
    copies = PickCopies(files := PickCopyFiles(tmp_path))
    for pick in picks:
        copies.add_pick(pick, roster, 1)
    copies.request_save()
    async with run_tasks(copies.run_writer(time.time)):
        await wait_until(lambda: copies.is_upload_due)
    assert files.read_batch(4096).picks == (picks[0], picks[2])
