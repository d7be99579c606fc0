"""What the catalog keeps of every roster version: the stations that changed, and the revocations."""

import dataclasses
from collections.abc import Sequence
from itertools import groupby
from operator import itemgetter

import numpy as np
import sqlalchemy as sa
from msgspec.structs import replace

from quakemesh.catalog.database import insert_rows
from quakemesh.catalog.roster_archive import archive_roster
from quakemesh.catalog.schema import revocations, roster_versions, station_history
from quakemesh.protocol.picks import Pick
from quakemesh.protocol.roster import Roster
from quakemesh.seismology.quorum import satisfies_quorum
from quakemesh.seismology.types import StationTable

REVOKED_UPLOAD_BYTES_MAX = 16 * 1024 * 1024
"""What a revoked key can store at once: about 170,000 picks, or 20,000 certificates."""
REVOKED_UPLOAD_BYTES_PER_DAY = 1024 * 1024
"""The growth of that quota, so that no backlog is too large."""

_STATION_COLUMNS = tuple(field.name for field in dataclasses.fields(StationTable))


def record_roster(connection: sa.Connection, roster: Roster, time_ms: int) -> None:
    archive_roster(connection, roster, time_ms / 1000)
    if (connection.scalar(sa.select(sa.func.max(roster_versions.c.version))) or 0) >= roster.version:
        return
    insert_rows(connection, roster_versions, ("version",), [(roster.version,)])
    statement = sa.select(station_history).order_by(station_history.c.roster_version)
    latest_stations = {row.node_index: row[2:] for row in connection.execute(statement)}
    stations = zip(*(getattr(roster.stations, name).tolist() for name in _STATION_COLUMNS), strict=True)
    changed_rows = [
        (node_index, roster.version, *station)
        for node_index, station in enumerate(stations)
        if station != latest_stations.get(node_index)
    ]
    insert_rows(connection, station_history, station_history.c.keys(), changed_rows)
    revoked_rows = [(index, time_ms, 0) for index in filter(roster.is_revoked, range(len(roster)))]
    insert_rows(connection, revocations, revocations.c.keys(), revoked_rows)


def was_ever_quorum(connection: sa.Connection, picks: Sequence[Pick]) -> bool:
    """Return whether `picks` are a quorum in any recorded version. A partition can hold one of any age."""
    node_indexes = [pick.node_index for pick in picks]
    observations = [replace(pick.to_observation(), node_index=row) for row, pick in enumerate(picks)]
    statement = sa.select(station_history).where(station_history.c.node_index.in_(node_indexes))
    history = connection.execute(statement.order_by(station_history.c.roster_version)).all()
    stations: dict[int, Sequence[float]] = {}
    for _, rows in groupby(history, lambda row: row.roster_version):
        stations |= {row.node_index: row[2:] for row in rows}
        if len(stations) == len(picks):
            columns = zip(*(stations[node_index] for node_index in node_indexes), strict=True)
            if satisfies_quorum(StationTable(*map(np.array, columns)), observations):
                return True
    return False


def was_recent_quorum(roster: Roster, picks: Sequence[Pick]) -> bool:
    """Return whether `picks` were a quorum before one of the recent moves that `roster` lists.

    A restored catalog has not seen the versions between its backup and `roster`.
    """
    stations = {pick.node_index: roster.get_member(pick.node_index).station for pick in picks}
    observations = [replace(pick.to_observation(), node_index=row) for row, pick in enumerate(picks)]
    moves = [move for move in reversed(roster.timeline.former_stations) if move[0] in stations]
    for _, simultaneous_moves in groupby(moves, itemgetter(1)):
        stations |= {node_index: station for node_index, _, station in simultaneous_moves}
        table = StationTable.from_stations(list(stations.values()))
        if len(stations) == len(picks) and satisfies_quorum(table, observations):
            return True
    return False


def select_revocation_time(connection: sa.Connection, roster: Roster, node_index: int) -> float:
    """Return when the revocation was published, or when the catalog learned of it if `roster` has no time."""
    time_ms: int = connection.scalar(sa.select(revocations.c.time_ms).filter_by(node_index=node_index)) or 0
    return roster.revocation_times.get(node_index, time_ms / 1000)


def charge_revoked_upload(connection: sa.Connection, node_index: int, byte_count: int, time_ms: int) -> bool:
    """Return False if `byte_count` exceeds what is left of the quota at `time_ms`."""
    # The revocation may have been recorded while the clock was ahead.
    total, age_ms = revocations.c.byte_count + byte_count, sa.func.abs(time_ms - revocations.c.time_ms)
    quota = REVOKED_UPLOAD_BYTES_MAX + age_ms // 86_400_000 * REVOKED_UPLOAD_BYTES_PER_DAY
    statement = revocations.update().filter_by(node_index=node_index).where(total <= quota)
    return bool(connection.execute(statement.values(byte_count=total)).rowcount)
