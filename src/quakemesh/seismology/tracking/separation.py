"""Decides whether a wave is a later phase of a known quake, or a quake of its own.

One fitted score weighs the evidence. `benchmarks.quakes.separation_fit` and then `separation_refine` write
its weights, and journal/separation-score.md compares it with the rules that it replaced.
"""

import math
from collections.abc import Sequence
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from quakemesh.seismology.association.pick_buffer import PickBuffer
from quakemesh.seismology.association.site_map import SiteMap
from quakemesh.seismology.classification.model import Model
from quakemesh.seismology.geometry import compute_distance_km
from quakemesh.seismology.picking.amplitude import DECAY_UPDATE_DURATIONS_S
from quakemesh.seismology.tracking.common_source import have_unobserved_source
from quakemesh.seismology.tracking.events import is_same_p_wave, is_same_quake
from quakemesh.seismology.tracking.separation_features import KnownQuake, LaterWave
from quakemesh.seismology.tracking.solutions import get_onset, mark_separation
from quakemesh.seismology.tracking.track import Track
from quakemesh.seismology.types import Solution

WEIGHTS_PATH = Path(__file__).with_name("separation_weights.json")
LOG_ODDS_MIN = 1.0
"""A wave is a quake of its own if its log odds against every known quake are higher."""

_RUPTURE_S_AT_M5 = 2.0
_RUPTURE_DECADES_PER_MAGNITUDE = 0.45
_RUPTURE_VELOCITY_KM_S = 3.0
_GROWING_SHARE_MIN = 0.8
_UPDATE_DELAY_S = 0.5
_BURST_LEAD_S_MAX = 2.5


def is_explained(
    model: Model, sites: SiteMap, picks: PickBuffer, track: Track, quakes: Sequence[KnownQuake]
) -> bool:
    """Return whether one of `quakes` can have caused the picks of `track`, even after a clock step."""
    rules = (_is_in_rupture, _continues_lost_p_wave, _was_overtaken, _follows_burst)
    if any(rule(quake, track) for quake in quakes for rule in rules):
        return True
    if any(quake.track and have_unobserved_source(sites, quake.track, track) for quake in quakes):
        return True
    for clock_step_s in {0.0, track.clock_error_s}:
        wave = LaterWave(sites, picks, track, clock_step_s)
        for quake in quakes:
            features = wave.compare_quake(quake)
            inputs = np.array([[features[name] for name in model.feature_names]], dtype=np.float64)
            if model.compute_log_odds(inputs).item() < LOG_ODDS_MIN:
                return True
    return False


def _was_overtaken(quake: KnownQuake, track: Track) -> bool:
    """Return whether `track` may be earlier noise, which the shaking of `quake` has made seem to grow."""
    arrivals, times = quake.site_arrivals[track.site_has_pick], track.site_times[track.site_has_pick]
    return bool(np.mean((times < arrivals) & (arrivals < track.start_time - _UPDATE_DELAY_S)) > 0.5)


def _follows_burst(quake: KnownQuake, track: Track) -> bool:
    """Return whether `track` may be the P wave of `quake`, which was confirmed on a burst just ahead of it.

    Its onset and hypocenter are then those of the burst, so the score would take that P wave for a new quake.
    """
    lead_s = track.onset.time - get_onset(quake.solution).time
    return quake.track is not None and 0 < lead_s < _BURST_LEAD_S_MAX and quake.track.may_begin_with_burst()


def _is_in_rupture(quake: KnownQuake, track: Track) -> bool:
    """Return whether the rupture of `quake` can have spread to the source of `track`, and is still shaking.

    The training cases have no real rupture with several large parts, so the score cannot vouch for those.
    """
    first, second = quake.certified_solution or quake.solution, track.solution
    elapsed_s = track.onset.time - get_onset(quake.solution).time
    if quake.track is None or not (state := quake.track.get_state_before(track.onset.time)).is_sustained:
        return False
    magnitude = first.magnitude
    if state.record_duration_s >= DECAY_UPDATE_DURATIONS_S[0] and state.recent_share > _GROWING_SHARE_MIN:
        # Shaking that is still at its peak after the time of a small quake makes the estimate a lower bound.
        magnitude = max(magnitude, state.solution.magnitude + state.solution.magnitude_uncertainty)
    distance_km = compute_distance_km(first.latitude, first.longitude, second.latitude, second.longitude)
    return bool(distance_km / _RUPTURE_VELOCITY_KM_S < elapsed_s < compute_rupture_s(magnitude))


def _continues_lost_p_wave(quake: KnownQuake, track: Track) -> bool:
    """Return whether `track` begins with the P wave of `quake`, whose first sites are no longer live.

    After a partition, the hypocenter rests on the few picks that preceded it and is extrapolated to other
    sites. The score would take the resulting misfit for a second source.
    """
    return (
        quake.track is not None
        and quake.track.has_lost_first_sites()
        and is_same_p_wave(quake.certified_solution or quake.solution, track.solution)
    )


def is_inseparable(known: Solution, later: Solution) -> bool:
    """Return whether the committee would join the two despite a mark, so that each overwrites the other."""
    return is_same_quake(known, mark_separation(later, get_onset(known).time))


def is_in_shaking(known: Solution, other: Solution, duration_s: float) -> bool:
    """Return whether `other` can be a phase of `known`, or begins at most `duration_s` after one."""
    time, latitude, longitude = get_onset(other)
    advanced_time = max(time - duration_s, min(time, get_onset(known).time))
    advanced = replace(other, onset_time=advanced_time, onset_latitude=latitude, onset_longitude=longitude)
    return is_same_quake(known, other) or is_same_quake(known, advanced)


def compute_rupture_s(magnitude: float) -> float:
    return _RUPTURE_S_AT_M5 * math.pow(10, _RUPTURE_DECADES_PER_MAGNITUDE * (magnitude - 5))
