"""False alerts and alarms from thunder, power faults and the other daily sources, through the whole replay.

Each seed is a new city with one case of each family of `decision.noise`, about half of which are its harder
variants. The picks come from the picker, on the test split of the real records or on wave packets. The
shaking monitor runs too, so an alert that only the shaking proves counts. The *margin* of a case is the
highest amount by which the log odds of a candidate exceed their threshold, so with a quorum 0 is an alert.
"""

import math
from typing import NamedTuple
from unittest.mock import patch

import numpy as np
from scipy.stats import beta

from benchmarks.decision.noise import Source, generate_noise
from benchmarks.decision.waveforms import pick_source
from benchmarks.detection.common import FIRST_SEED, build_city, compute_alarmed_share, map_seeds
from benchmarks.detection.waveform_picks import sort_picks
from quakemesh.replay.engine import replay_picks
from quakemesh.seismology.classification import decision_rule
from quakemesh.seismology.types import StationTable
from quakemesh.simulation.pick_generator.cases import EVENT_TIME
from quakemesh.simulation.pick_generator.noise import generate_background

YEARLY_COUNTS = {
    "thunder": 300,
    "sonic-boom": 12,
    "train": 7300,
    "power-dip": 50,
    "power-return": 12,
    "sirens": 12,
}
"""Assumptions: 10 days of thunder with 30 claps that trigger sensors, 20 freight trains a day, and so on."""

MARGINS = (-20, -15, -10, -5, -2.5)
CONFIDENCE = 0.95

_BACKGROUND_LEAD_S = 6.0


class Outcome(NamedTuple):
    """`alarmed_share` is None without an alert."""

    margin: float
    alarmed_share: float | None


def generate_picks(family, city, seed):
    rng = np.random.default_rng([seed, *family.encode()])
    sources = generate_noise(family, rng, city, EVENT_TIME)
    end_time = max(source.picks.arrival_times.max(initial=EVENT_TIME) for source in sources)
    background = generate_background(rng, city, EVENT_TIME - _BACKGROUND_LEAD_S, end_time)
    sources.append(Source(background, (8, 28)))
    return sort_picks(pick for source in sources for pick in pick_source(rng, city, source, "test"))


def run_case(family, node_count, layout, duration_s, log_odds_gain, seed):
    city, margin = build_city(node_count, layout, seed), -math.inf
    stations, compute_log_odds = StationTable.from_stations(city.stations), decision_rule.compute_log_odds

    def record_margin(context):
        nonlocal margin
        log_odds, noise_class = compute_log_odds(context)
        site_count, age_s = context.sites.live_site_count, context.threshold_age_s
        threshold = decision_rule.compute_threshold(site_count, age_s, context.picks.has_amplitude_updates)
        margin = max(margin, log_odds - threshold)
        return log_odds + log_odds_gain, noise_class

    picks = [
        item for item in generate_picks(family, city, seed) if item.received_time < EVENT_TIME + duration_s
    ]
    with patch.object(decision_rule, "compute_log_odds", record_margin):
        alerts = list(replay_picks(stations, picks))
    return Outcome(margin, compute_alarmed_share(stations, alerts) if alerts else None)


def format_rate(count, case_count, yearly_count):
    """Return `count`, its yearly rate, and the Clopper-Pearson upper bound of that rate."""
    bound = beta.ppf(CONFIDENCE, count + 1, case_count - count) if count < case_count else 1.0
    return f"{count}: {yearly_count * count / case_count:.2g}, under {yearly_count * bound:.2g}"


def print_outcomes(family, outcomes):
    """`outcomes` is a dictionary by seed."""
    shares = {seed: item.alarmed_share for seed, item in outcomes.items() if item.alarmed_share is not None}
    margins = np.array([item.margin for item in outcomes.values()])
    counts = len(shares), np.count_nonzero(list(shares.values()))
    print(
        family,
        YEARLY_COUNTS[family],
        len(outcomes),
        *((margins >= margin).sum() for margin in MARGINS),
        f"{margins.max():.1f}",
        *(format_rate(count, len(outcomes), YEARLY_COUNTS[family]) for count in counts),
        {seed: round(share, 3) for seed, share in shares.items()},
        sep=" | ",
        flush=True,
    )


def main(
    families: list[str],
    nodes: int = 38_000,
    layout: str = "citywide",
    duration_s: float = math.inf,
    log_odds_gain: float = 0.0,
    first_seed: int = FIRST_SEED,
    seeds: int = 100,
    workers: int = 2,
):
    """`families` are keys of `YEARLY_COUNTS`. `duration_s` ends each case early, to save CPU time.

    A positive `log_odds_gain` makes the hardest cases alert, and so shows whether such alerts would sound.
    """
    margins = (f"margin {margin}" for margin in MARGINS)
    rates = "alerts: a year", "alarms: a year", "alarmed share by seed"
    print("noise", "cases a year", "replayed", *margins, "highest", *rates, sep=" | ")
    for family in families:
        arguments = family, nodes, layout, duration_s, log_odds_gain
        print_outcomes(family, map_seeds(run_case, arguments, first_seed, seeds, workers))
