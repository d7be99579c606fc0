"""Maps a range of arrival time to ranges of `pick_id`.

Picks are paged in commit order. With an index by arrival time, each page would sort the whole time range.
Backlog makes the two orders differ, so each interval lists every block that holds one of its picks.
"""

import sqlalchemy as sa

from quakemesh.catalog.schema import pick_blocks

# The stored rows depend on both values, so changing one needs a migration.
_INTERVAL_MS = 120_000
BLOCK_PICK_COUNT = 4096

_INSERT_BLOCKS = sa.text(f"""
    INSERT INTO pick_blocks SELECT DISTINCT arrival_time_ms / {_INTERVAL_MS}, pick_id / {BLOCK_PICK_COUNT}
    FROM picks WHERE pick_id > :after ON CONFLICT DO NOTHING
""")


def index_picks(connection: sa.Connection, after: int) -> None:
    """Record the blocks of the picks with `pick_id` above `after`."""
    connection.execute(_INSERT_BLOCKS, {"after": after})


def select_id_ranges(connection: sa.Connection, start_time_ms: int, end_time_ms: int) -> list[range]:
    """Return ascending ranges of `pick_id` that contain every pick between the two times, and some others."""
    intervals = (start_time_ms // _INTERVAL_MS, end_time_ms // _INTERVAL_MS)
    statement = sa.select(pick_blocks.c.block_index).where(pick_blocks.c.interval_index.between(*intervals))
    ranges: list[range] = []
    for block_index in sorted(connection.scalars(statement.distinct()).all()):
        start, stop = block_index * BLOCK_PICK_COUNT, (block_index + 1) * BLOCK_PICK_COUNT
        if ranges and ranges[-1].stop == start:
            start = ranges.pop().start
        ranges.append(range(start, stop))
    return ranges


def estimate_pick_count(connection: sa.Connection, start_time: float, end_time: float) -> int:
    """Return an upper bound on the number of picks between the two times, without reading any."""
    return sum(map(len, select_id_ranges(connection, round(start_time * 1000), round(end_time * 1000))))
