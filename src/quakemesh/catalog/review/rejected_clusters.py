"""Stores the clusters of picks that the review's detector refused, for the console."""

from collections.abc import Sequence
from itertools import islice

import msgspec
import sqlalchemy as sa

from quakemesh.catalog.database import insert_rows
from quakemesh.catalog.event_store import EventQuery, select_events
from quakemesh.catalog.review.windows import Window
from quakemesh.catalog.schema import rejected_clusters
from quakemesh.replay.rejections import SHAKING_DELAY_S_MAX, VERDICT_EXPLANATIONS, is_quake_shaking
from quakemesh.seismology.detector import Rejection
from quakemesh.seismology.ground_motion import predict_shaking
from quakemesh.seismology.tracking.separation import compute_rupture_s

_RETENTION_S = 7 * 86_400
_ORIGIN_ERROR_S = 2.0
# The picks of a quake reach the catalog over several seconds, and a part of them can look like noise.
_UPLOAD_DELAY_S = 8.0
_CODA_S_MIN = 10.0
_CODA_PER_RUPTURE_DURATION = 4.0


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
    with connection.execute(sa.select(rejected_clusters).order_by(rejected_clusters.c.time.desc())) as rows:
        clusters = (_compare_with_events(connection, RejectedCluster(*row)) for row in rows)
        return list(islice(filter(None, clusters), limit))


def _compare_with_events(connection: sa.Connection, cluster: RejectedCluster) -> RejectedCluster | None:
    """Return None for an event's P or S wave. Its coda resembles noise, and so is only noted."""
    origin_times = (cluster.time - SHAKING_DELAY_S_MAX, cluster.time + _ORIGIN_ERROR_S)
    position, reason = (cluster.latitude, cluster.longitude), cluster.reason
    for event in select_events(connection, EventQuery({"origin_time": origin_times}, include_drills=False)):
        if is_quake_shaking(event.solution, cluster.time, *position, cluster.radius_km):
            return None
        delay_s = cluster.time - predict_shaking(event.solution, *position).s_arrival_time
        coda_s = _CODA_S_MIN + _CODA_PER_RUPTURE_DURATION * compute_rupture_s(event.solution.magnitude)
        if 0 < delay_s < coda_s and event.alert.status != "cancelled":
            reason = f"This may be the coda of event {event.event_id}. {cluster.reason}"
    return msgspec.structs.replace(cluster, reason=reason)
