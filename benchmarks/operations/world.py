"""The positions of a pilot's sensors, the quakes under them, and the samples that they record."""

import asyncio
import itertools
import random
import time

import msgspec
import numpy as np

from quakemesh.simulation.checker.history import TrueQuake
from quakemesh.simulation.city import generate_city
from quakemesh.simulation.noise import draw_bursts
from quakemesh.simulation.quake import Quake, compute_p_arrival_times
from quakemesh.simulation.waveforms import SAMPLE_RATE_HZ, WaveformGenerator
from support.pilot.machine import format_samples

_CITY_NODE_COUNT = 1000
_PILOT_RADIUS_KM = 7.4
_REMOTE_DISTANCE_KM = 22.0
_DURATION_S_MAX = 3600.0
_BLOCK_SAMPLE_COUNT = 10
# The coda of an earlier quake is below every sensor's noise.
_SHAKING_QUAKE_COUNT = 12
# A narrow range, because a quake that is far weaker than the coda of the previous one need not be detected.
MAGNITUDE_RANGE = (4.1, 4.4)
DEPTH_RANGE_KM = (5.0, 10.0)
PILOT_AREA_KM2 = np.pi * _PILOT_RADIUS_KM**2


class World:
    """A position is the index of a station of `city`. The generator's time 0 is `start_time`."""

    def __init__(self, seed):
        self.city = generate_city(_CITY_NODE_COUNT, "citywide", seed)
        self.start_time = round(time.time())
        self.true_quakes = []
        self.epicenter_position = None
        """If set, quakes occur under this position."""
        self._seed, self._random = seed, random.Random(f"world {seed}")
        self._quakes, self._bursts = [], draw_bursts(self.city, _DURATION_S_MAX, seed)
        radii_km = np.hypot(self.city.east_km, self.city.north_km)
        self._pilot_positions = np.flatnonzero(radii_km < _PILOT_RADIUS_KM).tolist()
        self.free_positions = self._random.sample(self._pilot_positions, len(self._pilot_positions))
        self.remote_position = int(np.abs(radii_km - _REMOTE_DISTANCE_KM).argmin())

    def start_quake(self):
        position = self._random.choice(self._pilot_positions)
        station = self.city.stations[position if self.epicenter_position is None else self.epicenter_position]
        source = (
            station.latitude,
            station.longitude,
            self._random.uniform(*DEPTH_RANGE_KM),
            self._random.uniform(*MAGNITUDE_RANGE),
        )
        quake = Quake(time.time() - self.start_time, *source)
        self._quakes.append(quake)
        p_arrival_times = self.start_time + compute_p_arrival_times(self.city, quake)
        self.true_quakes.append(
            TrueQuake(self.start_time + quake.origin_time, *source, p_arrival_times.tolist())
        )

    def get_station(self, position, node_id):
        return msgspec.structs.replace(self.city.stations[position], node_id=node_id)

    async def write_samples(self, position, stream):
        """Write the lines of a `stdin` sensor to `stream` in real time, until it closes."""
        clock_time = self.start_time + self.city.clock_offset_s[position]
        quake_count = None
        first_sample = round((time.time() - self.start_time) * SAMPLE_RATE_HZ)
        for sample in itertools.count(first_sample, _BLOCK_SAMPLE_COUNT):
            await asyncio.sleep(
                self.start_time + (sample + _BLOCK_SAMPLE_COUNT) / SAMPLE_RATE_HZ - time.time()
            )
            if stream.is_closing():
                return
            if quake_count != len(self._quakes):
                quake_count, quakes = len(self._quakes), self._quakes[-_SHAKING_QUAKE_COUNT:]
                generator = WaveformGenerator(self.city, position, quakes, self._bursts, self._seed)
            block = generator.generate_block(sample, _BLOCK_SAMPLE_COUNT)
            times = itertools.count(clock_time + sample / SAMPLE_RATE_HZ, 1 / SAMPLE_RATE_HZ)
            stream.write(format_samples(times, block.east, block.north, block.vertical))
