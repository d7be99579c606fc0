"""Picks and amplitude updates from the node's own picker, for synthetic or recorded waveforms."""

from msgspec.structs import replace

from quakemesh.replay.engine import ReceivedPick
from quakemesh.seismology.picker import Picker
from quakemesh.seismology.types import Observation, Trigger
from quakemesh.simulation.quake import compute_p_arrival_times
from quakemesh.simulation.waveforms import SAMPLE_RATE_HZ, WaveformGenerator

TRANSPORT_DELAY_S = 0.055
BLOCK_SAMPLE_COUNT = 5
WARM_UP_SAMPLE_COUNT = 450


def pick_blocks(node_index, blocks, clock_offset_s=0.0):
    """Yield what one node would send for `blocks`, received after the end of the block plus transport."""
    picker, picks = Picker(), {}
    for block in blocks:
        received_time = block.start_time + len(block.vertical) / block.sample_rate_hz + TRANSPORT_DELAY_S
        for output in picker.process_block(block):
            if isinstance(output, Trigger):
                arrival_time = output.arrival_time + clock_offset_s
                observation = Observation(node_index, arrival_time, output.peak_amplitude, output.quality)
                picks[output.arrival_time] = (len(picks), observation)
                yield ReceivedPick(received_time, *picks[output.arrival_time])
            else:
                sequence, observation = picks[output.arrival_time]
                fields = ("duration_s", "peak_amplitude", "recent_amplitude")
                update = replace(observation, **{field: getattr(output, field) for field in fields})
                yield ReceivedPick(received_time, sequence, update)


def pick_city(city, quake, bursts, seed, duration_s):
    """Return the picks of `duration_s` after each node starts to shake, in order of receipt."""
    start_times = {} if quake is None else dict(enumerate(compute_p_arrival_times(city, quake)))
    for burst in bursts:
        for node_index in burst.node_indexes:
            start_times[node_index] = min(burst.start_time, start_times.get(node_index, burst.start_time))
    picks = []
    for node_index, start_time in start_times.items():
        generator = WaveformGenerator(city, node_index, [quake] if quake else [], bursts, seed)
        first = int(start_time * SAMPLE_RATE_HZ) - node_index % BLOCK_SAMPLE_COUNT
        starts = range(first, first + round(duration_s * SAMPLE_RATE_HZ), BLOCK_SAMPLE_COUNT)
        blocks = [generator.generate_block(first - WARM_UP_SAMPLE_COUNT, WARM_UP_SAMPLE_COUNT)]
        blocks += (generator.generate_block(start, BLOCK_SAMPLE_COUNT) for start in starts)
        picks += pick_blocks(node_index, blocks, city.clock_offset_s.item(node_index))
    return sort_picks(picks)


def sort_picks(picks):
    return sorted(picks, key=lambda pick: pick.received_time)
