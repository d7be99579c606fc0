"""The node health and coverage that all of the console's visitors share."""

import asyncio
import time

import msgspec
import sqlalchemy as sa

from quakemesh.catalog.console.node_health import HealthSurvey, survey_health
from quakemesh.catalog.context import Catalog
from quakemesh.seismology.coverage import DETAILED_AREA_DEGREES, PUBLIC_AREA_DEGREES, Area, compute_coverage

_LIFETIME_S_MIN = 1.0
_CPU_SHARE_MAX = 0.05


class Grid(msgspec.Struct, frozen=True):
    area_degrees: float
    areas: list[Area]


class Snapshot(msgspec.Struct, frozen=True):
    survey: HealthSurvey
    public_grid: Grid
    detailed_grid: Grid
    cpu_time_s: float
    """The cost of building it. Elapsed time would overstate that, and freeze the page, during a quake."""


class SnapshotCache:
    """Rebuilds the snapshot on demand, within a fixed share of one core however many visitors ask."""

    def __init__(self, catalog: Catalog) -> None:
        self._catalog = catalog
        self._lock = asyncio.Lock()
        self._snapshot: Snapshot | None = None
        self._expiry_time = 0.0

    async def get_snapshot(self) -> Snapshot:
        async with self._lock:
            if (
                self._snapshot is None
                or self._snapshot.survey.roster is not self._catalog.roster
                or time.monotonic() >= self._expiry_time
            ):
                self._snapshot = await self._catalog.read(self._build_snapshot)
                lifetime_s = max(_LIFETIME_S_MIN, self._snapshot.cpu_time_s / _CPU_SHARE_MAX)
                self._expiry_time = time.monotonic() + lifetime_s
            return self._snapshot

    def _build_snapshot(self, connection: sa.Connection) -> Snapshot:
        roster, start_cpu_time = self._catalog.roster, time.thread_time()
        survey = survey_health(connection, roster, time.time(), self._catalog.config.offline_timeout_s)
        nodes = (roster.stations, roster.sensor_indexes, survey.working_indexes)
        return Snapshot(
            survey,
            Grid(PUBLIC_AREA_DEGREES, compute_coverage(*nodes, PUBLIC_AREA_DEGREES)),
            Grid(DETAILED_AREA_DEGREES, compute_coverage(*nodes, DETAILED_AREA_DEGREES)),
            time.thread_time() - start_cpu_time,
        )
