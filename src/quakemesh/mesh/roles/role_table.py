"""The roles in which peers have recently addressed one node."""

import random
from collections.abc import Callable, Iterator
from functools import partial
from typing import TypeVar, cast

from quakemesh.mesh.consensus.member import CommitteeMember
from quakemesh.mesh.dissemination.event_table import EventTable
from quakemesh.mesh.effects import EffectQueue
from quakemesh.mesh.liveness.channel import Channel
from quakemesh.mesh.liveness.failure_detector import FailureDetector
from quakemesh.mesh.liveness.probe_scheduler import ProbeScheduler
from quakemesh.mesh.liveness.quorum_monitor import QuorumMonitor
from quakemesh.mesh.local_member import LocalMember
from quakemesh.mesh.phase import PhaseTracker
from quakemesh.mesh.roles.activation import RoleActivation
from quakemesh.mesh.roles.aggregator import Aggregator
from quakemesh.mesh.roles.associator import Associator
from quakemesh.mesh.roles.role import RoleMachine
from quakemesh.mesh.roles.routing import Routes
from quakemesh.mesh.timers import Scheduler
from quakemesh.protocol.messages import CommitteeMessage, Heartbeat, PickReport, Poll, Role, Summary

RoleT = TypeVar("RoleT", bound=RoleMachine)
RoleMessage = PickReport | Summary | Poll | Heartbeat | CommitteeMessage


class RoleTable:
    def __init__(
        self,
        member: LocalMember,
        scheduler: Scheduler,
        channel: Channel,
        detector: FailureDetector,
        probes: ProbeScheduler,
        quorum: QuorumMonitor,
        phase: PhaseTracker,
        events: EventTable,
        effects: EffectQueue,
        rng: random.Random,
        routes: Routes,
    ) -> None:
        self._member = member
        self._create_activation: Callable[[Role], RoleActivation] = lambda role: RoleActivation(
            routes.get_own_route(role), member, scheduler, detector.health, quorum, phase
        )
        self._factories: dict[Role, Callable[[RoleActivation], RoleMachine]] = {
            Role.AGGREGATOR: partial(Aggregator, member, detector, probes, quorum, phase, events, routes),
            Role.ASSOCIATOR: partial(
                Associator, member, scheduler, detector, probes, quorum, phase, events, effects, rng, routes
            ),
            Role.COMMITTEE: partial(
                CommitteeMember,
                member,
                channel,
                detector,
                probes,
                quorum,
                phase,
                events,
                rng,
                routes,
            ),
        }
        self._machines: dict[Role, RoleMachine] = {}

    def __iter__(self) -> Iterator[RoleMachine]:
        return iter(list(self._machines.values()))

    def can_vote(self) -> bool:
        return any(isinstance(machine, CommitteeMember) and machine.can_vote() for machine in self)

    def handle_message(self, sender: int, message: RoleMessage) -> None:
        """Raise VerificationError if `message` addresses a gateway in a role."""
        match message:
            case PickReport():
                if self._is_in_own_cell(sender):
                    self._request_role(Aggregator, sender).handle_pick_report(sender, message)
            case Summary():
                self._request_role(Associator, sender).handle_summary(sender, message)
            case Poll():
                self._request_role(Aggregator, sender).handle_poll(sender, message)
            case Heartbeat():
                self._handle_heartbeat(sender, message)
            case _:
                self._request_role(CommitteeMember, sender).handle_message(sender, message)

    def handle_results(self) -> None:
        for machine in self:
            machine.activation.handle_results()
            machine.handle_results()

    def request_regular_membership(self) -> None:
        member = self._member
        if member.node_index in member.chain.current.members and member.cell is not None:
            self._request_role(CommitteeMember, member.node_index)

    def stop_idle_roles(self) -> None:
        for machine in self:
            if machine.activation.is_idle:
                self._machines.pop(machine.role).stop()

    def handle_roster_changed(self) -> None:
        for machine in self:
            if not machine.adopt_roster():
                self._machines.pop(machine.role).stop()
                if self._member.cell is not None:
                    self._request_role(type(machine), self._member.node_index).inherit_state(machine)

    def _handle_heartbeat(self, sender: int, heartbeat: Heartbeat) -> None:
        is_renewal = heartbeat.role is Role.AGGREGATOR and Role.AGGREGATOR in self._machines
        if sender == self._member.node_index and not (heartbeat.is_urgent or is_renewal):
            # In quiet time, no role runs only for the node itself.
            return
        if heartbeat.role is Role.AGGREGATOR and self._is_in_own_cell(sender):
            self._request_role(Aggregator, sender).handle_heartbeat(sender, heartbeat)
        elif heartbeat.role is Role.ASSOCIATOR:
            self._request_role(Associator, sender)
        elif heartbeat.role is Role.COMMITTEE:
            self._request_role(CommitteeMember, sender).handle_heartbeat(sender, heartbeat)

    def _is_in_own_cell(self, peer: int) -> bool:
        return self._member.roster.topology.get_cell(peer) == self._member.cell

    def _request_role(self, machine_type: type[RoleT], sender: int) -> RoleT:
        role = machine_type.role
        if role not in self._machines:
            self._machines[role] = self._factories[role](self._create_activation(role))
        self._machines[role].activation.handle_request(sender)
        return cast(RoleT, self._machines[role])
