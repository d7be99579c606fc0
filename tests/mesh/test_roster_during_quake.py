"""A new roster keeps an associator's detector, and the proposals that it still supports."""

import weakref

import numpy as np
import pytest
from msgspec.structs import replace

from quakemesh.mesh.consensus.proposals import is_evidence_valid
from quakemesh.seismology.detector import Detector
from quakemesh.seismology.types import StationTable
from quakemesh.simulation.scenario import QuakeSpec
from support.mesh.harness import FIRST_P_S, QUAKE, ScriptedCluster


@pytest.fixture
def detector_sizes(monkeypatch):
    """The node count of each detector that an associator has built."""
    sizes = []

    def build_detector(stations, node_indexes, *options):
        sizes.append(len(node_indexes))
        return Detector(stations, node_indexes, *options)

    monkeypatch.setattr("quakemesh.mesh.roles.district_view.Detector", build_detector)
    return sizes


def test_roster_that_changes_no_covered_node_keeps_the_detector(detector_sizes):
    cluster = ScriptedCluster(node_count=20)
    cluster.schedule_revocation(set(), FIRST_P_S + 0.2, FIRST_P_S + 0.3)
    cluster.start_sensors()
    cluster.assert_promises()
    assert detector_sizes == [20] * 3


def test_detector_with_a_revoked_node_is_replaced_only_after_its_quake(detector_sizes):
    cluster = ScriptedCluster(95, [QUAKE, QuakeSpec(90, magnitude=5.0)], node_count=20)
    cluster.schedule_revocation({cluster.ordinary_nodes[-1]}, FIRST_P_S + 4, FIRST_P_S + 4.1)
    cluster.start_sensors()
    cluster.run_until(FIRST_P_S + 50)
    assert set(detector_sizes) == {20}
    cluster.run_until(95)
    assert detector_sizes[-3:] == [19] * 3
    assert cluster.get_warning_counts(cluster.gateways) == {2}


@pytest.mark.parametrize("flag", ["is_revoked", "is_quarantined"])
def test_evidence_of_an_excluded_node_is_not_kept(flag):
    cluster = ScriptedCluster(node_count=20)
    cluster.start_sensors()
    cluster.run_until_warned(cluster.gateways[0])
    evidence = next(iter(cluster.get_node(cluster.gateways[0])._events)).alert.evidence
    members = list(map(cluster.roster.get_member, cluster.members))
    assert is_evidence_valid(cluster.build_roster(members, version=2), evidence)
    members[evidence[0].node_index] = replace(members[evidence[0].node_index], **{flag: True})
    assert not is_evidence_valid(cluster.build_roster(members, version=2), evidence)


def test_kept_detector_does_not_retain_the_replaced_roster():
    def build_stations():
        return StationTable(np.arange(20) / 1000, np.zeros(20), np.zeros(20), np.arange(20))

    detector = Detector(stations := build_stations(), np.arange(20))
    old_latitudes = weakref.ref(stations.latitude)
    del stations
    assert detector.adopt_stations(build_stations(), np.arange(20))
    assert old_latitudes() is None
