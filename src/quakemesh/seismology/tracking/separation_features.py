"""The measurements that compare a later wave with a known quake. They are the inputs of `separation`.

Times and ratios are on a logarithmic scale. A measurement that the picks do not allow is 0.
"""

import math
from typing import NamedTuple

import numpy as np

from quakemesh.seismology.association.pick_buffer import PickBuffer
from quakemesh.seismology.association.site_map import SiteMap
from quakemesh.seismology.association.wave_search import select_evenly
from quakemesh.seismology.geometry import compute_distance_km, compute_median
from quakemesh.seismology.ground_motion import (
    S_HORIZONTAL_SOIL,
    S_MINUS_P_S_PER_KM,
    compute_peak_acceleration,
)
from quakemesh.seismology.quorum import QUORUM_SITE_COUNT
from quakemesh.seismology.tracking.events import compute_s_delay_s_max
from quakemesh.seismology.tracking.solutions import Onset, get_onset
from quakemesh.seismology.tracking.source import MISFIT_FLOOR_S, fit_phase_lines
from quakemesh.seismology.tracking.track import ShakingState, Track
from quakemesh.seismology.types import FloatArray, IndexArray, PhaseHint, Solution

_PICK_COUNT_MAX = 96
_SLOWEST_P_VELOCITY_KM_S = 5.0
_LEAD_S_MIN = 1.0
_UPDATE_DELAY_S = 0.5
_AMPLITUDE_MIN_M_S2 = 0.003
_LINE_NAMES = ("p_delay", "s_delay", "p_misfit", "s_misfit", "moveout")


class KnownQuake(NamedTuple):
    """`site_arrivals` are the predicted P times at every site. `track` is None if its picks were missed.

    `certified_solution` is the committee's estimate of a tracked quake, and `certified_arrivals` its P times.
    """

    solution: Solution
    site_arrivals: FloatArray
    track: Track | None = None
    certified_solution: Solution | None = None
    certified_arrivals: FloatArray | None = None


