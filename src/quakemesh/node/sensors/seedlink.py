"""One accelerometer from a SeedLink 3 server.

ObsPy decodes the records. Its own SeedLink client blocks and cannot be cancelled, so the handshake is here.
"""

import asyncio
import contextlib
import math
import time
from collections import defaultdict, deque
from functools import partial
from typing import Any

from quakemesh.node.sensors.channels import ChannelAligner, is_accelerometer_channel
from quakemesh.node.sensors.config import SeedLinkConfig
from quakemesh.node.sensors.feed import BlockStream, WarningLog, stream_with_reconnect
from quakemesh.node.sensors.miniseed import align_trace, decode_traces, import_obspy
from quakemesh.seismology.picking.picker import GAP_S_MAX
from quakemesh.seismology.types import SampleBlock

HANDSHAKE_TIMEOUT_S = 10.0
PACKET_TIMEOUT_S = 60.0
"""A record is sent when it is full, which takes up to 7 s at 100 Hz and 36 s at 20 Hz."""

_HEADER_SIZE = 8
_RECORD_SIZE = 512
_RECORD_SAMPLE_COUNT_MAX = 721
_TRANSPORT_JITTER_S = 3.0
_SERIES_COUNT_MAX = 8


def compute_record_timeout_s(sample_rate_hz: float) -> float:
    """Return the longest time between two records of a working channel."""
    return min(PACKET_TIMEOUT_S, _RECORD_SAMPLE_COUNT_MAX / max(1.0, sample_rate_hz) + _TRANSPORT_JITTER_S)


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

    def decode_blocks(self, record: bytes, monotonic_time: float) -> list[SampleBlock]:
        """Raises `ValueError` for a record that is skipped."""
        return [
            block for trace in decode_traces(record) for block in self._align_trace(trace, monotonic_time)
        ]

    def _align_trace(self, trace: Any, monotonic_time: float) -> list[SampleBlock]:
        stats = trace.stats
        # A selector without a location matches all of the station's accelerometers.
        if stats.location != self._location:
            raise ValueError(f"ignored {trace.id}, since location is {self._location!r}")
        start_time, received_time = self._latest_times.get(stats.channel, (-math.inf, -math.inf))
        # If the later records have stopped, the station's clock has stepped back.
        is_channel_live = monotonic_time - received_time < compute_record_timeout_s(stats.sampling_rate)
        if is_channel_live and stats.starttime.timestamp < start_time:
            raise ValueError(f"ignored a backfilled record of {trace.id} from {stats.starttime}")
        blocks = align_trace(self._aligner, trace)
        if is_accelerometer_channel(stats.channel):
            end_times, start_time = self._end_times[stats.channel], stats.starttime.timestamp
            is_first = not end_times and start_time < time.time() + _TRANSPORT_JITTER_S
            if is_first or any(abs(start_time - end_time) <= GAP_S_MAX for end_time in end_times):
                self._latest_times[stats.channel] = start_time, monotonic_time
            end_times.append(stats.endtime.timestamp + stats.delta)
        return blocks


def stream_seedlink(config: SeedLinkConfig) -> BlockStream:
    import_obspy()
    source_name = f"SeedLink station {config.network}.{config.station} at {config.host}:{config.port}"
    connect = partial(_receive_blocks, config, WarningLog(source_name))
    return stream_with_reconnect(source_name, connect, (OSError, EOFError, asyncio.LimitOverrunError))


async def _receive_blocks(config: SeedLinkConfig, warning_log: WarningLog) -> BlockStream:
    decoder = RecordDecoder(config)
    async with asyncio.timeout(HANDSHAKE_TIMEOUT_S):
        reader, writer = await asyncio.open_connection(config.host, config.port)
    with contextlib.closing(writer):
        async with asyncio.timeout(HANDSHAKE_TIMEOUT_S):
            await _request_station(config, reader, writer)
        while True:
            async with asyncio.timeout(PACKET_TIMEOUT_S):
                packet = await reader.readexactly(_HEADER_SIZE + _RECORD_SIZE)
            if not packet.startswith(b"SL"):
                raise ConnectionError(f"expected a SeedLink packet header, got {packet[:_HEADER_SIZE]!r}")
            try:
                blocks = decoder.decode_blocks(packet[_HEADER_SIZE:], time.monotonic())
            except ValueError as error:
                warning_log.log_warning(error)
                continue
            for block in blocks:
                yield block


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
