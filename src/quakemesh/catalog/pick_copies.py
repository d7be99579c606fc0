"""Finds the few copies of picks that the catalog needs. Three aggregators upload a copy of every pick."""

from collections.abc import Collection, Iterable

import sqlalchemy as sa

from quakemesh.catalog.database import Database
from quakemesh.errors import VerificationError
from quakemesh.protocol.picks import Pick, verify_pick
from quakemesh.protocol.roster import Roster
from quakemesh.protocol.upload import Upload

# With CROSS JOIN, SQLite keeps the keys as the outer loop.
_SELECT_SIGNATURES = """
    WITH pick_keys (node_index, sequence) AS (VALUES {rows})
    SELECT signature FROM pick_keys CROSS JOIN picks
    WHERE picks.node_index = pick_keys.node_index AND picks.sequence = pick_keys.sequence
"""


def verify_new_copies(database: Database, roster: Roster, uploads: Iterable[Upload]) -> dict[Pick, bool]:
    """Return whether its node has signed it, for each copy that is not stored yet."""
    if not (copies := {pick for upload in uploads for pick in upload.pick_copies}):
        return {}
    signatures = database.read(_select_signatures, copies)
    return {pick: _is_signed(roster, pick) for pick in copies if pick.signature not in signatures}


def _select_signatures(connection: sa.Connection, picks: Collection[Pick]) -> set[bytes]:
    # As bound parameters, the integers would cost as much as the verification that this saves.
    rows = ",".join(f"({pick.node_index:d},{pick.sequence:d})" for pick in picks)
    return set(connection.exec_driver_sql(_SELECT_SIGNATURES.format(rows=rows)).scalars())


def _is_signed(roster: Roster, pick: Pick) -> bool:
    try:
        verify_pick(roster.get_public_key(pick.node_index, allow_revoked=True), pick)
    except VerificationError:
        return False
    return True
