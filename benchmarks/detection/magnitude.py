"""Magnitude errors over time and their stated uncertainty, from synthetic waveforms through the picker."""

from typing import Annotated

import numpy as np
import typer
from msgspec.structs import replace

from benchmarks.detection.common import FIRST_SEED, build_city, format_percentiles, map_seeds
from benchmarks.detection.sequences import pick_sequence
from quakemesh.replay.engine import replay_picks
from quakemesh.seismology.alarm_area import compute_area_intensity
from quakemesh.seismology.types import StationTable
from quakemesh.simulation.pick_generator.cases import EVENT_TIME
from quakemesh.simulation.quake import compute_p_arrival_times, draw_quake
from quakemesh.warning.policy import DEFAULT_ALARM_INTENSITY

ELAPSED_TIMES_S = (0.0, 3.0, 6.0, 30.0)
DURATION_S = 18.0
SIREN_COUNT = 100


def draw_quakes(name, city, seed):
    rng, quake = np.random.default_rng(seed), draw_quake(city, seed, EVENT_TIME)
    main_shock = replace(
        quake, origin_time=EVENT_TIME + rng.uniform(0.5, 7.0), magnitude=rng.uniform(5.5, 6.5)
    )
    return {
        "typical": [quake],
        "large": [replace(quake, magnitude=rng.uniform(5.5, 7.5))],
        "foreshock": [replace(quake, magnitude=rng.uniform(3.0, 4.5)), main_shock],
        "small": [replace(quake, magnitude=rng.uniform(2.5, 3.5))],
    }[name]


def has_sounded(station, alerts, time):
    return any(
        compute_area_intensity(alert.get_alarm_area(), station.latitude, station.longitude)
        >= DEFAULT_ALARM_INTENSITY
        for alert in alerts
        if alert.issued_time <= time
    )


def run_seed(name, node_count, layout, duration_s, seed):
    """Return the error and uncertainty of the largest event, and the extra events, at each elapsed time.

    The last column is the share of sirens that have sounded.
    """
    city = build_city(node_count, layout, seed)
    quakes = draw_quakes(name, city, seed)
    picks = pick_sequence(city, quakes, seed, duration_s)
    alerts = list(replay_picks(StationTable.from_stations(city.stations), picks))
    if not alerts and name == "small":
        return []
    sirens = city.stations[:: max(1, node_count // SIREN_COUNT)]
    first_p_time, rows = compute_p_arrival_times(city, quakes[-1]).min(), []
    for elapsed_s in ELAPSED_TIMES_S:
        time = max(first_p_time + elapsed_s, alerts[0].issued_time)
        current = {alert.event_id: alert.solution for alert in alerts if alert.issued_time <= time}
        solution = max(current.values(), key=lambda item: item.magnitude)
        rows.append(
            (
                solution.magnitude - quakes[-1].magnitude,
                solution.magnitude_uncertainty,
                max(len(current) - len(quakes), 0),
                np.mean([has_sounded(siren, alerts, time) for siren in sirens]),
            )
        )
    return rows


def main(
    names: Annotated[list[str], typer.Argument(help="typical, large, foreshock or small.")],
    nodes: int = 200,
    layout: str = "citywide",
    duration: Annotated[float, typer.Option(help="Seconds of record after each P arrival.")] = DURATION_S,
    first_seed: int = FIRST_SEED,
    seeds: int = 40,
    workers: int = 2,
):
    for name in names:
        results = map_seeds(run_seed, (name, nodes, layout, duration), first_seed, seeds, workers)
        rows = np.array(list(filter(None, results.values())))
        print(f"{name}: {len(rows)} of {seeds} quakes alerted")
        for elapsed_s, (errors, uncertainties, extra_counts, siren_shares) in zip(
            ELAPSED_TIMES_S, rows.transpose(1, 2, 0), strict=True
        ):
            print(
                f"{name}, {f'{elapsed_s:g} s' if elapsed_s else 'first version'}: "
                f"error p50/p90 {format_percentiles(abs(errors), (50, 90))}, bias {np.median(errors):+.2f}, "
                f"lowest {errors.min():+.2f}, within 1 sigma {np.mean(abs(errors) < uncertainties):.0%}, "
                f"within 2 sigma {np.mean(abs(errors) < 2 * uncertainties):.0%}, "
                f"{extra_counts.sum():.0f} extra events, {siren_shares.mean():.1%} of sirens",
                flush=True,
            )
