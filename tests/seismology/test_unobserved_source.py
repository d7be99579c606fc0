"""The far side of a partition, which sees a P front only after it has crossed the unreachable side."""

import numpy as np
import pytest

from quakemesh.replay.engine import LivenessChange, Replay
from quakemesh.simulation.accelerograms.picking import convert_outputs, sort_picks
from quakemesh.simulation.plan import Plan, RunSettings
from quakemesh.simulation.scenario import QuakeSpec, Scenario
from quakemesh.simulation.virtual.sensors import compute_picker_outputs


def count_event_ids(plan, unreachable_nodes):
    topology = plan.roster.topology
    # Each cell fails over by itself, so the picks of one arc can arrive before those of another.
    cell_delays_s = np.random.default_rng(plan.settings.seed).uniform(0, 0.8, len(topology.cell_members))
    picks = sort_picks(
        pick._replace(received_time=pick.received_time + cell_delays_s[topology.get_cell(node)])
        for node in set(range(plan.node_count)) - set(unreachable_nodes)
        for pick in convert_outputs(node, compute_picker_outputs(plan, node))
    )
    liveness = [LivenessChange(0.0, node, False) for node in unreachable_nodes]
    return len({alert.event_id for alert in Replay(plan.roster.stations).process_picks(picks, liveness)})


def count_ids_of_one_quake(seed, unreachable_count):
    scenario = Scenario(20, quakes=(QuakeSpec(8, magnitude=5.0),))
    plan = Plan(RunSettings(scenario, 80, "citywide", seed, site_delay_s=0.2 * (seed % 2)))
    return count_event_ids(
        plan, np.argsort(plan.world.true_quakes[0].p_arrival_times)[:unreachable_count].tolist()
    )


def count_ids_of_two_quakes(seed):
    """They begin together, 30 km apart, and half of the nodes are unreachable."""
    quakes = [
        QuakeSpec(8, magnitude=4.5, latitude=37.98, longitude=longitude) for longitude in (-122.22, -121.88)
    ]
    plan = Plan(RunSettings(Scenario(20, quakes=tuple(quakes)), 160, "citywide", seed))
    return count_event_ids(plan, list(range(0, 160, 2)))


@pytest.mark.parametrize(("seed", "unreachable_count"), [(1, 40), (22, 56)])
def test_two_arcs_of_one_p_front_get_one_id(seed, unreachable_count):
    assert count_ids_of_one_quake(seed, unreachable_count) == 1


def test_two_quakes_among_unreachable_sites_get_two_ids():
    assert count_ids_of_two_quakes(seed=1) == 2
