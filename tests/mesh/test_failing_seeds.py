"""The recorded random fault schedules that are open faults. A repaired one moves to regression_seeds.txt.

Each line of failing_seeds.txt has a seed and its kinds of violation.
"""

from pathlib import Path

import pytest

from quakemesh.simulation.virtual.random_faults import build_random_cluster

LINES = Path(__file__).with_name("failing_seeds.txt").read_text().splitlines()
EXPECTED_KINDS = {int(seed): set(kinds) for seed, *kinds in map(str.split, LINES)}


@pytest.mark.xfail(reason="open fault: see docs/limits.md", raises=AssertionError, strict=True)
@pytest.mark.parametrize("seed", EXPECTED_KINDS)
def test_promises_hold_under_recorded_faults(seed):
    cluster, trial = build_random_cluster(seed)

    violations = cluster.run_scenario().violations

    if unexpected := [item for item in violations if item.kind not in EXPECTED_KINDS[seed]]:
        # This raises no AssertionError, so the known fault cannot mask a new one.
        pytest.fail(f"expected only {sorted(EXPECTED_KINDS[seed])}, but found {unexpected[0]}")
    assert violations == [], trial.faults
