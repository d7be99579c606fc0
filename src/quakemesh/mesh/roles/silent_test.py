"""A gateway's test of a pick's route: sensor node, aggregators, associators, committee, and back.

Each tier passes the test on only while it runs its role. Nothing is acknowledged or stored in a role, so a
test starts no role and no failover, and never reaches the detector or the event table.
"""

import contextlib
import math
import random
from collections import deque
from collections.abc import Callable

from quakemesh.errors import VerificationError
from quakemesh.mesh.clock import Clock
from quakemesh.mesh.liveness.channel import Channel
from quakemesh.mesh.local_member import LocalMember
from quakemesh.mesh.roles.routing import Routes
from quakemesh.protocol.alerts import Vote
from quakemesh.protocol.messages import Role, SilentTest, SilentTestReply
from quakemesh.protocol.silent_test import SilentTestProof, sign_test_vote, verify_test_vote

RESEND_INTERVAL_S = 1.0
PROBE_TEST_ID = 0
"""This test only asks a node whether its sensor works, and is not passed on."""

_START_NODE_COUNT = 8


class SilentTestForwarder:
    """The part that runs on a sensor node. `can_vote` tells whether its committee role could sign now."""

    def __init__(
        self,
        member: LocalMember,
        clock: Clock,
        channel: Channel,
        routes: Routes,
        can_vote: Callable[[], bool],
    ) -> None:
        self._member = member
        self._clock = clock
        self._channel = channel
        self._routes = routes
        self._can_vote = can_vote
        self._forward_times: dict[tuple[int, Role], float] = {}

    def handle_test(self, test: SilentTest) -> None:
        role = test.role
        if self._member.cell is None or test.gateway not in self._member.roster.gateway_indexes:
            return
        if test.test_id == PROBE_TEST_ID:
            if self._is_working(Role.MEMBER):
                self._channel.send(test.gateway, SilentTestReply(PROBE_TEST_ID, Role.MEMBER, None))
            return
        # This drops the copies from other replicas, and bounds the traffic that a peer can cause.
        elapsed_s = self._clock.monotonic - self._forward_times.get((test.gateway, role), -math.inf)
        if elapsed_s < RESEND_INTERVAL_S / 2 or not self._is_working(role):
            return
        self._forward_times[test.gateway, role] = self._clock.monotonic
        vote = None
        if role is Role.COMMITTEE:
            vote = sign_test_vote(
                self._member.key, self._member.node_index, self._member.chain.current, test.test_id
            )
        else:
            route = self._routes.get_own_route(Role(role + 1))
            route.send(SilentTest(test.test_id, test.gateway, route.role))
        self._channel.send(test.gateway, SilentTestReply(test.test_id, role, vote))

    def _is_working(self, role: Role) -> bool:
        if role is Role.MEMBER:
            return self._member.is_sensing or self._member.is_late
        return role in self._member.active_roles and (role is not Role.COMMITTEE or self._can_vote())


class SilentTestOrigin:
    """The part that runs on a gateway. `highest_role` is the last tier that the current test has passed."""

    def __init__(self, member: LocalMember, channel: Channel, rng: random.Random) -> None:
        self._member = member
        self._channel = channel
        self._rng = rng
        self._test_id: int | None = None
        self._epoch = member.chain.current
        self._votes: dict[int, Vote] = {}
        self._recent_nodes: deque[int] = deque(maxlen=_START_NODE_COUNT)
        self.highest_role: Role | None = None
        self.sensing_nodes: set[int] = set()
        """The nodes with a working sensor that have answered the current test."""
        self.probed_nodes: set[int] = set()
        """Those that have answered a probe since the gateway last cleared this."""

    def send_probes(self, nodes: list[int]) -> None:
        for node in nodes:
            self._channel.send(node, SilentTest(PROBE_TEST_ID, self._member.node_index, Role.MEMBER))

    def send_test(self, test_id: int) -> None:
        """Start at random nodes. Call it again every `RESEND_INTERVAL_S`, because these may be offline."""
        is_repeated = (test_id, self._member.chain.current) == (self._test_id, self._epoch)
        if not is_repeated:
            self._test_id, self._epoch = test_id, self._member.chain.current
            self._votes, self.highest_role, self.sensing_nodes = {}, None, set()
        sensors = self._member.roster.sensor_indexes
        indexes = self._rng.sample(range(len(sensors)), min(len(sensors), _START_NODE_COUNT))
        nodes = sensors[indexes].tolist()
        if is_repeated:
            # While most nodes are offline, the random ones alone rarely include a quorum.
            nodes += [node for node in self._recent_nodes if node not in self.sensing_nodes]
        for node in dict.fromkeys(nodes):
            self._channel.send(node, SilentTest(test_id, self._member.node_index, Role.MEMBER))

    def handle_reply(self, sender: int, reply: SilentTestReply) -> None:
        if reply.test_id == PROBE_TEST_ID:
            self.probed_nodes.add(sender)
        if reply.test_id != self._test_id:
            return
        self.highest_role = max(reply.role, self.highest_role or Role.MEMBER)
        if reply.role is Role.MEMBER:
            self.sensing_nodes.add(sender)
            if sender not in self._recent_nodes:
                self._recent_nodes.append(sender)
        if reply.vote is not None:
            # An honest member can be in another epoch for a moment, so a mismatch is not penalized.
            with contextlib.suppress(VerificationError):
                verify_test_vote(self._member.roster, reply.vote, self._epoch, reply.test_id)
                self._votes[reply.vote.node_index] = reply.vote

    def get_proof(self) -> SilentTestProof | None:
        if self._test_id is None or len(self._votes) < self._epoch.majority:
            return None
        return SilentTestProof(self._test_id, self._epoch, tuple(self._votes.values()))
