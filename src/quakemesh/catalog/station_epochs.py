"""Where each sensor stood, and when. Positions are rounded, since seismologists pass such lists on."""

import math
from itertools import groupby
from typing import NamedTuple

import sqlalchemy as sa

from quakemesh.catalog.schema import recordings, roster_deltas, station_history
from quakemesh.protocol.roster import Roster

POSITION_DIGITS = 2
"""Of a degree, which is about 1 km."""
ELEVATION_DIGITS = -1


class StationEpoch(NamedTuple):
    node_index: int
    latitude: float
    longitude: float
    elevation_m: float
    start_time: float
    """0 in a node's first epoch, since its picks can be older than the catalog."""
    end_time: float = math.inf


def select_station_epochs(connection: sa.Connection, roster: Roster) -> dict[int, list[StationEpoch]]:
    """Return the epochs by node index, of the sensors and of the revoked members that have recordings."""
    recorded_indexes = connection.scalars(sa.select(recordings.c.node_index).distinct())
    node_indexes = {*roster.sensor_indexes.tolist(), *recorded_indexes}
    history = station_history.c
    statement = (
        sa.select(history.node_index, history.latitude, history.longitude, history.elevation_m)
        .add_columns(sa.func.coalesce(roster_deltas.c.start_time, 0.0))
        .outerjoin(roster_deltas, roster_deltas.c.version == history.roster_version)
        .order_by(history.node_index, history.roster_version)
    )
    epochs: dict[int, list[StationEpoch]] = {}
    for node_index, rows in groupby(connection.execute(statement), lambda row: row.node_index):
        if node_index in node_indexes:
            node_epochs = epochs[node_index] = []
            for _, latitude, longitude, elevation_m, start_time in rows:
                position = round(latitude, POSITION_DIGITS), round(longitude, POSITION_DIGITS)
                epoch = StationEpoch(node_index, *position, round(elevation_m, ELEVATION_DIGITS), start_time)
                _append_epoch(node_epochs, epoch)
    return epochs


def _append_epoch(epochs: list[StationEpoch], epoch: StationEpoch) -> None:
    """A move that the rounding hides begins no epoch. One without a later time replaces the last epoch."""
    if not epochs:
        epochs.append(epoch._replace(start_time=0.0))
    elif epoch.start_time <= epochs[-1].start_time:
        epochs[-1] = epoch._replace(start_time=epochs[-1].start_time)
    elif epoch._replace(start_time=epochs[-1].start_time) != epochs[-1]:
        epochs[-1:] = [epochs[-1]._replace(end_time=epoch.start_time), epoch]
