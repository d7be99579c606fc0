"""Everything about a run that follows from its settings, and is therefore equal on every host."""

import hashlib
import random

import msgspec
from nacl.signing import SigningKey

from quakemesh.protocol.roster import Address, Member, Roster, build_roster
from quakemesh.seismology.types import Station
from quakemesh.simulation.checker.history import CATALOG_ID
from quakemesh.simulation.city import Layout
from quakemesh.simulation.damage import resolve_damage
from quakemesh.simulation.faults import Fault, resolve_faults
from quakemesh.simulation.home_links import draw_router_kinds
from quakemesh.simulation.recorded_world import RecordedWorld
from quakemesh.simulation.roles import list_highest_roles
from quakemesh.simulation.scenario import PartitionFault, Scenario
from quakemesh.simulation.synthetic_world import SyntheticWorld

GATEWAY_COUNT = 2
VERIFYING_SUBSCRIBER_COUNT_MAX = 16
RESIDENT_GROUP_SIZE = 8500


class RunSettings(msgspec.Struct, frozen=True):
    scenario: Scenario
    node_count: int
    layout: Layout
    seed: int
    site_delay_s: float = 0.0
    subscriber_count: int = 4
    fanout_host_count: int = 0
    """The number of hosts that have only chained gateways. As many others have only resident groups."""


class Plan:
    """Members are the nodes, gateways, catalog, `subscribers`, `resident_groups` and `chained_gateways`.

    `all_subscribers` continues the numbers of `subscribers`, which verify alerts, with those in groups.
    Each group has one chained gateway. Only `listed_group` records every version that it receives.
    """

    def __init__(self, settings: RunSettings) -> None:
        self.settings = settings
        self.scenario = scenario = settings.scenario
        self.world = (
            RecordedWorld(scenario.recording)
            if scenario.recording
            else SyntheticWorld(
                scenario, settings.node_count, settings.layout, settings.seed, settings.site_delay_s
            )
        )
        self.node_count = len(self.world.stations)
        self.catalog = self.node_count + GATEWAY_COUNT
        self.all_subscribers = range(self.catalog + 1, self.catalog + 1 + settings.subscriber_count)
        self.subscribers = self.all_subscribers[:VERIFYING_SUBSCRIBER_COUNT_MAX]
        group_starts = range(len(self.subscribers), settings.subscriber_count, RESIDENT_GROUP_SIZE)
        self.resident_groups = {
            member: self.all_subscribers[start : start + RESIDENT_GROUP_SIZE]
            for member, start in enumerate(group_starts, self.subscribers.stop)
        }
        self.listed_group = self.subscribers.stop
        first_chained_gateway = self.subscribers.stop + len(group_starts)
        self.chained_gateways = range(first_chained_gateway, first_chained_gateway + len(group_starts))
        self._home_nodes = random.Random(settings.seed).sample(range(self.node_count), self.node_count)
        self.member_ids = [
            *(station.node_id for station in self.world.stations),
            *(f"gateway-{index + 1}" for index in range(GATEWAY_COUNT)),
            CATALOG_ID,
            *map(self.get_subscriber_id, self.subscribers),
            *(f"residents-{index + 1}" for index in range(len(self.resident_groups))),
            *(f"chained-gateway-{index + 1}" for index in range(len(self.chained_gateways))),
        ]
        self.router_kinds = draw_router_kinds(scenario.links, self.node_count, settings.seed)
        self.network_key = bytes(self.derive_key("network").verify_key)
        self._public_keys = [bytes(self.derive_key(member).verify_key) for member in range(self.catalog)]
        self.roster = Roster(self.encode_roster(), self.network_key)
        self.roles: list[str] = [
            *list_highest_roles(self.roster),
            *["subscriber"] * len(self.subscribers),
            *["residents"] * len(self.resident_groups),
            *["chained_gateway"] * len(self.chained_gateways),
        ]
        center = self.world.true_quakes[0] if self.world.true_quakes else self.world.stations[0]
        self.center = (center.latitude, center.longitude)
        self.faults = self.resolve_faults(self.roster)

    def resolve_faults(self, roster: Roster) -> list[Fault]:
        """Return one fault for each of the scenario's `faults`, followed by the dropouts and the damage."""
        scenario, seed = self.scenario, self.settings.seed
        faults = resolve_faults(scenario, roster, self.center, seed, self.chained_gateways)
        if scenario.damage and isinstance(self.world, SyntheticWorld):
            faults += resolve_damage(scenario.damage, roster, self.world.compute_shaking(0)[1], seed)
        return faults

    def is_behind_nat(self, member: int) -> bool:
        return member < len(self.router_kinds) and self.router_kinds[member] != "forwarded"

    def derive_key(self, name: int | str) -> SigningKey:
        """The network key seeds the rankings, so deriving it makes a seed reproduce the roles."""
        return SigningKey(hashlib.sha256(f"simulation {self.settings.seed} {name}".encode()).digest())

    def encode_roster(self, addresses: list[Address] | None = None) -> bytes:
        gateways = [
            Station(name, name, 0.0, 0.0, 0.0) for name in self.member_ids[self.node_count : self.catalog]
        ]
        members = [
            Member(
                station,
                self._public_keys[index],
                addresses[index] if addresses else None,
                index >= self.node_count,
                is_reachable=not self.is_behind_nat(index),
            )
            for index, station in enumerate([*self.world.stations, *gateways])
        ]
        key = self.derive_key("network")
        return build_roster(key, members, district_size_max=self.scenario.district_size_max)

    def get_subscriber_id(self, subscriber: int) -> str:
        return f"subscriber-{subscriber - self.catalog}"

    def get_home_node(self, receiver: int) -> int:
        """Return the node whose position and shaking a node or subscriber has."""
        return receiver if receiver < self.node_count else self._home_nodes[receiver % self.node_count]

    def list_chained_gateways(self, group: int) -> list[int]:
        """Return the gateway of a resident group, and then those that its backup streams choose from."""
        gateways, index = self.chained_gateways, group - self.subscribers.stop
        count = max(2, len(gateways)) if self.scenario.residents.backup_streams else 1
        return [gateways[(index + offset) % len(gateways)] for offset in range(count)]

    def list_gateways(self, subscriber: int) -> list[int]:
        """A subscriber knows both gateways, its own first, unless that would bridge a partition."""
        gateways, index = self.roster.gateway_indexes, (subscriber - self.node_count) % GATEWAY_COUNT
        if any(isinstance(spec, PartitionFault) and spec.gateway_count == 1 for spec in self.scenario.faults):
            return [gateways[index]]
        return gateways[index:] + gateways[:index]
