"""Recorded accelerometer channels from a miniSEED file."""

import asyncio
import importlib
import io
import math
import re
import time
import warnings
from collections.abc import Iterator
from pathlib import Path
from types import ModuleType
from typing import Any

import msgspec

from quakemesh.errors import InputError, report_file_errors
from quakemesh.node.sensors.channels import ChannelAligner, is_accelerometer_channel
from quakemesh.node.sensors.config import MiniseedConfig, Sensitivity
from quakemesh.node.sensors.feed import BlockStream, WarningLog
from quakemesh.seismology.types import SampleBlock

_PLAYBACK_BLOCK_S = 0.05
_TIME_ERROR_S_MAX = 0.0005
_RECORD_BYTES_MIN = 128
# A sequence number, a quality code and a reserved byte.
_DATA_RECORD_START = re.compile(rb"[\d \0]{6}[DRQM][ \0]")


def import_obspy() -> ModuleType:
    """Import the optional ObsPy package, which is too large to load on nodes that do not need it."""
    try:
        return importlib.import_module("obspy")
    except ImportError as error:
        raise InputError(f"miniSEED and SeedLink need ObsPy ({error}): install quakemesh[seismic]") from error


def decode_traces(data: bytes, warning_log: WarningLog | None = None) -> list[Any]:
    """Return the ObsPy traces of miniSEED `data` in order of time. Raises `ValueError` if it is malformed.

    With `warning_log`, a record that fails its integrity check is skipped instead.
    """
    import_obspy()
    try:
        with warnings.catch_warnings(action="ignore"):
            # ObsPy only warns of a failed Steim check, and returns the wrong samples.
            warnings.filterwarnings("error", ".*integrity check")
            traces = [trace for run in _join_records(data) for trace in _decode_run(bytes(run), warning_log)]
    except Exception as error:  # ObsPy raises the base class for several kinds of malformed input.
        raise ValueError(f"invalid miniSEED: {error}") from error
    if not traces:
        raise ValueError("invalid miniSEED: no data record")
    return sorted(traces, key=lambda trace: trace.stats.starttime)


def _decode_run(run: bytes, warning_log: WarningLog | None) -> list[Any]:
    try:
        return list(import_obspy().read(io.BytesIO(run), format="MSEED"))
    except Warning as error:
        if warning_log is None:
            raise
        warning_log.log_warning(error)
    records = [record for _, record in _split_records(run) if record != run]
    return [trace for record in records for trace in _decode_run(record, warning_log)]


def _join_records(data: bytes) -> list[bytearray]:
    """Return runs of one channel's records, each dated correctly by the time and rate of its first record.

    ObsPy also joins records whose rates and times only nearly agree, so that the error accumulates.
    """
    runs: list[bytearray] = []
    open_runs: dict[tuple[str, ...], tuple[float, float, bytearray]] = {}
    for header, record in _split_records(data):
        channel = tuple(header[name] for name in ("network", "station", "location", "channel"))
        next_time, sample_rate_hz, run = open_runs.get(channel, (math.inf, 0.0, bytearray()))
        if abs(header["starttime"].timestamp - next_time) > _TIME_ERROR_S_MAX:
            next_time, sample_rate_hz, run = header["starttime"].timestamp, header["samp_rate"], bytearray()
            runs.append(run)
        run += record
        if sample_rate_hz:  # A log channel has no rate.
            open_runs[channel] = (next_time + header["npts"] / sample_rate_hz, sample_rate_hz, run)
    return runs


def _split_records(data: bytes) -> Iterator[tuple[dict[str, Any], bytes]]:
    """Yield each complete data record with its header. Padding and SEED control headers are skipped."""
    from obspy.io.mseed.util import get_record_information

    # With a partial block at the end, `get_record_information` would read the first record every time.
    offset, size = 0, len(data) - len(data) % _RECORD_BYTES_MIN
    file = io.BytesIO(data[:size])
    while offset < size:
        length = _RECORD_BYTES_MIN
        if _DATA_RECORD_START.match(data, offset):
            header = get_record_information(file, offset)
            length = header["record_length"]
            if offset + length <= size:
                yield header, data[offset : offset + length]
        offset += length


def align_trace(aligner: ChannelAligner, trace: Any) -> list[SampleBlock]:
    """Raises `ValueError` if `trace` is on an accelerometer's channel, but is not a series of samples."""
    stats = trace.stats
    if is_accelerometer_channel(stats.channel) and trace.data.dtype.kind not in "if":
        raise ValueError(f"a record of {trace.id} holds text instead of samples")
    return aligner.add_segment(
        stats.channel, stats.starttime.timestamp, stats.sampling_rate, trace.data.tolist()
    )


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
    instruments = sorted({trace.id[:-1] for trace in traces if is_accelerometer_channel(trace.stats.channel)})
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
            spans += align_trace(aligner, trace) if trace.id[:-1] == matches[0] else []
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
