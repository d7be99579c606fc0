import errno
import os
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing, nullcontext

import pytest

from quakemesh.formats.atomic_file import replace_file
from quakemesh.mesh.clock import Instant
from quakemesh.mesh.saved_pick import SavedPick
from quakemesh.node.activity_log import _write_activity
from quakemesh.node.fresh_picks import FreshPick, read_fresh_picks, write_fresh_picks
from quakemesh.node.pick_copy_files import PickCopyFiles
from quakemesh.node.pick_log import PickLog
from quakemesh.protocol.health import Activity
from quakemesh.protocol.picks import sign_pick
from quakemesh.seismology.types import Trigger
from quakemesh.simulation.cluster.disk import FaultyDisk, FaultyPickLog
from quakemesh.simulation.cluster.processes import fork_child
from quakemesh.simulation.cluster.shared_state import SharedState
from support.protocol.signing import derive_key

TRIGGER = Trigger(1e9, 0.1, 1.0)
PICK = sign_pick(derive_key(0), 0, 1, TRIGGER)
FRESH_PICKS = [FreshPick(SavedPick(PICK, TRIGGER, Instant(0, 1e9)), "boot", True)]
SYNCED_WRITES = [
    lambda directory: replace_file(directory / "any-file", b"content", 0o600),
    lambda directory: PickCopyFiles(directory).append_picks([PICK], 1e9),
    lambda directory: _write_activity(directory / "activity.bin", Activity()),
]


def run_in_child(function):
    """A process cannot remove an audit hook."""
    assert os.waitpid(fork_child(function), 0)[1] == 0


@pytest.mark.parametrize(("fault", "error_number"), [("full", errno.ENOSPC), ("failed", errno.EIO)])
def test_fault_hits_every_file_of_its_node_only(tmp_path, fault, error_number):
    state, faulty, healthy = SharedState(2), tmp_path / "member-1", tmp_path / "member-10"

    def write_files():
        for member, directory in enumerate((faulty, healthy)):
            directory.mkdir()
            (directory / "earlier-file").touch()
            FaultyDisk(member, state).mount(directory)
        state.disk_faults[fault][0] = 1
        for write in SYNCED_WRITES:
            write(healthy)
            with pytest.raises(OSError, match=f"Errno {error_number}"):
                write(faulty)
        for directory in (faulty, healthy):
            write_fresh_picks(directory, FRESH_PICKS, must_sync=False)
        with pytest.raises(OSError, match="Errno 5") if fault == "failed" else nullcontext():
            (faulty / "earlier-file").read_bytes()

    run_in_child(write_files)
    assert [path.name for path in faulty.iterdir()] == ["earlier-file"]
    assert read_fresh_picks(healthy) == FRESH_PICKS


@pytest.mark.parametrize("write", SYNCED_WRITES)
def test_slow_disk_delays_every_synced_write(tmp_path, write):
    def write_file():
        state, delays_s = SharedState(1), []
        state.fsync_delays_s[0], time.sleep = 7, delays_s.append
        FaultyDisk(0, state).mount(tmp_path)
        write_fresh_picks(tmp_path, FRESH_PICKS, must_sync=False)
        assert delays_s == []
        write(tmp_path)
        assert set(delays_s) == {7}

    run_in_child(write_file)


def test_faults_of_the_pick_log_apply_while_they_are_set(tmp_path):
    state = SharedState(1)
    with closing(FaultyPickLog(FaultyDisk(0, state), tmp_path)) as log:
        state.disk_faults["full"][0] = 1
        assert log.read_batch(None).picks == ()
        with pytest.raises(OSError, match=f"Errno {errno.ENOSPC}"):
            PickLog.append_records(log, [])
        state.disk_faults["failed"][0] = 1
        with pytest.raises(OSError, match=f"Errno {errno.EIO}"):
            log.read_batch(None)


def test_hung_disk_blocks_until_it_recovers(tmp_path):
    state = SharedState(1)
    state.disk_faults["hung"][0] = 1
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(lambda: FaultyPickLog(FaultyDisk(0, state), tmp_path).close())
        done, _ = wait([future], timeout=0.3)
        state.disk_faults["hung"][0] = 0
        future.result()
    assert not done
