"""The upload of recordings."""

from aiohttp import web

from quakemesh.catalog.api.member_requests import answer_member
from quakemesh.catalog.context import Catalog
from quakemesh.catalog.event_store import find_event
from quakemesh.catalog.recording_store import insert_recording
from quakemesh.errors import VerificationError
from quakemesh.protocol.waveforms import (
    EVENT_QUERIES,
    RECORDING_PARTS,
    RECORDINGS,
    EventQuery,
    Recording,
    RecordingPart,
    join_recording,
)

routes = web.RouteTableDef()


@routes.post(RECORDINGS.path)
async def post_recording(request: web.Request) -> web.Response:
    return await answer_member(request, RECORDINGS, _store_recording)


@routes.post(RECORDING_PARTS.path)
async def post_recording_part(request: web.Request) -> web.Response:
    return await answer_member(request, RECORDING_PARTS, _store_part)


@routes.post(EVENT_QUERIES.path)
async def post_event_query(request: web.Request) -> web.Response:
    return await answer_member(request, EVENT_QUERIES, _has_event)


async def _has_event(catalog: Catalog, _node_index: int, query: EventQuery) -> bool:
    return await catalog.read(find_event, query.event_id) is not None


async def _store_recording(catalog: Catalog, node_index: int, recording: Recording) -> bool:
    node_bytes_max = round(catalog.config.waveform_gib_max * 2**30 / len(catalog.roster))
    return await catalog.write(insert_recording, node_index, recording, node_bytes_max)


async def _store_part(catalog: Catalog, node_index: int, part: RecordingPart) -> bool:
    key = node_index, part.digest
    parts = catalog.recording_parts[key] = catalog.recording_parts.get(key, {}) | {part.part_index: part.data}
    try:
        recording = join_recording(part.digest, parts)
    except VerificationError as error:
        raise web.HTTPForbidden(text=str(error)) from error
    if recording is None:
        return False
    del catalog.recording_parts[key]
    return await _store_recording(catalog, node_index, recording)