class LaterWave:
    """A sample of the picks of `track`, and the `features` that depend on no known quake.

    All its times are `clock_step_s` earlier than the nodes reported them.
    """

    def __init__(self, sites: SiteMap, picks: PickBuffer, track: Track, clock_step_s: float = 0.0) -> None:
        self.track, self._sites, self._picks = track, sites, picks
        self._rows = select_evenly(track.find_rows(), _PICK_COUNT_MAX)
        self._site_indexes = select_evenly(np.flatnonzero(track.site_has_pick), _PICK_COUNT_MAX)
        self._times = track.site_times[self._site_indexes] - clock_step_s
        self._onset = track.onset._replace(time=track.onset.time - clock_step_s)
        self._features = self._measure_wave() | self._measure_shaking()

    def compare_quake(self, quake: KnownQuake) -> dict[str, float]:
        """Return all features. This wave may be a new quake: only the state of `quake` before it counts."""
        known, time = quake.track, self._onset.time
        state = known.get_state_before(time) if known else ShakingState(time, quake.solution, False)
        certified = quake.certified_solution or quake.solution
        certified_arrivals = (
            quake.site_arrivals if quake.certified_arrivals is None else quake.certified_arrivals
        )
        return (
            self._features
            | self._compare_onsets(quake)
            | self._compare_source("own", state.solution, quake.solution, quake.site_arrivals)
            | self._compare_source("certified", certified, certified, certified_arrivals)
            | self._compare_shaking(state)
            | self._compare_picks(known)
        )

    def _measure_wave(self) -> dict[str, float]:
        track, solution, sites = self.track, self.track.solution, self._sites
        residuals_s = track.site_times[self._site_indexes] - track.site_arrivals[self._site_indexes]
        passed_count = int(np.count_nonzero(sites.is_live & (track.site_arrivals < track.horizon_time)))
        _, vertical_count, horizontal_count = track.hint_counts.tolist()
        hint_count = max(track.hint_counts.sum(), 1)
        return {
            "has_updates": self._picks.has_amplitude_updates,
            "live_site_count": math.log1p(sites.live_site_count),
            "aperture": math.log1p(sites.aperture_km),
            "age": math.asinh(2 * (track.horizon_time - track.onset.time)),
            "site_count": math.log(solution.site_count),
            "pick_share": solution.site_count / max(passed_count, solution.site_count),
            "scatter": math.log(track.wave.sigma_s),
            "misfit": math.log(np.abs(residuals_s).mean() + MISFIT_FLOOR_S),
            "time_spread": math.log(_measure_spread_s(self._times)),
            "is_fitted_as_s": track.wave.is_s_wave,
            "path": math.log(_compute_path_km(solution, track.onset)),
            "uncertainty": math.log(solution.horizontal_uncertainty_km),
            "magnitude": solution.magnitude,
            "vertical_share": vertical_count / hint_count,
            "horizontal_share": horizontal_count / hint_count,
            "is_vertical": track.phase_hint is PhaseHint.P,
            "is_horizontal": track.phase_hint is PhaseHint.S,
            "has_own_s_wave": track.has_own_s_wave(),
        }

    def _measure_shaking(self) -> dict[str, float]:
        """Sensors that stop during shaking trigger too, but their amplitudes then only decay."""
        shaking = self.track.onset_shaking
        is_updated = shaking.durations_s > 0
        _, growth, persistence, _ = shaking.compute_measures()
        columns = np.array([np.log1p(4 * shaking.durations_s), growth, persistence])[:, is_updated]
        medians = compute_median(columns).tolist() if is_updated.any() else [0.0] * len(columns)
        return dict(zip(("record_duration", "growth", "persistence"), medians, strict=True)) | {
            "updated_share": is_updated.mean(),
            "peak": _compute_log_amplitude(compute_median(shaking.peak_amplitudes).item()),
        }

    def _compare_onsets(self, quake: KnownQuake) -> dict[str, float]:
        first, second, onset = quake.solution, self.track.solution, get_onset(quake.solution)
        elapsed_s = self._onset.time - onset.time
        onsets_km = float(compute_distance_km(*onset[1:], *self._onset[1:]))
        epicenters_km = float(
            compute_distance_km(first.latitude, first.longitude, second.latitude, second.longitude)
        )
        arrivals = quake.site_arrivals[self._site_indexes]
        is_shaken = (self._times < arrivals) & (arrivals < self.track.start_time - _UPDATE_DELAY_S)
        return {
            "elapsed": math.asinh(elapsed_s),
            "elapsed_linear": elapsed_s,
            "delay_after_p_wave": math.asinh(abs(elapsed_s) - onsets_km / _SLOWEST_P_VELOCITY_KM_S),
            "onset_distance": math.log1p(onsets_km),
            "epicenter_distance": math.log1p(epicenters_km),
            # Noise just ahead of a quake seems to grow.
            "shaken_share": is_shaken.mean(),
        }

    def _compare_source(
        self, prefix: str, earlier: Solution, latest: Solution, site_arrivals: FloatArray
    ) -> dict[str, float]:
        onset, arrivals = get_onset(latest), site_arrivals[self._site_indexes]
        features = _compare_times(arrivals - onset.time, self._times - onset.time) | {
            "leading_share": np.mean(self._times < arrivals - _LEAD_S_MIN),
            "expected_s_delay": math.asinh(S_MINUS_P_S_PER_KM * _compute_path_km(earlier, onset)),
            "s_delay_max": math.asinh(compute_s_delay_s_max(earlier)),
            "uncertainty": math.log(max(earlier.horizontal_uncertainty_km, 0.0) + 0.1),
            "magnitude": earlier.magnitude,
            "magnitude_uncertainty": earlier.magnitude_uncertainty,
            "site_count": math.log1p(max(earlier.site_count, 0)),
        }
        return {f"{prefix}_{name}": value for name, value in features.items()}

    def _compare_shaking(self, state: ShakingState) -> dict[str, float]:
        solution, picks = state.solution, self._picks
        distance_km = compute_distance_km(solution.latitude, solution.longitude, *self._onset[1:])
        s_peak = compute_peak_acceleration(
            S_HORIZONTAL_SOIL, solution.magnitude, distance_km, solution.depth_km
        )
        ratios = np.zeros(0)
        if state.site_peaks is not None and state.time <= self._onset.time:
            peaks, earlier_peaks = picks.onset_peaks[self._rows], state.site_peaks[picks.sites[self._rows]]
            is_known = (peaks > 0) & (earlier_peaks > 0)
            ratios = np.log(peaks[is_known] / earlier_peaks[is_known])
        updated_time = get_onset(solution).time + state.updated_duration_s
        return {
            "predicted_s_peak": _compute_log_amplitude(float(s_peak)),
            "earlier_peak": _compute_log_amplitude(state.peak_amplitude),
            "site_peak_ratio": compute_median(ratios).item() if len(ratios) else 0.0,
            "is_sustained": state.is_sustained,
            "earlier_recent_share": state.recent_share,
            "earlier_duration": math.asinh(state.record_duration_s),
            "update_gap": math.asinh(self._onset.time - updated_time),
            "has_recorded_s_wave": state.has_recorded_s_wave,
        }

    def _compare_picks(self, known: Track | None) -> dict[str, float]:
        """Compare the picks of the same sites, in which the sites' delays and orientations cancel."""
        features = dict.fromkeys(_PICK_FEATURE_NAMES, 0.0)
        if known is None:
            return features
        track, is_shared = self.track, known.site_has_pick[self._site_indexes]
        shared_sites = self._site_indexes[is_shared]
        residuals_s = np.abs(known.site_times - track.site_arrivals)[known.site_has_pick]
        s_delay_s = known.measure_s_delay_s(track.site_arrivals)
        features |= {
            "is_tracked": True,
            "known_scatter": math.log(known.wave.sigma_s),
            "known_is_fitted_as_s": known.wave.is_s_wave,
            "known_horizontal_share": known.site_is_horizontal[known.site_has_pick].mean(),
            "known_misfit": math.log(compute_median(residuals_s).item() + MISFIT_FLOOR_S),
            "known_live_share": known.count_live_sites() / len(residuals_s),
            "shared_site_share": is_shared.mean(),
            "excessive_share": known.find_excessive_picks()[self._rows].sum() / max(len(self._rows), 1),
            "has_picked_s_wave": math.isfinite(s_delay_s),
            "picked_s_delay": math.asinh(s_delay_s) if math.isfinite(s_delay_s) else 0.0,
        }
        if len(shared_sites) >= QUORUM_SITE_COUNT:
            features |= self._compare_shared_sites(known, shared_sites, self._times[is_shared])
        return features

    def _compare_shared_sites(self, known: Track, sites: IndexArray, times: FloatArray) -> dict[str, float]:
        lines = _compare_times(known.site_times[sites] - known.onset.time, times - known.onset.time)
        turns = self.track.site_is_horizontal[sites].astype(np.int64) - known.site_is_horizontal[sites]
        return {f"shared_{name}": value for name, value in lines.items()} | {
            "shared_site_count": math.log(len(sites)),
            "turned_horizontal_share": float(np.mean(turns > 0)),
            "turned_vertical_share": float(np.mean(turns < 0)),
        }


