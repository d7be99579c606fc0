"""When each batch gets its next heartbeat. They are spread over the interval, so that none forms a burst."""

import heapq
import itertools
import math

from quakemesh.gateway.api import HEARTBEAT_INTERVAL_S
from quakemesh.gateway.batch import Batch

_GOLDEN_RATIO = (1 + math.sqrt(5)) / 2
"""Any run of its multiples has evenly spread fractions."""


class HeartbeatSchedule:
    """All times are uptimes. Each batch has a fixed point in any range `delays_s`."""

    def __init__(self) -> None:
        self._phases: dict[Batch, float] = {}
        self._due_times: dict[Batch, float] = {}
        self._heap: list[tuple[float, int, Batch]] = []
        """Entries that differ from `_due_times` are void, and leave within one interval."""
        self._batch_numbers, self._entry_numbers = itertools.count(), itertools.count()

    @property
    def next_time(self) -> float:
        while self._heap and self._due_times.get(self._heap[0][2]) != self._heap[0][0]:
            heapq.heappop(self._heap)
        return self._heap[0][0] if self._heap else math.inf

    def add_batch(self, batch: Batch, now: float) -> None:
        self._phases[batch] = 1 - next(self._batch_numbers) * _GOLDEN_RATIO % 1
        self.postpone_batch(batch, now, (0.0, HEARTBEAT_INTERVAL_S))

    def remove_batch(self, batch: Batch) -> None:
        del self._phases[batch], self._due_times[batch]

    def postpone_batch(self, batch: Batch, now: float, delays_s: tuple[float, float]) -> None:
        if batch in self._phases:
            self._set_due_time(batch, self._compute_time(batch, now, delays_s))

    def advance_batch(self, batch: Batch, now: float, delays_s: tuple[float, float]) -> None:
        if (due_time := self._compute_time(batch, now, delays_s)) < self._due_times[batch]:
            self._set_due_time(batch, due_time)

    def take_due_batch(self, now: float) -> Batch | None:
        if self.next_time > now:
            return None
        batch = self._heap[0][2]
        self._set_due_time(batch, now + HEARTBEAT_INTERVAL_S)
        return batch

    def _compute_time(self, batch: Batch, now: float, delays_s: tuple[float, float]) -> float:
        return now + delays_s[0] + self._phases[batch] * (delays_s[1] - delays_s[0])

    def _set_due_time(self, batch: Batch, due_time: float) -> None:
        self._due_times[batch] = due_time
        heapq.heappush(self._heap, (due_time, next(self._entry_numbers), batch))
