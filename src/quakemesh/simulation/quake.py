"""A point-source quake in a uniform crust: arrival times, and the P, S and coda at each node."""

import math
from dataclasses import replace
from functools import lru_cache
from typing import TypeVar

import msgspec
import numpy as np

from quakemesh.seismology.ground_motion import (
    P_HORIZONTAL_SOIL,
    P_VELOCITY_KM_S,
    P_VERTICAL_SOIL,
    S_HORIZONTAL_SOIL,
    S_VELOCITY_KM_S,
    compute_peak_acceleration,
)
from quakemesh.seismology.types import FloatArray
from quakemesh.simulation.city import City
from quakemesh.simulation.random_streams import Stream, create_rng
from quakemesh.simulation.wave_packet import WavePacket, draw_carrier_seed

MAGNITUDE_MIN = 4.0
MAGNITUDE_MAX = 7.0
DEPTH_RANGE_KM = (4.0, 16.0)
RISE_LOG_SIGMA = 0.3

# With the city's site term of 0.2, these add up to the published scatter of 0.31 in log10.
_SOURCE_LOG10_SIGMA = 0.12
_PATH_LOG10_SIGMA = 0.14
_PHASE_LOG10_SIGMA = 0.15

# The shape of the Pleasant Hill records, which is scaled to other magnitudes.
_REFERENCE_MAGNITUDE = 4.46
_REFERENCE_RISE_S = 0.55
_REFERENCE_RUPTURE_S = 0.6
_REFERENCE_P_FREQUENCY_HZ = 8.0
_REFERENCE_S_FREQUENCY_HZ = 4.0
_S_VERTICAL_RATIO = 0.4
_CODA_RATIO = 0.12
_BANDWIDTH = 0.5

_Distance = TypeVar("_Distance", float, FloatArray)


class Quake(msgspec.Struct, frozen=True):
    origin_time: float
    latitude: float
    longitude: float
    depth_km: float
    magnitude: float


def draw_quake(city: City, seed: int, origin_time: float) -> Quake:
    """Return a quake anywhere under `city`, with a Gutenberg-Richter magnitude (b = 1) of at least 4."""
    rng = create_rng(seed, Stream.QUAKE, round(origin_time * 1000))
    east_km, north_km = rng.uniform(-city.side_km / 2, city.side_km / 2, 2)
    latitude, longitude = np.round(city.projection.to_degrees(east_km, north_km), 5).tolist()
    magnitude = min(MAGNITUDE_MIN + rng.exponential(1 / math.log(10)), MAGNITUDE_MAX)
    return Quake(
        origin_time, latitude, longitude, round(rng.uniform(*DEPTH_RANGE_KM), 2), round(magnitude, 2)
    )


def compute_p_arrival_times(city: City, quake: Quake) -> FloatArray:
    """Return the true time of the P onset at every node, including its elevation and site delay."""
    return _compute_arrival_times(city, quake, slice(None), P_VELOCITY_KM_S)


def compute_s_arrival_times(city: City, quake: Quake) -> FloatArray:
    """Return the true time of the S onset at every node, including its elevation and site delay."""
    return _compute_arrival_times(city, quake, slice(None), S_VELOCITY_KM_S)


def compute_durations_s(magnitude: float, distance_km: _Distance) -> tuple[float, float, _Distance]:
    """Return the median rise time, the hold time and the decay constant of a phase."""
    # The rise lengthens with the peak, so the first tenths of a second do not reveal the final magnitude.
    excess = magnitude - _REFERENCE_MAGNITUDE
    hold_s = _REFERENCE_RUPTURE_S * math.pow(10, 0.5 * excess)
    # Scattering lengthens the wave train with distance.
    return _REFERENCE_RISE_S * 10 ** (0.3 * excess), hold_s, 1.0 + 0.5 * hold_s + 0.04 * distance_km


