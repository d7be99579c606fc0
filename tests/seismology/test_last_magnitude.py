"""The magnitude of a long rupture, once its shaking has ended."""

import numpy as np
import pytest
from msgspec.structs import astuple, replace

from benchmarks.quakes.cases import draw_network, generate_quake_case
from quakemesh.replay.engine import ReceivedPick, Replay
from quakemesh.seismology.detector import Detector
from quakemesh.seismology.tracking.joint_solution import refine_solution
from quakemesh.seismology.tracking.site_records import StrongShakingRecords
from quakemesh.seismology.types import Observation, PhaseHint
from tests.seismology.networks import draw_stations
from tests.seismology.test_identity import observe_polarized_wave


def build_record(duration_s, peak_amplitude, recent_amplitude):
    return Observation(0, 100.0, peak_amplitude, 1.0, duration_s, recent_amplitude)


def test_updates_from_the_coda_do_not_make_long_ruptures_seem_small():
    errors = []
    for seed in range(6):
        case = generate_quake_case("long", "test", seed, draw_network(seed, 15, 30))
        *_, alert = Replay(case.stations, shaking_interval_s=1.0).process_picks(case.picks)
        errors.append(alert.solution.magnitude - case.quakes[0].quake.magnitude)
    assert -0.5 < min(errors) <= max(errors) < 1.0


@pytest.mark.parametrize(
    ("earlier", "latest", "expected"),
    [
        pytest.param((12.0, 2.0, 1.0), (24.0, 2.5, 0.1), (12.0 * 2**0.25, 2.5, 1.25 * 0.08**0.25), id="coda"),
        pytest.param((12.0, 2.0, 2.0), (24.0, 2.0, 1.0), (24.0, 2.0, 1.0), id="still strong"),
        pytest.param((3.0, 2.0, 2.0), (6.0, 2.0, 0.1), (6.0, 2.0, 0.1), id="short quake"),
        pytest.param((12.0, 2.0, 2.0), (6.0, 0.5, 0.05), (6.0, 0.5, 0.05), id="rest was another quake"),
    ],
)
def test_only_a_long_record_ends_before_its_coda(earlier, latest, expected):
    records = StrongShakingRecords()
    records.add_records([build_record(*earlier), build_record(*latest)])
    (record,) = records.remove_codas([build_record(*latest)])
    assert astuple(record) == pytest.approx(astuple(build_record(*expected)))


def detect_backlog(stations, picks, start_time):
    """Return the last detection of a detector that starts with the latest update of each earlier pick."""
    detector = Detector(stations, np.arange(len(stations.latitude)))
    for pick in picks:
        if pick.received_time < start_time:
            detector.add_observation(pick.observation)
    detector.evaluate(start_time)
    return detector.evaluate(start_time + 1).detections[0]


@pytest.mark.parametrize("seed", range(4))
def test_detector_that_starts_in_the_coda_does_not_lower_the_magnitude(seed):
    case = generate_quake_case("long", "test", seed, draw_network(seed, 15, 30))
    *_, alert = Replay(case.stations, shaking_interval_s=1.0).process_picks(case.picks)
    detection = detect_backlog(case.stations, case.picks, case.quakes[0].first_p_time + 27)
    assert refine_solution(case.stations, alert.solution, [detection]).magnitude >= alert.solution.magnitude


def test_backlog_of_a_short_quake_replaces_its_first_estimate():
    stations = draw_stations(12, side_km=10)
    observations = observe_polarized_wave(stations, 0.0, 0.1, PhaseHint.P)
    picks = [ReceivedPick(0.0, 0, item) for item in observations]
    detection = detect_backlog(stations, picks, observations[0].arrival_time + 5)
    first = replace(detection.solution, magnitude=4.5, magnitude_uncertainty=1.0)
    assert detection.is_backlog
    assert refine_solution(stations, first, [detection]).magnitude == detection.solution.magnitude < 4.5
