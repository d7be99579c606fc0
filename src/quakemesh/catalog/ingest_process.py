"""Verifies and commits large groups of uploads in a child process. Run as a module, this is that process.

In a thread, each signature and row releases the GIL and then waits for the event loop to return it, so the
two take turns instead of using two cores. See journal/catalog-scale.md.
"""

import contextlib
import logging
import math
import pickle
import subprocess
import sys
import time
from collections import Counter

import msgspec

from quakemesh.catalog.config import CatalogConfig
from quakemesh.catalog.database import DATABASE_ERRORS, Database, create_engine
from quakemesh.catalog.ingest import OutcomeCounts, ingest_uploads
from quakemesh.protocol.roster import Roster
from quakemesh.protocol.upload import Receipt, Upload
from quakemesh.service import configure_logging

CHILD_UPLOAD_COUNT_MIN = 50
"""A smaller group is committed by the caller, so the catalog of a small network starts no process."""

_RESTART_DELAY_S = 60.0
_MODULE_NAME = "quakemesh.catalog.ingest_process"

GroupResult = tuple[dict[int, Receipt] | None, OutcomeCounts]
"""The receipts are None if the commit failed, or if its outcome is unknown. The nodes then retry."""

logger = logging.getLogger(_MODULE_NAME)


class GroupCommitter:
    """Use an instance from one thread only. The child exits at the end of its input, so also after a kill."""

    def __init__(self, config: CatalogConfig, database: Database) -> None:
        self._config = config
        self._database = database
        self._child: subprocess.Popen[bytes] | None = None
        self._child_roster: Roster | None = None
        self._restart_time = -math.inf

    def commit_group(
        self,
        roster: Roster,
        uploads: dict[int, Upload],
        reachable_time: float,
        verified_keys: dict[int, bytes],
    ) -> GroupResult:
        if len(uploads) < CHILD_UPLOAD_COUNT_MIN or time.monotonic() < self._restart_time:
            return _commit_group(self._database, roster, uploads, reachable_time, verified_keys)
        try:
            return self._ask_child(roster, uploads, reachable_time, verified_keys)
        except (OSError, EOFError, pickle.UnpicklingError) as error:
            # The child may have committed. A stale receipt for a first attempt would be taken for a clone's.
            logger.warning("the process that commits uploads failed: error=%r", error)
            self.close()
            self._restart_time = time.monotonic() + _RESTART_DELAY_S
            return None, Counter()

    def close(self) -> None:
        child, self._child, self._child_roster = self._child, None, None
        if child is not None:
            with contextlib.suppress(BrokenPipeError), child:
                child.kill()

    def _ask_child(
        self,
        roster: Roster,
        uploads: dict[int, Upload],
        reachable_time: float,
        verified_keys: dict[int, bytes],
    ) -> GroupResult:
        request = b""
        if self._child is None:
            # In its own session, it does not get the terminal's SIGINT.
            self._child = subprocess.Popen(
                [sys.executable, "-P", "-m", _MODULE_NAME],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                start_new_session=True,
            )
            request = pickle.dumps(self._config)
        assert self._child.stdin is not None
        assert self._child.stdout is not None
        new_roster = None if roster is self._child_roster else (bytes(roster.data), roster.network_key)
        self._child_roster = roster
        # MessagePack encodes structs many times faster than pickle does.
        self._child.stdin.write(
            request
            + pickle.dumps((new_roster, msgspec.msgpack.encode(uploads), reachable_time, verified_keys))
        )
        self._child.stdin.flush()
        receipts, counts = pickle.load(self._child.stdout)
        return msgspec.msgpack.decode(receipts, type=dict[int, Receipt] | None), counts


def _commit_group(
    database: Database,
    roster: Roster,
    uploads: dict[int, Upload],
    reachable_time: float,
    verified_keys: dict[int, bytes],
) -> GroupResult:
    try:
        return ingest_uploads(database, roster, uploads, reachable_time, verified_keys)
    except Exception as error:
        is_unexpected = not isinstance(error, DATABASE_ERRORS)
        logger.error("commit failed: upload_count=%d error=%r", len(uploads), error, exc_info=is_unexpected)
        return None, Counter()


def _serve_parent() -> None:
    configure_logging()
    with contextlib.closing(Database(create_engine(pickle.load(sys.stdin.buffer)))) as database:
        while True:
            new_roster, data, reachable_time, verified_keys = pickle.load(sys.stdin.buffer)
            if new_roster is not None:
                roster = Roster(*new_roster)
            uploads = msgspec.msgpack.decode(data, type=dict[int, Upload])
            receipts, counts = _commit_group(database, roster, uploads, reachable_time, verified_keys)
            sys.stdout.buffer.write(pickle.dumps((msgspec.msgpack.encode(receipts), counts)))
            sys.stdout.buffer.flush()


if __name__ == "__main__":
    with contextlib.suppress(EOFError, BrokenPipeError, pickle.UnpicklingError):
        _serve_parent()
