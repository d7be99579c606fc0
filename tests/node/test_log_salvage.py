"""No recovery of the pick log loses an intact record, whatever interrupts it."""

import asyncio
import contextlib
import errno
import itertools
import os
import random
import resource
import shutil
import sys
from pathlib import Path
from unittest.mock import Mock

import pytest

from quakemesh.formats import atomic_file
from quakemesh.node import pick_log
from quakemesh.node.log_frames import encode_frame
from quakemesh.node.pick_log import LOG_FILE_NAME, RETENTION_MS, PickLog
from quakemesh.node.recorder import open_recorder
from quakemesh.protocol.observations import OBSERVATION_BYTES
from quakemesh.protocol.upload import Cursor, LivenessSnapshot, Receipt
from support.waiting import wait_until
from tests.catalog.crash_points import start_process
from tests.node.test_pick_log import PICKS

WAL_FILE_NAME = f"{LOG_FILE_NAME}-wal"
PAGE_BYTES = 4096
DAMAGES = ["wal", "wal and database", "wal after a checkpoint", "truncated wal after a checkpoint"]


def invert_byte(path, offset):
    content = bytearray(path.read_bytes())
    content[offset] ^= 0xFF
    path.write_bytes(content)


def write_crashed_log(directory, damage="", records=PICKS):
    """Return the directory of a log that was not closed. `damage` leaves one copy of each record intact."""
    with contextlib.closing(PickLog(directory / "stopped")) as log:
        log.append_records(records[:1])
    with contextlib.closing(PickLog(directory / "stopped")) as log:
        for start in range(1, len(records), 25):
            log.append_records(records[start : start + 25])
        if "checkpoint" in damage:
            log._connection.execute("PRAGMA wal_checkpoint(PASSIVE)")
        crashed = shutil.copytree(directory / "stopped", directory / "crashed")
    checksum_offset = 32 + 12 * (24 + PAGE_BYTES) + 16
    if "truncated" in damage:
        os.truncate(crashed / WAL_FILE_NAME, checksum_offset)
    elif "wal" in damage:
        invert_byte(crashed / WAL_FILE_NAME, checksum_offset)
    if "database" in damage:
        invert_byte(crashed / LOG_FILE_NAME, 4 * PAGE_BYTES)
    return crashed


async def read_picks(directory):
    async with open_recorder(directory, lambda _pick: None) as recorder:
        return set((await recorder.read_batch(None)).picks)


@pytest.mark.parametrize("damage", DAMAGES)
async def test_recovery_that_stops_at_any_line_loses_nothing(tmp_path, damage):
    directory, images = write_crashed_log(tmp_path, damage), set()

    def save_image(frame, _event, _argument):
        if frame.f_code.co_filename not in (pick_log.__file__, atomic_file.__file__):
            return None
        paths = [path for path in directory.iterdir() if path.is_file() and not path.name.endswith("-shm")]
        images.add(frozenset((path.name, path.read_bytes()) for path in paths))
        return save_image

    def open_traced_log(path):
        sys.settrace(save_image)
        try:
            return PickLog(path)
        finally:
            sys.settrace(None)

    async with open_recorder(directory, lambda _pick: None, open_traced_log) as recorder:
        assert set((await recorder.read_batch(None)).picks) == set(PICKS)
    assert len(images) > 2
    for index, image in enumerate(images):
        (image_directory := tmp_path / str(index)).mkdir()
        for name, content in image:
            (image_directory / name).write_bytes(content)
        assert await read_picks(image_directory) == set(PICKS), sorted(dict(image))


