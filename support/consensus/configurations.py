"""Small configurations whose interleavings are explored. Each function returns an `Explorer`."""

from quakemesh.mesh.consensus.core.majorities import may_replace_member
from quakemesh.mesh.consensus.core.replica import Replica
from quakemesh.protocol.alerts import Epoch
from quakemesh.protocol.messages import Reconfiguration
from support.consensus.explorer import Explorer
from support.consensus.group import SOLUTION, Group, propose_quake, restart_replica

THREE = Epoch(0, (0, 1, 2))
FIVE = Epoch(0, (0, 1, 2, 3, 4))


def list_ballots(epoch, leaders, first_counter=10):
    """Return inputs that start one ballot at each of `leaders`, with increasing counters."""
    return [
        (leader, Replica.start_ballot, epoch, first_counter + 10 * index)
        for index, leader in enumerate(leaders)
    ]


def list_proposals(leaders):
    return [(leader, propose_quake) for leader in set(leaders)]


def build_reconfiguration(new_member):
    return Reconfiguration(Epoch(1, (0, 1, new_member)), ())


def list_reconfigurations(leaders):
    """Each of `leaders` proposes another successor."""
    return [(node, Replica.propose_reconfiguration, build_reconfiguration(3 + node)) for node in set(leaders)]


def build_rival_leaders(leaders=(0, 1, 2)):
    step_downs = [(leader, Replica.step_down) for leader in leaders]
    return Explorer(Group(THREE), list_ballots(THREE, leaders), list_proposals(leaders) + step_downs)


def build_takeover_among_five():
    group = Group(FIVE)
    group.elect_leader([0, 1, 2, 3, 4])
    return Explorer(group, list_ballots(FIVE, [1]), list_proposals([0, 1]))


def build_split_vote(function=propose_quake, arguments=((), ())):
    """Member 0 has voted alone for one value, and members 1 and 2 have decided another."""
    group = Group(THREE)
    group.elect_leader([0, 1, 2])
    group.run_on_side([0], function, *arguments[0])
    group.elect_leader([1, 2])
    group.run_on_side([1, 2], function, *arguments[1])
    proposals = [(leader, function, *arguments[0]) for leader in (0, 2)]
    return Explorer(group, list_ballots(THREE, [0, 2]), proposals)


def build_split_reconfiguration_vote():
    arguments = [[build_reconfiguration(new_member)] for new_member in (3, 4)]
    return build_split_vote(Replica.propose_reconfiguration, arguments)


def build_planners_that_ignore_records(leaders=(0, 1)):
    proposals = [(leader, propose_quake, SOLUTION, True) for leader in leaders]
    return Explorer(Group(THREE), list_ballots(THREE, leaders), proposals)


def build_restarts(leaders=(0, 1), restarted=(2,)):
    restarts = [(member, restart_replica, THREE) for member in restarted]
    return Explorer(Group(THREE), list_ballots(THREE, leaders) + restarts, list_proposals(leaders))


def build_restart_beside_uninformed_members():
    """Members 0, 1 and 2 have decided an ID. Member 2 has restarted, and reaches only members 3 and 4."""
    group = Group(FIVE)
    group.elect_leader([0, 1, 2, 3, 4])
    group.run_on_side([0, 1, 2], propose_quake)
    group.restart_members([2])
    group.elect_leader([3, 2, 4])
    group.in_flight.clear()
    return Explorer(group, [(3, Replica.exclude_members, (0, 1))], list_proposals([3]))


def build_readmission_of_a_signer():
    group = Group(THREE)
    group.elect_leader([0, 1, 2])
    group.run_on_side([0, 2], propose_quake)
    group.restart_members([2])
    group.run_on_side([0, 2], Replica.send_lead)
    return Explorer(group, list_ballots(THREE, [0, 1]), list_proposals([1]))


