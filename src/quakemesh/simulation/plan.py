"""Everything about a run that follows from its settings, and is therefore equal on every host."""

import hashlib

import msgspec
from nacl.signing import SigningKey

from quakemesh.protocol.roster import Address, Member, Roster, build_roster
from quakemesh.seismology.types import Station
from quakemesh.simulation.checker.history import CATALOG_ID
from quakemesh.simulation.city import Layout
from quakemesh.simulation.faults import resolve_faults
from quakemesh.simulation.recorded_world import RecordedWorld
from quakemesh.simulation.roles import list_highest_roles
from quakemesh.simulation.scenario import PartitionFault, Scenario
from quakemesh.simulation.synthetic_world import SyntheticWorld

GATEWAY_COUNT = 2


class RunSettings(msgspec.Struct, frozen=True):
    scenario: Scenario
    node_count: int
    layout: Layout
    seed: int
    site_delay_s: float = 0.0
    subscriber_count: int = 4


class Plan:
    """A member index counts the nodes, then the gateways, the catalog and the subscribers."""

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
        self.subscribers = range(self.catalog + 1, self.catalog + 1 + settings.subscriber_count)
        self.member_ids = [
            *(station.node_id for station in self.world.stations),
            *(f"gateway-{index + 1}" for index in range(GATEWAY_COUNT)),
            CATALOG_ID,
            *(f"subscriber-{index + 1}" for index in range(settings.subscriber_count)),
        ]
        self.network_key = bytes(self.derive_key("network").verify_key)
        self._public_keys = [bytes(self.derive_key(member).verify_key) for member in range(self.catalog)]
        self.roster = Roster(self.encode_roster(), self.network_key)
        self.roles: list[str] = [
            *list_highest_roles(self.roster),
            *["subscriber"] * settings.subscriber_count,
        ]
        center = self.world.true_quakes[0] if self.world.true_quakes else self.world.stations[0]
        self.center = (center.latitude, center.longitude)
        self.faults = resolve_faults(scenario, self.roster, self.center, settings.seed)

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
            )
            for index, station in enumerate([*self.world.stations, *gateways])
        ]
        key = self.derive_key("network")
        return build_roster(key, members, district_size_max=self.scenario.district_size_max)

    def list_gateways(self, subscriber: int) -> list[int]:
        """A subscriber connects to both gateways, unless that would bridge a partition."""
        gateways = self.roster.gateway_indexes
        if any(isinstance(spec, PartitionFault) and spec.gateway_count == 1 for spec in self.scenario.faults):
            return [gateways[(subscriber - self.node_count) % GATEWAY_COUNT]]
        return gateways
