import pytest

from quakemesh.simulation import true_shaking
from quakemesh.simulation.scenario import QuakeSpec, Scenario
from quakemesh.simulation.synthetic_world import SyntheticWorld


@pytest.mark.parametrize(("magnitude", "finite_rupture"), [(4.5, False), (5.5, False), (5.0, True)])
def test_omitted_parts_are_too_weak_to_change_a_delay(monkeypatch, magnitude, finite_rupture):
    scenario = Scenario(40, quakes=(QuakeSpec(5.0, magnitude, finite_rupture=finite_rupture),))
    world = SyntheticWorld(scenario, 100, "citywide", 2, 0.2)
    (shaking,) = true_shaking.compute_true_shaking.__wrapped__(world)
    assert 0 < len(shaking.strong_delays_s) < len(shaking.alarm_delays_s) < 100
    monkeypatch.setattr(true_shaking, "_ACCELERATION_MIN", 1e-300)
    assert true_shaking.compute_true_shaking.__wrapped__(world) == [shaking]
