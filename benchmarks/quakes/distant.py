"""Second IDs of one large quake, deep under a city or outside it, in a picks file with S and coda picks.

Such a file has no polarization and no amplitude updates, and the crust is layered.
"""

import numpy as np

from benchmarks.detection.common import FIRST_SEED, build_city, map_seeds
from quakemesh.replay.engine import ReceivedPick, replay_picks
from quakemesh.seismology.ground_motion import P_VERTICAL_SOIL, S_HORIZONTAL_SOIL, compute_peak_acceleration
from quakemesh.seismology.types import Observation, StationTable
from quakemesh.simulation.accelerograms.cases import QuakeCase, TrueQuake, build_quake, draw_direction
from quakemesh.simulation.accelerograms.crust import draw_layered_crust
from quakemesh.simulation.accelerograms.picking import sort_picks
from quakemesh.simulation.pick_generator.cases import EVENT_TIME

_TAIL_S = 6.0


def generate_distant_case(city, seed):
    """The share of picking nodes, their errors and the share of the peak that a pick reports all vary."""
    rng, node_count = np.random.default_rng([seed, *b"distant"]), len(city.stations)
    position_km, depth_km = city.side_km * rng.uniform(-0.5, 0.5, 2), rng.uniform(25.0, 60.0)
    if seed % 3:
        direction, depth_km = draw_direction(rng), rng.uniform(5.0, 25.0)
        position_km = direction * (city.side_km / 2 / np.abs(direction).max() + rng.uniform(10.0, 70.0))
    crust, magnitude = draw_layered_crust(rng), rng.uniform(5.8, 7.3)
    distances_km = np.hypot(city.east_km - position_km[0], city.north_km - position_km[1])
    p_travel_s = crust.compute_p_travel_s(depth_km, distances_km) + city.site_delay_s
    p_travel_s += city.elevation_m / 1000 / crust.velocities_km_s[0]
    s_travel_s, peak_share = crust.vp_vs_ratio * p_travel_s, 10 ** rng.uniform(-1.3, 0.0)
    phases = [
        (p_travel_s + rng.exponential(rng.uniform(0.02, 0.2), node_count), P_VERTICAL_SOIL, (0.3, 1.0)),
        (s_travel_s + rng.exponential(rng.uniform(0.05, 0.5), node_count), S_HORIZONTAL_SOIL, (0.3, 1.0)),
        (s_travel_s + 1 + rng.exponential(rng.uniform(2, 6), node_count), S_HORIZONTAL_SOIL, (0.0, 0.8)),
    ]
    picks = []
    for travel_s, relation, share_range in phases:
        peaks = peak_share * compute_peak_acceleration(relation, magnitude, np.hypot(distances_km, depth_km))
        peaks *= rng.lognormal(0.0, 0.6, node_count)
        is_picked = rng.random(node_count) < rng.uniform(*share_range)
        for node in np.flatnonzero(is_picked & (travel_s < s_travel_s.max() + _TAIL_S)).tolist():
            time = EVENT_TIME + travel_s.item(node)
            item = Observation(node, round(time + city.clock_offset_s.item(node), 3), peaks.item(node), 0.8)
            picks.append(ReceivedPick(time + rng.uniform(0.08, 0.2), len(picks), item))
    quake = build_quake(city, position_km, depth_km, magnitude)
    truth = TrueQuake("distant", quake, EVENT_TIME + p_travel_s, EVENT_TIME + s_travel_s, None, [])
    return QuakeCase(StationTable.from_stations(city.stations), city, sort_picks(picks), [truth])


def count_event_ids(node_count, layout, seed):
    case = generate_distant_case(build_city(node_count, layout, seed), seed)
    alerts = replay_picks(case.stations, case.picks)
    return len({alert.event_id for alert in alerts})


def main(
    nodes: int = 38_000,
    layout: str = "citywide",
    first_seed: int = FIRST_SEED,
    seeds: int = 30,
    workers: int = 2,
):
    counts = map_seeds(count_event_ids, (nodes, layout), first_seed, seeds, workers)
    print(
        f"{seeds} quakes: missed {[seed for seed, count in counts.items() if not count]}; "
        f"extra IDs {[seed for seed, count in counts.items() if count > 1]}"
    )
