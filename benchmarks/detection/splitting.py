"""The yearly rate of false alerts from buses and construction, by multilevel splitting.

Plain sampling cannot show a rate under one a year among millions of bursts. The *margin* of a group of bursts
is the highest amount by which the log odds of any candidate exceed their threshold, so 0 is an alert. A
population of groups passes through rising levels of the margin. At each level, it is replaced by mutated
copies of those that reach it, and the product of the surviving shares estimates that level's probability.
The levels are fixed and each mutation preserves the generator's distribution, so the estimate is unbiased.
It is skewed, however: most populations die out, and a few carry the mean. Use many seeds.

Each seed is a new city with one population for each stratum of `coincidences`. With `--steps 0` nothing is
replaced, which is plain sampling.
"""

import numpy as np

from benchmarks.detection.burst_samples import Network
from benchmarks.detection.common import FIRST_SEED, build_city, map_seeds

LEVELS = (-20, -17, -15, -13, -11, -9.5, -8, -6.5, -5, -3.7, -2.4, -1.2, 0)
FIRST_SAMPLE_FACTOR = 4
YEARLY_RATE_MIN = 0.01
"""A population that represents less stops, and its last rate counts for all higher levels."""


def run_population(rng, stratum, size, step_count, levels):
    """Return the yearly rate at each of `levels`, the replay count, and the samples that reach the last."""
    samples = [stratum.draw_sample() for _ in range(FIRST_SAMPLE_FACTOR * size)]
    rate, rates, replay_count = stratum.yearly_count, [], len(samples)
    for level in levels:
        if rate < YEARLY_RATE_MIN:
            return rates + [rate] * (len(levels) - len(rates)), replay_count, []
        survivors = [sample for sample in samples if sample.margin >= level]
        rng.shuffle(survivors)
        rate *= len(survivors) / len(samples)
        rates.append(rate)
        if step_count and survivors and level < levels[-1]:
            # Leaving the survivors as they are, and mutating only further copies, would bias the estimate.
            samples = [survivors[index % len(survivors)] for index in range(size)]
            for _ in range(step_count):
                samples = [stratum.mutate_sample(sample, level) for sample in samples]
            replay_count += step_count * size
        else:
            samples = survivors
    return rates, replay_count, samples


def run_city(node_count, layout, size, step_count, levels, seed):
    """Return by stratum the yearly groups, the replays, the rate at each level and that of alarms."""
    rng, results = np.random.default_rng([seed, *b"splitting"]), {}
    for name, stratum in Network(build_city(node_count, layout, seed)).list_strata(rng).items():
        rates, replay_count, alerts = run_population(rng, stratum, size, step_count, levels)
        alarm_share = np.mean(list(map(stratum.is_alarm, alerts))) if alerts else 1.0
        results[name] = stratum.yearly_count, replay_count, *rates, rates[-1] * alarm_share
    return results


def format_mean(values):
    error = values.std(ddof=1) / len(values) ** 0.5
    return f"{values.mean():.3g} ± {error:.2g} ({np.count_nonzero(values)})"


def print_rates(results, levels):
    names = "groups", "replays in a city", *(f"margin {level}" for level in levels[:-1]), "alerts", "alarms"
    tables = {
        stratum: np.array([result.get(stratum, [0] * len(names)) for result in results])
        for stratum in sorted(set().union(*results))
    }
    tables["total"] = sum(tables.values())
    print("a year ± standard error (cities above 0)", *tables, sep=" | ")
    for column, name in enumerate(names):
        print(name, *(format_mean(table[:, column]) for table in tables.values()), sep=" | ")


def main(
    nodes: int = 38_000,
    layout: str = "citywide",
    population: int = 12,
    steps: int = 2,
    first_level: float = LEVELS[0],
    first_seed: int = FIRST_SEED,
    seeds: int = 10,
    workers: int = 2,
):
    """A `first_level` that few groups reach saves time. It is -20 for the city, and -11 for 1,000 nodes."""
    levels = [level for level in LEVELS if level >= first_level]
    results = map_seeds(run_city, (nodes, layout, population, steps, levels), first_seed, seeds, workers)
    print_rates(list(results.values()), levels)
