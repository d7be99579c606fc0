import pytest

from quakemesh.seismology.picking.picker import Picker
from quakemesh.simulation.virtual.sensors import PickerOutput
from support.mesh.harness import ScriptedCluster
from support.seismology.signals import Signal
from tests.seismology.test_artifact_filter import add_tone


def run_tone(amplitude, frequency_hz, seed):
    cluster = ScriptedCluster(30, quakes=(), node_count=8, layout="district", seed=seed)
    for node in range(5):
        (block,) = add_tone(Signal(28, seed=8 * seed + node), amplitude, frequency_hz).build_blocks(2800)
        outputs = [PickerOutput(count / 100, output) for count, output in Picker().iterate_outputs(block)]
        cluster.schedule_picker_outputs(node, outputs)
    cluster.run_until(30)
    return cluster


@pytest.mark.parametrize("amplitude", [0.3, 2])
def test_same_tone_at_five_of_eight_nodes_gives_no_alert(amplitude):
    assert not run_tone(amplitude, 2, seed=1).get_event_ids()