def build_readmission_beside_a_higher_ballot():
    """Member 1 has prepared a high ballot with member 2, which has restarted. Member 0 knows neither."""
    group = Group(THREE)
    group.elect_leader([1, 2], counter=100)
    group.restart_members([2])
    return Explorer(group, list_ballots(THREE, [0, 0]), list_proposals([0, 1]))


def build_rival_reconfigurations(leaders=(0, 1, 2), restarted=()):
    restarts = [(member, restart_replica, THREE) for member in restarted]
    return Explorer(Group(THREE), list_ballots(THREE, leaders) + restarts, list_reconfigurations(leaders))


def build_restart_after_reconfiguration():
    """Members 0 and 2 have decided a successor, and member 2 has restarted."""
    group = Group(THREE)
    group.elect_leader([0, 1, 2])
    group.run_on_side([0, 2], Replica.propose_reconfiguration, build_reconfiguration(3))
    group.restart_members([2])
    return Explorer(group, list_ballots(THREE, [0, 0, 1]), list_reconfigurations([1]))


def build_outage_beyond_every_timer(leaders=(1,), witness_count=7):
    """Members 0 and 2 have decided a successor, which the smallest quorum of the witnesses has stored.

    All restart after their messages have expired, and member 2 has lost its disk. Members 1 and 2 may end
    their recovery at any time, with the answers of any of the witnesses that are unaware of the successor.
    """
    group, reconfiguration = Group(THREE), build_reconfiguration(3)
    group.elect_leader([0, 2])
    group.run_on_side([0, 2], Replica.propose_reconfiguration, reconfiguration)
    group.restart_members([0, 1, 2])
    group.apply_input(0, Replica.change_epoch, reconfiguration.successor)
    group.in_flight.clear()
    answers = [(True,) * count + (False,) * (witness_count - count) for count in range(witness_count + 1)]
    informed_count = min(map(sum, filter(may_replace_member, answers))) - 1
    timeouts = [
        (member, Replica.end_recovery, confirmations)
        for member in (1, 2)
        for confirmations in answers[: witness_count - informed_count + 1]
    ]
    exclusions = [(leader, Replica.exclude_members, (0,)) for leader in set(leaders)]
    repeated_inputs = timeouts + exclusions + list_proposals(leaders) + list_reconfigurations(leaders)
    return Explorer(group, list_ballots(THREE, leaders), repeated_inputs)


def build_quake_during_reconfiguration(old_leaders=(2,), new_leaders=(3,)):
    """Node 3 replaces member 2, and each node learns of that at any time."""
    group, reconfiguration = Group(THREE, node_count=4), build_reconfiguration(3)
    group.elect_leader([0, 1, 2])
    ballots = list_ballots(THREE, old_leaders, 15) + list_ballots(reconfiguration.successor, new_leaders)
    return Explorer(
        group, ballots, list_proposals([0, *old_leaders, *new_leaders]) + list_reconfigurations([0])
    )


def build_overlapping_emergency_epochs(memberships=((1, 2, 0), (3, 4, 0))):
    """The first member of each epoch leads it, and may exclude the second."""
    epochs = [Epoch(0, members, emergency=True) for members in memberships]
    single_inputs = []
    for index, epoch in enumerate(epochs):
        leader, second = epoch.members[:2]
        single_inputs += [
            *list_ballots(epoch, [leader], 10 + index),
            (leader, Replica.exclude_members, (second,)),
        ]
    group = Group(Epoch(0, (0,)), node_count=1 + max(map(max, memberships)))
    return Explorer(group, single_inputs, list_proposals([members[0] for members in memberships]))


def build_emergency_beside_a_regular_id():
    """Member 2 leads an emergency epoch with a standby, and later a regular ballot."""
    group = Group(THREE, node_count=4)
    group.elect_leader([0, 1, 2])
    ballots = list_ballots(Epoch(0, (2, 3), emergency=True), [2]) + list_ballots(THREE, [2], 20)
    return Explorer(group, ballots, list_proposals([0, 2]))
