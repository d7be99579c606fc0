"""A partition leaves more duplicate IDs than the event archive holds."""

from functools import partial

import pytest

from quakemesh.mesh.dissemination import deliverer, event_archive
from quakemesh.simulation.checker.uniqueness import MERGE_DELAY_S_MAX
from quakemesh.warning.tables import AppliedTable
from support.mesh.long_partition import PartitionedCluster


def test_latest_quakes_of_a_backlog_above_the_archive_capacity_are_linked(monkeypatch):
    monkeypatch.setattr(event_archive, "APPLIED_EVENT_COUNT_MAX", 96)
    cluster = PartitionedCluster(quake_count=144, node_count=20)
    cluster.run_until(cluster.heal_s + MERGE_DELAY_S_MAX)
    for member in cluster.members:
        assert max(cluster.measure_merge_delays([member])[-48:]) < MERGE_DELAY_S_MAX


def test_merges_evict_no_id_from_an_archive_that_holds_the_backlog(monkeypatch):
    monkeypatch.setattr(event_archive, "APPLIED_EVENT_COUNT_MAX", 96)
    monkeypatch.setattr(deliverer, "AppliedTable", partial(AppliedTable, 96))
    cluster = PartitionedCluster(quake_count=90, node_count=20)
    cluster.run_until(cluster.heal_s + MERGE_DELAY_S_MAX)
    assert max(cluster.measure_merge_delays(cluster.members)) < MERGE_DELAY_S_MAX


@pytest.mark.xfail(reason="an ID that the archive has evicted is never merged", raises=AssertionError)
def test_backlog_above_the_archive_capacity_is_linked_at_every_member(monkeypatch):
    """The capacity is scaled down, because exceeding the real one takes over 4,096 quakes."""
    monkeypatch.setattr(event_archive, "APPLIED_EVENT_COUNT_MAX", 8)
    cluster = PartitionedCluster(quake_count=30)
    cluster.run_until(cluster.heal_s + MERGE_DELAY_S_MAX)
    assert max(cluster.measure_merge_delays(cluster.members)) < MERGE_DELAY_S_MAX
