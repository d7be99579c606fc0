"""The registrar's GET /health and GET /metrics. Both are public and contain only totals."""

import asyncio
import logging
import time
from typing import NamedTuple

from aiohttp import web
from prometheus_client import CONTENT_TYPE_LATEST, CollectorRegistry, Counter, Gauge, generate_latest

from quakemesh.administration.enrollment_protocol import ENROLLMENT_PATH
from quakemesh.administration.network import Network
from quakemesh.administration.publication import is_awaiting_first_committee
from quakemesh.administration.registry import open_registry
from quakemesh.errors import InputError

_PUBLICATION_DURATION_S_MAX = 60.0
_GAUGE_DESCRIPTIONS = {
    "roster_version": "The last published roster version, or 0.",
    "members": "Members in the registry, revoked ones included.",
    "enrolled_members": "Members that have registered a key.",
    "unpublished_change_age_seconds": "The age of the oldest change that is due for publication, or 0.",
}

_logger = logging.getLogger(__name__)


class _Totals(NamedTuple):
    roster_version: int
    members: int
    enrolled_members: int
    unpublished_change_age_seconds: float


def add_monitoring(app: web.Application, network: Network) -> None:
    monitor = _Monitor(network)
    app.add_routes([web.get("/health", monitor.get_health), web.get("/metrics", monitor.get_metrics)])
    app.on_response_prepare.append(monitor.count_response)


class _Monitor:
    def __init__(self, network: Network) -> None:
        self._network = network
        self._metrics = CollectorRegistry()
        self._gauges = {
            name: Gauge(f"quakemesh_registrar_{name}", description, registry=self._metrics)
            for name, description in _GAUGE_DESCRIPTIONS.items()
        }
        self._enrollment_counter = Counter(
            "quakemesh_registrar_enrollments", "Requests by HTTP status.", ["status"], registry=self._metrics
        )

    async def count_response(self, request: web.Request, response: web.StreamResponse) -> None:
        if request.path == ENROLLMENT_PATH:
            self._enrollment_counter.labels(response.status).inc()

    async def get_health(self, _request: web.Request) -> web.Response:
        """Answer 200 only if the key and the registry are readable and no publication is overdue."""
        totals = await asyncio.to_thread(self._read_totals)
        age_s = totals.unpublished_change_age_seconds
        age_s_max = self._network.settings.registrar.publication_interval_s + _PUBLICATION_DURATION_S_MAX
        if age_s > age_s_max:
            raise web.HTTPServiceUnavailable(text=f"a change is unpublished after {age_s:.0f} s; see the log")
        return web.json_response({"status": "ok", "roster_version": totals.roster_version})

    async def get_metrics(self, _request: web.Request) -> web.Response:
        for name, value in (await asyncio.to_thread(self._read_totals))._asdict().items():
            self._gauges[name].set(value)
        body = generate_latest(self._metrics)
        return web.Response(body=body, headers={"Content-Type": CONTENT_TYPE_LATEST})

    def _read_totals(self) -> _Totals:
        try:
            self._network.read_signing_key()
            with open_registry(self._network.registry_file, "registrar", is_read_only=True) as registry:
                change_time = (
                    None if is_awaiting_first_committee(registry) else registry.get_first_change_time()
                )
                age_s = 0.0 if change_time is None else time.time() - change_time
                version = registry.get_published_version()
                return _Totals(version, registry.count_entries(), registry.get_next_index(), age_s)
        except InputError as error:
            _logger.error("health check failed", extra={"error": error})
            raise web.HTTPServiceUnavailable(text="cannot read the network's files; see the log") from error
