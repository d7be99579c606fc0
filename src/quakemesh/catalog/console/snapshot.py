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


class SnapshotCache:
    """Rebuilds the snapshot on demand, rarely enough that no number of visitors slows the ingest."""

    def __init__(self, catalog: Catalog) -> None:
        self._catalog = catalog
        self._lock = asyncio.Lock()
        self._snapshot: Snapshot | None = None
        self._expiry_time = 0.0

    async def get_snapshot(self) -> Snapshot:
        async with self._lock:
            start_time = time.monotonic()
            if (
                self._snapshot is None
                or self._snapshot.survey.roster is not self._catalog.roster
                or start_time >= self._expiry_time
            ):
                self._snapshot = await self._catalog.read(self._build_snapshot)
                duration_s = time.monotonic() - start_time
                self._expiry_time = start_time + max(_LIFETIME_S_MIN, duration_s / _CPU_SHARE_MAX)
            return self._snapshot

    def _build_snapshot(self, connection: sa.Connection) -> Snapshot:
        roster = self._catalog.roster
        survey = survey_health(connection, roster, time.time(), self._catalog.config.offline_timeout_s)
        nodes = (roster.stations, roster.sensor_indexes, survey.working_indexes)
        return Snapshot(
            survey,
            Grid(PUBLIC_AREA_DEGREES, compute_coverage(*nodes, PUBLIC_AREA_DEGREES)),
            Grid(DETAILED_AREA_DEGREES, compute_coverage(*nodes, DETAILED_AREA_DEGREES)),
        )
