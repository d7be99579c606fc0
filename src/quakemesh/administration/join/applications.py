"""What the join page submits, and its table in the registry.

An application is approved exactly if a member has its `node_id`. A restore that recovers the member from a
roster therefore also recovers the approval.
"""

import re
import secrets
import sqlite3
import time
import unicodedata
from collections.abc import Iterable
from typing import Annotated, Literal

import msgspec

from quakemesh.administration.join.config import Latitude, Longitude
from quakemesh.formats.csv_table import normalize_text
from quakemesh.formats.stations_csv import ELEVATION_M_MAX, ELEVATION_M_MIN
from quakemesh.seismology.geometry import compute_distance_km

PENDING_COUNT_MAX = 10_000
REJECTED_COUNT_MAX = 10_000
SITE_RADIUS_KM = 0.03
"""Nodes this close share a site, so that the hosts of one building cannot form a quorum."""
APPLICATIONS_SCHEMA = """
CREATE TABLE IF NOT EXISTS applications (
    node_id TEXT PRIMARY KEY,
    digest BLOB NOT NULL UNIQUE,
    received_time REAL NOT NULL,
    rejected_time REAL,
    submission TEXT NOT NULL
)"""
ERASURES_SCHEMA = "CREATE TABLE IF NOT EXISTS erased_applications (node_id TEXT PRIMARY KEY)"

_TEXT_LENGTHS_MAX = {"name": 100, "contact": 254, "note": 500}
"""As submitted. Sanitizing can lengthen a text."""
_CONTACT_PATTERN = re.compile(r"[^\s@]@[^\s@.]+\.[^\s@.]|\d([ ()./-]*\d){4}")
_ID_BYTES = 5
_JOINERS = "\N{ZERO WIDTH NON-JOINER}\N{ZERO WIDTH JOINER}"
_STATE_EXPRESSION = """CASE WHEN node_id IN (SELECT node_id FROM members) THEN 'approved'
    WHEN rejected_time IS NULL THEN 'pending' ELSE 'rejected' END"""
# A former host who applies again needs a new ID.
_CANDIDATE_CONDITION = """json_extract(submission, '$.contact') = ? AND NOT EXISTS (SELECT 1 FROM members
    WHERE members.node_id = applications.node_id AND json_extract(entry, '$.is_revoked'))"""

State = Literal["pending", "approved", "rejected"]


