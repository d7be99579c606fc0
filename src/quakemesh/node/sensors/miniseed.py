"""Recorded accelerometer channels from a miniSEED file."""

import asyncio
import math
import re
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import msgspec
import pymseed

from quakemesh.errors import InputError, report_file_errors
from quakemesh.node.sensors.channels import ChannelAligner, is_accelerometer_channel
from quakemesh.node.sensors.config import MiniseedConfig, Sensitivity
from quakemesh.node.sensors.feed import BlockStream, WarningLog
from quakemesh.seismology.types import SampleBlock

_PLAYBACK_BLOCK_S = 0.05
_TIME_ERROR_S_MAX = 0.0005
# In version 2, a sequence number, a quality code and a reserved byte.
_RECORD_START = re.compile(rb"[\d \0]{6}[DRQM][ \0]|MS\x03")


@dataclass
class Trace:
    """Evenly spaced samples of one channel. `codes` are the network, station, location and channel."""

    codes: tuple[str, ...]
    start_time: float
    sample_rate_hz: float
    counts: list[float]

    @property
    def name(self) -> str:
        return ".".join(self.codes)

    @property
    def channel(self) -> str:
        return self.codes[3]

    @property
    def end_time(self) -> float:
        return self.start_time + len(self.counts) / self.sample_rate_hz


def decode_traces(data: bytes, warning_log: WarningLog | None = None) -> list[Trace]:
    """Return the accelerometer traces of miniSEED 2 or 3 in order of time. Raises `ValueError` if malformed.

    With `warning_log`, an unusable record is skipped instead. Records are joined only while the time and
    rate of the first one date them correctly, so that no error accumulates.
    """
    traces: list[Trace] = []
    open_traces: dict[tuple[str, ...], Trace] = {}
    record_count = 0
    for record in _split_records(data):
        record_count += 1
        try:
            trace = _decode_record(record)
        except ValueError as error:
            if warning_log is None:
                raise
            warning_log.log_warning(error)
            continue
        if trace is None:
            continue
        previous = open_traces.get(trace.codes)
        if previous is not None and abs(trace.start_time - previous.end_time) <= _TIME_ERROR_S_MAX:
            previous.counts += trace.counts
        else:
            traces.append(trace)
            open_traces[trace.codes] = trace
    if not record_count:
        raise ValueError("invalid miniSEED: no data record")
    return sorted(traces, key=lambda trace: trace.start_time)


def _split_records(data: bytes) -> Iterator[bytes]:
    """Yield each complete data record. Padding and SEED control headers are skipped."""
    offset, view = 0, memoryview(data)
    while match := _RECORD_START.search(data, offset):
        try:
            length = pymseed.MS3Record.parse(view[match.start() :], validate_crc=False).reclen
        except pymseed.MiniSEEDError:
            offset = match.start() + 1
        else:
            offset = match.start() + length
            yield data[match.start() : offset]


def _decode_record(data: bytes) -> Trace | None:
    """Return None for a record of another kind of channel, or without samples."""
    try:
        record = pymseed.MS3Record.parse(data, unpack_data=True)
    except pymseed.MiniSEEDError as error:
        raise ValueError(f"invalid miniSEED: {error}") from error
    # libmseed only warns of a failed Steim check, and returns the wrong samples.
    if failures := [message for message in pymseed.get_error_messages() if "integrity" in message]:
        raise ValueError(f"invalid miniSEED: {failures[0]}")
    codes = tuple(pymseed.sourceid2nslc(record.sourceid))
    if not (is_accelerometer_channel(codes[3]) and record.numsamples):
        return None
    if record.sampletype == "t":
        raise ValueError(f"a record of {record.sourceid} holds text instead of samples")
    if not 0 < record.samprate < math.inf:
        raise ValueError(f"a record of {record.sourceid} has the sample rate {record.samprate} Hz")
    return Trace(codes, record.starttime_seconds, record.samprate, record.np_datasamples.tolist())


def align_trace(aligner: ChannelAligner, trace: Trace) -> list[SampleBlock]:
    return aligner.add_segment(trace.channel, trace.start_time, trace.sample_rate_hz, trace.counts)


def read_miniseed_blocks(
    path: Path, station_code: str, counts_per_m_s2: Sensitivity, block_s: float
) -> list[SampleBlock]:
    """Return one accelerometer's samples at their recorded times, in blocks of up to `block_s`.

    `station_code` is `STATION` or `NETWORK.STATION`. If the station has several accelerometers, it is
    `NETWORK.STATION.LOCATION.` followed by the first two letters of the channel, such as `NC.CRH..HN`.
    """
    with report_file_errors(path):
        data = path.read_bytes()
    warning_log = WarningLog(str(path))
    try:
        traces = decode_traces(data, warning_log)
    except ValueError as error:
        raise InputError(f"{path}: {error}") from error
    instruments = sorted({trace.name[:-1] for trace in traces})
    matches = [
        instrument
        for instrument in instruments
        if station_code in (instrument, instrument.split(".")[1], instrument.rsplit(".", 2)[0])
    ]
    if len(matches) != 1:
        raise InputError(
            f"{path}: station {station_code!r} matches {len(matches)} accelerometers; "
            f"the file has {', '.join(matches or instruments) or 'none'}"
        )
    aligner, spans = ChannelAligner(counts_per_m_s2), []
    for trace in traces:
        try:
            spans += align_trace(aligner, trace) if trace.name[:-1] == matches[0] else []
        except ValueError as error:
            warning_log.log_warning(error)
    if not spans:
        raise InputError(f"{path}: {matches[0]} has no time span with east, north and vertical channels")
    return [
        block for span in spans for block in split_block(span, max(1, round(block_s * span.sample_rate_hz)))
    ]


def split_block(block: SampleBlock, sample_count: int) -> Iterator[SampleBlock]:
    for index in range(0, len(block.vertical), sample_count):
        part = slice(index, index + sample_count)
        start_time = block.start_time + index / block.sample_rate_hz
        yield SampleBlock(
            start_time, block.sample_rate_hz, block.east[part], block.north[part], block.vertical[part]
        )


async def stream_miniseed(config: MiniseedConfig) -> BlockStream:
    """Yield the recording without pacing, or in real time from `config.play_at`."""
    blocks = await asyncio.to_thread(
        read_miniseed_blocks, config.file, config.station, config.counts_per_m_s2, _PLAYBACK_BLOCK_S
    )
    shift_s = 0.0 if config.play_at is None else config.play_at.timestamp() - blocks[0].start_time
    for block in blocks:
        start_time = block.start_time + shift_s
        await asyncio.sleep(start_time + len(block.vertical) / block.sample_rate_hz - time.time())
        yield msgspec.structs.replace(block, start_time=start_time)
