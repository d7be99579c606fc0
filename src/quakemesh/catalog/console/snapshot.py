"""The node health and coverage that all of the console's visitors share."""

import asyncio
import time
from functools import lru_cache

import msgspec
import numpy as np
import sqlalchemy as sa
from aiohttp import web

from quakemesh.catalog.console.node_health import HealthSurvey, survey_health
from quakemesh.catalog.context import Catalog
from quakemesh.protocol.roster import Roster
from quakemesh.seismology.coverage import (
    DETAILED_AREA_DEGREES,
    PUBLIC_AREA_DEGREES,
    Area,
    CoverageModel,
    compute_coverage,
)

_LIFETIME_S_MIN = 1.0
_CPU_SHARE_MAX = 0.05
_PARTITION_COUNT_MAX = 10
# A smaller loss is no outage: one offline node already removes some areas at the edge of the network.
_LOST_PER_COVERED_AREA_MAX = 1 / 3


class Grid(msgspec.Struct, frozen=True):
    area_degrees: float
    areas: list[Area]


class Partition(msgspec.Struct, frozen=True):
    node_count: int
    has_quorum: bool


class Snapshot(msgspec.Struct, frozen=True):
    survey: HealthSurvey
    public_grid: Grid
    detailed_grid: Grid
    lost_area_count: int
    """The areas of `detailed_grid` that would have better coverage if every node worked and counted."""
    partitions: list[Partition]
    cpu_time_s: float
    """The cost of building it. Elapsed time would overstate that, and freeze the page, during a quake."""

    @property
    def covered_area_count(self) -> int:
        return sum(area.coverage != "none" for area in self.detailed_grid.areas)

    @property
    def has_coverage_outage(self) -> bool:
        covered_count = self.covered_area_count
        return not covered_count or self.lost_area_count > _LOST_PER_COVERED_AREA_MAX * covered_count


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
        nodes = (roster.stations, roster.sensor_indexes, survey.sensing_indexes)
        areas = compute_coverage(*nodes, DETAILED_AREA_DEGREES)
        return Snapshot(
            survey,
            Grid(PUBLIC_AREA_DEGREES, compute_coverage(*nodes, PUBLIC_AREA_DEGREES)),
            Grid(DETAILED_AREA_DEGREES, areas),
            sum(
                area.coverage != best.coverage
                for area, best in zip(areas, _compute_best_areas(roster), strict=True)
            ),
            [
                _describe_partition(survey, node_indexes)
                for node_indexes in survey.partitions[:_PARTITION_COUNT_MAX]
            ],
            time.thread_time() - start_cpu_time,
        )


SNAPSHOTS = web.AppKey("console snapshots", SnapshotCache)


@lru_cache(maxsize=1)
def _compute_best_areas(roster: Roster) -> list[Area]:
    node_indexes = roster.sensor_indexes
    return compute_coverage(roster.stations, node_indexes, node_indexes, DETAILED_AREA_DEGREES)


def _describe_partition(survey: HealthSurvey, node_indexes: list[int]) -> Partition:
    stations, working_indexes = survey.roster.stations, np.intersect1d(node_indexes, survey.sensing_indexes)
    return Partition(len(node_indexes), CoverageModel(stations, working_indexes).has_any_quorum())
