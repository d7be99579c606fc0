"""Runs stream workers and push senders in child processes, and replaces those that exit or stall.

The parent writes length-prefixed pickles to a child's standard input: its job, then every update. The child
writes back its stream count every second, any operator order and any output's status. It exits at the
end of its input, so it never outlives the parent. No other process can write to these pipes, so the pickles
are trusted.
"""

import asyncio
import contextlib
import logging
import math
import os
import pickle
import socket
import struct
import sys
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from quakemesh.gateway.config import GatewayConfig, NtfyAreasConfig, PushConfig
from quakemesh.gateway.feed import STATUS_INTERVAL_S, FeedState, LoadUpdate, SubmitOrder, Update
from quakemesh.gateway.outputs.ntfy_areas import AreaPublisher
from quakemesh.gateway.outputs.status import OutputStatus
from quakemesh.gateway.push.assignment import RangeRoles
from quakemesh.gateway.push.sender import PushSender, build_loading_status
from quakemesh.gateway.worker import Worker
from quakemesh.protocol.explanations import SignedExplanation
from quakemesh.protocol.orders import SignedOrder
from quakemesh.service import run_service

_logger = logging.getLogger(__name__)

STALL_TIMEOUT_S = 20.0
_START_TIMEOUT_S_MAX = 120.0
_RESTART_DELAY_S = 0.5
_PUSH_NICENESS = 10
_LENGTH_PREFIX = struct.Struct("<I")
_CHILD_COMMAND = (sys.executable, "-P", "-c", f"from {__name__} import run_child; run_child()")


@dataclass(frozen=True)
class StreamJob:
    config: GatewayConfig
    socket_descriptor: int


@dataclass(frozen=True)
class PushJob:
    config: PushConfig
    shard_index: int
    shard_file: Path | None
    roles: RangeRoles = field(hash=False)


@dataclass(frozen=True)
class NtfyAreasJob:
    config: NtfyAreasConfig
    record_file: Path | None


Job = StreamJob | PushJob | NtfyAreasJob


class WorkerPool:
    def __init__(self, jobs: Sequence[Job], submit_order: SubmitOrder) -> None:
        self._jobs = jobs
        self._submit_order = submit_order
        self._state = FeedState()
        self._stream_counts: dict[asyncio.StreamWriter, int] = {}

    @property
    def stream_count(self) -> int:
        return sum(self._stream_counts.values())

    def publish_update(self, update: Update) -> None:
        self._state.apply_update(update)
        message = _encode_message(update)
        for pipe in self._stream_counts:
            if not pipe.is_closing():
                pipe.write(message)

    async def run(self, on_ready: Callable[[], None] = lambda: None) -> None:
        """Serve until cancelled."""
        ready_events = {job: asyncio.Event() for job in self._jobs}
        async with asyncio.TaskGroup() as tasks:
            for job, is_ready in ready_events.items():
                tasks.create_task(self._supervise_child(job, is_ready))
            for is_ready in ready_events.values():
                await is_ready.wait()
            on_ready()
            while True:
                self.publish_update(LoadUpdate(self.stream_count))
                await asyncio.sleep(STATUS_INTERVAL_S)

    async def _supervise_child(self, job: Job, is_ready: asyncio.Event) -> None:
        # The parent keeps the socket open, so connections wait in its backlog while a worker restarts.
        descriptors = [job.socket_descriptor] if isinstance(job, StreamJob) else []
        start_timeout_s = STALL_TIMEOUT_S
        while True:
            process = await asyncio.create_subprocess_exec(
                *_CHILD_COMMAND,
                stdin=asyncio.subprocess.PIPE,
                stdout=asyncio.subprocess.PIPE,
                pass_fds=descriptors,
            )
            try:
                has_started = await self._feed_child(process, job, is_ready, start_timeout_s)
            finally:
                with contextlib.suppress(ProcessLookupError):
                    process.kill()
                await process.wait()
            if isinstance(job, PushJob):
                self._submit_order(build_loading_status(job.shard_index))
            # A child that has not started may have stalled, or its host may be slow.
            start_timeout_s = (
                STALL_TIMEOUT_S if has_started else min(2 * start_timeout_s, _START_TIMEOUT_S_MAX)
            )
            await asyncio.sleep(_RESTART_DELAY_S)
            _logger.error("restarting worker %d, which exited with code %s", process.pid, process.returncode)

    async def _feed_child(
        self, process: asyncio.subprocess.Process, job: Job, is_ready: asyncio.Event, start_timeout_s: float
    ) -> bool:
        """Once the child exits or stalls, return whether it had started. Timeouts bound its pipe."""
        assert process.stdin is not None and process.stdout is not None
        process.stdin.write(_encode_message((job, self._state.build_snapshot())))
        self._stream_counts[process.stdin] = 0
        has_started, timeout_s = False, start_timeout_s
        try:
            while True:
                message = await _wait_for_message(process.stdout, timeout_s)
                if isinstance(message, SignedOrder | SignedExplanation | OutputStatus):
                    self._submit_order(message)
                else:
                    self._stream_counts[process.stdin] = message
                is_ready.set()
                has_started, timeout_s = True, STALL_TIMEOUT_S
        except (asyncio.IncompleteReadError, ConnectionError):
            pass
        except TimeoutError:
            _logger.error("worker %d did not respond within %g s", process.pid, timeout_s)
        finally:
            del self._stream_counts[process.stdin]
        return has_started


