"""Times the whole `quakemesh replay` command on one hour of a noisy city with one quake."""

import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import typer

from benchmarks.detection.common import build_city
from benchmarks.detection.exposure import generate_noise
from quakemesh.formats.picks_csv import PickRow, write_picks
from quakemesh.formats.stations_csv import write_stations
from quakemesh.simulation.household import HOUR_S
from quakemesh.simulation.pick_generator.batch import merge_batches
from quakemesh.simulation.pick_generator.quakes import Crust, generate_quake_picks
from quakemesh.simulation.quake import draw_quake

START_TIME = 1.8e9


def write_input_files(directory, node_count, seed):
    city = build_city(node_count, "citywide", seed)
    quake = generate_quake_picks(
        np.random.default_rng(seed), city, draw_quake(city, seed, HOUR_S / 2), Crust()
    )
    picks = merge_batches([generate_noise(city, seed, HOUR_S), quake.p_picks, quake.later_picks])
    rows = map(
        PickRow,
        (city.stations[node].node_id for node in picks.node_indexes),
        range(len(picks.node_indexes)),
        (START_TIME + picks.arrival_times).tolist(),
        picks.peak_amplitudes.tolist(),
        picks.qualities.tolist(),
        (START_TIME + picks.received_times).tolist(),
    )
    write_stations(directory / "stations.csv", city.stations)
    write_picks(directory / "picks.csv", rows)
    return len(picks.node_indexes)


def main(nodes: int = 38_000, seed: int = 1):
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        pick_count = write_input_files(directory, nodes, seed)
        options = ("--stations", "stations.csv", "--picks", "picks.csv", "--output", "alerts.jsonl")
        start_time = time.perf_counter()
        subprocess.run([sys.executable, "-m", "quakemesh", "replay", *options], cwd=directory, check=True)
        duration_s = time.perf_counter() - start_time
        lines = (directory / "alerts.jsonl").read_text().splitlines()
    event_count = len({json.loads(line)["event_id"] for line in lines})
    print(
        f"{nodes} nodes, {pick_count} picks, {event_count} events: {duration_s:.1f} s, "
        f"{HOUR_S / duration_s:.0f} times real time"
    )
    raise typer.Exit(event_count != 1)
