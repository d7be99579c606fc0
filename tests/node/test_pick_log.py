import asyncio
import contextlib
import random
import shutil
import sqlite3
import threading
from types import SimpleNamespace

import pytest

from quakemesh.node import recorder as recorder_module
from quakemesh.node.log_frames import encode_frame
from quakemesh.node.pick_log import LOG_FILE_NAME, RETENTION_MS, UNBACKED_RETENTION_MS, PickLog
from quakemesh.node.recorder import open_recorder
from quakemesh.protocol.alerts import Ballot, Epoch, EpochChange
from quakemesh.protocol.picks import Pick
from quakemesh.protocol.upload import Cursor, Receipt
from support.protocol.signing import build_alert, sign_certificate

PICKS = tuple(Pick(0, index, 1000 * index, 5, 90, random.Random(index).randbytes(64)) for index in range(200))


@pytest.fixture
def disk(monkeypatch):
    """Exposes the log's `connection`, whose statements block unless `is_responsive` is set."""
    disk, connect = SimpleNamespace(is_responsive=threading.Event()), sqlite3.connect

    def connect_to_disk(path):
        disk.connection = connection = connect(path, check_same_thread=False)
        if not disk.is_responsive.is_set():
            connection.set_trace_callback(lambda _statement: disk.is_responsive.wait(60))
        return connection

    monkeypatch.setattr(sqlite3, "connect", connect_to_disk)
    monkeypatch.setattr(recorder_module, "_WRITE_RETRY_INTERVAL_S", 0.01)
    disk.is_responsive.set()
    yield disk
    disk.is_responsive.set()


def test_sequences_differ_across_boots_of_the_same_disk_image(tmp_path):
    sequences = set()
    for _ in range(100):
        with contextlib.closing(PickLog(tmp_path)) as log:
            sequences.update(log.allocate_sequence() for _ in range(100))
    assert len(sequences) == 10_000 and max(sequences) < 2**53


async def test_records_queued_at_shutdown_are_there_at_the_next_boot(tmp_path):
    change, saved = EpochChange(Epoch(1, (0,)), Ballot(1, 0, 1), ()), []
    async with open_recorder(tmp_path, saved.append) as recorder:
        recorder.save_pick(PICKS[0])
        recorder.save_epoch_change(change)
    async with open_recorder(tmp_path, saved.append) as recorder:
        assert (await recorder.read_batch(None)).picks == tuple(saved) == PICKS[:1]
        assert recorder.epoch_changes == [change]


def test_only_delivered_entries_expire_and_only_when_both_clocks_agree(tmp_path):
    with contextlib.closing(PickLog(tmp_path)) as log:
        log.append_picks(PICKS[:2])
        cursor = Cursor(1, log.read_batch(None).last_entry_id)
        log.append_picks(PICKS[2:3])
        for catalog_time_ms, local_time_ms in ((0, 0), (RETENTION_MS, RETENTION_MS), (0, 2**46), (2**46, 0)):
            log.save_receipt(Receipt(cursor, 0, catalog_time_ms, backup_time_ms=2**46), local_time_ms)
            assert (log.read_batch(None).picks, log.count_backlog()) == (PICKS[:3], 1)
        log.save_receipt(Receipt(cursor, 0, RETENTION_MS + 1, backup_time_ms=1), RETENTION_MS + 1)
        assert log.read_batch(None).picks == log.read_batch(cursor.entry_id).picks == PICKS[2:3]


def test_entries_that_no_backup_has_outlast_the_retention(tmp_path):
    with contextlib.closing(PickLog(tmp_path)) as log:
        log.append_picks(PICKS)
        cursor = Cursor(1, log.read_batch(None).last_entry_id)
        for time_ms, expected in (
            (5, PICKS),
            (UNBACKED_RETENTION_MS, PICKS),
            (UNBACKED_RETENTION_MS + 6, ()),
        ):
            log.save_receipt(Receipt(cursor, 0, time_ms, backup_time_ms=4), time_ms)
            assert log.read_batch(None).picks == expected


