"""A pilot under quakes 9 s apart, whose associators are replaced in the middle of one."""

import random

import pytest

from quakemesh.simulation import synthetic_world
from quakemesh.simulation.city import generate_city_in_area
from quakemesh.simulation.plan import Plan, RunSettings
from quakemesh.simulation.scenario import QuakeSpec, Scenario
from quakemesh.simulation.virtual.cluster import VirtualCluster


@pytest.mark.parametrize("seed", range(4))
def test_roster_change_during_a_quake_neither_freezes_its_estimate_nor_hides_the_next(monkeypatch, seed):
    rng, city = random.Random(seed), generate_city_in_area(24, 170.0, seed)
    monkeypatch.setattr(synthetic_world, "generate_city", lambda *_: city)
    quakes = tuple(
        QuakeSpec(20.0 + 9 * index, 4.3, station.latitude + 0.05, station.longitude + 0.05, 8.0)
        for index, station in enumerate(rng.sample(city.stations, 3))
    )
    cluster = VirtualCluster(Plan(RunSettings(Scenario(55.0, quakes=quakes), 24, "citywide", seed, 0.0, 0)))
    cluster.schedule_revocation({0}, 32.0, 32.4)

    result = cluster.run_scenario()

    assert result.violations == []
    assert [len(quake.event_ids) for quake in result.truth.quakes] == [1, 1, 1]
    assert result.truth.quakes[1].receipts[-1].alert.magnitude < 5.0
