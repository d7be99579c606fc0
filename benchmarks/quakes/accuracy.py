"""Replays cases of the quake benchmark, and scores event identity, location, magnitude and uncertainty."""

import time
from typing import Annotated, NamedTuple

import numpy as np
import typer
from msgspec.structs import replace

from benchmarks.detection.common import compute_error_km, format_percentiles, map_seeds
from benchmarks.quakes.cases import FAMILIES, draw_network, generate_quake_case
from benchmarks.qualifying_pick import find_qualifying_time
from quakemesh.replay.engine import replay_picks
from quakemesh.seismology.geometry import compute_distance_km

STAGES = ("first", "3 s", "last")

_TIMELY_S = 1.5
_UNDER_NETWORK_KM = 10.0
# Some real records hold an unlisted aftershock later than this, so those IDs are also counted separately.
_AFTERSHOCK_DELAY_S = 20.0


class Errors(NamedTuple):
    """The errors of one version, and whether twice its uncertainties cover them."""

    magnitude: float
    epicenter_km: float
    is_magnitude_covered: bool
    is_epicenter_covered: bool
    is_depth_covered: bool


class Outcome(NamedTuple):
    """The result for the last quake of a case. `stages` has the errors at `STAGES`, if it got an ID."""

    extra_id_count: int
    early_extra_id_count: int
    has_quorum: bool
    is_timely: bool
    is_under_network: bool
    stages: list[Errors]
    versions: list[Errors]
    cpu_s: float


def list_file_picks(picks):
    """Return `picks` as a picks file has them: no updates and no frequencies."""
    return [
        pick._replace(observation=replace(pick.observation, frequency_hz=0.0))
        for pick in picks
        if not pick.observation.duration_s
    ]


def group_events(case, alerts):
    """Return the versions of each ID that was issued after the first P wave."""
    events, truth = {}, case.quakes[0]
    for alert in alerts:
        events.setdefault(alert.event_id, []).append(alert)
    return [versions for versions in events.values() if versions[0].issued_time > truth.first_p_time]


def select_versions(case, events):
    """Return the versions of the last quake. A second quake's ID must lie nearer to it than the first's."""
    if len(case.quakes) == 1:
        return events[0] if events else []

    def is_second_quake(solution):
        first, second = (
            compute_error_km(solution, truth.quake) / 6 + abs(solution.origin_time - truth.quake.origin_time)
            for truth in case.quakes
        )
        return second < first

    return next((item for item in events if is_second_quake(item[-1].solution)), [])


def measure_errors(solution, quake):
    magnitude, epicenter_km = solution.magnitude - quake.magnitude, compute_error_km(solution, quake)
    return Errors(
        magnitude,
        epicenter_km,
        abs(magnitude) <= 2 * solution.magnitude_uncertainty,
        epicenter_km <= 2 * solution.horizontal_uncertainty_km,
        abs(solution.depth_km - quake.depth_km) <= 2 * solution.depth_uncertainty_km,
    )


def score_case(case, alerts, cpu_s):
    truth, stations, events = case.quakes[-1], case.stations, group_events(case, alerts)
    quake, versions = truth.quake, select_versions(case, events)
    errors = [measure_errors(alert.solution, quake) for alert in versions]
    early_count = sum(alert.issued_time <= truth.first_p_time + 3 for alert in versions[1:])
    qualifying_time = find_qualifying_time(stations, truth.p_picks, allows_compact=True)
    distances_km = compute_distance_km(stations.latitude, stations.longitude, quake.latitude, quake.longitude)
    early_id_count = sum(
        item[0].solution.onset_time < truth.first_p_time + _AFTERSHOCK_DELAY_S for item in events
    )
    return Outcome(
        max(len(events) - len(case.quakes), 0),
        max(early_id_count - len(case.quakes), 0),
        qualifying_time < np.inf,
        bool(versions) and versions[0].issued_time <= qualifying_time + _TIMELY_S,
        distances_km.min() < _UNDER_NETWORK_KM,
        [errors[index] for index in (0, early_count, -1) if errors],
        errors,
        cpu_s,
    )


def run_seed(family, split, node_counts, has_updates, seed):
    case = generate_quake_case(family, split, seed, draw_network(seed, *node_counts))
    picks, start_s = case.picks if has_updates else list_file_picks(case.picks), time.process_time()
    alerts = list(replay_picks(case.stations, picks))
    return score_case(case, alerts, time.process_time() - start_s)


def format_errors(errors):
    magnitudes, distances_km, *coverages = np.array(errors).T
    return (
        f"magnitude bias {np.median(magnitudes):+.2f}, "
        f"p50/p90 {format_percentiles(abs(magnitudes), (50, 90))}, "
        f"within 0.4 {np.mean(abs(magnitudes) <= 0.4):.0%}; "
        f"epicenter {format_percentiles(distances_km, (50, 90))} km; "
        f"2 sigma covers magnitude/epicenter/depth {'/'.join(f'{item.mean():.0%}' for item in coverages)}"
    )


def print_outcomes(name, outcomes):
    alerted = [item for item in outcomes if item.versions]
    qualified = [item for item in outcomes if item.has_quorum]
    print(
        f"{name}: {len(outcomes)} cases, {len(alerted)} alerted, "
        f"{sum(item.extra_id_count > 0 for item in outcomes)} with an extra ID "
        f"({sum(item.early_extra_id_count > 0 for item in outcomes)} within {_AFTERSHOCK_DELAY_S:g} s); "
        f"of {len(qualified)} with a quorum, {sum(bool(item.versions) for item in qualified)} alerted "
        f"and {sum(item.is_timely for item in qualified)} in time; "
        f"CPU {sum(item.cpu_s for item in outcomes):.0f} s"
    )
    rows = {stage: [item.stages[index] for item in alerted] for index, stage in enumerate(STAGES)}
    rows["last, under the network"] = [item.stages[-1] for item in alerted if item.is_under_network]
    rows["all versions"] = [errors for item in alerted for errors in item.versions]
    for label, errors in rows.items():
        if errors:
            print(f"  {label} ({len(errors)}): {format_errors(errors)}", flush=True)


def main(
    families: Annotated[list[str], typer.Argument(help=", ".join(FAMILIES))],
    split: str = "test",
    nodes: Annotated[tuple[int, int], typer.Option(help="The range of the network size.")] = (4, 1500),
    updates: bool = True,
    first_seed: int = 0,
    seeds: int = 200,
    workers: int = 2,
):
    for family in families:
        outcomes = map_seeds(run_seed, (family, split, nodes, updates), first_seed, seeds, workers)
        print_outcomes(family, list(outcomes.values()))
        print(f"  seeds with an extra ID: {[seed for seed, item in outcomes.items() if item.extra_id_count]}")
