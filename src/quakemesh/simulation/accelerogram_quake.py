"""A quake whose samples at each node come from the accelerograms of a real event or of a finite rupture."""

import math
from dataclasses import dataclass

import msgspec
import numpy as np

from quakemesh.errors import InputError
from quakemesh.seismology.types import FloatArray
from quakemesh.simulation.accelerograms.cases import propagate_quake
from quakemesh.simulation.accelerograms.crust import draw_layered_crust
from quakemesh.simulation.accelerograms.records import read_events
from quakemesh.simulation.accelerograms.ruptures import draw_impulsive_rupture, draw_rupture
from quakemesh.simulation.accelerograms.traces import (
    PRE_EVENT_S,
    S_MINUS_P_S_PER_KM,
    SAMPLE_RATE_HZ,
    TraceSource,
    count_samples,
)
from quakemesh.simulation.city import City
from quakemesh.simulation.quake import Quake
from quakemesh.simulation.random_streams import Stream, create_rng
from quakemesh.simulation.scenario import QuakeSpec

# An abrupt end would trigger every node.
_TAPER_S = 5.0


@dataclass(frozen=True)
class Accelerogram:
    """`samples` has the rows east, north and vertical. Its first and last columns are zero."""

    start_time: float
    gain: float
    samples: FloatArray

    @property
    def end_time(self) -> float:
        return self.start_time + len(self.samples[0]) / SAMPLE_RATE_HZ

    def compute_acceleration(self, times: FloatArray) -> FloatArray:
        indexes = np.round(times * SAMPLE_RATE_HZ).astype(int) - math.floor(self.start_time * SAMPLE_RATE_HZ)
        samples: FloatArray = self.samples.take(indexes, axis=1, mode="clip")
        return self.gain * samples


class AccelerogramQuake:
    """`quake` in a random layered crust, shifted so that its first P arrival is at `spec.first_p_s`."""

    def __init__(self, city: City, spec: QuakeSpec, quake: Quake, seed: int) -> None:
        rng = create_rng(seed, Stream.QUAKE_SOURCE, round(spec.first_p_s * 1000))
        source, quake = _select_source(rng, spec, quake)
        shaking = propagate_quake(rng, city, draw_layered_crust(rng), source, quake)
        shift_s = spec.first_p_s - float(shaking.p_times.min())
        self.quake = msgspec.structs.replace(quake, origin_time=quake.origin_time + shift_s)
        self.p_arrival_times = shaking.p_times + shift_s
        self.s_arrival_times = self.p_arrival_times + S_MINUS_P_S_PER_KM * shaking.traces.distances_km
        self._gains, self._keys = shaking.traces.gains, list(map(tuple, shaking.traces.keys.tolist()))
        self._traces = {key: _trim_trace(source.build_trace(*key)) for key in set(self._keys)}
        peaks = {key: np.abs(trace[:2]).max() for key, trace in self._traces.items()}
        self.peak_accelerations = self._gains * [peaks[key] for key in self._keys]

    def get_accelerogram(self, node_index: int) -> Accelerogram:
        trace = self._traces[self._keys[node_index]]
        return Accelerogram(self.p_arrival_times.item(node_index), self._gains.item(node_index), trace)


def _select_source(rng: np.random.Generator, spec: QuakeSpec, quake: Quake) -> tuple[TraceSource, Quake]:
    """A recorded event replaces the depth and magnitude of `quake`."""
    if (directory := spec.event_directory) is None:
        draw = draw_impulsive_rupture if spec.impulsive_onset else draw_rupture
        return draw(int(rng.integers(2**31)), quake.magnitude), quake
    for event in read_events(directory.parent):
        if event.name == directory.name:
            return event, msgspec.structs.replace(
                quake, depth_km=event.quake.depth_km, magnitude=event.quake.magnitude
            )
    raise InputError(f"{directory.parent / 'events.csv'}: no row has the event_id {directory.name!r}")


def _trim_trace(trace: FloatArray) -> FloatArray:
    """Return a zero, and then `trace` from its P onset, tapered to zero at its end."""
    samples = np.pad(trace[:, count_samples(PRE_EVENT_S) :], [(0, 0), (1, 0)])
    remaining_s = np.arange(samples.shape[1])[::-1] / SAMPLE_RATE_HZ
    return samples * np.minimum(remaining_s / _TAPER_S, 1.0)
