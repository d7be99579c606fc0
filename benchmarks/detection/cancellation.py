"""How many false alerts are cancelled automatically and how fast, and how many real quakes are.

The decision rule passes too few false alerts to count, so for the noise cases it is replaced by one that
accepts any wave with 12 picks. The quake cases use the real rule.
"""

from contextlib import nullcontext
from typing import Annotated
from unittest.mock import patch

import numpy as np
import typer
from msgspec.structs import replace

from benchmarks.detection.common import FIRST_SEED, build_city, format_percentiles, map_seeds
from quakemesh.replay.engine import LivenessChange, Replay
from quakemesh.seismology.classification.decision_rule import Judgment, Verdict
from quakemesh.seismology.types import StationTable
from quakemesh.simulation.pick_generator.batch import iterate_picks, list_updated_picks, merge_batches
from quakemesh.simulation.pick_generator.cases import EVENT_TIME, NOISE_SOURCES, generate_case
from quakemesh.simulation.pick_generator.noise import generate_background
from quakemesh.simulation.pick_generator.quakes import Crust, generate_quake_picks
from quakemesh.simulation.quake import draw_quake

GROUPS = {
    "noise": tuple(NOISE_SOURCES),
    "quakes": ("small", "outage", "40-percent", "outside", "deep", "dead-epicenter"),
}
FORCED_PICK_COUNT = 12
OUTAGE_DETECTION_S = 3.0
END_TIME = 100.0


def accept_any_wave(features):
    return Judgment(Verdict.QUAKE if features.pick_count >= FORCED_PICK_COUNT else Verdict.BACKGROUND)


def force_false_alerts():
    return patch("quakemesh.seismology.association.quake_search.judge_candidate", accept_any_wave)


def generate_inputs(name, city, seed):
    """`small` is a quake of M1.5 to M3.5. In `outage`, most nodes are cut off within 1.5 s of the first P."""
    if name not in ("small", "outage"):
        return generate_case(name, city, seed).picks, []
    rng, quake = np.random.default_rng(seed), draw_quake(city, seed, EVENT_TIME)
    if name == "small":
        quake = replace(quake, magnitude=rng.uniform(1.5, 3.5))
    truth = generate_quake_picks(rng, city, quake, Crust())
    picks = merge_batches([generate_background(rng, city, 0.0, END_TIME), truth.p_picks, truth.later_picks])
    if name == "small":
        return picks, []
    east_km, north_km = city.projection.to_km(quake.latitude, quake.longitude)
    distances_km = np.hypot(city.east_km - east_km, city.north_km - north_km)
    is_cut_off = distances_km > np.quantile(distances_km, rng.uniform(0.0, 0.3))
    outage_time = truth.first_p_time + rng.uniform(0.2, 1.5)
    liveness = [
        LivenessChange(outage_time + OUTAGE_DETECTION_S, node, False)
        for node in np.flatnonzero(is_cut_off).tolist()
    ]
    return picks.select_rows(~is_cut_off[picks.node_indexes] | (picks.received_times < outage_time)), liveness


def run_case(name, node_count, layout, has_updates, seed):
    """Return for each event the seconds from its first version to its cancellation, or None."""
    city = build_city(node_count, layout, seed)
    picks, liveness = generate_inputs(name, city, seed)
    received = list_updated_picks(np.random.default_rng(seed), picks) if has_updates else iterate_picks(picks)
    replay, first_times, delays_s = Replay(StationTable.from_stations(city.stations)), {}, {}
    with force_false_alerts() if name in NOISE_SOURCES else nullcontext():
        for alert in replay.process_picks(received, [*liveness, LivenessChange(END_TIME, 0, True)]):
            delay_s = alert.issued_time - first_times.setdefault(alert.event_id, alert.issued_time)
            delays_s[alert.event_id] = delay_s if alert.status == "cancelled" else None
    return list(delays_s.values())


def main(
    names: Annotated[list[str], typer.Argument(help="Case names, or the groups noise and quakes.")],
    nodes: int = 1000,
    layout: str = "citywide",
    updates: Annotated[bool, typer.Option(help="Send amplitude updates, as live nodes do.")] = True,
    first_seed: int = FIRST_SEED,
    seeds: int = 100,
    workers: int = 2,
):
    for name in (name for item in names for name in GROUPS.get(item, [item])):
        outcomes = map_seeds(run_case, (name, nodes, layout, updates), first_seed, seeds, workers)
        delays_s = [delay_s for outcome in outcomes.values() for delay_s in outcome if delay_s is not None]
        print(
            f"{name}: {len(delays_s)} of {sum(map(len, outcomes.values()))} events cancelled "
            f"{[seed for seed, outcome in outcomes.items() if any(outcome)][:3]}, "
            f"p50/max {format_percentiles(delays_s, (50, 100))} s after the alert",
            flush=True,
        )
