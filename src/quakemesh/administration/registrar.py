"""The enrollment service: redeems codes, probes members' ports and publishes the roster, unattended.

It is the only server that reads the network's signing key, which is why it is not part of the catalog.
"""

import asyncio
import contextlib
import itertools
import logging
import socket
import time
from urllib.parse import urlsplit

from aiohttp import web
from aiohttp.typedefs import Handler
from cachetools.func import ttl_cache

from quakemesh.administration.checkpoints import fetch_checkpoints
from quakemesh.administration.enrollment_protocol import ENROLLMENT_PATH, MESSAGE_BYTES_MAX
from quakemesh.administration.invitations import redeem_code
from quakemesh.administration.join.copies import restore_copies
from quakemesh.administration.join.routes import add_join_routes
from quakemesh.administration.monitoring import add_monitoring
from quakemesh.administration.network import Network
from quakemesh.administration.publication import (
    catch_up_after_restore,
    is_awaiting_first_committee,
    publish_roster,
)
from quakemesh.administration.reachability import apply_address_report, select_public_host, send_port_probes
from quakemesh.administration.roster_recovery import add_recovery_routes
from quakemesh.catalog.tls import follow_certificate, load_tls_context
from quakemesh.errors import InputError, VerificationError
from quakemesh.http.server import serve_application
from quakemesh.protocol.reachability import ADDRESS_REPORT_PATH, PORT_PROBE_PATH, decode_address_report
from quakemesh.protocol.roster_transfer import LOST_ROSTER_PATH
from quakemesh.service import open_task_group

_ACTOR = "registrar"
_POLL_INTERVAL_S = 2.0
_RETRY_DELAY_S = 10.0
_POLLS_PER_CATCH_UP = 10
_POLLS_PER_CHECKPOINT = 30
_DNS_CACHE_S = 300.0
_ROSTER_DELTA_BYTES_MAX = 4 * 1024 * 1024
_NETWORK = web.AppKey("network", Network)

logger = logging.getLogger(__name__)


async def run_registrar(network: Network) -> None:
    """Serve until cancelled."""
    config = network.settings.registrar
    network.read_signing_key()  # Fail at start-up, not at the first publication.
    await asyncio.to_thread(restore_copies, network)
    app = web.Application(client_max_size=_ROSTER_DELTA_BYTES_MAX, middlewares=[_refuse_invalid_request])
    app[_NETWORK] = network
    app.add_routes(
        [
            web.post(ENROLLMENT_PATH, _handle_enrollment),
            web.post(PORT_PROBE_PATH, _handle_port_probe),
            web.post(ADDRESS_REPORT_PATH, _handle_address_report),
        ]
    )
    add_recovery_routes(app, network, _ACTOR)
    add_monitoring(app, network)
    add_join_routes(app, network)
    tls_config = network.settings.join.tls if network.settings.join else None
    tls = None if tls_config is None else (tls_config.port, load_tls_context(tls_config))
    async with serve_application(app, config.host, config.port, tls), open_task_group() as tasks:
        if tls_config and tls:
            tasks.create_task(follow_certificate(tls_config, tls[1]))
        logger.info("accepting enrollments at %s", config.url)
        await _publish_periodically(network)


async def _handle_enrollment(request: web.Request) -> web.Response:
    network, body = request.app[_NETWORK], await request.read()
    source_host = await _get_public_host(request)

    def redeem_request() -> bytes:
        with network.open_registry(_ACTOR) as registry:
            return redeem_code(registry, network, body, source_host)

    return web.Response(body=await asyncio.to_thread(redeem_request))


async def _handle_port_probe(request: web.Request) -> web.Response:
    return web.Response(body=send_port_probes(await request.read(), await _get_public_host(request)))


async def _handle_address_report(request: web.Request) -> web.Response:
    report, public_host = decode_address_report(await request.read()), await _get_public_host(request)

    def apply_report() -> None:
        with request.app[_NETWORK].open_registry(_ACTOR) as registry:
            apply_address_report(registry, report, public_host)

    await asyncio.to_thread(apply_report)
    return web.Response()


async def _get_public_host(request: web.Request) -> str | None:
    server_hosts = await asyncio.to_thread(_resolve_hosts, request.app[_NETWORK].settings.registrar.url)
    return select_public_host(request.remote, server_hosts)


@ttl_cache(maxsize=1, ttl=_DNS_CACHE_S)
def _resolve_hosts(url: str) -> list[str]:
    try:
        return socket.gethostbyname_ex(urlsplit(url).hostname or "")[2]
    except OSError as error:
        logger.warning("cannot resolve the registrar's URL %s: %s", url, error)
        return []


@web.middleware
async def _refuse_invalid_request(request: web.Request, handler: Handler) -> web.StreamResponse:
    byte_count = len(await request.read())
    if byte_count > MESSAGE_BYTES_MAX and not request.path.startswith(LOST_ROSTER_PATH):
        raise web.HTTPRequestEntityTooLarge(MESSAGE_BYTES_MAX, byte_count)
    try:
        return await handler(request)
    except VerificationError as error:
        raise web.HTTPForbidden(text=str(error)) from error


async def _publish_periodically(network: Network) -> None:
    for poll_index in itertools.count():
        try:
            version = await asyncio.to_thread(_publish_changes, network, poll_index)
        except (InputError, OSError) as error:
            logger.error("cannot publish the roster: %s", error)
            await asyncio.sleep(min(network.settings.registrar.publication_interval_s, _RETRY_DELAY_S))
            continue
        if version is None:
            await asyncio.sleep(min(network.settings.registrar.publication_interval_s, _POLL_INTERVAL_S))
        else:
            logger.info("published roster version %d", version)
            await _wait_for_interval(network)


async def _wait_for_interval(network: Network) -> None:
    """An edit of `publication_interval_s` applies to the running interval too."""
    start_time = time.monotonic()
    while (delay_s := start_time + network.settings.registrar.publication_interval_s - time.monotonic()) > 0:
        await asyncio.sleep(min(delay_s, _POLL_INTERVAL_S))
        with contextlib.suppress(InputError, OSError):  # The next publication reports it.
            await asyncio.to_thread(network.reload_settings)


def _publish_changes(network: Network, poll_index: int) -> int | None:
    network.reload_settings()
    checkpoints = fetch_checkpoints(network) if poll_index % _POLLS_PER_CHECKPOINT == 0 else []
    with network.open_registry(_ACTOR) as registry:
        if is_awaiting_first_committee(registry):
            return None
        if poll_index % _POLLS_PER_CATCH_UP == 0 and not registry.has_unpublished_changes():
            catch_up_after_restore(network, registry)
        return publish_roster(network, registry, checkpoints=checkpoints)
