"""The strong shaking of each site, joined across the picks that slowly growing shaking divides it into."""

import math

import numpy as np

from quakemesh.seismology.alarm_score import PATCH_AMPLITUDE_M_S2, STRONG_AMPLITUDE_M_S2
from quakemesh.seismology.picking.amplitude import CODA_RATIO
from quakemesh.seismology.types import BoolArray, Observation

SUSTAINED_DURATION_S = 1.0
"""Thunder, a sonic boom and an electrical glitch can all be strong, but not for this long."""

# Strong records have a median of 4 to 7 Hz. Thunder, buses, machines and sirens are mostly faster.
_QUAKE_FREQUENCY_HZ_MAX = 8.0
_SUSTAINED_AMPLITUDE_M_S2 = STRONG_AMPLITUDE_M_S2 / 2
# Faster shaking is strong from just below intensity 4.5. A near quake can have 20 Hz, so there is no limit.
_HIGH_FREQUENCY_AMPLITUDE_M_S2 = 0.4
_LASTING_DURATION_S = 2.0
# Steady shaking is reported at least every 12 s.
_REPORT_INTERVAL_S_MAX = 15.0
# The noise of an ADXL345 alone has peaks of 0.13 m/s².
_QUIET_AMPLITUDE_M_S2 = 0.2
_STEADY_RATIO = 0.5


class SiteRecords:
    """A pick without an onset continues the record of its site unless its shaking has decayed."""

    def __init__(self, site_count: int) -> None:
        self.start_times = np.full(site_count, -math.inf)
        """The arrival time of each record's first pick."""
        self.strong_times = np.full(site_count, math.inf)
        """When each record reached `STRONG_AMPLITUDE_M_S2`."""
        self.peaks = np.zeros(site_count)
        """It is 0 below `STRONG_AMPLITUDE_M_S2`."""
        self.is_strong = np.zeros(site_count, np.bool_)
        self._shaken_times = np.full(site_count, -math.inf)
        self._lasting_frequencies_hz = np.full(site_count, math.inf)

    def find_lasting_sites(self, frequency_hz_max: float = _QUAKE_FREQUENCY_HZ_MAX) -> BoolArray:
        """Return which records have `PATCH_AMPLITUDE_M_S2`, and were strong after an air wave would pass."""
        return (self._lasting_frequencies_hz <= frequency_hz_max) & (self.peaks >= PATCH_AMPLITUDE_M_S2)

    def add_pick(self, site: int, observation: Observation) -> None:
        interval_s = observation.arrival_time - self._shaken_times.item(site)
        if observation.has_onset or abs(interval_s) > _REPORT_INTERVAL_S_MAX:
            self.start_times[site], self._shaken_times[site] = observation.arrival_time, -math.inf
            if self.peaks.item(site):
                self.strong_times[site] = math.inf
                self.peaks[site], self.is_strong[site], self._lasting_frequencies_hz[site] = (
                    0.0,
                    False,
                    math.inf,
                )

    def add_amplitudes(self, site: int, observation: Observation, has_updates: bool) -> None:
        """`observation` may be of an earlier record, since only a site's first pick reports the decay."""
        duration_s, frequency_hz, peak = (
            observation.duration_s,
            observation.frequency_hz,
            observation.peak_amplitude,
        )
        time = observation.arrival_time + duration_s
        recent_peak = observation.recent_amplitude if duration_s else peak
        if time >= self._shaken_times.item(site):
            is_steady = recent_peak >= _STEADY_RATIO * peak
            if not is_steady and recent_peak < max(_QUIET_AMPLITUDE_M_S2, CODA_RATIO * peak):
                self._shaken_times[site] = -math.inf
            elif is_steady or recent_peak >= STRONG_AMPLITUDE_M_S2:
                self._shaken_times[site] = time
        if peak < STRONG_AMPLITUDE_M_S2:
            return
        if observation.arrival_time < self.start_times.item(site) - SUSTAINED_DURATION_S:
            return
        peak = self.peaks[site] = max(self.peaks.item(site), peak)
        if time < self.strong_times.item(site):
            self.strong_times[site] = time
        is_lasting = duration_s >= _LASTING_DURATION_S and recent_peak >= STRONG_AMPLITUDE_M_S2
        if is_lasting and 0 < frequency_hz < self._lasting_frequencies_hz.item(site):
            self._lasting_frequencies_hz[site] = frequency_hz
        if not has_updates or (
            duration_s >= SUSTAINED_DURATION_S
            and observation.recent_amplitude >= _SUSTAINED_AMPLITUDE_M_S2
            and (frequency_hz <= _QUAKE_FREQUENCY_HZ_MAX or peak >= _HIGH_FREQUENCY_AMPLITUDE_M_S2)
        ):
            self.is_strong[site] = True
