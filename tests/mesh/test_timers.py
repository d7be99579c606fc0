"""An exception in one job of a node."""

import pytest

from support.mesh.harness import ScriptedCluster


def test_periodic_job_continues_after_an_exception(monkeypatch):
    cluster, call_times_s = ScriptedCluster(quakes=(), node_count=10), []
    cluster.run_until(1)

    def run_round():
        call_times_s.append(cluster.network.now)
        if len(call_times_s) == 1:
            raise ZeroDivisionError
        return 2.0

    monkeypatch.setattr(cluster.get_node(0).paths, "run_round", run_round)
    cluster.hosts[0].replace_roster(cluster.build_next_roster())
    with pytest.raises(ZeroDivisionError):
        cluster.run_until(2)
    cluster.hosts[0].apply_input(lambda node, now: node.run_timers(now))
    cluster.run_until(7)
    assert call_times_s == [1, 2, 4, 6]
