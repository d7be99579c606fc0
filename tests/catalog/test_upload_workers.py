"""Uploads through a worker process. Without `answer_member`, the main process cannot take one."""

import asyncio
import logging
import os
import re
import signal

import pytest
from msgspec.structs import replace
from nacl.signing import SigningKey

from quakemesh.catalog import ingest, upload_workers
from quakemesh.catalog.api import uploads
from quakemesh.catalog.database import open_database
from quakemesh.protocol.upload import RECORD_COUNT_MAX, UPLOAD_PATH, Cursor, Upload
from support.catalog.network import Network
from support.waiting import TIMEOUT_S, wait_until


async def wait_for_worker(caplog):
    """Return the process ID of the first that starts in this phase of the test."""
    return int((await wait_until(lambda: re.search(r"upload worker (\d+) has started", caplog.text)))[1])


@pytest.fixture
async def network(tmp_path, caplog):
    caplog.set_level(logging.INFO)
    async with Network(tmp_path, upload_worker_count=1).serve_catalog() as network:
        network.worker_id = await wait_for_worker(caplog)
        yield network


async def test_worker_passes_on_uploads_retries_and_refusals(network, monkeypatch):
    monkeypatch.setattr(uploads, "answer_member", None)
    picks = [network.build_pick(0) for _ in range(RECORD_COUNT_MAX)]
    plaintext = network.encode_records(0, picks=picks)
    (_, first), (_, retry) = [await network.post_upload(plaintext) for _ in range(2)]
    assert (first.is_stale, retry.is_stale, retry.cursor) == (False, True, first.cursor)
    assert await network.fetch_pick_keys() == network.get_pick_keys(picks)
    assert (await network.send_request(UPLOAD_PATH, bytes(100)))[0] == 403
    await wait_until(lambda: network.fetch_ingest_count("upload", "invalid"))
    monkeypatch.setattr(uploads, "QUEUED_COST_MAX", 0)
    monkeypatch.setattr(uploads, "_COMMIT_WAIT_S_MAX", 0.01)
    assert await network.post_upload(network.encode_records(1)) == (503, b"the upload queue is full")


async def test_worker_vouches_only_for_picks_that_their_sender_has_signed(network, monkeypatch):
    monkeypatch.setattr(uploads, "answer_member", None)
    picks = [network.build_pick(index) for index in range(3)]
    await network.upload_records(0, picks=[picks[0], replace(network.build_pick(0), quality_percent=1)])
    await network.upload_records(1, picks=[picks[1], network.build_pick(5)])
    monkeypatch.setattr(ingest, "verify_pick", None)
    await network.upload_records(2, picks=[picks[2]])
    assert await network.fetch_pick_keys() == network.get_pick_keys(picks)


def test_picks_are_verified_again_if_the_roster_has_replaced_the_key(tmp_path):
    network = Network(tmp_path)
    upload = Upload(Cursor(), 1, (network.build_pick(0),))
    verified_keys = {0: ingest.verify_own_picks(network.roster, 0, upload)}
    network.members[0] = replace(network.members[0], public_key=bytes(SigningKey.generate().verify_key))
    network.write_roster()
    with open_database(network.config) as database:
        _, counts = ingest.ingest_uploads(database, network.roster, {0: upload}, 0.0, verified_keys)
    assert (counts["pick", "stored"], counts["pick", "invalid"]) == (0, 1)


async def test_uploads_wait_for_a_full_queue(network, monkeypatch):
    monkeypatch.setattr(uploads, "answer_member", None)
    monkeypatch.setattr(uploads, "QUEUED_COST_MAX", 1)
    monkeypatch.setattr(uploads, "_COMMIT_WAIT_S_MAX", TIMEOUT_S)
    picks = [network.build_pick(index) for index in range(12)]
    await asyncio.gather(*(network.upload_records(pick.node_index, picks=[pick]) for pick in picks))
    assert await network.fetch_pick_keys() == network.get_pick_keys(picks)


