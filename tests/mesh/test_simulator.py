"""A seed reproduces a run, and the checker reports deliberately broken builds."""

import hashlib
import multiprocessing
import sys
from concurrent.futures import ProcessPoolExecutor
from itertools import product

import pytest
from msgspec.structs import replace

from quakemesh.mesh.consensus.core.records import RecordTable
from quakemesh.mesh.consensus.event_planner import EventPlanner
from quakemesh.mesh.dissemination import deliverer
from quakemesh.mesh.mesh_node import MeshNode
from quakemesh.mesh.timers import Timer
from quakemesh.seismology.quorum import select_evidence
from quakemesh.simulation.scenario import KillFault, OfflineFault, PartitionFault
from quakemesh.simulation.virtual.network import Anomalies, LinkFailure
from quakemesh.warning.state import AlertVersion
from support.mesh.harness import FIRST_P_S, ScriptedCluster

SHORT_PARTITION = PartitionFault(at_s=8, duration_s=6, role="ordinary", share=0.5)


def find_violation_kinds(*faults, duration_s=16):
    cluster = ScriptedCluster(duration_s, faults=faults)
    cluster.start_sensors()
    return {violation.kind for violation in cluster.run_to_convergence().violations}


def compute_traffic_digest():
    faults = [SHORT_PARTITION, KillFault(at_s=FIRST_P_S, duration_s=1, role="committee", count=2)]
    cluster = ScriptedCluster(
        16, faults=faults, anomalies=Anomalies(duplicate_share=0.05, delayed_share=0.02)
    )
    digest = hashlib.sha256()
    for host in cluster.hosts:
        host.send_hooks.append(lambda datagram: digest.update(b"%r" % cluster.network.now + datagram.payload))
    cluster.start_sensors()
    cluster.run_until(16)
    assert cluster.history.receipts
    return digest.hexdigest()


def test_seed_reproduces_every_datagram_in_another_process(monkeypatch):
    monkeypatch.setenv("PYTHONHASHSEED", "12345")
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        assert pool.submit(compute_traffic_digest).result() == compute_traffic_digest()


def test_unmodified_build_has_no_violation():
    assert find_violation_kinds(SHORT_PARTITION) == set()


def test_build_that_certifies_three_picks_is_caught(monkeypatch):
    monkeypatch.setattr(
        "quakemesh.mesh.roles.associator.select_evidence",
        lambda *arguments: (select_evidence(*arguments) or [])[:3],
    )
    monkeypatch.setattr("quakemesh.protocol.certificates.QUORUM_NODE_COUNT", 3)
    monkeypatch.setattr("quakemesh.protocol.certificates.satisfies_quorum", lambda *_: True)
    assert "no_quorum" in find_violation_kinds()


def test_build_that_alerts_in_a_group_of_three_is_caught(monkeypatch):
    for name, module in list(sys.modules.items()):
        is_product = name.startswith("quakemesh.") and not name.startswith("quakemesh.simulation")
        if is_product and hasattr(module, "QUORUM_NODE_COUNT"):
            monkeypatch.setattr(module, "QUORUM_NODE_COUNT", 3)
    assert "alert_without_quorum" in find_violation_kinds(PartitionFault(at_s=6, order="nearest", count=3))


def test_build_that_evaluates_every_3_s_is_caught(monkeypatch):
    start_throttled = Timer.start_throttled
    monkeypatch.setattr(Timer, "start_throttled", lambda timer, _interval_s: start_throttled(timer, 3.0))
    assert "late_alert" in find_violation_kinds(duration_s=22)


def test_build_without_expiry_is_caught(monkeypatch):
    monkeypatch.setattr(AlertVersion, "is_live", lambda self, _now: self.alert.status == "active")
    fault = OfflineFault(at_s=10, duration_s=35, role="gateway")
    assert "stale_alert" in find_violation_kinds(fault, duration_s=50)


def test_build_that_delivers_a_version_twice_is_caught(monkeypatch):
    receive_datagram = MeshNode.receive_datagram

    def duplicate_deliveries(*arguments):
        effects = receive_datagram(*arguments)
        effects.deliveries *= 2
        return effects

    monkeypatch.setattr(MeshNode, "receive_datagram", duplicate_deliveries)
    assert "version_regression" in find_violation_kinds()


def test_build_that_gives_an_update_a_new_id_is_caught(monkeypatch):
    plan_alerts, event_ids = EventPlanner.plan_alerts, iter([None, "second"])

    def rename_second_alert(*arguments):
        return [
            replace(alert, event_id=next(event_ids, None) or alert.event_id)
            for alert in plan_alerts(*arguments)
        ]

    monkeypatch.setattr(EventPlanner, "plan_alerts", rename_second_alert)
    monkeypatch.setattr(RecordTable, "has_conflict", lambda *_: False)
    assert "duplicate_id" in find_violation_kinds()


def test_build_that_never_merges_is_caught(monkeypatch):
    monkeypatch.setattr("quakemesh.mesh.consensus.event_planner.plan_merges", lambda *_: [])
    assert "unmerged_id" in find_violation_kinds(SHORT_PARTITION)


def test_build_that_warns_once_per_event_id_is_caught(monkeypatch):
    def build_delivery(certificate, _warning_id, deadline, build=deliverer.Delivery):
        return build(certificate, certificate.alert.event_id, deadline)

    monkeypatch.setattr(deliverer, "Delivery", build_delivery)
    assert "warned_twice" in find_violation_kinds(SHORT_PARTITION)


@pytest.mark.parametrize(("gateway_count", "group_counts"), [(1, [1]), (2, [1, 3])])
def test_history_records_a_split_only_if_no_path_is_left(gateway_count, group_counts):
    """Only the gateways join nodes 0 to 9 to the others, and a partition takes `gateway_count` of them."""
    failure = LinkFailure(frozenset(product(range(10), range(10, 40))), start_s=9)
    cluster = ScriptedCluster(anomalies=Anomalies(link_failure=failure))
    cluster.add_fault(PartitionFault(at_s=8), [0, 10, *cluster.gateways[:gateway_count]])
    assert [len(partition.groups) for partition in cluster.history.partitions] == group_counts
