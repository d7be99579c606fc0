"""Compares the alerts of a case with its ground truth."""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from quakemesh.protocol.alerts import Alert
from quakemesh.simulation.pick_generator.batch import PickBatch
from quakemesh.simulation.pick_generator.cases import Case

_ATTRIBUTION_WINDOW_S = 10.0


class Score(NamedTuple):
    """`versions` has, for each quake, the alerts of its event: none if it was missed or wrongly merged.

    `extra_event_count` counts every other event ID: false alerts and splits, even if merged later.
    """

    versions: list[list[Alert]]
    extra_event_count: int

    @property
    def missed_count(self) -> int:
        return self.versions.count([])


def score_alerts(case: Case, alerts: Iterable[Alert]) -> Score:
    """Give each quake the first event that follows it closely and has two of its picks as evidence."""
    events: dict[str, list[Alert]] = {}
    for alert in alerts:
        events.setdefault(alert.event_id, []).append(alert)
    versions = []
    for quake in case.quakes:
        keys = _collect_keys(quake.p_picks) | _collect_keys(quake.later_picks)
        matches = (
            event_id
            for event_id, (first, *_) in events.items()
            if 0 < first.issued_time - quake.first_p_time < _ATTRIBUTION_WINDOW_S
            and len(
                keys
                & _collect_keys(case.picks.select_rows(np.array([pick.sequence for pick in first.quorum])))
            )
            >= 2
        )
        versions.append(events.pop(next(matches, ""), []))
    return Score(versions, len(events))


def _collect_keys(batch: PickBatch) -> set[tuple[int, float]]:
    """Identify picks by their receipt, which a wrong clock does not change."""
    return set(zip(batch.node_indexes.tolist(), batch.received_times.tolist(), strict=True))
