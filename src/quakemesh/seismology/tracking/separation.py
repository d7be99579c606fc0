"""Decides whether a wave is a later phase of a known quake, or a quake of its own."""

import math
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from quakemesh.seismology.geometry import compute_distance_km, compute_median
from quakemesh.seismology.ground_motion import S_HORIZONTAL_SOIL, compute_peak_acceleration
from quakemesh.seismology.picking.amplitude import DECAY_UPDATE_DURATIONS_S, UPDATE_DURATIONS_S
from quakemesh.seismology.quorum import QUORUM_SITE_COUNT
from quakemesh.seismology.tracking.events import (
    can_share_p_wave,
    compute_s_delay_s_max,
    is_same_p_wave,
    is_same_quake,
)
from quakemesh.seismology.tracking.solutions import get_onset, mark_separation
from quakemesh.seismology.tracking.source import (
    MISFIT_FLOOR_S,
    MISFIT_RATIO_MAX,
    VP_VS_RATIOS,
    fit_phase_lines,
    repeats_moveout,
)
from quakemesh.seismology.tracking.track import ONSET_LEAD_S_MAX, ShakingState, Track
from quakemesh.seismology.types import PICK_AGE_S_MAX, FloatArray, PhaseHint, Solution

_MODEL_ERROR_S = 0.15
# The median misfit of one phase is 0.7 sigma. This allows for the error of that median among few picks.
_SAMPLING_SIGMA_COUNT = 3.0
_EPICENTER_SIGMA_COUNT = 3.0
_CHANCE_SITE_COUNT_MAX = 16
_CHANCE_SITE_SHARE_MAX = 0.2
_RUPTURE_S_AT_M5 = 2.0
_RUPTURE_DECADES_PER_MAGNITUDE = 0.45
# For this long, a large rupture can radiate as little as a small quake.
_NUCLEATION_S_MAX = 2.0
_RUPTURE_VELOCITY_KM_S = 3.0
_CODA_S = 10.0
_UPDATE_DELAY_S = 0.5
_LOCATED_UNCERTAINTY_KM = 6.0
_LOCATED_SITE_COUNT = 12
_LEAD_S_MIN = 1.0
_REGIONAL_DISTANCE_RATIO = 5.0
_S_DELAY_MARGIN_S = 1.0
# Scattering spreads the picks of a distant S wave over seconds.
_S_DELAY_RATIO_MAX = 1.3
_REGIONAL_S_DELAY_S_MAX = 36.0  # About 300 km.
_SHARED_WARNING_S_MAX = PICK_AGE_S_MAX / 2
_REPEAT_SITE_COUNT_MIN = 5
_REPEAT_SITE_SHARE_MIN = 0.6
_S_TO_OWN_MISFIT_RATIO_MAX = 1.4
# An S wave is usually two to five times as strong as its P wave.
_PHASE_PEAK_RATIO_MAX = 8.0
# The median deviation that clock errors and the search for the onset give to simultaneous picks.
_SIMULTANEOUS_DEVIATION_S_MAX = 0.05
# By the first update, the picker's high-pass filter has reduced a step to under 0.4 of its peak.
_STEP_RECENT_SHARE_MAX = 0.5
_STEP_GROWTH_RATIO_MAX = 1.5


class KnownQuake(NamedTuple):
    """`site_arrivals` are the predicted P times at every site. `track` is None if its picks were missed.

    `certified_solution` is the committee's estimate of a tracked quake, and `certified_arrivals` its P times.
    """

    solution: Solution
    site_arrivals: FloatArray
    track: Track | None = None
    certified_solution: Solution | None = None
    certified_arrivals: FloatArray | None = None

    @property
    def wider_solution(self) -> Solution | None:
        """The certified estimate if it has more sites. A district with few P picks underestimates a quake."""
        certified = self.certified_solution
        return certified if certified and certified.site_count > self.solution.site_count else None


def explains_track(quake: KnownQuake, track: Track, live_site_count: int) -> bool:
    """Return whether `quake` can have caused the picks of `track`."""
    solution, rupture_s = quake.solution, _compute_rupture_s_max(quake, track)
    return (
        _is_inseparable(solution, track)
        or (quake.track is not None and _may_continue_p_wave(quake.track, quake.certified_arrivals, track))
        or (quake.track is not None and _may_continue_rupture(quake.track, rupture_s, track))
        or _was_shaken_before_confirmation(quake, track)
        or _may_be_coda(quake, rupture_s, track, live_site_count)
        or any(_fits_phase(quake, rupture_s, track, error_s) for error_s in {0.0, track.clock_error_s})
        or _fits_certified_s_wave(quake, track)
        or _has_s_moveout(quake, track)
        or _may_be_sensor_failure(solution, rupture_s, track)
    )


