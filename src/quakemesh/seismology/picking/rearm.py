"""Re-arms the picker during shaking, when the LTA says little about the current level.

After a trigger, the STA must exceed `RETRIGGER_RATIO` times its own largest value of the last seconds. A coda
only decays and never gets there; a stronger arrival does. There is no fixed dead time beyond `HOLDOFF_S`.
A similar rule applies to the whitened signal, in which an aftershock can exceed a far stronger coda.
"""

import math
from collections import deque

from quakemesh.seismology.picking.sta_lta import StaLta

RETRIGGER_RATIO = 4.0
HOLDOFF_S = 1.25

NOISE_FLOOR_M_S2 = 5e-4
"""A quieter sensor is treated as having this RMS noise, so that it ignores motion far below a felt quake."""

_WHITENED_RETRIGGER_RATIO = 2.5
_WHITENING_INTERVAL_S = 0.5
_INTERVAL_S = 0.25
_WINDOW_S = 3.0
# The latest intervals may already hold the beginning of an emergent arrival.
_EXCLUDED_INTERVAL_COUNT = 2
# The ratio is raised for this long after a trigger, because the P wave of a large quake is still growing.
_GROWTH_S = 3.0
_GROWTH_INTERVAL_COUNT = 3
_GROWTH_RATIO_MAX = 2.5
# Shaking that lasts longer is the new background.
_SHAKING_S_MAX = 120.0
_STA_PEAK_PER_MEAN = 2.0


def _measure_growth(peaks: list[float]) -> float:
    """Return the factor by which the STA has just risen. While a rupture grows, it rises by as much again."""
    earlier_peak = max([*peaks[:-_GROWTH_INTERVAL_COUNT], NOISE_FLOOR_M_S2**2])
    return min(max(max(peaks) / earlier_peak, 1.0), _GROWTH_RATIO_MAX)


class RetriggerThreshold:
    """Call `close_interval` when the `StaLta.sample_count` reaches `due_count`.

    `sta_min` is the threshold and `shaking_energy` the mean energy of the shaking. Both are 0 in quiet.
    `whitened_sta_min` and `whitened_energy` are those of the whitened signal, which never triggers in quiet.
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
        self.whitened_energy = math.inf

    @property
    def whitened_sta_min(self) -> float:
        return _WHITENED_RETRIGGER_RATIO * _STA_PEAK_PER_MEAN * self.whitened_energy

    @property
    def shaking_peak(self) -> float:
        """The amplitude (m/s²) that the present shaking is not expected to exceed."""
        return math.sqrt(RETRIGGER_RATIO * _STA_PEAK_PER_MEAN * self.shaking_energy)

    @property
    def is_shaking(self) -> bool:
        return self._shaking_s is not None

    def start_holdoff(self, quiet_sta: float) -> None:
        """Begin or extend a period of shaking, which ends once the STA has stayed under `quiet_sta`."""
        if not self.is_shaking:
            self._quiet_sta = quiet_sta
        self._shaking_s = 0.0
        self.sta_min = self.whitened_energy = math.inf
        self._sta_lta.is_shaking = True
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
        if window_peak < sta_lta.lta:
            sta_lta.lta = window_peak
        if self._shaking_s is None:
            return
        self._shaking_s += _INTERVAL_S
        if self._shaking_s > (_WINDOW_S if window_peak < self._quiet_sta else _SHAKING_S_MAX):
            self._shaking_s = None
            self.sta_min = self.shaking_energy = 0.0
            self.whitened_energy, sta_lta.is_shaking = math.inf, False
            sta_lta.whitening.reset()
        elif self._shaking_s >= HOLDOFF_S:
            earlier_peaks = list(self._sta_peaks)[:-_EXCLUDED_INTERVAL_COUNT]
            level, growth = max(earlier_peaks), _measure_growth(earlier_peaks)
            self.sta_min = RETRIGGER_RATIO * max(1.0, _GROWTH_S / self._shaking_s) * growth * level
            self.shaking_energy = level / _STA_PEAK_PER_MEAN
            if growth == _GROWTH_RATIO_MAX:
                # The whitening filter assumes stationary shaking.
                self.whitened_energy = math.inf
            elif self._shaking_s >= _GROWTH_S and self._shaking_s % _WHITENING_INTERVAL_S == 0:
                self.whitened_energy = growth * sta_lta.whitening.fit_shaking() / _STA_PEAK_PER_MEAN
