"""The records that show the size of a quake first, in a network too dense to use all of them.

There, most picks of the first seconds are so new that an even sample has little but triggers.
"""

from statistics import median
from typing import NamedTuple

from quakemesh.seismology.association.pick_buffer import PickBuffer
from quakemesh.seismology.picking.amplitude import UPDATE_DURATIONS_S
from quakemesh.seismology.tracking.site_records import SiteRecords
from quakemesh.seismology.types import IndexArray, Observation

LEADING_MAGNITUDE_BIAS = 0.3
"""Leading records overestimate a small quake. `benchmarks.alarms.mesh` prints the effect of other values."""

_UPDATE_COUNT_MIN = 16


class LeadingRecords(NamedTuple):
    """A site has one element for each of its updates, since equally long records cannot show growth."""

    sites: IndexArray
    records: list[Observation]


def select_leading_records(picks: PickBuffer, earliest: SiteRecords) -> LeadingRecords | None:
    """Return the amplitude updates of `earliest`, or None if they are too few or mostly complete."""
    updates = [
        (row, update)
        for row, record in zip(earliest.rows.tolist(), earliest.records, strict=True)
        for update in (*picks.get_early_updates(row), record)
        if update.duration_s
    ]
    durations_s = [record.duration_s for record in earliest.records]
    if len(updates) < _UPDATE_COUNT_MIN or median(durations_s) >= UPDATE_DURATIONS_S[-1]:
        return None
    rows, records = zip(*updates, strict=True)
    return LeadingRecords(picks.sites[list(rows)], list(records))
