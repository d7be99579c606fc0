"""Who holds which role while nothing has failed."""

from quakemesh.protocol.roster import Roster
from quakemesh.protocol.topology import REPLICA_COUNT
from quakemesh.simulation.scenario import Role

ReplicaGroups = dict[Role, list[list[int]]]


def list_replica_groups(roster: Roster) -> ReplicaGroups:
    """Return each role's groups of member indexes in order of rank. The catalog's index is last."""
    topology = roster.topology
    cells, districts = range(len(topology.cell_members)), range(len(topology.district_cells))
    return {
        "aggregator": [list(topology.rank_aggregators(cell)[:REPLICA_COUNT]) for cell in cells],
        "associator": [list(topology.rank_associators(district)[:REPLICA_COUNT]) for district in districts],
        "committee": [list(roster.initial_epoch.members)],
        "gateway": [roster.gateway_indexes],
        "catalog": [[len(roster)]],
    }


def list_highest_roles(roster: Roster) -> list[Role]:
    roles: list[Role] = ["ordinary"] * (len(roster) + 1)
    for role, groups in list_replica_groups(roster).items():
        for group in groups:
            for member in group:
                roles[member] = role
    return roles
