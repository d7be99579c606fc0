"""Divides the time to the alarm of a scenario's quakes between the rule and the tiers of the mesh."""

import gc
from collections import defaultdict
from typing import Annotated
from unittest.mock import patch

import numpy as np
import typer
from msgspec.structs import replace

from benchmarks.alarms.cases import draw_residents, pick_waveforms
from benchmarks.alarms.mesh import FIRST_P_TIME, VirtualMesh
from benchmarks.alarms.scoring import STRONG_INTENSITY_MIN, build_truth, find_alarm_times, find_area_times
from quakemesh.mesh.consensus.area_planner import AreaPlanner
from quakemesh.mesh.roles.shaking_monitor import ShakingMonitor
from quakemesh.replay.engine import replay_picks
from quakemesh.seismology.alarm_rule import forecast_shaking_area
from quakemesh.seismology.types import StationTable
from quakemesh.simulation.accelerograms.cases import QuakeCase, TrueQuake
from quakemesh.simulation.quake import Quake
from quakemesh.simulation.scenario import load_scenario
from quakemesh.simulation.synthetic_world import SyntheticWorld
from quakemesh.simulation.waveforms import WaveformGenerator

_SITE_DELAY_S = 0.2


def print_stages(
    scenario_path: str,
    node_count: Annotated[int, typer.Option("--nodes", help="At the city's density.")] = 38_000,
    seed: int = 1,
    duration_s: Annotated[float, typer.Option("--duration", help="From each first P wave, in s.")] = 3.2,
):
    """Print when each stage knows enough to alarm 50% and 99% of the strongly shaken residents."""
    scenario = load_scenario(scenario_path)
    print("| Quake | Replay | Reported by an associator | Believed | Issued | Versions |")
    print("|---|---|---|---|---|--:|")
    for spec in scenario.quakes:
        world = SyntheticWorld(replace(scenario, quakes=(spec,)), node_count, "district", seed, _SITE_DELAY_S)
        case = _build_case(world, seed, duration_s)
        truth = build_truth(
            ("", "", node_count), case, draw_residents(np.random.default_rng(seed), case.city)
        )
        replayed = find_alarm_times(truth, replay_picks(case.stations, case.picks), spec.first_p_s)
        alerts, first_p_time, logs = _trace_mesh(case, duration_s)
        stage_times = [find_area_times(truth, logs[name]) - first_p_time for name in ("reported", "believed")]
        cells = (
            "{:.2f} / {:.2f}".format(
                *np.quantile(times[truth.intensities >= STRONG_INTENSITY_MIN], (0.5, 0.99), method="higher")
            )
            for times in (replayed, *stage_times, find_alarm_times(truth, alerts, first_p_time))
        )
        name = f"M{truth.magnitude:g}{', finite' * spec.finite_rupture}"
        print(f"| {name} | {' | '.join(cells)} | {len(alerts)} |", flush=True)


def _build_case(world, seed, duration_s):
    (quake,), city = world._quakes, world._city
    is_point = isinstance(quake, Quake)

    def create_generator(node):
        quakes, signals = ([quake], []) if is_point else ([], [quake.get_accelerogram(node)])
        return WaveformGenerator(city, node, quakes, [], seed, signals)

    p_times, (peaks, s_times) = np.array(world.true_quakes[0].p_arrival_times), world.compute_shaking(0)
    truth = TrueQuake("", quake if is_point else quake.quake, p_times, s_times, peaks, [])
    picks = pick_waveforms(city, p_times, duration_s, create_generator)
    return QuakeCase(StationTable.from_stations(city.stations), city, picks, [truth])


def _trace_mesh(case, duration_s):
    """Return the alerts, the time of the first P wave, and the times and zones of two stages."""
    logs, review_field, add_shaking = defaultdict(list), ShakingMonitor.review_field, AreaPlanner.add_shaking

    def record_review(monitor, field, alerts, detections, now):
        review = review_field(monitor, field, alerts, detections, now)
        logs["reported"] += ((now, forecast_shaking_area(peak)) for peak in review.peaks)
        return review

    def record_shaking(planner, district, peaks, evidence, now):
        logs["believed"] += ((now, forecast_shaking_area(peak)) for peak in peaks)
        add_shaking(planner, district, peaks, evidence, now)

    with (
        patch.object(ShakingMonitor, "review_field", record_review),
        patch.object(AreaPlanner, "add_shaking", record_shaking),
    ):
        alerts, _ = VirtualMesh(case.city.stations).run_case(case, duration_s)
    gc.collect()
    return alerts, FIRST_P_TIME, logs
