"""The magnitudes of well-known quakes, on their own stations and on a pilot of 30 homes within 2 km."""

import numpy as np

from benchmarks.quakes.accuracy import score_case
from benchmarks.quakes.cases import build_recorded_case
from benchmarks.quakes.records import CHRISTCHURCH, SOUTH_NAPA, load_events
from benchmarks.quakes.template_cache import load_template
from quakemesh.replay.engine import replay_picks
from quakemesh.simulation.accelerograms.cases import build_case, build_quake
from quakemesh.simulation.city import generate_city_in_area

# The event, and its epicentral distance from the pilot in km, or None for its own stations.
EXAMPLES = {
    "Christchurch": (CHRISTCHURCH, None),
    "South Napa": (SOUTH_NAPA, None),
    "Nisqually": ("uw10530748", None),
    "Kaikoura": ("us1000778i", 30.0),
    "Anchorage": ("us1000hyfh", 30.0),
    "Berkeley": ("nc72948801", 23.0),
    "Toms Place": ("tomsplace20061126", 16.0),
}
DURATION_S = 45.0


def build_example(name, seed):
    event_id, distance_km = EXAMPLES[name]
    rng, event = np.random.default_rng(seed), load_events()[event_id]
    if distance_km is None:
        return build_recorded_case(rng, event, np.arange(len(event.records)), DURATION_S)
    city = generate_city_in_area(30, 4.0, seed, site_delay_s=0.1)
    quake = build_quake(city, (distance_km, 0.0), event.quake.depth_km, event.quake.magnitude)
    return build_case(rng, city, [(event, quake)], DURATION_S, load_template)


def main(seeds: int = 10):
    for name, (event_id, _) in EXAMPLES.items():
        cases = (build_example(name, seed) for seed in range(seeds))
        outcomes = [score_case(case, replay_picks(case.stations, case.picks), 0.0) for case in cases]
        errors = [[stage.magnitude for stage in item.stages] for item in outcomes if item.stages]
        magnitude = load_events()[event_id].quake.magnitude
        medians = "/".join(f"{magnitude + np.median(column):.1f}" for column in np.transpose(errors))
        print(f"{name}, M{magnitude:.1f}: {len(errors)} of {seeds} alerted; median first/3 s/last {medians}")
