"""Finds the few copies of picks that the catalog needs. Three aggregators upload a copy of every pick."""

from collections.abc import Collection, Iterable

import sqlalchemy as sa

from quakemesh.catalog.database import Database
from quakemesh.protocol.picks import Pick
from quakemesh.protocol.upload import Upload

# With CROSS JOIN, SQLite keeps the keys as the outer loop.
_SELECT_SIGNATURES = """
    WITH pick_keys (node_index, sequence) AS (VALUES {rows})
    SELECT signature FROM pick_keys CROSS JOIN picks
    WHERE picks.node_index = pick_keys.node_index AND picks.sequence = pick_keys.sequence
"""


def select_new_copies(database: Database, uploads: Iterable[Upload]) -> set[Pick]:
    """Return the copies that are not stored yet. Only those need to be verified."""
    copies = {pick for upload in uploads for pick in upload.pick_copies}
    signatures = database.read(_select_signatures, copies) if copies else set()
    return {pick for pick in copies if pick.signature not in signatures}


def _select_signatures(connection: sa.Connection, picks: Collection[Pick]) -> set[bytes]:
    # As bound parameters, the integers would cost as much as the verification that this saves.
    rows = ",".join(f"({pick.node_index:d},{pick.sequence:d})" for pick in picks)
    return set(connection.exec_driver_sql(_SELECT_SIGNATURES.format(rows=rows)).scalars())
