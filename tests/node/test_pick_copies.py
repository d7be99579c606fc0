import asyncio
import shutil
import threading
import time
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from quakemesh.member.endpoint import MeshConfig
from quakemesh.member.environment import Environment
from quakemesh.node import pick_copies, pick_copy_files
from quakemesh.node.config import NodeConfig
from quakemesh.node.pick_copies import PickCopies
from quakemesh.node.pick_copy_files import PickCopyFiles
from quakemesh.node.runtime import run_node
from quakemesh.protocol.keys import write_signing_key
from support.catalog.network import Network
from support.ports import find_free_port
from support.waiting import wait_until
from tests.catalog.nodes import start_node
from tests.node.loopback import MEMBERS, NODE_COUNT, run_tasks
from tests.node.test_runtime import RecordingObserver, run_quake

DAY_S = 86_400


def write_configs(network):
    network.members = [replace(item, address=("127.0.0.1", find_free_port())) for item in network.members]
    network.write_roster()
    configs = []
    for index, key in enumerate(network.keys):
        write_signing_key(key_file := network.directory / f"{index}.key", key)
        mesh = MeshConfig(network.config.network_key, network.config.roster_file, key_file, "127.0.0.1")
        configs.append(NodeConfig(mesh, network.directory / str(index), network.url, health_interval_s=1))
    return configs


def drain_files(files, byte_count_max=1000):
    picks = []
    while (batch := files.read_batch(byte_count_max)).file_name:
        picks += batch.picks
        files.mark_delivered(batch)
    return picks


async def test_saved_pick_survives_the_loss_of_its_disk_while_the_catalog_is_down(tmp_path, monkeypatch):
    """The aggregators restart in between, and the catalog is then replaced by an empty one."""
    monkeypatch.setattr(pick_copies, "SAVE_DELAY_S", 0)
    network = Network(tmp_path, [member.station for member in MEMBERS[:NODE_COUNT]])
    victim, *survivors = write_configs(network)
    observers = [RecordingObserver() for _ in survivors]

    def start_survivors():
        pairs = zip(survivors, observers, strict=True)
        return run_tasks(*(run_node(config, None, Environment(observer=item)) for config, item in pairs))

    async with start_survivors():
        await wait_until(lambda: all(item.is_ready.is_set() for item in observers))
        async with run_quake([victim]) as (observer,):
            await wait_until(lambda: observer.saved_picks)
            await wait_until(lambda: len(list(tmp_path.glob("*/pick-copies/*.frames"))) >= 2)
    shutil.rmtree(victim.data_directory)
    async with start_survivors():
        for name in ("first", "empty"):
            network.config = replace(network.config, data_directory=tmp_path / name)
            async with network.serve_catalog():
                await wait_until(lambda: network.fetch_ingest_count("pick_copy", "duplicate"))
                assert await network.fetch_pick_keys() == network.get_pick_keys(observer.saved_picks)


def test_batches_return_each_intact_pick_once_across_restarts_and_damage(tmp_path):
    network = Network(tmp_path)
    picks = [network.build_pick(1, sequence=2**52 + index) for index in range(100)]
    PickCopyFiles(tmp_path).append_picks(picks[:50], DAY_S)
    (path,) = tmp_path.glob("pick-copies/*.frames")
    path.write_bytes(path.read_bytes()[:-5])
    PickCopyFiles(tmp_path).append_picks(picks[50:], DAY_S)
    batch = (files := PickCopyFiles(tmp_path)).read_batch(1000)
    assert files.read_batch(1000) == batch
    files.mark_delivered(batch)
    assert [*batch.picks, *drain_files(PickCopyFiles(tmp_path))] == picks[:49] + picks[50:]


def test_delivered_copies_expire_after_seven_days_and_undelivered_ones_only_for_space(tmp_path, monkeypatch):
    network, files = Network(tmp_path), PickCopyFiles(tmp_path)
    picks = [network.build_pick(1) for _ in range(5)]
    files.append_picks(picks[:1], 1 * DAY_S)
    files.append_picks(picks[1:2], 3 * DAY_S)
    drain_files(files)
    files.append_picks(picks[2:3], 2 * DAY_S)
    files.append_picks(picks[3:4], 10 * DAY_S)
    files.mark_all_pending()
    assert set(drain_files(files)) == set(picks[1:4])
    files.mark_all_pending()
    monkeypatch.setattr(pick_copy_files, "STORED_BYTES_MAX", 100)
    files.append_picks(picks[4:], 11 * DAY_S)
    assert set(drain_files(files)) == set(picks[3:])


async def test_copies_are_bounded_for_each_node_and_written_after_the_delay_or_on_request(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(pick_copies, "SAVE_DELAY_S", 600)
    monkeypatch.setattr(pick_copies, "NODE_COUNT_MAX", 2)
    network, copies = Network(tmp_path), PickCopies(PickCopyFiles(tmp_path))
    picks = [network.build_pick(index) for index in (1, 1, 1, 2)]
    for pick in (picks[0], *picks, replace(picks[0], node_index=10_000)):
        copies.add_pick(pick, network.roster, 0)
    async with run_tasks(copies.run_writer(time.time)):
        await asyncio.sleep(0.05)
        assert not (tmp_path / "pick-copies").exists()
        copies.request_save()
        await wait_until(lambda: copies.is_upload_due)
    assert drain_files(PickCopyFiles(tmp_path)) == [*picks[:2], picks[3]]


async def test_copies_wait_while_the_catalog_is_busy(tmp_path):
    PickCopyFiles(tmp_path).append_picks([pick := Network(tmp_path).build_pick(1)], DAY_S)
    copies = PickCopies(PickCopyFiles(tmp_path), Mock(side_effect=[True, False]))
    assert [(await copies.read_batch(1000)).picks for _ in range(2)] == [(), (pick,)]


@pytest.mark.parametrize("fault", ["failed", "hung"])
async def test_faulty_disk_of_the_copies_does_not_stop_the_nodes_own_uploads(tmp_path, monkeypatch, fault):
    is_released = threading.Event()
    read_batch = Mock(side_effect=OSError if fault == "failed" else lambda _: is_released.wait() and None)
    monkeypatch.setattr(PickCopyFiles, "read_batch", read_batch)
    monkeypatch.setattr(pick_copies, "_DISK_TIMEOUT_S", 0.05)
    async with Network(tmp_path).serve_catalog() as network:
        node = start_node(
            network.create_uploader(0), tmp_path / "node", copies=PickCopies(PickCopyFiles(tmp_path))
        )
        async with node as recorder:
            recorder.save_pick(network.build_pick(0))
            await recorder.advance_cursor()
            await wait_until(network.fetch_pick_keys)
    assert (read_batch.call_count == 1) == (fault == "hung")
    is_released.set()


def test_copies_that_are_delivered_late_stay_for_seven_further_days(tmp_path):
    network, files = Network(tmp_path), PickCopyFiles(tmp_path)
    files.append_picks([late_pick := network.build_pick(1)], 1 * DAY_S)
    drain_files(files)  # On day 10.
    for day, is_kept in ((10, True), (17, True), (18, False)):
        PickCopyFiles(tmp_path).append_picks([network.build_pick(2)], day * DAY_S)
        copy = PickCopyFiles(
            shutil.copytree(tmp_path / "pick-copies", tmp_path / f"{day}/pick-copies").parent
        )
        copy.mark_all_pending()
        assert (late_pick in drain_files(copy)) == is_kept
