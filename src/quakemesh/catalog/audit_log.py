"""The record of what each operator has read or changed."""

import time
from typing import NamedTuple

import sqlalchemy as sa

from quakemesh.catalog.schema import operator_actions

_RETENTION_S = 2 * 365 * 86_400
_ACTION_LENGTH_MAX = 500


class OperatorAction(NamedTuple):
    time: float
    operator: str
    action: str


def insert_action(connection: sa.Connection, operator: str, action: str) -> None:
    now = time.time()
    connection.execute(operator_actions.delete().where(operator_actions.c.time < now - _RETENTION_S))
    connection.execute(operator_actions.insert().values((now, operator, action[:_ACTION_LENGTH_MAX])))


def select_actions(connection: sa.Connection, start_time: float) -> list[OperatorAction]:
    column = operator_actions.c.time
    rows = connection.execute(sa.select(operator_actions).where(column >= start_time).order_by(column))
    return [OperatorAction(*row) for row in rows]
