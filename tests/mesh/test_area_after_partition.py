"""The committee's majority is cut off during a quake, and returns while the emergency alert is live."""

import numpy as np
import pytest
from msgspec.structs import replace

from quakemesh.protocol.messages import Announcement, AreaReport, Role
from quakemesh.protocol.versions import compute_next_version
from quakemesh.seismology.alarm_area import ZONE_DISTANCES_KM, build_zone, compute_area_intensity
from quakemesh.simulation.scenario import PartitionFault, PauseFault
from support.mesh.harness import FIRST_P_S, QUAKE, ScriptedCluster
from support.mesh.impostor import StolenKeys
from tests.mesh.test_shaking_after_events import schedule_slow_picks

INTENSITY_TOLERANCE = 0.15
PARTITION = PartitionFault(at_s=FIRST_P_S - 1.5, duration_s=16.5)


def list_intensities(cluster):
    """Return the intensity at each node of each active version that a gateway receives."""
    stations = cluster.roster.stations
    alerts = [item.alert for item in cluster.list_receipts(cluster.gateways[0])]
    positions = stations.latitude[cluster.nodes], stations.longitude[cluster.nodes]
    return np.array(
        [compute_area_intensity(alert.alarm_area, *positions) for alert in alerts if alert.status == "active"]
    )


@pytest.mark.parametrize(
    ("fault", "seed"),
    [(PARTITION, 1), (PARTITION, 2), (PARTITION, 3), (PauseFault(at_s=FIRST_P_S + 0.7, duration_s=8), 1)],
)
def test_each_version_covers_the_areas_of_the_emergency_versions(fault, seed):
    cluster = ScriptedCluster(duration_s=50, node_count=20, seed=seed)
    cluster.add_fault(fault, cluster.committee[:3])
    cluster.start_sensors()
    cluster.run_until(FIRST_P_S + 25)
    kinds = [item.alert.is_emergency for item in cluster.list_receipts(cluster.gateways[0])]
    assert any(kinds)
    assert not kinds[-1]
    intensities = list_intensities(cluster)
    assert (intensities >= np.maximum.accumulate(intensities) - INTENSITY_TOLERANCE).all()


@pytest.mark.parametrize(("key_count", "is_widened"), [(10, False), (11, True)])
def test_ten_stolen_keys_add_no_area_to_a_regular_alert(key_count, is_widened):
    cluster = ScriptedCluster(duration_s=30)
    keys = StolenKeys(cluster, key_count)
    cluster.start_sensors()
    cluster.run_until_warned(cluster.gateways[0])
    cluster.run_for(1)
    alert = cluster.get_node(cluster.gateways[0]).list_trusted_certificates()[0].alert
    area = build_zone(*cluster.plan.center, np.full(len(ZONE_DISTANCES_KM), 10.0))
    forgery = replace(alert, alarm_area=area, version=compute_next_version(2 * alert.version, "active", 1))
    certificate = keys.forge_certificate(forgery)
    keys.broadcast_message(Announcement(Role.MEMBER, certificate))
    for _ in range(3):
        cluster.run_for(0.1)
        keys.broadcast_message(AreaReport(alert.event_id, area))
    cluster.run_for(5)
    assert cluster.list_receipts(cluster.gateways[0])[-1].alert.version > forgery.version
    assert (list_intensities(cluster).min(axis=1).max() == 10) == is_widened


@pytest.mark.xfail(
    reason="up to ten members without a role cannot be told from stolen keys",
    strict=True,
    raises=AssertionError,
)
def test_last_version_covers_the_area_of_a_small_fragment():
    cluster = ScriptedCluster(60, [replace(QUAKE, magnitude=4.0)], node_count=30)
    fragment = cluster.select_neighbors(6)
    cluster.add_fault(replace(PARTITION, duration_s=40), [*fragment, cluster.gateways[0]])
    cluster.start_sensors()
    schedule_slow_picks(cluster, FIRST_P_S + 6, 3.0, fragment)
    cluster.run_until(60)
    intensities = list_intensities(cluster)
    assert (intensities[-1] >= intensities.max(axis=0) - INTENSITY_TOLERANCE).all()
