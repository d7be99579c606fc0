"""Runs the real picker on a node's generated waveform ahead of a virtual-time run."""

from typing import NamedTuple

from quakemesh.seismology.picking.picker import Picker
from quakemesh.seismology.types import AmplitudeUpdate, SampleBlock, Trigger
from quakemesh.simulation.plan import Plan
from quakemesh.simulation.random_streams import Stream, create_rng
from quakemesh.simulation.true_shaking import compute_true_shaking

PICKER_WARM_UP_S = 0.5
"""A node makes no pick for this long after its start, as docs/guarantees.md allows."""

_BLOCK_S = 0.04
# The picker's outputs do not depend on the block length, and long blocks cost half as much.
_BATCH_S = 25 * _BLOCK_S
_LEAD_S = 10.0
_SHAKING_S = 25.0
_STRONG_SHAKING_S = 10.0


class PickerOutput(NamedTuple):
    emitted_s: float
    value: Trigger | AmplitudeUpdate


def compute_picker_outputs(
    plan: Plan, node_index: int, shaking_s: float = _SHAKING_S, added_noise_m_s2: float = 0.0
) -> list[PickerOutput]:
    """To save time, a scenario with quakes is sampled only around them.

    `added_noise_m_s2` is the RMS of a cheaper chip. Unlike the city's sensor grades, it scales no burst.
    """
    arrivals_s = [quake.p_arrival_times[node_index] for quake in plan.world.true_quakes]
    start_s = max(0.0, min(arrivals_s, default=0.0) - _LEAD_S)
    end_s = min(plan.scenario.duration_s, max(arrivals_s, default=plan.scenario.duration_s) + shaking_s)
    # A long or distant rupture can shake a node strongly after that.
    for arrival_s, shaking in zip(arrivals_s, compute_true_shaking(plan.world), strict=True):
        delay_s = shaking.strong_delays_s.get(node_index, shaking.alarm_delays_s.get(node_index, 0.0))
        end_s = min(plan.scenario.duration_s, max(end_s, arrival_s + delay_s + _STRONG_SHAKING_S))
    picker, outputs, rng = Picker(), [], create_rng(plan.settings.seed, Stream.ADDED_NOISE, node_index)
    for batch in plan.world.generate_blocks(node_index, start_s, _BATCH_S, lambda: ([], [])):
        if batch.start_time >= end_s:
            break
        block = batch
        if added_noise_m_s2:
            axes = rng.normal([batch.east, batch.north, batch.vertical], added_noise_m_s2)
            block = SampleBlock(batch.start_time, batch.sample_rate_hz, *axes.tolist())
        for sample_count, value in picker.iterate_outputs(block):
            if (emitted_s := _compute_block_end_s(batch, sample_count)) <= end_s:
                outputs.append(PickerOutput(emitted_s, value))
    return outputs


def _compute_block_end_s(batch: SampleBlock, sample_count: int) -> float:
    """Return when a sensor with blocks of `_BLOCK_S` has delivered `sample_count` samples of `batch`."""
    rate_hz = batch.sample_rate_hz
    block_length = round(_BLOCK_S * rate_hz)
    start_sample = round(batch.start_time * rate_hz) + (sample_count - 1) // block_length * block_length
    return start_sample / rate_hz + block_length / rate_hz
