"""Picks in columns, and the path from a physical onset to a received pick."""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

import numpy as np

from quakemesh.replay.engine import ReceivedPick
from quakemesh.seismology.types import BoolArray, FloatArray, IndexArray, Observation
from quakemesh.simulation.city import City

# Confirmation and block length on the node, then two network hops and the aggregator's coalescing.
_EMISSION_DELAY_RANGE_S = (0.04, 0.11)
_TRANSPORT_DELAY_RANGE_S = (0.03, 0.08)
_RETRANSMISSION_SHARE = 0.01
_RETRANSMISSION_DELAY_S = 0.3
_TRIGGER_PEAK_PER_SENSOR_NOISE = 8.0


class PickBatch(NamedTuple):
    """`arrival_times` are on each node's clock, and `received_times` on the true clock."""

    node_indexes: IndexArray
    arrival_times: FloatArray
    received_times: FloatArray
    peak_amplitudes: FloatArray
    qualities: FloatArray

    def select_rows(self, rows: BoolArray | IndexArray) -> "PickBatch":
        return PickBatch._make(column[rows] for column in self)


def emit_picks(rng: np.random.Generator, city: City, nodes: IndexArray, onset_times: FloatArray) -> PickBatch:
    """Return the picks of `nodes` for onsets on the true clock.

    Amplitude and quality depend on the sensor alone, so they do not reveal the cause of a pick.
    """
    count = len(nodes)
    delays_s = rng.uniform(*_EMISSION_DELAY_RANGE_S, count) + rng.uniform(*_TRANSPORT_DELAY_RANGE_S, count)
    delays_s += (rng.random(count) < _RETRANSMISSION_SHARE) * rng.exponential(_RETRANSMISSION_DELAY_S, count)
    peaks = _TRIGGER_PEAK_PER_SENSOR_NOISE * city.sensor_noise[nodes] * rng.lognormal(0.0, 0.5, count)
    arrival_times = (onset_times + city.clock_offset_s[nodes]).round(3)
    return PickBatch(
        nodes, arrival_times, (onset_times + delays_s).round(3), peaks, rng.uniform(0.3, 1.0, count)
    )


def merge_batches(batches: Iterable[PickBatch]) -> PickBatch:
    """Return all picks in order of receipt."""
    merged = PickBatch._make(map(np.concatenate, zip(*batches, strict=True)))
    return merged.select_rows(merged.received_times.argsort(kind="stable"))


def iterate_picks(batch: PickBatch) -> Iterator[ReceivedPick]:
    """Yield the picks of `batch`, with the row number as the sequence number."""
    rows = zip(*(column.tolist() for column in batch), strict=True)
    for sequence, (node, arrival_time, received_time, peak, quality) in enumerate(rows):
        yield ReceivedPick(received_time, sequence, Observation(node, arrival_time, peak, quality))