def check_picks_with_size_limits(directory):
    for limit in range(0, 20 * PAGE_BYTES, PAGE_BYTES):
        copy = shutil.copytree(directory, directory.with_name(str(limit)))
        for size_limit in (limit, limit, resource.RLIM_INFINITY):
            resource.setrlimit(resource.RLIMIT_FSIZE, (size_limit, resource.RLIM_INFINITY))
            picks = asyncio.run(read_picks(copy))
            resource.setrlimit(resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
            assert picks == set(PICKS), f"{limit=} {size_limit=}"


@pytest.mark.parametrize("damage", [None, "", *DAMAGES])
def test_every_pick_is_served_wherever_the_space_ends(tmp_path, damage):
    directory = write_crashed_log(tmp_path, damage or "")
    with start_process(
        check_picks_with_size_limits, tmp_path / "stopped" if damage is None else directory
    ) as process:
        process.join(300)
        assert process.exitcode == 0


async def test_unwritable_log_keeps_its_cursor_and_saves_again_after_the_recovery(tmp_path, monkeypatch):
    directory, saved = write_crashed_log(tmp_path, records=PICKS[1:]), []
    monkeypatch.setattr("quakemesh.node.recorder._WRITE_RETRY_INTERVAL_S", 0.01)
    sync_file = Mock(side_effect=OSError(errno.EROFS, "read-only"))
    monkeypatch.setattr(os, "fsync", sync_file)
    async with open_recorder(directory, saved.append) as recorder:
        cursor = Cursor(1, (await recorder.read_batch(None)).last_entry_id)
    async with open_recorder(directory, saved.append) as recorder:
        recorder.save_pick(PICKS[0])
        await recorder.save_receipt(Receipt(cursor, 0, 0))
        assert (await recorder.read_batch(cursor.entry_id)).picks == ()
        assert (await recorder.count_backlog(), recorder.is_disk_ok, saved) == (0, False, [])
        sync_file.side_effect = None
        await wait_until(lambda: saved)
        assert set((await recorder.read_batch(cursor.entry_id)).picks) == set(PICKS)
        assert recorder.is_disk_ok


@contextlib.contextmanager
def fail_reads(path, offsets):
    """Make `offsets` unreadable. SQLite, which calls the kernel itself, finds zeros there."""
    read_at, read_bytes, inode = os.pread, Path.read_bytes, path.stat().st_ino

    def check_read(status, offset, byte_count):
        if status.st_ino == inode and offset < offsets.stop and offset + byte_count > offsets.start:
            raise OSError(errno.EIO, os.strerror(errno.EIO))

    def read_sectors(descriptor, byte_count, offset):
        check_read(os.fstat(descriptor), offset, byte_count)
        return read_at(descriptor, byte_count, offset)

    with path.open("r+b", buffering=0) as file, pytest.MonkeyPatch.context() as patch:
        content = read_at(file.fileno(), len(offsets), offsets.start)
        os.pwrite(file.fileno(), bytes(len(offsets)), offsets.start)
        patch.setattr(os, "pread", read_sectors)
        patch.setattr(Path, "read_bytes", lambda item: check_read(item.stat(), 0, 2**40) or read_bytes(item))
        yield
        os.pwrite(file.fileno(), content, offsets.start)


@pytest.mark.parametrize(("image", "name"), [("stopped", LOG_FILE_NAME), ("crashed", WAL_FILE_NAME)])
async def test_unreadable_sector_costs_only_its_own_records_and_only_while_it_lasts(tmp_path, image, name):
    path = write_crashed_log(tmp_path, records=PICKS[1:]).with_name(image) / name
    offset = path.read_bytes().rindex(encode_frame(PICKS[-1])) // 512 * 512
    with fail_reads(path, range(offset, offset + 512)):
        async with open_recorder(path.parent, lambda _pick: None) as recorder:
            recorder.save_pick(PICKS[0])
        picks = await read_picks(path.parent)
        assert PICKS[0] in picks and len(PICKS) - 7 <= len(picks) < len(PICKS)
    assert await read_picks(path.parent) == set(PICKS)


@pytest.mark.parametrize(("image", "name"), [("stopped", LOG_FILE_NAME), ("crashed", WAL_FILE_NAME)])
async def test_snapshots_that_span_pages_are_salvaged(tmp_path, image, name):
    input_counts = itertools.chain(range(185, 200), range(200, 2049, 77))
    snapshots = [
        LivenessSnapshot(count, (), random.Random(count).randbytes(count * (8 + OBSERVATION_BYTES)))
        for count in input_counts
    ]
    directory = write_crashed_log(tmp_path, records=snapshots).with_name(image)
    invert_byte(directory / name, 0)
    recovered, entry_id = set(), None
    async with open_recorder(directory, lambda _pick: None) as recorder:
        while (batch := await recorder.read_batch(entry_id)).snapshots:
            recovered, entry_id = recovered | set(batch.snapshots), batch.last_entry_id
    assert recovered == set(snapshots)


async def test_expired_entries_do_not_return_after_a_crash(tmp_path):
    with contextlib.closing(PickLog(tmp_path / "stopped")) as log:
        log.append_picks(PICKS[2:])
        cursor = Cursor(1, log.read_batch(None).last_entry_id)
        for time_ms in (0, RETENTION_MS + 1):
            log.save_receipt(Receipt(cursor, 0, time_ms, backup_time_ms=time_ms), time_ms)
    assert await read_picks(write_crashed_log(tmp_path, records=PICKS[:2])) == set(PICKS[:2])
