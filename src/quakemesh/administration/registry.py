"""The member registry: the SQLite database from which every roster version is built.

Unlike the roster, it also holds members that have no key yet, their enrollment codes, and the action log.
"""

import contextlib
import random
import sqlite3
import time
from collections.abc import Container, Iterable, Iterator
from pathlib import Path

import msgspec

from quakemesh.administration.join.applications import APPLICATIONS_SCHEMA, ERASURES_SCHEMA, ApplicationTable
from quakemesh.errors import InputError
from quakemesh.protocol.key_chain import VERSIONS_PER_KEY
from quakemesh.protocol.roster import Address, Member
from quakemesh.seismology.settings import DEFAULT_SETTINGS, DetectorSettings
from quakemesh.seismology.types import Station

_LOCK_TIMEOUT_S = 30.0
_SKIPPED_VERSION_COUNTS = range(1000, 2000)
"""At least a week of the registrar's publications, which after a restore only offline members may have.

The count is random, because they may also have those of an earlier restore from the same roster.
"""
_SCHEMA = """
CREATE TABLE members (
    node_id TEXT PRIMARY KEY,
    node_index INTEGER UNIQUE,
    public_key BLOB UNIQUE,
    code_id BLOB UNIQUE,
    entry TEXT NOT NULL
);
CREATE TABLE actions (time REAL NOT NULL, actor TEXT NOT NULL, description TEXT NOT NULL);
CREATE TABLE quarantined_sites (site_id TEXT PRIMARY KEY);
CREATE TABLE detector_settings (name TEXT PRIMARY KEY, value NOT NULL);
CREATE TABLE publication (roster_version INTEGER NOT NULL, current_key BLOB, first_change_time REAL);
INSERT INTO publication VALUES (0, NULL, NULL);
PRAGMA user_version = 1;
"""
_SCHEMA_UPGRADES = (
    "CREATE TABLE IF NOT EXISTS flags (name TEXT PRIMARY KEY, value INTEGER NOT NULL)",
    "CREATE TABLE IF NOT EXISTS entries_added_after_restore (entry TEXT NOT NULL)",
    APPLICATIONS_SCHEMA,
    ERASURES_SCHEMA,
)


class Invitation(msgspec.Struct, frozen=True):
    """The values derived from an enrollment code. The code itself is not stored."""

    code_id: bytes
    secret: bytes
    expiry_time: float


def build_gateway_station(node_id: str) -> Station:
    """No sensor node may have this position."""
    return Station(node_id, node_id, 0.0, 0.0, 0.0)


class Entry(msgspec.Struct, frozen=True, omit_defaults=True):
    """One member. `public_key` and `node_index` are assigned together and never change afterwards."""

    station: Station
    address: Address | None = None
    is_gateway: bool = False
    is_revoked: bool = False
    is_reachable: bool = True
    public_key: bytes | None = None
    node_index: int | None = None
    invitation: Invitation | None = None
    ipv6_address: Address | None = None

    @property
    def node_id(self) -> str:
        return self.station.node_id

    @property
    def state(self) -> str:
        if self.is_revoked:
            return "revoked"
        if self.public_key is not None:
            return "enrolled"
        return "invited" if self.invitation and time.time() < self.invitation.expiry_time else "new"

    @property
    def is_active_node(self) -> bool:
        return not (self.is_gateway or self.is_revoked)

    def is_active_node_at(self, site_ids: Container[str]) -> bool:
        return self.station.site_id in site_ids and self.is_active_node


class Action(msgspec.Struct, frozen=True):
    time: float
    actor: str
    description: str


class RestoredState(msgspec.Struct, frozen=True):
    """The latest recovered roster, and what the registry would hold without the changes since the restore."""

    roster_content: bytes
    entries: dict[str, Entry]
    quarantined_site_ids: set[str]
    detector_settings: DetectorSettings
    was_published_live: bool = False
    """The mode of the restored server's first roster, unless the organizer has selected one."""


_decode_entry = msgspec.json.Decoder(Entry).decode


