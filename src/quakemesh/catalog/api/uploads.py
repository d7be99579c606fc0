"""The members' uploads: authentication, admission control and group commit."""

import asyncio
import concurrent.futures
import contextlib
import math
import random
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

import msgspec
from aiohttp import web
from prometheus_client import Counter, Gauge, Histogram

from quakemesh.catalog.api.member_requests import answer_member
from quakemesh.catalog.context import Catalog
from quakemesh.catalog.ingest_process import GroupCommitter
from quakemesh.catalog.status_reader import StatusReader
from quakemesh.protocol.upload import HEALTH_INTERVAL_S, UPLOADS, Receipt, Upload

# A cost is work in units of one signature verification.
NODE_COST_BURST = 20_000
NODE_COST_PER_S = 20
QUEUED_COST_MAX = 20_000
_UPLOAD_COST = 20
_CERTIFICATE_COST = 20
_STORED_PICK_BYTES = 128  # A snapshot costs as much as the picks that would take its disk space.

# A transaction costs about as much as ten uploads, so under load the uploads must share it.
_COMMIT_INTERVAL_S_MAX = 0.1
_COMMIT_INTERVAL_S_PER_UPLOAD = 0.01
_COMMIT_WAIT_S_MAX = 5.0

_RETRY_AFTER_S_MAX = 8


@dataclass(slots=True)
class _Sender:
    """A node's token bucket and latest receipt. There is at most one per roster member."""

    balance: float = NODE_COST_BURST
    refill_time: float = field(default_factory=time.monotonic)
    receipt: Receipt | None = None
    pending_receipt: asyncio.Future[Receipt | None] | None = None

    def charge_cost(self, cost: int) -> float:
        """Deduct `cost` and return 0, or return the seconds until the balance covers it."""
        now = time.monotonic()
        self.balance = min(NODE_COST_BURST, self.balance + (now - self.refill_time) * NODE_COST_PER_S)
        self.refill_time = now
        if self.balance < cost:
            return (cost - self.balance) / NODE_COST_PER_S
        self.balance -= cost
        return 0.0


