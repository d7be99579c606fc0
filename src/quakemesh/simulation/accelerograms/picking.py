"""Runs traces with sensor noise through the picker, once for all nodes whose signals are nearly equal.

The picker depends on the ratio of signal to noise, not on the scale. So its output for a rounded ratio and
distance is a template, which is scaled to each node's amplitude and shifted to its P and S times.
"""

import hashlib
import math
from bisect import bisect
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import cache, lru_cache
from typing import NamedTuple

import numpy as np
from msgspec.structs import asdict, replace

from quakemesh.replay.engine import ReceivedPick
from quakemesh.seismology.picking import picker
from quakemesh.seismology.types import (
    LEVEL_MAX,
    LEVEL_MIN,
    AmplitudeUpdate,
    FloatArray,
    IndexArray,
    Observation,
    SampleBlock,
    Trigger,
)
from quakemesh.simulation.accelerograms.traces import (
    PRE_EVENT_S,
    S_MINUS_P_S_PER_KM,
    SAMPLE_RATE_HZ,
    TraceAssignment,
    TraceSource,
    count_samples,
)
from quakemesh.simulation.waveforms import FULL_SCALE_M_S2

TRANSPORT_DELAY_S = 0.055
BLOCK_SAMPLE_COUNT = 5

_TEMPLATE_NOISE_M_S2 = 0.003
# A template is scaled to other sensors, whose ranges it must cover.
_TEMPLATE_LEVEL_RANGE = (LEVEL_MIN / 4, LEVEL_MAX * 4)
_GAIN_STEP_RATIO = 2.0
_DELAY_STEP_S = 0.5
_NOISE_DRAW_COUNT = 2
# A pick can precede the listed time of its phase by this much.
_PHASE_LEAD_S = 0.1
# An earlier trigger is a transient at the recording station, which the nodes would not share.
_RECORD_NOISE_LEAD_S = 1.0

_Events = tuple[TraceSource, ...]
_TemplateKeys = tuple[tuple[int, ...], ...]
LoadTemplate = Callable[[_Events, _TemplateKeys, int], list[ReceivedPick]]
"""`pick_template` behind a cache."""


class Shaking(NamedTuple):
    """One quake at every node."""

    event: TraceSource
    traces: TraceAssignment
    p_times: FloatArray
    s_times: FloatArray

    def compute_peak_accelerations(self) -> FloatArray:
        """Return the larger horizontal peak at each node."""
        keys, indexes = np.unique(self.traces.keys, axis=0, return_inverse=True)
        peaks: FloatArray = np.array([_measure_peak(self.event, *key) for key in keys.tolist()])
        return self.traces.gains * peaks[indexes]


def convert_outputs(
    node_index: int, outputs: Iterable[tuple[float, Trigger | AmplitudeUpdate]], clock_offset_s: float = 0.0
) -> Iterator[ReceivedPick]:
    """Yield a received pick for each pair of emission time and picker output."""
    triggers: dict[float, tuple[int, Observation]] = {}
    for emitted_time, output in outputs:
        fields = asdict(replace(output, arrival_time=output.arrival_time + clock_offset_s))
        if isinstance(output, Trigger):
            triggers[output.arrival_time] = (len(triggers), Observation(node_index, **fields))
        sequence, trigger = triggers[output.arrival_time]
        yield ReceivedPick(emitted_time + TRANSPORT_DELAY_S, sequence, replace(trigger, **fields))


def sort_picks(picks: Iterable[ReceivedPick]) -> list[ReceivedPick]:
    return sorted(picks, key=lambda pick: pick.received_time)


