"""The registrar's join page. Without a `[join]` table in `network.toml`, every path of it answers 404."""

import asyncio
import logging
import os
import time
from pathlib import Path

from aiohttp import web
from aiohttp.typedefs import Handler
from cachetools import LRUCache

import quakemesh.web
from quakemesh.administration.join.applications import ApplicationLimitError, Submission, decode_submission
from quakemesh.administration.join.boot_file import BOOT_FILE_NAME, CODE_PLACEHOLDER, format_boot_file
from quakemesh.administration.join.config import JoinConfig
from quakemesh.administration.join.copies import get_copy_directory, save_copy
from quakemesh.administration.join.review import get_application
from quakemesh.administration.network import Network
from quakemesh.errors import InputError
from quakemesh.gateway.client_address import get_client_network
from quakemesh.mesh.transport.token_bucket import TokenBucket
from quakemesh.seismology.geometry import compute_distance_km

APPLICATIONS_PER_HOUR_MAX = 2000
"""Of all clients together. Each one locks the registry, which enrollments and revocations need too."""

_PREFIX = "/join"
_WEB_DIRECTORY = Path(quakemesh.web.__file__).parent
_FILES = {
    "": "join/index.html",
    **{name: f"join/{name}" for name in ("app.js", "map.js", "texts.js", "style.css")},
    **{name: f"console/vendor/leaflet/{name}" for name in ("leaflet.js", "leaflet.css")},
    **{name: f"resident/{name}" for name in ("coordinates.js", "icon.svg")},
}
_CLIENT_COUNT_MAX = 10_000
_SECONDS_PER_HOUR = 3600

_logger = logging.getLogger(__name__)


def add_join_routes(app: web.Application, network: Network) -> None:
    page = _JoinPage(network)
    app.middlewares.append(page.add_headers)
    app.add_routes(
        [
            web.get(_PREFIX, _redirect_to_page),
            web.get(f"{_PREFIX}/settings.json", page.get_settings),
            web.get(f"{_PREFIX}/map.geojson", page.get_map),
            web.post(f"{_PREFIX}/applications", page.accept_application),
            *(web.get(f"{_PREFIX}/{name}", _get_file) for name in _FILES),
        ]
    )


async def _redirect_to_page(_request: web.Request) -> web.Response:
    raise web.HTTPFound("join/")


async def _get_file(request: web.Request) -> web.FileResponse:
    return web.FileResponse(_WEB_DIRECTORY / _FILES[request.path.removeprefix(f"{_PREFIX}/")])


class _JoinPage:
    def __init__(self, network: Network) -> None:
        self._network = network
        self._total_bucket = _create_hourly_bucket(APPLICATIONS_PER_HOUR_MAX)
        self._client_buckets: LRUCache[tuple[str, int], TokenBucket] = LRUCache(_CLIENT_COUNT_MAX)
        # Applications then occupy one thread, and the others stay free for the members' requests.
        self._write_lock = asyncio.Lock()

    @web.middleware
    async def add_headers(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        if not request.path.startswith(_PREFIX):
            return await handler(request)
        image_sources = f"'self' data: {self._get_config().tile_origin}".strip()
        response = await handler(request)
        response.headers.update(
            {
                "Cache-Control": "no-cache",
                "Content-Security-Policy": f"default-src 'self'; img-src {image_sources}; "
                "base-uri 'none'; form-action 'none'; frame-ancestors 'none'",
                # OpenStreetMap's tile servers require the origin.
                "Referrer-Policy": "strict-origin",
                "X-Content-Type-Options": "nosniff",
            }
        )
        return response

    async def get_settings(self, _request: web.Request) -> web.Response:
        config = self._get_config()
        names = ("latitude", "longitude", "radius_km", "is_open", "tile_url", "tile_attribution")
        boot_file = {
            "name": BOOT_FILE_NAME,
            "template": format_boot_file(self._network.settings.registrar.url),
            "placeholder": CODE_PLACEHOLDER,
        }
        settings = {name: getattr(config, name) for name in names}
        return web.json_response({**settings, "has_map": bool(config.map_file), "boot_file": boot_file})

    async def get_map(self, _request: web.Request) -> web.FileResponse:
        if (path := self._get_config().map_file) is None:
            raise web.HTTPNotFound
        if not os.access(path, os.R_OK):
            _logger.error("cannot read %s, the map_file of [join]", path)
        return web.FileResponse(path, headers={"Content-Type": "application/geo+json"})

    async def accept_application(self, request: web.Request) -> web.Response:
        """Answer 201 only after the application is on both disks."""
        config = self._get_config()
        if not config.is_open:
            raise web.HTTPForbidden(text="the network accepts no applications at present")
        # Another site cannot make its visitors' browsers send this type, and so use their quotas.
        if request.content_type != "application/json":
            raise web.HTTPUnsupportedMediaType(text="expected the Content-Type application/json")
        submission = _parse_submission(await request.read(), config)
        self._take_quota(get_client_network(request), config.client_applications_per_hour)
        try:
            async with self._write_lock:
                node_id = await asyncio.to_thread(self._save_submission, submission)
        except ApplicationLimitError:
            _logger.warning("refused an application: approve or reject the pending ones")
            raise web.HTTPServiceUnavailable(text="too many applications await review; try later") from None
        except InputError as error:
            _logger.error("cannot save an application: %s", error)
            raise web.HTTPServiceUnavailable(text="the application was not saved; try later") from error
        return web.json_response({"node_id": node_id}, status=201)

    def _get_config(self) -> JoinConfig:
        if self._network.settings.join is None:
            raise web.HTTPNotFound(text="this network has no join page")
        return self._network.settings.join

    def _take_quota(self, client_network: str, count_per_hour: int) -> None:
        key, now = (client_network, count_per_hour), time.monotonic()
        buckets = (self._client_buckets.get(key) or _create_hourly_bucket(count_per_hour), self._total_bucket)
        if not all(bucket.has_token(now) for bucket in buckets):
            raise web.HTTPTooManyRequests(text="too many applications in the last hour; try later")
        self._client_buckets[key] = buckets[0]
        for bucket in buckets:
            bucket.take_token(now)

    def _save_submission(self, submission: Submission) -> str:
        with self._network.open_registry("registrar") as registry:
            application = get_application(registry, registry.applications.add_submission(submission))
            registry.commit_changes()
            directory = get_copy_directory(self._network, registry)
        save_copy(directory, application)
        return application.node_id


def _create_hourly_bucket(count_per_hour: int) -> TokenBucket:
    return TokenBucket(count_per_hour / _SECONDS_PER_HOUR, count_per_hour)


def _parse_submission(body: bytes, config: JoinConfig) -> Submission:
    try:
        submission = decode_submission(body)
    except ValueError as error:
        raise web.HTTPBadRequest(text=f"invalid application: {error}") from error
    position = (submission.latitude, submission.longitude)
    distance_km = float(compute_distance_km(config.latitude, config.longitude, *position))
    if distance_km > config.radius_km:
        raise web.HTTPUnprocessableEntity(
            text=f"the position {position} is {distance_km:,.1f} km from the network's center; "
            f"the limit is {config.radius_km:g} km"
        )
    return submission
