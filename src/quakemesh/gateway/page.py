"""Serves the resident's page from memory."""

import functools
from email.utils import formatdate
from pathlib import PurePath

import msgspec
from aiohttp import web
from yarl import URL

from quakemesh.gateway.config import GatewayConfig
from quakemesh.gateway.feed import FeedState
from quakemesh.gateway.push.vapid import VapidSigner
from quakemesh.gateway.receipts import RECEIPT_DELAY_S
from quakemesh.gateway.shaking_maps import list_map_sources
from quakemesh.gateway.texts import PAGE_DIRECTORY, load_locales

_TIME_HEADER = "Network-Time"
"""Any page's service worker judges a late push by it. A gateway that cannot warn may have a wrong clock."""

_PUBLIC_NTFY_FIELDS = ("url", "topic_prefix", "languages")
_CONTENT_TYPES = {
    ".css": "text/css",
    ".html": "text/html",
    ".js": "text/javascript",
    ".json": "application/json",
    ".png": "image/png",
    ".svg": "image/svg+xml",
}


def add_page_routes(application: web.Application, config: GatewayConfig, state: FeedState) -> None:
    files = {
        path.name: path.read_bytes()
        for path in PAGE_DIRECTORY.iterdir()
        if PurePath(path.name).suffix in _CONTENT_TYPES
    }
    settings = msgspec.structs.asdict(config.page) | {
        "backup_urls": config.page.peer_urls,
        "files": sorted(files),
        "has_maps": bool(list_map_sources(config)),
        "locales": load_locales(),
        "ntfy": (ntfy := config.ntfy_areas) and {name: getattr(ntfy, name) for name in _PUBLIC_NTFY_FIELDS},
        "push_alarm_intensity": config.push and config.push.alarm_intensity,
        "push_key": VapidSigner(config.push).public_key if config.push else None,
        "receipt_delay_s": RECEIPT_DELAY_S if list_map_sources(config) else None,
    }
    files["settings.json"] = msgspec.json.encode(settings)
    backup_origins = " ".join(str(URL(url).origin()) for url in config.page.peer_urls)
    headers = {
        "Access-Control-Allow-Origin": "*",
        "Access-Control-Expose-Headers": f"Date, {_TIME_HEADER}",
        "Cache-Control": "no-cache",
        "Content-Security-Policy": f"default-src 'self'; connect-src 'self' {backup_origins}",
        "X-Content-Type-Options": "nosniff",
        "X-Frame-Options": "DENY",
    }
    # A browser keeps the policy with the installed worker, which it replaces only if the script changes.
    files["service-worker.js"] += f"// {headers['Content-Security-Policy']}\n".encode()

    async def get_file(name: str, _request: web.Request) -> web.Response:
        time_headers = {"Date": formatdate(state.get_time(), usegmt=True)}
        if state.can_warn:
            time_headers[_TIME_HEADER] = time_headers["Date"]
        return web.Response(
            body=files[name],
            content_type=_CONTENT_TYPES[PurePath(name).suffix],
            headers=headers | time_headers,
        )

    application.router.add_get("/", functools.partial(get_file, "index.html"))
    for name in files:
        application.router.add_get(f"/{name}", functools.partial(get_file, name))
