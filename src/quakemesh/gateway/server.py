"""The gateway: one source of alerts, feeding the workers and the outputs."""

import asyncio
import contextlib
import functools
import logging
import socket
from collections.abc import Callable, Coroutine, Iterator
from typing import Any

from quakemesh.errors import InputError
from quakemesh.gateway.config import GatewayConfig
from quakemesh.gateway.feed import PublishUpdate
from quakemesh.gateway.sources import follow_mesh, follow_upstream
from quakemesh.gateway.worker import LISTEN_BACKLOG, Worker, load_tls_context
from quakemesh.gateway.worker_pool import WorkerPool
from quakemesh.node.environment import Environment

_logger = logging.getLogger(__name__)

Source = Callable[[PublishUpdate], Coroutine[Any, Any, None]]

_DEFAULT_ENVIRONMENT = Environment()


async def run_gateway(config: GatewayConfig, environment: Environment = _DEFAULT_ENVIRONMENT) -> None:
    """Serve the alerts of the configured source until cancelled."""
    if config.mesh is not None:
        source = functools.partial(follow_mesh, config.mesh, environment)
    else:
        assert config.upstream is not None
        source = functools.partial(follow_upstream, config.upstream)
    await serve_source(config, source, environment)


async def serve_source(
    config: GatewayConfig, source: Source, environment: Environment = _DEFAULT_ENVIRONMENT
) -> None:
    """Serve the updates of `source`, which has verified them, until cancelled."""

    def report_ready() -> None:
        _logger.info("serving on %s://%s:%d", "https" if config.tls else "http", config.host, config.port)
        environment.observer.on_ready()

    if config.tls is not None:
        load_tls_context(config.tls)  # Report an invalid file once, before any worker starts.
    with _bind_sockets(config) as server_sockets:
        workers = (
            Worker(config, server_sockets[0], environment.get_wall_time)
            if len(server_sockets) == 1
            else WorkerPool(config, server_sockets)
        )
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(source(workers.publish_update))
                tasks.create_task(workers.run(report_ready))
        except* InputError as errors:
            raise errors.exceptions[0] from None


@contextlib.contextmanager
def _bind_sockets(config: GatewayConfig) -> Iterator[list[socket.socket]]:
    """Bind one socket per worker. Linux spreads connections evenly over sockets that share a port."""
    family = socket.AF_INET6 if ":" in config.host else socket.AF_INET
    bind_socket = functools.partial(
        socket.create_server,
        (config.host, config.port),
        family=family,
        backlog=LISTEN_BACKLOG,
        dualstack_ipv6=config.host == "::",
    )
    worker_count = config.worker_count or 1
    with contextlib.ExitStack() as stack:
        try:
            # The exclusive bind fails if another gateway has the port. A shared one would join that gateway.
            server_sockets = [stack.enter_context(bind_socket())]
            if worker_count > 1:
                server_sockets[0].close()
                server_sockets = [
                    stack.enter_context(bind_socket(reuse_port=True)) for _ in range(worker_count)
                ]
        except OSError as error:
            raise InputError(f"cannot bind TCP {config.host}:{config.port}: {error.strerror}") from error
        yield server_sockets
