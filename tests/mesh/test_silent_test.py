import pytest
from msgspec.structs import replace

from quakemesh.errors import VerificationError
from quakemesh.mesh.roles.silent_test import RESEND_INTERVAL_S
from quakemesh.protocol.messages import Role
from quakemesh.protocol.silent_test import verify_test_proof
from support.mesh.harness import ScriptedCluster


@pytest.fixture
def cluster():
    cluster = ScriptedCluster(quakes=(), node_count=20)
    cluster.run_until(8)
    return cluster


def run_silent_test(cluster, test_id=1):
    gateway = cluster.hosts[cluster.gateways[0]]
    for _ in range(4):
        gateway.apply_input(lambda node, now: node.send_silent_test(test_id, now))
        cluster.run_for(RESEND_INTERVAL_S)
    return gateway.node.silent_test


def test_proof_verifies_only_unaltered_and_nobody_is_warned(cluster):
    proof, chain = run_silent_test(cluster).get_proof(), cluster.get_node(0).chain
    verify_test_proof(chain, proof)
    for altered in (replace(proof, test_id=2), replace(proof, votes=proof.votes[:1] * 3)):
        with pytest.raises(VerificationError):
            verify_test_proof(chain, altered)
    assert cluster.history.receipts == []


@pytest.mark.parametrize(("killed_count", "is_proof_expected"), [(2, True), (3, False)])
def test_proof_needs_a_committee_majority(cluster, killed_count, is_proof_expected):
    assert run_silent_test(cluster).get_proof() is not None
    for member in cluster.committee[:killed_count]:
        cluster.hosts[member].kill()
    origin = run_silent_test(cluster, test_id=2)
    assert origin.highest_role >= Role.ASSOCIATOR
    assert (origin.get_proof() is not None) == is_proof_expected


def test_nothing_passes_without_a_working_sensor(cluster):
    for member in cluster.nodes:
        cluster.hosts[member].apply_input(lambda node, now: node.set_sensing(False, now))
    assert run_silent_test(cluster).highest_role is None


def test_nodes_that_answered_earlier_tests_complete_a_quorum():
    """A test of 4 s asks 32 random nodes, of which 0.6 are online on average."""
    cluster = ScriptedCluster(quakes=(), node_count=200)
    cluster.run_until(0)
    for node in cluster.nodes[4:]:
        cluster.hosts[node].kill()
    counts = [len(run_silent_test(cluster, test_id).sensing_nodes) for test_id in range(40)]
    assert counts[-3:] == [4, 4, 4]
    cluster.hosts[0].kill()
    assert run_silent_test(cluster, test_id=40).sensing_nodes == {1, 2, 3}
