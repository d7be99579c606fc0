"""The latest changes of the push subscriptions, so that a sender need not download them all again.

A cursor is a change's sequence number and random token. A restored database reuses numbers, but no tokens.
"""

import secrets

import sqlalchemy as sa

from quakemesh.catalog.schema import push_changes, push_subscriptions

CHANGE_COUNT_MAX = 100_000
PAGE_SIZE = 1000

_INITIAL_CURSOR = "0-0"
_LAST_CHANGE = sa.select(push_changes).order_by(push_changes.c.sequence.desc()).limit(1)


def record_change(connection: sa.Connection, subscription_id: str) -> None:
    """Write transactions are serialized, so the numbers increase in the order of the commits."""
    sequence = (connection.execute(_LAST_CHANGE).scalar() or 0) + 1
    row = {"sequence": sequence, "token": secrets.token_hex(8), "subscription_id": subscription_id}
    connection.execute(push_changes.insert().values(row))
    connection.execute(push_changes.delete().where(push_changes.c.sequence <= sequence - CHANGE_COUNT_MAX))


def read_cursor(connection: sa.Connection) -> str:
    row = connection.execute(_LAST_CHANGE).first()
    return _INITIAL_CURSOR if row is None else f"{row.sequence}-{row.token}"


def read_changes(connection: sa.Connection, cursor: str) -> tuple[str, list[tuple[str, str | None]]] | None:
    """Return the next cursor, and IDs with their present data, or None if the log lacks `cursor`."""
    sequence = int(cursor.partition("-")[0])
    statement = (
        sa.select(push_changes, push_subscriptions.c.data)
        .outerjoin(push_subscriptions, push_subscriptions.c.id == push_changes.c.subscription_id)
        .where(push_changes.c.sequence >= sequence)
        .order_by(push_changes.c.sequence)
        .limit(PAGE_SIZE + 1)
    )
    rows = connection.execute(statement).all()
    cursors = [f"{row.sequence}-{row.token}" for row in rows]
    if cursor == _INITIAL_CURSOR and (not rows or rows[0].sequence == 1):
        return [cursor, *cursors][-1], [(row.subscription_id, row.data) for row in rows]
    if cursors[:1] != [cursor]:
        return None
    return cursors[-1], [(row.subscription_id, row.data) for row in rows[1:]]
