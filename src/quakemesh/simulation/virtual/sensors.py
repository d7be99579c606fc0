"""Runs the real picker on a node's generated waveform ahead of a virtual-time run."""

from typing import NamedTuple

from quakemesh.seismology.picker import Picker
from quakemesh.seismology.types import AmplitudeUpdate, Trigger
from quakemesh.simulation.plan import Plan

PICKER_WARM_UP_S = 5.0

_BLOCK_S = 0.04
_LEAD_S = PICKER_WARM_UP_S + 5.0
_SHAKING_S = 25.0


class PickerOutput(NamedTuple):
    emitted_s: float
    value: Trigger | AmplitudeUpdate


def compute_picker_outputs(plan: Plan, node_index: int) -> list[PickerOutput]:
    """To save time, a scenario with quakes is sampled only around them."""
    arrivals_s = [quake.p_arrival_times[node_index] for quake in plan.world.true_quakes]
    start_s = max(0.0, min(arrivals_s, default=0.0) - _LEAD_S)
    end_s = min(plan.scenario.duration_s, max(arrivals_s, default=plan.scenario.duration_s) + _SHAKING_S)
    picker, outputs = Picker(), []
    for block in plan.world.generate_blocks(node_index, start_s, _BLOCK_S, lambda: ([], [])):
        emitted_s = block.start_time + len(block.vertical) / block.sample_rate_hz
        if emitted_s > end_s:
            break
        outputs += [PickerOutput(emitted_s, value) for value in picker.process_block(block)]
    return outputs
