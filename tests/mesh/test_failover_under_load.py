"""A warning does not wait for the timeouts that a burst of load has stretched."""

import pytest
from msgspec.structs import replace

from quakemesh.mesh.liveness.local_health import TIMEOUT_S_MAX
from quakemesh.protocol.messages import Announcement, Heartbeat, Role
from quakemesh.simulation.scenario import KillFault, PauseFault
from support.mesh.harness import FIRST_P_S, LINKS, ScriptedCluster
from support.mesh.impostor import Impostor, StolenKeys

LOSSLESS_LINKS = replace(LINKS, loss=0)


def stretch_timeouts(cluster, nodes, penalty_s):
    for node in nodes:
        cluster.get_node(node)._detector.health._lag_penalty.get_value_s = lambda: penalty_s


@pytest.mark.parametrize("is_committee_alive", [False, True])
@pytest.mark.parametrize("pause_s", [0.001, 0.6])
def test_loaded_node_decides_on_an_emergency_certificate_before_its_timeout(is_committee_alive, pause_s):
    cluster = ScriptedCluster(links=LOSSLESS_LINKS)
    keys = StolenKeys(cluster)
    node = min(set(cluster.ordinary_nodes) - set(keys.members))
    if not is_committee_alive:
        cluster.add_fault(KillFault(at_s=4.9), cluster.committee[:3])
    cluster.add_fault(PauseFault(at_s=5.03, duration_s=pause_s), [node])
    cluster.run_until(5)
    stretch_timeouts(cluster, [node], TIMEOUT_S_MAX)
    certificate = keys.forge_certificate(keys.forge_alert())
    keys.impostors[0].send_message([node], Announcement(Role.MEMBER, certificate))
    cluster.run_for(1)
    assert bool(cluster.list_receipts(node)) != is_committee_alive


def test_loaded_associators_warn_cells_whose_first_candidates_have_failed():
    cluster = ScriptedCluster(quakes=(), node_count=250, layout="district", links=LOSSLESS_LINKS)
    topology = cluster.roster.topology
    rankings = map(topology.rank_aggregators, range(len(topology.cell_members)))
    failed = {node for ranking in rankings for node in ranking[:6]}
    failed -= {*cluster.committee, *cluster.list_holders("associator")}
    cluster.add_fault(KillFault(at_s=12), failed)
    cluster.run_until(12)
    stretch_timeouts(cluster, cluster.list_holders("associator"), TIMEOUT_S_MAX)
    cluster.start_drill("drill")
    cluster.run_for(1)
    assert cluster.get_warning_counts(set(cluster.nodes) - failed) == {1}


@pytest.mark.parametrize(
    ("failed_role", "loaded_role"),
    [("aggregator", "associator"), ("committee", "associator"), ("associator", "committee")],
)
def test_loaded_role_uses_standbys_before_its_timeout(failed_role, loaded_role):
    cluster, penalty_s = ScriptedCluster(links=LOSSLESS_LINKS), 4
    failed = cluster.list_holders(failed_role)
    if failed_role == "committee":
        failed = cluster.roster.topology.committee_ranking[:10]
    cluster.add_fault(KillFault(at_s=FIRST_P_S - 0.05), failed)
    cluster.start_sensors()
    cluster.run_until(FIRST_P_S - 0.05)
    stretch_timeouts(cluster, cluster.list_holders(loaded_role), penalty_s)
    cluster.run_until_warned(cluster.gateways[0])
    assert cluster.network.now < FIRST_P_S + penalty_s


def test_emergency_leader_is_prepared_and_kept_while_a_warning_is_awaited():
    cluster = ScriptedCluster(quakes=(), links=LOSSLESS_LINKS)
    standbys = cluster.roster.topology.committee_ranking[5:10]
    associator = Impostor(cluster, cluster.list_holders("associator")[0])
    heartbeat = Heartbeat(Role.COMMITTEE, 0, 0, is_sensing=True, is_urgent=True)
    cluster.add_fault(KillFault(at_s=5), cluster.committee)
    cluster.add_fault(KillFault(at_s=6), standbys[-1:])
    for time_s in range(5, 10):
        cluster.schedule_call(time_s, associator.send_message, standbys, heartbeat)
    for time_s in (5.4, 10):
        cluster.run_until(time_s)
        leader = cluster.get_node(standbys[0])._roles._machines[Role.COMMITTEE]._driver._replica.leader
        assert leader.is_prepared
        assert leader.epoch.members == standbys
