"""Runs a blocking call that may never return."""

import asyncio
import contextlib
import os
import threading
from collections.abc import Callable
from functools import partial
from queue import SimpleQueue
from typing import Any, TypeVar

_IDLE_THREAD_COUNT_MAX = 8

_ResultT = TypeVar("_ResultT")


class _DaemonPool:
    """Always has an idle thread, because `Thread.start` blocks its caller until the new thread is scheduled.

    The last idle thread starts its successor when it takes a call, so the event loop starts only the first.
    """

    def __init__(self) -> None:
        self._reset_state()
        os.register_at_fork(after_in_child=self._reset_state)

    def submit_call(self, function: Callable[[], _ResultT]) -> asyncio.Future[_ResultT]:
        future: asyncio.Future[_ResultT] = asyncio.get_running_loop().create_future()
        if not self._has_thread:
            self._start_thread()
        self._calls.put((function, future))
        return future

    def _reset_state(self) -> None:
        self._calls: SimpleQueue[tuple[Callable[[], Any], asyncio.Future[Any]]] = SimpleQueue()
        self._lock = threading.Lock()
        self._idle_count = 0
        self._has_thread = False

    def _start_thread(self) -> None:
        threading.Thread(target=self._run_calls, name="blocking-calls", daemon=True).start()
        self._has_thread = True

    def _run_calls(self) -> None:
        while True:
            with self._lock:
                if self._idle_count >= _IDLE_THREAD_COUNT_MAX:
                    return
                self._idle_count += 1
            self._run_call(*self._calls.get())

    def _run_call(self, function: Callable[[], _ResultT], future: asyncio.Future[_ResultT]) -> None:
        with self._lock:
            self._idle_count -= 1
            needs_thread = not self._idle_count
        if needs_thread:
            with contextlib.suppress(RuntimeError):  # At the limit of threads, later calls wait for this one.
                self._start_thread()
        try:
            complete = partial(future.set_result, function())
        except Exception as error:
            complete = partial(future.set_exception, error)
        with contextlib.suppress(RuntimeError):  # The event loop has closed.
            future.get_loop().call_soon_threadsafe(lambda: future.cancelled() or complete())


_pool = _DaemonPool()


async def run_in_daemon_thread(function: Callable[[], _ResultT]) -> _ResultT:
    """Unlike `asyncio.to_thread`, an unresponsive server or disk does not delay the exit of the process."""
    return await _pool.submit_call(function)
