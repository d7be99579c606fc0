"""A partition leaves more duplicate IDs than the event archive holds."""

from quakemesh.mesh.dissemination import event_archive
from quakemesh.simulation.checker.uniqueness import MERGE_DELAY_S_MAX
from support.mesh.long_partition import PartitionedCluster

REMEMBERED_COUNT = 48


def test_every_id_that_receivers_remember_is_linked_after_a_longer_backlog(monkeypatch):
    """The capacity is scaled down, because exceeding the real one takes over 4,096 quakes."""
    monkeypatch.setattr(event_archive, "APPLIED_EVENT_COUNT_MAX", REMEMBERED_COUNT)
    cluster = PartitionedCluster(quake_count=3 * REMEMBERED_COUNT, node_count=20)
    cluster.run_until(cluster.heal_s + MERGE_DELAY_S_MAX)
    for member in cluster.members:
        assert max(cluster.measure_merge_delays([member])[-REMEMBERED_COUNT:]) < MERGE_DELAY_S_MAX
