"""A roster from a restored server can lack a member, and give its node index to another key."""

import contextlib
from collections.abc import Sequence

import sqlalchemy as sa

from quakemesh.catalog import schema
from quakemesh.catalog.pick_store import PickQuery, select_picks
from quakemesh.catalog.unverified_store import UnverifiedRecord, insert_unverified_record
from quakemesh.errors import VerificationError
from quakemesh.protocol.picks import Pick, verify_pick
from quakemesh.protocol.roster import Roster

_INDEX_SHIFT_MAX = 256
_KEPT_TABLES = (schema.unverified_records, schema.recordings)
_CLEARED_TABLES = (
    *(schema.picks, schema.conflicting_picks, schema.archived_picks, schema.nodes, schema.revocations),
    *(schema.sensing_gaps, schema.received_warnings, schema.station_findings, schema.rollout_nodes),
)


def find_signers(roster: Roster, evidence: Sequence[Pick]) -> dict[int, int]:
    """Map the node index in each pick to its signer's present one, which is higher for a recovered member."""
    signers = {}
    for pick in evidence:
        for index in range(pick.node_index, min(len(roster), pick.node_index + _INDEX_SHIFT_MAX)):
            with contextlib.suppress(VerificationError):
                verify_pick(roster.get_public_key(index, allow_revoked=True), pick)
                signers[pick.node_index] = index
                break
    return signers


def detach_former_members(connection: sa.Connection, previous: Roster, roster: Roster) -> None:
    """Keep their picks as unverified, and those and their recordings under a unique negative node index."""
    for index in range(len(previous)):
        key = roster.get_public_key(index, allow_revoked=True) if index < len(roster) else None
        if key != previous.get_public_key(index, allow_revoked=True):
            reason = (
                f"it is from {previous.get_node_id(index)}, which lost its index in roster {roster.version}"
            )
            _detach_records(connection, index, -(roster.version << 32 | index), reason)


def _detach_records(connection: sa.Connection, node_index: int, detached_index: int, reason: str) -> None:
    for is_conflicting in (False, True):
        query = PickQuery(node_index=node_index, limit=None, conflicting=is_conflicting)
        for item in select_picks(connection, query):
            record = UnverifiedRecord(node_index, item.pick, reason, item.received_time_ms)
            insert_unverified_record(connection, record, 0)
    pick_ids = sa.select(schema.picks.c.pick_id).filter_by(node_index=node_index)
    connection.execute(schema.event_picks.delete().where(schema.event_picks.c.pick_id.in_(pick_ids)))
    for table in _KEPT_TABLES:
        connection.execute(table.update().filter_by(node_index=node_index).values(node_index=detached_index))
    for table in _CLEARED_TABLES:
        connection.execute(table.delete().filter_by(node_index=node_index))