async def test_certificate_does_not_wait_behind_a_backlog_of_picks(network, monkeypatch):
    monkeypatch.setattr(uploads, "answer_member", None)
    monkeypatch.setattr(uploads, "QUEUED_COST_MAX", 0)
    monkeypatch.setattr(uploads, "_COMMIT_WAIT_S_MAX", 0.01)
    await network.upload_records(0, certificates=[network.build_certificate("a")])
    assert (await network.send_request("/v1/events/a/shaking"))[0] == 200


async def test_connections_wait_for_a_paused_worker_beyond_the_size_of_its_channel(network, monkeypatch):
    queued_descriptors = []
    monkeypatch.setattr(uploads, "answer_member", None)
    monkeypatch.setattr(upload_workers, "_BACKLOG_DELAY_S_MAX", TIMEOUT_S)
    monkeypatch.setattr(
        os, "dup", lambda descriptor, dup=os.dup: queued_descriptors.append(descriptor) or dup(descriptor)
    )
    os.kill(network.worker_id, signal.SIGSTOP)
    writers = []
    try:
        for _ in range(40):
            writers.append(await asyncio.open_connection("127.0.0.1", network.config.port))
            head = f"POST {UPLOAD_PATH} HTTP/1.1\r\nHost: a\r\nContent-Length: 20000\r\n\r\n"
            writers[-1][1].write(head.encode() + bytes(20_000))
        await wait_until(lambda: queued_descriptors)
    finally:
        os.kill(network.worker_id, signal.SIGCONT)
    for reader, writer in writers:
        assert (await reader.read())[9:12] == b"403"
        writer.close()


async def test_worker_follows_the_roster(network, monkeypatch):
    async def is_accepted():
        return (await network.post_upload(network.encode_records(12)))[0] == 200

    monkeypatch.setattr(uploads, "answer_member", None)
    network.keys.append(key := SigningKey.generate())
    station = replace(network.members[0].station, node_id="new")
    network.members.append(replace(network.members[0], station=station, public_key=bytes(key.verify_key)))
    assert not await is_accepted()
    await network.publish_roster()
    await wait_until(is_accepted)


async def test_uploads_continue_while_a_killed_worker_is_replaced(network, caplog, monkeypatch):
    os.kill(network.worker_id, signal.SIGKILL)
    await wait_until(lambda: "an upload worker failed" in caplog.text)
    await network.upload_records(0)
    await wait_for_worker(caplog)
    monkeypatch.setattr(uploads, "answer_member", None)
    await network.upload_records(0)


async def test_workers_that_are_behind_cost_a_refusal_unless_the_upload_has_a_certificate(
    network, monkeypatch
):
    async def answer_and_fill_backlog(
        workers, *arguments, answer=upload_workers.UploadWorkers._answer_request
    ):
        workers._backlog_count_max = 0
        await answer(workers, *arguments)

    monkeypatch.setattr(upload_workers.UploadWorkers, "_answer_request", answer_and_fill_backlog)
    monkeypatch.setattr(upload_workers, "_BACKLOG_DELAY_S_MAX", TIMEOUT_S)
    for _ in range(2):  # The worker's reader has already bound the original method for the first.
        await network.upload_records(0)
    with pytest.raises(OSError, match=r"503|reset|Broken pipe"):  # An unread body resets the connection.
        await network.create_uploader(1).send_upload(Upload(Cursor(), None))
    assert await network.fetch_ingest_count("upload", "overloaded") == 1
    await network.create_uploader(1).send_upload(
        Upload(Cursor(), None, (), (network.build_certificate("e1"),))
    )
    assert (await network.fetch_json("/v1/events/e1"))["event_id"] == "e1"
    monkeypatch.setattr(upload_workers, "_BACKLOG_DELAY_S_MAX", 0.0)  # The workers now count as stalled.
    await network.upload_records(2)
