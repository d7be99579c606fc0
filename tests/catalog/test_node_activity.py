"""A real node tells the catalog when it was off, and which warnings it received."""

import time

import pytest

from quakemesh.catalog import node_store
from quakemesh.catalog.database import open_database
from quakemesh.member.endpoint import MeshConfig
from quakemesh.node import activity_log
from quakemesh.node.config import NodeConfig
from quakemesh.node.runtime import run_node
from quakemesh.protocol.health import ACTIVITY_ENTRY_COUNT_MAX, Activity
from quakemesh.protocol.keys import write_signing_key
from support.waiting import wait_until
from tests.node.loopback import NODE_COUNT, run_tasks, write_network
from tests.node.test_runtime import run_quake


def read_activity(config):
    return activity_log._read_activity(config.data_directory / "activity.bin")


async def test_restarted_node_reports_its_earlier_run(network, tmp_path, monkeypatch):
    monkeypatch.setattr(activity_log, "ACTIVITY_INTERVAL_S", 0.05)
    write_signing_key(tmp_path / "member.key", network.keys[3])
    mesh = MeshConfig(
        network.config.network_key, network.config.roster_file, tmp_path / "member.key", "127.0.0.1"
    )
    offline_config, start_time_ms = NodeConfig(mesh, tmp_path / "node"), time.time() * 1000
    async with run_tasks(run_node(offline_config, None)):
        await wait_until(
            lambda: any(end - start > 200 for start, end in read_activity(offline_config).earlier_runs)
        )
    end_time_ms = time.time() * 1000 + 1
    async with run_tasks(
        run_node(NodeConfig(mesh, tmp_path / "node", network.url, health_interval_s=1), None)
    ):
        with open_database(network.config) as database:
            ((start, end),) = await wait_until(
                lambda: [
                    run
                    for item in database.read(node_store.select_node_statuses)
                    for run in item.activity.earlier_runs
                ]
            )
    assert start_time_ms <= start < end - 200 <= end_time_ms - 200


async def test_every_node_saves_the_warning_that_it_received(tmp_path):
    configs = write_network(tmp_path)[:NODE_COUNT]
    async with run_quake(configs) as observers:
        await wait_until(lambda: all(read_activity(config).warnings for config in configs))
    for config, observer in zip(configs, observers, strict=True):
        assert list(dict(read_activity(config).warnings)) == [observer.deliveries[0].warning_id]


@pytest.mark.parametrize("damaged_offset", [None, 0, 100])
def test_largest_activity_fits_one_sector_and_damage_is_detected(tmp_path, damaged_offset):
    count, path = ACTIVITY_ENTRY_COUNT_MAX, tmp_path / "activity.bin"
    activity = Activity(((2**41, 2**41),) * count, (("a" * 16, 2**41),) * count)
    activity_log._write_activity(path, activity)
    content = bytearray(path.read_bytes())
    if damaged_offset is not None:
        content[damaged_offset] ^= 1
        activity = Activity()
    path.write_bytes(content)
    assert (activity_log._read_activity(path), len(content) <= 512) == (activity, True)
