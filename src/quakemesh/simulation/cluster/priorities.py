"""Scheduling priorities. A real role holder has its own processor, so it must not queue behind others."""

import os

from quakemesh.protocol.topology import Topology

_FAILOVER_CANDIDATE_COUNT = 10
_IDLE_POLICY = 20
# By the minimum number of members per core. A low priority also yields to unrelated programs, so it is no
# lower than the crowding requires.
_ROLE_NICENESS: dict[int, dict[str, int]] = {
    50: {"ordinary": _IDLE_POLICY, "aggregator": 19, "catalog": 10},
    20: {"ordinary": 19, "aggregator": 8, "catalog": 5},
    0: {},
}


def assign_niceness(roles: list[str], topology: Topology, members_per_core: float) -> list[int]:
    role_niceness = next(value for minimum, value in _ROLE_NICENESS.items() if members_per_core >= minimum)
    niceness = [role_niceness.get(role, 0) for role in roles]
    districts = range(len(topology.district_cells))
    for ranking in (topology.committee_ranking, *map(topology.rank_associators, districts)):
        for candidate in ranking[:_FAILOVER_CANDIDATE_COUNT]:
            niceness[candidate] = 0
    return niceness


def apply_niceness(niceness: int) -> None:
    if niceness == _IDLE_POLICY:
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    else:
        os.nice(niceness)
