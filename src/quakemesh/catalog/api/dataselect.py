"""The FDSN dataselect web service, for operators only: a recording shows what happened in a home."""

from collections.abc import Iterable, Iterator
from itertools import groupby
from typing import Literal

import sqlalchemy as sa
from aiohttp import web
from pymseed import DataEncoding, MS3TraceList, nslc2sourceid

from quakemesh.catalog.api.fdsn_errors import build_no_data_response
from quakemesh.catalog.api.fdsn_routes import build_service_routes
from quakemesh.catalog.api.fdsn_streams import (
    CHANNEL_CODES,
    StreamParameters,
    is_code_match,
    parse_operator_queries,
    split_patterns,
)
from quakemesh.catalog.api.parameters import Parameters, Timestamp
from quakemesh.catalog.context import CATALOG
from quakemesh.catalog.quakeml import NETWORK_CODE
from quakemesh.catalog.recording_store import select_byte_counts, select_segments
from quakemesh.catalog.station_codes import format_station_code, parse_station_code
from quakemesh.protocol.waveforms import Segment

RESPONSE_BYTES_MAX = 48 * 1024 * 1024

_BASE_PATH = "/fdsnws/dataselect/1/"
_SHORT_RECORD_BYTES, _LONG_RECORD_BYTES = 256, 4096
_LONG_RECORD_SAMPLE_COUNT = 1000


class _QueryParameters(Parameters, frozen=True):
    starttime: Timestamp
    endtime: Timestamp
    format: Literal["miniseed"] = "miniseed"
    nodata: Literal["204", "404"] = "204"


routes = build_service_routes(_BASE_PATH, [StreamParameters, _QueryParameters], ["queryauth"])


@routes.get(_BASE_PATH + "query")
@routes.get(_BASE_PATH + "queryauth")
@routes.post(_BASE_PATH + "query")
@routes.post(_BASE_PATH + "queryauth")
async def query_waveforms(request: web.Request) -> web.Response:
    queries = await parse_operator_queries(request, _QueryParameters)
    if not (body := await request.app[CATALOG].read(_encode_response, queries)):
        return build_no_data_response(queries[0][1].nodata)
    return web.Response(body=body, content_type="application/vnd.fdsn.mseed")


def _encode_response(
    connection: sa.Connection, queries: list[tuple[StreamParameters, _QueryParameters]]
) -> bytearray:
    body = bytearray()
    for streams, parameters in queries:
        for record in _generate_records(connection, streams, parameters, len(body)):
            body += record
            _require_size(len(body))
    return body


def _require_size(byte_count: int) -> None:
    if byte_count > RESPONSE_BYTES_MAX:
        message = f"over {RESPONSE_BYTES_MAX} bytes match, which is the limit; request fewer stations"
        raise web.HTTPRequestEntityTooLarge(RESPONSE_BYTES_MAX, byte_count, text=message)


def _generate_records(
    connection: sa.Connection, streams: StreamParameters, parameters: _QueryParameters, earlier_bytes: int
) -> Iterator[bytes]:
    if not (channel_codes := streams.list_channel_codes()):
        return
    patterns, node_indexes = split_patterns(streams.station), None
    if all(map(str.isalnum, patterns)):
        node_indexes = [index for index in map(parse_station_code, patterns) if index is not None]
    byte_counts = select_byte_counts(connection, parameters.starttime, parameters.endtime, node_indexes)
    keys = sorted(
        key
        for key in byte_counts
        if node_indexes or is_code_match(format_station_code(key[0]), streams.station)
    )
    _require_size(earlier_bytes + sum(byte_counts[key] for key in keys))
    for node_index, node_keys in groupby(keys, lambda key: key[0]):
        traces, recordings = MS3TraceList(), (select_segments(connection, *key) for key in node_keys)
        for segment in _remove_overlaps(recordings, parameters.starttime, parameters.endtime):
            _add_channels(traces, format_station_code(node_index), segment, channel_codes)
        # Each step in a sensor's timestamps starts a trace, and so a record.
        sample_counts = [segment.samplecnt for trace in traces for segment in trace]
        is_fragmented = sum(sample_counts) < _LONG_RECORD_SAMPLE_COUNT * len(sample_counts)
        record_bytes = _SHORT_RECORD_BYTES if is_fragmented else _LONG_RECORD_BYTES
        yield from traces.generate(
            max_record_length=record_bytes, encoding=DataEncoding.FLOAT32, format_version=2
        )


def _remove_overlaps(
    recordings: Iterable[list[Segment]], start_time: float, end_time: float
) -> Iterator[Segment]:
    """The recordings of two quakes in quick succession share samples.

    Within one recording every sample is distinct, even if jittered timestamps make its segments overlap.
    """
    for segments in sorted(recordings, key=lambda items: items[0].start_time):
        parts = [part for item in segments if (part := item.select_interval(start_time, end_time)).data]
        yield from parts
        start_time = max([start_time, *(part.end_time - 0.5 / part.sample_rate_hz for part in parts)])


def _add_channels(
    traces: MS3TraceList, station_code: str, segment: Segment, channel_codes: list[str]
) -> None:
    for code, samples in zip(CHANNEL_CODES, segment.samples.T, strict=True):
        if code in channel_codes:
            source_id = nslc2sourceid(NETWORK_CODE, station_code, "", code)
            traces.add_data(
                source_id, samples.copy(), "f", segment.sample_rate_hz, starttime_seconds=segment.start_time
            )
