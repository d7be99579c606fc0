"""The intake of peak reports, and the maps of shaking. All but the public grid needs a token."""

import asyncio
import functools
import time
from typing import Any

import msgspec
import numpy as np
from aiohttp import web

from quakemesh.catalog.api.events import EventParameters, require_event
from quakemesh.catalog.api.member_requests import answer_member
from quakemesh.catalog.api.parameters import parse_parameters
from quakemesh.catalog.context import Catalog
from quakemesh.catalog.events import Event
from quakemesh.catalog.operators import require_operator
from quakemesh.catalog.shaking import exports
from quakemesh.catalog.shaking.grid import summarize_public_areas
from quakemesh.catalog.shaking.peak_records import insert_peak_reports
from quakemesh.catalog.shaking.rescue_map import RescueMap, build_rescue_map
from quakemesh.catalog.shaking.sites import SitePeaks, reduce_to_sites, select_site_peaks
from quakemesh.catalog.shared_results import SharedResults
from quakemesh.member.request_batcher import RequestBatcher
from quakemesh.protocol.peak_reports import PEAK_REPORTS, PeakReport
from quakemesh.protocol.roster import Roster
from quakemesh.seismology.coverage import PUBLIC_AREA_DEGREES

_PATH = "/v1/events/{event_id}"
_UPLOAD_DURATION_S_MAX = 2 * 3600
_COMMIT_INTERVAL_S = 0.25
_BATCH_SIZE_MAX = 2000
_CITY_CACHE_S = 1.0
_PUBLIC_HEADERS = {"Access-Control-Allow-Origin": "*"}
_PRIVATE_HEADERS = {"Cache-Control": "no-store"}


class _MapParameters(EventParameters, frozen=True):
    detailed: bool = False


class ShakingService:
    def __init__(self, catalog: Catalog) -> None:
        self._catalog = catalog
        self._batcher = RequestBatcher[tuple[int, PeakReport], set[str]](
            lambda reports: catalog.write(insert_peak_reports, reports), _BATCH_SIZE_MAX
        )
        self._public_maps = SharedResults[dict[str, Any]](catalog, _CITY_CACHE_S)
        self._rescue_maps = SharedResults[RescueMap](catalog, _CITY_CACHE_S)

    def build_routes(self) -> list[web.RouteDef]:
        return [
            web.post(PEAK_REPORTS.path, self._post_report),
            web.get(f"{_PATH}/shaking", self._get_map),
            web.get(f"{_PATH}/shaking.geojson", self._get_map),
            web.get(f"{_PATH}/shakemap.zip", self._get_shakemap_input),
        ]

    async def _post_report(self, request: web.Request) -> web.Response:
        async def store_report(_catalog: Catalog, node_index: int, report: PeakReport) -> bool:
            return report.event_id in await self._batcher.add_items(
                [(node_index, report)], _COMMIT_INTERVAL_S
            )

        return await answer_member(request, PEAK_REPORTS, store_report)

    async def _get_map(self, request: web.Request) -> web.Response:
        parameters, is_geojson = parse_parameters(request, _MapParameters), request.path.endswith(".geojson")
        if parameters.detailed:
            await require_operator(request)
        event = await require_event(self._catalog, parameters.event_id)
        body: object
        if parameters.detailed:
            rescue_map = await self._fetch_rescue_map(event)
            body = (
                await asyncio.to_thread(exports.build_rescue_geojson, rescue_map)
                if is_geojson
                else rescue_map
            )
        else:
            public_map = await self._public_maps.fetch_result(
                event.event_id, lambda: self._build_public_map(event)
            )
            body = exports.build_public_geojson(public_map["areas"]) if is_geojson else public_map
        return web.Response(
            body=msgspec.json.encode(body),
            content_type="application/geo+json" if is_geojson else "application/json",
            headers=_PRIVATE_HEADERS if parameters.detailed else _PUBLIC_HEADERS,
        )

    async def _get_shakemap_input(self, request: web.Request) -> web.Response:
        await require_operator(request)
        event = await require_event(self._catalog, parse_parameters(request, EventParameters).event_id)
        body = await asyncio.to_thread(
            exports.encode_shakemap_input, event, await self._fetch_rescue_map(event)
        )
        return web.Response(body=body, content_type="application/zip", headers=_PRIVATE_HEADERS)

    async def _build_public_map(self, event: Event) -> dict[str, Any]:
        areas = await asyncio.to_thread(summarize_public_areas, await self._select_sites(event, False))
        is_recent = time.time() < event.solution.origin_time + _UPLOAD_DURATION_S_MAX
        is_expected = bool(areas) or (
            is_recent and await asyncio.to_thread(_can_fill_an_area, self._catalog.roster)
        )
        return {
            "event_id": event.event_id,
            "area_degrees": PUBLIC_AREA_DEGREES,
            "areas": areas,
            "is_expected": is_expected,
        }

    async def _fetch_rescue_map(self, event: Event) -> RescueMap:
        async def build_map() -> RescueMap:
            sites, path = await self._select_sites(event, True), self._catalog.config.facilities_file
            return await asyncio.to_thread(build_rescue_map, self._catalog.roster, event, sites, path)

        if event.alert.drill:
            raise web.HTTPNotFound(text=f"event {event.event_id} is a drill, which has no shaking")
        return await self._rescue_maps.fetch_result(event.event_id, build_map)

    async def _select_sites(self, event: Event, reads_contacts: bool) -> SitePeaks:
        return await self._catalog.read(
            select_site_peaks, self._catalog.roster, event, time.time(), reads_contacts
        )


@functools.lru_cache(maxsize=1)
def _can_fill_an_area(roster: Roster) -> bool:
    stations, indexes = roster.stations, np.arange(len(roster))
    can_measure = np.isin(indexes, np.setdiff1d(roster.sensor_indexes, roster.quarantined_indexes))
    columns = (
        can_measure.astype(float),
        can_measure,
        np.full(len(roster), np.nan),
        can_measure,
        ~can_measure,
    )
    node_peaks = SitePeaks(indexes, stations.latitude, stations.longitude, *columns)
    return bool(summarize_public_areas(reduce_to_sites(node_peaks, stations)))
