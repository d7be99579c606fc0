"""The forwarder on a slow uplink and on a hung disk, against the real catalog."""

import contextlib
import dataclasses
import errno
import threading
from unittest.mock import AsyncMock, Mock
from urllib.error import URLError

import pytest

from quakemesh.catalog.database import open_database
from quakemesh.catalog.node_store import select_node_statuses
from quakemesh.http.client import send_request
from quakemesh.node.pick_log import PickLog
from quakemesh.protocol.upload import Cursor, LivenessSnapshot, Receipt
from support.catalog.network import Network
from support.waiting import TIMEOUT_S, wait_until
from tests.catalog.nodes import FAST_SCHEDULE, deliver_picks, start_node


@pytest.fixture
async def network(tmp_path):
    async with (network := Network(tmp_path)).serve_catalog():
        yield network


@dataclasses.dataclass
class SlowUplink:
    request_bytes_max: int

    def send_request(self, url, body):
        if len(body) > self.request_bytes_max:
            raise TimeoutError
        return send_request(url, body)


async def test_backlog_is_divided_until_the_uplink_can_carry_it(network, tmp_path):
    picks = [network.build_pick(0) for _ in range(300)]
    uploader = dataclasses.replace(network.create_uploader(0), post=SlowUplink(4000).send_request)
    await deliver_picks(uploader, tmp_path / "node", picks)
    assert await network.fetch_pick_keys() == network.get_pick_keys(picks)


async def test_snapshot_too_large_for_the_uplink_is_kept_and_blocks_no_pick(network, tmp_path):
    picks, uplink = [network.build_pick(0) for _ in range(101)], SlowUplink(4000)
    snapshots = [LivenessSnapshot(time_ms, tuple(range(4000))) for time_ms in (1, 2)]
    with contextlib.closing(PickLog(tmp_path / "node")) as log:
        log.append_records([*picks[:10], snapshots[0], *picks[10:50], snapshots[1], *picks[50:100]])

    async def has_picks(pick_count):
        return await network.fetch_pick_keys() == network.get_pick_keys(picks[:pick_count])

    uploader = dataclasses.replace(network.create_uploader(0), post=uplink.send_request)
    async with start_node(uploader, tmp_path / "node") as recorder:
        await wait_until(lambda: has_picks(100))
        recorder.save_pick(picks[100])
        await wait_until(lambda: has_picks(101))
    uplink.request_bytes_max = 100_000
    await deliver_picks(uploader, tmp_path / "node", [])
    assert await has_picks(101)
    assert await network.fetch_ingest_count("snapshot", "stored") == 2


async def test_snapshot_is_retried_after_an_outage_without_waiting_for_a_health_report(network, tmp_path):
    with contextlib.closing(PickLog(tmp_path / "node")) as log:
        log.append_records([LivenessSnapshot(1, ())])
    errors = [ConnectionResetError()]

    def post_after_outage(url, body):
        if errors:
            raise errors.pop()
        return send_request(url, body)

    uploader = dataclasses.replace(network.create_uploader(0), post=post_after_outage)
    await deliver_picks(
        uploader, tmp_path / "node", [], schedule=dataclasses.replace(FAST_SCHEDULE, health_interval_s=1e9)
    )


@pytest.mark.parametrize("method_name", ["read_receipt", "append_records", "read_batch", "save_receipt"])
async def test_hung_disk_is_reported_and_delivery_resumes(network, tmp_path, monkeypatch, method_name):
    picks = [network.build_pick(0) for _ in range(2)]
    node = network.create_uploader(0), tmp_path / "node"
    await deliver_picks(*node, picks[:1])
    is_recovered, method = threading.Event(), getattr(PickLog, method_name)
    monkeypatch.setattr(
        PickLog, method_name, lambda *items: is_recovered.wait(2 * TIMEOUT_S) and method(*items)
    )
    for name in ("_OPEN_TIMEOUT_S", "_RESPONSE_TIMEOUT_S"):
        monkeypatch.setattr(f"quakemesh.node.recorder.{name}", 0.2)

    async def has_picks():
        return await network.fetch_pick_keys() == network.get_pick_keys(picks)

    with open_database(network.config) as database:
        async with start_node(*node) as recorder:
            recorder.save_pick(picks[1])
            await wait_until(lambda: database.read(select_node_statuses)[0].health.is_disk_ok is False)
            is_recovered.set()
            await wait_until(has_picks)
            await wait_until(lambda: database.read(select_node_statuses)[0].health.is_disk_ok)


@pytest.mark.parametrize(("cursor_time_ms", "is_restore"), [(500, True), (1500, False), (None, False)])
async def test_higher_cursor_is_a_restore_if_it_is_older_and_else_a_clone(
    tmp_path, cursor_time_ms, is_restore
):
    async def send_upload(upload):
        if upload.cursor.upload_count == 1:
            return Receipt(Cursor(9), 0, 2000, is_stale=True, cursor_time_ms=cursor_time_ms)
        return Receipt(Cursor(upload.cursor.upload_count + 1), 0, 1000)

    on_clone, on_restore = Mock(), AsyncMock()
    async with start_node(
        Mock(send_upload=send_upload), tmp_path, on_foreign_upload=on_clone, on_catalog_restored=on_restore
    ):
        await wait_until(lambda: on_clone.called or on_restore.called)
    assert (on_restore.called, on_clone.called) == (is_restore, not is_restore)


@pytest.mark.parametrize(("has_certificate", "expected_slot_count"), [(False, 3), (True, 0)])
async def test_backlog_and_retries_wait_for_a_slot_unless_they_have_a_certificate(
    network, tmp_path, has_certificate, expected_slot_count
):
    def post_after_errors(url, body):
        if errors:
            raise errors.pop()
        return send_request(url, body)

    errors = [ConnectionResetError(), TimeoutError(), URLError(OSError(errno.ENETUNREACH, "unreachable"))]
    with contextlib.closing(PickLog(tmp_path / "node")) as log:
        log.append_records([network.build_certificate("e1") if has_certificate else network.build_pick(0)])
    uploader, extend_to_slot = (
        dataclasses.replace(network.create_uploader(0), post=post_after_errors),
        Mock(return_value=0),
    )
    await deliver_picks(uploader, tmp_path / "node", [], extend_to_slot=extend_to_slot)
    assert extend_to_slot.call_count == expected_slot_count
