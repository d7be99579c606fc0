"""The yearly rate of false alerts from bursts, by stratified oversampling of their coincidences.

Each seed is a new city and one day of its burst schedule. Bursts that overlap in time in one district form
a group, and groups are stratified by their size and by whether two of their sources are adjacent. A fixed
number of groups is replayed from each stratum, with background, so the rare and dangerous strata are
oversampled. Each alert then counts for the groups that it represents.
"""

from collections import defaultdict
from itertools import combinations

import numpy as np
import typer

from benchmarks.detection.common import (
    FIRST_SEED,
    build_city,
    find_decision_time,
    list_districts,
    list_picks,
    map_seeds,
)
from quakemesh.seismology.types import StationTable
from quakemesh.simulation.noise import draw_bursts
from quakemesh.simulation.pick_generator.batch import merge_batches
from quakemesh.simulation.pick_generator.noise import generate_background, generate_burst_picks

DAY_S = 86_400.0
DAYS_PER_YEAR = 365.25
OVERLAP_S = 3.0
GROUP_SIZE_MAX = 4
ADJACENT_RADIUS_COUNT = 2.0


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
    return min(len(group), GROUP_SIZE_MAX), is_adjacent


def generate_group_picks(rng, city, group):
    background = generate_background(
        rng, city, group[0].start_time - 2 * OVERLAP_S, group[-1].start_time + OVERLAP_S
    )
    return merge_batches([background, *(generate_burst_picks(rng, city, burst) for burst in group)])


def run_day(node_count, has_updates, sample_sizes, seed):
    """Return by stratum the counts of groups, replayed groups and alerts, and the alerts per day."""
    rng, city = np.random.default_rng(seed), build_city(node_count, "citywide", seed)
    stations, strata, results = StationTable.from_stations(city.stations), defaultdict(list), {}
    districts = list_districts(stations)
    for group in group_bursts(draw_bursts(city, DAY_S, seed), districts):
        strata[classify_group(city, group)].append(group)
    for (size, is_adjacent), groups in strata.items():
        sample = rng.permutation(len(groups))[: sample_sizes[is_adjacent]]
        cases = (
            list_picks(generate_group_picks(rng, city, groups[index]), has_updates, rng) for index in sample
        )
        alert_count = sum(np.isfinite(find_decision_time(stations, districts, picks)) for picks in cases)
        results[size, is_adjacent] = (
            len(groups),
            len(sample),
            alert_count,
            alert_count * len(groups) / max(len(sample), 1),
        )
    return results


def main(
    nodes: int = 1000,
    updates: bool = True,
    groups: int = 4,
    adjacent_groups: int = 16,
    first_seed: int = FIRST_SEED,
    seeds: int = 200,
    workers: int = 2,
):
    totals, failed_seeds = defaultdict(lambda: np.zeros(4)), []
    for seed, results in map_seeds(
        run_day, (nodes, updates, (groups, adjacent_groups)), first_seed, seeds, workers
    ).items():
        for stratum, counts in results.items():
            totals[stratum] += counts
            failed_seeds += [seed] * counts[2]
    print("bursts | adjacent | groups a year | replayed | equivalent days | alerts | alerts a year")
    for stratum, (group_count, sample_count, alert_count, daily_count) in sorted(totals.items()):
        counts = (
            group_count * DAYS_PER_YEAR / seeds,
            sample_count,
            sample_count * seeds / group_count,
            alert_count,
        )
        print(*stratum, *map(round, counts), f"{daily_count * DAYS_PER_YEAR / seeds:.2f}", sep=" | ")
    print(f"{nodes} nodes, {seeds} cities; seeds with an alert: {failed_seeds}")


if __name__ == "__main__":
    typer.run(main)
