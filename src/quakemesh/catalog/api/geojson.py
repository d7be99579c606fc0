"""GeoJSON feeds with the names and layout of the USGS summary feeds."""

import time
from collections.abc import Sequence
from typing import Any

from aiohttp import web
from msgspec.structs import astuple

from quakemesh.catalog.api.parameters import Parameters, parse_parameters
from quakemesh.catalog.context import CATALOG
from quakemesh.catalog.event_store import EventQuery, select_events
from quakemesh.catalog.events import Event
from quakemesh.catalog.private_channel import build_client_url
from quakemesh.catalog.quakeml import AGENCY_ID, MAGNITUDE_TYPE, get_event_type

_PERIODS_S = {"hour": 3600, "day": 86_400, "week": 7 * 86_400, "month": 30 * 86_400}

routes = web.RouteTableDef()


class _FeedParameters(Parameters, frozen=True):
    magnitude: str
    period: str


@routes.get(r"/v1/feeds/{magnitude:all|[0-9]\.[0-9]}_{period:hour|day|week|month}.geojson")
async def get_feed(request: web.Request) -> web.Response:
    magnitude, period = astuple(parse_parameters(request, _FeedParameters))
    query = EventQuery(
        {
            "origin_time": (time.time() - _PERIODS_S[period], None),
            "magnitude": (None if magnitude == "all" else float(magnitude), None),
        },
        include_cancelled=False,
        include_drills=False,
        predicate=lambda event: not event.is_shadow_mode,
    )
    return build_geojson_response(request, await request.app[CATALOG].read(select_events, query))


def build_geojson_response(request: web.Request, events: Sequence[Event]) -> web.Response:
    features = [_build_feature(request, event) for event in events]
    metadata = {
        "generated": round(time.time() * 1000),
        "url": str(build_client_url(request)),
        "title": "quakemesh earthquakes",
        "api": "1.0",
        "count": len(features),
        "status": 200,
    }
    collection: dict[str, Any] = {"type": "FeatureCollection", "metadata": metadata, "features": features}
    if axes := list(zip(*(feature["geometry"]["coordinates"] for feature in features), strict=True)):
        collection["bbox"] = [*map(min, axes), *map(max, axes)]
    return web.json_response(collection, headers={"Access-Control-Allow-Origin": "*"})


def _build_feature(request: web.Request, event: Event) -> dict[str, Any]:
    solution = event.solution
    latitude, longitude = round(solution.latitude, 4), round(solution.longitude, 4)
    place = f"{abs(latitude):.2f}°{'S' if latitude < 0 else 'N'} {abs(longitude):.2f}°"
    place += "W" if longitude < 0 else "E"
    return {
        "type": "Feature",
        "id": event.event_id,
        "geometry": {"type": "Point", "coordinates": [longitude, latitude, round(solution.depth_km, 1)]},
        "properties": {
            "mag": round(solution.magnitude, 2),
            "magType": MAGNITUDE_TYPE,
            "place": place,
            "title": f"M {solution.magnitude:.1f} - {place}",
            "time": round(solution.origin_time * 1000),
            "updated": round(event.updated_time * 1000),
            "url": str(build_client_url(request).with_path(f"/v1/events/{event.event_id}")),
            "status": "deleted" if event.alert.status == "cancelled" else "automatic",
            "type": get_event_type(event),
            "net": AGENCY_ID,
            "code": event.event_id,
            "ids": ",".join(("", event.event_id, *event.linked_event_ids, "")),
            "sources": f",{AGENCY_ID},",
            "nst": solution.site_count,
        },
    }
