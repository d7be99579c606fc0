"""The shaking level of one pick, and the trigger for shaking that grows too slowly for the STA/LTA."""

import math
from collections import deque

from quakemesh.seismology.picking.onset import measure_axis_peaks
from quakemesh.seismology.picking.sta_lta import Vector

LEVEL_STEP_RATIO = 1.4
"""A level is reported as soon as it exceeds the last reported one by this factor."""

_HORIZONTAL_WEIGHT = 0.5
_BLOCK_S, _LATE_BLOCK_S = 0.05, 0.2
# The first `_ONSET_S` of all quakes look alike, and the P wave of a large one then grows the most.
_ONSET_S = 0.2
_GROWTH_S = 2.5
_GROWTH_RATIO_MIN = 2.0
_GROWTH_EXPONENT = 3
_P_VERTICAL_RATIO_MIN = 0.8

# An RMS of 0.08 m/s² has peaks of about half of intensity IV.
_SLOW_GROWTH_STA_MIN = 0.08**2
_SLOW_GROWTH_STA_RATIO = 1.7
# The noise of an ADXL345 alone reaches both limits. This ratio to the quietest window is about the STA/LTA's.
_QUIET_STA_RATIO = 2.5
# An earlier pick is still fresh enough as evidence. Repeated picks give the sites more chances to coincide.
_FIRST_SLOW_PICK_DELAY_S, _SLOW_PICK_INTERVAL_S = 12.0, 2.5
_SLOW_GROWTH_WINDOW_S = 12.0
# An RMS of 0.16 m/s² has peaks of about intensity IV.
_ALIGNED_STA_MIN = 0.16**2
_ALIGNED_INTERVAL_S, _ALIGNED_DURATION_S = 5.0, 15.0
# A pick that precedes an aligned one by less is in its quorum anyway.
_COINCIDENCE_S = 0.6
# By then, the restarted high-pass filter has lost its transient.
_GAP_SETTLING_S = 0.4


class LevelMeter:
    """Computes `AmplitudeUpdate.level` from the samples since an onset. `level_range` has its limits."""

    def __init__(self, sample_rate_hz: float, level_range: tuple[float, float]) -> None:
        self.sample_rate_hz = sample_rate_hz
        self._level_min, self._level_max = level_range
        self._sample_count = 0
        self._onset_peak = self._level = self._reported_level = 0.0
        self._growth_length = _GROWTH_S * sample_rate_hz
        self._block_lengths = math.ceil(_BLOCK_S * sample_rate_hz), math.ceil(_LATE_BLOCK_S * sample_rate_hz)
        self._due_level = min(level_range)

    @property
    def is_saturated(self) -> bool:
        """Whether no further sample can change the level."""
        return self._reported_level == self._level_max

    def get_block_length(self) -> int:
        """Return the number of samples after which `add_samples` is due."""
        return self._block_lengths[self._sample_count >= self._growth_length]

    def add_samples(self, samples: list[Vector]) -> bool:
        """Return whether the level has risen enough to be reported."""
        if not samples:
            return False
        if not self._sample_count:
            onset_samples = samples[: math.ceil(_ONSET_S * self.sample_rate_hz)]
            self._onset_peak = measure_axis_peaks(onset_samples)[1]
        self._sample_count += len(samples)
        horizontal_peak, level = measure_axis_peaks(samples)
        if (
            level > _GROWTH_RATIO_MIN * self._onset_peak > 0.0
            and level >= _P_VERTICAL_RATIO_MIN * horizontal_peak
            and self._sample_count <= self._growth_length
        ):
            level *= (level / (_GROWTH_RATIO_MIN * self._onset_peak)) ** _GROWTH_EXPONENT
        if level > self._level or _HORIZONTAL_WEIGHT * horizontal_peak > self._level:
            self._level = min(max(level, _HORIZONTAL_WEIGHT * horizontal_peak), self._level_max)
        return self._reported_level < self._due_level <= self._level

    def take_level(self) -> float:
        """Return the level, and count it as reported."""
        self._reported_level = self._level if self._level >= self._level_min else 0.0
        self._due_level = min(max(self._level_min, LEVEL_STEP_RATIO * self._reported_level), self._level_max)
        return self._reported_level


