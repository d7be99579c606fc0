from quakemesh.simulation.scenario import OfflineFault
from support.mesh.harness import ScriptedCluster


def test_member_that_missed_an_emergency_alert_can_still_record_its_quake():
    cluster = ScriptedCluster(duration_s=120, node_count=14, layout="district")
    cluster.add_fault(OfflineFault(at_s=10, duration_s=55), absent := cluster.committee[:3])
    cluster.start_sensors()
    event_id = cluster.run_until_warned(cluster.committee[4])
    cluster.run_until(110)
    for node in (cluster.hosts[index].node for index in absent):
        versions = [*node.list_untrusted_versions(), *node.list_trusted_certificates()]
        assert event_id in [item.alert.event_id for item in versions]
