"""Records the features of each later wave in many cases, with the truth, for `separation_fit`.

The truth also decides whether a wave gets its own ID, sometimes late or never, so the records do not depend
on the present weights.
"""

import math
import pickle
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import NamedTuple
from unittest.mock import patch

import numpy as np

from benchmarks.detection.common import build_city, list_picks
from benchmarks.quakes.cases import FAMILIES, draw_network
from benchmarks.quakes.catalogs import LOADERS
from benchmarks.quakes.distant import generate_distant_case
from benchmarks.quakes.foreshocks import FORESHOCK_FAMILIES
from benchmarks.quakes.identity import generate_case
from benchmarks.quakes.real_swarms import WINDOW_COUNT, generate_real_swarm_case
from benchmarks.quakes.separation_views import (
    build_recording_view,
    draw_file_views,
    draw_live_views,
    run_views,
)
from quakemesh.seismology.tracking.separation_features import LaterWave
from quakemesh.seismology.tracking.tracker import Tracker
from quakemesh.seismology.types import StationTable
from quakemesh.simulation.accelerograms.cases import QuakeCase, TrueQuake, build_quake
from quakemesh.simulation.pick_generator.batch import merge_batches
from quakemesh.simulation.pick_generator.cases import EVENT_TIME, NOISE_SOURCES, QUAKE_CASES
from quakemesh.simulation.pick_generator.cases import generate_case as generate_named_case
from quakemesh.simulation.pick_generator.noise import draw_log_uniform, generate_background
from quakemesh.simulation.pick_generator.quakes import compute_travel_times, draw_crust, generate_quake_picks

PICK_FAMILIES = ("picks", "city-pair", "generated", "distant")
TRAINING_CASES = (
    *((family, (8, 80), range(2000, 2300)) for family in ("real", "inside", "outside", "shallow")),
    *((family, (8, 80), range(2000, 2300)) for family in ("real-pair", "rupture-pair", "regional-pair")),
    *((family, (8, 80), range(2000, 2104)) for family in ("pair", "sequence", "deep", "damage")),
    *((family, (8, 80), range(2000, 2104)) for family in (*FORESHOCK_FAMILIES, "sideways", "sideways-pair")),
    *((family, (8, 80), range(2000, 2048)) for family in ("swarm", "aftershock", "tilted")),
    *((family, (30, 300), range(4000, 4080)) for family in ("deep", "impulsive", "outside")),
    *((family, (300, 2500), range(3000, 3014)) for family in (*FAMILIES[2:-1], "real", "rupture-pair")),
    *(
        (f"{family}+file", (8, 80), range(2000, 2104))
        for family in ("swarm", "aftershock", "sequence", "foreshock")
    ),
    ("long", (30, 600), range(6000, 6200)),
    ("aftershock", (8, 80), range(2048, 2170)),
    ("no-damage", (8, 80), range(2200, 2240)),
    ("regional", (8, 80), range(2000, 2420)),
    ("real", (30, 300), range(4000, 4300)),
    ("inside", (100, 600), range(5000, 5240)),
    ("impulsive", (100, 600), range(5000, 5080)),
    ("rupture-pair", (60, 300), range(5000, 5040)),
    ("frozen", (150, 400), range(4000, 4012)),
    ("detached", (150, 400), range(4000, 4006)),
    ("picks", (20, 600), range(2000, 2280)),
    ("city-pair", (4000, 14_000), range(2000, 2130)),
    ("generated", (30, 4000), range(2000, 2698)),
    ("distant", (50, 2500), range(2000, 2080)),
    *((name, (0, 0), range(4 * WINDOW_COUNT)) for name in LOADERS),
)
"""A family, the range of its node counts, and seeds. With `+file`, a case is only run as a picks file."""

_P_WINDOW_S = (-0.5, 1.0)
_S_WINDOW_S = (-0.5, 1.5)
_FILE_SHARE = 0.5
# The time for which a new quake is held back, and the probability of each.
_HOLD_DURATIONS_S = {0.0: 0.2, 1.2: 0.65, math.inf: 0.15}


