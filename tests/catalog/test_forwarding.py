"""The real recorder and forwarder against the real catalog."""

import asyncio
import contextlib
import dataclasses
import itertools
import shutil
import time
import urllib.error

import msgspec
import pytest

from quakemesh.catalog.api import uploads
from quakemesh.catalog.database import open_database
from quakemesh.catalog.node_store import select_node_statuses
from quakemesh.http.client import send_request
from quakemesh.node.forwarder import UploadSchedule
from quakemesh.node.pick_log import PickLog
from quakemesh.protocol.alerts import Epoch
from quakemesh.protocol.health import Health
from quakemesh.protocol.upload import EPOCH_CHANGE_COUNT_MAX, Cursor, Receipt
from support.waiting import wait_until
from tests.catalog.nodes import FAST_SCHEDULE, deliver_picks, start_node


@pytest.fixture
def node(sqlite_network, tmp_path):
    return sqlite_network.create_uploader(0), tmp_path / "node"


async def test_lost_duplicated_and_garbled_messages(sqlite_network, node):
    faults = itertools.cycle(["lost request", "lost receipt", "duplicate", "captive portal", None])

    def post_with_fault(url, body):
        fault = next(faults)
        if fault in ("lost receipt", "duplicate"):
            send_request(url, body)
        if fault in ("lost request", "lost receipt"):
            raise ConnectionResetError
        return b"<html>Log in</html>" if fault == "captive portal" else send_request(url, body)

    picks = [sqlite_network.build_pick(0) for _ in range(1000)]
    await deliver_picks(dataclasses.replace(node[0], post=post_with_fault), node[1], picks)
    assert await sqlite_network.fetch_pick_keys() == sqlite_network.get_pick_keys(picks)


async def test_timeout_costs_one_further_request(sqlite_network, node):
    (uploader, directory), requests, receipts = node, [], []

    def lose_second_receipt(url, body):
        requests.append(body)
        response = send_request(url, body)
        if len(requests) == 2:
            raise TimeoutError
        return response

    uploader = dataclasses.replace(uploader, post=lose_second_receipt)
    schedule = dataclasses.replace(FAST_SCHEDULE, health_interval_s=1e9)
    async with start_node(uploader, directory, schedule=schedule) as recorder:
        save_receipt = recorder.save_receipt

        async def save_and_record_receipt(receipt):
            await save_receipt(receipt)
            receipts.append(receipt)

        recorder.save_receipt = save_and_record_receipt
        for count in (1, 2):
            recorder.save_pick(sqlite_network.build_pick(0))
            await wait_until(lambda count=count: len(receipts) >= count)
        # After a stale receipt, the forwarder would upload again at once.
        assert [receipt.is_stale for receipt in receipts] == [False, False]
        assert await recorder.count_backlog() == 0
    assert len(requests) == 3


async def test_interceptor_can_neither_read_picks_nor_acknowledge_them(sqlite_network, node):
    uploader, directory = node
    picks, requests, responses = [sqlite_network.build_pick(0) for _ in range(2)], [], []

    def record_exchange(url, body):
        responses.append(send_request(url, body))
        return responses[-1]

    await deliver_picks(dataclasses.replace(uploader, post=record_exchange), directory, picks[:1])
    with contextlib.closing(PickLog(directory)) as log:
        log.append_picks(picks[1:])
        forged_receipt = Receipt(Cursor(99, log.read_batch(None).last_entry_id), 0, 0)
    forgeries = itertools.cycle([msgspec.msgpack.encode(forged_receipt), responses[0], None])

    def forge_response(url, body):
        requests.append(body)
        if (forgery := next(forgeries)) is None:
            raise urllib.error.HTTPError(url, 404, "as from a catalog without encryption", {}, None)
        return forgery

    async with start_node(dataclasses.replace(uploader, post=forge_response), directory) as recorder:
        await wait_until(lambda: len(requests) > 6)
        assert await recorder.count_backlog() == 1
    assert not any(picks[1].signature in body for body in requests)


async def test_node_returns_with_an_old_and_then_an_empty_disk(sqlite_network, node, tmp_path):
    picks = [sqlite_network.build_pick(0) for _ in range(8)]
    await deliver_picks(*node, picks[:2])
    shutil.copytree(tmp_path / "node", tmp_path / "old")
    await deliver_picks(*node, picks[2:5])
    await deliver_picks(node[0], tmp_path / "old", picks[5:6])
    await deliver_picks(node[0], tmp_path / "empty", picks[6:7])
    await deliver_picks(*node, picks[7:])
    assert await sqlite_network.fetch_pick_keys() == sqlite_network.get_pick_keys(picks)


async def test_overloaded_catalog_paces_nodes_without_loss(sqlite_network, tmp_path, monkeypatch):
    network = sqlite_network
    monkeypatch.setattr(uploads, "QUEUED_COST_MAX", 0)
    picks = [network.build_pick(node_index) for node_index in range(12)]
    async with asyncio.TaskGroup() as tasks:
        for index, pick in enumerate(picks):
            tasks.create_task(deliver_picks(network.create_uploader(index), tmp_path / str(index), [pick]))
        await wait_until(lambda: network.fetch_ingest_count("upload", "overloaded"))
        monkeypatch.setattr(uploads, "QUEUED_COST_MAX", 1)
    assert await network.fetch_pick_keys() == network.get_pick_keys(picks)


async def test_certificate_arrives_with_a_chain_longer_than_one_upload(sqlite_network, node):
    async def has_event():
        return (await sqlite_network.send_request("/v1/events/e1"))[0] == 200

    epoch = sqlite_network.roster.initial_epoch
    async with start_node(*node) as recorder:
        for number in range(1, 2 * EPOCH_CHANGE_COUNT_MAX + 2):
            successor = Epoch(number, tuple((number + offset) % 12 for offset in range(5)))
            recorder.save_epoch_change(sqlite_network.build_epoch_change(epoch, successor))
            epoch = successor
        recorder.save_certificate(sqlite_network.build_certificate("e1", epoch=epoch))
        await wait_until(has_event)


async def test_idle_node_with_a_failed_disk_reports_its_health(sqlite_network, node):
    node[1].write_text("not a directory")
    async with start_node(*node, get_health=lambda: Health(clock_offset_s=0.5)):
        await wait_until(lambda: sqlite_network.fetch_ingest_count("upload", "stored"))
    with open_database(sqlite_network.config) as database:
        (status,) = database.read(select_node_statuses)
    assert (status.health.clock_offset_s, status.health.is_disk_ok) == (0.5, False)


async def test_upload_of_a_new_pick_is_delayed(sqlite_network, node):
    schedule = UploadSchedule(pick_delay_s=0.2, health_interval_s=1e9)
    start_time = time.monotonic()
    await deliver_picks(*node, [sqlite_network.build_pick(0)], schedule=schedule)
    assert time.monotonic() - start_time >= 0.2


def test_retry_delay_is_jittered_capped_and_paced():
    schedule = UploadSchedule()
    delays_s = {schedule.draw_retry_delay(0, 0) for _ in range(100)}
    assert len(delays_s) > 1 and min(delays_s) >= 2 and max(delays_s) <= 4
    assert 15 <= schedule.draw_retry_delay(1e6, 0) <= 30
    assert (schedule.draw_retry_delay(0, 7), schedule.draw_retry_delay(0, 1e9)) == (7, 30)
