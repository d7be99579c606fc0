"""The yearly rate of false alerts in a live network, by stratified importance sampling.

Each seed is a new city and one day of its noise. Bursts that overlap in time in one district form a group,
and groups are stratified by their size and by whether two sources are adjacent. The same number is replayed
from each stratum, which oversamples the rare coincidences. The amplitudes of a sampled group are drawn
`DRAW_COUNT` times, and the draws that shake most like a quake are the most likely to be replayed. Each alert
is weighted by the inverse of both sampling rates, so the estimate is unbiased whatever causes the alerts.
The daily sources, such as thunder, are replayed once each, among the bursts of their time.
"""

from collections import defaultdict
from itertools import combinations

import numpy as np
from msgspec.structs import replace

from benchmarks.detection.common import (
    FIRST_SEED,
    build_city,
    find_decision_time,
    list_districts,
    list_picks,
    map_seeds,
    measure_alarmed_share,
)
from benchmarks.detection.exposure import DAILY_SOURCES
from benchmarks.detection.waveform_picks import sort_picks
from quakemesh.seismology.types import StationTable
from quakemesh.simulation.noise import draw_bursts
from quakemesh.simulation.pick_generator.batch import attach_updates, merge_batches
from quakemesh.simulation.pick_generator.cases import NOISE_SOURCES
from quakemesh.simulation.pick_generator.envelopes import draw_amplitudes
from quakemesh.simulation.pick_generator.noise import generate_background, generate_burst_picks

DAY_S = 86_400.0
DAYS_PER_YEAR = 365.25
OVERLAP_S = 3.0
GROUP_SIZE_MAX = 3
ADJACENT_RADIUS_COUNT = 2.0

DRAW_COUNT = 512
# The uniform part limits every weight to its inverse, for alerts that the amplitudes do not cause.
UNIFORM_SHARE = 1 / 3
RANK_ODDS = np.arange(1, DRAW_COUNT + 1) ** -1.5
RANK_PROBABILITIES = UNIFORM_SHARE / DRAW_COUNT + (1 - UNIFORM_SHARE) * RANK_ODDS / RANK_ODDS.sum()


def group_bursts(bursts, districts):
    """Return the maximal sets of `bursts` that follow each other within `OVERLAP_S` in one district."""
    groups = set()
    for nodes in districts:
        sources = {
            source for source in {burst.node_indexes for burst in bursts} if np.isin(source, nodes).any()
        }
        indexes = np.flatnonzero([burst.node_indexes in sources for burst in bursts])
        gaps_s = np.diff([bursts[index].start_time for index in indexes])
        groups.update(
            frozenset(group.tolist()) for group in np.split(indexes, np.flatnonzero(gaps_s > OVERLAP_S) + 1)
        )
    supersets = defaultdict(list)
    for group in groups:
        for index in group:
            supersets[index].append(group)
    maximal = (
        group for group in groups if group and not any(group < other for other in supersets[min(group)])
    )
    return [[bursts[index] for index in group] for group in sorted(map(sorted, maximal))]


def classify_group(city, group):
    """Return the stratum of `group`: its size, and whether two of its bursts nearly touch."""
    footprints = [
        city.east_km.take(burst.node_indexes) + 1j * city.north_km.take(burst.node_indexes) for burst in group
    ]
    is_adjacent = any(
        abs(first.mean() - second.mean()) < ADJACENT_RADIUS_COUNT * (first.std() + second.std())
        for first, second in combinations(footprints, 2)
    )
    return f"bursts: {min(len(group), GROUP_SIZE_MAX)}" + ", adjacent" * is_adjacent


def score_draws(batch, amplitudes, rows):
    """Return how much the first 10 to 32 picks in each row of `rows` grow. Only efficiency depends on it."""
    triggers = np.maximum(amplitudes[:, 0], batch.peak_amplitudes).clip(max=0.15)[:, None]
    growth = np.log(amplitudes[:, 2:4] / np.hypot(0.06, 2 * triggers) + 1e-9).clip(-1, 1.3).mean(axis=1)
    ordered_rows = np.take_along_axis(rows, batch.arrival_times[rows].argsort(axis=1), axis=1)
    return growth[ordered_rows].cumsum(axis=1)[:, min(rows.shape[1], 10) - 1 : 32].max(axis=1)


