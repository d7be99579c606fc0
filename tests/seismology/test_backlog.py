"""A detector that starts during a swarm, as after a failover or a roster change."""

from collections import deque

import numpy as np
import pytest
from msgspec.structs import replace

from quakemesh.seismology.association.pick_buffer import PickBuffer
from quakemesh.seismology.association.site_map import SiteMap
from quakemesh.seismology.detector import Detector
from quakemesh.seismology.tracking.site_records import SiteRecords
from quakemesh.seismology.types import Observation, PhaseHint
from quakemesh.simulation import synthetic_world
from quakemesh.simulation.city import generate_city_in_area
from quakemesh.simulation.plan import Plan, RunSettings
from quakemesh.simulation.scenario import QuakeSpec, Scenario
from quakemesh.simulation.virtual.host import START_TIME
from quakemesh.simulation.virtual.lateness import convert_outputs
from quakemesh.simulation.virtual.sensors import compute_picker_outputs
from tests.seismology.networks import draw_stations, stream_observations
from tests.seismology.test_identity import observe_polarized_wave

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


@pytest.mark.parametrize(("seed", "start_s"), [(6, 25.0), (19, 24.0), (31, 25.0), (19, 29.0)])
def test_uncertified_second_quake_in_a_backlog_is_detected(monkeypatch, seed, start_s):
    plan, inputs = generate_swarm(monkeypatch, seed)
    certified = detect_quakes(plan, inputs, 11.0, 21.0)
    assert len(detect_quakes(plan, inputs, start_s, start_s + 1, certified)) == 2


def test_signed_picks_whose_updates_were_lost_do_not_hide_a_decay():
    picks = PickBuffer(SiteMap(draw_stations(9, side_km=10), np.arange(9)))
    for node in range(9):
        update = (6.0, 0.01) if node >= 5 else ()
        picks.add_observation(Observation(node, 0.1 * node, 0.2, 0.8, *update))
    assert SiteRecords(picks, np.array(picks.admit_rows(9.0)), ()).has_decayed


@pytest.mark.parametrize(
    ("lead_s", "duration_s"), [(0.1, 4.0), (2.5, 0.5)], ids=["backlog in transit", "lost updates"]
)
def test_quake_with_missing_amplitude_updates_does_not_absorb_the_next_one(lead_s, duration_s):
    stations = draw_stations(12, side_km=4)
    first = observe_polarized_wave(stations, 0.0, 0.3, PhaseHint.P)
    second = observe_polarized_wave(stations, 6.0, 0.3, PhaseHint.P)
    (certified,) = stream_observations(Detector(stations, np.arange(12)), first)
    detector = Detector(stations, np.arange(12))
    detector.set_known_events([certified.solution])
    for item in first:
        if item.duration_s < 1:
            detector.add_observation(item)
    detector.add_observation(replace(first[2], duration_s=duration_s))
    assert detector.evaluate(second[0].arrival_time - lead_s).detections
    assert len(stream_observations(detector, second)) == 2


@pytest.mark.parametrize("delay_s", [7.2, 7.7, 8.2])
def test_decay_that_was_reported_just_before_the_next_quake_separates_it(delay_s):
    stations = draw_stations(12, side_km=4)
    first = [
        replace(item, duration_s=duration_s, recent_amplitude=recent_share * item.peak_amplitude)
        for item in observe_polarized_wave(stations, 0.0, 0.3, PhaseHint.P)
        for duration_s, recent_share in (
            [(2.0, 1.0), (3.0, 1.0), (4.0, 1.0), (5.0, 1.0), (delay_s - 0.9, 0.1)]
            if item.duration_s == 3
            else [(item.duration_s, float(item.duration_s > 0))]
        )
    ]
    second = observe_polarized_wave(stations, delay_s, 0.3, PhaseHint.P)
    assert len(stream_observations(Detector(stations, np.arange(12)), first + second)) == 2