def is_horizontal_shaking(quake: KnownQuake, track: Track) -> bool:
    """Return whether `track` is an S wave, or is horizontal while `quake` still shakes.

    The P wave of a shallow quake is horizontal too, so afterwards the moveout must be that of its S wave.
    """
    if _repeats_p_wave(quake, track):
        return False
    if track.phase_hint is not PhaseHint.S:
        # The first few picks of an S wave can be too evenly divided for a hint.
        was_horizontal = quake.track.site_is_horizontal if quake.track else np.False_
        return (
            2 * int((track.site_is_horizontal & ~was_horizontal).sum()) >= track.solution.site_count
            and _is_late(quake, track)
            and not _has_ended_before(quake, track)
            and _fits_regional_s_wave(quake, track)
        )
    if track.wave.is_s_wave:
        return True
    duration_s = _compute_rupture_s_max(quake, track) + _CODA_S
    delay_s = compute_median(_compute_line_delays_s(quake, track, np.array(VP_VS_RATIOS))).min()
    if delay_s > _measure_s_delay_s_max(quake, track) + duration_s or _has_ended_before(quake, track):
        return False
    solutions = filter(None, (quake.solution, quake.certified_solution))
    is_shaking = any(is_in_shaking(item, track.solution, duration_s) for item in solutions)
    return is_shaking or _fits_regional_s_wave(quake, track)


def _has_s_moveout(quake: KnownQuake, track: Track) -> bool:
    """Return whether `track` crosses the sites along the P wave of `quake`, but clearly at the speed of S.

    The S wave of a real record can have a mixed polarization. But the P wave of a quake at half the depth has
    that moveout too, so no P wave from any source may fit `track` as well.
    """
    if not track.wave.is_s_wave:
        return False
    onset_time, has_pick = get_onset(quake.solution).time, track.site_has_pick
    times = track.site_times[has_pick]
    delays_s, misfits_s = fit_phase_lines(quake.site_arrivals[has_pick] - onset_time, times - onset_time)
    own_misfit_s = np.abs(times - track.site_arrivals[has_pick]).mean() + MISFIT_FLOOR_S
    limit_s = min(MISFIT_RATIO_MAX * misfits_s[0], _S_TO_OWN_MISFIT_RATIO_MAX * own_misfit_s)
    return bool(misfits_s[1:].min() < limit_s and 0 < delays_s[1:].mean() < _REGIONAL_S_DELAY_S_MAX)


def _repeats_p_wave(quake: KnownQuake, track: Track) -> bool:
    """Return whether most sites of `quake` have picked `track` with the same moveout and polarization."""
    if (known := quake.track) is None or known.wave.is_s_wave:
        return False
    is_shared = known.site_has_pick & track.site_has_pick
    return bool(
        is_shared.sum() >= max(_REPEAT_SITE_COUNT_MIN, _REPEAT_SITE_SHARE_MIN * known.count_live_sites())
        and (known.site_is_horizontal == track.site_is_horizontal)[is_shared].mean() > 0.5
        and repeats_moveout(known.site_times[is_shared], track.site_times[is_shared])
    )


def _fits_regional_s_wave(quake: KnownQuake, track: Track) -> bool:
    """A small network puts a regional quake far too near, so an S wave that is still due can be far later."""
    if math.isfinite(_measure_s_delay_s_max(quake, track)):
        return False
    limit_s = min(
        _REGIONAL_DISTANCE_RATIO * _compute_earlier_s_delay_s_max(quake, track), _REGIONAL_S_DELAY_S_MAX
    )
    return _has_constant_delay(track, _compute_line_delays_s(quake, track, np.array(VP_VS_RATIOS)), limit_s)


def _measure_s_delay_s_max(quake: KnownQuake, track: Track) -> float:
    """Return a limit of the time from P to S, which is infinite unless S was picked before `track`."""
    delay_s = quake.track.measure_s_delay_s(track.site_arrivals) if quake.track else math.inf
    return max(delay_s + _S_DELAY_MARGIN_S, _S_DELAY_RATIO_MAX * delay_s)


def _is_late(quake: KnownQuake, track: Track) -> bool:
    """Return whether the alert of `quake` expires too soon to warn of `track`."""
    return track.onset.time - get_onset(quake.solution).time >= _SHARED_WARNING_S_MAX


