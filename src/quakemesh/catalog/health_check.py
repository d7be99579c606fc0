"""Decides whether this catalog process can store an upload now."""

import asyncio
import math
import time

from quakemesh.catalog.database import DATABASE_ERRORS, Database
from quakemesh.catalog.event_store import select_epoch_numbers
from quakemesh.daemon_thread import run_in_daemon_thread

_PROBE_TIMEOUT_S = 4.0
_WRITE_PROBE_INTERVAL_S = 1.0
_COMMIT_DURATION_S_MAX = 15.0
# Nodes retry within 30 s. A failure must expire, because a load balancer sends no upload meanwhile.
_FAILURE_LIFETIME_S = 45.0


class HealthCheck:
    def __init__(self, database: Database) -> None:
        self._database = database
        self._commit_deadline = math.inf
        self._failure_expiry_time = -math.inf
        self._write_time = -math.inf
        self._probe: asyncio.Task[bool] | None = None

    def record_commit_start(self) -> None:
        self._commit_deadline = time.monotonic() + _COMMIT_DURATION_S_MAX

    def record_commit_end(self, is_committed: bool) -> None:
        self._commit_deadline = math.inf
        if is_committed:
            self._write_time, self._failure_expiry_time = time.monotonic(), -math.inf
        else:
            self._failure_expiry_time = time.monotonic() + _FAILURE_LIFETIME_S

    async def find_failure(self) -> str | None:
        """Concurrent callers share one probe, so that they cannot occupy the threads or the write lock."""
        if self._probe is None or self._probe.done():
            self._probe = asyncio.create_task(run_in_daemon_thread(self._probe_database))
        finished_probes, _ = await asyncio.wait([self._probe], timeout=_PROBE_TIMEOUT_S)
        if not any(probe.result() for probe in finished_probes):
            return "the database is unavailable"
        if time.monotonic() > self._commit_deadline:
            return f"a commit has taken over {_COMMIT_DURATION_S_MAX:g} s"
        if time.monotonic() < self._failure_expiry_time:
            return "the latest commit of uploads failed"
        return None

    def _probe_database(self) -> bool:
        """Take the write lock too, unless a running or recent commit has that covered."""
        is_committing = math.isfinite(self._commit_deadline)
        try:
            if is_committing or time.monotonic() < self._write_time + _WRITE_PROBE_INTERVAL_S:
                self._database.read(select_epoch_numbers)
            else:
                self._database.write(select_epoch_numbers)
                self._write_time = time.monotonic()
        except DATABASE_ERRORS:
            return False
        return True
