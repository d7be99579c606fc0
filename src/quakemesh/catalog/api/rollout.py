"""What the nodes' upgrade agents request: a lease, and the signed files of a release."""

import asyncio
import time
from pathlib import Path

from aiohttp import web

from quakemesh.catalog.api.member_requests import answer_member
from quakemesh.catalog.context import CATALOG, Catalog
from quakemesh.catalog.rollout import RELEASES_DIRECTORY_NAME, grant_lease, plan_lease, record_result
from quakemesh.protocol.release_files import ROOT_FILE_NAME, find_root_file, has_release
from quakemesh.protocol.rollout import (
    RELEASES_PATH,
    ROLLOUT,
    RolloutReport,
    RolloutResponse,
)


def build_routes(catalog: Catalog) -> list[web.AbstractRouteDef]:
    directory = _get_repository(catalog)
    directory.mkdir(parents=True, exist_ok=True)
    return [
        web.post(ROLLOUT.path, _post_report),
        web.get(RELEASES_PATH + "/{version:[0-9]{1,9}}." + ROOT_FILE_NAME, _get_root),
        web.static(RELEASES_PATH, directory),
    ]


def _get_repository(catalog: Catalog) -> Path:
    return catalog.config.data_directory / RELEASES_DIRECTORY_NAME


async def _get_root(request: web.Request) -> web.FileResponse:
    directory, version = _get_repository(request.app[CATALOG]), int(request.match_info["version"])
    if (path := await asyncio.to_thread(find_root_file, directory, version)) is None:
        raise web.HTTPNotFound
    return web.FileResponse(path)


async def _post_report(request: web.Request) -> web.Response:
    return await answer_member(request, ROLLOUT, _handle_report)


async def _handle_report(catalog: Catalog, node_index: int, report: RolloutReport) -> RolloutResponse:
    if report.result is not None:
        await catalog.write(record_result, node_index, report.result, report.release)
        return RolloutResponse(None)
    # Most requests get no lease, and must not take the write lock from the uploads.
    lease = await catalog.read(plan_lease, catalog.roster, node_index, report, time.time())
    if lease is None or (
        lease.release and not await asyncio.to_thread(has_release, _get_repository(catalog), lease.release)
    ):
        return RolloutResponse(None)
    return RolloutResponse(await catalog.write(grant_lease, catalog.roster, node_index, report, time.time()))
