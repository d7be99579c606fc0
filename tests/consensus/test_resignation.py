"""A leader that steps down while it still answers is replaced at once, also between quakes."""

import pytest
from msgspec.structs import replace

from quakemesh.protocol.alerts import Ballot
from quakemesh.protocol.messages import Reject, Resignation, Role
from quakemesh.simulation.scenario import KillFault
from support.mesh.harness import LINKS, ScriptedCluster


def find_leaders(cluster):
    machines = (
        node._roles._machines.get(Role.COMMITTEE)
        for node in filter(None, map(cluster.get_node, cluster.nodes))
    )
    return [
        leader
        for machine in machines
        if machine and (leader := machine._driver._replica.leader) and leader.is_prepared
    ]


def send_message(cluster, sender, receivers, message):
    def send(node, now):
        node._begin_input(now)
        for receiver in receivers:
            node._channel.send(receiver, message)
        return node._finish_input()

    cluster.hosts[sender].apply_input(send)


def start_cluster(killed_count):
    cluster = ScriptedCluster(quakes=(), links=replace(LINKS, loss=0))
    cluster.add_fault(KillFault(at_s=3), cluster.committee[:killed_count])
    cluster.run_until(10)
    return cluster


@pytest.mark.parametrize("killed_count", [0, 3])
def test_leader_that_a_failed_candidate_deposes_is_replaced_at_once(killed_count):
    cluster = start_cluster(killed_count)
    (leader,) = find_leaders(cluster)
    candidate = leader.epoch.members[-1]
    send_message(
        cluster, candidate, [leader.ballot.leader], Reject(Ballot(leader.ballot.counter + 1, candidate, 1))
    )
    cluster.run_for(0.6)
    (successor,) = find_leaders(cluster)
    assert successor.ballot > leader.ballot


def test_only_the_leader_can_resign_and_only_from_its_current_ballot():
    cluster = start_cluster(killed_count=0)
    (leader,) = find_leaders(cluster)
    others = [member for member in cluster.committee if member != leader.ballot.leader]
    send_message(cluster, others[0], others[1:], Resignation(leader.ballot))
    send_message(cluster, leader.ballot.leader, others, Resignation(replace(leader.ballot, counter=1)))
    cluster.run_for(2)
    assert find_leaders(cluster) == [leader]
