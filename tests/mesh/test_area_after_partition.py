"""The committee's majority is cut off during a quake, and returns while the emergency alert is live."""

import pytest

from quakemesh.seismology.alarm_area import compute_area_intensity
from quakemesh.simulation.scenario import PartitionFault
from support.mesh.harness import FIRST_P_S, ScriptedCluster

INTENSITY_TOLERANCE = 0.15


def list_intensities(seed):
    """Return the intensity at one node of each version that a gateway receives."""
    cluster = ScriptedCluster(duration_s=50, node_count=20, seed=seed)
    cluster.add_fault(PartitionFault(at_s=FIRST_P_S - 1.5, duration_s=16.5), cluster.committee[:3])
    cluster.start_sensors()
    cluster.run_until(FIRST_P_S + 25)
    stations, nodes = cluster.roster.stations, cluster.ordinary_nodes[:1]
    return [
        compute_area_intensity(item.alert.alarm_area, stations.latitude[nodes], stations.longitude[nodes])[0]
        for item in cluster.list_receipts(cluster.gateways[0])
    ]


@pytest.mark.xfail(
    reason="a leader outranks an emergency version that it does not trust, without covering its area",
    strict=True,
    raises=AssertionError,
)
def test_last_version_covers_the_areas_of_the_emergency_versions():
    for intensities in map(list_intensities, (1, 2, 3)):
        assert intensities[-1] >= max(intensities) - INTENSITY_TOLERANCE
