"""The picks that a city sends for one or more quakes, with the truth behind them."""

import math
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np

from quakemesh.replay.engine import ReceivedPick
from quakemesh.seismology.types import (
    FloatArray,
    StationTable,
)
from quakemesh.simulation.accelerograms.crust import LayeredCrust, draw_layered_crust
from quakemesh.simulation.accelerograms.picking import LoadTemplate, Shaking, pick_shaking, sort_picks
from quakemesh.simulation.accelerograms.records import RecordedEvent
from quakemesh.simulation.accelerograms.traces import TraceSource
from quakemesh.simulation.city import City
from quakemesh.simulation.pick_generator.batch import list_updated_picks
from quakemesh.simulation.pick_generator.cases import EVENT_TIME
from quakemesh.simulation.pick_generator.noise import generate_background
from quakemesh.simulation.quake import Quake

_PATH_LOG10_SIGMA = 0.12
_P_PICK_DELAY_S_MAX = 3.0


class TrueQuake(NamedTuple):
    """The arrays have one element per node, with times on the true clock and horizontal peaks in m/s².

    `p_picks` has each node's first trigger within 3 s of P and before S, in order of receipt.
    """

    event_name: str
    quake: Quake
    p_times: FloatArray
    s_times: FloatArray
    peak_accelerations: FloatArray
    p_picks: list[ReceivedPick]

    @property
    def first_p_time(self) -> float:
        return float(self.p_times.min())


class QuakeCase(NamedTuple):
    """`picks` has the triggers and amplitude updates in order of receipt. Real stations have no `city`."""

    stations: StationTable
    city: City | None
    picks: list[ReceivedPick]
    quakes: list[TrueQuake]


def build_case(
    rng: np.random.Generator,
    city: City,
    sources: Sequence[tuple[TraceSource, Quake]],
    duration_s: float,
    load_template: LoadTemplate,
) -> QuakeCase:
    """Return the case of `sources`, which are pairs of an event and a quake, with household triggers."""
    crust = draw_layered_crust(rng)
    shakings = [propagate_quake(rng, city, crust, *source) for source in sources]
    end_time = shakings[0].p_times.min() + duration_s
    picks = sort_picks(
        pick_shaking(rng, shakings, city.sensor_noise, city.clock_offset_s, end_time, load_template)
    )
    quakes = [build_truth(quake, item, picks) for (_, quake), item in zip(sources, shakings, strict=True)]
    first_sequence = 1 + max((pick.sequence for pick in picks), default=0)
    picks += (
        pick._replace(sequence=first_sequence + pick.sequence)
        for pick in list_updated_picks(rng, generate_background(rng, city, 0.0, end_time))
        if pick.received_time < end_time
    )
    return QuakeCase(_build_published_stations(city), city, sort_picks(picks), quakes)


def locate_recorded_event(rng: np.random.Generator, city: City, event: RecordedEvent) -> Quake:
    """Return the quake of `event`, as far from a random node of `city` as from one of its stations."""
    record, node = event.records[rng.integers(len(event.records))], rng.integers(len(city.stations))
    position_km = [city.east_km[node], city.north_km[node]] + record.epicentral_km * draw_direction(rng)
    return build_quake(city, position_km, event.quake.depth_km, event.quake.magnitude)


def build_quake(
    city: City, position_km: Iterable[float], depth_km: float, magnitude: float, delay_s: float = 0.0
) -> Quake:
    latitude, longitude = map(float, city.projection.to_degrees(*position_km))
    return Quake(EVENT_TIME + delay_s, latitude, longitude, depth_km, magnitude)


def _build_published_stations(city: City) -> StationTable:
    """Round the positions as a published roster does."""
    table = StationTable.from_stations(city.stations)
    return StationTable(
        table.latitude.round(3), table.longitude.round(3), table.elevation_m.round(-1), table.site_index
    )


def propagate_quake(
    rng: np.random.Generator, city: City, crust: LayeredCrust, event: TraceSource, quake: Quake
) -> Shaking:
    east_km, north_km = city.projection.to_km(quake.latitude, quake.longitude)
    elevations_km = city.elevation_m / 1000
    offsets_km = np.array([city.east_km - east_km, city.north_km - north_km, elevations_km + quake.depth_km])
    travel_s = crust.compute_p_travel_s(quake.depth_km, np.hypot(*offsets_km[:2]))
    # Hills are bedrock, not sediments.
    travel_s += elevations_km / crust.velocities_km_s[1] + city.site_delay_s
    traces = event.assign_traces(rng, offsets_km)
    gains = traces.gains * city.amplification * 10 ** rng.normal(0.0, _PATH_LOG10_SIGMA, len(travel_s))
    p_times, s_times = quake.origin_time + travel_s, quake.origin_time + crust.vp_vs_ratio * travel_s
    return Shaking(event, traces._replace(gains=gains), p_times, s_times)


def build_truth(quake: Quake, shaking: Shaking, picks: Sequence[ReceivedPick]) -> TrueQuake:
    p_times, s_times = shaking.p_times.tolist(), shaking.s_times.tolist()
    p_picks: dict[int, ReceivedPick] = {}
    for pick in picks:
        node, time = pick.observation.node_index, pick.observation.arrival_time
        if p_times[node] - 0.5 < time < min(p_times[node] + _P_PICK_DELAY_S_MAX, s_times[node] - 0.1):
            p_picks.setdefault(node, pick)
    peaks = shaking.compute_peak_accelerations()
    return TrueQuake(
        shaking.event.name, quake, shaking.p_times, shaking.s_times, peaks, list(p_picks.values())
    )


def draw_direction(rng: np.random.Generator) -> FloatArray:
    azimuth = rng.uniform(0.0, math.tau)
    return np.array([math.sin(azimuth), math.cos(azimuth)])