class Submission(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    name: str
    contact: str
    latitude: Latitude
    longitude: Longitude
    elevation_m: Annotated[float, msgspec.Meta(ge=ELEVATION_M_MIN, le=ELEVATION_M_MAX)] | None = None
    note: str = ""


class Application(msgspec.Struct, frozen=True):
    node_id: str
    state: State
    received_time: float
    submission: Submission


class ApplicationLimitError(Exception):
    """`PENDING_COUNT_MAX` applications are pending."""


def decode_submission(body: bytes) -> Submission:
    """Return a submission whose texts are single printable lines, or raise ValueError."""
    try:
        submission = msgspec.json.decode(body, type=Submission)
    except msgspec.DecodeError as error:
        raise ValueError(str(error)) from error
    for name, length_max in _TEXT_LENGTHS_MAX.items():
        if (length := len(getattr(submission, name))) > length_max:
            raise ValueError(f"{name} has {length} characters; expected a length <= {length_max}")
    submission = sanitize_submission(submission)
    if not _CONTACT_PATTERN.search(submission.contact):
        raise ValueError("contact has neither an e-mail address nor a phone number")
    return submission


def sanitize_submission(submission: Submission) -> Submission:
    texts = {name: _sanitize_text(getattr(submission, name)) for name in _TEXT_LENGTHS_MAX}
    for name in ("name", "contact"):
        if not texts[name]:
            raise ValueError(f"{name} is empty")
    return msgspec.structs.replace(submission, **texts)


def _sanitize_text(text: str) -> str:
    """Remove terminal escapes and direction overrides. Persian and Indic spellings need the joiners."""
    characters = (
        character
        for character in normalize_text(text)
        if unicodedata.category(character) not in ("Cc", "Cf") or character in _JOINERS
    )
    # A spreadsheet that splits rows at semicolons would evaluate the second cell of "a;=1+1".
    return normalize_text(re.sub(r';(?=[=+\-@"])', "; ", "".join(characters)))


def _is_repeat(submission: Submission, earlier: Submission) -> bool:
    """Two taps on one building never give the same coordinates."""
    position = {"latitude": earlier.latitude, "longitude": earlier.longitude}
    distance_km = compute_distance_km(submission.latitude, submission.longitude, *position.values())
    return bool(distance_km <= SITE_RADIUS_KM) and msgspec.structs.replace(submission, **position) == earlier


class ApplicationTable:
    def __init__(self, connection: sqlite3.Connection) -> None:
        self._connection = connection
        # For every write: updates and page splits also leave copies of a contact that is erased later.
        connection.execute("PRAGMA secure_delete = ON")

    def add_submission(self, submission: Submission) -> str:
        """Return its `node_id`. A repeated submission gets the same one, and undoes a rejection."""
        candidates = self._select_applications(_CANDIDATE_CONDITION, submission.contact)
        known = next((item for item in candidates if _is_repeat(submission, item.submission)), None)
        if known and known.state != "rejected":
            return known.node_id
        query = f"SELECT count(*) FROM applications WHERE {_STATE_EXPRESSION} = 'pending'"
        if self._connection.execute(query).fetchone()[0] >= PENDING_COUNT_MAX:
            raise ApplicationLimitError
        if known:
            statement = "UPDATE applications SET rejected_time = NULL WHERE node_id = ?"
            self._connection.execute(statement, (known.node_id,))
            return known.node_id
        # Random, because a counter would repeat after a restore, and a digest would let members test guesses.
        while self.find_by_id(node_id := f"host-{secrets.token_hex(_ID_BYTES)}"):
            pass
        self.insert_application(Application(node_id, "pending", time.time(), submission))
        return node_id

    def insert_application(self, application: Application) -> None:
        """Do nothing if its ID is stored. The column `digest` only has to be unique."""
        digest, content = application.node_id.encode(), msgspec.json.encode(application.submission)
        self._connection.execute(
            "INSERT OR IGNORE INTO applications VALUES (?, ?, ?, NULL, ?)",
            (application.node_id, digest, application.received_time, content.decode()),
        )

    def find_by_id(self, node_id: str) -> Application | None:
        return next(iter(self._select_applications("node_id = ?", node_id)), None)

    def list_applications(self, state: State) -> list[Application]:
        return self._select_applications("state = ? ORDER BY received_time, rowid", state)

    def save_rejections(self, node_ids: Iterable[str]) -> list[str]:
        """Only the latest `REJECTED_COUNT_MAX` rejected applications are kept. Return the others' IDs."""
        rows = [(time.time(), node_id) for node_id in node_ids]
        self._connection.executemany("UPDATE applications SET rejected_time = ? WHERE node_id = ?", rows)
        excess_rows = self._connection.execute(
            "SELECT node_id FROM applications"
            f" WHERE {_STATE_EXPRESSION} = 'rejected' ORDER BY rejected_time DESC LIMIT -1 OFFSET ?",
            (REJECTED_COUNT_MAX,),
        )
        self.delete_applications(deleted_ids := [node_id for (node_id,) in excess_rows])
        return deleted_ids

    def delete_applications(self, node_ids: Iterable[str]) -> None:
        self._connection.executemany("DELETE FROM applications WHERE node_id = ?", zip(node_ids))

    def erase_applications(self, node_ids: set[str]) -> None:
        """Keep their IDs, so that no copy restores them."""
        self.delete_applications(node_ids)
        self._connection.executemany("INSERT OR IGNORE INTO erased_applications VALUES (?)", zip(node_ids))

    def list_erased_ids(self) -> set[str]:
        return {node_id for (node_id,) in self._connection.execute("SELECT node_id FROM erased_applications")}

    def _select_applications(self, condition: str, parameter: str) -> list[Application]:
        rows = self._connection.execute(
            f"SELECT node_id, {_STATE_EXPRESSION} AS state, received_time, submission FROM applications"
            f" WHERE {condition}",
            (parameter,),
        )
        return [
            Application(node_id, state, received_time, msgspec.json.decode(content, type=Submission))
            for node_id, state, received_time, content in rows
        ]
