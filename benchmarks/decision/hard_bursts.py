"""Searches for the bursts that the present weights find most like a quake, and records their candidates.

Each seed is a network or a fragment. The best of a few groups of bursts is mutated for as long as its margin
does not fall, which reaches cases that plain sampling finds once in many thousands.
"""

import math
from pathlib import Path

import numpy as np

from benchmarks.decision.extract import save_cases, tabulate_case
from benchmarks.decision.networks import draw_live_nodes
from benchmarks.detection.burst_samples import Network
from benchmarks.detection.common import map_seeds
from quakemesh.seismology.classification.features import compute_features
from quakemesh.simulation.city import CITY_AREA_KM2, DISTRICT_NODES_PER_KM2, generate_city_in_area
from quakemesh.simulation.noise import SMALL_NETWORK_NODE_COUNT
from quakemesh.simulation.pick_generator.noise import draw_log_uniform

_NODE_COUNT_RANGE = (SMALL_NETWORK_NODE_COUNT, 2000)
_DRAW_COUNT = 8
# A search takes the steps of each stage only if it has reached that margin by then.
_STAGE_MARGINS = (-12.0, -9.0, -7.0, -5.5, -4.0)
_STAGE_STEP_COUNT = 12
_RECORDED_MARGIN_MIN = -9.0


class _RecordingNetwork(Network):
    interval_s = 0.08

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.case_rows = []

    def measure_margin(self, picks, shaken_nodes):
        self.case_rows.append([])
        return super().measure_margin(picks, shaken_nodes)

    def measure_candidate(self, context):
        margin, noise_class = super().measure_candidate(context)
        if margin > _RECORDED_MARGIN_MIN:
            labels = {
                "age_s": context.threshold_age_s,
                "live_site_count": context.sites.live_site_count,
                "latency_s": -math.inf,
                "is_due": False,
                "sample_weight": 1.0,
                "true_count": 0,
                "true_share": 0,
            }
            self.case_rows[-1].append(compute_features(context) | labels)
        return margin, noise_class


def record_seed(seed):
    rng = np.random.default_rng([seed, *b"hard bursts"])
    node_count = round(draw_log_uniform(rng, *_NODE_COUNT_RANGE))
    area_km2 = rng.choice(
        [CITY_AREA_KM2, draw_log_uniform(rng, node_count / DISTRICT_NODES_PER_KM2, CITY_AREA_KM2)],
        p=[0.7, 0.3],
    )
    city = generate_city_in_area(node_count, area_km2, seed, rng.choice([0.0, 0.2]))
    is_live = (
        draw_live_nodes(rng, city) if rng.random() < 0.7 else rng.random(node_count) < rng.uniform(0.1, 0.7)
    )
    network = _RecordingNetwork(city, is_live)
    strata = network.list_strata(rng)
    stratum = strata[rng.choice(["bursts: 1", rng.choice(list(strata))])]
    sample = max((stratum.draw_sample() for _ in range(_DRAW_COUNT)), key=lambda sample: sample.margin)
    for margin_min in _STAGE_MARGINS:
        for _ in range(_STAGE_STEP_COUNT) if sample.margin >= margin_min else ():
            sample = stratum.mutate_sample(sample, sample.margin)
    return [tabulate_case(seed, "hard-burst", "picker", is_live, 0.0, rows) for rows in network.case_rows]


def main(output: Path, first_seed: int = 0, seeds: int = 100, workers: int = 2):
    save_cases(output, map_seeds(record_seed, (), first_seed, seeds, workers))
