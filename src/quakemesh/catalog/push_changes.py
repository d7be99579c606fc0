"""The latest changes of the push subscriptions, so that a sender need not download them all again.

A cursor is a change's sequence number and token. A restored database reuses numbers, but no tokens. A token
has the time, a lineage that a log keeps from its first change, and a random part. Release 0.3 has no parts.
That of a copy which a sender has returned ends with the time of that sender's cursor.
"""

import secrets
import time
from collections.abc import Collection, Sequence
from typing import NamedTuple

import sqlalchemy as sa

from quakemesh.catalog.database import insert_rows
from quakemesh.catalog.schema import push_changes, push_subscriptions

CHANGE_COUNT_MAX = 100_000
PAGE_SIZE = 1000

_INITIAL_CURSOR = "0-0"
_LAST_CHANGE = sa.select(push_changes).order_by(push_changes.c.sequence.desc()).limit(1)
_FIRST_CHANGE = sa.select(push_changes).order_by(push_changes.c.sequence).limit(1)
_TIME_LENGTH, _LINEAGE_LENGTH, _TOKEN_LENGTH = 12, 8, 28


class _Token(NamedTuple):
    time_ms: int = 0
    lineage: str = ""
    data_time_ms: int = 0
    """When the change's data was last known to be current."""


def _parse_token(token: str) -> _Token:
    if len(token) < _TOKEN_LENGTH:
        return _Token()
    time_text, lineage = token[:_TIME_LENGTH], token[_TIME_LENGTH : _TIME_LENGTH + _LINEAGE_LENGTH]
    return _Token(int(time_text, 16), lineage, int(token[_TOKEN_LENGTH:] or time_text, 16))


def _get_cursor_time_ms(cursor: str) -> int:
    return _parse_token(cursor.partition("-")[2]).time_ms


def record_changes(
    connection: sa.Connection, subscription_ids: Sequence[str], copy_cursor: str | None = None
) -> None:
    """Write transactions are serialized, so the numbers increase in the order of the commits.

    With `copy_cursor`, the data is a sender's copy, which that of a later cursor may replace.
    """
    suffix = "" if copy_cursor is None else f"{_get_cursor_time_ms(copy_cursor):0{_TIME_LENGTH}x}"
    last = connection.execute(_LAST_CHANGE).first()
    sequence, previous = (0, _Token()) if last is None else (last.sequence, _parse_token(last.token))
    time_ms = max(round(1000 * time.time()), previous.time_ms)
    prefix = f"{time_ms:0{_TIME_LENGTH}x}{previous.lineage or secrets.token_hex(_LINEAGE_LENGTH // 2)}"
    rows = [
        (number, prefix + secrets.token_hex((_TOKEN_LENGTH - len(prefix)) // 2) + suffix, subscription_id)
        for number, subscription_id in enumerate(subscription_ids, sequence + 1)
    ]
    insert_rows(connection, push_changes, ("sequence", "token", "subscription_id"), rows)
    end = sequence + len(rows) - CHANGE_COUNT_MAX
    connection.execute(push_changes.delete().where(push_changes.c.sequence <= end))


def is_lost(connection: sa.Connection, cursor: str) -> bool:
    """Return whether a cursor that the log lacks is from a lost history, and not merely too old."""
    sequence, _, token = cursor.partition("-")
    first, last = (connection.execute(item).first() for item in (_FIRST_CHANGE, _LAST_CHANGE))
    if first is None or last is None or first.sequence <= int(sequence):
        return True
    return _parse_token(token).lineage not in ("", _parse_token(last.token).lineage)


def list_later_ids(connection: sa.Connection, cursor: str, subscription_ids: Sequence[str]) -> set[str]:
    """Return those that have changed here after the time of `cursor`, or may have, if the log is short."""
    time_ms, first = _get_cursor_time_ms(cursor), connection.execute(_FIRST_CHANGE).first()
    statement = sa.select(push_changes).where(push_changes.c.subscription_id.in_(subscription_ids))
    rows = connection.execute(statement)
    later_ids = {row.subscription_id for row in rows if _parse_token(row.token).data_time_ms > time_ms}
    if first is not None and first.sequence > 1 and _parse_token(first.token).time_ms > time_ms:
        column = push_subscriptions.c.id
        later_ids.update(connection.execute(sa.select(column).where(column.in_(subscription_ids))).scalars())
    return later_ids


def list_later_prefixes(connection: sa.Connection, cursor: str, prefixes: Collection[str]) -> set[str]:
    """Return those of the ID prefixes, of one length, for which a later copy than `cursor` was returned."""
    prefix = sa.func.substr(push_changes.c.subscription_id, 1, max(map(len, prefixes), default=0))
    is_copy = sa.func.length(push_changes.c.token) > _TOKEN_LENGTH
    rows = connection.execute(sa.select(prefix, push_changes.c.token).where(is_copy, prefix.in_(prefixes)))
    return {key for key, token in rows if _parse_token(token).data_time_ms > _get_cursor_time_ms(cursor)}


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
