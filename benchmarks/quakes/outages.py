"""A quake of M4 to M5.5 during which all samples stop, local noise, and a second quake 12 to 40 s later.

Trucks pass a third of the homes, one at a time, between the end of the gap and the second quake.

| Family | The samples of every sensor stop, 0.3 to 4 s after the first P wave |
|---|---|
| `gap` | For 0.5 s |
| `outage` | For 2 to 8 s |
| `no-outage` | Never. Each seed has the same quakes and trucks as in the others. |
"""

import numpy as np

from benchmarks.quakes.swarms import build_waveform_case
from quakemesh.seismology.types import SampleBlock
from quakemesh.simulation.accelerograms.cases import build_quake
from quakemesh.simulation.quake import compute_p_arrival_times
from quakemesh.simulation.wave_packet import WavePacket

OUTAGE_FAMILIES = ("gap", "outage", "no-outage")


def generate_outage_case(family, seed, city):
    rng = np.random.default_rng([seed, *b"outage"])
    quakes = [
        build_quake(city, city.side_km * rng.uniform(-0.5, 0.5, 2), rng.uniform(4.0, 16.0), *arguments)
        for arguments in ((rng.uniform(4.0, 5.5), 0.0), (rng.uniform(4.3, 5.5), rng.uniform(12.0, 40.0)))
    ]
    first_time, second_time = (compute_p_arrival_times(city, quake).min() for quake in quakes)
    gap_time = first_time + rng.uniform(0.3, 4.0)
    gap_s = {"gap": 0.5, "outage": rng.uniform(2.0, 8.0), "no-outage": 0.0}[family]

    def distort_block(_, block):
        samples = np.array([block.east, block.north, block.vertical])
        times = block.start_time + np.arange(samples.shape[1]) / block.sample_rate_hz
        if rng.random() < 1 / 3:
            start_time, peak = rng.uniform(first_time + 8.0, second_time), rng.uniform(0.03, 0.15)
            truck = WavePacket(start_time, peak, peak, 12.0, 0.4, 0.6, 3.0, 0.6, int(rng.integers(2**62)))
            samples += truck.compute_acceleration(times)
        samples[:, (times > gap_time) & (times < gap_time + gap_s)] = np.nan
        return SampleBlock(block.start_time, block.sample_rate_hz, *samples.tolist())

    return build_waveform_case(family, seed, city, quakes, distort_block)
