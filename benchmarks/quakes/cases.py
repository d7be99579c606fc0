"""The cases of the quake benchmark. Each is a function of its family, its split and a seed.

| Family | Source | Position |
|---|---|---|
| `real` | Real records, laid over the network | A node is as far from the epicenter as a record was |
| `recorded` | Real records | Some of the real stations, with their real arrival times |
| `inside` | A simulated rupture of M4 to M7.5 | Under the network, 3 to 20 km deep |
| `impulsive` | The same, with the sharp onset of real records | The same |
| `long` | As `inside`, from M6.5 | The same |
| `deep` | As `inside`, from M5 | Under the network, 20 to 60 km deep |
| `outside` | The same, from M5 | 5 to 150 km outside, 3 to 60 km deep |
| `pair` | Two ruptures of up to M6.5 | The second is 3 s later, 15 km away and at least as large |
| `sequence` | The same | The second is 3 to 20 s later, up to 30 km away and at least as large |
"""

import math
from functools import cache

import numpy as np
from msgspec.structs import replace

from benchmarks.quakes.records import compute_event_weights, list_events
from benchmarks.quakes.template_cache import load_template
from quakemesh.seismology.quorum import QUORUM_NODE_COUNT
from quakemesh.seismology.types import StationTable
from quakemesh.simulation.accelerograms.cases import (
    QuakeCase,
    build_case,
    build_quake,
    build_truth,
    draw_direction,
    locate_recorded_event,
)
from quakemesh.simulation.accelerograms.picking import Shaking, pick_shaking, sort_picks
from quakemesh.simulation.accelerograms.ruptures import draw_impulsive_rupture, draw_rupture
from quakemesh.simulation.accelerograms.traces import S_MINUS_P_S_PER_KM
from quakemesh.simulation.city import CLOCK_JITTER_S, SENSOR_GRADE_SHARES, generate_city_in_area
from quakemesh.simulation.pick_generator.cases import EVENT_TIME

FAMILIES = ("real", "recorded", "inside", "impulsive", "deep", "outside", "pair", "sequence", "long")
NODE_COUNT_MAX = 38_000
MAGNITUDES = np.linspace(4.0, 7.5, 36).round(1).tolist()

_NODES_PER_KM2_RANGE = (0.02, 30.0)
_AREA_KM2_MAX = 4000.0
_SITE_DELAY_RANGE_S = (0.03, 0.25)
_NETWORK_STATION_COUNT_MIN = 10


def draw_network(seed, node_count_min=QUORUM_NODE_COUNT, node_count_max=NODE_COUNT_MAX):
    """Return a city whose size and density are log-uniform."""
    rng = np.random.default_rng([seed, *b"network"])
    node_count = round(_draw_log_uniform(rng, node_count_min, node_count_max))
    area_km2_max, area_km2_min = np.divide(node_count, _NODES_PER_KM2_RANGE)
    area_km2 = _draw_log_uniform(rng, area_km2_min, min(area_km2_max, _AREA_KM2_MAX))
    return generate_city_in_area(node_count, area_km2, seed, rng.uniform(*_SITE_DELAY_RANGE_S))


def generate_quake_case(family, split, seed, city, duration_s=45.0):
    """Return a case with the picks until `duration_s` after the first P wave. `recorded` ignores `city`."""
    rng = np.random.default_rng([seed, *f"{family} {split}".encode()])
    if family == "recorded":
        event = rng.choice([e for e in list_events(split) if len(e.records) >= _NETWORK_STATION_COUNT_MIN])
        station_count = rng.integers(len(event.records) // 3, len(event.records), endpoint=True)
        indexes = rng.permutation(len(event.records))[: max(station_count, QUORUM_NODE_COUNT)]
        return build_recorded_case(rng, event, indexes, duration_s)
    if family == "real":
        events = list_events(split)
        event = rng.choice(events, p=compute_event_weights(events))
        sources = [(event, locate_recorded_event(rng, city, event))]
    else:
        sources = _draw_ruptures(rng, family, list_ruptures(split, family == "impulsive"), city)
    return build_case(rng, city, sources, duration_s, load_template)


def build_recorded_case(rng, event, record_indexes, duration_s):
    """Return the case in which the stations of `record_indexes` have cheap sensors and clocks."""
    records = [event.records[index] for index in record_indexes]
    distances_km = np.array([record.distance_km for record in records])
    p_times = EVENT_TIME + np.array([record.p_time for record in records]) - event.quake.origin_time
    traces = event.assign_records(record_indexes, distances_km)
    shaking = Shaking(event, traces, p_times, p_times + S_MINUS_P_S_PER_KM * distances_km)
    sensor_noise = rng.choice(list(SENSOR_GRADE_SHARES), len(records), p=list(SENSOR_GRADE_SHARES.values()))
    clock_offsets_s = rng.normal(0.0, CLOCK_JITTER_S, len(records))
    picks = sort_picks(
        pick_shaking(rng, [shaking], sensor_noise, clock_offsets_s, p_times.min() + duration_s, load_template)
    )
    truth = build_truth(replace(event.quake, origin_time=EVENT_TIME), shaking, picks)
    return QuakeCase(StationTable.from_stations([record.station for record in records]), None, picks, [truth])


@cache
def list_ruptures(split, is_impulsive=False):
    """Return one rupture for each of `MAGNITUDES`. A finite set lets the cases share cached picks."""
    first_seed = {"train": 0, "test": 1000}[split]
    draw = draw_impulsive_rupture if is_impulsive else draw_rupture
    return [draw(seed, magnitude) for seed, magnitude in enumerate(MAGNITUDES, first_seed)]


def _draw_ruptures(rng, family, ruptures, city):
    def draw_source(magnitude_min, magnitude_max, position_km, depth_km, delay_s=0.0):
        rupture = rng.choice([item for item in ruptures if magnitude_min <= item.magnitude <= magnitude_max])
        return rupture, build_quake(city, position_km, depth_km, rupture.magnitude, delay_s)

    position_km, direction = rng.uniform(-city.side_km / 2, city.side_km / 2, 2), draw_direction(rng)
    match family:
        case "inside" | "impulsive":
            return [draw_source(4.0, 7.5, position_km, rng.uniform(3.0, 20.0))]
        case "long":
            return [draw_source(6.5, 7.5, position_km, rng.uniform(3.0, 20.0))]
        case "deep":
            return [draw_source(5.0, 7.5, position_km, rng.uniform(20.0, 60.0))]
        case "outside":
            distance_km = city.side_km / 2 / np.abs(direction).max() + rng.uniform(5.0, 150.0)
            return [draw_source(5.0, 7.5, distance_km * direction, _draw_log_uniform(rng, 3.0, 60.0))]
        case "pair" | "sequence":
            delay_s, distance_km = (3.0, 15.0) if family == "pair" else rng.uniform([3.0, 0.0], [20.0, 30.0])
            center_km = position_km * max(0.0, 1 - distance_km / city.side_km)
            offset_km, depths_km = distance_km / 2 * direction, rng.uniform(4.0, 16.0, 2).tolist()
            first = draw_source(4.0, 5.5, center_km - offset_km, depths_km[0])
            second = draw_source(first[0].magnitude, 6.5, center_km + offset_km, depths_km[1], float(delay_s))
            return [first, second]
    raise ValueError(f"family must be one of {FAMILIES}, not {family!r}")


def _draw_log_uniform(rng, minimum, maximum):
    return math.exp(rng.uniform(math.log(minimum), math.log(maximum)))
