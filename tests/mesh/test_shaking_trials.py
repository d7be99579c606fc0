"""A sample of `benchmarks strong_shaking`, and its recorded seeds that are open faults."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from benchmarks import strong_shaking
from quakemesh.simulation.checker.verdict import Verdict
from quakemesh.simulation.virtual.shaking_trials import build_shaking_cluster


def mark_open_fault(family, seed, node_count, reason):
    mark = pytest.mark.xfail(reason=reason, strict=True, raises=AssertionError)
    return pytest.param(family, seed, node_count, marks=mark)


@pytest.mark.parametrize(
    ("family", "seed", "node_count"),
    [
        ("distant", 0, 20),
        ("earlier-alarm", 0, 20),
        ("cancellation", 0, 20),
        ("restart", 1, 20),
        ("pair", 0, 30),
        mark_open_fault("two-towns", 2, 30, "the P waves of two quakes reach the second town together"),
        mark_open_fault("swarm", 0, 30, "a quake in another's coda alarms under that one's ID"),
        mark_open_fault("restart", 0, 20, "the picks of slowly growing shaking form no quorum in time"),
    ],
)
def test_all_promises_hold(family, seed, node_count):
    assert build_shaking_cluster(family, seed, node_count).run_scenario().violations == []


@pytest.mark.parametrize(("family", "seed"), [("slow-rupture", 1), ("long-swarm", 0)])
def test_strong_shaking_alarms_although_quakes_share_an_id(family, seed):
    verdict = build_shaking_cluster(family, seed, 20).run_scenario().verdicts["strong_shaking"]
    assert verdict.checked_count > 0
    assert verdict.violations == []


def test_campaign_fails_on_another_verdict_than_its_own(monkeypatch):
    monkeypatch.setattr(strong_shaking, "ProcessPoolExecutor", ThreadPoolExecutor)
    monkeypatch.setattr(strong_shaking, "run_trial", lambda *_: (Verdict(), {"late_alert"}))
    with pytest.raises(SystemExit) as error:
        strong_shaking.main(0, 1, ["pair"], None, 1)
    assert error.value.code == 1
