"""Stores the clusters of picks that the review's detector refused, for the console."""

from collections.abc import Sequence

import msgspec
import sqlalchemy as sa

from quakemesh.catalog.database import insert_rows
from quakemesh.catalog.review.windows import Window
from quakemesh.catalog.schema import events, rejected_clusters
from quakemesh.replay.rejections import VERDICT_EXPLANATIONS
from quakemesh.seismology.detector import Rejection

_RETENTION_S = 7 * 86_400
_EVENT_DURATION_S = 60.0
_ORIGIN_ERROR_S = 2.0
# The picks of a quake reach the catalog over several seconds, and a part of them can look like noise.
_UPLOAD_DELAY_S = 8.0


class RejectedCluster(msgspec.Struct, frozen=True):
    time: float
    latitude: float
    longitude: float
    radius_km: float
    site_count: int
    reason: str


def replace_rejected_clusters(
    connection: sa.Connection, window: Window, rejections: Sequence[Rejection], now: float
) -> None:
    column = rejected_clusters.c.time
    is_in_window = (column >= window.start_time) & (column < window.end_time)
    connection.execute(rejected_clusters.delete().where(is_in_window | (column < now - _RETENTION_S)))
    rows = [
        (
            item.time,
            item.latitude,
            item.longitude,
            item.radius_km,
            item.site_count,
            VERDICT_EXPLANATIONS[item.verdict],
        )
        for item in rejections
        if window.start_time <= item.time < min(window.end_time, now - _UPLOAD_DELAY_S)
    ]
    insert_rows(connection, rejected_clusters, rejected_clusters.c.keys(), rows)


def select_rejected_clusters(connection: sa.Connection, limit: int) -> list[RejectedCluster]:
    """Return the newest clusters. The mesh can confirm what the review refused, so events are left out."""
    column = rejected_clusters.c.time
    has_event = sa.exists().where(
        events.c.origin_time.between(column - _EVENT_DURATION_S, column + _ORIGIN_ERROR_S), ~events.c.drill
    )
    statement = sa.select(rejected_clusters).where(~has_event).order_by(column.desc()).limit(limit)
    return [RejectedCluster(*row) for row in connection.execute(statement)]
