"""Requests to a push service. libcurl multiplexes them over HTTP/2, or else uses a few connections."""

import asyncio
import math
import ssl
import threading
import time
from collections.abc import Callable
from typing import Generic, TypeVar

import pycurl

REQUEST_TIMEOUT_S = 5.0
KEEPALIVE_INTERVAL_S = 30.0
STREAM_COUNT = 100
"""HTTP/2 recommends that servers allow at least this many concurrent requests."""

CERTIFICATE_FILE = ssl.get_default_verify_paths().cafile

_HTTP1_CONNECTION_COUNT = 8
# libcurl visits every open request whenever it reads their socket, so reading at each response would
# double the cost of a request (journal/web-push.md).
_POLL_INTERVAL_S = 0.02

Context = TypeVar("Context")


class Connection(Generic[Context]):
    def __init__(self, origin: str, on_keepalive: Callable[[int], None] = lambda _status: None) -> None:
        """`on_keepalive` gets the status of each keepalive request, or 0 if no response arrived."""
        self._on_keepalive = on_keepalive
        self.stall_time = -math.inf
        """The monotonic start time of the latest request to time out with no response to any other."""
        self._response_time = time.monotonic()
        """That of the latest response, or of the opening."""
        self._multi = _create_multi()
        self._free_handles = [_create_handle() for _ in range(STREAM_COUNT)]
        self._contexts: dict[pycurl.Curl, Context | None] = {}
        self._keepalive_handle = _create_handle()
        self._keepalive_handle.setopt(pycurl.URL, origin)
        self._keepalive_handle.setopt(pycurl.NOBODY, True)

    @property
    def has_free_stream(self) -> bool:
        return bool(self._free_handles)

    @property
    def has_open_request(self) -> bool:
        return bool(self._contexts)

    def add_request(self, url: str, header_lines: list[bytes], body: bytes, context: Context) -> None:
        handle = self._free_handles.pop()
        handle.setopt(pycurl.URL, url)
        handle.setopt(pycurl.HTTPHEADER, header_lines)
        handle.setopt(pycurl.POSTFIELDS, body)
        self._contexts[handle] = context
        self._multi.add_handle(handle)

    def add_keepalive_request(self) -> None:
        """Open an idle connection or keep it open, so that an alarm needs no handshake."""
        self._contexts[self._keepalive_handle] = None
        self._multi.add_handle(self._keepalive_handle)

    async def exchange_data(self) -> list[tuple[Context, int, int]]:
        """Return the context, status and Retry-After seconds of each request that has ended.

        The status is 0 if no response arrived.
        """
        self._multi.socket_action(pycurl.SOCKET_TIMEOUT, 0)  # Starts the added requests, and visits no other.
        await asyncio.sleep(_POLL_INTERVAL_S)
        self._multi.perform()
        _, handles, failures = self._multi.info_read()
        if handles:
            self._response_time = time.monotonic()
        elif any(failure[1] == pycurl.E_OPERATION_TIMEDOUT for failure in failures):
            start_time = time.monotonic() - REQUEST_TIMEOUT_S
            self.stall_time = start_time if self.is_silent_since(start_time) else self.stall_time
        results = []
        for handle in handles + [failure[0] for failure in failures]:
            self._multi.remove_handle(handle)
            if (context := self._contexts.pop(handle)) is not None:
                self._free_handles.append(handle)
                status, retry_after_s = map(handle.getinfo, (pycurl.RESPONSE_CODE, pycurl.RETRY_AFTER))
                results.append((context, status, retry_after_s))
            else:
                self._on_keepalive(handle.getinfo(pycurl.RESPONSE_CODE))
        return results

    def is_silent_since(self, monotonic_time: float) -> bool:
        return self._response_time < monotonic_time

    def list_contexts(self) -> list[Context]:
        """Return those of the open requests."""
        return [context for context in self._contexts.values() if context is not None]

    def reconnect(self) -> list[Context]:
        """Close the sockets, and return the contexts of the requests that were open.

        A timeout resets only its HTTP/2 stream, so libcurl would keep using a connection that is dead.
        """
        contexts = self.list_contexts()
        for handle, context in self._contexts.items():
            self._multi.remove_handle(handle)
            if context is not None:
                self._free_handles.append(handle)
        self._contexts.clear()
        # In a thread, because libcurl waits for any name lookup that is still running.
        threading.Thread(target=self._multi.close, daemon=True).start()
        self._multi, self._response_time = _create_multi(), time.monotonic()
        self.add_keepalive_request()
        return contexts

    def close(self) -> None:
        self._multi.close()


def _create_multi() -> pycurl.CurlMulti:
    multi = pycurl.CurlMulti()
    multi.setopt(pycurl.M_MAX_HOST_CONNECTIONS, _HTTP1_CONNECTION_COUNT)
    multi.setopt(pycurl.M_MAXCONNECTS, _HTTP1_CONNECTION_COUNT)
    return multi


def _create_handle() -> pycurl.Curl:
    handle = pycurl.Curl()
    handle.setopt(pycurl.TIMEOUT_MS, round(1000 * REQUEST_TIMEOUT_S))
    handle.setopt(pycurl.PIPEWAIT, True)
    handle.setopt(pycurl.TCP_NODELAY, False)  # libcurl writes each request separately; TCP joins them.
    handle.setopt(pycurl.NOSIGNAL, True)
    handle.setopt(pycurl.PROXY, "")
    handle.setopt(pycurl.USERAGENT, "quakemesh")
    handle.setopt(pycurl.WRITEFUNCTION, len)  # Discards the body.
    if CERTIFICATE_FILE is not None:
        handle.setopt(pycurl.CAINFO, CERTIFICATE_FILE)
    return handle