class Review(NamedTuple):
    """One decision. `features` has a row for each known quake, and `delay_s` counts from the first review.

    `label` is `new` for the P wave of a quake without an ID, `late` for its S wave, and `known` if the wave
    belongs to a quake that has one.
    """

    view: str
    wave_number: int
    label: str
    delay_s: float
    features: list[dict]


def convert_generated_case(rng, node_count, seed):
    """Return one of the generator's `QUAKE_CASES`, mostly as a picks file. Its times of S are approximate."""
    city = build_city(node_count, rng.choice(["citywide", "citywide", "district"]), seed)
    name = rng.choice([*QUAKE_CASES, *["foreshock", "aftershock", "two-quakes"] * 2])
    case, truths = generate_named_case(name, city, seed), []
    for quake, _, p_picks, _ in case.quakes:
        east_km, north_km = city.projection.to_km(quake.latitude, quake.longitude)
        paths_km = np.hypot(np.hypot(city.east_km - east_km, city.north_km - north_km), quake.depth_km)
        picked_s = p_picks.arrival_times - quake.origin_time
        slowness = np.median(picked_s / paths_km[p_picks.node_indexes]) if len(picked_s) else 1 / 6
        times = quake.origin_time + np.outer([1.0, 1.75], slowness * paths_km)
        times[0, p_picks.node_indexes] = p_picks.arrival_times
        truths.append(TrueQuake(name, quake, *times, None, []))
    picks = list_picks(case.picks, seed % 6 == 0, seed)
    return QuakeCase(StationTable.from_stations(city.stations), city, picks, truths)


def generate_pick_case(family, node_counts, seed):
    """Return one or two quakes from the pick-level generator, whose picks have no polarization.

    `city-pair` has two within 5 s under the city, and two of its three cases are picks files.
    """
    rng, city = np.random.default_rng([seed, *family.encode()]), draw_network(seed, *node_counts)
    if family == "distant":
        return generate_distant_case(city, seed)
    if family == "generated":
        return convert_generated_case(rng, len(city.stations), seed)
    if is_city := family == "city-pair":
        city = build_city(len(city.stations), "citywide", seed)
    crust, truths, batches = draw_crust(rng), [], [generate_background(rng, city, 0.0, 2 * EVENT_TIME)]
    if is_city:
        delays_s = [0.0, 5.0 * rng.random() ** 2]
    else:
        delays_s = [0.0, draw_log_uniform(rng, 1.0, 25.0) - 1][: rng.choice([1, 2, 2])]
    for delay_s in delays_s:
        position_km = (city.side_km + rng.choice([0.0, 40.0]) * (not is_city)) * rng.uniform(-0.5, 0.5, 2)
        quake = build_quake(city, position_km, rng.uniform(3.0, 18.0), rng.uniform(3.5, 6.5), delay_s)
        picks = generate_quake_picks(rng, city, quake, crust)
        batches += (picks.p_picks, picks.later_picks)
        distances_km = np.hypot(city.east_km - position_km[0], city.north_km - position_km[1])
        travel_s = compute_travel_times(crust, distances_km, quake.depth_km + city.elevation_m / 1000)
        times = quake.origin_time + np.outer([1.0, crust.vp_vs_ratio], travel_s + city.site_delay_s)
        truths.append(TrueQuake(family, quake, *times, None, []))
    if rng.random() < 0.5:
        batches.append(NOISE_SOURCES["burst"](rng, city, truths[0].p_times.min() + rng.uniform(-2.5, 0.5)))
    noise = NOISE_SOURCES[rng.choice(["burst", "3-bursts", "power-dip"])]
    batch = merge_batches([*batches, noise(rng, city, truths[0].p_times.min() + rng.uniform(2.0, 15.0))])
    batch = batch.select_rows(batch.received_times < truths[-1].s_times.max() + 12.0)
    picks = list_picks(batch, not (is_city and seed % 3), seed)
    return QuakeCase(StationTable.from_stations(city.stations), city, picks, truths)


