"""Schedules the nodes' upgrades, by granting leases on a restart.

The first lease goes to one healthy node. After that, at most as many nodes are on trial as have passed, so
the stages double. A node that never reports stays on trial, because the release may have taken it offline.
Two nodes that can stand in for each other never hold a lease together.
"""

import secrets
import time
from collections import Counter
from functools import lru_cache
from typing import NamedTuple

import sqlalchemy as sa
from packaging.version import Version

from quakemesh.catalog import schema
from quakemesh.catalog.database import insert_rows
from quakemesh.catalog.event_store import select_epoch_changes
from quakemesh.catalog.schema import rollout_nodes
from quakemesh.errors import InputError
from quakemesh.protocol.relay_assignment import RelayAssignment
from quakemesh.protocol.rollout import LEASE_S, Lease, LeaseResult, RolloutReport
from quakemesh.protocol.roster import Roster
from quakemesh.protocol.topology import REPLICA_COUNT

RELEASES_DIRECTORY_NAME = "releases"

_PASSES_PER_FAILURE_MIN = 10
"""In a large network some trials fail for other reasons, such as a power cut."""
_STATES_AFTER_SUCCESS = {"upgrading": "upgraded", "skipped": "upgraded", "reverting": "reverted"}
_INSTALLED_STATES = ("upgrading", "skipped", "upgraded")
_NO_REPORT = "it has not reported its trial; if it is offline for another reason, repeat `start-rollout`"


class Rollout(NamedTuple):
    release: str
    is_rolled_back: bool


def start_rollout(connection: sa.Connection, release: str, now: float) -> None:
    """Repeating `release` retries the failed nodes, skips the silent ones, and keeps the upgraded ones."""
    if holders := _select_lease_holders(connection, now):
        raise InputError(f"{len(holders)} nodes are restarting; run `roll-back`, or wait until they report")
    previous = find_rollout(connection)
    kept_states = _INSTALLED_STATES if previous and previous.release == release else ()
    connection.execute(rollout_nodes.delete().where(rollout_nodes.c.state.not_in(kept_states)))
    connection.execute(rollout_nodes.update().filter_by(state="upgrading").values(state="skipped"))
    connection.execute(schema.rollout.delete())
    connection.execute(schema.rollout.insert().values(release=release, is_rolled_back=False))


def start_rollback(connection: sa.Connection) -> None:
    connection.execute(schema.rollout.update().values(is_rolled_back=True))


def find_rollout(connection: sa.Connection) -> Rollout | None:
    row = connection.execute(sa.select(schema.rollout)).first()
    return None if row is None else Rollout(row.release, row.is_rolled_back)


def count_states(connection: sa.Connection) -> Counter[str]:
    statement = sa.select(rollout_nodes.c.state, sa.func.count()).group_by(rollout_nodes.c.state)
    return Counter(dict(connection.execute(statement).all()))


def select_failures(connection: sa.Connection) -> dict[int, str]:
    is_overdue = (rollout_nodes.c.state == "upgrading") & (rollout_nodes.c.lease_time < time.time() - LEASE_S)
    rows = connection.execute(
        sa.select(rollout_nodes).where((rollout_nodes.c.state == "failed") | is_overdue)
    )
    return {row.node_index: row.failure or _NO_REPORT for row in rows}


def record_result(connection: sa.Connection, node_index: int, result: LeaseResult) -> None:
    statement = sa.select(rollout_nodes.c.state).filter_by(node_index=node_index, lease_id=result.lease_id)
    if (state := _STATES_AFTER_SUCCESS.get(connection.scalar(statement) or "")) is None:
        return
    values = {"state": state if result.failure is None else "failed", "failure": result.failure}
    connection.execute(rollout_nodes.update().filter_by(node_index=node_index).values(values))
    counts = count_states(connection)
    if counts["upgraded"] < _PASSES_PER_FAILURE_MIN * counts["failed"]:
        start_rollback(connection)


def plan_lease(
    connection: sa.Connection, roster: Roster, node_index: int, report: RolloutReport, now: float
) -> Lease | None:
    """Return the lease that the sender of `report` can have now, without granting it."""
    if (rollout := find_rollout(connection)) is None:
        return None
    state = connection.scalar(sa.select(rollout_nodes.c.state).filter_by(node_index=node_index))
    if rollout.is_rolled_back:
        needs_restart = report.release == rollout.release and state in (*_INSTALLED_STATES, "reverting")
    else:
        is_older = Version(report.release) < Version(rollout.release)
        needs_restart = is_older and state in (None, "upgrading", "skipped")
    if not needs_restart:
        return None
    holders = _select_lease_holders(connection, now) - {node_index}
    counts = count_states(connection)
    stage_size = counts["upgraded"] or int(report.is_healthy)
    other_trial_count = counts["upgrading"] - (state == "upgrading")
    is_stage_full = not rollout.is_rolled_back and other_trial_count >= stage_size
    if is_stage_full or holders & _select_replicas(connection, roster, node_index):
        return None
    return Lease(secrets.randbits(53), None if rollout.is_rolled_back else rollout.release)


def grant_lease(
    connection: sa.Connection, roster: Roster, node_index: int, report: RolloutReport, now: float
) -> Lease | None:
    if (lease := plan_lease(connection, roster, node_index, report, now)) is not None:
        state = "reverting" if lease.release is None else "upgrading"
        row = (node_index, state, lease.lease_id, now, None)
        insert_rows(connection, rollout_nodes, rollout_nodes.c.keys(), [row], replace=True)
    return lease


def _select_lease_holders(connection: sa.Connection, now: float) -> set[int]:
    is_held = rollout_nodes.c.state.in_(_STATES_AFTER_SUCCESS) & (rollout_nodes.c.lease_time > now - LEASE_S)
    return set(connection.scalars(sa.select(rollout_nodes.c.node_index).where(is_held)))


def _select_replicas(connection: sa.Connection, roster: Roster, node_index: int) -> set[int]:
    """Return the nodes that share a cell or a role with `node_index`."""
    changes = select_epoch_changes(connection, roster.initial_epoch.number)
    committee = set((changes[-1].successor if changes else roster.initial_epoch).members)
    return set().union(*(group for group in (committee, *_list_role_groups(roster)) if node_index in group))


@lru_cache(maxsize=1)
def _list_role_groups(roster: Roster) -> list[set[int]]:
    """A group also has the standbys, which hold the role while one of the first candidates is offline."""
    topology, relays, holder_count = roster.topology, RelayAssignment(roster), 2 * REPLICA_COUNT
    cell_groups = [
        {
            *members.tolist(),
            *topology.rank_aggregators(cell)[:holder_count],
            *relays.select_relays(int(members[0])),
        }
        for cell, members in enumerate(topology.cell_members)
    ]
    districts = range(len(topology.district_cells))
    return cell_groups + [set(topology.rank_associators(district)[:holder_count]) for district in districts]
