"""A roster from a restored server can lack a member, and give its node index to another key."""

import contextlib
import dataclasses
import time
from collections.abc import Sequence

import msgspec
import numpy as np
import sqlalchemy as sa

from quakemesh.catalog import schema
from quakemesh.catalog.pick_store import PickQuery, insert_picks, select_picks
from quakemesh.catalog.review.windows import queue_windows
from quakemesh.catalog.unverified_store import UnverifiedRecord, insert_unverified_record
from quakemesh.errors import VerificationError
from quakemesh.protocol.picks import Pick, verify_pick
from quakemesh.protocol.roster import Roster
from quakemesh.seismology.types import StationTable

_INDEX_SHIFT_MAX = 256
_REASON_PREFIX = "it is from"
_KEPT_TABLES = (schema.unverified_records, schema.recordings, schema.archived_picks)
_CLEARED_TABLES = (
    *(schema.picks, schema.conflicting_picks, schema.nodes, schema.revocations),
    *(schema.sensing_gaps, schema.received_warnings, schema.station_findings, schema.rollout_nodes),
    *(schema.siren_receipts, schema.peak_reports, schema.sensor_faults),
)


class FormerRoster(Roster):
    """The keys and stations of `roster`, with each recovered member at its former index and at no other."""

    def __init__(self, roster: Roster) -> None:
        super().__init__(roster.data, roster.network_key)
        former_indexes = dict(pair for pair in roster.timeline.former_indexes if pair[1] < len(roster))
        self._present_indexes = {former: present for present, former in former_indexes.items()}
        self._vacant_indexes = former_indexes.keys() - self._present_indexes.keys()
        rows = np.arange(len(roster))
        rows[list(self._present_indexes)] = list(self._present_indexes.values())
        columns = dataclasses.asdict(roster.stations)
        self.stations = StationTable(**{name: column[rows] for name, column in columns.items()})

    def get_public_key(self, node_index: int, allow_revoked: bool = False) -> bytes:
        if node_index in self._vacant_indexes or (self.is_revoked(node_index) and not allow_revoked):
            raise VerificationError(f"node_index {node_index} is unknown or revoked")
        return super().get_public_key(self._present_indexes.get(node_index, node_index), allow_revoked=True)

    def is_revoked(self, node_index: int) -> bool:
        return super().is_revoked(self._present_indexes.get(node_index, node_index))

    def reindex_pick(self, pick: Pick) -> Pick:
        node_index = self._present_indexes.get(pick.node_index, pick.node_index)
        return msgspec.structs.replace(pick, node_index=node_index)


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
    """Keep their picks as unverified, and their records under a negative node index until they return."""
    for index in range(len(previous)):
        key = roster.get_public_key(index, allow_revoked=True) if index < len(roster) else None
        if key != previous.get_public_key(index, allow_revoked=True):
            reason = f"{_REASON_PREFIX} {previous.get_node_id(index)}, displaced by roster {roster.version}"
            _detach_records(connection, index, _compute_detached_index(previous, index), reason)
    queries = [sa.select(table.c.node_index).where(table.c.node_index < 0) for table in _KEPT_TABLES]
    for detached_index in connection.scalars(sa.union(*queries)).all():
        index = ~detached_index % 2**32
        if index < len(roster) and _compute_detached_index(roster, index) == detached_index:
            _reattach_records(connection, index, detached_index)
    for index, former_index in roster.timeline.former_indexes:
        _reattach_records(connection, index, _compute_detached_index(roster, index, former_index))


def _compute_detached_index(roster: Roster, node_index: int, former_index: int | None = None) -> int:
    """Return a negative 64-bit integer that holds 31 bits of the member's key and the index that it had."""
    key_bits = int.from_bytes(roster.get_public_key(node_index, allow_revoked=True)[:4]) >> 1
    return ~(key_bits << 32 | (node_index if former_index is None else former_index))


def _reattach_records(connection: sa.Connection, node_index: int, detached_index: int) -> None:
    """Undo `_detach_records` for a member that has returned. Its picks keep their signatures."""
    records = schema.unverified_records
    is_detached_pick = (records.c.node_index == detached_index) & records.c.reason.startswith(_REASON_PREFIX)
    statement = sa.select(records).where(is_detached_pick).order_by(records.c.received_time_ms)
    for row in connection.execute(statement).all():
        pick = msgspec.structs.replace(msgspec.msgpack.decode(row.record, type=Pick), node_index=node_index)
        insert_picks(connection, [pick], row.received_time_ms)
        queue_windows(connection, [pick.arrival_time], time.time())
    connection.execute(records.delete().where(is_detached_pick))
    keys, present_keys = schema.archived_picks, schema.archived_picks.alias()
    present_sequences = sa.select(present_keys.c.sequence).filter_by(node_index=node_index)
    is_archived_twice = keys.c.sequence.in_(present_sequences)
    connection.execute(keys.delete().filter_by(node_index=detached_index).where(is_archived_twice))
    for table in _KEPT_TABLES:
        connection.execute(table.update().filter_by(node_index=detached_index).values(node_index=node_index))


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
