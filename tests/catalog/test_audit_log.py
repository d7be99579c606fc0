import time
from unittest.mock import Mock

import aiohttp
import pytest

from quakemesh.catalog import audit_log
from quakemesh.catalog.api import picks
from support.catalog.commands import run_catalog_command
from support.catalog.network import OPERATOR_TOKEN, Network
from support.catalog.small_disk import fill_disk, mount_small_disk
from support.waiting import wait_until


async def test_reads_on_a_full_disk_are_listed_once_it_has_space(tmp_path):
    with mount_small_disk(tmp_path / "catalog", 8) as disk:
        async with Network(tmp_path).serve_catalog() as network:
            with fill_disk(disk):
                for limit in range(1, 31):
                    await network.fetch_json(f"/v1/picks?limit={limit}", OPERATOR_TOKEN)
            await wait_until(lambda: run_catalog_command(network.config, "history").count("/v1/picks") == 30)


def test_clock_that_is_years_ahead_does_not_erase_the_history(tmp_path, monkeypatch):
    network, later_time = Network(tmp_path), time.time() + 10 * 365 * 86_400
    run_catalog_command(network.config, "add-operator", "first")
    monkeypatch.setattr(audit_log, "time", Mock(time=lambda: later_time))
    for name, node_time, is_kept in (("second", time.time(), True), ("third", later_time, False)):
        network.ingest_records([network.build_pick(0, node_time)])
        run_catalog_command(network.config, "add-operator", name)
        assert ("first" in run_catalog_command(network.config, "history")) == is_kept


async def test_revoking_an_operator_ends_a_running_export(sqlite_network, monkeypatch):
    network, select_picks = sqlite_network, picks.select_picks
    network.ingest_records([network.build_pick(0) for _ in range(3)])
    token = run_catalog_command(network.config, "add-operator", "former")

    def select_and_revoke(connection, query):
        if query.after == 1:
            run_catalog_command(network.config, "revoke-operator", "former")
        return select_picks(connection, query)

    monkeypatch.setattr(picks, "PICK_PAGE_SIZE_MAX", 1)
    monkeypatch.setattr(picks, "select_picks", select_and_revoke)
    with pytest.raises(aiohttp.ClientError):
        await network.send_request("/v1/picks.csv", token=token)
