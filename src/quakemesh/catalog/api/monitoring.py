"""GET /health and GET /metrics. Both are public and contain only totals."""

from aiohttp import web
from prometheus_client import CONTENT_TYPE_LATEST, generate_latest

from quakemesh.catalog.context import CATALOG
from quakemesh.catalog.event_store import select_last_epoch_number

routes = web.RouteTableDef()


@routes.get("/health")
async def get_health(request: web.Request) -> web.Response:
    """Answer 200 only if the database answers a query."""
    catalog = request.app[CATALOG]
    await catalog.read(select_last_epoch_number)
    return web.json_response({"status": "ok", "roster_version": catalog.roster.version})


@routes.get("/metrics")
async def get_metrics(request: web.Request) -> web.Response:
    body = generate_latest(request.app[CATALOG].registry)
    return web.Response(body=body, headers={"Content-Type": CONTENT_TYPE_LATEST})
