"""The catalog process."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Sequence

from aiohttp import web
from aiohttp.typedefs import Handler

from quakemesh.catalog.api import (
    dataselect,
    delivery,
    events,
    exports,
    fdsn,
    fdsn_station,
    geojson,
    monitoring,
    picks,
    push_subscriptions,
    recordings,
    rollout,
    rosters,
    unverified_records,
)
from quakemesh.catalog.api.fdsn_errors import format_fdsn_errors
from quakemesh.catalog.api.shaking import ShakingService
from quakemesh.catalog.api.uploads import UploadService
from quakemesh.catalog.config import CatalogConfig
from quakemesh.catalog.console.routes import add_console_routes
from quakemesh.catalog.context import CATALOG, Catalog
from quakemesh.catalog.database import DATABASE_ERRORS, open_database
from quakemesh.catalog.disk_reserve import allocate_reserve
from quakemesh.catalog.operators import save_actions
from quakemesh.catalog.review.supervisor import supervise_review
from quakemesh.catalog.roster_archive import require_same_network, select_newest_roster
from quakemesh.catalog.roster_file import RosterFile
from quakemesh.catalog.roster_history import record_roster
from quakemesh.catalog.shaking.facilities import read_facilities
from quakemesh.catalog.tls import follow_certificate, load_tls_context
from quakemesh.catalog.upload_workers import UploadWorkers
from quakemesh.http.server import serve_application
from quakemesh.protocol.catalog_requests import UPLOAD_BYTES_MAX
from quakemesh.protocol.upload import UPLOAD_PATH

_ROSTER_POLL_INTERVAL_S = 2.0
_RESERVE_INTERVAL_S = 3600.0
_AUDIT_RETRY_INTERVAL_S = 2.0

logger = logging.getLogger(__name__)


async def run_catalog(config: CatalogConfig, extra_routes: Sequence[web.RouteDef] = ()) -> None:
    """Serve the catalog until cancelled. `extra_routes` are those of an embedding program."""
    roster_file = RosterFile(config)
    _, facilities_errors = read_facilities(config.facilities_file)
    if facilities_errors:  # A restart after a quake must not depend on the file.
        logger.error("facilities_file: %s", ". ".join(facilities_errors))
    with open_database(config) as database:
        database.read(require_same_network, roster_file.roster)
        roster_file.roster = database.read(select_newest_roster, roster_file.roster)
        with contextlib.suppress(*DATABASE_ERRORS):  # The next commit of uploads records it too.
            database.write(record_roster, roster_file.roster, round(time.time() * 1000))
        catalog = Catalog(config, roster_file.roster, database)
        catalog.keys = roster_file.reload_keys()
        uploads = UploadService(catalog)
        workers = UploadWorkers(catalog, uploads.apply_worker_upload, uploads.count_overload)
        upload_routes = [
            web.post(UPLOAD_PATH, uploads.post_upload),
        ]
        app = build_app(catalog, [*upload_routes, *extra_routes])
        tls = None if config.tls is None else (config.tls.port, load_tls_context(config.tls))
        async with (
            serve_application(app, config.host, config.port, tls, workers.hand_over),
            asyncio.TaskGroup() as tasks,
        ):
            if config.tls and tls:
                tasks.create_task(follow_certificate(config.tls, tls[1]))
            logger.info("serving on http://%s:%d", config.host, config.port)
            tasks.create_task(uploads.run_commits())
            tasks.create_task(_watch_roster(catalog, roster_file, uploads, workers))
            tasks.create_task(workers.run())
            tasks.create_task(_maintain_reserve(config))
            tasks.create_task(_retry_audit_log(catalog))
            tasks.create_task(supervise_review(config))


def build_app(catalog: Catalog, extra_routes: Sequence[web.RouteDef] = ()) -> web.Application:
    app = web.Application(
        middlewares=[format_fdsn_errors, _handle_database_errors], client_max_size=UPLOAD_BYTES_MAX
    )
    app[CATALOG] = catalog
    app.add_routes(
        [
            *extra_routes,
            *monitoring.routes,
            *events.routes,
            *delivery.build_routes(catalog),
            *exports.routes,
            *picks.routes,
            *fdsn.routes,
            *fdsn_station.routes,
            *geojson.routes,
            *push_subscriptions.routes,
            *rollout.build_routes(catalog),
            *rosters.routes,
            *recordings.routes,
            *ShakingService(catalog).build_routes(),
            *dataselect.routes,
            *unverified_records.routes,
        ]
    )
    add_console_routes(app)
    return app


@web.middleware
async def _handle_database_errors(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except DATABASE_ERRORS as error:
        if request.writer.output_size:
            raise  # aiohttp closes the connection, which tells the client that the response is incomplete.
        logger.error("query failed: path=%r error=%r", request.path, error)
        raise web.HTTPServiceUnavailable(text="the database is unavailable") from error


async def _watch_roster(
    catalog: Catalog, roster_file: RosterFile, uploads: UploadService, workers: UploadWorkers
) -> None:
    while True:
        await asyncio.sleep(_ROSTER_POLL_INTERVAL_S)
        roster = await asyncio.to_thread(roster_file.reload_roster)
        previous = catalog.roster, catalog.keys.keys()
        catalog.keys = await asyncio.to_thread(roster_file.reload_keys)
        if roster is not catalog.roster:
            catalog.roster = roster
            uploads.request_commit()
        if previous != (catalog.roster, catalog.keys.keys()):
            workers.send_keys()


async def _maintain_reserve(config: CatalogConfig) -> None:
    while True:
        await asyncio.to_thread(allocate_reserve, config)
        await asyncio.sleep(_RESERVE_INTERVAL_S)


async def _retry_audit_log(catalog: Catalog) -> None:
    while True:
        await asyncio.sleep(_AUDIT_RETRY_INTERVAL_S)
        await save_actions(catalog)
