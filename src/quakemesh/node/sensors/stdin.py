"""Samples as text lines on standard input, so that a short script can connect any sensor."""

import asyncio
import codecs
import contextlib
import glob
import io
import math
import os
import signal
import subprocess
import sys
import time
from collections.abc import Awaitable, Callable, Iterator, Sequence
from functools import partial

from quakemesh.daemon_thread import run_in_daemon_thread
from quakemesh.formats.timestamps import parse_time
from quakemesh.node.sensors.channels import expand_sensitivity
from quakemesh.node.sensors.config import StdinConfig
from quakemesh.node.sensors.feed import (
    UNIX_TIME_MAX,
    BlockStream,
    WarningLog,
    stream_with_reconnect,
)
from quakemesh.node.sensors.sample_clock import SampleClock
from quakemesh.seismology.types import SampleBlock

LINE_LENGTH_MAX = 1024

_READ_SIZE = 65536
_COMMAND_TIMEOUT_S = 60.0
_KILL_TIMEOUT_S = 2.0

_Row = tuple[float | None, float, float, float]


class LineDecoder:
    """Turns a byte stream into blocks. Lines without a time are dated by a `SampleClock`."""

    def __init__(self, config: StdinConfig) -> None:
        self._config = config
        self._sensitivities = expand_sensitivity(config.counts_per_m_s2)
        self._partial_line = b""
        self._line_number = 0
        self._clock = SampleClock()
        self._timestamp, self._repeat_count = math.nan, 0
        self._warning_log = WarningLog("standard input")

    def decode_blocks(self, data: bytes, received_time: float) -> list[SampleBlock]:
        """This runs up to 100 times a second with cold caches, so it uses few kinds of operation."""
        sample_rate_hz, rows = self._config.sample_rate_hz, self._parse_rows(data)
        east_scale, north_scale, vertical_scale = self._sensitivities
        blocks: list[SampleBlock] = []
        first_time: float | None = math.nan
        for row in rows:
            if row[0] is None:
                first_time = self._clock.assign_start_time(received_time, len(rows), sample_rate_hz)
                break
        if first_time is None:
            return blocks
        expected_time = math.inf
        for index, (timestamp, east_count, north_count, vertical_count) in enumerate(rows):
            sample_time = (
                first_time + index / sample_rate_hz
                if timestamp is None
                else self._refine_timestamp(timestamp)
            )
            if abs(sample_time - expected_time) > 0.5 / sample_rate_hz:
                east: list[float] = []
                north: list[float] = []
                vertical: list[float] = []
                blocks.append(SampleBlock(sample_time, sample_rate_hz, east, north, vertical))
                expected_time = sample_time
            east.append(east_count / east_scale)
            north.append(north_count / north_scale)
            vertical.append(vertical_count / vertical_scale)
            expected_time += 1 / sample_rate_hz
        return blocks

    def _refine_timestamp(self, timestamp: float) -> float:
        """Spread the samples that share a time in whole seconds over that second."""
        is_repeated = timestamp == self._timestamp and timestamp.is_integer()
        self._timestamp, self._repeat_count = timestamp, self._repeat_count + 1 if is_repeated else 0
        return timestamp + min(1.0, self._repeat_count / self._config.sample_rate_hz)

    def _parse_rows(self, data: bytes) -> list[_Row]:
        lines, rows = (self._partial_line + data).split(b"\n"), []
        self._partial_line = lines.pop()[: LINE_LENGTH_MAX + 1]
        for line in lines:
            self._line_number += 1
            try:
                if line.strip():
                    rows.append(_parse_line(line))
            except ValueError as error:
                self._warning_log.log_warning(f"skipped line {self._line_number}: {error}")
        return rows


async def stream_stdin(config: StdinConfig) -> BlockStream:
    """Yield blocks until the end of input."""
    decoder, data = LineDecoder(config), None
    with _watch_descriptor(sys.stdin.fileno()) as read_input:
        while data != b"":
            data = await read_input()
            # At the end of input, the newline completes an unterminated last line.
            for block in decoder.decode_blocks(data or b"\n", time.time()):
                yield block


def stream_command(config: StdinConfig, command: Sequence[str]) -> BlockStream:
    """Yield the blocks that `command` prints, and restart it when it exits or stops printing."""
    return stream_with_reconnect(
        f"sensor command {command[0]}", partial(_read_command, config, command), (OSError,)
    )


