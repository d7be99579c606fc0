"""Resolves a scenario's faults to members and times, identically on every host."""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from quakemesh.errors import InputError
from quakemesh.protocol.roster import Roster
from quakemesh.seismology.geometry import compute_distance_km
from quakemesh.simulation.roles import list_highest_roles, list_replica_groups
from quakemesh.simulation.scenario import (
    BoardSpec,
    FaultSpec,
    LinkSpec,
    OfflineFault,
    PartitionFault,
    Scenario,
    Selection,
)

_FAULT_STREAM = 0xFA17
_BOARD_STREAM = 0xB0A2D
_DOMAIN_COUNT = 4


@dataclass(frozen=True)
class Fault:
    """`groups` holds member indexes. Only a partition has more than one group."""

    spec: FaultSpec
    groups: list[list[int]]
    is_dropout: bool = False

    @property
    def action(self) -> str:
        return "dropout" if self.is_dropout else str(self.spec.__struct_config__.tag)

    @property
    def members(self) -> list[int]:
        return [member for group in self.groups for member in group]


def resolve_faults(
    scenario: Scenario,
    roster: Roster,
    center: tuple[float, float],
    seed: int,
    chained_gateways: Sequence[int] = (),
) -> list[Fault]:
    """`center` is the latitude and longitude from which the order `nearest` is measured."""
    random = np.random.default_rng([seed, _FAULT_STREAM])
    faults = [
        Fault(spec, [_select_chained_gateways(spec, chained_gateways)])
        if spec.role == "chained_gateway"
        else resolve_fault(spec, roster, center, random)
        for spec in scenario.faults
    ]
    return faults + _draw_dropouts(scenario.links, len(roster.sensor_indexes), scenario.duration_s, random)


def get_failure_domain(chained_gateway: int) -> int:
    """Hosts get their gateways in turn, so with a multiple of four hosts, each host is in one domain."""
    return chained_gateway % _DOMAIN_COUNT


def _select_chained_gateways(spec: Selection, gateways: Sequence[int]) -> list[int]:
    ordered = sorted(gateways, key=get_failure_domain) if spec.order == "domain" else list(gateways)
    return ordered[: _count_selected(spec, gateways)]


def resolve_boards(
    scenario: Scenario, roster: Roster, center: tuple[float, float], seed: int
) -> list[tuple[BoardSpec, list[int]]]:
    """Return each of `scenario.boards` with its member indexes."""
    random = np.random.default_rng([seed, _BOARD_STREAM])
    return [(spec, _select_members(spec, roster, center, random)) for spec in scenario.boards]


def resolve_fault(
    spec: FaultSpec, roster: Roster, center: tuple[float, float], random: np.random.Generator
) -> Fault:
    members = _select_members(spec, roster, center, random)
    if not isinstance(spec, PartitionFault) or not members:
        return Fault(spec, [members])
    size = spec.group_size or len(members)
    groups = [members[start : start + size] for start in range(0, len(members), size)]
    groups[0] += roster.gateway_indexes[::-1][: spec.gateway_count]
    return Fault(spec, groups)


def _select_members(
    spec: Selection, roster: Roster, center: tuple[float, float], random: np.random.Generator
) -> list[int]:
    if spec.node_indexes:
        if (index := max(spec.node_indexes)) >= (node_count := len(roster.sensor_indexes)):
            raise InputError(f"the scenario's `node_indexes` has {index}, but there are {node_count} nodes")
        candidate_groups = [list(dict.fromkeys(spec.node_indexes))]
    elif spec.role in ("node", "ordinary"):
        candidate_groups = [_order_nodes(spec, roster, center, random)]
    else:
        candidate_groups = list_replica_groups(roster)[spec.role]
    return [member for group in candidate_groups for member in group[: _count_selected(spec, group)]]


def _count_selected(spec: Selection, candidates: Sequence[int]) -> int:
    return spec.count or math.ceil(len(candidates) * (1 if spec.share is None else spec.share))


def _order_nodes(
    spec: Selection, roster: Roster, center: tuple[float, float], random: np.random.Generator
) -> list[int]:
    nodes, stations = roster.sensor_indexes, roster.stations
    if spec.role == "ordinary":
        nodes = np.flatnonzero(np.array(list_highest_roles(roster)) == "ordinary")
    sites = stations.site_index[nodes]
    # The nodes of a site share their power and their internet provider, so they stay adjacent in every order.
    sort_keys = {
        "random": random.random(len(roster))[sites],
        "nearest": compute_distance_km(stations.latitude[nodes], stations.longitude[nodes], *center),
        "west": stations.longitude[nodes],
        "largest_site": -np.bincount(sites)[sites].astype(np.float64),
    }
    nodes = nodes[np.lexsort((sites, sort_keys[spec.order]))]
    selected_sites = list(dict.fromkeys(stations.site_index[nodes].tolist()))[: spec.site_count]
    return list(nodes[np.isin(stations.site_index[nodes], selected_sites)].tolist())


def _draw_dropouts(
    links: LinkSpec, node_count: int, duration_s: float, random: np.random.Generator
) -> list[Fault]:
    # Drawing from before the start puts the network in its steady state from the first second.
    lead_s = 5 * links.dropout_mean_s
    dropouts = []
    for _ in range(random.poisson(node_count * links.dropouts_per_hour * (lead_s + duration_s) / 3600)):
        start_s = random.uniform(-lead_s, duration_s)
        end_s = start_s + random.exponential(links.dropout_mean_s)
        if end_s > 0:
            spec = OfflineFault(at_s=max(start_s, 0.0), duration_s=end_s - max(start_s, 0.0))
            dropouts.append(Fault(spec, [[int(random.integers(node_count))]], is_dropout=True))
    return dropouts
