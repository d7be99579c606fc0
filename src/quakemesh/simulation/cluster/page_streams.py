"""Holds the alert streams of thousands of pages in one process, and moves them as `stream.js` does.

A page notices a change of its gateway's status only when that read is decoded, and its timers have a
resolution of one second. It names no known versions, since no run has any that are 15 minutes old.
"""

import asyncio
import contextlib
import itertools
import math
import random
import time
from collections import deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

from quakemesh.gateway.api import ALERTS_PATH, Area
from quakemesh.simulation.cluster.gateway_choice import Gateway, GatewayChoice
from quakemesh.simulation.cluster.page_connection import (
    AlertHandler,
    PageConnection,
    Reads,
    Status,
    create_tls_context,
    parse_status,
)
from quakemesh.warning.policy import DEFAULT_ALARM_INTENSITY

PAGE_QUERY = f"format=packed&alarm_intensity={DEFAULT_ALARM_INTENSITY}"

_CONCURRENT_CONNECT_COUNT = 50
_TIMER_INTERVAL_S = 1.0
_TIMER_BATCH_SIZE = 500
# These are the values of the page's `stream.js`.
_CONNECT_TIMEOUT_S = 15.0
_SILENCE_TIMEOUT_S, _BACKUP_EXTRA_INTERVAL_S = 25.0, 20.0
_RETRY_DELAY_S_MIN, _RETRY_DELAY_S_MAX = 0.5, 8.0
_POSTPONED_DELAY_S_MIN, _POSTPONED_DELAY_S_MAX = 5.0, 30.0
_SPARE_RETRY_FACTOR, _SPARE_RETRY_DELAY_S_MAX = 4, 120.0
_PROBE_DELAY_S_MIN, _PROBE_DELAY_S_MAX = 4.0, 60.0
_REPLACEMENT_TIMEOUT_S = 8.0
_DRAIN_RETRY_DELAY_S = 1.0
_REVIEW_INTERVAL_S = 60.0
_RETURN_PROBABILITY = 0.1


@dataclass(slots=True, eq=False)
class _Page:
    choice: GatewayChoice
    area: Area
    create_handler: Callable[[], AlertHandler]
    streams: list["_Stream"] = field(default_factory=list)


@dataclass(slots=True, eq=False)
class _Stream:
    """`status` is the one for which `due_time` was set. `task` reconnects, or opens a replacement."""

    page: _Page
    index: int
    connection: PageConnection | None = None
    is_postponed: bool = False
    """The page relies on its other stream until this one has connected, which it tries at `due_time`."""
    role: str = ""
    status: Status | None = None
    due_time: float = math.inf
    leave_delay_s: float = 0.0
    task: asyncio.Task[None] | None = None

    @property
    def sibling(self) -> "_Stream":
        """The stream itself if the page has only one."""
        return self.page.streams[self.index - 1]

    @property
    def is_sibling_delivering(self) -> bool:
        connection = self.sibling.connection
        return self.sibling is not self and connection is not None and connection.status.can_warn

    @property
    def is_spare(self) -> bool:
        return self.page.choice.is_spare(self.index, self.is_sibling_delivering)


