"""Timers on the monotonic clock. The runtime waits for the earliest deadline and then runs those due."""

import heapq
import itertools
import math
import random
from collections.abc import Callable

from quakemesh.mesh.clock import Clock

_RETRY_DELAY_S = 1.0


class Scheduler:
    def __init__(self, clock: Clock, rng: random.Random) -> None:
        self.clock = clock
        self._rng = rng
        self._heap: list[tuple[float, int, Timer]] = []
        self._tie_breakers = itertools.count()

    def create_timer(self, callback: Callable[[], None]) -> "Timer":
        return Timer(self, callback)

    def add_jitter(self, interval_s: float) -> float:
        return interval_s * self._rng.uniform(0.8, 1.2)

    def add_timer(self, timer: "Timer") -> None:
        heapq.heappush(self._heap, (timer.deadline, next(self._tie_breakers), timer))

    def remove_cancelled_timers(self) -> None:
        """Release the callbacks, and so the state machines, that cancelled timers still refer to."""
        self._heap = [entry for entry in self._heap if entry[0] == entry[2].deadline]
        heapq.heapify(self._heap)

    def get_next_deadline(self) -> float:
        heap = self._heap
        while heap and heap[0][0] != heap[0][2].deadline:
            heapq.heappop(heap)
        return heap[0][0] if heap else math.inf

    def run_next_timer(self) -> bool:
        """Run the earliest timer if it is due, and return whether it was."""
        if self.get_next_deadline() > self.clock.monotonic:
            return False
        timer = heapq.heappop(self._heap)[2]
        timer.deadline = math.inf
        timer.last_run_time = self.clock.monotonic
        try:
            timer.callback()
        except Exception:
            # A periodic job starts its own timer, and may have failed before that.
            timer.start(_RETRY_DELAY_S)
            raise
        return True


class Timer:
    """A one-shot timer. Starting a running timer can only make it earlier."""

    def __init__(self, scheduler: Scheduler, callback: Callable[[], None]) -> None:
        self._scheduler = scheduler
        self.callback = callback
        self.deadline = math.inf
        self.last_run_time = -math.inf

    def start(self, delay_s: float = 0.0) -> None:
        deadline = self._scheduler.clock.monotonic + max(0.0, delay_s)
        if deadline < self.deadline:
            self.deadline = deadline
            self._scheduler.add_timer(self)

    def start_throttled(self, interval_s: float) -> None:
        """Run as soon as `interval_s` has passed since the last run."""
        self.start(self.last_run_time + interval_s - self._scheduler.clock.monotonic)

    def cancel(self) -> None:
        self.deadline = math.inf
