"""The estimator of rare false alerts, on a distribution whose tail is known."""

import math
from typing import NamedTuple

import numpy as np
import pytest

from benchmarks.detection.splitting import run_population


class NormalSample(NamedTuple):
    margin: float


class NormalStratum:
    yearly_count = 1e6

    def __init__(self, rng):
        self.rng = rng

    def draw_sample(self):
        return NormalSample(self.rng.normal())

    def mutate_sample(self, sample, level):
        margin = self.rng.normal(0.95 * sample.margin, math.sqrt(1 - 0.95**2))
        return NormalSample(margin) if margin >= level else sample


def test_small_populations_estimate_a_tail_of_three_in_a_million():
    rng, levels = np.random.default_rng(0), np.arange(0.5, 4.6, 0.25)
    stratum = NormalStratum(rng)
    rates = [run_population(rng, stratum, 24, 2, levels)[0][-1] for _ in range(600)]
    assert np.mean(rates) == pytest.approx(stratum.yearly_count * math.erfc(4.5 / math.sqrt(2)) / 2, rel=0.2)
