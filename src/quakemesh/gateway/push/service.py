"""The queue, connections and retries of one push service. Each has its own, so none can delay another."""

import asyncio
import contextlib
import heapq
import itertools
import math
import random
import time
from collections import Counter
from collections.abc import Iterable, Iterator
from http import HTTPStatus
from typing import NamedTuple

from quakemesh.gateway.outputs.errors import TEMPORARY_STATUSES
from quakemesh.gateway.push.availability import AvailabilityMonitor
from quakemesh.gateway.push.connection import KEEPALIVE_INTERVAL_S, STREAM_COUNT, Connection
from quakemesh.gateway.push.notifications import Notification
from quakemesh.gateway.push.recipients import Recipient
from quakemesh.gateway.push.refusals import RefusalMonitor
from quakemesh.gateway.push.shard import GroupKey
from quakemesh.gateway.push.subscriptions import Tier
from quakemesh.gateway.push.vapid import VapidSigner
from quakemesh.uptime import get_uptime_s
from quakemesh.waiting import wait_for_event

TEMPORARY_PUSH_STATUSES = {*TEMPORARY_STATUSES, HTTPStatus.NOT_ACCEPTABLE}
"""Microsoft's service answers 406 when it throttles a sender."""

_CONNECTION_COUNT_MAX = 32
_RETRY_DELAY_S_MIN = 0.1
_RETRY_DELAY_S_MAX = 4.0
_GONE_STATUSES = {HTTPStatus.NOT_FOUND, HTTPStatus.GONE}


class _Job(NamedTuple):
    """The first six fields order the queue. `sequence` is unique."""

    rank: int
    tier: Tier
    is_backup: bool
    """Whether another gateway, in a domain that is up, sends the same message to them first."""
    failure_count: int
    s_arrival_time: float
    sequence: int
    notification: Notification
    recipients: Iterator[Recipient]
    group: GroupKey


_Connection = Connection[tuple[_Job, Recipient]]


class PushService:
    def __init__(
        self,
        origin: str,
        signer: VapidSigner,
        tasks: asyncio.TaskGroup,
        refusals: RefusalMonitor,
    ) -> None:
        self.outcome_counts: Counter[int | str] = Counter()
        self.availability = AvailabilityMonitor()
        self.gone_endpoints: set[str] = set()
        self.send_time = -math.inf
        """The monotonic time of the latest first attempt. Retries can go on for 15 minutes."""
        self._stall_time = -math.inf
        self._origin = origin
        self._signer = signer
        self._tasks = tasks
        self._refusals = refusals
        self._connection_tasks: list[asyncio.Task[None]] = []
        self._jobs: list[_Job] = []
        self._down_urls: frozenset[str] = frozenset()
        self._sequence = itertools.count()
        self._has_jobs = asyncio.Event()

    def adjust_connections(self, recipient_count: int) -> None:
        """Keep as many connections open as an alarm to `recipient_count` phones can use."""
        count = min(math.ceil(recipient_count / STREAM_COUNT), _CONNECTION_COUNT_MAX)
        while len(self._connection_tasks) < count:
            self._connection_tasks.append(self._tasks.create_task(self._run_connection()))
        while len(self._connection_tasks) > count:
            self._connection_tasks.pop().cancel()

    def queue_notification(
        self,
        notification: Notification,
        recipients: Iterable[Recipient],
        group: GroupKey,
        failure_count: int = 0,
    ) -> None:
        """Skips the recipients that `notification.progress` has."""
        priority = (
            notification.rank,
            group.tier,
            self._is_backup(group),
            failure_count,
            notification.s_arrival_time,
        )
        pending = (item for item in recipients if not notification.progress.has_index(item.index))
        heapq.heappush(self._jobs, _Job(*priority, next(self._sequence), notification, pending, group))
        self._has_jobs.set()

    def set_down_urls(self, down_urls: frozenset[str]) -> None:
        """A gateway watches only its partners, so one that is down stands for its whole domain."""
        self._down_urls = down_urls
        self._jobs = sorted(job._replace(is_backup=self._is_backup(job.group)) for job in self._jobs)

    def _is_backup(self, group: GroupKey) -> bool:
        return bool(group.first_urls) and group.first_urls.isdisjoint(self._down_urls)

    async def _run_connection(self) -> None:
        with contextlib.closing(_Connection(self._origin, self.availability.record_keepalive)) as connection:
            try:
                await self._exchange_messages(connection)
            finally:
                for job, recipient in connection.list_contexts():
                    self._handle_response(job, recipient, status=0, retry_after_s=0)

    async def _exchange_messages(self, connection: _Connection) -> None:
        connection.add_keepalive_request()
        while True:
            # What has cut one connection has probably cut the idle ones, which a retry would try in turn.
            self._stall_time = max(self._stall_time, connection.stall_time)
            if connection.is_silent_since(self._stall_time):
                for job, recipient in connection.reconnect():
                    self._handle_response(job, recipient, status=0, retry_after_s=0)
            self._fill_streams(connection)
            if connection.has_open_request:
                for (job, recipient), status, retry_after_s in await connection.exchange_data():
                    self.availability.record_message(status, self.send_time)
                    self._handle_response(job, recipient, status, retry_after_s)
            elif not await wait_for_event(self._has_jobs, KEEPALIVE_INTERVAL_S):
                connection.add_keepalive_request()

    def _fill_streams(self, connection: _Connection) -> None:
        while self._jobs and connection.has_free_stream:
            job = self._jobs[0]
            if (ttl_s := job.notification.deadline - get_uptime_s()) > 0:
                self._add_requests(connection, job, max(1, int(ttl_s)))
            else:
                self.outcome_counts["expired or cancelled"] += len(list(job.recipients))
            if connection.has_free_stream:
                heapq.heappop(self._jobs)
        if not self._jobs:
            self._has_jobs.clear()

    def _add_requests(self, connection: _Connection, job: _Job, ttl_s: int) -> None:
        """Return when `connection` is full, or `job` has no recipient left."""
        if job.failure_count == 0:
            self.send_time = time.monotonic()
        headers = job.notification.build_headers(self._signer, self._origin, ttl_s)
        header_lines = [f"{name}: {value}".encode() for name, value in headers.items()]
        for recipient in job.recipients:
            try:
                body = recipient.encrypt_payload(job.notification.payloads)
            except ValueError:
                self.outcome_counts["invalid keys"] += 1
                continue
            connection.add_request(recipient.subscription.endpoint, header_lines, body, (job, recipient))
            if not connection.has_free_stream:
                return

    def _handle_response(self, job: _Job, recipient: Recipient, status: int, retry_after_s: int) -> None:
        self.outcome_counts[status or "no response"] += 1
        if status in _GONE_STATUSES:
            self.gone_endpoints.add(recipient.subscription.endpoint)
        if not status or status in TEMPORARY_PUSH_STATUSES:
            # Only this recipient waits: a limit may apply to one device, and anyone can register one.
            backoff_s = min(_RETRY_DELAY_S_MIN * 2**job.failure_count, _RETRY_DELAY_S_MAX)
            delay_s = retry_after_s + backoff_s * random.uniform(0.5, 1.0)
            if get_uptime_s() + delay_s < job.notification.deadline:
                retry = (job.notification, [recipient], job.group, job.failure_count + 1)
                asyncio.get_running_loop().call_later(delay_s, self.queue_notification, *retry)
            else:
                self.outcome_counts["expired or cancelled"] += 1
        else:
            job.notification.progress.add_index(recipient.index)
            self._refusals.record_response(self._origin, status)