async def _read_command(config: StdinConfig, command: Sequence[str]) -> BlockStream:
    decoder = LineDecoder(config)
    # With a pipe of asyncio's own, the process would not count as ended while a descendant holds that pipe.
    read_descriptor, write_descriptor = os.pipe()
    with io.FileIO(read_descriptor), _watch_descriptor(read_descriptor, _COMMAND_TIMEOUT_S) as read_input:
        with io.FileIO(write_descriptor, "w"):
            process = await asyncio.create_subprocess_exec(
                *command, stdin=subprocess.DEVNULL, stdout=write_descriptor, start_new_session=True
            )
        try:
            while True:
                if not (data := await read_input()):
                    async with asyncio.timeout(_COMMAND_TIMEOUT_S):
                        raise ChildProcessError(f"exit status {await process.wait()}")
                for block in decoder.decode_blocks(data, time.time()):
                    yield block
        finally:
            _kill_session(process.pid)
            # A process that is blocked in a device driver does not end until the driver returns.
            await asyncio.wait([asyncio.create_task(process.wait())], timeout=_KILL_TIMEOUT_S)


def _kill_session(session_id: int) -> None:
    """A child of the command would keep the device open, and may be in a process group of its own."""
    for process_id in {session_id, *map(int, glob.glob("[0-9]*", root_dir="/proc"))}:
        with contextlib.suppress(OSError):
            if os.getsid(process_id) == session_id:
                os.killpg(os.getpgid(process_id), signal.SIGKILL)


@contextlib.contextmanager
def _watch_descriptor(
    file_descriptor: int, timeout_s: float | None = None
) -> Iterator[Callable[[], Awaitable[bytes]]]:
    """Yield a function that returns the next bytes of `file_descriptor`, which are empty at its end.

    It raises TimeoutError after `timeout_s`. One timer serves all reads, of which there can be 100 a second.
    """
    loop = asyncio.get_running_loop()
    result: asyncio.Future[bytes] = loop.create_future()
    result.cancel()
    request_time = loop.time()

    def request_bytes() -> asyncio.Future[bytes]:
        nonlocal result, request_time
        request_time = loop.time()
        return (result := loop.create_future())

    def read_pipe() -> None:
        # Only here is the descriptor known to be readable. Elsewhere, a read could block the event loop.
        if not result.done():
            try:
                result.set_result(os.read(file_descriptor, _READ_SIZE))
            except OSError as error:
                result.set_exception(error)

    async def enforce_timeout(timeout_s: float) -> None:
        while True:
            await asyncio.sleep(timeout_s if result.done() else request_time + timeout_s - loop.time())
            if not result.done() and loop.time() >= request_time + timeout_s:
                result.set_exception(TimeoutError())

    try:
        loop.add_reader(file_descriptor, read_pipe)
    except OSError:
        # An event loop refuses a regular file, which is always readable.
        yield partial(run_in_daemon_thread, partial(os.read, file_descriptor, _READ_SIZE))
        return
    # uvloop has made the descriptor non-blocking, and a terminal shares that flag with the log and the shell.
    os.set_blocking(file_descriptor, True)
    watchdog = None if timeout_s is None else loop.create_task(enforce_timeout(timeout_s))
    try:
        yield request_bytes
    finally:
        if watchdog is not None:
            watchdog.cancel()
        loop.remove_reader(file_descriptor)


def _parse_line(line: bytes) -> _Row:
    if len(line) > LINE_LENGTH_MAX:
        raise ValueError(f"longer than {LINE_LENGTH_MAX} bytes")
    text = line.removeprefix(codecs.BOM_UTF8).decode().strip()
    fields = text.replace(",", ".").split(";") if ";" in text else text.split("," if "," in text else None)
    if len(fields) not in (3, 4):
        raise ValueError(f"expected [time] east north vertical, got {text!r}")
    east, north, vertical = float(fields[-3]), float(fields[-2]), float(fields[-1])
    if len(fields) == 3:
        return None, east, north, vertical
    sample_time = parse_time(fields[0]) if ":" in fields[0] else float(fields[0])
    if not 0 <= sample_time < UNIX_TIME_MAX:
        raise ValueError(f"time {fields[0]!r} is not from 0 to {UNIX_TIME_MAX} Unix seconds")
    return sample_time, east, north, vertical
