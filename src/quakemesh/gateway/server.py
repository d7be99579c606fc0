"""The gateway: one source of alerts, feeding the workers and the outputs."""

import asyncio
import contextlib
import logging
import socket
from collections.abc import Iterator

from quakemesh.gateway.catalog_watch import CatalogWatch
from quakemesh.gateway.conditions import Conditions
from quakemesh.gateway.config import GatewayConfig
from quakemesh.gateway.drain import drain_gateway
from quakemesh.gateway.feed import FeedState, PublishUpdate, ShadowWarning, StatusUpdate, Update
from quakemesh.gateway.history_file import create_history_store
from quakemesh.gateway.outputs.group import OutputGroup
from quakemesh.gateway.outputs.status import OutputStatus
from quakemesh.gateway.partner_watch import PartnerWatch
from quakemesh.gateway.push.vapid import VapidSigner
from quakemesh.gateway.silent_test import SilentTester
from quakemesh.gateway.sources import MeshSource, Source, UpstreamSource
from quakemesh.gateway.tls import load_tls_context
from quakemesh.gateway.worker import Worker
from quakemesh.gateway.worker_pool import StreamJob, WorkerPool
from quakemesh.http.listener import bind_socket
from quakemesh.member.environment import Environment
from quakemesh.protocol.explanations import SignedExplanation
from quakemesh.protocol.orders import SignedOrder
from quakemesh.service import open_task_group
from quakemesh.warning.state import WarningState

_logger = logging.getLogger(__name__)


_BACKLOG = 1024
"""About a second of handshakes. Pages would time out in a longer queue, which wastes their handshakes."""
_DEFAULT_ENVIRONMENT = Environment()


async def run_gateway(
    config: GatewayConfig,
    environment: Environment = _DEFAULT_ENVIRONMENT,
    must_drain: asyncio.Event | None = None,
) -> None:
    """Serve the alerts of the configured source until cancelled, or drained after `must_drain` is set."""
    if config.mesh is not None:
        await serve_source(
            config, MeshSource(config.mesh, config.catalog_url, environment), environment, must_drain
        )
    elif config.upstream is not None:
        await serve_source(config, UpstreamSource(config.upstream), environment, must_drain)


async def serve_source(
    config: GatewayConfig,
    source: Source,
    environment: Environment = _DEFAULT_ENVIRONMENT,
    must_drain: asyncio.Event | None = None,
) -> None:
    """Serve the updates of `source`, which has verified them."""
    state = FeedState(environment.get_wall_time)
    restored_updates: list[Update] = []
    is_source_ready = False

    def report_ready() -> None:
        _logger.info("serving on %s://%s:%d", "https" if config.tls else "http", config.host, config.port)
        environment.observer.on_ready()

    def publish_update(update: Update) -> None:
        nonlocal is_source_ready
        distribute_update(update)
        if isinstance(update, StatusUpdate) and state.keys is not None:
            is_source_ready = True
            while restored_updates:
                distribute_update(restored_updates.pop(0))

    def restore_update(update: Update) -> None:
        """Subscribers need the keys to verify the history."""
        if isinstance(update, WarningState | ShadowWarning):
            source.restore_warning(update.state if isinstance(update, ShadowWarning) else update)
        if is_source_ready:
            distribute_update(update)
        else:
            restored_updates.append(update)

    def distribute_update(update: Update) -> None:
        if (merged := state.merge_update(update)) is None:
            return
        workers.publish_update(merged)
        state.apply_update(merged)
        # As a callback, so that the workers' pipes are written first.
        asyncio.get_running_loop().call_soon(output_group.publish_update, merged)
        if isinstance(merged, WarningState):
            partner_watch.expect_echoes(merged)
        if store is not None and isinstance(merged, WarningState | ShadowWarning | SignedExplanation):
            store.mark_changed()

    def submit_order(order: SignedOrder | SignedExplanation | OutputStatus) -> None:
        if isinstance(order, SignedExplanation | OutputStatus):
            publish_update(order)
        else:
            source.submit_order(order)

    _validate_key_files(config)
    partner_watch = PartnerWatch(config.page.list_partner_urls(), publish_update, lambda: state.can_warn)
    output_group = OutputGroup(config, state, source.history_file, publish_update)
    store = create_history_store(source.history_file, state, restore_update) if source.history_file else None
    with _bind_sockets(config) as server_sockets:
        workers: Worker | WorkerPool
        if len(server_sockets) == 1:
            workers = Worker(config, server_sockets[0], submit_order, environment.get_wall_time)
        else:
            jobs = [StreamJob(config, server_socket.fileno()) for server_socket in server_sockets]
            workers = WorkerPool(jobs, submit_order)
        async with open_task_group() as tasks:
            services = []
            if store is not None:
                services.append(tasks.create_task(store.run()))
                await store.wait_until_loaded()
            coroutines = [
                source.run(publish_update),
                workers.run(report_ready),
                output_group.run(),
                partner_watch.run(),
            ]
            if isinstance(source, MeshSource):
                coroutines.append(_run_monitoring(config, source, publish_update))
            services += map(tasks.create_task, coroutines)
            await (must_drain or asyncio.Event()).wait()
            await drain_gateway(workers.stream_count / len(server_sockets), state, publish_update)
            for service in services:
                service.cancel()


async def _run_monitoring(config: GatewayConfig, source: MeshSource, publish: PublishUpdate) -> None:
    conditions = Conditions(source.conditions_file, publish)
    tester = SilentTester(config, source, publish, conditions)
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(conditions.run())
        tasks.create_task(tester.run())
        if config.catalog_url is not None:
            watch = CatalogWatch(config.catalog_url, source, conditions)
            tasks.create_task(watch.run(config.silent_test.interval_s, lambda: tester.state))


def _validate_key_files(config: GatewayConfig) -> None:
    """Report an invalid file once, before any child process fails on it."""
    if config.tls is not None:
        load_tls_context(config.tls)
    if config.push is not None:
        VapidSigner(config.push)


@contextlib.contextmanager
def _bind_sockets(config: GatewayConfig) -> Iterator[list[socket.socket]]:
    """Bind one socket per worker. Linux spreads connections evenly over sockets that share a port."""
    worker_count = config.worker_count or 1
    with contextlib.ExitStack() as stack:
        # The exclusive bind fails if another gateway has the port. A shared one would join that gateway.
        server_sockets = [stack.enter_context(bind_socket(config.host, config.port))]
        if worker_count > 1:
            server_sockets[0].close()
            server_sockets = [
                stack.enter_context(bind_socket(config.host, config.port, reuse_port=True))
                for _ in range(worker_count)
            ]
        for server_socket in server_sockets:
            server_socket.listen(_BACKLOG)
        yield server_sockets
