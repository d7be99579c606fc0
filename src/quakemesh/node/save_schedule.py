"""Decides when a node writes a quake's samples and its receipt of the warning. See journal/recordings.md."""

import asyncio
import math
import random
import time
from collections.abc import Callable

from cachetools import FIFOCache

from quakemesh.protocol.waveforms import PEAK_ACCELERATION_MAX
from quakemesh.seismology.types import SampleBlock
from quakemesh.waiting import wait_for_event
from quakemesh.warning.tables import APPLIED_EVENT_COUNT_MAX

HOLD_S = 4.0
"""A warning's alarm area grows for about this long, so writes and uploads wait."""
SAVE_INTERVAL_S = 5.0
STRONG_SAVE_DELAY_S = 0.5
STRONG_ACCELERATION_M_S2 = 0.5
"""About intensity V, one level below the first damage. Such shaking can cut the power, so it is not held."""

_ACTIVE_S = 100.0


class SaveSchedule:
    """Calls `save` after a warning: soon during strong shaking, and otherwise only after `HOLD_S`."""

    def __init__(self, save: Callable[[], None]) -> None:
        self._save = save
        self._warning_ids: FIFOCache[str, None] = FIFOCache(APPLIED_EVENT_COUNT_MAX)
        self._warning_time = -math.inf
        self._is_rescheduled = asyncio.Event()
        self._due_time = math.inf
        self._is_urgent = self._is_postponed = False
        self._reset_ranges()

    def get_hold_s(self) -> float:
        """Return the remainder of the latest warning's `HOLD_S`."""
        return max(0.0, self._warning_time + HOLD_S - time.monotonic())

    def has_warning(self, warning_id: str) -> bool:
        return warning_id in self._warning_ids

    def handle_warning(self, warning_id: str) -> None:
        if self.has_warning(warning_id):
            return
        # A series of warnings must not postpone the save without limit.
        if not (self._is_urgent or self._is_postponed):
            self._schedule_save(HOLD_S * random.uniform(1, 1.25))
            self._is_postponed = True
        self._warning_ids[warning_id], self._warning_time = None, time.monotonic()

    def add_block(self, block: SampleBlock, get_age_s: Callable[[], float] = float) -> None:
        """`get_age_s` returns the time since the receipt of `block`."""
        if self._due_time == math.inf or self._is_urgent or not block.east:
            return
        for limits, samples in zip(self._ranges, (block.east, block.north), strict=True):
            low, high = min(samples), max(samples)
            if low > -PEAK_ACCELERATION_MAX and high < PEAK_ACCELERATION_MAX:
                limits[:] = min(limits[0], low), max(limits[1], high)
                self._is_urgent |= limits[1] - limits[0] >= 2 * STRONG_ACCELERATION_M_S2
        if self._is_urgent:
            self._schedule_save(min(STRONG_SAVE_DELAY_S - get_age_s(), self._due_time - time.monotonic()))

    async def run_saves(self) -> None:
        while True:
            timeout_s = min(_ACTIVE_S, self._due_time - time.monotonic())
            await wait_for_event(self._is_rescheduled, timeout_s)
            self._is_rescheduled.clear()
            if (now := time.monotonic()) >= self._due_time:
                self._due_time = now + SAVE_INTERVAL_S if now - self._warning_time < _ACTIVE_S else math.inf
                self._is_urgent = self._is_postponed = False
                self._reset_ranges()
                self._save()

    def _reset_ranges(self) -> None:
        """The lowest and highest unsaved sample of each horizontal axis. Their difference has no offset."""
        self._ranges = [math.inf, -math.inf], [math.inf, -math.inf]

    def _schedule_save(self, delay_s: float) -> None:
        self._due_time = time.monotonic() + delay_s
        self._is_rescheduled.set()
