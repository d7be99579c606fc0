"""Whether each quake gets exactly one warning in time: picker, detector, event planner and delivery filter.

The families are those of `cases`, `swarms`, `foreshocks`, `damage`, `outages`, `later_waves` and
`faulty_sensors`. A quake is due if a quorum picked its P wave within 1 s.
"""

import math
from collections import Counter, defaultdict

from benchmarks.detection.common import FIRST_SEED, map_seeds
from benchmarks.quakes.cases import draw_network, generate_quake_case
from benchmarks.quakes.damage import DAMAGE_FAMILIES, DamagedCase, generate_damage_case
from benchmarks.quakes.faulty_sensors import SENSOR_FAMILIES, generate_sensor_case
from benchmarks.quakes.foreshocks import FORESHOCK_FAMILIES, generate_foreshock_case
from benchmarks.quakes.later_waves import LATER_WAVE_FAMILIES, generate_later_wave_case
from benchmarks.quakes.outages import OUTAGE_FAMILIES, generate_outage_case
from benchmarks.quakes.swarms import SWARM_FAMILIES, generate_swarm_case
from benchmarks.qualifying_pick import find_qualifying_time, is_p_pick, select_p_picks
from quakemesh.protocol.alerts import Certificate
from quakemesh.replay.engine import Replay
from quakemesh.warning.state import AlertVersion
from quakemesh.warning.tables import WarningTable

FAULTS = ("missed", "late", "doubled", "merged", "drifted", "cancelled", "overstated")
LATENCY_S_MAX = 1.3
"""From the qualifying pick. The committee needs the rest of promise 3."""


def generate_case(family, node_counts, seed):
    city = draw_network(seed, *node_counts)
    if family in SWARM_FAMILIES:
        return generate_swarm_case(family, seed, city)
    if family in SENSOR_FAMILIES:
        return generate_sensor_case(family, seed, city)
    if family in FORESHOCK_FAMILIES:
        return generate_foreshock_case(family, seed, city)
    if family in DAMAGE_FAMILIES:
        return generate_damage_case(family, seed, city)
    if family in OUTAGE_FAMILIES:
        return generate_outage_case(family, seed, city)
    split = "test" if seed >= FIRST_SEED else "train"
    if family in LATER_WAVE_FAMILIES:
        return generate_later_wave_case(family, split, seed, city)
    return generate_quake_case(family, split, seed, city)


def replay_case(case):
    liveness = case.liveness if isinstance(case, DamagedCase) else ()
    return list(Replay(case.stations).process_picks(case.picks, liveness))


def find_cause(case, alert):
    """Return the index of the quake with the most P picks in the evidence, or else of the latest one."""

    def rank_quake(index):
        truth = case.quakes[index]
        is_shaking = [pick.arrival_time > truth.p_times[pick.node_index] - 0.5 for pick in alert.evidence]
        return sum(is_shaking) >= 3, sum(is_p_pick(pick, truth.p_times) for pick in alert.evidence), index

    return max(range(len(case.quakes)), key=rank_quake)


def list_faults(case, alerts):
    """Return pairs of a quake's index and `due` or one of `FAULTS`."""
    warnings, causes = WarningTable(), {}
    warning_times, faults = defaultdict(list), set()
    for alert in alerts:
        is_new = alert.event_id not in causes
        index = causes.setdefault(alert.event_id, find_cause(case, alert))
        state = warnings.add_version(AlertVersion(Certificate(alert, None, None, ())), 0.0)
        if is_new and alert.is_live(alert.issued_time) and len(state.versions) == 1:
            warning_times[index].append(alert.issued_time)
        if causes.get(alert.merged_into, index) != index:
            faults.add((index, "merged"))
        if alert.status == "cancelled":
            faults.add((index, "cancelled"))
        if alert.solution.origin_time > alert.solution.onset_time + 1.0:
            faults.add((index, "drifted"))
    for index, truth in enumerate(case.quakes):
        due_time = (
            find_qualifying_time(case.stations, select_p_picks(case.picks, truth.p_times)) + LATENCY_S_MAX
        )
        times = warning_times[index]
        if len(times) > 1:
            faults.add((index, "doubled"))
        if due_time < math.inf:
            faults.add((index, "due"))
            if not times or times[0] > due_time:
                faults.add((index, "late" if times else "missed"))
    return sorted(faults)


def run_seed(family, node_counts, seed):
    case = generate_case(family, node_counts, seed)
    return len(case.quakes), list_faults(case, replay_case(case))


def is_overstated(case, alerts):
    """Return whether an ID is over 1 above the largest true magnitude, 2 s or more after it began."""
    limit, events = max(truth.quake.magnitude for truth in case.quakes) + 1.0, defaultdict(list)
    for alert in alerts:
        events[alert.event_id].append(alert)
    return any(
        alert.solution.magnitude > limit
        for versions in events.values()
        for alert in versions
        if alert is versions[-1] or alert.issued_time > versions[0].issued_time + 2.0
    )


def score_seed(family, node_counts, seed):
    case = generate_case(family, node_counts, seed)
    alerts = replay_case(case)
    return len(case.quakes), list_faults(case, alerts) + [(0, "overstated")] * is_overstated(case, alerts)


def main(
    families: list[str],
    nodes: tuple[int, int] = (10, 150),
    first_seed: int = FIRST_SEED,
    seeds: int = 100,
    workers: int = 2,
):
    print("| Family | Quakes | Due |", " | ".join(map(str.capitalize, FAULTS)), "| First failing seeds |")
    print("|---|--:|--:|" + "--:|" * len(FAULTS) + "---|")
    for family in families:
        outcomes = map_seeds(score_seed, (family, nodes), first_seed, seeds, workers)
        counts = Counter(name for _, faults in outcomes.values() for _, name in faults)
        failing_seeds = [
            seed for seed, (_, faults) in outcomes.items() if any(name in FAULTS for _, name in faults)
        ]
        cells = [sum(count for count, _ in outcomes.values()), *(counts[name] for name in ("due", *FAULTS))]
        print(f"| `{family}` |", *(f"{cell} |" for cell in cells), f"{failing_seeds[:8]} |", flush=True)
