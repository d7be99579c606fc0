"""Serves the catalog's maps of measured shaking from a cache, so that residents do not load the catalog."""

import asyncio
import contextlib
from functools import partial

from aiohttp import web
from cachetools import TTLCache

from quakemesh.daemon_thread import run_in_daemon_thread
from quakemesh.gateway.config import GatewayConfig
from quakemesh.http.client import send_request
from quakemesh.warning.tables import WARNING_COUNT_MAX, WarningTable

_PATH = "/v1/events/{event_id}/shaking"
_CACHE_LIFETIME_S = 3
_MAP_BYTES_MAX = 1024 * 1024


def list_map_sources(config: GatewayConfig) -> tuple[str, ...]:
    return (config.catalog_url,) if config.catalog_url else config.upstream.urls if config.upstream else ()


def add_shaking_routes(application: web.Application, config: GatewayConfig, warnings: WarningTable) -> None:
    base_urls = list_map_sources(config)
    downloads: TTLCache[str, asyncio.Task[bytes | None]] = TTLCache(WARNING_COUNT_MAX, _CACHE_LIFETIME_S)

    async def get_map(request: web.Request) -> web.Response:
        if not base_urls:
            return web.json_response({"areas": [], "is_expected": False})
        if warnings.get_state(event_id := request.match_info["event_id"]) is None:
            raise web.HTTPNotFound(text="no recent event has this ID")
        if (download := downloads.get(event_id)) is None:
            download = downloads[event_id] = asyncio.create_task(_download_map(base_urls, event_id))
        if (body := await asyncio.shield(download)) is None:
            raise web.HTTPServiceUnavailable(text="the catalog has no map of this event yet")
        return web.Response(body=body, content_type="application/json")

    application.router.add_get(_PATH, get_map)


async def _download_map(base_urls: tuple[str, ...], event_id: str) -> bytes | None:
    for base_url in base_urls:
        url = base_url.rstrip("/") + _PATH.format(event_id=event_id)
        with contextlib.suppress(OSError):
            return await run_in_daemon_thread(partial(send_request, url, None, _MAP_BYTES_MAX))
    return None
