import itertools

from msgspec.structs import replace

from quakemesh.seismology.picking.picker import Picker
from quakemesh.simulation.cluster.sensor import end_with_quiet, split_at_outputs
from quakemesh.simulation.scenario import QuakeSpec, load_scenario
from quakemesh.simulation.synthetic_world import SyntheticWorld


def list_timed_outputs(blocks):
    """Return each output of the picker with the number of samples that had been delivered by then."""
    picker, sample_count, outputs = Picker(), 0, []
    for block in blocks:
        sample_count += len(block.vertical)
        outputs += [
            (sample_count, type(output), round(output.arrival_time, 3), output.peak_amplitude)
            for output in picker.process_block(block)
        ]
    return outputs, sample_count


def test_batching_changes_neither_the_picks_nor_their_emission_times():
    world = SyntheticWorld(load_scenario("quake"), 20, "district", seed=1, site_delay_s=0.0)
    output_count = 0
    for node_index in range(20):
        blocks = list(itertools.islice(world.generate_blocks(node_index, 0.0, 0.02, lambda: ([], [])), 1500))
        long_blocks = itertools.islice(world.generate_blocks(node_index, 0.0, 2.5, lambda: ([], [])), 12)
        batches = list(split_at_outputs(long_blocks, 0.02))
        assert list_timed_outputs(batches) == list_timed_outputs(blocks)
        assert len(batches) < len(blocks) / 20
        output_count += len(list_timed_outputs(batches)[0])
    assert output_count > 20


def test_end_of_a_scenario_during_shaking_triggers_nothing():
    scenario = replace(load_scenario("quake"), duration_s=79, quakes=tuple(map(QuakeSpec, (15, 35, 55, 75))))
    world = SyntheticWorld(scenario, 300, "district", seed=6423, site_delay_s=0.2)
    for node_index in range(20):
        blocks = end_with_quiet(world.generate_blocks(node_index, 50.0, 0.02, lambda: ([], [])), 79)
        outputs, _ = list_timed_outputs(itertools.takewhile(lambda item: item.start_time < 90, blocks))
        assert 75 < max(arrival_time for _, _, arrival_time, _ in outputs) < 78.9
