"""Moves old picks from the database to compressed picks files."""

import contextlib
import csv
import gzip
import hashlib
import itertools
import math
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

import sqlalchemy as sa

from quakemesh.catalog import schema
from quakemesh.catalog.database import DATABASE_ERRORS, Database, insert_rows, is_disk_full
from quakemesh.catalog.pick_export import build_pick_columns, encode_csv_rows, encode_pick_columns
from quakemesh.catalog.pick_store import (
    PickQuery,
    StoredPick,
    build_unassociated_condition,
    get_fingerprint,
    select_last_pick_id,
    select_picks,
)
from quakemesh.catalog.review.reviewer import Reviewer
from quakemesh.catalog.review.windows import DEBOUNCE_S
from quakemesh.errors import report_file_errors
from quakemesh.formats.atomic_file import lock_directory, replace_file
from quakemesh.formats.picks_csv import PICK_COLUMNS
from quakemesh.formats.timestamps import format_time
from quakemesh.protocol.roster import Roster

_FILE_PICK_COUNT_MAX = 50_000
_SEARCH_ROW_COUNT = 500_000
_DAY_MS = 86_400_000
_PENDING_SUFFIX = ".pending"


def archive_picks(
    database: Database, roster: Roster, output_directory: Path, before_time: float
) -> Iterator[tuple[Path, int]]:
    """Move the picks received before the UTC day of `before_time`, except those associated with an event.

    Yields each file with its pick count. A file is durable before its picks are deleted, and gets its final
    name only afterwards, so that no interruption loses a pick or puts it in two files.
    """
    before_day, pick_count_max = before_time * 1000 // _DAY_MS, _FILE_PICK_COUNT_MAX
    output_directory.mkdir(parents=True, exist_ok=True)
    with lock_directory(output_directory):
        yield from _resolve_pending_files(database, output_directory)
        _complete_reviews(database, roster)
        after, last_pick_id = 0, database.read(select_last_pick_id)
        while after < last_pick_id:
            picks, next_after = database.read(_select_batch, after, int(before_day), pick_count_max)
            if picks:
                database.checkpoint_log()
                _write_file(roster, output_directory, picks)
                try:
                    if not database.write(_delete_picks, picks):
                        next_after = after
                except sa.exc.OperationalError as error:
                    if not is_disk_full(error) or len(picks) == 1:
                        raise
                    # The write-ahead log needs space for every page that one transaction changes.
                    next_after, pick_count_max = after, len(picks) // 2
                yield from _resolve_pending_files(database, output_directory)
            after = next_after


def select_archived_period(connection: sa.Connection) -> tuple[float, float] | None:
    """Return when the first archived pick was received, and the end of the last archived day."""
    column = schema.archived_batches.c.received_time_ms
    first_time_ms, last_time_ms = connection.execute(
        sa.select(sa.func.min(column), sa.func.max(column))
    ).one()
    return (
        None
        if first_time_ms is None
        else (first_time_ms / 1000, (last_time_ms // _DAY_MS + 1) * _DAY_MS / 1000)
    )


def _complete_reviews(database: Database, roster: Roster) -> None:
    """The catalog may be stopped or behind. The picks of a window that stays queued are not archived."""
    reviewer, statement = Reviewer(database), sa.select(sa.func.max(schema.review_windows.c.changed_time))
    # A window is not settled by time in which the catalog received nothing: its certificates may be due.
    now = min(time.time(), database.read(lambda connection: connection.scalar(statement)) or math.inf)
    with contextlib.suppress(*DATABASE_ERRORS):
        while reviewer.review_due_windows(roster, now + 2 * DEBOUNCE_S):
            pass


def _select_batch(
    connection: sa.Connection, after: int, before_day: int, pick_count_max: int
) -> tuple[list[StoredPick], int]:
    """Return old picks of one day, if the next range of `pick_id` has any, and the next value of `after`.

    After a clock error, `received_time_ms` does not increase with `pick_id`, so every range is searched.
    """
    columns, range_end = schema.picks.c, after + _SEARCH_ROW_COUNT
    first_pick_id = connection.scalar(
        sa.select(sa.func.min(columns.pick_id)).where(
            columns.pick_id.between(after + 1, range_end), columns.received_time_ms < before_day * _DAY_MS
        )
    )
    if first_pick_id is None:
        return [], range_end
    picks = select_picks(connection, PickQuery(first_pick_id - 1, limit=pick_count_max, unassociated=True))
    for day, day_picks in itertools.groupby(picks, key=lambda item: item.received_time_ms // _DAY_MS):
        if day < before_day:
            batch = list(day_picks)
            return batch, batch[-1].pick_id
    return [], picks[-1].pick_id if picks else range_end


def _resolve_pending_files(database: Database, output_directory: Path) -> Iterator[tuple[Path, int]]:
    """Delete each pending file whose picks are all still in the database, and publish the others."""
    for path in sorted(output_directory.glob(f"picks-*.csv.gz{_PENDING_SUFFIX}")):
        with gzip.open(path, "rt", encoding="utf-8", newline="") as file:
            rows = list(csv.DictReader(file))
        database.write(lambda _: None)  # Waits for a commit that an interrupted run may have left in flight.
        if database.read(_has_picks, rows):
            path.unlink()
        else:
            yield path.replace(path.with_suffix("")), len(rows)


def _has_picks(connection: sa.Connection, rows: Sequence[dict[str, str]]) -> bool:
    statement = sa.select(schema.picks.c.signature).filter_by(
        node_index=sa.bindparam("node_index"), sequence=sa.bindparam("sequence")
    )
    return all(
        connection.scalar(statement, {name: int(row[name]) for name in ("node_index", "sequence")})
        == bytes.fromhex(row["signature"])
        for row in rows
    )


def _write_file(roster: Roster, output_directory: Path, picks: Sequence[StoredPick]) -> None:
    content = encode_csv_rows([(*PICK_COLUMNS, "node_index", "signature")]) + encode_pick_columns(
        *build_pick_columns(picks, roster.get_node_id),
        [item.pick.node_index for item in picks],
        [item.pick.signature.hex() for item in picks],
    )
    date = format_time(picks[0].received_time_ms / 1000).partition("T")[0]
    path = output_directory / f"picks-{date}-{hashlib.blake2b(content, digest_size=8).hexdigest()}.csv.gz"
    with report_file_errors(path):
        replace_file(
            path.with_name(path.name + _PENDING_SUFFIX), gzip.compress(content, compresslevel=6), 0o600
        )


def _delete_picks(connection: sa.Connection, picks: Sequence[StoredPick]) -> bool:
    """Delete all of `picks`, or return False if the review or another run has taken any of them."""
    columns = schema.picks.c
    is_selected = (
        columns.pick_id.between(picks[0].pick_id, picks[-1].pick_id) & build_unassociated_condition()
    )
    if set(connection.scalars(sa.select(columns.pick_id).where(is_selected))) != {
        item.pick_id for item in picks
    }:
        return False
    # The deletion comes first, so that the keys can take the pages that it frees.
    connection.execute(schema.picks.delete().where(is_selected))
    keys = sorted((item.pick.node_index, item.pick.sequence, get_fingerprint(item.pick)) for item in picks)
    insert_rows(connection, schema.archived_picks, schema.archived_picks.c.keys(), keys)
    insert_rows(connection, schema.archived_batches, ("received_time_ms",), [(picks[0].received_time_ms,)])
    return True
