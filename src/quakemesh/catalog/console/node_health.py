"""Judges each node from its uploads to the catalog."""

import statistics
from collections.abc import Iterator
from typing import Literal, get_args

import msgspec
import numpy as np
import sqlalchemy as sa

import quakemesh
from quakemesh.catalog.console.partitions import find_partitions
from quakemesh.catalog.node_store import NodeStatus, select_node_statuses
from quakemesh.catalog.pick_store import count_picks_by_node
from quakemesh.catalog.review.station_findings import select_station_findings
from quakemesh.protocol.health import BACKLOG_COUNT_MAX, Health
from quakemesh.protocol.roster import Roster
from quakemesh.protocol.wire import PROTOCOL_VERSION
from quakemesh.seismology.network_extent import NetworkExtent
from quakemesh.seismology.residuals.comparison import StationFinding
from quakemesh.seismology.types import IndexArray

Problem = Literal[
    "offline",
    "sensor",
    "sensor_time",
    "calibration",
    "cloned",
    "protocol",
    "isolated",
    "partitioned",
    "clock",
    "quarantined",
    "siren",
    "position",
    "amplitude",
    "tilted",
    "disk",
    "noisy",
    "backlog",
    "roster",
    "release",
]

CLOCK_OFFSET_S_MAX = 0.25
PICK_COUNT_WINDOW_S = 3600.0

# A node is noisy above both limits. The second keeps an aftershock sequence from flagging every node.
_NOISY_PICK_COUNT = 20
_NOISY_MEDIAN_RATIO = 4
_DISABLING_PROBLEMS: tuple[Problem, ...] = (
    *("offline", "sensor", "sensor_time", "calibration"),
    *("cloned", "isolated", "clock", "quarantined"),
)
_SENSOR_FAULT_PROBLEMS: dict[str, Problem] = {"delay": "sensor_time", "tilt": "tilted"}
_UNKNOWN_HEALTH = Health()


class HealthSurvey(msgspec.Struct, frozen=True):
    """The state of the sensor nodes of `roster`. The mappings are keyed by, or list, node indexes."""

    roster: Roster
    statuses: dict[int, NodeStatus]
    pick_counts: dict[int, int]
    problems: dict[Problem, list[int]]
    sensing_indexes: IndexArray
    """The nodes that can contribute to a quorum."""
    partitions: list[list[int]]
    station_findings: list[StationFinding]

    @property
    def working_indexes(self) -> IndexArray:
        """The nodes that can contribute to a quorum, and whose siren has not failed."""
        return np.setdiff1d(self.sensing_indexes, self.problems["siren"], assume_unique=True)

    def count_working_sirens(self) -> int:
        online_indexes = np.setdiff1d(self.roster.sensor_indexes, self.problems["offline"]).tolist()
        reports = (self.statuses[index].health or _UNKNOWN_HEALTH for index in online_indexes)
        return sum(bool(health.has_siren) and health.siren_failure is None for health in reports)

    def list_findings(self, node_index: int) -> list[str]:
        """Return the measurements behind the node's problems."""
        status = self.statuses.get(node_index)
        health = (status and status.health) or _UNKNOWN_HEALTH
        findings = [f"{name}: {measurement}" for name, measurement in health.sensor_faults.items()]
        if health.siren_failure is not None:
            findings.append(f"the siren command {health.siren_failure}")
        return findings + [
            item.description for item in self.station_findings if item.node_index == node_index
        ]


def survey_health(
    connection: sa.Connection, roster: Roster, now: float, offline_timeout_s: float
) -> HealthSurvey:
    statuses = {status.node_index: status for status in select_node_statuses(connection)}
    pick_counts = count_picks_by_node(connection, round((now - PICK_COUNT_WINDOW_S) * 1000))
    node_indexes: list[int] = roster.sensor_indexes.tolist()
    median_pick_count = statistics.median(pick_counts.get(node_index, 0) for node_index in node_indexes)
    pick_count_max = max(_NOISY_PICK_COUNT, _NOISY_MEDIAN_RATIO * median_pick_count)
    problems: dict[Problem, list[int]] = {problem: [] for problem in get_args(Problem)}
    problems["quarantined"] = np.intersect1d(roster.quarantined_indexes, roster.sensor_indexes).tolist()
    findings = select_station_findings(connection, roster) + _find_mistyped_positions(roster)
    for node_index, check in sorted({finding[:2] for finding in findings}):
        problems[check].append(node_index)
    reports = {}
    for node_index in node_indexes:
        status = statuses.get(node_index)
        if status is None or abs(now - status.contact_time_ms / 1000) > offline_timeout_s:
            problems["offline"].append(node_index)
            continue
        if pick_counts.get(node_index, 0) > pick_count_max:
            problems["noisy"].append(node_index)
        reports[node_index] = status.health or _UNKNOWN_HEALTH
        for problem in _find_reported_problems(reports[node_index], roster.version):
            problems[problem].append(node_index)
    partitions = find_partitions(reports)
    problems["partitioned"] = [node_index for partition in partitions for node_index in partition]
    disabled_indexes = [index for problem in _DISABLING_PROBLEMS for index in problems[problem]]
    sensing_indexes = roster.sensor_indexes[~np.isin(roster.sensor_indexes, disabled_indexes)]
    return HealthSurvey(roster, statuses, pick_counts, problems, sensing_indexes, partitions, findings)


def _find_mistyped_positions(roster: Roster) -> list[StationFinding]:
    """Return the nodes with a wrong sign or at 0, 0, which an earlier release may have imported."""
    node_indexes = roster.sensor_indexes
    latitude, longitude = roster.stations.latitude, roster.stations.longitude
    extent = NetworkExtent.from_positions(latitude[node_indexes], longitude[node_indexes])
    return [
        StationFinding(index, "position", "its listed position is far outside the network")
        for index in node_indexes[extent.is_distant(latitude[node_indexes], longitude[node_indexes])].tolist()
        if latitude[index] == longitude[index] == 0
        or extent.find_correction(latitude[index], longitude[index])
    ]


def _find_reported_problems(health: Health, roster_version: int) -> Iterator[Problem]:
    if health.sensor_state not in (None, "ok"):
        yield "sensor"
    yield from {_SENSOR_FAULT_PROBLEMS.get(name, "calibration") for name in health.sensor_faults}
    if health.is_cloned:
        yield "cloned"
    if health.siren_failure is not None:
        yield "siren"
    if health.release != quakemesh.__version__:
        yield "release"
    if health.release is not None and health.protocol_version != PROTOCOL_VERSION:
        yield "protocol"
    if health.reachable_peer_count == 0:
        yield "isolated"
    if abs(health.clock_offset_s or 0) > CLOCK_OFFSET_S_MAX:
        yield "clock"
    if health.is_disk_ok is False:
        yield "disk"
    if (health.backlog_count or 0) > BACKLOG_COUNT_MAX:
        yield "backlog"
    if (health.roster_version or roster_version) < roster_version:
        yield "roster"
