"""The conditions without which a network cannot keep its promises."""

import math
from collections.abc import Sequence

import numpy as np

from quakemesh.catalog.console.node_health import HealthSurvey
from quakemesh.seismology.coverage import CoverageModel
from quakemesh.seismology.quorum import QUORUM_DISTANCE_KM_MAX, QUORUM_NODE_COUNT, QUORUM_SITE_COUNT
from quakemesh.seismology.types import StationTable
from quakemesh.simulation.go_live.network_record import NetworkRecord
from quakemesh.simulation.go_live.sections import Section
from quakemesh.simulation.go_live.trials import Trial


def check_requirements(record: NetworkRecord, trials: Sequence[Trial], offline_timeout_s: float) -> Section:
    """Return a section with one row for each unmet requirement. `trials` are of the largest magnitude."""
    rows = [
        *_check_quorum(record),
        *_check_trials(trials),
        *_check_delivery(record.survey, record.end_time, offline_timeout_s),
        *_check_relays(record.survey),
        *_check_lateness(record.survey),
    ]
    summary = (
        "Do not go live: these requirements are not met." if rows else "The network meets the requirements."
    )
    return Section("Requirements", summary, ("Requirement", "Finding", "Remedy"), rows)


def _check_quorum(record: NetworkRecord) -> list[tuple[str, str, str]]:
    sensor_count = len(record.stations)
    if CoverageModel(StationTable.from_stations(record.stations), np.arange(sensor_count)).has_any_quorum():
        return []
    finding = (
        f"Of {sensor_count:,} working sensors, no {QUORUM_NODE_COUNT} at {QUORUM_SITE_COUNT} sites are "
        f"within {QUORUM_DISTANCE_KM_MAX:g} km of each other."
    )
    return [("A quorum", finding, "Repair the sensors that the console lists, or add nodes.")]


def _check_trials(trials: Sequence[Trial]) -> list[tuple[str, str, str]]:
    """The map is a square, so some of its cells can be far from every node."""
    alert_count = sum(math.isfinite(trial.alert_s) for trial in trials)
    if 2 * alert_count > len(trials):
        return []
    finding = f"{alert_count} of the {len(trials)} largest simulated quakes alerted."
    return [("Alerts for most large quakes", finding, "Add nodes, or use quieter sensors.")]


def _check_delivery(survey: HealthSurvey, now: float, offline_timeout_s: float) -> list[tuple[str, str, str]]:
    """A gateway works if it is online, and its latest silent test has passed."""
    statuses = filter(None, map(survey.statuses.get, survey.roster.gateway_indexes))
    tests = [
        status.health and status.health.silent_test
        for status in statuses
        if abs(now - status.contact_time_ms / 1000) <= offline_timeout_s
    ]
    if survey.count_working_sirens() or any(test and test.failure is None for test in tests):
        return []
    finding = "No gateway passes its silent test, and no node has a working siren."
    return [("A way to warn residents", finding, "Start a gateway, or give a node a [siren] table.")]


def _check_relays(survey: HealthSurvey) -> list[tuple[str, str, str]]:
    """Homes behind symmetric routers have no path to each other once they are cut off from all relays."""
    roster, topology = survey.roster, survey.roster.topology
    is_relay = roster.is_reachable.copy()
    is_relay[survey.problems["offline"] + survey.problems["isolated"]] = False
    rows = []
    for cells in topology.district_cells:
        members = np.concatenate(topology.cell_members[cells.start : cells.stop])
        if not (is_relay[members].any() or roster.is_reachable[members].all()):
            node_id = roster.get_node_id(int(members[0]))
            finding = f"None of the {len(members):,} nodes in the district of {node_id} works as a relay."
            rows.append(
                ("A relay in each district", finding, "Ask a host there to forward the node's UDP port.")
            )
    return rows


def _check_lateness(survey: HealthSurvey) -> list[tuple[str, str, str]]:
    """Until late stations report, a quake and a local burst at the others look the same."""
    site_indexes, indexes = survey.roster.stations.site_index, survey.sensing_indexes.tolist()
    prompt_indexes = [
        index for index in indexes if not ((health := survey.statuses[index].health) and health.is_late)
    ]
    site_count, prompt_count = len(set(site_indexes[indexes])), len(set(site_indexes[prompt_indexes]))
    if 2 * prompt_count >= site_count:
        return []
    finding = (
        f"{site_count - prompt_count:,} of {site_count:,} sites are late, which delays alerts by 2 to 9 s."
    )
    return [
        (
            "Prompt samples at half of the sites",
            finding,
            "Shorten their SeedLink records, or add local sensors.",
        )
    ]
