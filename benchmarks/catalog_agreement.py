"""Compares the catalog's review of swarms that have no certificate with the live detector's decisions.

A share is that of the nodes whose measurements reach the catalog.
"""

import tempfile
from pathlib import Path

import numpy as np

from benchmarks.detection.common import map_seeds
from benchmarks.quakes.cases import draw_network
from benchmarks.quakes.swarms import generate_swarm_case
from quakemesh.replay.engine import replay_picks
from support.catalog.measured_cases import match_solutions, review_case


def score_solutions(case, solutions):
    matches, extra_solutions = match_solutions(case, solutions)
    errors = [
        item.magnitude - truth.quake.magnitude
        for item, truth in zip(matches, case.quakes, strict=True)
        if item
    ]
    return len(matches), matches.count(None), len(extra_solutions), sum(abs(error) > 1 for error in errors)


def run_seed(node_counts, shares, seed):
    case = generate_swarm_case("swarm", seed, draw_network(seed, *node_counts))
    alerts = {alert.event_id: alert for alert in replay_picks(case.stations, case.picks)}.values()
    scores = [score_solutions(case, [alert.solution for alert in alerts if alert.status == "active"])]
    draws = np.random.default_rng(seed).random(len(case.city.stations))
    for share in shares:
        with tempfile.TemporaryDirectory() as directory:
            solutions = review_case(Path(directory), case.city.stations, case.picks, (draws < share).item)
        scores.append(score_solutions(case, solutions))
    return scores


def main(
    first_seed: int = 0,
    seeds: int = 40,
    nodes: tuple[int, int] = (10, 100),
    shares: list[float] = (0.0, 0.5, 1.0),
    workers: int = 2,
):
    totals = np.sum(list(map_seeds(run_seed, (nodes, shares), first_seed, seeds, workers).values()), axis=0)
    for name, row in zip(
        ["live", *(f"review, {share:.0%} measured" for share in shares)], totals, strict=True
    ):
        print("{}: {} quakes, {} missed, {} extra IDs, {} magnitudes off by over 1".format(name, *row))
