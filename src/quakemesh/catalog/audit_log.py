"""The record of what each operator has read or changed."""

import time
from collections.abc import Sequence
from typing import NamedTuple

import sqlalchemy as sa

from quakemesh.catalog.database import insert_rows
from quakemesh.catalog.schema import operator_actions, picks

_RETENTION_S = 2 * 365 * 86_400
_ACTION_LENGTH_MAX = 500


class OperatorAction(NamedTuple):
    time: float
    operator: str
    action: str


def insert_action(connection: sa.Connection, operator: str, action: str) -> None:
    insert_actions(connection, [OperatorAction(time.time(), operator, action)])


def insert_actions(connection: sa.Connection, actions: Sequence[OperatorAction]) -> None:
    """Old entries expire only if the clock of the node with the latest pick agrees with this host's."""
    node_time_ms = connection.scalar(
        sa.select(picks.c.arrival_time_ms).order_by(picks.c.pick_id.desc()).limit(1)
    )
    now = min(time.time(), (node_time_ms or 0) / 1000)
    connection.execute(operator_actions.delete().where(operator_actions.c.time < now - _RETENTION_S))
    rows = [item._replace(action=item.action[:_ACTION_LENGTH_MAX]) for item in actions]
    insert_rows(connection, operator_actions, OperatorAction._fields, rows)


def select_actions(connection: sa.Connection, start_time: float) -> list[OperatorAction]:
    column = operator_actions.c.time
    rows = connection.execute(sa.select(operator_actions).where(column >= start_time).order_by(column))
    return [OperatorAction(*row) for row in rows]
