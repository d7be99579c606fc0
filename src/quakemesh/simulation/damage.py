"""Resolves a scenario's `damage` to the faults of single sites, identically on every host."""

import math
import random
from collections import defaultdict

import numpy as np

from quakemesh.protocol.roster import Roster
from quakemesh.seismology.types import FloatArray
from quakemesh.simulation.faults import Fault
from quakemesh.simulation.scenario import DamageSpec, KillFault, OfflineFault

_POWER_CUT_SHARE = 0.5
# Sites that fail within this interval share one fault, so that their nodes can share a process.
_START_RESOLUTION_S = 0.2


def resolve_damage(spec: DamageSpec, roster: Roster, s_arrivals_s: FloatArray, seed: int) -> list[Fault]:
    """`s_arrivals_s` is indexed by node. The gateways and the catalog lose power at its median."""
    rng = random.Random(f"damage {seed}")
    failures = [
        (nodes, float(s_arrivals_s[nodes].min()), rng.random() < _POWER_CUT_SHARE)
        for nodes in _select_sites(spec, roster, rng)
    ]
    servers = roster.gateway_indexes[: spec.gateway_count] + [len(roster)] * spec.catalog
    failures += [([server], float(np.median(s_arrivals_s)), True) for server in servers]
    groups: defaultdict[KillFault | OfflineFault, list[int]] = defaultdict(list)
    for members, arrival_s, is_power_cut in failures:
        start_s = round(math.ceil(arrival_s / _START_RESOLUTION_S) * _START_RESOLUTION_S, 3)
        durations_s = [time_s - start_s for time_s in spec.return_times_s if time_s > start_s]
        duration_s = rng.choice(durations_s) if durations_s else None
        groups[(KillFault if is_power_cut else OfflineFault)(at_s=start_s, duration_s=duration_s)] += members
    return [Fault(fault, [members]) for fault, members in groups.items()]


def _select_sites(spec: DamageSpec, roster: Roster, rng: random.Random) -> list[list[int]]:
    """Return the nodes of each failing site."""
    site_nodes = defaultdict(list)
    for node in roster.sensor_indexes.tolist():
        site_nodes[roster.stations.site_index.item(node)].append(node)
    committee = roster.initial_epoch.members
    required = set(rng.sample(committee, min(spec.committee_count, len(committee))))
    remaining_count, selected = rng.uniform(*spec.share_range) * len(roster.sensor_indexes), []
    for nodes in sorted(rng.sample(list(site_nodes.values()), len(site_nodes)), key=required.isdisjoint):
        if remaining_count > 0 or not required.isdisjoint(nodes):
            selected.append(nodes)
            remaining_count -= len(nodes)
    return selected