def draw_group_picks(rng, city, group):
    """Return one importance sample of the picks of `group` with background, and its weight."""
    batches = [
        generate_burst_picks(
            rng,
            city,
            replace(
                burst, node_indexes=burst.node_indexes * DRAW_COUNT, delays_s=burst.delays_s * DRAW_COUNT
            ),
        )
        for burst in group
    ]
    batch = batches[0]._make(map(np.concatenate, zip(*batches, strict=True)))
    burst_rows = np.split(
        np.arange(len(batch.node_indexes)),
        np.cumsum([len(item.node_indexes) for item in batches[:-1]], dtype=int),
    )
    rows = np.hstack([item.reshape(DRAW_COUNT, -1) for item in burst_rows])
    amplitudes, rank = draw_amplitudes(rng, batch.envelopes), rng.choice(DRAW_COUNT, p=RANK_PROBABILITIES)
    drawn = rows[np.argsort(-score_draws(batch, amplitudes, rows))[rank]]
    background = generate_background(
        rng, city, group[0].start_time - 2 * OVERLAP_S, group[-1].start_time + OVERLAP_S
    )
    picks = attach_updates(batch.select_rows(drawn), amplitudes[drawn]) + list_picks(background, True, rng)
    return sort_picks(picks), 1 / (DRAW_COUNT * RANK_PROBABILITIES[rank])


def draw_source_picks(rng, city, bursts, name):
    """Return the picks of a daily source at a random time, with the background and bursts around it."""
    source_time = rng.uniform(0, DAY_S)
    source = NOISE_SOURCES[name](rng, city, source_time)
    start_time, end_time = (
        source_time - 2 * OVERLAP_S,
        source.arrival_times.max(initial=source_time) + OVERLAP_S,
    )
    batches = [source, generate_background(rng, city, start_time, end_time)]
    batches += (
        generate_burst_picks(rng, city, burst) for burst in bursts if start_time < burst.start_time < end_time
    )
    return list_picks(merge_batches(batches), True, rng)


def iterate_samples(city, districts, sample_count, has_daily_sources, seed):
    """Yield each sample's stratum, districts and picks, and the cases a day that it represents."""
    rng, bursts, strata = np.random.default_rng(seed), draw_bursts(city, DAY_S, seed), defaultdict(list)
    for group in group_bursts(bursts, districts):
        strata[classify_group(city, group)].append(group)
    for stratum, groups in strata.items():
        for index in rng.integers(len(groups), size=sample_count):
            picks, weight = draw_group_picks(rng, city, groups[index])
            shaken_nodes = np.concatenate([burst.node_indexes for burst in groups[index]])
            shaken_districts = [nodes for nodes in districts if np.isin(shaken_nodes, nodes).any()]
            yield stratum, shaken_districts, picks, weight * len(groups) / sample_count
    for name in DAILY_SOURCES if has_daily_sources else ():
        yield name, districts, draw_source_picks(rng, city, bursts, name), 1.0


def run_day(node_count, layout, sample_count, has_daily_sources, seed):
    """Return each sample's stratum, weight and share of alarmed nodes, which is None without an alert."""
    city = build_city(node_count, layout, seed)
    stations = StationTable.from_stations(city.stations)
    samples = iterate_samples(city, list_districts(stations), sample_count, has_daily_sources, seed)
    return [
        (
            stratum,
            weight,
            measure_alarmed_share(stations, picks)
            if np.isfinite(find_decision_time(stations, districts, picks))
            else None,
        )
        for stratum, districts, picks, weight in samples
    ]


def main(
    nodes: int = 1000,
    layout: str = "citywide",
    groups: int = 4,
    daily_sources: bool = True,
    first_seed: int = FIRST_SEED,
    seeds: int = 200,
    workers: int = 2,
):
    strata = defaultdict(list)
    for seed, samples in map_seeds(
        run_day, (nodes, layout, groups, daily_sources), first_seed, seeds, workers
    ).items():
        for stratum, weight, alarmed_share in samples:
            for key in (stratum, "total"):
                strata[key].append((seed, weight * DAYS_PER_YEAR / seeds, alarmed_share))
    print("noise | cases a year | replayed | alerts | a year | standard error | alarms | a year | seeds")
    for stratum, rows in sorted(strata.items(), key=lambda item: (item[0] == "total", item[0])):
        alerts = [row for row in rows if row[2] is not None]
        weights = np.array([weight for _, weight, _ in alerts])
        alarm_weights = [weight for _, weight, alarmed_share in alerts if alarmed_share]
        counts = round(sum(weight for _, weight, _ in rows)), len(rows), len(alerts)
        rates = f"{weights.sum():.2f}", f"{np.linalg.norm(weights):.2f}"
        print(
            stratum,
            *counts,
            *rates,
            len(alarm_weights),
            f"{sum(alarm_weights):.2f}",
            [row[0] for row in alerts[:8]],
            sep=" | ",
        )
