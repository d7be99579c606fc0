"""Replaces generated picks by the picker's output for real noise records or synthetic wave packets."""

import math
from functools import cache

import numpy as np
import obspy
from msgspec.structs import replace

from benchmarks.detection.waveform_picks import BLOCK_SAMPLE_COUNT, convert_outputs
from quakemesh.replay.engine import ReceivedPick
from quakemesh.seismology.picking.picker import Picker
from quakemesh.seismology.types import LEVEL_MAX, SampleBlock, Trigger
from quakemesh.simulation.wave_packet import WavePacket, draw_carrier_seed
from quakemesh.simulation.waveforms import SAMPLE_RATE_HZ
from support.real_data import get_data_directory

_LEAD_SAMPLE_COUNT = 400
_TIMES_S = np.arange(-_LEAD_SAMPLE_COUNT, 400) / SAMPLE_RATE_HZ
_TEMPLATE_NOISE_M_S2 = 0.003
_TRACES_PER_SOURCE = 8
_REAL_RECORD_SHARE = 0.5


def pick_source(rng, city, source, split):
    """Yield the picks of `source`. Nodes with one trace and a similar signal-to-noise ratio share one run."""
    batch = source.picks
    if not len(batch.node_indexes):
        return
    if source.record_kind and rng.random() < _REAL_RECORD_SHARE:
        traces = rng.choice(load_noise_records(split)[source.record_kind], _TRACES_PER_SOURCE)
    else:
        frequency_hz = math.exp(rng.uniform(*np.log(source.frequency_range_hz)))
        traces = [
            _synthesize_trace(rng, row, frequency_hz)
            for row in rng.choice(batch.envelopes, _TRACES_PER_SOURCE)
        ]

    @cache
    def pick_template(trace_index, ratio):
        return _pick_samples(rng.normal(ratio * traces[trace_index]) * _TEMPLATE_NOISE_M_S2)

    for node, time, peak in zip(
        batch.node_indexes.tolist(), batch.arrival_times.tolist(), batch.envelopes[:, 1].tolist(), strict=True
    ):
        ratio = 2.0 ** round(math.log2(peak / city.sensor_noise[node]))
        template = pick_template(rng.integers(_TRACES_PER_SOURCE), ratio)
        scale = peak / ratio / _TEMPLATE_NOISE_M_S2
        delay_s = rng.uniform(0, BLOCK_SAMPLE_COUNT / SAMPLE_RATE_HZ) - city.clock_offset_s.item(node)
        for received_time, sequence, item in template:
            shift_s = time - template[0].observation.arrival_time
            observation = replace(
                item,
                node_index=node,
                arrival_time=item.arrival_time + shift_s,
                peak_amplitude=scale * item.peak_amplitude,
                recent_amplitude=scale * item.recent_amplitude,
                level=min(scale * item.level, LEVEL_MAX),
            )
            yield ReceivedPick(received_time + shift_s + delay_s, sequence, observation)


@cache
def load_noise_records(split):
    """Return accelerograms by kind, with a peak of 1 and their onset at time 0. Half are for tests."""
    directory = get_data_directory("noise-and-weak-quakes")
    records = {
        kind: [
            trace
            for path in sorted((directory / "pnw-exotic").glob(f"{name}_*"))
            for trace in _cut_transients(obspy.read(path).differentiate(), 1)
        ]
        for kind, name in (("thunder", "thunder"), ("sonic_boom", "sonic_boom"), ("local", "explosion"))
    }
    geophones = obspy.read(directory / "luhu-geophones" / "waveforms.mseed").differentiate()
    for station in ("LH01", "LH02", "LH03"):
        records["local"] += _cut_transients(geophones.select(station=station), 12)
    for path in sorted((get_data_directory("accelerograms") / "noise").glob("*.mseed")):
        records["local"] += _cut_transients(obspy.read(path), 3)
    first_index = {"train": 0, "test": 1}[split]
    return {kind: np.array(traces[first_index::2]) for kind, traces in records.items()}


def _cut_transients(stream, count):
    """Return the `count` strongest transients that trigger the picker."""
    samples = np.array([trace.data for trace in stream.sort().detrend().filter("highpass", freq=0.5)])
    samples /= np.abs(samples).max()
    outputs = Picker().process_block(SampleBlock(0.0, SAMPLE_RATE_HZ, *samples.tolist()))
    starts = (
        round((item.arrival_time + _TIMES_S[0]) * SAMPLE_RATE_HZ)
        for item in outputs
        if isinstance(item, Trigger)
    )
    traces = [
        samples[:, start : start + len(_TIMES_S)]
        for start in starts
        if 0 <= start <= samples.shape[1] - len(_TIMES_S)
    ]
    traces.sort(key=lambda trace: -np.abs(trace).max())
    return [trace / np.abs(trace).max() for trace in traces[:count]]


def draw_packet(rng, envelope, frequency_hz, start_time=0.0, peak=1.0):
    frequency_hz *= rng.lognormal(0, 0.25)
    return WavePacket(
        start_time, peak * rng.uniform(0.4, 1), peak, frequency_hz, 0.4, *envelope[2:], draw_carrier_seed(rng)
    )


def _synthesize_trace(rng, envelope, frequency_hz):
    return draw_packet(rng, envelope, frequency_hz).compute_acceleration(_TIMES_S)


def _pick_samples(samples):
    start_time = _TIMES_S.item(0)
    outputs = Picker().iterate_outputs(SampleBlock(start_time, SAMPLE_RATE_HZ, *samples.tolist()))
    return list(convert_outputs(0, ((start_time + count / SAMPLE_RATE_HZ, item) for count, item in outputs)))
