"""Moves old picks from the database to compressed picks files."""

import gzip
import hashlib
import itertools
from collections.abc import Iterator, Sequence
from pathlib import Path

import sqlalchemy as sa

from quakemesh.catalog import schema
from quakemesh.catalog.database import Database, insert_rows
from quakemesh.catalog.pick_export import build_pick_columns, encode_csv_rows, encode_pick_columns
from quakemesh.catalog.pick_store import PickQuery, StoredPick, get_fingerprint, select_picks
from quakemesh.errors import report_file_errors
from quakemesh.formats.atomic_file import replace_file
from quakemesh.formats.picks_csv import PICK_COLUMNS
from quakemesh.formats.timestamps import format_time
from quakemesh.protocol.roster import Roster

_FILE_PICK_COUNT_MAX = 50_000
_DELETE_ROW_COUNT = 5000
_DAY_MS = 86_400_000


def archive_picks(
    database: Database, roster: Roster, output_directory: Path, before_time: float
) -> Iterator[tuple[Path, int]]:
    """Move the picks received before the UTC day of `before_time`, except those associated with an event.

    Yields each file with its pick count. A file is durable before its picks are deleted. Its name contains
    a hash of its content, so a run repeated after a crash rewrites it and never replaces a different one.
    """
    after = 0
    while picks := database.read(
        select_picks, PickQuery(after, limit=_FILE_PICK_COUNT_MAX, unassociated=True)
    ):
        day, day_picks = next(itertools.groupby(picks, key=lambda item: item.received_time_ms // _DAY_MS))
        picks = list(day_picks)
        after = picks[-1].pick_id
        if day >= before_time * 1000 // _DAY_MS:
            return
        path = _write_file(roster, output_directory, picks)
        database.write(_delete_picks, picks)
        yield path, len(picks)


def _write_file(roster: Roster, output_directory: Path, picks: Sequence[StoredPick]) -> Path:
    content = encode_csv_rows([(*PICK_COLUMNS, "node_index", "signature")]) + encode_pick_columns(
        *build_pick_columns(picks, roster.get_node_id),
        [item.pick.node_index for item in picks],
        [item.pick.signature.hex() for item in picks],
    )
    date = format_time(picks[0].received_time_ms / 1000).partition("T")[0]
    path = output_directory / f"picks-{date}-{hashlib.blake2b(content, digest_size=8).hexdigest()}.csv.gz"
    with report_file_errors(path):
        output_directory.mkdir(parents=True, exist_ok=True)
        replace_file(path, gzip.compress(content, compresslevel=6), 0o600)
    return path


def _delete_picks(connection: sa.Connection, picks: Sequence[StoredPick]) -> None:
    keys = sorted((item.pick.node_index, item.pick.sequence, get_fingerprint(item.pick)) for item in picks)
    insert_rows(connection, schema.archived_picks, schema.archived_picks.c.keys(), keys)
    for start in range(0, len(picks), _DELETE_ROW_COUNT):
        pick_ids = [item.pick_id for item in picks[start : start + _DELETE_ROW_COUNT]]
        connection.execute(schema.picks.delete().where(schema.picks.c.pick_id.in_(pick_ids)))
