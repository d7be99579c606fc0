"""Schedules the nodes' upgrades, by granting leases on a restart.

The first lease goes to one healthy node. After that, at most as many nodes are on trial as have passed, so
the stages double. A node that never reports stays on trial, because the release may have taken it offline.
Two nodes that can stand in for each other never hold a lease together.

A node that reports a withdrawn release leaves it before any upgrade, so that no later rollback returns to it.
"""

import secrets
import time
from collections import Counter
from functools import lru_cache
from typing import NamedTuple

import sqlalchemy as sa
from packaging.utils import canonicalize_version
from packaging.version import Version

from quakemesh.catalog import schema
from quakemesh.catalog.database import insert_rows
from quakemesh.catalog.event_store import select_epoch_changes
from quakemesh.catalog.schema import rollout_nodes, withdrawn_releases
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
_FAILURE_STATES = ("failed", "revert_failed", "deferred", "postponed", "retrying")
_RETRY_DELAY_S = 86_400
_RETRY_NOTE = "; it has one more attempt"
_NO_RESULT = "it asked again without reporting its last attempt; its disk may be full"
_NO_REPORT = "it has not reported its trial; if it is offline for another reason, repeat `start-rollout`"


class Rollout(NamedTuple):
    release: str
    is_rolled_back: bool
    is_paused: bool


def start_rollout(connection: sa.Connection, release: str, now: float) -> None:
    """Repeating `release` retries the failed nodes, skips the silent ones, and keeps the upgraded ones."""
    if holders := _select_lease_holders(connection, now):
        raise InputError(f"{len(holders)} nodes are restarting; wait until they report, for at most an hour")
    previous = find_rollout(connection)
    kept_states = _INSTALLED_STATES if previous and previous.release == release else ()
    connection.execute(
        withdrawn_releases.delete().where(
            withdrawn_releases.c.release.in_(_list_withdrawals(connection, release))
        )
    )
    connection.execute(rollout_nodes.delete().where(rollout_nodes.c.state.not_in(kept_states)))
    connection.execute(rollout_nodes.update().filter_by(state="upgrading").values(state="skipped"))
    connection.execute(schema.rollout.delete())
    connection.execute(schema.rollout.insert().values(release=release, is_paused=False))


def start_rollback(connection: sa.Connection, release: str | None = None) -> None:
    """Withdraw `release`, or that of the current rollout. Nodes that failed to return try again."""
    if release is None:
        if (rollout := find_rollout(connection)) is None:
            raise InputError("no rollout has been started; name the release to withdraw")
        release = rollout.release
    _withdraw_release(connection, release)
    statement = rollout_nodes.update().where(rollout_nodes.c.state.in_(_FAILURE_STATES))
    connection.execute(statement.values(lease_time=rollout_nodes.c.lease_time - _RETRY_DELAY_S))


def pause_rollout(connection: sa.Connection) -> str | None:
    """Return the current release, which no node enters or leaves until it is started or withdrawn."""
    connection.execute(schema.rollout.update().values(is_paused=True))
    rollout = find_rollout(connection)
    return None if rollout is None else rollout.release


def find_rollout(connection: sa.Connection) -> Rollout | None:
    if (row := connection.execute(sa.select(schema.rollout)).first()) is None:
        return None
    return Rollout(row.release, bool(_list_withdrawals(connection, row.release)), row.is_paused)


def select_withdrawn_releases(connection: sa.Connection) -> set[str]:
    return set(connection.scalars(sa.select(withdrawn_releases.c.release)))


def count_states(connection: sa.Connection) -> Counter[str]:
    statement = sa.select(rollout_nodes.c.state, sa.func.count()).group_by(rollout_nodes.c.state)
    return Counter(dict(connection.execute(statement).all()))


def is_waiting_for_retry(connection: sa.Connection) -> bool:
    """Return whether the failed installations exceed the limit, unless their one retry succeeds."""
    columns, counts = rollout_nodes.c, count_states(connection)
    is_retry = columns.state.in_(("retrying", "upgrading")) & columns.failure.endswith(_RETRY_NOTE)
    retry_count = connection.execute(sa.select(sa.func.count()).where(is_retry)).scalar_one()
    return counts["upgraded"] < _PASSES_PER_FAILURE_MIN * (counts["failed"] + retry_count)


def select_failures(connection: sa.Connection) -> dict[int, str]:
    is_overdue = (rollout_nodes.c.state == "upgrading") & ~_build_lease_condition(time.time())
    rows = connection.execute(
        sa.select(rollout_nodes).where(rollout_nodes.c.failure.is_not(None) | is_overdue)
    )
    return {row.node_index: row.failure or _NO_REPORT for row in rows}