class SlowGrowthTrigger:
    """Fires when strong shaking has grown since the last pick, and that pick is getting old.

    The LTA and the retrigger threshold both follow a rupture that takes a minute to approach. Without new
    picks, no alert could cite evidence that is under 30 s old.

    A quorum needs picks that fit one wave, and those of growth do only by chance. So while the shaking is
    strong and has just grown, every node also picks at the same multiples of `_ALIGNED_INTERVAL_S`.
    """

    def __init__(self) -> None:
        self._sta_peaks: deque[tuple[float, float]] = deque()
        """The times and peaks in the window that no later peak reaches, so the first is the highest."""
        self._picked_sta = self._quiet_sta = math.inf
        self._due_s = _FIRST_SLOW_PICK_DELAY_S
        self._settled_s = 0.0
        self._picked_s = self._grown_s = -math.inf
        self._slot = 0
        self._follows_gap = False

    def record_pick(self, elapsed_s: float) -> None:
        """Record a pick of the STA/LTA. The shaking of its first seconds belongs to it."""
        self._due_s, self._picked_s = elapsed_s + _FIRST_SLOW_PICK_DELAY_S, elapsed_s
        self._settled_s, self._picked_sta = elapsed_s + _GROWTH_S, 0.0

    def record_gap(self, elapsed_s: float) -> None:
        """A gap ends the updates of all picks and hides any onset, so further growth needs a pick at once."""
        if elapsed_s < self._settled_s:
            self._picked_sta = 0.0  # The last pick has not shown yet whether its shaking lasts.
        self._due_s, self._settled_s = elapsed_s + _GAP_SETTLING_S, 0.0
        self._follows_gap = True

    def add_sta_peak(self, elapsed_s: float, time: float, sta_peak: float) -> bool:
        """Return whether to pick, given the highest STA since the last call.

        `elapsed_s` is stream time, and `time` is on the clock that the nodes share.
        """
        previous_slot, self._slot = self._slot, math.floor(round(time, 4) / _ALIGNED_INTERVAL_S)
        follows_gap = self._follows_gap
        if self._has_grown(elapsed_s, sta_peak):
            self._grown_s = self._grown_s if follows_gap else elapsed_s
        elif (
            self._slot == previous_slot
            or elapsed_s - self._grown_s > _ALIGNED_DURATION_S
            or elapsed_s - self._picked_s < _COINCIDENCE_S
            or self._sta_peaks[0][1] < _ALIGNED_STA_MIN
            or sta_peak < _SLOW_GROWTH_STA_MIN
        ):
            return False
        self._due_s, self._picked_s = max(self._due_s, elapsed_s + _SLOW_PICK_INTERVAL_S), elapsed_s
        return True

    def _has_grown(self, elapsed_s: float, sta_peak: float) -> bool:
        while self._sta_peaks and self._sta_peaks[-1][1] <= sta_peak:
            self._sta_peaks.pop()
        self._sta_peaks.append((elapsed_s, sta_peak))
        while self._sta_peaks[0][0] < elapsed_s - _SLOW_GROWTH_WINDOW_S:
            self._sta_peaks.popleft()
        window_peak = self._sta_peaks[0][1]
        is_settling = elapsed_s < self._settled_s or elapsed_s < _SLOW_GROWTH_WINDOW_S
        if is_settling or window_peak < self._picked_sta:
            self._picked_sta = window_peak
        if elapsed_s >= _SLOW_GROWTH_WINDOW_S and window_peak < self._quiet_sta:
            self._quiet_sta = window_peak
        if elapsed_s < self._due_s:
            return False
        is_growing, self._follows_gap = sta_peak >= window_peak or self._follows_gap, False
        if sta_peak < _SLOW_GROWTH_STA_MIN or not is_growing:
            return False
        if sta_peak < max(_SLOW_GROWTH_STA_RATIO * self._picked_sta, _QUIET_STA_RATIO * self._quiet_sta):
            return False
        self._picked_sta = sta_peak
        return True