def test_entries_that_a_restored_catalog_lacks_do_not_expire(tmp_path):
    with contextlib.closing(PickLog(tmp_path)) as log:
        log.append_picks(PICKS)
        log.save_receipt(Receipt(Cursor(1, log.read_batch(None).last_entry_id), 0, 0), 0)
        log.save_receipt(Receipt(Cursor(), 0, 2 * RETENTION_MS), 2 * RETENTION_MS)
        assert log.count_backlog() == len(PICKS)


async def test_full_disk_acknowledges_nothing_and_recovers(tmp_path, disk, monkeypatch):
    monkeypatch.setattr(recorder_module, "UNSAVED_RECORD_COUNT_MAX", 150)
    saved = []
    async with open_recorder(tmp_path, saved.append) as recorder, asyncio.timeout(60):
        disk.connection.execute("PRAGMA max_page_count = 1")  # Growth now fails with SQLITE_FULL.
        for pick in PICKS[:150]:
            recorder.save_pick(pick)
        while recorder.is_disk_ok:
            await asyncio.sleep(0.01)
        recorder.save_pick(PICKS[150])
        assert (saved, recorder.dropped_record_count) == ([], 1)
        disk.connection.execute("PRAGMA max_page_count = 1000")
        await recorder.entry_saved.wait()
        assert (await recorder.read_batch(None)).picks == tuple(saved) == PICKS[:150]
        assert recorder.is_disk_ok


async def test_unresponsive_disk_blocks_neither_boot_nor_the_event_loop(tmp_path, disk, monkeypatch):
    monkeypatch.setattr(recorder_module, "_OPEN_TIMEOUT_S", 0.05)
    disk.is_responsive.clear()
    saved = []
    async with open_recorder(tmp_path, saved.append) as recorder, asyncio.timeout(60):
        recorder.save_pick(PICKS[0])
        await asyncio.sleep(0.1)
        assert saved == []
        disk.is_responsive.set()
        await recorder.entry_saved.wait()
    assert saved == [PICKS[0]]


def damage_content(content, seed):
    rng = random.Random(seed)
    offset = rng.randrange(len(content))
    match seed % 4:
        case 0:
            return content[:offset]
        case 1:
            replacement = bytes([content[offset] ^ 1 << rng.randrange(8)])
        case 2:
            offset, replacement = seed // 4 * 4096 % len(content), rng.randbytes(4096)
        case 3:
            offset, replacement = seed // 4 * 4 % 100, rng.choice([bytes(4), rng.randbytes(4)])
    return content[:offset] + replacement + content[offset + len(replacement) :]


@pytest.mark.parametrize(("image", "name"), [("stopped", LOG_FILE_NAME), ("crashed", f"{LOG_FILE_NAME}-wal")])
async def test_every_intact_pick_is_recovered_from_a_corrupt_log(tmp_path, image, name):
    with contextlib.closing(PickLog(tmp_path / "stopped")) as log:
        for start in range(1, len(PICKS), 50):
            log.append_picks(PICKS[start : start + 50])
        shutil.copytree(tmp_path / "stopped", tmp_path / "crashed")
    for seed in range(64):
        directory = shutil.copytree(tmp_path / image, tmp_path / str(seed))
        content = damage_content((directory / name).read_bytes(), seed)
        (directory / name).write_bytes(content)
        async with open_recorder(directory, lambda pick: None) as recorder:
            recorder.save_pick(PICKS[0])
        async with open_recorder(directory, lambda pick: None) as recorder:
            recovered = set((await recorder.read_batch(None)).picks)
        intact = {PICKS[0], *(pick for pick in PICKS if encode_frame(pick) in content)}
        assert intact <= recovered <= set(PICKS), f"{seed=}"


async def test_recorder_loads_the_last_certificate_of_each_event(tmp_path):
    first, other, update = (
        sign_certificate(build_alert(event_id, revision=revision))
        for event_id, revision in (("a", 1), ("b", 1), ("a", 2))
    )
    with contextlib.closing(PickLog(tmp_path)) as log:
        log.append_records([first, other, update, *PICKS])
    async with open_recorder(tmp_path, lambda _pick: None) as recorder:
        assert recorder.stored_certificates == [update, other]