def run_child() -> None:
    run_service(_serve_parent())


async def _serve_parent() -> None:
    reader = asyncio.StreamReader()
    await asyncio.get_running_loop().connect_read_pipe(
        lambda: asyncio.StreamReaderProtocol(reader), sys.stdin
    )
    try:
        job, snapshot = await _read_message(reader)
        worker = _create_worker(job)
        for update in snapshot:
            worker.publish_update(update)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(worker.run(on_ready=lambda: tasks.create_task(_send_heartbeats(worker))))
            while True:
                worker.publish_update(await _read_message(reader))
    except* (asyncio.IncompleteReadError, ConnectionError):
        _logger.info("the parent process has exited")


async def _send_heartbeats(worker: Worker | PushSender | AreaPublisher) -> None:
    while True:
        _write_to_parent(worker.stream_count if isinstance(worker, Worker) else 0)
        await asyncio.sleep(STATUS_INTERVAL_S)


def _create_worker(job: Job) -> Worker | PushSender | AreaPublisher:
    if isinstance(job, StreamJob):
        return Worker(job.config, socket.socket(fileno=job.socket_descriptor), _write_to_parent)
    os.nice(_PUSH_NICENESS)  # Push takes seconds of CPU, and must not slow the streams on the same core.
    if isinstance(job, NtfyAreasJob):
        return AreaPublisher(job.config, job.record_file, _write_to_parent)
    return PushSender(job.config, job.shard_index, job.shard_file, _write_to_parent, job.roles)


def _write_to_parent(message: SignedOrder | SignedExplanation | OutputStatus | int) -> None:
    os.write(sys.stdout.fileno(), _encode_message(message))


def _encode_message(value: object) -> bytes:
    payload = pickle.dumps(value)
    return _LENGTH_PREFIX.pack(len(payload)) + payload


async def _read_message(reader: asyncio.StreamReader) -> Any:
    (length,) = _LENGTH_PREFIX.unpack(await reader.readexactly(_LENGTH_PREFIX.size))
    return pickle.loads(await reader.readexactly(length))


async def _wait_for_message(reader: asyncio.StreamReader, timeout_s: float) -> Any:
    """A pause of this process counts as one interval toward `timeout_s`, since the child may share it."""
    task = asyncio.create_task(_read_message(reader))
    try:
        for _ in range(math.ceil(timeout_s / STATUS_INTERVAL_S)):
            if (await asyncio.wait([task], timeout=STATUS_INTERVAL_S))[0]:
                return task.result()
        raise TimeoutError
    finally:
        task.cancel()
