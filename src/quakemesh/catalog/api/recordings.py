"""The upload of recordings, and the public map of the shaking that they measured."""

import asyncio
import functools
import math
import time
from collections import defaultdict
from collections.abc import Mapping
from statistics import median

import sqlalchemy as sa
from aiohttp import web

from quakemesh.catalog.api.events import EventParameters, require_event
from quakemesh.catalog.api.member_requests import answer_member
from quakemesh.catalog.api.parameters import parse_parameters
from quakemesh.catalog.context import CATALOG, Catalog
from quakemesh.catalog.decision_store import select_event_roster
from quakemesh.catalog.events import Event
from quakemesh.catalog.recording_store import insert_recording, select_peaks
from quakemesh.catalog.roster_archive import merge_stations, select_quarantined_nodes
from quakemesh.errors import VerificationError
from quakemesh.protocol.roster import Roster
from quakemesh.protocol.waveforms import RECORDING_PARTS, RECORDINGS, Recording, RecordingPart, join_recording
from quakemesh.seismology.coverage import PUBLIC_AREA_DEGREES
from quakemesh.seismology.ground_motion import compute_intensity
from quakemesh.seismology.types import StationTable

_UPLOAD_DURATION_S_MAX = 2 * 3600
_AREA_SITE_COUNT_MIN = 3
"""With fewer, the median would describe one home, or one faulty sensor."""

routes = web.RouteTableDef()


@routes.post(RECORDINGS.path)
async def post_recording(request: web.Request) -> web.Response:
    return await answer_member(request, RECORDINGS, _store_recording)


@routes.post(RECORDING_PARTS.path)
async def post_recording_part(request: web.Request) -> web.Response:
    return await answer_member(request, RECORDING_PARTS, _store_part)


@routes.get("/v1/events/{event_id}/shaking")
async def get_shaking_map(request: web.Request) -> web.Response:
    catalog = request.app[CATALOG]
    event = await require_event(catalog, parse_parameters(request, EventParameters).event_id)
    areas = await catalog.read(_select_areas, catalog.roster, event)
    is_recent = time.time() < event.solution.origin_time + _UPLOAD_DURATION_S_MAX
    is_expected = bool(areas) or (is_recent and await asyncio.to_thread(_can_fill_an_area, catalog.roster))
    body = {
        "event_id": event.event_id,
        "area_degrees": PUBLIC_AREA_DEGREES,
        "areas": areas,
        "is_expected": is_expected,
    }
    return web.json_response(body, headers={"Access-Control-Allow-Origin": "*"})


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


def _select_areas(connection: sa.Connection, roster: Roster, event: Event) -> list[dict[str, float]]:
    """A node that has moved counts where it was during `event`. A quarantine applies to earlier peaks too."""
    event_roster = select_event_roster(connection, event, roster)
    stations, peaks = merge_stations(event_roster, roster), select_peaks(connection, event)
    nodes = {
        index for index in peaks if index < len(stations.latitude) and not event_roster.is_quarantined(index)
    }
    nodes -= select_quarantined_nodes(event_roster, roster, nodes) | set(roster.quarantined_indexes.tolist())
    return _summarize_areas(stations, {index: peaks[index] for index in sorted(nodes)})


@functools.lru_cache(maxsize=1)
def _can_fill_an_area(roster: Roster) -> bool:
    indexes = set(roster.sensor_indexes.tolist()) - set(roster.quarantined_indexes.tolist())
    return bool(_summarize_areas(roster.stations, dict.fromkeys(indexes, 1.0)))


def _summarize_areas(stations: StationTable, peaks: Mapping[int, float]) -> list[dict[str, float]]:
    site_peaks: defaultdict[tuple[int, ...], dict[int, float]] = defaultdict(dict)
    for node_index, peak in peaks.items():
        position = (stations.latitude[node_index], stations.longitude[node_index])
        area = tuple(math.floor(degrees / PUBLIC_AREA_DEGREES) for degrees in position)
        site_peaks[area][stations.site_index[node_index]] = peak
    return [
        {
            "south": round(row * PUBLIC_AREA_DEGREES, 4),
            "west": round(column * PUBLIC_AREA_DEGREES, 4),
            "site_count": len(sites),
            "intensity": round(float(compute_intensity(median(sites.values()))), 1),
        }
        for (row, column), sites in sorted(site_peaks.items())
        if len(sites) >= _AREA_SITE_COUNT_MIN
    ]
