"""The conditions without which a network cannot keep its promises, whatever the trials show."""

import numpy as np

from quakemesh.catalog.console.node_health import HealthSurvey
from quakemesh.simulation.go_live.sections import Section


def check_requirements(survey: HealthSurvey) -> Section:
    """Return a section with one row for each unmet requirement."""
    rows = [*_check_relays(survey), *_check_lateness(survey)]
    summary = (
        "Do not go live: these requirements are not met." if rows else "The network meets the requirements."
    )
    return Section("Requirements", summary, ("Requirement", "Finding", "Remedy"), rows)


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