def pick_shaking(
    rng: np.random.Generator,
    shakings: Sequence[Shaking],
    sensor_noise: FloatArray,
    clock_offsets_s: FloatArray,
    end_time: float,
    load_template: LoadTemplate,
) -> Iterator[ReceivedPick]:
    """Yield the picks and updates of all nodes for the sum of `shakings`, as received until `end_time`."""
    start_times = np.min([shaking.p_times for shaking in shakings], axis=0)
    gains = np.array([shaking.traces.gains for shaking in shakings])
    scales = gains[0] / _GAIN_STEP_RATIO ** _count_gain_steps(gains[0] * _TEMPLATE_NOISE_M_S2 / sensor_noise)
    keys, phases = [], []
    for shaking, gain_steps in zip(shakings, _count_gain_steps(gains / scales), strict=True):
        delay_steps = np.round((shaking.p_times - start_times) / _DELAY_STEP_S).astype(int)
        keys.append(map(tuple, np.column_stack([gain_steps, delay_steps, shaking.traces.keys]).tolist()))
        delays_s = _DELAY_STEP_S * delay_steps
        s_shifts_s = shaking.s_times - delays_s - S_MINUS_P_S_PER_KM * shaking.traces.distances_km
        phases += [(delays_s, shaking.p_times - delays_s), (delays_s + shaking.traces.s_start_s, s_shifts_s)]
    events = tuple(shaking.event for shaking in shakings)
    node_keys, node_phases = list(zip(*keys, strict=True)), np.transpose(phases, (2, 0, 1))
    draws = rng.integers(_NOISE_DRAW_COUNT, size=len(scales))
    for node in np.flatnonzero(start_times < end_time).tolist():
        template = load_template(events, node_keys[node], draws.item(node))
        picks = _apply_template(
            template, node, sorted(node_phases[node].tolist()), scales.item(node), clock_offsets_s.item(node)
        )
        yield from (pick for pick in picks if pick.received_time < end_time)


def _apply_template(
    template: Sequence[ReceivedPick],
    node_index: int,
    phases: Sequence[Sequence[float]],
    scale: float,
    clock_offset_s: float,
) -> Iterator[ReceivedPick]:
    """`phases` has the start of each phase in `template`, and the shift from there to the true clock."""
    starts_s, shifts_s = zip(*phases, strict=True)
    for received_time, sequence, item in template:
        shift_s = shifts_s[bisect(starts_s, item.arrival_time + _PHASE_LEAD_S, lo=1) - 1]
        observation = replace(
            item,
            node_index=node_index,
            arrival_time=round(item.arrival_time + shift_s + clock_offset_s, 3),
            peak_amplitude=min(scale * item.peak_amplitude, FULL_SCALE_M_S2),
            recent_amplitude=min(scale * item.recent_amplitude, FULL_SCALE_M_S2),
            level=min(scale * item.level, LEVEL_MAX) * (scale * item.level >= LEVEL_MIN),
        )
        yield ReceivedPick(received_time + shift_s, sequence, observation)


def compute_template_digest(events: _Events, keys: _TemplateKeys, draw: int) -> str:
    return hashlib.sha256(repr(([event.name for event in events], keys, draw)).encode()).hexdigest()


def pick_template(events: _Events, keys: _TemplateKeys, draw: int) -> list[ReceivedPick]:
    """Return the picks of a sensor with a random orientation. Time 0 is the first P wave."""
    rng = np.random.default_rng(int(compute_template_digest(events, keys, draw), 16))
    traces = [
        _GAIN_STEP_RATIO**gain_step
        * np.pad(_build_trace(event, *key), [(0, 0), (count_samples(_DELAY_STEP_S * delay_step), 0)])
        for event, (gain_step, delay_step, *key) in zip(events, keys, strict=True)
    ]
    sample_count = min(trace.shape[1] for trace in traces)
    east, north, vertical = np.sum([trace[:, :sample_count] for trace in traces], axis=0)
    horizontal = (east + 1j * north) * np.exp(2j * np.pi * rng.random())
    samples = rng.normal([horizontal.real, horizontal.imag, vertical], _TEMPLATE_NOISE_M_S2)
    block = SampleBlock(-PRE_EVENT_S, SAMPLE_RATE_HZ, *samples.tolist())
    block_length = BLOCK_SAMPLE_COUNT
    block_phase = int(rng.integers(block_length))
    outputs = (
        ((count + (block_phase - count) % block_length) / SAMPLE_RATE_HZ - PRE_EVENT_S, output)
        for count, output in picker.Picker(_TEMPLATE_LEVEL_RANGE).iterate_outputs(block)
        if output.arrival_time > -_RECORD_NOISE_LEAD_S
    )
    return list(convert_outputs(0, outputs))


@lru_cache(maxsize=500)
def _build_trace(event: TraceSource, *key: int) -> FloatArray:
    return event.build_trace(*key)


@cache
def _measure_peak(event: TraceSource, *key: int) -> float:
    return float(np.abs(_build_trace(event, *key)[:2]).max())


def _count_gain_steps(gains: FloatArray) -> IndexArray:
    return np.round(np.log(gains) / math.log(_GAIN_STEP_RATIO)).astype(int)
