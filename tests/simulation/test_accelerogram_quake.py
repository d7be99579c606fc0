import numpy as np
import pytest

from quakemesh.errors import InputError
from quakemesh.simulation.scenario import QuakeSpec, Scenario
from quakemesh.simulation.synthetic_world import SyntheticWorld
from support.real_data import get_data_directory


def build_world(*quakes):
    return SyntheticWorld(Scenario(60, quakes=quakes), 12, "citywide", seed=1, site_delay_s=0.2)


def read_samples(world, node_index):
    block = next(world.generate_blocks(node_index, 0.0, 60.0, lambda: ([], [])))
    return np.array([block.east, block.north, block.vertical])


@pytest.mark.parametrize("event_id", [None, "nc72282711"])
def test_samples_have_the_onset_and_peak_of_the_ground_truth(event_id):
    if event_id:
        spec = QuakeSpec(10, event_directory=get_data_directory("accelerograms") / event_id)
    else:
        spec = QuakeSpec(10, magnitude=6.02, finite_rupture=True)
    world, quiet_world = build_world(spec), build_world()
    (quake,), (expected_peaks, _) = world.true_quakes, world.compute_shaking(0)
    assert (quake.magnitude, min(quake.p_arrival_times)) == pytest.approx((6.02, 10))
    for node_index, p_time in enumerate(quake.p_arrival_times):
        motion = np.abs(read_samples(world, node_index) - read_samples(quiet_world, node_index))
        assert p_time <= motion.any(axis=0).argmax() / 100 < p_time + 0.021
        assert motion[:2].max() == pytest.approx(expected_peaks[node_index])


def test_unknown_recorded_event_is_refused():
    with pytest.raises(InputError, match="no row has the event_id 'absent'"):
        build_world(QuakeSpec(10, event_directory=get_data_directory("accelerograms") / "absent"))
