"""The FDSN station web service, version 1.1. It is for operators only, like the recordings."""

import fnmatch
import math
from typing import Literal

import sqlalchemy as sa
from aiohttp import web

from quakemesh.catalog.api.fdsn_errors import build_no_data_response
from quakemesh.catalog.api.fdsn_parameters import RegionParameters
from quakemesh.catalog.api.fdsn_routes import build_service_routes
from quakemesh.catalog.api.fdsn_streams import StreamParameters, parse_operator_queries, split_patterns
from quakemesh.catalog.api.parameters import Timestamp
from quakemesh.catalog.context import CATALOG
from quakemesh.catalog.station_codes import format_station_code
from quakemesh.catalog.station_epochs import StationEpoch, select_station_epochs
from quakemesh.catalog.stationxml import Inventory, Level, encode_station_text, encode_stationxml
from quakemesh.protocol.roster import Roster

MATCH_COUNT_MAX = 400_000
"""Comparisons of a station code with a pattern, in one request."""

_BASE_PATH = "/fdsnws/station/1/"


class _QueryParameters(RegionParameters, frozen=True):
    """No channel is restricted beyond the service itself, so `includerestricted` changes nothing."""

    starttime: Timestamp = Timestamp(-math.inf)
    endtime: Timestamp = Timestamp(math.inf)
    startbefore: Timestamp = Timestamp(math.inf)
    startafter: Timestamp = Timestamp(-math.inf)
    endbefore: Timestamp | None = None
    endafter: Timestamp = Timestamp(-math.inf)
    level: Level = "station"
    includerestricted: bool = True
    format: Literal["xml", "text"] = "xml"

    def is_match(self, epoch: StationEpoch) -> bool:
        return (
            self.startafter < epoch.start_time < self.startbefore
            and epoch.start_time <= self.endtime
            and epoch.end_time > max(self.starttime, self.endafter)
            and (self.endbefore is None or epoch.end_time < self.endbefore)
            and self.contains_position(epoch.latitude, epoch.longitude)
        )


_Query = tuple[StreamParameters, _QueryParameters]


routes = build_service_routes(_BASE_PATH, [StreamParameters, _QueryParameters], ["queryauth"])


@routes.get(_BASE_PATH + "query")
@routes.get(_BASE_PATH + "queryauth")
@routes.post(_BASE_PATH + "query")
@routes.post(_BASE_PATH + "queryauth")
async def query_stations(request: web.Request) -> web.Response:
    catalog, queries = request.app[CATALOG], await parse_operator_queries(request, _QueryParameters)
    _, options = queries[0]
    if (options.format, options.level) == ("text", "response"):
        raise web.HTTPBadRequest(text="level=response needs format=xml")
    if not (text := await catalog.read(_encode_stations, catalog.roster, queries)):
        return build_no_data_response(options.nodata)
    return web.Response(
        text=text, content_type="text/plain" if options.format == "text" else "application/xml"
    )


def _encode_stations(connection: sa.Connection, roster: Roster, queries: list[_Query]) -> str:
    inventory = _select_inventory(select_station_epochs(connection, roster), queries)
    _, options = queries[0]
    encode = encode_station_text if options.format == "text" else encode_stationxml
    return encode(inventory, options.level) if inventory else ""


def _select_inventory(epochs: dict[int, list[StationEpoch]], queries: list[_Query]) -> Inventory:
    epochs_by_code = {format_station_code(node_index): items for node_index, items in epochs.items()}
    channel_codes: dict[StationEpoch, set[str]] = {}
    match_count = 0
    for streams, query in queries:
        codes = streams.list_channel_codes()
        for pattern in split_patterns(streams.station) if codes else ():
            is_literal = pattern.isalnum()
            if (match_count := match_count + (1 if is_literal else len(epochs))) > MATCH_COUNT_MAX:
                message = "the request has too many station patterns with wildcards; use fewer"
                raise web.HTTPRequestEntityTooLarge(MATCH_COUNT_MAX, match_count, text=message)
            for station_code in [pattern] if is_literal else fnmatch.filter(epochs_by_code, pattern):
                for epoch in filter(query.is_match, epochs_by_code.get(station_code, ())):
                    channel_codes.setdefault(epoch, set()).update(codes)
    ordered = sorted(channel_codes, key=lambda epoch: (epoch.node_index, epoch.start_time))
    return {epoch: sorted(channel_codes[epoch]) for epoch in ordered}
