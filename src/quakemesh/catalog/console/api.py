"""The JSON that the console's page polls. Whatever depends on a member's exact position needs an operator."""

import asyncio
import time

import msgspec
from aiohttp import web

from quakemesh.catalog.api.events import require_event
from quakemesh.catalog.api.parameters import Parameters, parse_parameters
from quakemesh.catalog.console.event_analysis import select_arrivals
from quakemesh.catalog.console.snapshot import SNAPSHOTS, Grid
from quakemesh.catalog.console.warning_times import AreaWarning, compute_warnings, select_event_receipts
from quakemesh.catalog.context import CATALOG
from quakemesh.catalog.decision_store import select_event_roster
from quakemesh.catalog.event_store import EventQuery, select_events
from quakemesh.catalog.events import build_event_record
from quakemesh.catalog.node_store import NodeStatus, select_node_statuses
from quakemesh.catalog.operators import require_operator
from quakemesh.catalog.pick_store import PickQuery, select_picks
from quakemesh.catalog.recording_store import select_peaks
from quakemesh.catalog.review.rejected_clusters import select_rejected_clusters
from quakemesh.catalog.roster_archive import merge_stations
from quakemesh.protocol.alerts import EventId
from quakemesh.protocol.health import Health
from quakemesh.protocol.picks import NodeIndex, SafeInteger
from quakemesh.protocol.roster import Roster
from quakemesh.seismology.coverage import DETAILED_AREA_DEGREES, PUBLIC_AREA_DEGREES, compute_coverage
from quakemesh.seismology.ground_motion import P_VELOCITY_KM_S, S_VELOCITY_KM_S
from quakemesh.seismology.quorum import QUORUM_NODE_COUNT
from quakemesh.seismology.types import PICK_AGE_S_MAX, Station

_RECENT_EVENT_COUNT = 20
_RECENT_CLUSTER_COUNT = 20

routes = web.RouteTableDef()


class _GridParameters(Parameters, frozen=True, kw_only=True):
    detailed: bool = False


class _EventParameters(_GridParameters, frozen=True):
    event_id: EventId


class _PageParameters(Parameters, frozen=True):
    offset: SafeInteger = 0
    drills: bool = True


class _NodeParameters(Parameters, frozen=True):
    node_index: NodeIndex


class _PickParameters(Parameters, frozen=True):
    after: SafeInteger = 0


@routes.get("/console/status")
async def get_status(request: web.Request) -> web.Response:
    parse_parameters(request, Parameters)
    catalog = request.app[CATALOG]
    events = await catalog.read(
        select_events, EventQuery(include_provisional=True, limit=_RECENT_EVENT_COUNT)
    )
    return _build_response(
        time=time.time(),
        roster_version=catalog.roster.version,
        shadow_mode=catalog.roster.is_shadow_mode,
        velocities_km_s={"P": P_VELOCITY_KM_S, "S": S_VELOCITY_KM_S},
        events=[build_event_record(event) for event in events],
    )


@routes.get("/console/events")
async def list_events(request: web.Request) -> web.Response:
    parameters = parse_parameters(request, _PageParameters)
    query = EventQuery(
        include_drills=parameters.drills,
        include_provisional=True,
        offset=parameters.offset,
        limit=_RECENT_EVENT_COUNT + 1,
    )
    events = await request.app[CATALOG].read(select_events, query)
    return _build_response(
        events=[build_event_record(event) for event in events[:_RECENT_EVENT_COUNT]],
        has_more=len(events) > _RECENT_EVENT_COUNT,
    )


@routes.get("/console/coverage")
async def get_coverage(request: web.Request) -> web.Response:
    grid = await _get_grid(request, parse_parameters(request, _GridParameters))
    survey = (await request.app[SNAPSHOTS].get_snapshot()).survey
    return _build_response(
        area_degrees=grid.area_degrees,
        areas=grid.areas,
        node_count=len(survey.roster.sensor_indexes),
        working_count=len(survey.working_indexes),
    )


@routes.get("/console/events/{event_id}/warnings")
async def get_event_warnings(request: web.Request) -> web.Response:
    catalog, parameters = request.app[CATALOG], parse_parameters(request, _EventParameters)
    if parameters.detailed:
        await require_operator(request)
    event = await require_event(catalog, parameters.event_id)
    receipts = await catalog.read(select_event_receipts, event)
    roster = await catalog.read(select_event_roster, event, catalog.roster)
    area_degrees = DETAILED_AREA_DEGREES if parameters.detailed else PUBLIC_AREA_DEGREES

    def compute_areas() -> list[AreaWarning]:
        # Only the areas' positions are needed, so no node is given as working.
        areas = compute_coverage(
            roster.stations, roster.sensor_indexes, roster.sensor_indexes[:0], area_degrees
        )
        stations, gateway_indexes = (
            merge_stations(roster, catalog.roster),
            [*roster.gateway_indexes, *catalog.roster.gateway_indexes],
        )
        return compute_warnings(event.solution, stations, gateway_indexes, receipts, areas, area_degrees)

    return _build_response(
        area_degrees=area_degrees,
        areas=await asyncio.to_thread(compute_areas),
        shadow_mode=event.is_shadow_mode,
    )


@routes.get("/console/operator")
async def get_operator(request: web.Request) -> web.Response:
    parse_parameters(request, Parameters)
    return _build_response(name=await require_operator(request))


