"""A partition leaves more duplicate IDs than the event archive holds."""

import pytest

from quakemesh.mesh.dissemination import event_archive
from quakemesh.simulation.checker.uniqueness import MERGE_DELAY_S_MAX
from support.mesh.long_partition import PartitionedCluster


def test_latest_quakes_of_a_backlog_above_the_archive_capacity_are_linked(monkeypatch):
    monkeypatch.setattr(event_archive, "APPLIED_EVENT_COUNT_MAX", 96)
    cluster = PartitionedCluster(quake_count=144, node_count=20)
    cluster.run_until(cluster.heal_s + MERGE_DELAY_S_MAX)
    for member in cluster.members:
        assert max(cluster.measure_merge_delays([member])[-48:]) < MERGE_DELAY_S_MAX


@pytest.mark.xfail(reason="an ID that the archive has evicted is never merged", raises=AssertionError)
def test_backlog_above_the_archive_capacity_is_linked_at_every_member(monkeypatch):
    """The capacity is scaled down, because exceeding the real one takes over 2,048 quakes."""
    monkeypatch.setattr(event_archive, "APPLIED_EVENT_COUNT_MAX", 8)
    cluster = PartitionedCluster(quake_count=30)
    cluster.run_until(cluster.heal_s + MERGE_DELAY_S_MAX)
    assert max(cluster.measure_merge_delays(cluster.members)) < MERGE_DELAY_S_MAX