def _has_ended_before(quake: KnownQuake, track: Track) -> bool:
    """Return whether `track` is late, and both the records and the distance show that the S wave has passed.

    Neither suffices: the P wave of a regional quake also grows, and its distance can be underestimated.
    """
    if quake.track is None or not _is_late(quake, track):
        return False
    state = quake.track.get_state_before(track.onset.time)
    limit_s = _S_DELAY_RATIO_MAX * _compute_earlier_s_delay_s_max(quake, track)
    is_overdue = track.onset.time - quake.track.onset.time > limit_s
    return is_overdue and state.has_recorded_s_wave and not state.is_sustained


def _compute_earlier_s_delay_s_max(quake: KnownQuake, track: Track) -> float:
    """Use the estimate before `track`, whose absorbed shaking makes `quake` seem distant."""
    solution = quake.track.get_state_before(track.onset.time).solution if quake.track else quake.solution
    return max(map(compute_s_delay_s_max, filter(None, (solution, quake.wider_solution))))


def needs_own_warning(quake: KnownQuake, track: Track) -> bool:
    """Return whether `track` is too strong for a phase of `quake`, and too late to raise its alert instead.

    The uncertain distance of a tiny quake allows an S wave half a minute later, when that alert has expired.
    """
    is_too_strong = _is_late(quake, track) and _exceeds_s_wave(quake, track)
    if quake.track is not None:
        rows = track.find_rows()
        is_too_strong |= 2 * int(quake.track.find_excessive_picks()[rows].sum()) > len(rows)
    return is_too_strong and not _is_inseparable(quake.solution, track)


def _exceeds_s_wave(quake: KnownQuake, track: Track) -> bool:
    solution, (time, *position) = quake.solution, track.onset
    earlier_peak = quake.track.get_state_before(time).peak_amplitude if quake.track else 0.0
    if not earlier_peak:
        distance_km = compute_distance_km(solution.latitude, solution.longitude, *position)
        earlier_peak = float(compute_peak_acceleration(S_HORIZONTAL_SOIL, solution.magnitude, distance_km))
    return track.peak_amplitude > _PHASE_PEAK_RATIO_MAX * earlier_peak


def is_phase_or_coda(quake: KnownQuake, track: Track, live_site_count: int) -> bool:
    """Like `explains_track`, but a later P wave is never taken for a further part of the rupture.

    That doubt is harmless only while the shaking of the absorbed wave can raise the alert of `quake`.
    """
    if _is_inseparable(quake.solution, track) or is_same_p_wave(quake.solution, track.solution):
        return True
    return track.phase_hint is not PhaseHint.P and (
        _may_be_coda(quake, 0.0, track, live_site_count)
        or _fits_phase(quake, 0.0, track, 0.0)
        or _fits_certified_s_wave(quake, track)
    )


def _is_inseparable(solution: Solution, track: Track) -> bool:
    """Two tracks that the committee takes for one quake would overwrite each other there."""
    return is_same_quake(solution, mark_separation(track.solution, get_onset(solution).time))


def is_in_shaking(known: Solution, other: Solution, duration_s: float) -> bool:
    """Return whether `other` can be a phase of `known`, or begins at most `duration_s` after one."""
    time, latitude, longitude = get_onset(other)
    advanced_time = max(time - duration_s, min(time, get_onset(known).time))
    advanced = replace(other, onset_time=advanced_time, onset_latitude=latitude, onset_longitude=longitude)
    return is_same_quake(known, other) or is_same_quake(known, advanced)


def _was_shaken_before_confirmation(quake: KnownQuake, track: Track) -> bool:
    """Return whether `track` may be earlier noise, whose amplitude updates show the shaking of `quake`."""
    arrivals, times = quake.site_arrivals[track.site_has_pick], track.site_times[track.site_has_pick]
    return bool(np.mean((times < arrivals) & (arrivals < track.start_time - _UPDATE_DELAY_S)) > 0.5)


def _may_continue_p_wave(known: Track, certified_arrivals: FloatArray | None, track: Track) -> bool:
    """Return whether `track` may be the part of the P wave of `known` that a wrong location has left over.

    A site picks one wave once. So a second wave has the same sites, or arrives where the first has not.
    """
    # A diffuse wave may have begun with a burst, so its P wave can have passed its onset that much later.
    lead_s = ONSET_LEAD_S_MAX if known.is_diffuse else 0.0
    onset_time = min(known.onset.time + lead_s, max(known.onset.time, track.onset.time))
    if not can_share_p_wave(replace(known.solution, onset_time=onset_time), track.solution):
        return False
    # The sites of a burst at its onset do pick twice, but most picks of `known` then lie on the later wave.
    residuals_s = np.abs(known.site_times - track.site_arrivals)[known.site_has_pick]
    if compute_median(residuals_s) < math.hypot(_MODEL_ERROR_S, track.wave.sigma_s):
        return True
    is_located = (
        known.solution.site_count >= _LOCATED_SITE_COUNT
        and known.solution.horizontal_uncertainty_km <= _LOCATED_UNCERTAINTY_KM
        and not (known.is_diffuse or known.wave.is_s_wave)
    )
    # A district beside the epicenter sees separate arcs of one front, and can fit each with a near source.
    arrivals = np.minimum(known.site_arrivals, np.inf if certified_arrivals is None else certified_arrivals)
    is_distinct = known.site_has_pick | (track.site_times < arrivals - _LEAD_S_MIN)
    return not is_located or bool(is_distinct[track.site_has_pick].mean() <= 0.5)


