"""One quake from the simulator's waveforms, at sensors of which many have the same fault.

| Family | Fault |
|---|---|
| `sideways` | 30 to 60% of the sensors report a horizontal axis as the vertical one |
| `tilted` | Every sensor is tilted by up to 45° |
| `frozen` | During the shaking, every sensor starts to repeat its last sample |
| `detached` | During the shaking, every sensor starts to report only its own noise |
"""

import numpy as np

from benchmarks.quakes.swarms import build_waveform_case
from quakemesh.seismology.ground_motion import GRAVITY_M_S2
from quakemesh.seismology.types import SampleBlock
from quakemesh.simulation.accelerograms.cases import build_quake, draw_direction
from quakemesh.simulation.quake import compute_p_arrival_times

SENSOR_FAMILIES = ("sideways", "tilted", "frozen", "detached")


def generate_sensor_case(family, seed, city):
    rng = np.random.default_rng([seed, *family.encode()])
    distance_km = rng.uniform(0.0, 40.0 if family in ("sideways", "tilted") else 15.0)
    quake = build_quake(
        city, distance_km * draw_direction(rng), rng.uniform(4.0, 16.0), rng.uniform(4.0, 6.5), 0.0
    )
    sideways_share = rng.uniform(0.3, 0.6)
    failure_time = compute_p_arrival_times(city, quake).min() + rng.uniform(3.5, 12.0)

    def distort_block(node_index, block):
        samples = np.array([block.east, block.north, block.vertical])
        if family in ("sideways", "tilted"):
            samples[2] -= GRAVITY_M_S2  # The picker would level a sensor that shows it.
        start = max(round((failure_time - block.start_time) * block.sample_rate_hz), 1)
        if family == "sideways" and rng.random() < sideways_share:
            samples = samples[::-1]
        elif family == "tilted":
            rotated = (samples[0] + 1j * samples[2]) * np.exp(1j * np.radians(rng.uniform(15.0, 45.0)))
            samples[::2] = rotated.real, rotated.imag
        elif family == "frozen":
            samples[:, start:] = samples[:, start - 1, None]
        elif family == "detached":
            level = samples[:, :100].mean(axis=1, keepdims=True)
            samples[:, start:] = rng.normal(level, city.sensor_noise[node_index], samples[:, start:].shape)
        return SampleBlock(block.start_time, block.sample_rate_hz, *samples.tolist())

    return build_waveform_case(family, seed, city, [quake], distort_block)