class PageStreams:
    """`open_count` is the number of streams to which a gateway has responded. No certificate is verified."""

    def __init__(self, uses_tls: bool, query: str = PAGE_QUERY) -> None:
        self.open_count = 0
        self._query = query
        self._tls_context = create_tls_context() if uses_tls else None
        # Real pages do not wait for each other, so spare streams must not hold up a page that has none.
        self._connect_limits = [asyncio.Semaphore(_CONCURRENT_CONNECT_COUNT) for _ in range(2)]
        self._reads: Reads = deque()
        self._streams: list[_Stream] = []
        self._losses: asyncio.Queue[tuple[_Stream, PageConnection]] = asyncio.Queue()
        self._has_network_started = False
        """Real pages do not all open in the seconds before a new network can first warn."""

    @property
    def stream_count(self) -> int:
        return len(self._streams)

    def add_page(
        self, ranking: Sequence[Gateway], area: Area, create_handler: Callable[[], AlertHandler]
    ) -> None:
        """Call it before `run`. `create_handler` is called for each connection."""
        page = _Page(GatewayChoice(ranking), area, create_handler)
        page.streams = [_Stream(page, index) for index in range(len(page.choice.current))]
        self._streams += page.streams

    async def run(self) -> None:
        async with asyncio.TaskGroup() as self._tasks:
            for stream in self._streams:
                stream.task = self._tasks.create_task(self._connect_stream(stream, has_failed=False))
            self._tasks.create_task(self._handle_losses())
            starts = range(0, len(self._streams), _TIMER_BATCH_SIZE)
            try:
                for start in itertools.cycle(starts):
                    await asyncio.sleep(_TIMER_INTERVAL_S / len(starts))
                    self._run_timers(self._streams[start : start + _TIMER_BATCH_SIZE], time.time())
            finally:
                for stream in self._streams:
                    self._close_stream(stream)

    def decode_next_read(self, end_time: float) -> bool:
        """Pass the alerts of the oldest read to their handler. Return False if none precedes `end_time`."""
        if not self._reads or self._reads[0][0] >= end_time:
            return False
        read_time, connection, data = self._reads.popleft()
        connection.decode_data(data, read_time)
        return True

    def _run_timers(self, streams: list[_Stream], now: float) -> None:
        for stream in streams:
            if (connection := stream.connection) is None:
                if stream.is_postponed and now >= stream.due_time:
                    self._reconnect_stream(stream)
                continue
            extra_interval_s = _BACKUP_EXTRA_INTERVAL_S if "first_url" in stream.role else 0.0
            if now > connection.read_time + _SILENCE_TIMEOUT_S + extra_interval_s:
                self._handle_loss(stream, may_postpone=False)
            elif connection.status != stream.status:
                self._cancel_task(stream)
                self._schedule_maintenance(stream, connection.status)
            elif now >= stream.due_time:
                stream.due_time = math.inf
                if connection.status.drain_s is None and (
                    connection.status.can_warn or not self._has_network_started
                ):
                    self._review_connection(stream, connection.status)
                else:
                    stream.task = self._tasks.create_task(self._leave_gateway(stream, connection.status))

    def _schedule_maintenance(self, stream: _Stream, status: Status) -> None:
        self._has_network_started |= status.can_warn
        if status.drain_s is not None:
            delay_s, stream.leave_delay_s = status.drain_s * random.random(), _DRAIN_RETRY_DELAY_S
        elif status.can_warn or not self._has_network_started:
            delay_s = _REVIEW_INTERVAL_S * (0.5 + random.random())
        else:
            delay_s, stream.leave_delay_s = (
                _PROBE_DELAY_S_MIN * (0.5 + random.random()),
                2 * _PROBE_DELAY_S_MIN,
            )
        stream.status, stream.due_time = status, time.time() + delay_s

    def _review_connection(self, stream: _Stream, status: Status) -> None:
        choice, index = stream.page.choice, stream.index
        role = "" if choice.is_first_down else choice.format_role(index)
        gateway = (
            choice.find_preferred(index) if random.random() < _RETURN_PROBABILITY else choice.current[index]
        )
        self._schedule_maintenance(stream, status)
        if (role, gateway) != (stream.role, choice.current[index]):
            stream.task = self._tasks.create_task(self._replace_connection(stream, status, gateway, role))

    async def _leave_gateway(self, stream: _Stream, status: Status) -> None:
        choice = stream.page.choice
        if (gateway := choice.find_alternative(stream.index)) is not None:
            if status.drain_s is not None or await self._probe_gateway(gateway):
                await self._replace_connection(stream, status, gateway, choice.format_role(stream.index))
            else:
                choice.record_failure(gateway)
        if stream.due_time == math.inf:
            stream.due_time = time.time() + stream.leave_delay_s * (0.5 + random.random())
            stream.leave_delay_s = min(2 * stream.leave_delay_s, _PROBE_DELAY_S_MAX)

    async def _probe_gateway(self, gateway: Gateway) -> bool:
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            async with self._connect_limits[1], asyncio.timeout(_PROBE_DELAY_S_MIN):
                connection = PageConnection(self._tls_context, self._reads, lambda _data, _time: None)
                stack.callback(connection.close)
                request = _build_request("HEAD", "/settings.json", gateway)
                return b"\r\nNetwork-Time:" in await connection.send_request(gateway.address, request)
        return False

    async def _replace_connection(self, stream: _Stream, status: Status, gateway: Gateway, role: str) -> None:
        def is_acceptable(new: Status) -> bool:
            is_worse = new.drain_s is not None or (
                not new.can_warn and (status.can_warn or status.drain_s is None)
            )
            return not is_worse and stream.page.choice.is_allowed(stream.index, gateway)

        is_open = await self._open_connection(stream, gateway, role, _REPLACEMENT_TIMEOUT_S, is_acceptable)
        if not is_open and gateway not in stream.page.choice.current:
            stream.page.choice.record_failure(gateway)

    async def _connect_stream(self, stream: _Stream, has_failed: bool) -> None:
        choice, index, retry_delay_s = stream.page.choice, stream.index, _RETRY_DELAY_S_MIN
        while True:
            if has_failed:
                choice.record_failure(choice.current[index])
                choice.current[index] = choice.find_alternative(index) or choice.current[index]
                await asyncio.sleep(retry_delay_s * random.uniform(0.1, 1.0))
                retry_delay_s = min(2 * retry_delay_s, _RETRY_DELAY_S_MAX)
            if await self._open_connection(
                stream, choice.current[index], choice.format_role(index), _CONNECT_TIMEOUT_S
            ) or self._postpone_connection(stream):
                return
            has_failed = True

    async def _open_connection(
        self,
        stream: _Stream,
        gateway: Gateway,
        role: str,
        timeout_s: float,
        is_acceptable: Callable[[Status], bool] = lambda _status: True,
    ) -> bool:
        """Return whether the new connection has taken the stream over."""
        page = stream.page
        path = "{}?{}&area={},{}{}".format(ALERTS_PATH, self._query, *page.area.center, role)
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            async with self._connect_limits[stream.is_spare], asyncio.timeout(timeout_s):
                path += f"&spare={str(stream.is_spare).lower()}"
                connection = PageConnection(self._tls_context, self._reads, page.create_handler())
                stack.callback(connection.close)
                response = await connection.send_request(
                    gateway.address, _build_request("GET", path, gateway)
                )
            if response.startswith(b"HTTP/1.1 200") and is_acceptable(parse_status(response)):
                stack.pop_all()
                self._close_stream(stream)
                stream.connection, stream.role, page.choice.current[stream.index] = connection, role, gateway
                stream.is_postponed, page.choice.failure_counts[stream.index] = False, 0
                self.open_count += 1
                connection.start_reading(response, lambda: self._losses.put_nowait((stream, connection)))
                self._schedule_maintenance(stream, connection.status)
                return True
        return False

    async def _handle_losses(self) -> None:
        """Reads take turns with these, since no real page's alarm waits while others close their sockets."""
        while True:
            stream, connection = await self._losses.get()
            if stream.connection is connection:
                self._handle_loss(stream, may_postpone=True)
            await asyncio.sleep(0)

    def _handle_loss(self, stream: _Stream, may_postpone: bool) -> None:
        self._close_stream(stream)
        self._cancel_task(stream)
        if not (may_postpone and self._postpone_connection(stream)):
            self._reconnect_stream(stream)
        if stream.sibling.is_postponed and stream.sibling is not stream:
            stream.sibling.is_postponed = False
            self._reconnect_stream(stream.sibling)

    def _postpone_connection(self, stream: _Stream) -> bool:
        """Return False if the page cannot rely on its other stream. The failure is recorded at `due_time`."""
        choice = stream.page.choice
        stream.is_postponed = stream.is_sibling_delivering and choice.current[0].domain is not None
        if stream.is_postponed:
            delays_s = _POSTPONED_DELAY_S_MIN, _POSTPONED_DELAY_S_MAX
            if attempt_count := choice.failure_counts[stream.index]:
                factor = _SPARE_RETRY_FACTOR**attempt_count
                delay_s = _RETRY_DELAY_S_MIN * min(factor, _SPARE_RETRY_DELAY_S_MAX / _RETRY_DELAY_S_MIN)
                delays_s = delay_s / 10, delay_s
            stream.due_time = time.time() + random.uniform(*delays_s)
        return stream.is_postponed

    def _reconnect_stream(self, stream: _Stream) -> None:
        self._cancel_task(stream)
        stream.due_time = math.inf
        stream.task = self._tasks.create_task(self._connect_stream(stream, has_failed=True))

    def _cancel_task(self, stream: _Stream) -> None:
        if stream.task is not None:
            stream.task.cancel()

    def _close_stream(self, stream: _Stream) -> None:
        if stream.connection is not None:
            stream.connection.close()
            stream.connection = None
            self.open_count -= 1


def _build_request(method: str, path: str, gateway: Gateway) -> bytes:
    return f"{method} {path} HTTP/1.1\r\nHost: {gateway.address[0]}\r\n\r\n".encode()
