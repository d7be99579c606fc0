"""False alerts and latency of the whole detector on the cases of `benchmarks.decision.cases`.

It uses only the public interface of `Detector`, so another version's source can be put on `PYTHONPATH`.
"""

import math
from bisect import bisect
from collections import Counter, defaultdict
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import typer

from benchmarks.decision.overlaps import CaseSet, generate_case_set
from benchmarks.decision.runner import iterate_evaluations
from benchmarks.decision.waveforms import load_noise_records
from benchmarks.detection.common import (
    EVALUATION_INTERVAL_S,
    format_percentiles,
    map_seeds,
    measure_alarmed_share,
)
from benchmarks.qualifying_pick import find_qualifying_time, select_p_picks
from quakemesh.seismology.settings import DetectorSettings

FIRST_TEST_SEED = 1_000_000
DEADLINE_S = 1.3
LIVE_COUNT_EDGES = (0, 12, 50, 300, 1200)
UNTIMED_FAMILIES = ("weak", "second-quake", "coda", "summed-second-quake", "summed-coda", "summed-noise")
_DURATION_S = 14.0

app = typer.Typer(help=__doc__)


class Outcome(NamedTuple):
    """`latency_s` is from the qualifying pick of a quake or the start of noise, and None without an alert.

    `is_false_alarm` means that the alert of noise without any quake would sound at some node.
    """

    seed: int
    family: str
    format: str
    live_count: int
    is_noise: bool
    latency_s: float | None
    is_false_alarm: bool = False


def find_alert_time(case, settings):
    """Return when the case's own source is confirmed, infinity, or None if its earlier quake was not."""
    for now, detections in iterate_evaluations(
        case, case.start_time + _DURATION_S, EVALUATION_INTERVAL_S, settings
    ):
        if now >= case.start_time and len(detections) != case.follows_quake:
            return now if detections else None
    return math.inf


def run_seed(settings, case_set, seed):
    """Leave out the quakes to which the promise of a timely alert does not apply."""
    outcomes = []
    for case in generate_case_set(case_set, "test", seed):
        is_noise = case.p_times is None
        start_time = (
            case.start_time
            if is_noise
            else find_qualifying_time(case.stations, select_p_picks(case.picks, case.p_times))
        )
        is_due = start_time < math.inf
        if (is_noise or (is_due and not case.backlog_s)) and (time := find_alert_time(case, settings)):
            latency_s = float(time - start_time) if time < math.inf else None
            is_false = is_noise and latency_s is not None and not case.follows_quake
            is_alarm = is_false and measure_alarmed_share(case.stations, case.picks, case.is_live) > 0
            live_count = int(case.is_live.sum())
            outcomes.append(
                Outcome(seed, case.family, case.format, live_count, is_noise, latency_s, is_alarm)
            )
    return outcomes


@app.command("run")
def run_cases(
    output: Path,
    margin: float = 0.0,
    first_seed: int = FIRST_TEST_SEED,
    seeds: int = 100,
    workers: int = 2,
    case_set: CaseSet = "general",
):
    """Write one JSON line per case. `margin` is the setting `evidence_margin`."""
    load_noise_records("test")
    results = map_seeds(
        run_seed, (DetectorSettings(evidence_margin=margin), case_set), first_seed, seeds, workers
    )
    output.write_bytes(b"".join(map(msgspec.json.Encoder().encode_lines, results.values())))


def describe_outcomes(outcomes):
    noise = [item for item in outcomes if item.is_noise]
    false_counts = Counter(item.family for item in noise if item.latency_s is not None)
    latencies_s = np.array([item.latency_s for item in outcomes if not item.is_noise], dtype=float)
    return (
        len(latencies_s),
        format_percentiles(latencies_s[~np.isnan(latencies_s)], (50, 90)),
        np.count_nonzero(~(latencies_s <= DEADLINE_S)),
        np.count_nonzero(np.isnan(latencies_s)),
        f"{false_counts.total()} of {len(noise)}",
        sum(item.is_false_alarm for item in noise),
        dict(false_counts.most_common(3)),
    )


@app.command("report")
def print_report(paths: list[Path]):
    """The groups by size leave out quakes under M4 and everything that follows a quake."""
    groups = defaultdict(list)
    for item in (
        item for path in paths for item in msgspec.json.Decoder(Outcome).decode_lines(path.read_bytes())
    ):
        kind = "file" if item.format == "file" else "live"
        groups["family", kind, item.family].append(item)
        if item.family not in UNTIMED_FAMILIES:
            groups[
                "live nodes from", kind, LIVE_COUNT_EDGES[bisect(LIVE_COUNT_EDGES, item.live_count) - 1]
            ].append(item)
    print("group | quakes | p50/p90 s | late or never | never | false alerts | alarms | their main causes")
    for key, outcomes in sorted(groups.items()):
        print(" ".join(map(str, key)), *describe_outcomes(outcomes), sep=" | ")