def find_phase(case, detection):
    """Return the index of the quake that has most of the picks of `detection` in one phase, and that phase.

    Other picks are the `coda` of the latest quake that has arrived, whose index is -1 if none has.
    In a real swarm, which has no `city`, they may be a quake that its catalog lacks, so the index is None.
    """
    nodes, times = np.array([(item.node_index, item.arrival_time) for item in detection.observations]).T
    shares, latest_index = {}, -1
    for index, truth in enumerate(case.quakes):
        for phase, arrivals, (start_s, end_s) in (
            ("P", truth.p_times, _P_WINDOW_S),
            ("S", truth.s_times, _S_WINDOW_S),
        ):
            delays_s = times - arrivals[nodes.astype(int)]
            is_inside = (delays_s > start_s) & (delays_s < end_s)
            # Of two phases in one window, the nearer one counts.
            shares[index, phase] = is_inside.mean() - 0.1 * min(np.median(np.abs(delays_s)), 1.0)
            if phase == "P" and np.median(delays_s) > start_s:
                latest_index = index
    if shares and shares[best := max(shares, key=shares.get)] > 0.45:
        return best
    return None if case.city is None else latest_index, "coda"


def record_views(rng, case, views):
    reviews, causes, first_times, holds_s = [], {}, {}, {}
    review_identity = Tracker._review_identity

    def record_cause(tracker, track, now):
        was_reported = track.is_reported
        review_identity(tracker, track, now)
        if track.is_reported and not was_reported:
            # A burst that is confirmed with the first picks of a quake warns of that quake.
            index, _ = find_phase(case, track.detection)
            causes[track] = 0 if index == -1 and now > case.quakes[0].p_times.min() else index

    def find_cause(quake):
        if quake.track is not None:
            return causes[quake.track]
        tracks = [track for track in causes if track.solution.onset_time == quake.solution.onset_time]
        return causes[tracks[0]]

    def record_review(tracker, track, quakes):
        index, phase = find_phase(case, track.detection)
        if index is None:
            return True
        if index < 0 or index in map(find_cause, quakes):
            label = "known"
        elif phase == "coda":
            return True
        else:
            label = "new" if phase == "P" else "late"
        wave = LaterWave(tracker._sites, tracker._picks, track)
        features = [wave.compare_quake(quake) for quake in quakes]
        delay_s = now - first_times.setdefault(track, now)
        reviews.append(tuple(Review(view.name, list(first_times).index(track), label, delay_s, features)))
        hold_s = holds_s.setdefault(
            track, rng.choice(list(_HOLD_DURATIONS_S), p=list(_HOLD_DURATIONS_S.values()))
        )
        return label == "known" or delay_s < hold_s

    with (
        patch.object(Tracker, "_review_identity", record_cause),
        patch.object(Tracker, "_is_explained", record_review),
    ):
        for view, now in run_views(case, views):  # noqa: B007
            pass
    return reviews


def record_case(case, family, seed, is_file_only):
    """Return the reviews of each run of `case`."""
    rng = np.random.default_rng([seed, *family.encode(), *b"views"])
    options = {"node_count_max": 1200} if family == "generated" else {}
    runs = [] if is_file_only else [draw_live_views(rng, case, **options)]
    if is_file_only or (family not in ("city-pair", "generated") and rng.random() < _FILE_SHARE):
        runs.append(draw_file_views(rng, case))
    return [record_views(rng, case, views) for views in runs]


def write_case(output_directory, family, node_counts, seed):
    path = output_directory / f"{family}_{node_counts[0]}_{node_counts[1]}_{seed}.pk"
    if path.exists():
        return
    if family in LOADERS:
        case = generate_real_swarm_case(family, seed)
        runs = [record_views(np.random.default_rng(seed), case, [build_recording_view(case)])]
    else:
        name = family.removesuffix("+file")
        case = (generate_pick_case if name in PICK_FAMILIES else generate_case)(name, node_counts, seed)
        runs = record_case(case, name, seed, name != family or name == "distant")
    path.write_bytes(pickle.dumps(runs))


def main(output_directory: Path, workers: int = 2):
    """Write one file for each of `TRAINING_CASES` that has none yet. All take about 2 core-hours."""
    output_directory.mkdir(parents=True, exist_ok=True)
    keys = [(family, node_counts, seed) for family, node_counts, seeds in TRAINING_CASES for seed in seeds]
    with ProcessPoolExecutor(workers) as executor:
        list(executor.map(partial(write_case, output_directory), *zip(*keys, strict=True)))
