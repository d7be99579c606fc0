"""All members restart during a quake, and report its saved picks again."""

import pytest
from msgspec.structs import replace

from quakemesh.simulation.scenario import KillFault
from support.mesh.harness import ScriptedCluster


@pytest.mark.parametrize(("seed", "delay_s"), [(0, 4.0), (1, 1.0), (4, 1.5)])
def test_quake_keeps_the_id_that_the_committee_has_on_disk(seed, delay_s):
    cluster = ScriptedCluster(duration_s=30, node_count=14, seed=seed)
    cluster.reboot_share = 0.0
    cluster.start_sensors()
    event_id = cluster.run_until_warned(cluster.gateways[0])
    cluster.run_for(delay_s)
    cluster.add_fault(KillFault(at_s=cluster.network.now, duration_s=1), cluster.members)
    cluster.run_for(1)
    receipt_count = len(cluster.list_receipts(cluster.gateways[0]))
    cluster.run_for(3)
    assert len(cluster.list_receipts(cluster.gateways[0])) > receipt_count
    cluster.run_until(28)
    assert cluster.get_event_ids() == {event_id}


@pytest.mark.xfail(
    reason="no member of the new committee knows the first ID", strict=True, raises=AssertionError
)
def test_quake_keeps_its_id_without_the_committees_disks():
    cluster = ScriptedCluster(duration_s=30, node_count=14)
    cluster.reboot_share = 0.0
    cluster.start_sensors()
    event_id = cluster.run_until_warned(cluster.gateways[0])
    cluster.run_for(1)
    fault = KillFault(at_s=cluster.network.now, duration_s=1)
    cluster.add_fault(replace(fault, disk="wiped"), cluster.committee)
    cluster.add_fault(fault, set(cluster.members) - set(cluster.committee))
    cluster.run_until(28)
    assert cluster.get_event_ids() == {event_id}
