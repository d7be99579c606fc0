"""A detector that starts during a swarm, as after a failover or a roster change."""

from collections import deque

import numpy as np
import pytest

from quakemesh.seismology.detector import Detector
from quakemesh.simulation import synthetic_world
from quakemesh.simulation.city import generate_city_in_area
from quakemesh.simulation.plan import Plan, RunSettings
from quakemesh.simulation.scenario import QuakeSpec, Scenario
from quakemesh.simulation.virtual.host import START_TIME
from quakemesh.simulation.virtual.lateness import convert_outputs
from quakemesh.simulation.virtual.sensors import compute_picker_outputs

NODE_COUNT = 12


def detect_quakes(plan, inputs, start_s, end_s, known_events=()):
    detector, pending = Detector(plan.roster.stations, np.arange(NODE_COUNT)), deque(inputs)
    detector.set_known_events(known_events)
    for now in (START_TIME + np.arange(start_s, end_s, 0.1)).tolist():
        while pending and pending[0][0] <= now:
            detector.add_observation(pending.popleft()[1])
        detections = detector.evaluate(now).detections
    return [detection.solution for detection in detections]


def generate_swarm(monkeypatch, seed):
    monkeypatch.setattr(
        synthetic_world, "generate_city", lambda *_: generate_city_in_area(NODE_COUNT, 170.0, seed)
    )
    quakes = (QuakeSpec(12.0, 4.3, depth_km=8.0, count=2, interval_s=9.0),)
    plan = Plan(RunSettings(Scenario(30.0, quakes=quakes), NODE_COUNT, "citywide", seed))
    outputs = (convert_outputs(node, compute_picker_outputs(plan, node)) for node in range(NODE_COUNT))
    inputs = sorted((item for items in outputs for item in items), key=lambda item: item[0])
    return plan, inputs


@pytest.mark.parametrize("seed", range(12))
def test_certified_quake_in_a_backlog_does_not_explain_the_next_one(monkeypatch, seed):
    plan, inputs = generate_swarm(monkeypatch, seed)
    certified = detect_quakes(plan, inputs, 11.0, 21.0)
    for start_s in (21.5, 21.75, 22.0):
        solutions = detect_quakes(plan, inputs, start_s, 23.2, certified)
        assert max(solution.onset_time for solution in solutions) > START_TIME + 20


@pytest.mark.parametrize("seed", range(12, 18))
@pytest.mark.parametrize(("certified_until_s", "start_s"), [(21.0, 23.0), (25.0, 25.0)])
def test_resumed_quake_does_not_count_the_shaking_of_the_next_one(
    monkeypatch, certified_until_s, start_s, seed
):
    plan, inputs = generate_swarm(monkeypatch, seed)
    certified = detect_quakes(plan, inputs, 11.0, certified_until_s)
    *resumed, latest = detect_quakes(plan, inputs, start_s, start_s + 0.05, certified)
    assert latest.onset_time > START_TIME + 20
    assert all(item.magnitude < certified[0].magnitude + 0.5 for item in resumed)


@pytest.mark.xfail(reason="the model refuses decayed records in a coda", raises=AssertionError, strict=True)
def test_uncertified_second_quake_in_a_backlog_is_detected(monkeypatch):
    plan, inputs = generate_swarm(monkeypatch, 6)
    assert len(detect_quakes(plan, inputs, 25.0, 26.0, detect_quakes(plan, inputs, 11.0, 21.0))) == 2
