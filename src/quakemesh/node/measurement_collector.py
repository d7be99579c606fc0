"""Collects each pick's amplitude updates for the pick log. See journal/stored-measurements.md."""

import asyncio
import time
from collections.abc import Callable, Sequence

from msgspec.structs import replace

from quakemesh.mesh.saved_pick import SavedPick
from quakemesh.node.save_schedule import STRONG_ACCELERATION_M_S2
from quakemesh.protocol.picks import Pick
from quakemesh.protocol.upload_measurements import ROW_COUNT_MAX, MeasuredPick, pack_rows
from quakemesh.seismology.picking.amplitude import TRACKING_DURATION_S
from quakemesh.seismology.types import AmplitudeUpdate, Observation, Trigger

SAVE_DELAY_S = TRACKING_DURATION_S + 1.0
OPEN_PICK_COUNT_MAX = 32

TimedUpdate = tuple[float, AmplitudeUpdate]
"""An update, and when it was emitted, on any clock."""


class MeasurementCollector:
    """In weak shaking it only appends to a list. The packing and the write follow `SAVE_DELAY_S` later."""

    def __init__(self, save: Callable[[MeasuredPick], None], get_hold_s: Callable[[], float]) -> None:
        """A write waits for `get_hold_s`, the remainder of a new warning's first seconds."""
        self._save = save
        self._get_hold_s = get_hold_s
        self._unsaved_times: set[float] = set()
        """The open picks that have been strong since their last save."""
        self._open_picks: dict[float, tuple[float, SavedPick, list[TimedUpdate]]] = {}
        self._timer: asyncio.TimerHandle | None = None

    def add_pick(self, saved: SavedPick) -> None:
        if len(self._open_picks) == OPEN_PICK_COUNT_MAX:
            self._save_oldest()
        self._open_picks[saved.trigger.arrival_time] = time.monotonic() + SAVE_DELAY_S, saved, []
        if self._timer is None:
            self._timer = asyncio.get_running_loop().call_later(SAVE_DELAY_S, self._save_due_picks)

    def add_update(self, update: AmplitudeUpdate) -> None:
        if (item := self._open_picks.get(update.arrival_time)) and len(item[2]) < ROW_COUNT_MAX - 1:
            item[2].append((time.monotonic(), update))
            if update.peak_amplitude >= STRONG_ACCELERATION_M_S2 and (
                len(item[2]) < 2 or item[2][-2][1].duration_s != update.duration_s
            ):
                self._unsaved_times.add(update.arrival_time)

    def save_open_picks(self) -> None:
        """Save the updates so far of the picks whose shaking can cut the power."""
        for arrival_time in self._unsaved_times:
            _, saved, updates = self._open_picks[arrival_time]
            self._save(build_measured_pick(saved.pick, saved.trigger, updates))
        self._unsaved_times.clear()

    def close(self) -> None:
        """Save the open picks with the updates that they have."""
        if self._timer is not None:
            self._timer.cancel()
        while self._open_picks:
            self._save_oldest()

    def _save_due_picks(self) -> None:
        self._timer = None
        while self._open_picks:
            due_time = next(iter(self._open_picks.values()))[0]
            if (delay_s := max(due_time - time.monotonic(), self._get_hold_s())) > 0:
                self._timer = asyncio.get_running_loop().call_later(delay_s, self._save_due_picks)
                return
            self._save_oldest()

    def _save_oldest(self) -> None:
        _, saved, updates = self._open_picks.pop(next(iter(self._open_picks)))
        self._unsaved_times.discard(saved.trigger.arrival_time)
        self._save(build_measured_pick(saved.pick, saved.trigger, updates))


def build_measured_pick(pick: Pick, trigger: Trigger, updates: Sequence[TimedUpdate]) -> MeasuredPick:
    """Each row's delay is its duration, so a late feed or a busy processor does not show in it.

    An update that only raises the level repeats the duration of the previous one, and is timed from that.
    """
    onset = replace(
        pick.to_observation(),
        frequency_hz=trigger.frequency_hz,
        first_amplitude=pick.peak_amplitude,
        phase_hint=trigger.phase_hint,
    )
    rows: list[tuple[float, Observation]] = [(0.0, onset)]
    first_times: dict[float, float] = {}
    for emitted_time, update in updates:
        observation = replace(
            onset,
            peak_amplitude=update.peak_amplitude,
            duration_s=update.duration_s,
            recent_amplitude=update.recent_amplitude,
            frequency_hz=update.frequency_hz,
            level=update.level,
        )
        first_time = first_times.setdefault(update.duration_s, emitted_time)
        rows.append((update.duration_s + (emitted_time - first_time), observation))
    return MeasuredPick(pick, pack_rows(rows))
