"""The upload of recordings."""

from aiohttp import web

from quakemesh.catalog.api.member_requests import answer_member
from quakemesh.catalog.context import Catalog
from quakemesh.catalog.recording_store import insert_recording
from quakemesh.errors import VerificationError
from quakemesh.protocol.waveforms import RECORDING_PARTS, RECORDINGS, Recording, RecordingPart, join_recording

routes = web.RouteTableDef()


@routes.post(RECORDINGS.path)
async def post_recording(request: web.Request) -> web.Response:
    return await answer_member(request, RECORDINGS, _store_recording)


@routes.post(RECORDING_PARTS.path)
async def post_recording_part(request: web.Request) -> web.Response:
    return await answer_member(request, RECORDING_PARTS, _store_part)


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
