"""Decides whether later evidence shows that a confirmed wave was no quake.

Cancelling a real warning is far worse than leaving a false one to the operator, so any one sign of a quake
protects a wave for good.
"""

import math
import statistics

import numpy as np

from quakemesh.seismology.association.pick_buffer import PickBuffer
from quakemesh.seismology.association.site_map import SiteMap
from quakemesh.seismology.association.trigger_counts import NODE_NOISE_RATE_HZ
from quakemesh.seismology.association.wave import compute_logistic
from quakemesh.seismology.association.wave_search import select_evenly
from quakemesh.seismology.tracking.track import Track
from quakemesh.seismology.types import BoolArray

_BACKLOG_DELAY_S = 1.8
_FIRST_CHECK_DELAY_S = 2.0
_LAST_CHECK_DELAY_S = 12.0
_CHECK_INTERVAL_S = 0.5
# Long enough for two polls, so that unreachable nodes no longer count as silent.
_CONFIRMATION_S = 2.0
_SAMPLE_SIZE = 96

_OUTAGE_SHARE_MAX = 0.15
_STRONG_PEAK_M_S2 = 0.09
_TRAVELING_SITE_COUNT = 40
_TRAVELING_MOVEOUT_SIGMA_COUNT = 2.0

_RECORD_DURATION_S_MIN = 1.0
_RECORDED_SHARE_MIN = 0.7
_IMPULSE_AMPLITUDE_RATIO = 0.08
_IMPULSE_SHARE_MIN = 0.8
# A smaller quake can be over within a second.
_IMPULSE_MAGNITUDE_MIN = 3.5

_NEIGHBOR_COUNT = 8
_SLOWEST_WAVE_KM_S = 3.0
_PICK_DELAY_S_MAX = 1.5
# The steepest decay of a quake: the log odds of a pick fall by 3.3 ln(1 + distance / 6 km).
_LOG_ODDS_DECAY = 3.3
_DECAY_DISTANCE_KM = 6.0
_PICKING_RATIO_MAX = 0.35
_MISSING_SITE_COUNT_MIN = 20


