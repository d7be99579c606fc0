"""One warning for each quake: in a swarm, after a burst, and for a rupture that starts weakly."""

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.quakes import pairs
from benchmarks.quakes.identity import run_seed
from quakemesh.seismology.association.candidate import associate_picks, build_window
from quakemesh.seismology.association.pick_buffer import PickBuffer
from quakemesh.seismology.association.site_map import SiteMap
from quakemesh.seismology.association.wave import Wave
from quakemesh.seismology.classification.features import CandidateContext
from quakemesh.seismology.detector import Detector
from quakemesh.seismology.settings import DEFAULT_SETTINGS
from quakemesh.seismology.types import Observation, PhaseHint
from tests.seismology.networks import (
    ORIGIN_TIME,
    build_stations,
    draw_stations,
    observe_wave,
    stream_observations,
)


@pytest.mark.parametrize("seed", range(3))
def test_each_quake_of_a_swarm_warns_once_and_in_time(seed):
    quake_count, faults = run_seed("pilot", (10, 150), seed)
    assert faults == [(index, "due") for index in range(quake_count)]


@pytest.mark.parametrize(("family", "seed"), [("deep", 20), ("deep", 57), ("outside", 90), ("outside", 100)])
def test_later_part_of_a_rupture_is_no_second_quake(family, seed):
    _, faults = run_seed(family, (10, 150), seed)
    assert {name for _, name in faults} <= {"due"}


@pytest.mark.parametrize(("certified_magnitude", "expected_count"), [(4.5, 2), (7.0, 1)])
def test_rupture_lasts_as_long_as_the_magnitude_from_all_districts_allows(
    certified_magnitude, expected_count
):
    stations = draw_stations(100, side_km=15)
    detector = Detector(stations, np.arange(100))

    def observe_growing_wave(delay_s):
        return [
            Observation(
                item.node_index,
                item.arrival_time + delay_s,
                peak,
                0.8,
                duration_s,
                peak,
                7.0,
                0.02,
                PhaseHint.P,
            )
            for item in observe_wave(stations)
            for duration_s, peak in {
                0.0: 0.02,
                0.25: 0.05,
                0.5: 0.06,
                1.0: 0.06,
                2.0: 0.06,
                3.0: 0.06,
            }.items()
        ]

    (first,) = stream_observations(detector, observe_growing_wave(0.0))
    detector.set_known_events([replace(first.solution, magnitude=certified_magnitude, site_count=1000)])
    assert len(stream_observations(detector, observe_growing_wave(12.0))) == expected_count


@pytest.mark.parametrize("seed", [10004, 10016], ids=["its S wave", "its P wave"])
def test_district_that_has_only_the_first_quake_gives_the_second_no_further_id(seed):
    latency_s, extra_event_count = pairs.run_seed(6000, "citywide", 3.0, 15.0, True, seed)
    assert np.isfinite(latency_s)
    assert extra_event_count == 0


def test_short_quake_is_not_refuted_as_an_impulse_when_it_has_decayed():
    stations = draw_stations(30, side_km=8)
    recent_shares = {
        0.0: 0.0,
        0.25: 1.0,
        0.5: 1.0,
        1.0: 0.9,
        2.0: 0.6,
        3.0: 0.3,
        4.0: 0.07,
        6.0: 0.02,
        9.0: 0.01,
    }
    observations = [
        replace(
            item,
            duration_s=duration_s,
            peak_amplitude=(peak := min(0.05 + duration_s, 0.6)),
            recent_amplitude=share * peak,
            frequency_hz=7.0,
        )
        for item in observe_wave(stations)
        for duration_s, share in recent_shares.items()
    ]
    (detection,) = stream_observations(Detector(stations, np.arange(30)), observations)
    assert detection.solution.magnitude > 3.5
    assert not detection.solution.is_refuted


@pytest.mark.parametrize(("spacing_km", "expected_s"), [(0.1, 0.2), (4.0, 1.7)], ids=["burst", "dispersed"])
def test_picks_of_a_leading_burst_do_not_lower_the_threshold(spacing_km, expected_s):
    positions_km = [(spacing_km * index, 0) for index in range(4)] + [(0, 5), (5, 5), (-5, 5), (0, -5)]
    stations, now = build_stations(positions_km), ORIGIN_TIME + 1.7
    picks = PickBuffer(sites := SiteMap(stations, np.arange(8)))
    for node in range(8):
        picks.add_observation(Observation(node, ORIGIN_TIME + (0.0 if node < 4 else 1.5), 0.05, 0.8))
    rows = np.array(picks.admit_rows(now))
    window = build_window(sites, picks, rows, picks.noise_rates_hz, now, now)
    candidate = associate_picks(sites, window, Wave(0.0, 0.0, 60.0, ORIGIN_TIME - 9.3, sigma_s=0.4))
    context = CandidateContext(stations, sites, picks, DEFAULT_SETTINGS, candidate, now, 0.0)
    assert context.pick_count == 8
    assert context.threshold_age_s == pytest.approx(expected_s, abs=1e-3)