class Registry:
    """One transaction on behalf of `actor`, the name written to the action log."""

    def __init__(self, connection: sqlite3.Connection, actor: str) -> None:
        self._connection = connection
        self._actor = actor
        self.applications = ApplicationTable(connection)

    def list_entries(self) -> list[Entry]:
        return self._select_entries("ORDER BY rowid")

    def list_active_stations(self) -> list[Station]:
        return [entry.station for entry in self.list_entries() if entry.is_active_node]

    def list_roster_members(self) -> list[Member]:
        """Return the members that have a key, in the order of their indexes."""
        site_ids = self.get_quarantined_sites()
        return [
            msgspec.structs.replace(
                msgspec.convert(entry, Member, from_attributes=True),
                is_quarantined=entry.is_active_node_at(site_ids),
            )
            for entry in self._select_entries("ORDER BY node_index")
            if entry.public_key is not None
        ]

    def find_by_id(self, node_id: str) -> Entry | None:
        return next(iter(self._select_entries("WHERE node_id = ?", node_id)), None)

    def find_by_key(self, public_key: bytes) -> Entry | None:
        return next(iter(self._select_entries("WHERE public_key = ?", public_key)), None)

    def find_by_code(self, code_id: bytes) -> Entry | None:
        return next(iter(self._select_entries("WHERE code_id = ?", code_id)), None)

    def count_entries(self) -> int:
        return self._select_integer("SELECT count(*) FROM members")

    def get_next_index(self) -> int:
        return self._select_integer("SELECT coalesce(max(node_index) + 1, 0) FROM members")

    def add_entry(self, entry: Entry) -> None:
        """After a restore, `entry` joins the restored state, since a lost roster may list the same member."""
        self.save_entry(entry)
        if self.get_version_min():
            self._connection.execute(
                "INSERT INTO entries_added_after_restore VALUES (?)", (msgspec.json.encode(entry).decode(),)
            )

    def save_entry(self, entry: Entry) -> None:
        code_id = entry.invitation.code_id if entry.invitation else None
        self._connection.execute(
            "INSERT INTO members VALUES (?, ?, ?, ?, ?) ON CONFLICT (node_id) DO UPDATE SET"
            " node_index = excluded.node_index, public_key = excluded.public_key,"
            " code_id = excluded.code_id, entry = excluded.entry",
            (entry.node_id, entry.node_index, entry.public_key, code_id, msgspec.json.encode(entry).decode()),
        )
        if entry.public_key is not None:
            self._record_change()

    def get_quarantined_sites(self) -> set[str]:
        return {site_id for (site_id,) in self._connection.execute("SELECT site_id FROM quarantined_sites")}

    def save_quarantined_sites(self, site_ids: Iterable[str]) -> None:
        self._connection.execute("DELETE FROM quarantined_sites")
        self._connection.executemany("INSERT INTO quarantined_sites VALUES (?)", zip(site_ids))
        self._record_change()

    def get_detector_settings(self) -> DetectorSettings:
        return DetectorSettings(**dict(self._connection.execute("SELECT name, value FROM detector_settings")))

    def save_detector_settings(self, settings: DetectorSettings) -> None:
        """Defaults are not stored, so they follow later releases."""
        rows = msgspec.structs.asdict(settings).items() - msgspec.structs.asdict(DEFAULT_SETTINGS).items()
        self._connection.execute("DELETE FROM detector_settings")
        self._connection.executemany("INSERT INTO detector_settings VALUES (?, ?)", rows)
        self._record_change()

    def is_shadow_mode(self) -> bool:
        return self._get_flag("shadow_mode")

    def save_shadow_mode(self, is_shadow_mode: bool) -> None:
        self._save_flag("shadow_mode", is_shadow_mode)
        self._record_change()

    def is_mode_selected(self) -> bool:
        """Return whether the organizer has selected a mode since the last restore, even the current one."""
        return self._get_flag("mode_selected")

    def save_mode_selected(self, is_selected: bool) -> None:
        self._save_flag("mode_selected", is_selected)

    def is_reset_pending(self) -> bool:
        """Return whether the next roster must appoint a new committee."""
        return self._get_flag("reset_pending")

    def save_reset_pending(self, is_pending: bool) -> None:
        self._save_flag("reset_pending", is_pending)

    def has_second_disk(self) -> bool:
        """Return whether the copies of the applications have ever been on another disk."""
        return self._get_flag("second_disk")

    def record_second_disk(self) -> None:
        self._save_flag("second_disk", True)

    def get_version_min(self) -> int:
        """Return the lowest roster version that may be published after the last restore, or 0."""
        return self._select_integer("SELECT coalesce(max(value), 0) FROM flags WHERE name = 'version_min'")

    def get_recovered_version(self) -> int:
        """Return the version of the latest roster that was restored or recovered, or 0."""
        return self._select_integer("SELECT coalesce(max(value), 0) FROM flags WHERE name = 'recovered'")

    def is_version_lost(self, roster_version: int) -> bool:
        """Return whether the last restore may have lacked this version. A retired key's do not count."""
        version_min, published_version = self.get_version_min(), self.get_published_version()
        return (
            version_min > 0
            and roster_version > self.get_recovered_version()
            and roster_version // VERSIONS_PER_KEY == published_version // VERSIONS_PER_KEY
            and not version_min <= roster_version <= published_version
        )

    def get_restored_state(self) -> RestoredState:
        (content,) = self._connection.execute("SELECT value FROM flags WHERE name = 'restored'").fetchone()
        state = msgspec.msgpack.decode(content, type=RestoredState)
        for (text,) in self._connection.execute("SELECT entry FROM entries_added_after_restore"):
            entry = _decode_entry(text)
            state.entries.setdefault(entry.node_id, entry)
        return state

    def save_restored_state(
        self, state: RestoredState, roster_version: int, skips_versions: bool = True
    ) -> None:
        rows = {"recovered": roster_version, "restored": msgspec.msgpack.encode(state)}
        if skips_versions:
            rows["version_min"] = roster_version + random.choice(_SKIPPED_VERSION_COUNTS)
        else:
            self._record_change()  # The next roster must exceed its version, and continue its epochs.
        self._connection.executemany("REPLACE INTO flags VALUES (?, ?)", rows.items())

    def get_published_version(self) -> int:
        """Return 0 before the first publication."""
        return self._select_integer("SELECT roster_version FROM publication")

    def has_unpublished_changes(self) -> bool:
        return self.get_first_change_time() is not None

    def get_first_change_time(self) -> float | None:
        """Return the time of the oldest unpublished change."""
        (change_time,) = self._connection.execute("SELECT first_change_time FROM publication").fetchone()
        return None if change_time is None else float(change_time)

    def get_published_key(self) -> bytes | None:
        """Return the public key that signed the last roster."""
        (current_key,) = self._connection.execute("SELECT current_key FROM publication").fetchone()
        return None if current_key is None else bytes(current_key)

    def record_publication(self, roster_version: int, current_key: bytes, has_changes: bool = False) -> None:
        """`has_changes` means that the roster may lack the unpublished changes."""
        self._connection.execute(
            "UPDATE publication SET roster_version = ?, current_key = ?,"
            " first_change_time = CASE WHEN ? THEN first_change_time END",
            (roster_version, current_key, has_changes),
        )

    def log_action(self, description: str) -> None:
        self.save_action(Action(time.time(), self._actor, description))

    def save_action(self, action: Action) -> None:
        self._connection.execute("INSERT INTO actions VALUES (?, ?, ?)", msgspec.structs.astuple(action))

    def rewrite_file(self) -> None:
        """Commit. Despite `secure_delete`, the unused part of a page can keep a row that has moved."""
        with self.release_lock():
            self._connection.executescript("PRAGMA temp_store = MEMORY; VACUUM")

    def commit_changes(self) -> None:
        """Start another transaction. Other writers can run between the two."""
        with self.release_lock():
            pass

    @contextlib.contextmanager
    def release_lock(self) -> Iterator[None]:
        """Commit, and start another transaction after the block."""
        self._connection.execute("COMMIT")
        yield
        self._connection.execute("BEGIN IMMEDIATE")

    def list_actions(self) -> list[Action]:
        return [Action(*row) for row in self._connection.execute("SELECT * FROM actions ORDER BY rowid")]

    def serialize(self) -> bytes:
        return self._connection.serialize()

    def _record_change(self) -> None:
        self._connection.execute(
            "UPDATE publication SET first_change_time = ? WHERE first_change_time IS NULL", (time.time(),)
        )

    def _select_entries(self, clause: str, *parameters: str | bytes) -> list[Entry]:
        rows = self._connection.execute(f"SELECT entry FROM members {clause}", parameters)
        return [_decode_entry(entry) for (entry,) in rows]

    def _get_flag(self, name: str) -> bool:
        rows = self._connection.execute("SELECT value FROM flags WHERE name = ?", (name,))
        return any(value for (value,) in rows)

    def _save_flag(self, name: str, value: bool) -> None:
        self._connection.execute("REPLACE INTO flags VALUES (?, ?)", (name, value))

    def _select_integer(self, query: str) -> int:
        return int(self._connection.execute(query).fetchone()[0])


def create_registry(path: Path) -> None:
    path.touch(mode=0o600, exist_ok=False)
    with contextlib.closing(sqlite3.connect(path)) as connection:
        connection.executescript(_SCHEMA)


@contextlib.contextmanager
def open_registry(path: Path, actor: str, is_read_only: bool = False) -> Iterator[Registry]:
    """Lock the registry against other writers, unless `is_read_only`. An exception rolls everything back."""
    uri = f"{path.resolve().as_uri()}?mode=rw"
    try:
        connection = sqlite3.connect(uri, timeout=_LOCK_TIMEOUT_S, isolation_level=None, uri=True)
        with contextlib.closing(connection), connection:
            if is_read_only:
                connection.executescript("PRAGMA query_only = ON; BEGIN")
            else:
                # With FULL, a power cut can restore the journal of the last commit, which rolls it back.
                connection.execute("PRAGMA synchronous = EXTRA")
                connection.execute("BEGIN IMMEDIATE")
                for statement in _SCHEMA_UPGRADES:
                    connection.execute(statement)
            yield Registry(connection, actor)
    except sqlite3.DatabaseError as error:
        raise InputError(f"{path}: {error}") from error