def _may_continue_rupture(known: Track, rupture_s: float, track: Track) -> bool:
    """Return whether the rupture of `known` can have spread to the source of `track` while it still grew.

    A dense network resolves the parts of one fault, so their waves do not fit the P times of the hypocenter.
    """
    elapsed_s, first, second = track.onset.time - known.onset.time, known.solution, track.solution
    if not (0 < elapsed_s < rupture_s and known.is_sustained_until(track)):
        return False
    distance_km = compute_distance_km(first.latitude, first.longitude, second.latitude, second.longitude)
    error_km = math.hypot(first.horizontal_uncertainty_km, second.horizontal_uncertainty_km)
    return bool(distance_km < _RUPTURE_VELOCITY_KM_S * elapsed_s + _EPICENTER_SIGMA_COUNT * error_km)


def _is_p_wave_after_decay(quake: KnownQuake, track: Track) -> bool:
    """Return whether `track` is vertical, and the shaking of `quake` has not lasted until its onset.

    Its picks can then be diffuse because a weak P wave triggers late in a coda. Without amplitude updates,
    the end of the shaking is unknown.
    """
    return (
        track.phase_hint is PhaseHint.P
        and quake.track is not None
        and quake.track.peak_amplitude > 0
        and not quake.track.is_sustained_until(track)
    )


def _may_be_coda(quake: KnownQuake, rupture_s: float, track: Track, live_site_count: int) -> bool:
    """Return whether `track` may be picks in the shaking of `quake` that line up by chance."""
    solution = quake.wider_solution or quake.solution
    is_in_rupture = track.onset.time - get_onset(solution).time < rupture_s
    is_diffuse = track.is_diffuse and (is_in_rupture or not _is_p_wave_after_decay(quake, track))
    if is_diffuse and (is_in_rupture or is_same_quake(solution, track.solution)):
        return True
    shaken_site_count = min(solution.site_count, live_site_count)
    site_count_min = min(_CHANCE_SITE_COUNT_MAX, _CHANCE_SITE_SHARE_MAX * shaken_site_count)
    if is_diffuse:
        site_count_min = shaken_site_count / 2
    # A node's picker seldom triggers in a coda, and most of such onsets are horizontal.
    weight = 2 if track.phase_hint is PhaseHint.P else 1
    is_in_coda = is_in_shaking(solution, track.solution, rupture_s + _CODA_S)
    return is_in_coda and weight * track.solution.site_count < site_count_min


def _fits_phase(quake: KnownQuake, rupture_s: float, track: Track, clock_error_s: float) -> bool:
    """Return whether the times of `track` are a linear function of the P times of `quake`.

    That holds for every phase of one source (the Wadati line), whatever its depth. The slope is 1 for the P
    wave of any part of the rupture, and the velocity ratio for an S wave.
    """
    solution, is_p_wave = quake.solution, track.phase_hint is PhaseHint.P or _exceeds_s_wave(quake, track)
    is_p_wave = (
        is_p_wave
        or _has_ended_before(quake, track)
        or track.has_own_s_wave()
        or _repeats_p_wave(quake, track)
    )
    slopes = np.array([1.0] if is_p_wave else [1.0, *VP_VS_RATIOS])
    s_delay_s_max = min(compute_s_delay_s_max(solution), _measure_s_delay_s_max(quake, track))
    s_delay_s_max += compute_rupture_s(solution.magnitude)
    delay_limits_s = np.where(slopes > 1, s_delay_s_max, rupture_s)
    delays_s = _compute_line_delays_s(quake, track, slopes) - clock_error_s
    median_delays_s = compute_median(delays_s)
    # If the first picks were lost, the curvature of the front can be wrong, and then only the delay counts.
    is_in_time = (median_delays_s > 0) & (median_delays_s < delay_limits_s)
    if is_in_time[1:].any() and _may_share_epicenter(solution, track.solution):
        return True
    return _has_constant_delay(track, delays_s, delay_limits_s)


