"""Moves old picks from the database to compressed picks files."""

import contextlib
import csv
import gzip
import hashlib
import itertools
import math
import os
import secrets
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
from quakemesh.catalog.review.overdue_reports import end_first_wait, select_awaited_nodes
from quakemesh.catalog.review.reviewer import Reviewer
from quakemesh.catalog.review.windows import DEBOUNCE_S
from quakemesh.errors import report_file_errors
from quakemesh.formats.atomic_file import lock_directory, move_file, replace_file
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
    """Move the picks received before the UTC day of `before_time`, except those of an event's export.

    Yields each file with its pick count. A file is durable before its picks are deleted, and gets its final
    name only afterwards, so that no interruption loses a pick or puts it in two files.
    """
    before_day, pick_count_max = before_time * 1000 // _DAY_MS, _FILE_PICK_COUNT_MAX
    output_directory.mkdir(parents=True, exist_ok=True)
    with lock_directory(output_directory):
        yield from _resolve_pending_files(database, output_directory)
        yield from _resolve_other_directories(database)
        _complete_reviews(database, roster, int(before_day))
        after, last_pick_id = 0, database.read(select_last_pick_id)
        while after < last_pick_id:
            picks, next_after = database.read(_select_batch, after, int(before_day), pick_count_max)
            if picks:
                database.checkpoint_log()
                try:
                    name = _write_file(database, roster, output_directory, picks)
                    if not database.write(_delete_picks, picks, name):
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


def _would_take_awaited_picks(connection: sa.Connection, roster: Roster, before_day: int) -> bool:
    """Return whether the catalog still waits for first reports, and has picks from before `before_day`."""
    statement = sa.select(sa.exists().where(schema.picks.c.received_time_ms < before_day * _DAY_MS))
    return bool(select_awaited_nodes(connection, roster) and connection.scalar(statement))


def _complete_reviews(database: Database, roster: Roster, before_day: int) -> None:
    """The catalog may be stopped or behind. The picks of a window that stays queued are not archived."""
    reviewer, statement = Reviewer(database), sa.select(sa.func.max(schema.review_windows.c.changed_time))
    # A window is not settled by time in which the catalog received nothing: its certificates may be due.
    now = min(time.time(), database.read(lambda connection: connection.scalar(statement)) or math.inf)
    with contextlib.suppress(*DATABASE_ERRORS):
        if database.read(_would_take_awaited_picks, roster, before_day):
            database.write(end_first_wait, now)  # It repeats all reviews, which need their picks.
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


def _resolve_other_directories(database: Database) -> Iterator[tuple[Path, int]]:
    """Complete the interrupted runs into other directories. A locked directory has a run in progress."""
    statement = sa.select(schema.pending_archive_files.c.directory).distinct()
    for encoded_directory in database.read(lambda connection: connection.scalars(statement).all()):
        directory = Path(os.fsdecode(encoded_directory))
        with contextlib.suppress(OSError), lock_directory(directory, is_blocking=False):
            yield from _resolve_pending_files(database, directory)


def _resolve_pending_files(database: Database, output_directory: Path) -> Iterator[tuple[Path, int]]:
    """Publish each pending file for which picks were deleted, and delete the others."""
    table = schema.pending_archive_files
    for path in sorted(output_directory.glob(f"picks-*.csv.gz*{_PENDING_SUFFIX}")):
        with gzip.open(path, "rt", encoding="utf-8", newline="") as file:
            rows = list(csv.DictReader(file))
        # The write lock waits for a commit that an interrupted run may have left in flight.
        if database.write(_is_redundant_file, path.name, rows):
            path.unlink()
        else:
            final_path = path.with_name(f"{path.name.partition('.')[0]}.csv.gz")
            move_file(path, final_path)
            yield final_path, len(rows)
        with contextlib.suppress(*DATABASE_ERRORS):  # A row without a file has no effect.
            database.write(sa.Connection.execute, table.delete().filter_by(name=path.name))


def _is_redundant_file(connection: sa.Connection, name: str, rows: Sequence[dict[str, str]]) -> bool:
    """A restored database may not know `name`. The file is then kept unless it adds no pick."""
    is_committed = connection.scalar(
        sa.select(schema.pending_archive_files.c.is_committed).filter_by(name=name)
    )
    return _has_picks(connection, rows) if is_committed is None else not is_committed


def _has_picks(connection: sa.Connection, rows: Sequence[dict[str, str]]) -> bool:
    statement = sa.select(schema.picks.c.signature).filter_by(
        node_index=sa.bindparam("node_index"), sequence=sa.bindparam("sequence")
    )
    return all(
        connection.scalar(statement, {name: int(row[name]) for name in ("node_index", "sequence")})
        == bytes.fromhex(row["signature"])
        for row in rows
    )


def _write_file(
    database: Database, roster: Roster, output_directory: Path, picks: Sequence[StoredPick]
) -> str:
    """Register and write a pending file. Return its name, which no other attempt shares."""
    content = encode_csv_rows(
        [(*PICK_COLUMNS, "node_index", "signature", "measurements")]
    ) + encode_pick_columns(
        *build_pick_columns(picks, roster.get_node_id),
        [item.pick.node_index for item in picks],
        [item.pick.signature.hex() for item in picks],
        [(item.measurements or b"").hex() for item in picks],
    )
    date = format_time(picks[0].received_time_ms / 1000).partition("T")[0]
    digest = hashlib.blake2b(content, digest_size=8).hexdigest()
    name = f"picks-{date}-{digest}.csv.gz.{secrets.token_hex(8)}{_PENDING_SUFFIX}"
    row = (name, bytes(output_directory.resolve()), False)
    database.write(sa.Connection.execute, schema.pending_archive_files.insert().values(row))
    with report_file_errors(path := output_directory / name):
        replace_file(path, gzip.compress(content, compresslevel=6), 0o600)
    return name


def _delete_picks(connection: sa.Connection, picks: Sequence[StoredPick], file_name: str) -> bool:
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
    connection.execute(
        schema.pending_archive_files.update().filter_by(name=file_name).values(is_committed=True)
    )
    return True
