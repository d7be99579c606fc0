"""What narrows the losses that docs/limits.md lists, and the cases that remain."""

import asyncio
import contextlib
import shutil
import time
from unittest.mock import Mock

import pytest

from quakemesh.catalog import operators
from quakemesh.catalog.database import DATABASE_ERRORS
from quakemesh.node.pick_log import PickLog
from quakemesh.node.recorder import open_recorder
from support.catalog.commands import run_catalog_command
from support.catalog.network import OPERATOR_TOKEN, Network
from support.catalog.shaken_town import ShakenTown
from support.waiting import wait_until
from tests.catalog.nodes import deliver_picks, start_node
from tests.catalog.test_roster_changes import revoke_nodes
from tests.catalog.test_shaking_truth import (
    ERROR_MAX,
    FINAL_TIME_S,
    build_maps,
    compute_true_intensities,
    list_errors,
)


def mark_open(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


async def test_receipt_has_the_time_of_the_latest_backup(network, tmp_path):
    before = await network.upload_records(0)
    await asyncio.to_thread(run_catalog_command, network.config, "backup", tmp_path / "backup.sqlite")
    after = await network.upload_records(0)
    assert before.backup_time_ms == 0 and before.time_ms <= after.backup_time_ms <= after.time_ms


async def test_picks_that_a_failed_disk_cannot_save_reach_the_catalog_from_memory(sqlite_network, tmp_path):
    network, picks = sqlite_network, [sqlite_network.build_pick(1) for _ in range(40)]

    async def has_picks():
        return await network.fetch_pick_keys() == network.get_pick_keys(picks)

    (tmp_path / "not-a-directory").touch()
    async with start_node(network.create_uploader(1), tmp_path / "not-a-directory") as recorder:
        for pick in picks:
            recorder.save_pick(pick)
        await wait_until(has_picks)


@mark_open("A pick that reached nobody has one copy.")
async def test_pick_of_an_offline_node_outlasts_its_disk(sqlite_network, tmp_path):
    network, pick = sqlite_network, sqlite_network.build_pick(1)
    with contextlib.closing(PickLog(tmp_path / "node")) as log:
        log.append_picks([pick])
    shutil.rmtree(tmp_path / "node")
    await deliver_picks(network.create_uploader(1), tmp_path / "node", [])
    assert await network.fetch_pick_keys() == network.get_pick_keys([pick])


@mark_open("Without a disk and a network, a pick is only in memory.")
async def test_pick_of_an_offline_node_with_a_failed_disk_outlasts_a_restart(tmp_path):
    pick, directory = Network(tmp_path).build_pick(1), tmp_path / "node"
    directory.touch()
    async with open_recorder(directory, Mock()) as recorder:
        recorder.save_pick(pick)
    directory.unlink()
    async with open_recorder(directory, Mock()) as recorder:
        assert (await recorder.read_batch(None)).picks == (pick,)


@mark_open("A stolen key can sign any date, so a later pick stays an unverified record.")
async def test_acknowledged_pick_from_after_a_revocation_is_listed(sqlite_network):
    revoke_nodes(network := sqlite_network, 3)
    await network.publish_roster()
    await network.upload_records(3, picks=[pick := network.build_pick(3, time.time() + 900)])
    assert await network.fetch_pick_keys() == network.get_pick_keys([pick])


@mark_open("On a full disk, the audit log's entries wait in memory.")
async def test_read_on_a_full_disk_is_in_the_history_after_a_restart(tmp_path, monkeypatch):
    error = DATABASE_ERRORS[0]("INSERT", None, OSError("database or disk is full"))
    with monkeypatch.context() as patch:
        patch.setattr(operators, "insert_actions", Mock(side_effect=error))
        async with Network(tmp_path).serve_catalog() as network:
            await network.fetch_json("/v1/picks", OPERATOR_TOKEN)
    assert "/v1/picks" in run_catalog_command(network.config, "history")


@mark_open("A cell without three measured sites is estimated from the source and from the survivors.")
def test_no_estimate_of_a_damaged_cell_is_two_units_too_low(tmp_path):
    town = ShakenTown(8, round(time.time() - FINAL_TIME_S))
    errors = list_errors(build_maps(tmp_path, town)[0], compute_true_intensities(town))
    assert min(error for _, error in errors) > -ERROR_MAX
