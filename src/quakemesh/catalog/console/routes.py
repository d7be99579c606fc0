"""Mounts the console's page, assets and API on the catalog's application."""

from pathlib import Path

from aiohttp import web

import quakemesh.web
from quakemesh.catalog.console import api
from quakemesh.catalog.console.snapshot import SNAPSHOTS, SnapshotCache
from quakemesh.catalog.context import CATALOG

_ASSET_DIRECTORY = Path(quakemesh.web.__file__).with_name("console")
_ASSET_PREFIX = "/console/assets"
_PAGE_HEADERS = {
    "Cache-Control": "no-cache",
    "Content-Security-Policy": "default-src 'self'; base-uri 'none'; frame-ancestors 'none'",
    "Referrer-Policy": "no-referrer",
    "X-Content-Type-Options": "nosniff",
}


def add_console_routes(app: web.Application) -> None:
    app[SNAPSHOTS] = SnapshotCache(app[CATALOG])
    app.add_routes([web.get("/", _get_page), web.static(_ASSET_PREFIX, _ASSET_DIRECTORY), *api.routes])
    app.on_response_prepare.append(_add_page_headers)


async def _get_page(_request: web.Request) -> web.FileResponse:
    return web.FileResponse(_ASSET_DIRECTORY / "index.html")


async def _add_page_headers(request: web.Request, response: web.StreamResponse) -> None:
    if request.path == "/" or request.path.startswith(_ASSET_PREFIX):
        response.headers.update(_PAGE_HEADERS)
