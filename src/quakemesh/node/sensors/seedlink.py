"""One accelerometer from a SeedLink 3 server.

ObsPy's SeedLink client blocks and cannot be cancelled, so the handshake is here.
"""

import asyncio
import bisect
import contextlib
import math
import struct
import time
from collections import defaultdict, deque
from functools import partial

from quakemesh.node.sensors.channels import ChannelAligner
from quakemesh.node.sensors.config import SeedLinkConfig
from quakemesh.node.sensors.feed import (
    KEEPALIVE_SOCKET_OPTIONS,
    BlockStream,
    WarningLog,
    stream_with_reconnect,
)
from quakemesh.node.sensors.miniseed import Trace, align_trace, decode_traces
from quakemesh.node.sensors.record_timing import (
    PACKET_TIMEOUT_S,
    TRANSPORT_JITTER_S,
    compute_record_timeout_s,
)
from quakemesh.seismology.picking.picker import GAP_S_MAX
from quakemesh.seismology.types import SampleBlock

HANDSHAKE_TIMEOUT_S = 10.0
REORDERING_S_MAX = 2.5
"""A record that follows a gap waits this long for the missing ones."""

_SEQUENCE_SIZE = 6
_VERSION_2_RECORD_SIZE = 512
_VERSION_3_START = b"MS\x03"
_VERSION_3_HEADER = struct.Struct("<33xBHI")  # The lengths of the identifier, the extra headers and the data.
_VERSION_3_RECORD_SIZE_MAX = 2**16
_SERIES_COUNT_MAX = 8
_HELD_COUNT_MAX = 64


class RecordDecoder:
    """Turns records into blocks. Those that a server backfills between the live ones are skipped."""

    def __init__(self, config: SeedLinkConfig) -> None:
        self._location = config.location
        self._aligner = ChannelAligner(config.counts_per_m_s2)
        self._end_times: defaultdict[str, deque[float]] = defaultdict(lambda: deque(maxlen=_SERIES_COUNT_MAX))
        self._latest_times: dict[str, tuple[float, float]] = {}
        """The start and the monotonic time of receipt of each channel's latest record that continued another.

        The first counts too, unless it is in the future. One misdated record thus cannot hide the others.
        """
        self._held: defaultdict[str, list[tuple[Trace, float]]] = defaultdict(list)
        """Each channel's records after a gap, in order of time, with their monotonic times of receipt."""

    def decode_blocks(self, record: bytes, monotonic_time: float) -> list[SampleBlock]:
        """Raises `ValueError` for a record that is skipped."""
        blocks = []
        for trace in decode_traces(record):
            # A selector without a location matches all of the station's accelerometers.
            if trace.codes[2] != self._location:
                raise ValueError(f"ignored {trace.name}, since location is {self._location!r}")
            if self._follows_gap(trace):
                bisect.insort(
                    self._held[trace.channel], (trace, monotonic_time), key=lambda item: item[0].start_time
                )
            else:
                blocks += self._align_trace(trace, monotonic_time)
        for held in self._held.values():
            while held and (
                not self._follows_gap(held[0][0])
                or len(held) > _HELD_COUNT_MAX
                or monotonic_time - min(received_time for _, received_time in held) >= REORDERING_S_MAX
            ):
                with contextlib.suppress(ValueError):
                    blocks += self._align_trace(held.pop(0)[0], monotonic_time)
        return blocks

    def _follows_gap(self, trace: Trace) -> bool:
        """A gap of more than the longest record is an outage or a step of the clock, and not waited for."""
        if not (end_times := self._end_times[trace.channel]):
            return False
        held_end_time = max([end_times[-1], *(item.end_time for item, _ in self._held[trace.channel])])
        gap_s_max = compute_record_timeout_s(trace.sample_rate_hz)
        return end_times[-1] + 1 / trace.sample_rate_hz < trace.start_time <= held_end_time + gap_s_max

    def _align_trace(self, trace: Trace, monotonic_time: float) -> list[SampleBlock]:
        latest_time, received_time = self._latest_times.get(trace.channel, (-math.inf, -math.inf))
        # If the later records have stopped, the station's clock has stepped back.
        is_channel_live = monotonic_time - received_time < compute_record_timeout_s(trace.sample_rate_hz)
        if is_channel_live and trace.start_time < latest_time:
            raise ValueError(f"ignored a backfilled record of {trace.name} from Unix time {trace.start_time}")
        blocks, end_times = align_trace(self._aligner, trace), self._end_times[trace.channel]
        is_first = not end_times and trace.start_time < time.time() + TRANSPORT_JITTER_S
        if is_first or any(abs(trace.start_time - end_time) <= GAP_S_MAX for end_time in end_times):
            self._latest_times[trace.channel] = trace.start_time, monotonic_time
        end_times.append(trace.end_time)
        return blocks


