"""The detector of one district: picks and liveness in, detections out. It has no clock and no I/O."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from quakemesh.seismology.candidate import Candidate, associate_picks, build_window
from quakemesh.seismology.decision_rule import Verdict, judge_candidate
from quakemesh.seismology.noise_rates import compute_coda_rates, compute_precursor_rates
from quakemesh.seismology.pick_buffer import NODE_NOISE_RATE_HZ, UNCLAIMED, PickBuffer
from quakemesh.seismology.quorum import FOOTPRINT_RADIUS_KM, QUORUM_SITE_COUNT, select_quorum
from quakemesh.seismology.settings import DEFAULT_SETTINGS, DetectorSettings
from quakemesh.seismology.site_map import SiteMap
from quakemesh.seismology.tracker import Tracker
from quakemesh.seismology.types import (
    BoolArray,
    Detection,
    IndexArray,
    Observation,
    Solution,
    StationTable,
)
from quakemesh.seismology.wave_search import search_wave, thin_data

_HALF_WINDOW_S_MIN = 1.2
_HALF_WINDOW_S_MAX = 5.0
_HALF_WINDOW_S_PER_SPACING_KM = 0.6
_GATE_SIGMA_COUNT = 4.0
_DENSE_SITE_COUNT = 400
_FOCUS_DURATION_S = 1.0
_FOCUS_DENSITY_SHARE = 0.6
_LIVENESS_LOOKBACK_S = 6.0
_BLURRED_SIGMA_S = 0.25
_BLURRED_PICK_PROBABILITY = 0.55
_QUORUM_SEARCH_SITE_COUNT = 128
_SEARCH_INTERVAL_S_MIN = 0.035
_RETRY_INTERVAL_S = 0.1
_RETRY_DURATION_S = 1.5
_STORM_DURATION_S = 5.0


class Rejection(NamedTuple):
    """An unusual set of picks that is no quake: its first arrival time, centroid and RMS radius.

    Successive evaluations repeat it as it grows, and a quake is rejected until it has enough evidence.
    """

    time: float
    latitude: float
    longitude: float
    radius_km: float
    site_count: int
    verdict: Verdict


class Evaluation(NamedTuple):
    """`needs_poll`: silent nodes count against an unusual set of picks, so their liveness should be checked.

    `next_time` is when to call `evaluate` again if no input arrives. `rejection` is set if this call
    searched for a quake and found none.
    """

    detections: list[Detection]
    needs_poll: bool
    next_time: float | None
    rejection: Rejection | None = None


def _describe_rejection(sites: SiteMap, candidate: Candidate, verdict: Verdict) -> Rejection | None:
    if verdict is Verdict.QUAKE or len(candidate.sites) < QUORUM_SITE_COUNT:
        return None
    latitude, longitude = map(
        float, sites.projection.to_degrees(*sites.positions[:2, candidate.sites].mean(axis=1))
    )
    return Rejection(
        candidate.times.item(0), latitude, longitude, candidate.radius_km, len(candidate.sites), verdict
    )


class Detector:
    """Detects quakes among `node_indexes`, which are rows of `stations`. Every node is live at first."""

    def __init__(
        self, stations: StationTable, node_indexes: IndexArray, settings: DetectorSettings = DEFAULT_SETTINGS
    ) -> None:
        self._settings = settings
        self._rejection: Rejection | None = None
        self._stations = stations
        self._sites = SiteMap(stations, node_indexes)
        self._picks = PickBuffer(self._sites)
        self._tracker = Tracker(self._sites, self._picks, settings)
        self._focus_time: float | None = None
        self._retry_end_time = self._refused_time = -math.inf
        self._has_liveness_changed = False
        self.verdict: Verdict | None = None
        """The outcome of the latest search, or None if the picks were too few to search."""

    def add_observation(self, observation: Observation) -> None:
        """Add a pick, or update its amplitudes. Order and repetition do not matter."""
        self._picks.add_observation(observation)

    def set_live(self, node_indexes: IndexArray, is_live: BoolArray) -> None:
        self._has_liveness_changed |= self._sites.set_live(node_indexes, is_live)

    def set_known_events(self, solutions: Sequence[Solution]) -> None:
        """Replace the certified events, whose S waves and coda must not be taken for new quakes."""
        self._tracker.known_events = solutions

    def evaluate(self, now: float) -> Evaluation:
        """Process the input since the last call, and return every quake of the last 30 s."""
        self._rejection = None
        new_rows = self._picks.admit_rows(now)
        if self._tracker.has_tracks:
            self._tracker.update_tracks(now, has_new_rows=bool(new_rows))
        self._move_focus(new_rows, now)
        next_time = self._refused_time + _SEARCH_INTERVAL_S_MIN
        if not self._refused_time <= now < next_time:
            self.verdict, next_time = None, now + _RETRY_INTERVAL_S
            if self._focus_time is not None:
                self._search_quake(self._focus_time, now)
            self._refused_time = -math.inf if self.verdict in (None, Verdict.QUAKE) else now
        is_pending = self._refused_time > -math.inf
        if not is_pending or now >= self._retry_end_time:
            self._focus_time, next_time = None, math.inf
        detections, update_time = self._tracker.list_detections(now)
        next_time = min(next_time, update_time)
        # The storm of a confirmed quake needs no poll, nor does its coda, but a second quake may.
        needs_poll = is_pending and all(
            self.verdict is not Verdict.BACKGROUND and now - item.solution.onset_time > _STORM_DURATION_S
            for item in detections
        )
        return Evaluation(
            detections, needs_poll, None if next_time == math.inf else next_time, self._rejection
        )

    def _move_focus(self, new_rows: range, now: float) -> None:
        """Center the search on the new unclaimed picks. They can be old, after a failover or a partition."""
        picks = self._picks
        times = picks.times[new_rows.start :][picks.claims[new_rows.start :] == UNCLAIMED]
        if self._has_liveness_changed:
            self._has_liveness_changed = False
            is_recent = picks.times + picks.delays_s > now - _LIVENESS_LOOKBACK_S
            times = picks.times[is_recent & (picks.claims == UNCLAIMED)]
        if not len(times):
            return
        if len(times) > 1:
            times.sort()
            counts = times.searchsorted(times + _FOCUS_DURATION_S) - np.arange(len(times))
            # The first dense group is the P wave, even if the S wave has more picks.
            first = (counts > _FOCUS_DENSITY_SHARE * counts.max()).argmax()
            times = times[first + counts[first] // 2 :]
        self._focus_time, self._retry_end_time = times.item(0), now + _RETRY_DURATION_S

    def _search_quake(self, focus_time: float, now: float) -> None:
        sites, picks = self._sites, self._picks
        spacing_km = sites.aperture_km / math.sqrt(max(sites.live_site_count, 1))
        half_window_s = min(
            _HALF_WINDOW_S_MIN + _HALF_WINDOW_S_PER_SPACING_KM * spacing_km, _HALF_WINDOW_S_MAX
        )
        rows = ((np.abs(picks.times - focus_time) <= half_window_s) & (picks.claims == UNCLAIMED)).nonzero()[
            0
        ]
        # Picks from before a partition cannot be judged, since their silent neighbors no longer count.
        if (
            not self._is_unusual(rows, focus_time, half_window_s)
            or sites.is_live[picks.sites[rows]].mean() < 0.5
        ):
            return
        candidate = self._test_window(picks.drop_repeats(rows), focus_time + half_window_s, now)
        is_blurred = (
            candidate.wave.sigma_s > _BLURRED_SIGMA_S
            and candidate.wave.pick_probability > _BLURRED_PICK_PROBABILITY
        )
        if self.verdict is Verdict.COMMON_CAUSE and is_blurred and not sites.has_other_districts:
            # Near the epicenter, the fit can merge P and S into one diffuse wave. The first half is P.
            end_time = candidate.times.item(len(candidate.times) // 2)
            self._test_window(picks.drop_repeats(rows[picks.times[rows] <= end_time]), end_time, now)

    def _test_window(self, rows: IndexArray, end_time: float, now: float) -> Candidate:
        """Fit a wave to `rows`, set `verdict`, and start a track if the wave is a quake."""
        sites, picks = self._sites, self._picks
        waves = self._tracker.list_waves(now)
        coda_rates_hz = compute_coda_rates(waves, sites.positions[:, picks.sites[rows]], picks.times[rows])
        rates_hz = picks.noise_rates_hz[rows] + compute_precursor_rates(sites, picks, rows) + coda_rates_hz
        window = build_window(sites, picks, rows, rates_hz, now, end_time)
        candidate = associate_picks(sites, window, search_wave(thin_data(window.data))[0])
        is_in_coda = 2 * int(np.count_nonzero(coda_rates_hz)) > len(rows)
        self.verdict = judge_candidate(sites, picks, candidate, now, is_in_coda, self._settings)
        if self.verdict is Verdict.QUAKE:
            observations = picks.get_all_observations(candidate.rows[:_QUORUM_SEARCH_SITE_COUNT])
            if select_quorum(self._stations, observations) is None:
                self.verdict = Verdict.NO_QUORUM
            else:
                self._tracker.start_track(candidate, is_in_coda, now)
        self._rejection = _describe_rejection(sites, candidate, self.verdict)
        return candidate

    def _is_unusual(self, rows: IndexArray, focus_time: float, half_window_s: float) -> bool:
        """Return whether `rows` are too many for background noise or coda and, if dense, for one burst."""
        sites, picks = self._sites, self._picks
        expected_count = sites.live_site_count * NODE_NOISE_RATE_HZ * half_window_s
        if self._tracker.has_tracks and sites.live_site_count >= _DENSE_SITE_COUNT:
            is_preceding = np.abs(picks.times - (focus_time - 1.5 * half_window_s)) < half_window_s / 2
            expected_count += int(np.count_nonzero(is_preceding & (picks.claims == UNCLAIMED)))
        count_min = max(QUORUM_SITE_COUNT, expected_count + _GATE_SIGMA_COUNT * math.sqrt(expected_count) + 1)
        if len(rows) < count_min or sites.live_site_count < _DENSE_SITE_COUNT:
            return len(rows) >= count_min
        positions = sites.positions[:2, picks.sites[rows]]
        offsets = positions - np.sort(positions)[:, len(rows) // 2, None]
        return bool(np.count_nonzero(np.hypot(*offsets) > FOOTPRINT_RADIUS_KM) >= count_min)
