"""Re-arms the picker during shaking, when the LTA says little about the current level.

After a trigger, the STA must exceed `RETRIGGER_RATIO` times its own largest value of the last seconds. A coda
only decays and never gets there; a stronger arrival does. There is no fixed dead time beyond `HOLDOFF_S`.
"""

import math
from collections import deque

from quakemesh.seismology.sta_lta import StaLta

RETRIGGER_RATIO = 4.0
HOLDOFF_S = 1.25

_INTERVAL_S = 0.25
_WINDOW_S = 3.0
# The latest intervals may already hold the beginning of an emergent arrival.
_EXCLUDED_INTERVAL_COUNT = 2
# The ratio is raised for this long after a trigger, because the P wave of a large quake is still growing.
_GROWTH_S = 3.0
# Shaking that lasts longer is the new background.
_SHAKING_S_MAX = 120.0


class RetriggerThreshold:
    """Call `close_interval` when the `StaLta.sample_count` reaches `due_count`.

    `sta_min` is the threshold and `shaking_energy` the mean energy of the shaking. Both are 0 in quiet.
    """

    def __init__(self, sta_lta: StaLta, sample_rate_hz: float) -> None:
        self._sta_lta = sta_lta
        self._interval_length = math.ceil(_INTERVAL_S * sample_rate_hz)
        self._sta_peaks: deque[float] = deque(maxlen=round(_WINDOW_S / _INTERVAL_S))
        self._shaking_s: float | None = None
        self._quiet_sta = 0.0
        self.due_count = self._interval_length
        self.sta_min = 0.0
        self.shaking_energy = 0.0

    @property
    def is_shaking(self) -> bool:
        return self._shaking_s is not None

    def start_holdoff(self, quiet_sta: float) -> None:
        """Begin or extend a period of shaking, which ends once the STA has stayed under `quiet_sta`."""
        if not self.is_shaking:
            self._quiet_sta = quiet_sta
        self._shaking_s = 0.0
        self.sta_min = math.inf
        self.due_count = self._sta_lta.sample_count + self._interval_length

    def skip_interval(self) -> None:
        self.due_count += self._interval_length

    def close_interval(self) -> None:
        sta_lta = self._sta_lta
        self.due_count += self._interval_length
        self._sta_peaks.append(sta_lta.sta_peak)
        sta_lta.sta_peak = 0.0
        window_peak = max(self._sta_peaks)
        # An unconstrained LTA would remember strong shaking for minutes and hide the aftershocks.
        sta_lta.lta = min(sta_lta.lta, window_peak)
        if self._shaking_s is None:
            return
        self._shaking_s += _INTERVAL_S
        if self._shaking_s > (_WINDOW_S if window_peak < self._quiet_sta else _SHAKING_S_MAX):
            self._shaking_s = None
            self.sta_min = self.shaking_energy = 0.0
        elif self._shaking_s >= HOLDOFF_S:
            level = max(list(self._sta_peaks)[:-_EXCLUDED_INTERVAL_COUNT])
            self.sta_min = RETRIGGER_RATIO * max(1.0, _GROWTH_S / self._shaking_s) * level
            # The peaks of an STA are about twice its mean.
            self.shaking_energy = level / 2
