"""The roles in which peers have recently addressed one node."""

from collections.abc import Callable, Iterator
from functools import partial
from typing import TypeVar, cast

from quakemesh.mesh.consensus.member import CommitteeMember
from quakemesh.mesh.context import NodeContext
from quakemesh.mesh.roles.activation import RoleActivation
from quakemesh.mesh.roles.aggregator import Aggregator
from quakemesh.mesh.roles.associator import Associator
from quakemesh.mesh.roles.role import RoleMachine
from quakemesh.protocol.messages import CommitteeMessage, Heartbeat, PickReport, Poll, Role, Summary

RoleT = TypeVar("RoleT", bound=RoleMachine)
RoleMessage = PickReport | Summary | Poll | Heartbeat | CommitteeMessage


class RoleTable:
    def __init__(self, context: NodeContext) -> None:
        member, scheduler, routes, rng = context.member, context.scheduler, context.routes, context.rng
        shared = context.detector, context.probes, context.majority_monitor, context.phase, context.events
        self._member = member
        self._create_activation: Callable[[Role], RoleActivation] = lambda role: RoleActivation(
            routes.get_own_route(role),
            member,
            scheduler,
            context.detector.health,
            context.majority_monitor,
            context.phase,
        )
        self._factories: dict[Role, Callable[[RoleActivation], RoleMachine]] = {
            Role.AGGREGATOR: partial(Aggregator, member, *shared, routes),
            Role.ASSOCIATOR: partial(Associator, member, scheduler, *shared, context.effects, rng, routes),
            Role.COMMITTEE: partial(CommitteeMember, member, context.channel, *shared, rng, routes),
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