def build_quake_packets(city: City, node_index: int, quake: Quake, seed: int) -> list[WavePacket]:
    """Return the P wave, the S wave and the late coda of `quake` at one node."""
    quake_key = hash(msgspec.structs.astuple(quake))
    source_term = _draw_source_term(seed, quake_key)
    rng = create_rng(seed, Stream.QUAKE_PATH, quake_key, node_index)
    shared_term = source_term + rng.normal(0.0, _PATH_LOG10_SIGMA)
    p_gain, s_gain = city.amplification[node_index] * 10 ** rng.normal(shared_term, _PHASE_LOG10_SIGMA, 2)
    distance_km = float(_compute_epicentral_km(city, quake, node_index))
    s_peak = s_gain * compute_peak_acceleration(S_HORIZONTAL_SOIL, quake.magnitude, distance_km)

    median_rise_s, hold_s, decay_s = compute_durations_s(quake.magnitude, distance_km)
    rise_s = median_rise_s * rng.lognormal(0.0, RISE_LOG_SIGMA)
    # Absorption removes the high frequencies with distance.
    excess = quake.magnitude - _REFERENCE_MAGNITUDE
    frequency_factor = 10 ** (-0.1 * excess - 0.002 * distance_km) * rng.lognormal(0.0, 0.25)
    p_wave = WavePacket(
        float(_compute_arrival_times(city, quake, node_index, P_VELOCITY_KM_S)),
        p_gain * compute_peak_acceleration(P_HORIZONTAL_SOIL, quake.magnitude, distance_km),
        p_gain * compute_peak_acceleration(P_VERTICAL_SOIL, quake.magnitude, distance_km),
        _REFERENCE_P_FREQUENCY_HZ * frequency_factor,
        _BANDWIDTH,
        rise_s,
        hold_s,
        decay_s,
        draw_carrier_seed(rng),
    )
    s_wave = replace(
        p_wave,
        start_time=float(_compute_arrival_times(city, quake, node_index, S_VELOCITY_KM_S)),
        horizontal_peak=s_peak,
        vertical_peak=s_peak * _S_VERTICAL_RATIO,
        frequency_hz=_REFERENCE_S_FREQUENCY_HZ * frequency_factor,
        carrier_seed=draw_carrier_seed(rng),
    )
    coda = replace(
        s_wave,
        horizontal_peak=s_wave.horizontal_peak * _CODA_RATIO,
        vertical_peak=s_wave.vertical_peak * _CODA_RATIO,
        frequency_hz=s_wave.frequency_hz * 0.6,
        rise_s=rise_s + decay_s,
        decay_s=decay_s + 6.0,
        carrier_seed=draw_carrier_seed(rng),
    )
    return [p_wave, s_wave, coda]


@lru_cache(maxsize=16)
def _draw_source_term(seed: int, quake_key: int) -> float:
    return create_rng(seed, Stream.QUAKE_SOURCE, quake_key).normal(0.0, _SOURCE_LOG10_SIGMA)


@lru_cache(maxsize=16)
def _project_epicenter(city: City, quake: Quake) -> tuple[FloatArray, FloatArray]:
    return city.projection.to_km(quake.latitude, quake.longitude)


def _compute_epicentral_km(city: City, quake: Quake, nodes: int | slice) -> FloatArray:
    east_km, north_km = _project_epicenter(city, quake)
    distance_km: FloatArray = np.hypot(city.east_km[nodes] - east_km, city.north_km[nodes] - north_km)
    return distance_km


def _compute_arrival_times(city: City, quake: Quake, nodes: int | slice, velocity_km_s: float) -> FloatArray:
    height_km = quake.depth_km + city.elevation_m[nodes] / 1000
    path_km = np.hypot(_compute_epicentral_km(city, quake, nodes), height_km)
    # A site delay acts as extra path length, so it delays S more than P.
    delayed_path_km = np.maximum(path_km + city.site_delay_s[nodes] * P_VELOCITY_KM_S, 0.0)
    arrival_times: FloatArray = quake.origin_time + delayed_path_km / velocity_km_s
    return arrival_times