def stream_seedlink(config: SeedLinkConfig) -> BlockStream:
    source_name = f"SeedLink station {config.network}.{config.station} at {config.host}:{config.port}"
    connect = partial(_receive_blocks, config, WarningLog(source_name))
    return stream_with_reconnect(source_name, connect, (OSError, EOFError, asyncio.LimitOverrunError))


async def _receive_blocks(config: SeedLinkConfig, warning_log: WarningLog) -> BlockStream:
    decoder = RecordDecoder(config)
    async with asyncio.timeout(HANDSHAKE_TIMEOUT_S):
        reader, writer = await asyncio.open_connection(config.host, config.port)
    with contextlib.closing(writer):
        for option in KEEPALIVE_SOCKET_OPTIONS:
            writer.get_extra_info("socket").setsockopt(*option)
        async with asyncio.timeout(HANDSHAKE_TIMEOUT_S):
            await _request_station(config, reader, writer)
        while True:
            async with asyncio.timeout(PACKET_TIMEOUT_S):
                record = await _read_record(reader)
            try:
                blocks = decoder.decode_blocks(record, time.monotonic())
            except ValueError as error:
                warning_log.log_warning(error)
                continue
            for block in blocks:
                yield block


async def _read_record(reader: asyncio.StreamReader) -> bytes:
    """A miniSEED 3 record states its length, and a server may pad it."""
    while (signature := await reader.readexactly(1)) in b"\0 ":
        pass
    if (signature := signature + await reader.readexactly(1)) != b"SL":
        raise ConnectionError(f"expected a SeedLink packet header, got {signature!r}")
    start = (await reader.readexactly(_SEQUENCE_SIZE + _VERSION_3_HEADER.size))[_SEQUENCE_SIZE:]
    size = _VERSION_2_RECORD_SIZE
    if start.startswith(_VERSION_3_START):
        size = len(start) + sum(_VERSION_3_HEADER.unpack(start))
        if size > _VERSION_3_RECORD_SIZE_MAX:
            raise ConnectionError(f"a record has {size} bytes; the limit is {_VERSION_3_RECORD_SIZE_MAX}")
    return start + await reader.readexactly(size - len(start))


async def _request_station(
    config: SeedLinkConfig, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
) -> None:
    async def send_command(command: str, expected_prefix: bytes) -> None:
        writer.write(f"{command}\r\n".encode())
        reply = await reader.readuntil(b"\r\n")
        if not reply.startswith(expected_prefix):
            raise ConnectionError(f"the server answered {command!r} with {reply.strip()!r}")

    await send_command("HELLO", b"SeedLink")
    await reader.readuntil(b"\r\n")  # The second line of the greeting names the operator.
    await send_command(f"STATION {config.station} {config.network}", b"OK")
    await send_command(f"SELECT {config.location}{config.channel_prefix}?", b"OK")
    # No sequence number is sent: resuming would queue live samples behind stale ones.
    await send_command("DATA", b"OK")
    writer.write(b"END\r\n")
