"""A sender's own copy of its shard, so that it can alarm after a restart without the catalog."""

import contextlib
import sqlite3
from collections.abc import Mapping
from pathlib import Path
from typing import TypeVar

import msgspec

from quakemesh.daemon_thread import run_in_daemon_thread

ValueT = TypeVar("ValueT")


class ShardFile:
    """A key-value table. Values are large, since a thread waits for the interpreter lock after each row.

    Methods raise OSError, sqlite3.Error or msgspec.DecodeError.
    """

    def __init__(self, path: Path) -> None:
        self.path = path

    async def read_value(self, key: str, value_type: type[ValueT]) -> ValueT | None:
        def read_row() -> tuple[bytes] | None:
            with contextlib.closing(self._connect()) as connection:
                row: tuple[bytes] | None = connection.execute(
                    "SELECT value FROM entries WHERE key = ?", (key,)
                ).fetchone()
                return row

        row = await run_in_daemon_thread(read_row)
        return None if row is None else msgspec.msgpack.decode(row[0], type=value_type)

    async def write_values(self, values: Mapping[str, object]) -> None:
        """Write them in one transaction."""

        def write_rows() -> None:
            with contextlib.closing(self._connect()) as connection, connection:
                connection.executemany("REPLACE INTO entries VALUES (?, ?)", rows)

        rows = [(key, msgspec.msgpack.encode(value)) for key, value in values.items()]
        await run_in_daemon_thread(write_rows)

    async def delete_file(self) -> None:
        await run_in_daemon_thread(lambda: self.path.unlink(missing_ok=True))

    def _connect(self) -> sqlite3.Connection:
        self.path.touch(mode=0o600)  # Whoever knows an endpoint can remove its subscription.
        connection = sqlite3.connect(self.path)
        connection.execute("CREATE TABLE IF NOT EXISTS entries (key TEXT PRIMARY KEY, value BLOB NOT NULL)")
        return connection
