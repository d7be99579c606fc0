"""The stored receipts of sirens and residents."""

from collections import defaultdict
from collections.abc import Collection, Sequence

import msgspec
import sqlalchemy as sa

from quakemesh.catalog.database import insert_rows
from quakemesh.catalog.event_store import find_event
from quakemesh.catalog.schema import resident_receipts, siren_receipts
from quakemesh.protocol.delivery_receipts import ResidentReceipt, SirenReceipt

EVENT_RECEIPT_COUNT_MAX = 100_000
EVENT_AGE_S_MAX = 2 * 86_400.0
"""Anyone can send a receipt, so only recent events take them."""

_OUTCOME_RANKS = {"missed": 0, "sounded": 1, "silent": 2}
"""A node can report a command's start before its failure, and a miss after the loss of its disk."""
_decode_receipt = msgspec.msgpack.Decoder(ResidentReceipt).decode


def insert_resident_receipts(
    connection: sa.Connection, receipts: Sequence[ResidentReceipt], now: float
) -> frozenset[str]:
    """Return the IDs of the unknown events. Receipts beyond the limits above are discarded."""
    rows, unknown_ids = defaultdict(list), set()
    for item in receipts:
        rows[item.event_id].append((item.event_id, item.receipt_id, msgspec.msgpack.encode(item)))
    for event_id, event_rows in rows.items():
        if (event := find_event(connection, event_id)) is None:
            unknown_ids.add(event_id)
        elif now < event.solution.origin_time + EVENT_AGE_S_MAX:
            statement = sa.select(sa.func.count()).where(resident_receipts.c.event_id == event_id)
            free_count = max(0, EVENT_RECEIPT_COUNT_MAX - connection.execute(statement).scalar_one())
            insert_rows(connection, resident_receipts, resident_receipts.c.keys(), event_rows[:free_count])
    return frozenset(unknown_ids)


def select_resident_receipts(connection: sa.Connection, event_ids: Collection[str]) -> list[ResidentReceipt]:
    statement = sa.select(resident_receipts.c.receipt).where(resident_receipts.c.event_id.in_(event_ids))
    return list(map(_decode_receipt, connection.scalars(statement)))


def insert_siren_receipts(connection: sa.Connection, receipts: Sequence[tuple[int, SirenReceipt]]) -> None:
    """`receipts` are pairs of a node index and a receipt."""
    rows = [(item.event_id, node_index, item.outcome, item.time_ms) for node_index, item in receipts]
    insert_rows(connection, siren_receipts, siren_receipts.c.keys(), rows)


def select_siren_receipts(connection: sa.Connection, event_ids: Collection[str]) -> dict[int, SirenReceipt]:
    """Return one receipt by node index: the earliest of those that supersede its others."""
    rows = connection.execute(sa.select(siren_receipts).where(siren_receipts.c.event_id.in_(event_ids)))
    return {
        row.node_index: SirenReceipt(row.event_id, row.outcome, row.time_ms)
        for row in sorted(rows, key=lambda row: (_OUTCOME_RANKS[row.outcome], -row.time_ms))
    }
