"""Measures the picker and the mesh with sensors that are as noisy as their data sheets allow.

Every quake runs in virtual time on 30 nodes, once for each mix of sensors. There are no bursts of noise:
the generator scales them to each sensor's noise, so they would be stronger in the noisier mixes.
"""

import random
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from unittest import mock

import numpy as np

from quakemesh.seismology.picking.picker import Picker
from quakemesh.seismology.types import SampleBlock, Trigger
from quakemesh.simulation import city, synthetic_world
from quakemesh.simulation.plan import Plan, RunSettings
from quakemesh.simulation.scenario import QuakeSpec, Scenario
from quakemesh.simulation.virtual.cluster import VirtualCluster
from quakemesh.simulation.virtual.host import START_TIME

FIRST_P_S = 12.0
MAGNITUDES = (3.5, 4.5, 5.5, 6.5)
# The generator's axes have equal noise, so the ADXL345's 0.029, 0.029 and 0.042 m/s² become their RMS.
MIXES = {
    "default": dict(city.SENSOR_GRADE_SHARES),
    "half ADXL345": {0.003: 0.5, 0.034: 0.5},
    "all ADXL345": {0.034: 1.0},
    "all unfiltered MPU-6050": {0.08: 1.0},
}


def count_noise_picks(hour_count=10):
    rng, picker, resolution = np.random.default_rng(1), Picker(), 0.0383
    samples = (rng.normal(0, [0.029, 0.029, 0.042], (6000, 3)).T for _ in range(60 * hour_count))
    blocks = (
        SampleBlock(60 * index, 100, *(resolution * np.round(item / resolution)).tolist())
        for index, item in enumerate(samples)
    )
    count = sum(isinstance(output, Trigger) for block in blocks for output in picker.process_block(block))
    print(f"{count} picks in {hour_count} h of an ADXL345's quantized noise")


def run_case(seed, magnitude, mix):
    """Return the time from the first P wave to the first alert, and the last version's magnitude."""
    layout = random.Random(seed).choice(["citywide", "district"])
    with (
        mock.patch.dict(city.SENSOR_GRADE_SHARES, MIXES[mix], clear=True),
        mock.patch.object(synthetic_world, "draw_bursts", return_value=[]),
    ):
        plan = Plan(
            RunSettings(Scenario(26, quakes=(QuakeSpec(FIRST_P_S, magnitude),)), 30, layout, seed, 0.2, 0)
        )
        (cluster := VirtualCluster(plan)).run_scenario()
    if not (receipts := cluster.history.receipts):
        return None
    return receipts[0].received_time - START_TIME - FIRST_P_S, receipts[-1].alert.magnitude


def main(first_seed: int, seed_count: int, workers: int = 2):
    count_noise_picks()
    futures = defaultdict(list)
    with ProcessPoolExecutor(workers) as pool:
        for magnitude in MAGNITUDES:
            for mix in MIXES:
                for seed in range(first_seed, first_seed + seed_count):
                    futures[magnitude, mix].append(pool.submit(run_case, seed, magnitude, mix))
        for (magnitude, mix), items in futures.items():
            alerts = [result for item in items if (result := item.result())]
            text = f"M{magnitude}, {mix}: {len(alerts)} of {len(items)} alerted"
            if alerts:
                latency_s, estimate = np.median(alerts, axis=0)
                text += f"; medians {latency_s:.2f} s and M{estimate:.1f}"
            print(text, flush=True)