def _compute_line_delays_s(quake: KnownQuake, track: Track, slopes: FloatArray) -> FloatArray:
    """Return the delay of each pick (columns) after the line through the onset with each of `slopes`."""
    onset_time, has_pick = get_onset(quake.solution).time, track.site_has_pick
    times_s: FloatArray = track.site_times[has_pick] - onset_time
    return times_s - np.outer(slopes, quake.site_arrivals[has_pick] - onset_time)


def _has_constant_delay(track: Track, delays_s: FloatArray, limits_s: FloatArray | float) -> bool:
    misfits_s = compute_median(np.abs(delays_s - compute_median(delays_s).clip(0, limits_s)[:, None]))
    scatter_s = track.wave.sigma_s * (1 + _SAMPLING_SIGMA_COUNT / math.sqrt(delays_s.shape[1]))
    return bool(misfits_s.min() < math.hypot(_MODEL_ERROR_S, scatter_s))


def _fits_certified_s_wave(quake: KnownQuake, track: Track) -> bool:
    """Repeat the test of `_fits_phase` for the distance that all districts together have measured.

    One district can fit the flat front of a distant source with a near one, and expect its S wave too soon.
    """
    certified = quake.certified_solution or quake.solution
    return (
        track.phase_hint is not PhaseHint.P
        and certified.origin_time < quake.solution.origin_time - _LEAD_S_MIN
        and _fits_phase(quake._replace(solution=certified), 0.0, track, 0.0)
    )


def _may_be_sensor_failure(solution: Solution, rupture_s: float, track: Track) -> bool:
    """Return whether sensors may have stopped together in the shaking of `solution`, which triggers them.

    Their amplitudes then only decay. Until updates can show that, picks without a moveout must wait.
    """
    shaking, times = track.onset_shaking, track.site_times[track.site_has_pick]
    is_updated, peaks = shaking.durations_s > 0, shaking.peak_amplitudes
    if is_updated.sum() >= QUORUM_SITE_COUNT:
        has_stopped = (peaks < _STEP_GROWTH_RATIO_MAX * shaking.trigger_amplitudes) & (
            shaking.recent_amplitudes < _STEP_RECENT_SHARE_MAX * peaks
        )
        is_suspect = has_stopped[is_updated].mean() > 0.5
    else:
        deviation_s = compute_median(np.abs(times - compute_median(times)))
        is_suspect = track.phase_hint is PhaseHint.P and deviation_s < _SIMULTANEOUS_DEVIATION_S_MAX
    return bool(is_suspect) and is_in_shaking(solution, track.solution, rupture_s + _CODA_S)


def _may_share_epicenter(solution: Solution, other: Solution) -> bool:
    distance_km = compute_distance_km(solution.latitude, solution.longitude, other.latitude, other.longitude)
    return bool(distance_km < _EPICENTER_SIGMA_COUNT * solution.horizontal_uncertainty_km)


def compute_rupture_s(magnitude: float) -> float:
    return _RUPTURE_S_AT_M5 * math.pow(10, _RUPTURE_DECADES_PER_MAGNITUDE * (magnitude - 5))


def _compute_rupture_s_max(quake: KnownQuake, track: Track) -> float:
    """Return how long the rupture can last. The shaking of `track` may be a new quake, and does not count."""
    if quake.track is not None and quake.track.has_decayed_at_sites(track):
        return _NUCLEATION_S_MAX
    time = track.onset.time
    state = quake.track.get_state_before(time) if quake.track else ShakingState(time, quake.solution, False)
    magnitude = min(item.magnitude + item.magnitude_uncertainty for item in (quake.solution, state.solution))
    is_sustained = quake.track is not None and quake.track.is_sustained_until(track)
    if is_sustained and (wider := quake.wider_solution):
        magnitude = max(magnitude, wider.magnitude + wider.magnitude_uncertainty)
    # The latest state can be seconds old, so the duration is counted until `track`.
    is_long = time - get_onset(quake.solution).time >= DECAY_UPDATE_DURATIONS_S[0]
    if is_sustained and is_long and state.record_duration_s > UPDATE_DURATIONS_S[-1]:
        # Shaking that outlasts a small quake makes the estimate a lower bound.
        magnitude += min(quake.solution.magnitude_uncertainty, state.solution.magnitude_uncertainty)
    # Later parts of a rupture trigger again only until its S wave masks them.
    continued_s = compute_s_delay_s_max(state.solution) if is_sustained else 0.0
    continued_s = min(continued_s, _measure_s_delay_s_max(quake, track))
    return max(compute_rupture_s(magnitude), _NUCLEATION_S_MAX, continued_s)
