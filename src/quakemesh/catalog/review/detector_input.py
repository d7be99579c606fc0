"""Turns stored picks into the input that the live detector would have had if none had been late."""

import heapq
import math
from collections.abc import Container, Iterator, Mapping, Sequence

from msgspec.structs import replace

from quakemesh.catalog.pick_store import StoredPick
from quakemesh.replay.engine import ReceivedPick
from quakemesh.seismology.types import PhaseHint


def iterate_detector_input(
    picks: Sequence[StoredPick], node_rows: Mapping[int, int], p_pick_ids: Container[int]
) -> Iterator[ReceivedPick]:
    """Yield the picks of `node_rows` and their updates in order of time, with the row as the node index.

    Those of `p_pick_ids` that have no measurements are marked as P.
    """
    picks = sorted(
        (item for item in picks if item.pick.node_index in node_rows),
        key=lambda item: (item.pick.arrival_time_ms, item.pick.node_index),
    )
    # Only the updates of the last 30 s are unpacked at a time.
    pending: list[tuple[float, int, int, ReceivedPick]] = []

    def pop_until(end_time: float) -> Iterator[ReceivedPick]:
        while pending and pending[0][0] <= end_time:
            yield heapq.heappop(pending)[-1]

    for pick_number, item in enumerate(picks):
        yield from pop_until(item.pick.arrival_time)
        for row_number, (time, observation) in enumerate(item.list_observations()):
            is_known_p = item.measurements is None and item.pick_id in p_pick_ids
            renumbered = replace(
                observation,
                node_index=node_rows[item.pick.node_index],
                phase_hint=PhaseHint.P if is_known_p else observation.phase_hint,
            )
            received = ReceivedPick(time, item.pick.sequence, renumbered)
            heapq.heappush(pending, (time, pick_number, row_number, received))
    yield from pop_until(math.inf)
