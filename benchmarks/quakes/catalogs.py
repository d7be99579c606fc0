"""Epicenter errors and their stated uncertainty on the real picks of Italy and Ridgecrest.

The first half of each recording is the training split, and the second half the test split.
"""

from typing import Annotated

import numpy as np
import typer

from benchmarks.detection.common import compute_error_km, format_percentiles
from benchmarks.detection.recordings import load_italy, load_ridgecrest
from benchmarks.quakes.accuracy import measure_errors
from quakemesh.replay.engine import replay_picks
from support.real_data import get_data_directory

LOADERS = {"italy-2016-picks": load_italy, "ridgecrest-2019-picks": load_ridgecrest}

_MATCH_TIME_S = 3.0
_MATCH_DISTANCE_KM = 30.0


def select_picks(picks, split, share):
    """Return the last `share` of the time span of `split`."""
    half_s = (picks[-1].received_time - picks[0].received_time) / 2
    end_time = picks[0].received_time + {"train": 1, "test": 2}[split] * half_s
    return [pick for pick in picks if end_time - share * half_s < pick.received_time <= end_time]


def match_events(alerts, quakes):
    """Yield the errors of all versions of each event whose last version matches one of `quakes`."""
    events = {}
    for alert in alerts:
        events.setdefault(alert.event_id, []).append(alert.solution)
    origin_times = np.array([quake.origin_time for quake in quakes])
    for solutions in events.values():
        offsets_s = np.abs(origin_times - solutions[-1].origin_time)
        quake = quakes[offsets_s.argmin()]
        if offsets_s.min() < _MATCH_TIME_S and compute_error_km(solutions[-1], quake) < _MATCH_DISTANCE_KM:
            yield [measure_errors(solution, quake) for solution in solutions]


def main(split: str = "test", share: Annotated[float, typer.Option(help="Of the split's time span.")] = 0.5):
    for name, load_recording in LOADERS.items():
        stations, picks, quakes = load_recording(get_data_directory(name))
        events = list(match_events(replay_picks(stations, select_picks(picks, split, share)), quakes))
        for stage, index in (("first", 0), ("last", -1)):
            errors = [versions[index] for versions in events]
            print(
                f"{name}, {stage} of {len(events)} events: "
                f"epicenter {format_percentiles([item.epicenter_km for item in errors], (50, 90))} km; "
                f"2 sigma covers {np.mean([item.is_epicenter_covered for item in errors]):.0%} of epicenters "
                f"and {np.mean([item.is_depth_covered for item in errors]):.0%} of depths",
                flush=True,
            )
