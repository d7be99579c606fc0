"""Real replicas joined in memory. A test chooses which messages arrive, and when."""

from collections import defaultdict

from quakemesh.mesh.consensus.core.acceptor import Acceptor
from quakemesh.mesh.consensus.core.majorities import is_decided
from quakemesh.mesh.consensus.core.outputs import CastVote
from quakemesh.mesh.consensus.core.replica import Replica
from quakemesh.mesh.consensus.event_planner import EventPlanner
from quakemesh.protocol.messages import Accept, AcceptReconfiguration, Promise, Reject
from quakemesh.protocol.versions import compute_issuer_id
from quakemesh.seismology.types import Detection, StationTable
from quakemesh.simulation.consensus_invariants import find_violations
from support.protocol.signing import NOW, build_solution

SOLUTION = build_solution()
BOOT_ID_STEP = 100


def receive_message(replica, sender, message):
    match message:
        case Promise():
            return replica.handle_promise(sender, message)
        case Reject():
            return replica.handle_reject(message)
    return replica.handle_request(message)


def propose_quake(replica, solution=SOLUTION, ignores_records=False):
    """Propose what the real planner makes of a detection. With `ignores_records`, it invents a new ID."""
    if (leader := replica.leader) is None:
        return []
    planner = EventPlanner(StationTable.from_stations([]))
    planner.add_detection(0, Detection(solution, ()), (), NOW)
    issuer_id = compute_issuer_id(leader.epoch, leader.ballot) + round(solution.origin_time) % 10**4
    records = () if ignores_records else replica.list_records()
    alerts = planner.plan_alerts(NOW, issuer_id, leader.epoch.emergency, records, list(leader.rounds))
    return [output for alert in alerts for output in replica.propose_alert(alert)]


def restart_replica(replica, epoch):
    replica.__init__(replica.node_index, Acceptor(replica.acceptor.boot_id + BOOT_ID_STEP, epoch))


def list_decisions(votes):
    """`votes` are pairs of a member and a request."""
    voters = defaultdict(set)
    for member, request in votes:
        voters[request].add(member)
    return [request for request in voters if is_decided(request.epoch, voters[request])]


def list_violations(votes):
    decisions = list_decisions(votes)
    violations = find_violations(
        [request for _, request in votes if isinstance(request, Accept)],
        [request for request in decisions if isinstance(request, Accept)],
        {item.reconfiguration.successor for item in decisions if isinstance(item, AcceptReconfiguration)},
    )
    return [violation.kind for violation in violations]


class Group:
    """The members of `epoch` start as voters. The other nodes are standbys."""

    def __init__(self, epoch, node_count=None):
        self.epoch = epoch
        self.replicas = [
            Replica(node, Acceptor(node, epoch, is_voter=node in epoch.members))
            for node in range(node_count or len(epoch.members))
        ]
        self.in_flight = []
        self.votes = []

    def apply_input(self, node, function, *arguments):
        for output in function(self.replicas[node], *arguments) or ():
            if isinstance(output, CastVote):
                self.votes.append((node, output.request))
            else:
                self.in_flight += [(node, recipient, output.message) for recipient in output.recipients]

    def run_on_side(self, side, function, *arguments):
        """Apply an input to the first node of `side`, and deliver what that makes them send each other."""
        delayed, self.in_flight = self.in_flight, []
        self.apply_input(side[0], function, *arguments)
        while self.in_flight:
            sender, recipient, message = self.in_flight.pop(0)
            if recipient in side:
                self.apply_input(recipient, receive_message, sender, message)
            else:
                delayed.append((sender, recipient, message))
        self.in_flight = delayed

    def elect_leader(self, side, counter=0):
        self.run_on_side(side, Replica.start_ballot, self.epoch, counter)

    def restart_members(self, members):
        for member in members:
            self.apply_input(member, restart_replica, self.epoch)

    def list_voters(self):
        return [replica.node_index for replica in self.replicas if replica.acceptor.is_voter]
