"""Synthetic waveforms through the picker and the detector, with amplitude updates as on a live network."""

import typer

from benchmarks.detection.common import FIRST_SEED, build_city, format_percentiles, map_seeds
from benchmarks.detection.waveform_picks import pick_city
from quakemesh.replay.engine import replay_picks
from quakemesh.seismology.types import StationTable
from quakemesh.simulation.noise import draw_burst
from quakemesh.simulation.pick_generator.cases import EVENT_TIME
from quakemesh.simulation.quake import compute_p_arrival_times, draw_quake

DURATION_S = 8.0
MAGNITUDE_TIME_S = 3.0
BURST_COUNT_MAX = 3


def run_seed(node_count, layout, seed):
    """Return the event counts of 1 to 3 simultaneous bursts and of a quake, and the quake's measurements."""
    city = build_city(node_count, layout, seed)
    stations, quake = StationTable.from_stations(city.stations), draw_quake(city, seed, EVENT_TIME)
    bursts = [draw_burst(city, EVENT_TIME + 0.1 * index, seed) for index in range(1 + seed % BURST_COUNT_MAX)]
    false_ids = {
        alert.event_id for alert in replay_picks(stations, pick_city(city, None, bursts, seed, DURATION_S))
    }
    alerts = list(replay_picks(stations, pick_city(city, quake, [], seed, DURATION_S)))
    if not alerts:
        return len(false_ids), 0, None
    first_p_time = compute_p_arrival_times(city, quake).min()
    early = [alert for alert in alerts if alert.issued_time <= first_p_time + MAGNITUDE_TIME_S] or alerts[:1]
    errors = (abs(alert.solution.magnitude - quake.magnitude) for alert in (alerts[0], early[-1], alerts[-1]))
    return (
        len(false_ids),
        len({alert.event_id for alert in alerts}),
        (alerts[0].issued_time - first_p_time, *errors),
    )


def main(
    nodes: int = 1000,
    layout: str = "citywide",
    first_seed: int = FIRST_SEED,
    seeds: int = 40,
    workers: int = 2,
):
    false_counts, event_counts, rows = zip(
        *map_seeds(run_seed, (nodes, layout), first_seed, seeds, workers).values(), strict=True
    )
    latency, first, early, last = (
        format_percentiles(column, (50, 90)) for column in zip(*filter(None, rows), strict=True)
    )
    print(
        f"{nodes} nodes, {layout}, {seeds} seeds: {sum(false_counts)} false alerts, "
        f"{event_counts.count(0)} missed, "
        f"{sum(count > 1 for count in event_counts)} split; p50/p90: {latency} s after first P, "
        f"magnitude error {first} first, {early} at {MAGNITUDE_TIME_S} s, {last} last"
    )


if __name__ == "__main__":
    typer.run(main)
