"""Runs one worker process per listening socket, and replaces those that exit or stall.

The parent writes length-prefixed pickles to a worker's standard input: its configuration, then every update.
The worker answers each status update with one byte, and exits at the end of its input, so it never outlives
the parent. Only the parent can write to that pipe, so the pickles are trusted.
"""

import asyncio
import contextlib
import logging
import os
import pickle
import socket
import struct
import sys
from collections.abc import Callable, Sequence
from typing import Any

from quakemesh.gateway.config import GatewayConfig
from quakemesh.gateway.feed import FeedState, StatusUpdate, Update
from quakemesh.gateway.worker import Worker
from quakemesh.service import run_service

_logger = logging.getLogger(__name__)

STALL_TIMEOUT_S = 20.0
_START_TIMEOUT_S = 120.0
_RESTART_DELAY_S = 0.5
_LENGTH_PREFIX = struct.Struct("<I")


def _encode_message(value: object) -> bytes:
    payload = pickle.dumps(value)
    return _LENGTH_PREFIX.pack(len(payload)) + payload


async def _read_message(reader: asyncio.StreamReader) -> Any:
    (length,) = _LENGTH_PREFIX.unpack(await reader.readexactly(_LENGTH_PREFIX.size))
    return pickle.loads(await reader.readexactly(length))


class WorkerPool:
    def __init__(self, config: GatewayConfig, server_sockets: Sequence[socket.socket]) -> None:
        self._config = config
        self._server_sockets = server_sockets
        self._state = FeedState()
        self._pipes: set[asyncio.StreamWriter] = set()

    def publish_update(self, update: Update) -> None:
        self._state.apply_update(update)
        message = _encode_message(update)
        for pipe in self._pipes:
            if not pipe.is_closing():
                pipe.write(message)

    async def run(self, on_ready: Callable[[], None]) -> None:
        """Serve until cancelled."""
        ready_events = {server_socket: asyncio.Event() for server_socket in self._server_sockets}
        async with asyncio.TaskGroup() as tasks:
            for server_socket, is_ready in ready_events.items():
                tasks.create_task(self._supervise_worker(server_socket, is_ready))
            for is_ready in ready_events.values():
                await is_ready.wait()
            on_ready()

    async def _supervise_worker(self, server_socket: socket.socket, is_ready: asyncio.Event) -> None:
        # The parent keeps the socket open, so connections wait in its backlog while a worker restarts.
        while True:
            process = await asyncio.create_subprocess_exec(
                *(sys.executable, "-P", "-m", "quakemesh.gateway.worker_pool"),
                stdin=asyncio.subprocess.PIPE,
                stdout=asyncio.subprocess.PIPE,
                pass_fds=[server_socket.fileno()],
            )
            try:
                await self._feed_worker(process, server_socket, is_ready)
            finally:
                with contextlib.suppress(ProcessLookupError):
                    process.kill()
                await process.wait()
            await asyncio.sleep(_RESTART_DELAY_S)
            _logger.error("restarting worker %d, which exited with code %s", process.pid, process.returncode)

    async def _feed_worker(
        self, process: asyncio.subprocess.Process, server_socket: socket.socket, is_ready: asyncio.Event
    ) -> None:
        """Return when the worker has exited or stalled. The timeout also bounds the pipe's buffer."""
        assert process.stdin is not None and process.stdout is not None
        process.stdin.write(
            _encode_message((self._config, server_socket.fileno(), self._state.build_snapshot()))
        )
        self._pipes.add(process.stdin)
        timeout_s = _START_TIMEOUT_S
        try:
            while True:
                async with asyncio.timeout(timeout_s):
                    if not await process.stdout.read(1024):
                        return
                is_ready.set()
                timeout_s = STALL_TIMEOUT_S
        except TimeoutError:
            _logger.error("worker %d did not respond within %g s", process.pid, timeout_s)
        finally:
            self._pipes.remove(process.stdin)


def _acknowledge_parent() -> None:
    os.write(sys.stdout.fileno(), b".")


async def _run_worker_process() -> None:
    reader = asyncio.StreamReader()
    await asyncio.get_running_loop().connect_read_pipe(
        lambda: asyncio.StreamReaderProtocol(reader), sys.stdin
    )
    try:
        config, descriptor, snapshot = await _read_message(reader)
        worker = Worker(config, socket.socket(fileno=descriptor))
        for update in snapshot:
            worker.publish_update(update)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(worker.run(_acknowledge_parent))
            while True:
                update = await _read_message(reader)
                worker.publish_update(update)
                if isinstance(update, StatusUpdate):
                    _acknowledge_parent()
    except* (asyncio.IncompleteReadError, BrokenPipeError):
        _logger.info("the parent process has exited")


if __name__ == "__main__":
    run_service(_run_worker_process())