@routes.get("/console/events/{event_id}/arrivals")
async def list_event_arrivals(request: web.Request) -> web.Response:
    await require_operator(request)
    catalog = request.app[CATALOG]
    event = await require_event(catalog, parse_parameters(request, _EventParameters).event_id)
    roster = await catalog.read(select_event_roster, event, catalog.roster)
    return _build_response(
        arrivals=await catalog.read(select_arrivals, merge_stations(roster, catalog.roster), event),
        peaks=await catalog.read(select_peaks, event),
        moved_nodes=await asyncio.to_thread(_find_moved_stations, roster, catalog.roster),
    )


@routes.get("/console/nodes")
async def list_nodes(request: web.Request) -> web.Response:
    parse_parameters(request, Parameters)
    await require_operator(request)
    roster = request.app[CATALOG].roster
    return _build_response(
        roster_version=roster.version, nodes=await asyncio.to_thread(_describe_nodes, roster)
    )


@routes.get("/console/problems")
async def list_problems(request: web.Request) -> web.Response:
    parse_parameters(request, Parameters)
    await require_operator(request)
    snapshot = await request.app[SNAPSHOTS].get_snapshot()
    roster = snapshot.survey.roster
    # A large network's snapshot is too old to show whether a gateway still reports.
    statuses = await request.app[CATALOG].read(select_node_statuses, roster.gateway_indexes)
    gateways = {status.node_index: status for status in statuses}
    return _build_response(
        problems=snapshot.survey.problems,
        partitions=snapshot.partitions,
        area_count=len(snapshot.detailed_grid.areas),
        covered_area_count=snapshot.covered_area_count,
        lost_area_count=snapshot.lost_area_count,
        working_siren_count=snapshot.survey.count_working_sirens(),
        has_coverage_outage=snapshot.has_coverage_outage,
        gateways=[
            _describe_gateway(roster.get_node_id(index), gateways.get(index))
            for index in roster.gateway_indexes
        ],
    )


@routes.get("/console/rejected-clusters")
async def list_rejected_clusters(request: web.Request) -> web.Response:
    parse_parameters(request, Parameters)
    await require_operator(request)
    return _build_response(
        clusters=await request.app[CATALOG].read(select_rejected_clusters, _RECENT_CLUSTER_COUNT)
    )


@routes.get("/console/nodes/{node_index}")
async def get_node(request: web.Request) -> web.Response:
    await require_operator(request)
    node_index = parse_parameters(request, _NodeParameters).node_index
    survey = (await request.app[SNAPSHOTS].get_snapshot()).survey
    if node_index >= len(survey.roster):
        raise web.HTTPNotFound(text=f"node_index {node_index} is not in the roster")
    status = next(iter(await request.app[CATALOG].read(select_node_statuses, [node_index])), None)
    return _build_response(
        contact_time=status and status.contact_time_ms / 1000,
        health=status and status.health,
        is_revoked=survey.roster.is_revoked(node_index),
        problems=[problem for problem, node_indexes in survey.problems.items() if node_index in node_indexes],
        findings=survey.list_findings(node_index),
        pick_count=survey.pick_counts.get(node_index, 0),
    )


@routes.get("/console/picks")
async def list_live_picks(request: web.Request) -> web.Response:
    await require_operator(request)
    after, now = parse_parameters(request, _PickParameters).after, time.time()
    query = PickQuery(after, round((now - PICK_AGE_S_MAX) * 1000), round((now + PICK_AGE_S_MAX) * 1000))
    stored_picks = await request.app[CATALOG].read(select_picks, query)
    return _build_response(
        picks=[(stored.pick.node_index, stored.pick.arrival_time) for stored in stored_picks],
        after=stored_picks[-1].pick_id if stored_picks else after,
    )


async def _get_grid(request: web.Request, parameters: _GridParameters) -> Grid:
    if parameters.detailed:
        await require_operator(request)
    snapshot = await request.app[SNAPSHOTS].get_snapshot()
    return snapshot.detailed_grid if parameters.detailed else snapshot.public_grid


def _describe_gateway(node_id: str, status: NodeStatus | None) -> dict[str, object]:
    health = (status and status.health) or Health()
    return {
        "node_id": node_id,
        "contact_time": status and status.contact_time_ms / 1000,
        "silent_test": health.silent_test,
        "is_committee_reachable": health.is_committee_reachable,
        "has_sensor_quorum": health.reachable_peer_count is None
        or health.reachable_peer_count >= QUORUM_NODE_COUNT,
    }


def _describe_nodes(roster: Roster) -> list[dict[str, object]]:
    """Revoked members and gateways are included, so that the list is indexed by node index."""
    return [
        msgspec.structs.asdict(member.station)
        | {
            "is_sensor": not (member.is_gateway or member.is_revoked),
            "is_gateway": member.is_gateway and not member.is_revoked,
        }
        for member in map(roster.get_member, range(len(roster)))
    ]


def _find_moved_stations(event_roster: Roster, current_roster: Roster) -> dict[int, Station]:
    """Return the stations of `event_roster` that have changed since, by node index."""
    node_count = 0 if event_roster is current_roster else min(len(event_roster), len(current_roster))
    return {
        index: station
        for index in range(node_count)
        if (station := event_roster.get_member(index).station) != current_roster.get_member(index).station
    }


def _build_response(**fields: object) -> web.Response:
    return web.json_response(body=msgspec.json.encode(fields), headers={"Cache-Control": "no-store"})
