"""The P, S and coda picks of a quake.

The physics deliberately differ from the detector's model: velocity can grow with depth, a site picks only
if the shaking exceeds its sensor's noise, weak onsets are picked late, and site delays are correlated.
"""

from typing import NamedTuple

import numpy as np

from quakemesh.seismology.ground_motion import P_VERTICAL_SOIL, S_HORIZONTAL_SOIL, compute_peak_acceleration
from quakemesh.seismology.types import FloatArray
from quakemesh.simulation.city import City
from quakemesh.simulation.pick_generator.batch import PickBatch, emit_picks, merge_batches
from quakemesh.simulation.pick_generator.envelopes import build_envelopes, delay_onsets
from quakemesh.simulation.quake import RISE_LOG_SIGMA, Quake, compute_durations_s

# Calibrated against the picker on synthetic waveforms: benchmarks/detection/calibration.py.
_TRIGGERING_PEAK_PER_SENSOR_NOISE = 6.5
_S_TRIGGERING_PEAK_PER_P_PEAK = 1.2
_ONSET_DELAY_S_MAX = 0.4
_ONSET_DELAY_EXPONENT = 0.65
_SOURCE_LOG10_SIGMA = 0.12
_PATH_LOG10_SIGMA = 0.15

_CODA_PICKS_PER_NODE = 0.4
_CODA_START_S = 1.25
_CODA_DECAY_S = 5.0


class Crust(NamedTuple):
    """A half-space whose P velocity grows linearly with depth."""

    surface_velocity_km_s: float = 6.0
    gradient_per_s: float = 1e-4
    vp_vs_ratio: float = 1.71


class QuakePicks(NamedTuple):
    """`first_p_time` is the true time of the earliest P onset, whether or not that node picked it."""

    quake: Quake
    first_p_time: float
    p_picks: PickBatch
    later_picks: PickBatch


def draw_crust(rng: np.random.Generator) -> Crust:
    return Crust(rng.uniform(4.2, 6.2), rng.uniform(0.02, 0.12), rng.uniform(1.65, 1.9))


def generate_quake_picks(
    rng: np.random.Generator, city: City, quake: Quake, crust: Crust, working_share: float = 1.0
) -> QuakePicks:
    """Return the picks of `quake`. Only a random `working_share` of the nodes can pick at all."""
    node_count = len(city.stations)
    east_km, north_km = city.projection.to_km(quake.latitude, quake.longitude)
    distances_km = np.hypot(city.east_km - east_km, city.north_km - north_km)
    travel_s = compute_travel_times(crust, distances_km, quake.depth_km + city.elevation_m / 1000)
    travel_s = np.maximum(travel_s + city.site_delay_s, 0)
    p_times, s_times = quake.origin_time + travel_s, quake.origin_time + crust.vp_vs_ratio * travel_s

    path_terms = rng.normal(rng.normal(0.0, _SOURCE_LOG10_SIGMA), _PATH_LOG10_SIGMA, node_count)
    p_peaks, s_peaks = (
        compute_peak_acceleration(relation, quake.magnitude, distances_km)
        * city.amplification
        * 10 ** rng.normal(path_terms, _PATH_LOG10_SIGMA)
        for relation in (P_VERTICAL_SOIL, S_HORIZONTAL_SOIL)
    )
    thresholds = _TRIGGERING_PEAK_PER_SENSOR_NOISE * city.sensor_noise
    thresholds[rng.random(node_count) >= working_share] = np.inf
    s_thresholds = np.maximum(thresholds, _S_TRIGGERING_PEAK_PER_P_PEAK * p_peaks)
    coda_nodes = np.repeat(np.arange(node_count), rng.poisson(_CODA_PICKS_PER_NODE * (s_peaks > thresholds)))
    coda_times = s_times[coda_nodes] + _CODA_START_S + rng.exponential(_CODA_DECAY_S, len(coda_nodes))
    median_rise_s, hold_s, decay_s = compute_durations_s(quake.magnitude, distances_km)
    rise_s = median_rise_s * rng.spawn(1)[0].lognormal(0.0, RISE_LOG_SIGMA, node_count)
    p_envelopes, s_envelopes = (
        build_envelopes(0.0, peaks, rise_s, hold_s, decay_s) for peaks in (p_peaks, s_peaks)
    )
    later_picks = [
        _pick_phase(rng, city, s_times, s_thresholds / s_peaks, s_envelopes),
        emit_picks(
            rng,
            city,
            coda_nodes,
            coda_times,
            delay_onsets(s_envelopes[coda_nodes], coda_times - s_times[coda_nodes]),
        ),
    ]
    p_picks = _pick_phase(rng, city, p_times, thresholds / p_peaks, p_envelopes)
    return QuakePicks(quake, float(p_times.min()), p_picks, merge_batches(later_picks))


def compute_travel_times(crust: Crust, distances_km: FloatArray, depths_km: FloatArray) -> FloatArray:
    """In a linear gradient, rays are circular arcs."""
    surface, gradient, _ = crust
    squares_km2 = distances_km**2 + depths_km**2
    return (
        np.arccosh(1 + gradient**2 * squares_km2 / (2 * surface * (surface + gradient * depths_km)))
        / gradient
    )


def _pick_phase(
    rng: np.random.Generator,
    city: City,
    times: FloatArray,
    threshold_ratios: FloatArray,
    envelopes: FloatArray,
) -> PickBatch:
    nodes = np.flatnonzero(threshold_ratios < 1)
    delays_s = _ONSET_DELAY_S_MAX * threshold_ratios[nodes] ** _ONSET_DELAY_EXPONENT
    delays_s *= rng.lognormal(0.0, 0.4, len(nodes))
    return emit_picks(rng, city, nodes, times[nodes] + delays_s, delay_onsets(envelopes[nodes], delays_s))
