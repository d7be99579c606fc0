import time

import pytest

from quakemesh.member.environment import Environment
from quakemesh.node import recorder
from quakemesh.node.fresh_picks import read_fresh_picks
from quakemesh.node.runtime import run_node
from support.waiting import wait_until
from tests.node.loopback import NODE_COUNT, run_tasks, write_network
from tests.node.test_runtime import RecordingObserver, run_quake


@pytest.mark.parametrize("has_host_rebooted", [False, True])
async def test_restarted_node_reports_its_fresh_pick_only_on_the_same_boot(
    tmp_path, monkeypatch, has_host_rebooted
):
    configs, reported_picks = write_network(tmp_path)[:NODE_COUNT], []
    async with run_quake(configs[:1]) as (observer,):
        await wait_until(lambda: observer.saved_picks)
        directory = configs[0].data_directory
        await wait_until(lambda: read_fresh_picks(directory, recorder.read_boot_id())[0].update)
    if has_host_rebooted:
        monkeypatch.setattr(recorder, "read_boot_id", lambda: "another boot")
    monkeypatch.setattr(
        "quakemesh.node.pick_copies.PickCopies.add_pick", lambda _, pick, *__: reported_picks.append(pick)
    )
    observers = [RecordingObserver() for _ in configs]
    nodes = [
        run_node(configs[index], None, Environment(observer=observers[index])) for index in range(NODE_COUNT)
    ]
    async with run_tasks(*nodes):
        await wait_until(lambda: all(item.is_ready.is_set() for item in observers))
        deadline = time.monotonic() + 2
        await wait_until(lambda: reported_picks or (has_host_rebooted and time.monotonic() > deadline))
    assert set(reported_picks) == (set() if has_host_rebooted else set(observer.saved_picks))
