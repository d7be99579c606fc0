"""A fixed sample of the seeds that benchmarks/virtual_campaign.py runs. CI also runs regression_seeds.txt."""

import pytest

from quakemesh.simulation.virtual.random_faults import build_random_cluster

REGRESSION_SEEDS = [
    5,
    683,
    808,
    1546,
    2018,
    4052,
    4934,
    5061,
    5137,
    22590,
    23826,
    29673,
    1061003095,
    2071000003,
]


@pytest.mark.parametrize("seed", [*range(100, 112), *REGRESSION_SEEDS])
def test_promises_hold_under_random_faults(seed):
    cluster, trial = build_random_cluster(seed)

    result = cluster.run_scenario()

    assert result.violations == [], trial.faults
    assert result.verdicts["timely"].checked_count > 0
