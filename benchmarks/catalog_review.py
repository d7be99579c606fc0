"""Measure the review of backlog that holds noise and one quake, and the storage that its picks take."""

import json
import tempfile
import time
from pathlib import Path

import numpy as np

from quakemesh.catalog.archive import archive_picks
from quakemesh.catalog.database import DATABASE_FILE_NAME, open_database
from quakemesh.catalog.event_store import EventQuery, select_events
from quakemesh.catalog.pick_store import PickQuery, select_picks
from quakemesh.seismology.geometry import compute_distance_km
from quakemesh.simulation.city import generate_city
from quakemesh.simulation.noise import draw_bursts
from quakemesh.simulation.pick_generator.batch import list_updated_picks
from quakemesh.simulation.pick_generator.noise import generate_background, generate_burst_picks
from quakemesh.simulation.pick_generator.quakes import Crust, generate_quake_picks
from quakemesh.simulation.quake import draw_quake
from support.catalog.measured_cases import build_measured_picks
from support.catalog.network import Network


def measure_picks(rng, network, batch):
    """Each pick has five amplitude updates."""
    return build_measured_picks(network, list_updated_picks(rng, batch))


def score_event(database, event, quake, p_picks):
    solution = event.solution
    associated = {
        item.pick for item in database.read(select_picks, PickQuery(event_id=event.event_id, limit=None))
    }
    return {
        "error_km": float(
            compute_distance_km(solution.latitude, solution.longitude, quake.latitude, quake.longitude)
        ),
        "magnitude_error": solution.magnitude - quake.magnitude,
        "pick_recall": len(associated & p_picks) / len(p_picks),
        "pick_precision": len(associated & p_picks) / max(1, len(associated)),
    }


def measure_review(directory, node_count, duration_s, seed):
    rng, city = np.random.default_rng(seed), generate_city(node_count, "citywide", seed, site_delay_s=0.2)
    network, quake = (
        Network(directory, city.stations),
        draw_quake(city, seed, duration_s * rng.uniform(0.3, 0.7)),
    )
    quake_picks = generate_quake_picks(rng, city, quake, Crust())
    batches = [quake_picks.later_picks, generate_background(rng, city, 0, duration_s)]
    batches += [generate_burst_picks(rng, city, burst) for burst in draw_bursts(city, duration_s, seed)]
    p_picks = measure_picks(rng, network, quake_picks.p_picks)
    picks = p_picks + [pick for batch in batches for pick in measure_picks(rng, network, batch)]
    for start in range(0, len(picks), 10_000):
        items = picks[start : start + 10_000]
        network.ingest_records([item.pick for item in items], measured_picks=items)
    database_bytes = (network.config.data_directory / DATABASE_FILE_NAME).stat().st_size
    start_cpu_s = time.process_time()
    network.review_picks()
    result = {"pick_count": len(picks), "review_cpu_s": time.process_time() - start_cpu_s}
    with open_database(network.config) as database:
        events = database.read(select_events, EventQuery(descending=False))
        result["event_count"] = len(events)
        if events:
            result |= score_event(database, events[0], quake, {item.pick for item in p_picks})
        files = dict(archive_picks(database, network.roster, directory / "archive", time.time() + 86_400))
    result["database_bytes_per_pick"] = database_bytes / len(picks)
    result["archive_bytes_per_pick"] = sum(path.stat().st_size for path in files) / sum(files.values())
    return result


def main(node_count: int = 38_000, duration_s: float = 3600, seed: int = 1, run_count: int = 5):
    for run_seed in range(seed, seed + run_count):
        with tempfile.TemporaryDirectory() as directory:
            result = measure_review(Path(directory), node_count, duration_s, run_seed)
        print(json.dumps({name: round(value, 3) for name, value in result.items()}), flush=True)
