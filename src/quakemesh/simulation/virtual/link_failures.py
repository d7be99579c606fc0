"""Draws failures of single links. They alone leave the network connected."""

import random
from collections.abc import Iterable
from itertools import combinations, product

from quakemesh.simulation.plan import Plan
from quakemesh.simulation.roles import list_replica_groups
from quakemesh.simulation.scenario import Role

_ADJACENT_ROLES: list[tuple[Role, Role]] = [
    ("aggregator", "associator"),
    ("associator", "committee"),
    ("committee", "committee"),
]
# A gateway carries the traffic between two sides only in a network of up to this size.
_BRIDGED_MEMBER_COUNT_MAX = 200


def draw_failed_links(rng: random.Random, plan: Plan) -> tuple[str, Iterable[tuple[int, int]]]:
    """Return the name of a kind of failure, and the pairs of members that lose both directions."""
    nodes, draw = range(plan.node_count), rng.random()
    if draw < 0.25:
        share = rng.choice([0.05, 0.15, 0.3])
        return "random failed links", [pair for pair in combinations(nodes, 2) if rng.random() < share]
    if draw < 0.5 and len(plan.roster) <= _BRIDGED_MEMBER_COUNT_MAX:
        side = {
            *_sample_holders(rng, plan, "committee"),
            *rng.sample(nodes, rng.choice([0, 2, len(nodes) // 2])),
        }
        return "sides joined by gateways", product(side, set(nodes) - side)
    first, second = (_sample_holders(rng, plan, role) for role in rng.choice(_ADJACENT_ROLES))
    return "failed links between roles", product(first, second)


def draw_failed_cell_links(rng: random.Random, plan: Plan) -> tuple[str, Iterable[tuple[int, int]]]:
    """Like `draw_failed_links`, for the links between some nodes and their aggregators."""
    nodes = rng.sample(range(plan.node_count), round(plan.node_count * rng.choice([0.05, 0.2, 0.5])))
    return "failed links to aggregators", product(nodes, _sample_holders(rng, plan, "aggregator"))


def _sample_holders(rng: random.Random, plan: Plan, role: Role) -> list[int]:
    """Return at least half of the replicas of each cell, district or committee."""
    groups = list_replica_groups(plan.roster)[role]
    return [
        node for group in groups for node in rng.sample(group, rng.randint((len(group) + 1) // 2, len(group)))
    ]
