"""What happens to an event after its first version: separation, growth and cancellation."""

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.detection import cancellation, identity
from benchmarks.detection.common import build_city, compute_error_km
from benchmarks.detection.magnitude import DURATION_S
from benchmarks.detection.sequences import pick_sequence
from benchmarks.quakes import pairs
from quakemesh.replay.engine import replay_picks
from quakemesh.seismology.types import StationTable
from quakemesh.simulation.pick_generator.batch import iterate_picks, merge_batches
from quakemesh.simulation.pick_generator.cases import EVENT_TIME, NOISE_SOURCES, generate_case
from quakemesh.simulation.pick_generator.scoring import score_alerts
from quakemesh.simulation.quake import draw_quake


def list_last_versions(city, picks):
    alerts = replay_picks(StationTable.from_stations(city.stations), picks)
    return list({alert.event_id: alert for alert in alerts}.values())


@pytest.mark.parametrize("seed", [8, 67, 82, 102, 192, 216, 237, 700_002, 700_067, 700_138])
def test_fragments_that_mislocate_a_quake_still_match(seed):
    pair_count, split_count = identity.run_seed(seed)
    assert pair_count > 0
    assert split_count == 0


@pytest.mark.parametrize(
    ("name", "layout", "seed"),
    [("two-quakes", "citywide", 16), ("two-quakes", "citywide", 28), ("foreshock", "district", 5)],
)
def test_second_quake_at_a_possible_time_of_the_s_wave_gets_its_own_id(name, layout, seed):
    city = build_city(1000, layout, seed)
    case = generate_case(name, city, seed)
    score = score_alerts(
        case, replay_picks(StationTable.from_stations(city.stations), iterate_picks(case.picks))
    )
    assert (score.missed_count, score.extra_event_count) == (0, 0)
    assert [versions[-1].status for versions in score.versions] == ["active", "active"]


@pytest.mark.parametrize("node_count", [1000, 4000])
def test_second_quake_between_p_and_s_is_alerted_in_time(node_count):
    latency_s, extra_id_count, _ = pairs.run_seed(node_count, "citywide", 3.0, 15.0, False, seed=4)
    assert latency_s < 1.5
    assert extra_id_count == 0


@pytest.mark.parametrize(("delay_s", "expected_magnitudes"), [(1.5, [6.0]), (7.0, [3.5, 6.0])])
def test_foreshock_does_not_hide_the_magnitude_of_its_main_shock(delay_s, expected_magnitudes):
    city = build_city(60, "citywide", 2)
    foreshock = replace(draw_quake(city, 2, EVENT_TIME), depth_km=12.0, magnitude=3.5)
    main_shock = replace(foreshock, origin_time=EVENT_TIME + delay_s, magnitude=6.0)
    alerts = list_last_versions(city, pick_sequence(city, [foreshock, main_shock], 2, DURATION_S))
    assert [alert.solution.magnitude for alert in alerts] == pytest.approx(expected_magnitudes, abs=0.6)


@pytest.mark.parametrize("has_updates", [False, True])
def test_alert_for_a_burst_is_cancelled(has_updates):
    (delay_s,) = cancellation.run_case("burst", 1000, "citywide", has_updates, seed=0)
    assert 4 <= delay_s <= 12


@pytest.mark.parametrize("name", ["small", "outage", "40-percent"])
def test_quake_that_few_sites_report_is_not_cancelled(name):
    delays_s = [
        delay_s for seed in range(4) for delay_s in cancellation.run_case(name, 400, "citywide", False, seed)
    ]
    assert set(delays_s) == {None}


def test_end_of_the_recording_cancels_nothing():
    city = build_city(1000, "citywide", 0)
    picks = generate_case("burst", city, 0).picks
    with cancellation.force_false_alerts():
        alerts = list_last_versions(
            city, iterate_picks(picks.select_rows(picks.received_times < EVENT_TIME + 2))
        )
    assert [alert.status for alert in alerts] == ["active"]


@pytest.mark.parametrize("lead_s", [2.0, 4.0, 6.0, 9.0])
def test_quake_after_a_false_alert_keeps_an_active_event(lead_s):
    city = build_city(1000, "citywide", 0)
    case = generate_case("quake", city, 0)
    burst = NOISE_SOURCES["burst"](np.random.default_rng(1), city, case.quakes[0].first_p_time - lead_s)
    picks = merge_batches([burst, case.quakes[0].p_picks])
    with cancellation.force_false_alerts():
        alerts = list_last_versions(city, iterate_picks(picks))
    assert alerts[0].evidence[0].arrival_time < case.quakes[0].first_p_time
    solutions = [alert.solution for alert in alerts if alert.status == "active"]
    assert min(compute_error_km(solution, case.quakes[0].quake) for solution in solutions) < 2
