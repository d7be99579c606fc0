"""The committee's solution from the picks that several districts have sampled."""

import math
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from quakemesh.seismology.association.wave import Wave, WaveData
from quakemesh.seismology.association.wave_fit import fit_wave
from quakemesh.seismology.association.wave_search import search_wave, select_evenly, thin_data
from quakemesh.seismology.geometry import LocalProjection
from quakemesh.seismology.ground_motion import P_VELOCITY_KM_S
from quakemesh.seismology.picking.amplitude import DECAY_UPDATE_DURATIONS_S
from quakemesh.seismology.tracking.events import are_contradictory, can_cause_onset
from quakemesh.seismology.tracking.location import find_explained_picks, sample_hypocenters
from quakemesh.seismology.tracking.solutions import build_p_wave, build_solution, get_onset
from quakemesh.seismology.tracking.source import OriginEstimate, estimate_source
from quakemesh.seismology.types import Detection, FloatArray, Observation, Solution, StationTable

_PICK_COUNT_MAX = 480
_RECORD_COUNT_MAX = 160
_OUTLIER_INTERVAL_S = 200.0
_SITE_COUNT_RATIO_MIN = 0.7
_EXPLAINED_SHARE_MIN = 0.8
_PASSAGE_SIGMA_COUNT = 2.0
_PASSED_SHARE_MIN = 0.25
_PASSED_PICK_COUNT_MIN = 12
# The fit of a district with this many sites, and its silent ones, is better than one of an incomplete front.
_SUFFICIENT_SITE_COUNT = 100


def sample_observations(stations: StationTable, detection: Detection, count: int) -> tuple[Observation, ...]:
    """Return at most `count` observations of `detection`, evenly spaced in order of arrival."""
    observations = detection.observations
    if len(observations) <= count:
        return observations
    sites = stations.site_index[[observation.node_index for observation in observations]]
    first_indexes = np.sort(np.unique(sites, return_index=True)[1])
    return tuple(observations[index] for index in select_evenly(first_indexes, count).tolist())


def select_best_solution(detections: Sequence[Detection]) -> Solution:
    return min((item.solution for item in detections), key=lambda item: item.horizontal_uncertainty_km)


def refine_solution(stations: StationTable, previous: Solution, detections: Sequence[Detection]) -> Solution:
    """Return the estimate from the latest sampled detection of each district that has seen the quake."""
    # Two simultaneous quakes share an ID at first, and one fit to both would put a deep source between them.
    detections = [
        item for item in detections if not are_contradictory(previous, item.solution, sigma_count=1.0)
    ]
    if not detections:
        return previous
    onset, solution = get_onset(previous), _combine_detections(stations, previous, detections)
    if not can_cause_onset(solution, onset):
        # Where the waves of two quakes cross, a district's report can be assigned to the wrong event.
        own_detections = [item for item in detections if can_cause_onset(item.solution, onset)]
        solution = _combine_detections(stations, previous, own_detections) if own_detections else solution
        is_located = previous.site_count >= _SUFFICIENT_SITE_COUNT and can_cause_onset(previous, onset)
        if is_located and not can_cause_onset(solution, onset):
            return previous
    # An associator that has just taken over may have only a part of the picks.
    if (
        solution.site_count < _SITE_COUNT_RATIO_MIN * previous.site_count
        and solution.magnitude <= previous.magnitude
    ):
        return previous
    if solution.magnitude < previous.magnitude:
        complete = [item for item in detections if not _lacks_shaking(item, previous)]
        if len(complete) < len(detections):
            return refine_solution(stations, previous, complete)
    return replace(
        solution,
        onset_time=onset.time,
        onset_latitude=onset.latitude,
        onset_longitude=onset.longitude,
        separation_ms=previous.separation_ms,
    )


def _lacks_shaking(detection: Detection, previous: Solution) -> bool:
    """Return whether `previous` may rest on amplitude updates that the detector of `detection` has missed.

    A backlog has at best the latest update of each pick. That of a long record no longer shows the duration
    of the strong shaking, and so fits a far smaller quake too.
    """
    durations_s = [item.duration_s for item in detection.observations]
    return detection.is_backlog and (
        detection.solution.magnitude_uncertainty >= previous.magnitude_uncertainty
        or 2 * sum(duration_s > DECAY_UPDATE_DURATIONS_S[0] for duration_s in durations_s) >= len(durations_s)
    )


def _combine_detections(
    stations: StationTable, previous: Solution, detections: Sequence[Detection]
) -> Solution:
    joint = _fit_detections(stations, previous, detections) if len(detections) > 1 else None
    return joint or select_best_solution(detections)


def _fit_detections(
    stations: StationTable, previous: Solution, detections: Sequence[Detection]
) -> Solution | None:
    """Return None if the picks cannot improve on the best district's solution."""
    # Adjacent districts cover some of the same nodes.
    by_node = {
        item.node_index: (item, detection.observations[-1].arrival_time)
        for detection in detections
        for item in detection.observations
    }
    if not by_node:
        return None
    observations, end_times = zip(*by_node.values(), strict=True)
    best, onset, nodes = select_best_solution(detections), get_onset(previous), np.array(list(by_node))
    projection = LocalProjection(onset.latitude, onset.longitude)
    positions = projection.locate_nodes(stations, nodes)
    times = np.array([item.arrival_time for item in observations])
    data = _build_data(positions, times)
    sample = thin_data(data, _PICK_COUNT_MAX)
    wave = _find_wave(sample, build_p_wave(projection, previous).align_with(positions, times))
    # Where the wave is still passing, only the early picks have arrived, which flattens the front.
    has_passed = wave.predict_arrivals(positions) + _PASSAGE_SIGMA_COUNT * wave.sigma_s < end_times
    if has_passed.sum() >= max(_PASSED_SHARE_MIN * len(nodes), _PASSED_PICK_COUNT_MIN):
        sample = thin_data(_build_data(positions[:, has_passed], times[has_passed]), _PICK_COUNT_MAX)
        wave = fit_wave(sample, wave)[0]
    elif best.site_count >= _SUFFICIENT_SITE_COUNT:
        return None
    members = find_explained_picks(data, wave)
    recorded = select_evenly(members, _RECORD_COUNT_MAX)
    records = [observations[index] for index in recorded]
    source = estimate_source(
        sample_hypocenters(sample, wave), _get_origin(best), positions[:, recorded], records
    )
    site_counts = [len(set(stations.site_index[nodes[members]].tolist()))]
    site_counts += (detection.solution.site_count for detection in detections)
    return build_solution(projection, source, max(site_counts), onset)


def _find_wave(data: WaveData, start: Wave) -> Wave:
    fits = [fit_wave(data, start)]
    if len(find_explained_picks(data, fits[0][0])) < _EXPLAINED_SHARE_MIN * len(data.times):
        fits.append(fit_wave(data, search_wave(thin_data(data))[0]))
    return max(fits, key=lambda fit: fit[1])[0]


def _get_origin(solution: Solution) -> OriginEstimate:
    """A proposal has no S picks, but the origin time of its solution reflects them."""
    sigma_km = math.hypot(solution.horizontal_uncertainty_km, solution.depth_uncertainty_km)
    return OriginEstimate(solution.origin_time, sigma_km / P_VELOCITY_KM_S)


def _build_data(positions: FloatArray, times: FloatArray) -> WaveData:
    """The sample has no silent sites, so no pick is counted against its site's silence either."""
    ones = np.ones(len(times))
    return WaveData(positions, times, _OUTLIER_INTERVAL_S * ones, np.zeros(len(times), dtype=np.bool_), ones)
