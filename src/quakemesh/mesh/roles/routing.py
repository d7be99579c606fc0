"""The routes of one node, created on first use."""

from collections.abc import Callable
from itertools import zip_longest

from quakemesh.mesh.local_member import LocalMember
from quakemesh.mesh.roles.route import Route
from quakemesh.protocol.messages import Role
from quakemesh.protocol.topology import Ranking

_LOCAL_DISTRICT_COUNT = 6


class Routes:
    def __init__(self, member: LocalMember, create_route: Callable[[Role, Ranking], Route]) -> None:
        self._member = member
        self._create_route = create_route
        self._routes: dict[tuple[Role, int], Route] = {}

    def get_cell_route(self, cell: int) -> Route:
        return self._get_route(Role.AGGREGATOR, cell)

    def get_district_route(self, district: int) -> Route:
        return self._get_route(Role.ASSOCIATOR, district)

    def get_committee_route(self) -> Route:
        """The regular members come first, so other candidates are replicas only in place of failed ones."""
        return self._get_route(Role.COMMITTEE, 0)

    def get_own_route(self, role: Role) -> Route:
        """Return the route to `role` in this sensor node's own cell or district."""
        cell, district = self._member.get_groups()
        return self._get_route(role, {Role.AGGREGATOR: cell, Role.ASSOCIATOR: district}.get(role, 0))

    def is_own_replica(self, peer: int) -> bool:
        """Return whether `peer` is a replica of the committee, or of this member's cell or district."""
        roles = () if self._member.cell is None else (Role.AGGREGATOR, Role.ASSOCIATOR)
        return any(
            route.is_replica(peer) for route in (self.get_committee_route(), *map(self.get_own_route, roles))
        )

    def list_own_aggregators(self) -> list[int]:
        return [] if self._member.cell is None else self.get_cell_route(self._member.cell).get_replicas()

    def list_cell_share(self, rotation: int) -> list[int]:
        """Return this aggregator's third of its cell's members, or nothing if it is a standby."""
        aggregators = self.list_own_aggregators()
        if self._member.node_index not in aggregators:
            return []
        start = (aggregators.index(self._member.node_index) + rotation) % len(aggregators)
        return self._member.cell_members[start :: len(aggregators)]

    def list_upstream_replicas(self) -> list[int]:
        """Return the other members that answer this one's heartbeats, at every tier that it addresses."""
        member, routes = self._member, []
        if member.cell is not None:
            routes.append(self.get_own_route(Role.AGGREGATOR))
        if Role.AGGREGATOR in member.active_roles:
            routes.append(self.get_own_route(Role.ASSOCIATOR))
        if member.has_upper_role or member.cell is None:
            routes.append(self.get_committee_route())
        return sorted({replica for route in routes for replica in route.get_replicas()} - {member.node_index})

    def recheck_associators(self) -> None:
        """A member believes the signatures of substitutes while it suspects the better candidates."""
        self.get_own_route(Role.ASSOCIATOR).probe_better_suspects()

    def handle_results(self) -> None:
        for route in self._routes.values():
            if not route.is_settled:
                route.update_targets()
        if (cell := self._member.cell) is not None and self.get_cell_route(cell).may_fail_over_here:
            # The associators may have failed too, and the two searches then run in parallel.
            self.get_own_route(Role.ASSOCIATOR).check_replicas()

    def handle_suspects_changed(self) -> None:
        for route in self._routes.values():
            route.handle_suspects_changed()

    def discard_publications(self, cutoff_time: float) -> None:
        for route in self._routes.values():
            route.discard_publications(cutoff_time)

    def handle_epoch_changed(self) -> None:
        if route := self._routes.get((Role.COMMITTEE, 0)):
            route.ranking = self._rank_candidates(Role.COMMITTEE, 0)

    def handle_roster_changed(self) -> None:
        self._routes.clear()

    def _get_route(self, role: Role, group: int) -> Route:
        route = self._routes.get((role, group))
        if route is None:
            route = self._routes[role, group] = self._create_route(role, self._rank_candidates(role, group))
        return route

    def _rank_candidates(self, role: Role, group: int) -> Ranking:
        topology = self._member.roster.topology
        if role is Role.AGGREGATOR:
            return topology.rank_aggregators(group)
        if role is Role.ASSOCIATOR:
            return topology.rank_associators(group)
        members = self._member.chain.current.members
        return tuple(dict.fromkeys((*members, *topology.committee_ranking, *self._rank_local_nodes())))

    def _rank_local_nodes(self) -> list[int]:
        """Return the committee candidates for a fragment that contains too few citywide ones.

        The nearest districts take turns, so a fragment that spans a border agrees on the order.
        """
        topology, cell = self._member.roster.topology, self._member.cell
        districts = [] if cell is None else topology.find_fragment_districts(cell)[:_LOCAL_DISTRICT_COUNT]
        turns = zip_longest(*map(topology.rank_associators, sorted(districts)))
        return [node for turn in turns for node in turn if node is not None]