_PICK_FEATURE_NAMES = (
    *("is_tracked", "known_scatter", "known_is_fitted_as_s", "known_horizontal_share", "known_misfit"),
    *("known_live_share", "shared_site_share", "excessive_share", "has_picked_s_wave", "picked_s_delay"),
    *("shared_site_count", "turned_horizontal_share", "turned_vertical_share"),
    *(f"shared_{name}" for name in _LINE_NAMES),
)


def _compare_times(p_times_s: FloatArray, times_s: FloatArray) -> dict[str, float]:
    """Every phase of one source is a linear function of its P times (the Wadati line), whatever its depth.

    The slope is 1 for the P wave of any part of the rupture, and the velocity ratio for an S wave.
    """
    delays_s, misfits_s = fit_phase_lines(p_times_s, times_s)
    values = (
        math.asinh(delays_s.item(0)),
        math.asinh(delays_s.item(1 + misfits_s[1:].argmin())),
        math.log(misfits_s.item(0) / MISFIT_FLOOR_S),
        math.log(misfits_s[1:].min() / MISFIT_FLOOR_S),
        math.log(_measure_spread_s(p_times_s) / MISFIT_FLOOR_S),
    )
    return dict(zip(_LINE_NAMES, values, strict=True))


def _measure_spread_s(times: FloatArray) -> float:
    return float(np.abs(times - compute_median(times)).mean()) + MISFIT_FLOOR_S


def _compute_path_km(solution: Solution, onset: Onset) -> float:
    distance_km = compute_distance_km(solution.latitude, solution.longitude, *onset[1:])
    return math.hypot(distance_km, solution.depth_km, 1.0)


def _compute_log_amplitude(amplitude: float) -> float:
    return math.log1p(amplitude / _AMPLITUDE_MIN_M_S2)