class UploadService:
    """Uploads that arrive during one transaction are committed together in the next."""

    def __init__(self, catalog: Catalog) -> None:
        self._catalog = catalog
        self._senders: dict[int, _Sender] = {}
        self._queue: dict[int, Upload] = {}
        self._verified_keys: dict[int, bytes] = {}
        """Of the queued uploads whose picks a worker has verified."""
        self._queued_cost = 0
        self._committer = GroupCommitter(catalog.config, catalog.database)
        self._status_reader = StatusReader(catalog)
        self._upload_queued, self._queue_emptied = asyncio.Event(), asyncio.Event()
        self._admission_lock = asyncio.Lock()
        self._commit: concurrent.futures.Future[dict[int, Receipt]] | None = None
        self._commit_start_time = 0.0
        self._reachable_time = self._stored_time = 0.0
        registry = catalog.registry
        self._outcomes = Counter(
            "quakemesh_catalog_ingest", "Uploads and their records.", ["kind", "outcome"], registry=registry
        )
        self._commit_seconds = Histogram(
            "quakemesh_catalog_commit_seconds", "Time to verify and commit a group.", registry=registry
        )
        queue_length = Gauge("quakemesh_catalog_queued_uploads", "Uploads waiting.", registry=registry)
        queue_length.set_function(lambda: len(self._queue))

    async def post_upload(self, request: web.Request) -> web.Response:
        self._require_capacity()
        try:
            return await answer_member(request, UPLOADS, self._apply_upload)
        except web.HTTPForbidden as error:
            raise self._count_refusal("invalid", error) from None

    async def apply_worker_upload(
        self, node_index: int, upload: Upload | None, verified_key: bytes | None
    ) -> Receipt:
        """None is an invalid upload. A refusal would cost a second request, so a full queue is waited for."""
        if upload is None:
            raise self._count_refusal("invalid", web.HTTPForbidden())
        # A quake has no map until its certificate is stored, and few members upload those.
        if not upload.certificates and (
            self._queued_cost >= QUEUED_COST_MAX or self._admission_lock.locked()
        ):
            try:
                async with asyncio.timeout(_COMMIT_WAIT_S_MAX), self._admission_lock:
                    while self._queued_cost >= QUEUED_COST_MAX:
                        self._queue_emptied.clear()
                        await self._queue_emptied.wait()
            except TimeoutError:
                error = _build_unavailable_error("the upload queue is full")
                raise self._count_refusal("overloaded", error) from None
        return await self._apply_upload(self._catalog, node_index, upload, verified_key)

    def count_overload(self) -> None:
        self._outcomes.labels("upload", "overloaded").inc()

    def request_commit(self) -> None:
        """Even without an upload, a commit records the roster and retries the unverified certificates."""
        self._upload_queued.set()

    async def run_commits(self) -> None:
        """Commit queued uploads until cancelled, on a thread that slow queries cannot occupy."""
        with contextlib.closing(self._committer), ThreadPoolExecutor(1, "ingest") as executor:
            while await self._upload_queued.wait():
                self._upload_queued.clear()
                uploads, self._queue, self._queued_cost = self._queue, {}, 0
                verified_keys, self._verified_keys = self._verified_keys, {}
                self._queue_emptied.set()
                interval_s = min(_COMMIT_INTERVAL_S_MAX, _COMMIT_INTERVAL_S_PER_UPLOAD * len(uploads))
                self._commit_start_time = time.monotonic()
                self._catalog.health_check.record_commit_start()
                self._commit = executor.submit(self._ingest_group, uploads, verified_keys)
                receipts = await asyncio.wrap_future(self._commit)
                self._catalog.health_check.record_commit_end(receipts.keys() == uploads.keys())
                for node_index in uploads:
                    sender = self._senders[node_index]
                    sender.receipt = receipts.get(node_index)
                    future, sender.pending_receipt = sender.pending_receipt, None
                    if future is not None and not future.cancelled():
                        future.set_result(sender.receipt)
                await asyncio.sleep(self._commit_start_time + interval_s - time.monotonic())

    def _wait_for_commit(self) -> bool:
        """Return whether the latest commit has ended, so that the queue is about to be emptied.

        This blocks the event loop on purpose. The commit releases the GIL for every signature and row, and
        a loop that is busy refusing uploads would keep it for 5 ms each time (journal/catalog-scale.md).
        """
        if self._commit is None:
            return False
        timeout_s = self._commit_start_time + _COMMIT_WAIT_S_MAX - time.monotonic()
        return bool(concurrent.futures.wait([self._commit], max(0.0, timeout_s)).done)

    def _ingest_group(
        self, uploads: dict[int, Upload], verified_keys: dict[int, bytes]
    ) -> dict[int, Receipt]:
        if abs((now := time.time()) - self._stored_time) > HEALTH_INTERVAL_S:
            self._reachable_time = now
        with self._commit_seconds.time():
            receipts, counts = self._committer.commit_group(
                self._catalog.roster, uploads, self._reachable_time, verified_keys
            )
        if receipts is None:
            return {}
        self._stored_time = now
        for labels, count in counts.items():
            self._outcomes.labels(*labels).inc(count)
        return receipts

    def _require_capacity(self) -> None:
        if self._queued_cost >= QUEUED_COST_MAX and not self._wait_for_commit():
            raise self._count_refusal("overloaded", _build_unavailable_error("the upload queue is full"))

    async def _apply_upload(
        self, catalog: Catalog, node_index: int, upload: Upload, verified_key: bytes | None = None
    ) -> Receipt:
        sender = self._senders.setdefault(node_index, _Sender())
        if (receipt := sender.receipt) and upload.cursor.upload_count < receipt.cursor.upload_count:
            # Anyone can replay an upload, so it reaches neither the node's token bucket nor the write lock.
            # The cursor is read, because another process may have advanced it since `receipt`.
            status = await self._status_reader.read_status(node_index)
            if status is not None and status.cursor != upload.cursor:
                self._outcomes.labels("upload", "stale").inc()
                return msgspec.structs.replace(
                    receipt,
                    cursor=status.cursor,
                    cursor_time_ms=status.contact_time_ms or None,
                    is_stale=True,
                    is_revoked=catalog.roster.is_revoked(node_index),
                )
        return await self._commit_upload(node_index, sender, upload, verified_key)

    async def _commit_upload(
        self, node_index: int, sender: _Sender, upload: Upload, verified_key: bytes | None
    ) -> Receipt:
        certificate_count = len(upload.certificates) + len(upload.epoch_changes)
        cost = (
            _UPLOAD_COST + len(upload.picks) + len(upload.pick_copies) + _CERTIFICATE_COST * certificate_count
        )
        cost += len(upload.measurements) + len(upload.siren_receipts) + len(upload.peak_reports)
        cost += len(msgspec.msgpack.encode((upload.snapshots, upload.peak_reports))) // _STORED_PICK_BYTES
        if delay_s := 1.0 if sender.pending_receipt is not None else sender.charge_cost(cost):
            headers = {"Retry-After": str(math.ceil(delay_s))}
            raise self._count_refusal("rate_limited", web.HTTPTooManyRequests(headers=headers))
        sender.pending_receipt = asyncio.get_running_loop().create_future()
        self._queue[node_index] = upload
        if verified_key is not None:
            self._verified_keys[node_index] = verified_key
        self._queued_cost += cost
        self._upload_queued.set()
        receipt = await sender.pending_receipt
        if receipt is None:
            raise self._count_refusal("failed", _build_unavailable_error("the database is unavailable"))
        return receipt

    def _count_refusal(self, outcome: str, error: web.HTTPError) -> web.HTTPError:
        self._outcomes.labels("upload", outcome).inc()
        return error


def _build_unavailable_error(cause: str) -> web.HTTPError:
    headers = {"Retry-After": str(random.randint(1, _RETRY_AFTER_S_MAX))}
    return web.HTTPServiceUnavailable(headers=headers, text=cause)
