"""The FDSN dataselect web service, for operators only: a recording shows what happened in a home."""

from collections.abc import Iterable, Iterator
from fnmatch import fnmatchcase
from itertools import groupby
from typing import Literal

import sqlalchemy as sa
from aiohttp import web
from pymseed import DataEncoding, MS3TraceList, nslc2sourceid

from quakemesh.catalog.api.fdsn_errors import SERVICE_VERSIONS
from quakemesh.catalog.api.fdsn_parameters import encode_wadl
from quakemesh.catalog.api.parameters import Parameters, Timestamp, convert_parameters, parse_parameters
from quakemesh.catalog.context import CATALOG
from quakemesh.catalog.operators import DIGEST_CHALLENGE, require_operator
from quakemesh.catalog.private_channel import build_client_url
from quakemesh.catalog.quakeml import NETWORK_CODE
from quakemesh.catalog.recording_store import select_byte_counts, select_segments
from quakemesh.protocol.waveforms import Segment

RESPONSE_BYTES_MAX = 48 * 1024 * 1024
BULK_LINE_COUNT_MAX = 1000

_BASE_PATH = "/fdsnws/dataselect/1/"
_CHANNEL_CODES = ("HNE", "HNN", "HNZ")
_BULK_FIELDS = ("network", "station", "location", "channel", "starttime", "endtime")
_ALIASES = {
    "start": "starttime",
    "end": "endtime",
    "net": "network",
    "sta": "station",
    "loc": "location",
    "cha": "channel",
}

routes = web.RouteTableDef()


class _QueryParameters(Parameters, frozen=True):
    starttime: Timestamp
    endtime: Timestamp
    network: str = "*"
    station: str = "*"
    location: str = "*"
    channel: str = "*"
    format: Literal["miniseed"] = "miniseed"
    nodata: Literal["204", "404"] = "204"


@routes.get(_BASE_PATH + "version")
async def get_version(_request: web.Request) -> web.Response:
    return web.Response(text=SERVICE_VERSIONS[_BASE_PATH])


@routes.get(_BASE_PATH + "application.wadl")
async def get_wadl(request: web.Request) -> web.Response:
    body = encode_wadl(str(build_client_url(request).with_path(_BASE_PATH)), _QueryParameters, ["queryauth"])
    return web.Response(body=body, content_type="application/xml")


@routes.get(_BASE_PATH + "query")
@routes.get(_BASE_PATH + "queryauth")
async def query_waveforms(request: web.Request) -> web.Response:
    await require_operator(request, DIGEST_CHALLENGE)
    parameters = parse_parameters(request, _QueryParameters, _ALIASES)
    return await _answer_queries(request, [parameters])


@routes.post(_BASE_PATH + "query")
@routes.post(_BASE_PATH + "queryauth")
async def query_bulk_waveforms(request: web.Request) -> web.Response:
    """The body has lines of `name=value`, and lines of the six `_BULK_FIELDS`."""
    await require_operator(request, DIGEST_CHALLENGE)
    lines = [line for line in (await request.read()).decode(errors="replace").splitlines() if line.strip()]
    pairs = (line.partition("=") for line in lines if "=" in line)
    options = {name.strip(): value.strip() for name, _, value in pairs}
    rows = [line.split() for line in lines if "=" not in line]
    if not 0 < len(rows) <= BULK_LINE_COUNT_MAX or any(len(row) != len(_BULK_FIELDS) for row in rows):
        raise web.HTTPBadRequest(
            text=f"expected 1 to {BULK_LINE_COUNT_MAX} lines of: {' '.join(_BULK_FIELDS)}"
        )
    texts = (options | dict(zip(_BULK_FIELDS, row, strict=True)) for row in rows)
    return await _answer_queries(request, [convert_parameters(item, _QueryParameters) for item in texts])


async def _answer_queries(request: web.Request, queries: list[_QueryParameters]) -> web.Response:
    body = b""
    for query in queries:
        body += await request.app[CATALOG].read(_encode_waveforms, query, len(body))
    if not body:
        if queries[0].nodata == "404":
            raise web.HTTPNotFound(text="no data match the query")
        return web.Response(status=204)
    return web.Response(body=body, content_type="application/vnd.fdsn.mseed")


def _encode_waveforms(connection: sa.Connection, parameters: _QueryParameters, earlier_bytes: int) -> bytes:
    # The blank location is also written as `--`, and is two spaces to the wildcard `?`.
    has_location = any(_is_match(code, parameters.location) for code in ("", "--", "  "))
    if not (has_location and _is_match(NETWORK_CODE, parameters.network)):
        return b""
    byte_counts = select_byte_counts(connection, parameters.starttime, parameters.endtime)
    keys = sorted(key for key in byte_counts if _is_match(str(key[0]), parameters.station))
    if (byte_count := earlier_bytes + sum(byte_counts[key] for key in keys)) > RESPONSE_BYTES_MAX:
        message = f"{byte_count} bytes match, and the limit is {RESPONSE_BYTES_MAX}; request fewer stations"
        raise web.HTTPRequestEntityTooLarge(RESPONSE_BYTES_MAX, byte_count, text=message)
    traces = MS3TraceList()
    for node_index, node_keys in groupby(keys, lambda key: key[0]):
        recordings = (select_segments(connection, *key) for key in node_keys)
        for segment in _remove_overlaps(recordings, parameters.starttime, parameters.endtime):
            _add_channels(traces, str(node_index), segment, parameters.channel)
    return b"".join(traces.generate(encoding=DataEncoding.FLOAT32, format_version=2))


def _is_match(code: str, patterns: str) -> bool:
    return any(fnmatchcase(code, pattern.strip().upper()) for pattern in patterns.split(","))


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


def _add_channels(traces: MS3TraceList, station_code: str, segment: Segment, patterns: str) -> None:
    for code, samples in zip(_CHANNEL_CODES, segment.samples.T, strict=True):
        if _is_match(code, patterns):
            source_id = nslc2sourceid(NETWORK_CODE, station_code, "", code)
            traces.add_data(
                source_id, samples.copy(), "f", segment.sample_rate_hz, starttime_seconds=segment.start_time
            )
