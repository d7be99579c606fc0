"""The recorded random fault schedules that are open faults. A repaired one moves to regression_seeds.txt."""

from pathlib import Path

import pytest

from quakemesh.simulation.virtual.random_faults import build_random_cluster

FAILING_SEEDS = list(map(int, Path(__file__).with_name("failing_seeds.txt").read_text().split()))


@pytest.mark.xfail(reason="open fault: see docs/limits.md", raises=AssertionError, strict=True)
@pytest.mark.parametrize("seed", FAILING_SEEDS)
def test_promises_hold_under_recorded_faults(seed):
    cluster, trial = build_random_cluster(seed)

    assert cluster.run_scenario().violations == [], trial.faults