def record_result(
    connection: sa.Connection, node_index: int, result: LeaseResult, release: str | None = None
) -> None:
    """`release` is the one that the node runs after using its lease."""
    statement = sa.select(rollout_nodes.c.state).filter_by(node_index=node_index, lease_id=result.lease_id)
    if (state := _STATES_AFTER_SUCCESS.get(connection.scalar(statement) or "")) is None:
        return
    failure = result.failure
    if state == "reverted" and release is not None and _list_withdrawals(connection, release):
        failure = failure or "it has no earlier release that is not withdrawn; run `install.sh` there"
    if failure is not None:
        state = "revert_failed" if state == "reverted" else _classify_failure(connection, node_index, result)
        failure += _RETRY_NOTE if state == "retrying" else ""
    connection.execute(
        rollout_nodes.update().filter_by(node_index=node_index).values(state=state, failure=failure)
    )
    counts, rollout = count_states(connection), find_rollout(connection)
    if rollout and state == "failed" and counts["upgraded"] < _PASSES_PER_FAILURE_MIN * counts["failed"]:
        _withdraw_release(connection, rollout.release)


def plan_lease(
    connection: sa.Connection, roster: Roster, node_index: int, report: RolloutReport, now: float
) -> Lease | None:
    """Return the lease that the sender of `report` can have now, without granting it."""
    rollout, state = find_rollout(connection), _select_state(connection, node_index)
    has_failed_recently = state in _FAILURE_STATES and not _is_retry_due(connection, node_index, now)
    # A node that could not leave a withdrawn release tries the upgrade instead, until its retry is due.
    has_kept_failed_release = state == "failed" and rollout is not None and report.release == rollout.release
    if rollout is not None and rollout.is_paused and report.release == rollout.release:
        return None
    if _list_withdrawals(connection, report.release) and (has_kept_failed_release or not has_failed_recently):
        release = None
    elif state == "postponed" and has_failed_recently:
        return None
    elif rollout is not None and _may_upgrade(connection, rollout, state, report):
        release = rollout.release
    else:
        return None
    holders = _select_lease_holders(connection, now) - {node_index}
    if holders & _select_replicas(connection, roster, node_index):
        return None
    return Lease(secrets.randbits(53), release)


def grant_lease(
    connection: sa.Connection, roster: Roster, node_index: int, report: RolloutReport, now: float
) -> Lease | None:
    if (lease := plan_lease(connection, roster, node_index, report, now)) is not None:
        state = "reverting" if lease.release is None else "upgrading"
        failure = (
            _NO_RESULT
            if _select_state(connection, node_index) == state
            else _select_failure(connection, node_index)
        )
        row = (node_index, state, lease.lease_id, now, failure)
        insert_rows(connection, rollout_nodes, rollout_nodes.c.keys(), [row], replace=True)
    return lease


def _select_state(connection: sa.Connection, node_index: int) -> str | None:
    state: str | None = connection.scalar(sa.select(rollout_nodes.c.state).filter_by(node_index=node_index))
    return state


def _select_failure(connection: sa.Connection, node_index: int) -> str | None:
    failure: str | None = connection.scalar(
        sa.select(rollout_nodes.c.failure).filter_by(node_index=node_index)
    )
    return failure


def _classify_failure(connection: sa.Connection, node_index: int, result: LeaseResult) -> str:
    """A node that is deferred twice in a row waits a day, because each attempt can download the release."""
    previous_failure = _select_failure(connection, node_index) or ""
    is_retry = previous_failure.endswith(_RETRY_NOTE)
    if result.is_retryable:
        return "postponed" if previous_failure else "deferred"
    if result.is_installation_failure and count_states(connection)["upgraded"] and not is_retry:
        return "retrying"
    return "failed"


def _withdraw_release(connection: sa.Connection, release: str) -> None:
    insert_rows(connection, withdrawn_releases, ("release",), [(release,)])
    if (rollout := find_rollout(connection)) is not None and _is_same_version(rollout.release, release):
        connection.execute(schema.rollout.update().values(is_paused=False))


def _list_withdrawals(connection: sa.Connection, release: str) -> list[str]:
    """Return each withdrawn spelling of `release`, such as 0.3 for 0.3.0."""
    return [item for item in select_withdrawn_releases(connection) if _is_same_version(item, release)]


def _is_same_version(first: str, second: str) -> bool:
    return canonicalize_version(first) == canonicalize_version(second)


def _is_retry_due(connection: sa.Connection, node_index: int, now: float) -> bool:
    statement = sa.select(rollout_nodes.c.lease_time).filter_by(node_index=node_index)
    return bool(abs(now - connection.execute(statement).scalar_one()) >= _RETRY_DELAY_S)


def _may_upgrade(
    connection: sa.Connection, rollout: Rollout, state: str | None, report: RolloutReport
) -> bool:
    if rollout.is_rolled_back or rollout.is_paused or state == "failed":
        return False
    if Version(report.release) >= Version(rollout.release):
        return False
    if state not in ("retrying", "upgrading") and is_waiting_for_retry(connection):
        return False
    counts = count_states(connection)
    stage_size = counts["upgraded"] or int(report.is_healthy)
    return counts["upgrading"] - (state == "upgrading") < stage_size


def _build_lease_condition(now: float) -> sa.ColumnElement[bool]:
    """A lease that was granted while the clock was far ahead has expired too."""
    return sa.func.abs(rollout_nodes.c.lease_time - now) < LEASE_S


def _select_lease_holders(connection: sa.Connection, now: float) -> set[int]:
    is_held = rollout_nodes.c.state.in_(_STATES_AFTER_SUCCESS) & _build_lease_condition(now)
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