class Refutation:
    """Checks one track in its first seconds. Call `check_track` at `next_check_time`."""

    def __init__(self, sites: SiteMap, picks: PickBuffer, track: Track, now: float) -> None:
        self._sites = sites
        self._picks = picks
        self._track = track
        self._has_stayed_live = sites.is_live.copy()
        self._live_site_count = sites.live_site_count
        self._end_time = now + _LAST_CHECK_DELAY_S
        self._contradiction_count = 0
        self._has_lasted = False
        # A backlog may be incomplete, so its missing picks are not silence.
        is_backlog = track.clock_error_s < -_BACKLOG_DELAY_S
        # One late pick can complete a quorum after the shaking has decayed, which then resembles an impulse.
        is_backlog |= now - track.site_times[track.site_has_pick].max() > _FIRST_CHECK_DELAY_S
        self.next_check_time = math.inf if is_backlog else now + _FIRST_CHECK_DELAY_S

    @property
    def needs_poll(self) -> bool:
        return self._contradiction_count > 0 and self.next_check_time < math.inf

    def check_track(self, now: float) -> bool:
        """Return whether the evidence has contradicted the track for `_CONFIRMATION_S` without a break."""
        self._has_stayed_live &= self._sites.is_live
        self.next_check_time = math.inf
        # A quake cuts off nodes, and noise does not.
        has_outage = self._has_stayed_live.sum() < (1 - _OUTAGE_SHARE_MAX) * self._live_site_count
        if has_outage or now > self._end_time or self._has_traveled():
            return False
        self._contradiction_count = self._contradiction_count + 1 if self._is_contradicted(now) else 0
        if self._contradiction_count * _CHECK_INTERVAL_S > _CONFIRMATION_S:
            return True
        self.next_check_time = now + _CHECK_INTERVAL_S
        return False

    def _has_traveled(self) -> bool:
        """Return whether the wave crossed more sites than a burst covers, at a clearly seismic speed."""
        arrivals = self._track.site_arrivals[self._track.site_has_pick]
        return len(arrivals) >= _TRAVELING_SITE_COUNT and bool(
            arrivals.std() > _TRAVELING_MOVEOUT_SIGMA_COUNT * self._track.wave.sigma_s
        )

    def _is_contradicted(self, now: float) -> bool:
        detection = self._track.detection
        peaks, recent_peaks, durations_s = np.array(
            [(item.peak_amplitude, item.recent_amplitude, item.duration_s) for item in detection.observations]
        ).T
        is_recorded = durations_s >= _RECORD_DURATION_S_MIN
        # If the updates of the known picks are late, so are the picks that seem to be missing.
        if self._picks.has_amplitude_updates and is_recorded.mean() < _RECORDED_SHARE_MIN:
            return False
        is_impulse = is_recorded & (recent_peaks > 0) & (recent_peaks < _IMPULSE_AMPLITUDE_RATIO * peaks)
        # In the end a quake decays too.
        self._has_lasted |= is_impulse.mean() < _IMPULSE_SHARE_MIN
        if (
            not self._has_lasted
            and detection.solution.magnitude >= _IMPULSE_MAGNITUDE_MIN
            and not self._has_second_arrival()
        ):
            return True
        return bool(statistics.median(peaks) < _STRONG_PEAK_M_S2) and self._has_stopped(now)

    def _has_second_arrival(self) -> bool:
        picks, track = self._picks, self._track
        count = np.count_nonzero(picks.times > track.site_times[picks.sites])
        return bool(count > (1 - _IMPULSE_SHARE_MIN) * track.solution.site_count)

    def _has_stopped(self, now: float) -> bool:
        """Return whether far fewer sites picked than the weakest quake with these picks would trigger.

        Where most sites feel a quake, many a little further away do too, whatever their sensors' threshold.
        """
        track = self._track
        live_sites = np.flatnonzero(self._has_stayed_live | track.site_has_pick)
        if len(live_sites) < track.solution.site_count / _PICKING_RATIO_MAX + _NEIGHBOR_COUNT:
            return False
        sample = select_evenly(np.flatnonzero(track.site_has_pick), _SAMPLE_SIZE)
        east_km, north_km = self._sites.positions[:2].astype(np.float32)
        squares_km2 = sum((axis[sample, None] - axis[live_sites]) ** 2 for axis in (east_km, north_km))
        distances_km = np.sqrt(squares_km2)
        neighbors = distances_km.argpartition(_NEIGHBOR_COUNT, axis=1)[:, : _NEIGHBOR_COUNT + 1]
        picking_count = statistics.median(track.site_has_pick[live_sites[neighbors]].sum(axis=1)) - 1
        log_odds = math.log((max(picking_count, 0) + 0.5) / (_NEIGHBOR_COUNT - picking_count + 0.5))
        gaps_km = distances_km.min(axis=0).astype(np.float64)
        due_times = track.site_times[sample][distances_km.argmin(axis=0)] + gaps_km / _SLOWEST_WAVE_KM_S
        probabilities = compute_logistic(log_odds - _LOG_ODDS_DECAY * np.log1p(gaps_km / _DECAY_DISTANCE_KM))
        expected_count = probabilities[due_times + _PICK_DELAY_S_MAX < now].sum()
        start_time = track.onset.time - _PICK_DELAY_S_MAX
        noise_count = NODE_NOISE_RATE_HZ * (now - start_time) * len(live_sites)
        count = max(self._find_picking_sites(start_time).sum() - noise_count, track.solution.site_count)
        return bool(
            count < min(_PICKING_RATIO_MAX * expected_count, expected_count - _MISSING_SITE_COUNT_MIN)
        )

    def _find_picking_sites(self, start_time: float) -> BoolArray:
        """Count any pick, since the fit may be wrong or a real quake may have followed the noise."""
        picking_sites = self._picks.sites[self._picks.times > start_time]
        return np.bincount(picking_sites, minlength=self._sites.site_count) > 0
