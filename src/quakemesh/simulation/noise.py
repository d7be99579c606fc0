"""Bursts: buses and construction sites that trigger a group of adjacent nodes together."""

import math
from typing import Literal, NamedTuple

import msgspec
import numpy as np

from quakemesh.seismology.types import FloatArray
from quakemesh.simulation.city import City
from quakemesh.simulation.random_streams import Stream, create_rng
from quakemesh.simulation.wave_packet import WavePacket, draw_carrier_seed

BurstKind = Literal["bus", "construction"]

BURST_NODE_COUNT = 30
BURST_INTERVAL_S = 180.0
FIRST_BURST_TIME_S = 8.0
SMALL_NETWORK_NODE_COUNT = 300
SMALL_NETWORK_BURST_RADIUS_KM = 1.0

_SIMULTANEOUS_SHARE = 0.25
_SIMULTANEOUS_OFFSET_S_MAX = 0.3
_SPREAD_RANGE_S = (0.1, 1.5)
_RANDOM_DELAY_SHARE = 0.3
_DURATION_RANGE_S = (2.0, 6.0)
_MEDIAN_PEAK_M_S2 = 0.04
# The peak over the sensor's RMS noise at which a packet reliably triggers the picker.
TRIGGERING_PEAK_RATIOS = (14.0, 21.0)
PEAK_LOG_SIGMA = 0.7


class Burst(msgspec.Struct, frozen=True):
    """`node_indexes[i]` starts to shake `delays_s[i]` after `start_time`. The source lasts `duration_s`."""

    start_time: float
    duration_s: float
    kind: BurstKind
    node_indexes: tuple[int, ...]
    delays_s: tuple[float, ...]


class _Source(NamedTuple):
    """`moveout` is each node's position from 0 to 1 along the bus route, or outward from the site."""

    kind: BurstKind
    node_indexes: tuple[int, ...]
    moveout: FloatArray


def count_burst_sources(node_count: int) -> int:
    """Return the power law through 3 sources among 1,000 nodes and 20 among 38,000, and at least 2."""
    return max(2, round(3 * math.pow(node_count / 1000, math.log(20 / 3, 38))))


def draw_bursts(city: City, duration_s: float, seed: int) -> list[Burst]:
    """Return the bursts of fixed sources in order of time. Each source fires even in a short run."""
    rng = create_rng(seed, Stream.BURST_SCHEDULE)
    last_time = duration_s - _SIMULTANEOUS_OFFSET_S_MAX
    if last_time <= FIRST_BURST_TIME_S:
        return []
    sources = [_draw_source(rng, city) for _ in range(count_burst_sources(len(city.stations)))]
    bursts = []
    for interval_start in np.arange(FIRST_BURST_TIME_S, last_time, BURST_INTERVAL_S).tolist():
        group_time = None
        for source_index in rng.permutation(len(sources)):
            if group_time is None or rng.random() >= _SIMULTANEOUS_SHARE:
                group_time = rng.uniform(interval_start, min(interval_start + BURST_INTERVAL_S, last_time))
            start_time = group_time + rng.uniform(0.0, _SIMULTANEOUS_OFFSET_S_MAX)
            bursts.append(_draw_firing(rng, sources[source_index], start_time))
    return sorted(bursts, key=lambda burst: burst.start_time)


def draw_burst(city: City, start_time: float, seed: int) -> Burst:
    """Return one burst at a random position, which depends on both `seed` and `start_time`."""
    rng = create_rng(seed, Stream.SINGLE_BURST, round(start_time * 1000))
    return _draw_firing(rng, _draw_source(rng, city), start_time)


def draw_triggering_peak(rng: np.random.Generator, median_peak: float, sensor_noise: float) -> float:
    """Return a log-normal peak in m/s², raised if necessary so that it triggers a sensor with this noise."""
    triggering_peak = sensor_noise * rng.uniform(*TRIGGERING_PEAK_RATIOS)
    return max(median_peak * rng.lognormal(0.0, PEAK_LOG_SIGMA), triggering_peak)


def build_burst_packets(city: City, node_index: int, burst: Burst, seed: int) -> list[WavePacket]:
    """Return the shaking at one of `burst.node_indexes`: continuous for a bus, impacts for construction."""
    rng = create_rng(seed, Stream.BURST_PATH, round(burst.start_time * 1000), node_index)
    delay_s = burst.delays_s[burst.node_indexes.index(node_index)]
    peak = draw_triggering_peak(rng, _MEDIAN_PEAK_M_S2, float(city.sensor_noise[node_index]))
    if burst.kind == "bus":
        offsets_s = [delay_s]
        frequency_hz, rise_s, decay_s = rng.uniform(8.0, 16.0), rng.uniform(0.1, 0.4), 0.6
        hold_s = max(burst.duration_s - delay_s - rise_s, 0.0)
    else:
        offsets_s = np.arange(delay_s, burst.duration_s, 1.2).tolist()
        frequency_hz, rise_s, hold_s, decay_s = rng.uniform(10.0, 25.0), 0.03, 0.1, 0.2
    return [
        WavePacket(
            start_time=burst.start_time + offset_s,
            horizontal_peak=peak * rng.uniform(0.4, 0.9),
            vertical_peak=peak,
            frequency_hz=frequency_hz,
            bandwidth=0.35,
            rise_s=rise_s,
            hold_s=hold_s,
            decay_s=decay_s,
            carrier_seed=draw_carrier_seed(rng),
        )
        for offset_s in offsets_s
    ]


def _draw_source(rng: np.random.Generator, city: City) -> _Source:
    node_count = len(city.stations)
    center_index = rng.integers(node_count)
    east_km = city.east_km - city.east_km[center_index]
    north_km = city.north_km - city.north_km[center_index]
    distance_km = np.hypot(east_km, north_km)
    nearest = np.argsort(distance_km, kind="stable")[:BURST_NODE_COUNT]
    if node_count < SMALL_NETWORK_NODE_COUNT:
        # The 30 nearest nodes of a sparse pilot span much of the city, which no bus can shake.
        nearest = nearest[distance_km[nearest] < SMALL_NETWORK_BURST_RADIUS_KM]
    kind: BurstKind = "bus" if rng.random() < 0.5 else "construction"
    azimuth = rng.uniform(0.0, math.tau)
    along_route_km = east_km[nearest] * math.sin(azimuth) + north_km[nearest] * math.cos(azimuth)
    travel_km = along_route_km - along_route_km.min() if kind == "bus" else distance_km[nearest]
    return _Source(kind, tuple(nearest.tolist()), travel_km / (travel_km.max() or 1.0))


def _draw_firing(rng: np.random.Generator, source: _Source, start_time: float) -> Burst:
    spread_s = math.exp(rng.uniform(math.log(_SPREAD_RANGE_S[0]), math.log(_SPREAD_RANGE_S[1])))
    scatter = rng.random(len(source.node_indexes))
    delays_s = spread_s * ((1 - _RANDOM_DELAY_SHARE) * source.moveout + _RANDOM_DELAY_SHARE * scatter)
    duration_s = rng.uniform(*_DURATION_RANGE_S)
    return Burst(start_time, duration_s, source.kind, source.node_indexes, tuple(delays_s.tolist()))
