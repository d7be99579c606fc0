"""GET /health, /metrics and /v1/coverage. They are public and contain only totals."""

import contextlib
import time

import msgspec
import sqlalchemy as sa
from aiohttp import web
from prometheus_client import CONTENT_TYPE_LATEST, CollectorRegistry, Gauge, generate_latest

from quakemesh.catalog import schema
from quakemesh.catalog.api.parameters import Parameters, parse_parameters
from quakemesh.catalog.console.snapshot import SNAPSHOTS, Snapshot
from quakemesh.catalog.context import CATALOG
from quakemesh.catalog.database import DATABASE_ERRORS
from quakemesh.protocol.catalog_key_file import CATALOG_KEY_FILE_NAME
from quakemesh.protocol.upload import COVERAGE_PATH, HEALTH_INTERVAL_S, CoverageSummary

routes = web.RouteTableDef()


@routes.get("/health")
async def get_health(request: web.Request) -> web.Response:
    """Answer 200 only if this process can store uploads."""
    catalog = request.app[CATALOG]
    if failure := await catalog.health_check.find_failure():
        raise web.HTTPServiceUnavailable(text=failure)
    roster = catalog.roster
    if roster.catalog_key is not None and roster.catalog_key not in catalog.keys:
        raise web.HTTPServiceUnavailable(
            text=f"{CATALOG_KEY_FILE_NAME} lacks the key of roster version {roster.version}"
        )
    return web.json_response(
        {"status": "ok", "roster_version": roster.version, "shadow_mode": roster.is_shadow_mode}
    )


@routes.get(COVERAGE_PATH)
async def get_coverage_summary(request: web.Request) -> web.Response:
    parse_parameters(request, Parameters)
    snapshot = await request.app[SNAPSHOTS].get_snapshot()
    summary = CoverageSummary(
        node_count=len(snapshot.survey.roster.sensor_indexes),
        working_count=len(snapshot.survey.working_indexes),
        area_count=len(snapshot.detailed_grid.areas),
        lost_area_count=snapshot.lost_area_count,
        has_coverage_outage=snapshot.has_coverage_outage,
        partitioned_count=len(snapshot.survey.problems["partitioned"]),
    )
    return web.json_response(body=msgspec.json.encode(summary))


@routes.get("/metrics")
async def get_metrics(request: web.Request) -> web.Response:
    catalog = request.app[CATALOG]
    body = generate_latest(catalog.registry)
    with contextlib.suppress(*DATABASE_ERRORS):
        body += generate_latest(await catalog.read(_collect_database_metrics))
        body += generate_latest(_collect_network_metrics(await request.app[SNAPSHOTS].get_snapshot()))
    return web.Response(body=body, headers={"Content-Type": CONTENT_TYPE_LATEST})


def _collect_database_metrics(connection: sa.Connection) -> CollectorRegistry:
    registry, count = CollectorRegistry(), sa.select(sa.func.count())
    is_recent = schema.nodes.c.contact_time_ms > round((time.time() - 2 * HEALTH_INTERVAL_S) * 1000)
    for name, description, statement in (
        ("reporting_nodes", "Nodes that uploaded within two health intervals.", count.where(is_recent)),
        ("review_windows", "Time windows waiting for review.", count.select_from(schema.review_windows)),
        ("unverified_records", "Records kept unverified.", count.select_from(schema.unverified_records)),
    ):
        gauge = Gauge(f"quakemesh_catalog_{name}", description, registry=registry)
        gauge.set(connection.execute(statement).scalar_one())
    return registry


def _collect_network_metrics(snapshot: Snapshot) -> CollectorRegistry:
    registry, survey = CollectorRegistry(), snapshot.survey
    for name, description, value in (
        ("working_nodes", "Nodes that can contribute to a quorum.", len(survey.working_indexes)),
        (
            "lost_areas",
            "Areas that would have better coverage if every node worked.",
            snapshot.lost_area_count,
        ),
        ("partitions", "Groups of reporting nodes that cannot reach the committee.", len(survey.partitions)),
    ):
        Gauge(f"quakemesh_catalog_{name}", description, registry=registry).set(value)
    gauge = Gauge("quakemesh_catalog_problem_nodes", "Nodes by problem.", ["problem"], registry=registry)
    for problem, node_indexes in survey.problems.items():
        gauge.labels(problem).set(len(node_indexes))
    return registry
