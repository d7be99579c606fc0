"""A node's optional GET /health and GET /metrics. aiohttp would take 10 MiB of the node's memory."""

import asyncio
import contextlib
from collections.abc import Iterator
from functools import partial
from http import HTTPStatus

import msgspec
from prometheus_client import CONTENT_TYPE_LATEST, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric

from quakemesh.http.listener import serve_connections
from quakemesh.node.config import MonitoringConfig
from quakemesh.node.status import NodeStatus, StatusCollector
from quakemesh.node.status_checks import check_status
from quakemesh.protocol.health import Health

_PREFIX = "quakemesh_node_"


def serve_monitoring(
    config: MonitoringConfig, collector: StatusCollector
) -> contextlib.AbstractAsyncContextManager[None]:
    handle_request = partial(_handle_request, collector)
    return serve_connections(
        lambda: asyncio.StreamReaderProtocol(asyncio.StreamReader(), handle_request), config.host, config.port
    )


async def _handle_request(
    collector: StatusCollector, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
) -> None:
    with contextlib.closing(writer), contextlib.suppress(OSError, EOFError, asyncio.LimitOverrunError):
        request = await reader.readuntil(b"\r\n\r\n")
        status_code, content_type, body = _build_response(request, await collector.collect_status())
        head = (
            f"HTTP/1.0 {status_code} {status_code.phrase}\r\n"
            f"Content-Type: {content_type}\r\nContent-Length: {len(body)}\r\n\r\n"
        )
        if not writer.is_closing():
            writer.write(head.encode() + body)


def _build_response(request: bytes, status: NodeStatus) -> tuple[HTTPStatus, str, bytes]:
    if request.startswith(b"GET /metrics "):
        return HTTPStatus.OK, CONTENT_TYPE_LATEST, generate_latest(_StatusMetrics(status))
    if request.startswith(b"GET /health "):
        # The endpoint needs no authentication, and a node ID can name a household.
        checks = check_status(msgspec.structs.replace(status, node_id="this node"))
        has_problem = any(check.advice for check in checks)
        report = {
            "status": "problem" if has_problem else "ok",
            "shadow_mode": status.is_shadow_mode,
            "checks": [check._asdict() for check in checks],
        }
        status_code = HTTPStatus.SERVICE_UNAVAILABLE if has_problem else HTTPStatus.OK
        return status_code, "application/json", msgspec.json.encode(report)
    return HTTPStatus.NOT_FOUND, "text/plain", b"expected GET /health or GET /metrics"


class _StatusMetrics:
    def __init__(self, status: NodeStatus) -> None:
        self._status = status

    def collect(self) -> Iterator[Metric]:
        status, health = self._status, self._status.health or Health()
        for name, description, value in (
            ("roster_version", "The version of the roster in use.", health.roster_version),
            ("reachable_peers", "Peers that answered recently.", health.reachable_peer_count),
            ("clock_offset_seconds", "The peers' time minus the host's.", health.clock_offset_s),
            ("backlog_entries", "Log entries that the catalog has not acknowledged.", health.backlog_count),
            ("sample_delay_seconds", "The age of the newest sample on receipt.", status.sample_delay_s),
        ):
            if value is not None:
                yield GaugeMetricFamily(_PREFIX + name, description, value)
        yield CounterMetricFamily(_PREFIX + "picks", "Picks emitted.", status.pick_count)
        yield CounterMetricFamily(_PREFIX + "alerts", "Alert versions received.", status.alert_count)
        problems = GaugeMetricFamily(_PREFIX + "problem", "1 while a status check fails.", labels=["check"])
        for check in check_status(status):
            problems.add_metric([check.name], check.advice is not None)
        yield problems
        events = CounterMetricFamily(
            _PREFIX + "mesh_events", "Datagrams, ballots and role starts.", labels=["event", "kind"]
        )
        for counter_name, count in sorted(status.mesh_counters.items()):
            event, _, kind = counter_name.partition(".")
            events.add_metric([event, kind], count)
        yield events
