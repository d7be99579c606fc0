"""One accelerometer from a SeedLink 3 server.

ObsPy decodes the records. Its own SeedLink client blocks and cannot be cancelled, so the handshake is here.
"""

import asyncio
import contextlib
from functools import partial

from quakemesh.node.sensors.channels import ChannelAligner
from quakemesh.node.sensors.config import SeedLinkConfig
from quakemesh.node.sensors.feed import BlockStream, WarningLog, stream_with_reconnect
from quakemesh.node.sensors.miniseed import align_trace, decode_traces, import_obspy

HANDSHAKE_TIMEOUT_S = 10.0
PACKET_TIMEOUT_S = 60.0
"""A record is sent when it is full, which takes up to 7 s at 100 Hz and 36 s at 20 Hz."""

_HEADER_SIZE = 8
_RECORD_SIZE = 512


def stream_seedlink(config: SeedLinkConfig) -> BlockStream:
    import_obspy()
    source_name = f"SeedLink station {config.network}.{config.station} at {config.host}:{config.port}"
    connect = partial(_receive_blocks, config, WarningLog(source_name))
    return stream_with_reconnect(source_name, connect, (OSError, EOFError, asyncio.LimitOverrunError))


async def _receive_blocks(config: SeedLinkConfig, warning_log: WarningLog) -> BlockStream:
    aligner = ChannelAligner(config.counts_per_m_s2)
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
                traces = decode_traces(packet[_HEADER_SIZE:])
            except ValueError as error:
                warning_log.log_warning(error)
                continue
            for trace in traces:
                # A selector without a location matches all of the station's accelerometers.
                if trace.stats.location != config.location:
                    warning_log.log_warning(f"ignored {trace.id}, since location is {config.location!r}")
                    continue
                for block in align_trace(aligner, trace):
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
