"""Scheduling priorities. A real role holder has its own processor, so it must not queue behind others."""

import math
import os

from quakemesh.protocol.topology import Topology

_FAILOVER_CANDIDATE_COUNT = 10
_IDLE_POLICY = 20
# Linux divides a core by weight: 1,024 at niceness 0, less by this factor for each step, and 3 when idle.
_WEIGHT_RATIO, _IDLE_POLICY_STEP_COUNT = 1.25, 26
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


def combine_niceness(niceness: int, member_count: int) -> int:
    """Return the niceness that gives one process the weight of `member_count` processes with `niceness`."""
    step_count = _IDLE_POLICY_STEP_COUNT if niceness == _IDLE_POLICY else niceness
    return min(_IDLE_POLICY, max(0, round(step_count - math.log(member_count, _WEIGHT_RATIO))))


def apply_niceness(niceness: int) -> None:
    if niceness == _IDLE_POLICY:
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    else:
        os.nice(niceness)
