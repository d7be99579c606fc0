"""The level of a neighborhood follows most of its sites, and nothing less."""

from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

from quakemesh.protocol.observations import pack_observation, unpack_observation
from quakemesh.replay.engine import ReceivedPick, replay_picks
from quakemesh.seismology import alarm_field
from quakemesh.seismology.alarm_area import compute_area_intensity
from quakemesh.seismology.alarm_field import PEAK_LEVEL_MIN, ShakingField
from quakemesh.seismology.alarm_model import FACTOR_MAX
from quakemesh.seismology.alarm_rule import forecast_shaking_area
from quakemesh.seismology.alarm_score import MEASURED_GAIN
from quakemesh.seismology.geometry import compute_distance_km
from quakemesh.seismology.types import Observation, PhaseHint
from tests.seismology.networks import ORIGIN_TIME, PROJECTION, build_stations, draw_stations, observe_wave

NETWORKS = [(8, 8.0), (30, 2.0), (40, 37.0), (1000, 37.0), (2400, 9.5)]


def build_field(stations):
    return ShakingField(stations, np.arange(len(stations.latitude)))


def add_shaking(field, nodes, amplitude, time=ORIGIN_TIME, recent_share=1.0, frequency_hz=0.0):
    for node in nodes:
        recent = recent_share * amplitude
        field.add_observation(
            Observation(int(node), time, amplitude, 0.9, 1.0, recent, frequency_hz, level=amplitude / 2)
        )


def add_onsets(field, nodes, level, frequency_hz=6.0, duration_s=0.5):
    """Add records of a P wave with a peak of 0.1 m/s², which growth has raised to `level`."""
    for node in nodes:
        field.add_observation(
            Observation(int(node), ORIGIN_TIME, 0.1, 0.9, duration_s, 0.1, frequency_hz, level=level)
        )


def add_triggers(field, nodes):
    for node in nodes:
        field.add_observation(Observation(int(node), ORIGIN_TIME, 0.01, 0.9, frequency_hz=6.0))


def find_peaks(field, elapsed_s=1.1):
    return field.find_peaks(ORIGIN_TIME + elapsed_s, PEAK_LEVEL_MIN)


def find_highest_level(field, elapsed_s):
    return field.find_peaks(ORIGIN_TIME + elapsed_s, 1e-6)[0].level


def list_nearest_nodes(stations, count):
    return compute_distance_km(*PROJECTION.to_degrees(0, 0), stations.latitude, stations.longitude).argsort()[
        :count
    ]


@pytest.mark.parametrize(("node_count", "side_km"), NETWORKS)
def test_shaking_at_the_alarm_level_alarms_every_site_of_its_neighborhood(node_count, side_km):
    field = build_field(stations := draw_stations(node_count, side_km))
    add_shaking(field, range(node_count), 0.3)
    peaks = find_peaks(field)
    assert peaks
    for peak in peaks:
        distances_km = compute_distance_km(
            peak.latitude, peak.longitude, stations.latitude, stations.longitude
        )
        intensities = compute_area_intensity(
            forecast_shaking_area(peak), stations.latitude, stations.longitude
        )
        assert peak.is_strong
        assert (intensities[distances_km <= peak.radius_km] >= 4).all()


@pytest.mark.parametrize(
    ("node_count", "side_km", "faulty_count"),
    [(8, 8.0, 2), (30, 2.0, 10), (1000, 37.0, 10), (2400, 9.5, 30)],
    ids=["wrong gains", "stolen keys in a pilot", "stolen keys in a city", "bus"],
)
@pytest.mark.parametrize("has_small_quake", [False, True])
def test_minority_of_sites_cannot_raise_a_level(node_count, side_km, faulty_count, has_small_quake):
    field = build_field(stations := draw_stations(node_count, side_km))
    add_shaking(field, range(node_count * has_small_quake), 0.02)
    add_shaking(field, list_nearest_nodes(stations, faulty_count), 5.0)
    assert find_peaks(field) == []


def test_stolen_keys_that_fill_a_sparse_neighborhood_prove_no_quake():
    field = build_field(stations := draw_stations(40, 37.0))
    add_shaking(field, list_nearest_nodes(stations, 10), 5.0)
    peaks = find_peaks(field)
    assert peaks
    assert not any(peak.is_strong for peak in peaks)


def test_site_with_a_wrong_position_moves_no_alarm_there():
    stations = build_stations([(east, north) for east in range(3) for north in range(3)] + [(80, 0)])
    add_shaking(field := build_field(stations), range(10), 0.5)
    area = b"".join(map(forecast_shaking_area, find_peaks(field)))
    assert (compute_area_intensity(area, stations.latitude, stations.longitude) >= 4).tolist() == [
        True
    ] * 9 + [False]


def test_record_keeps_the_level_beside_the_duration():
    observation = Observation(1, ORIGIN_TIME, 0.5, 0.9, 25.0, level=0.7)
    record = pack_observation(observation)
    unpacked = unpack_observation(record, round(1000 * ORIGIN_TIME))
    assert (unpacked.duration_s, unpacked.level) == (25.0, pytest.approx(0.7, rel=0.13))
    assert pack_observation(replace(observation, level=0.3)) < record


def test_second_town_is_alarmed_in_a_replay_of_plain_picks():
    town = [(east, north) for east in range(0, 8, 2) for north in range(0, 6, 2)]
    stations = build_stations(town + [(east + 60, north) for east, north in town])
    first = [item for item in observe_wave(stations, (2, 2, 8), amplitude=0.02) if item.node_index < 12]
    # These arrive as the S wave of the first quake would, and fit no local source.
    second = [Observation(node, ORIGIN_TIME + 17 + node / 100, 1.0, 0.9) for node in range(12, 24)]
    picks = [ReceivedPick(item.arrival_time + 0.1, 1, item) for item in first + second]
    area = b"".join(alert.alarm_area for alert in replay_picks(stations, picks))
    assert (compute_area_intensity(area, stations.latitude[12:], stations.longitude[12:]) >= 4).all()


def test_nodes_of_one_building_count_once():
    field = build_field(
        build_stations([(0, 0)] * 9 + [(1, 0), (0, 1), (1, 1), (2, 0)], [0] * 9 + [1, 2, 3, 4])
    )
    add_shaking(field, range(10), 2.0)
    assert find_peaks(field) == []


def test_impulse_at_every_site_proves_no_quake():
    add_shaking(field := build_field(draw_stations(30, 2.0)), range(30), 2.0, recent_share=0.02)
    assert [peak.is_strong for peak in find_peaks(field)] == [False]


def test_sites_that_have_lost_power_do_not_count_against_the_others():
    add_shaking(field := build_field(draw_stations(12, 3.0)), range(4), 2.0)
    assert find_peaks(field) == []
    field.set_live(np.arange(5, 12), np.zeros(7, bool))
    assert find_peaks(field)[0].is_strong


def test_weak_picks_of_a_foreshock_do_not_delay_the_next_wave():
    field = build_field(stations := draw_stations(2400, 9.5))
    add_shaking(field, range(2400), 0.02, ORIGIN_TIME - 10)
    add_shaking(field, list_nearest_nodes(stations, 150), 1.0)
    assert find_peaks(field)[0].arrival_time == ORIGIN_TIME


def test_picks_without_updates_give_a_level_and_expire():
    field = build_field(draw_stations(8, 4.0))
    for node in range(8):
        field.add_observation(Observation(node, ORIGIN_TIME, 0.8, 0.9, phase_hint=PhaseHint.UNKNOWN))
    assert find_peaks(field)[0].level == 0.8 * MEASURED_GAIN
    assert find_peaks(field, 30.1) == []


@pytest.mark.parametrize(("node_count", "side_km"), NETWORKS[1:2] + NETWORKS[3:])
def test_nodes_that_report_late_do_not_lower_the_onset_level(node_count, side_km):
    field, nodes = build_field(draw_stations(node_count, side_km)), np.arange(node_count)
    add_onsets(field, nodes[nodes % 3 > 0], 2.0)
    expected_level = find_peaks(field, 0.6)[0].level
    add_triggers(field, nodes[nodes % 3 == 0])
    assert find_peaks(field, 1.6)[0].level == expected_level > 1


def test_reports_in_flight_do_not_lower_the_level_of_the_first_picks():
    field, nodes = build_field(draw_stations(2400, 9.5)), np.arange(2400)
    add_triggers(field, nodes)
    add_onsets(field, nodes[:700], 2.0)
    assert find_peaks(field, 0.8)[0].level > 1


def test_first_picks_of_a_dense_network_count_unless_they_are_adjacent():
    stations = draw_stations(480, 3.4)
    add_onsets(scattered_field := build_field(stations), range(20), 2.0)
    add_onsets(adjacent_field := build_field(stations), list_nearest_nodes(stations, 30), 2.0)
    assert find_peaks(scattered_field, 0.6)[0].level > 1
    assert find_peaks(adjacent_field, 0.6) == []


def test_few_high_levels_among_the_first_picks_raise_no_onset_level():
    field, nodes = build_field(draw_stations(30, 2.0)), np.arange(30)
    add_triggers(field, nodes)
    add_onsets(field, nodes[::2], 2.0)
    assert find_highest_level(field, 0.8) <= 0.1 * MEASURED_GAIN


@pytest.mark.parametrize(("node_count", "side_km", "is_noticed"), [(2400, 9.5, False), (30, 2.0, True)])
def test_survivors_of_the_s_wave_raise_the_level(node_count, side_km, is_noticed):
    """Nine survivors of a pilot could be stolen keys, so they count only once the others are offline."""
    field, nodes = build_field(draw_stations(node_count, side_km)), np.arange(node_count)
    add_shaking(field, nodes, 0.2)
    add_shaking(field, nodes[nodes % 10 < 3], 3.0)
    if is_noticed:
        assert all(peak.level < 0.2 for peak in find_peaks(field, 4.0))
        field.set_live(nodes, nodes % 10 < 3)
    assert find_peaks(field, 4.0)[0].level > 1.5


def test_stolen_keys_that_go_offline_still_count_toward_the_majority():
    field = build_field(draw_stations(24, 2.0))
    add_shaking(field, range(10), 5.0)
    field.set_live(np.arange(10), np.zeros(10, bool))
    assert find_peaks(field) == find_peaks(field, 5.0) == []


@pytest.mark.parametrize(
    ("amplitude", "frequency_hz", "is_strong"), [(0.3, 5.0, True), (0.3, 15.0, False), (0.44, 25.0, True)]
)
def test_high_frequency_shaking_is_strong_only_near_intensity_4_5(amplitude, frequency_hz, is_strong):
    add_shaking(field := build_field(draw_stations(30, 2.0)), range(30), amplitude, frequency_hz=frequency_hz)
    assert [peak.is_strong for peak in find_peaks(field)] == [is_strong]


def test_burst_at_a_fifth_of_the_sites_is_not_strong():
    field = build_field(draw_stations(90, 2.0))
    add_shaking(field, range(18), 1.0, frequency_hz=5.0)
    assert [peak.is_strong for peak in field.find_peaks(ORIGIN_TIME + 1.1, 1e-6)] == [False]


@pytest.mark.parametrize("options", [{"frequency_hz": 12.0}, {"duration_s": 2.0}])
def test_fast_or_late_growth_forecasts_less(options):
    levels = []
    for field_options in ({}, options):
        add_onsets(field := build_field(draw_stations(30, 2.0)), range(30), 1.0, **field_options)
        levels.append(find_highest_level(field, 2.1))
    assert levels[1] < 0.7 * levels[0]


def test_stolen_keys_gain_at_most_the_largest_factor_whatever_the_model_returns(monkeypatch):
    model = Mock(compute_log_odds=lambda features: np.full((len(features), 1), 50.0))
    monkeypatch.setattr(alarm_field, "load_model", lambda _: model)
    add_onsets(field := build_field(draw_stations(30, 2.0)), range(10), 2.5)
    add_triggers(field, range(10, 30))
    assert find_highest_level(field, 0.8) == pytest.approx(FACTOR_MAX * 0.01)


@pytest.mark.parametrize(("frequency_hz", "is_wide"), [(4.0, True), (14.0, False)])
def test_low_frequency_p_wave_forecasts_a_wide_alarm_before_it_is_strong(frequency_hz, is_wide):
    field = build_field(draw_stations(90, 3.4))
    for node in range(90):
        field.add_observation(
            Observation(node, ORIGIN_TIME, 0.1, 0.9, 0.5, 0.1, frequency_hz, 0.05, level=0.1)
        )
    assert (find_highest_level(field, 0.6) > 0.5) == is_wide


@pytest.mark.parametrize(("recent_share", "expected_level"), [(0.1, 0.22), (1.0, 0.22 * MEASURED_GAIN)])
def test_only_lasting_shaking_forecasts_more_than_its_measured_level(recent_share, expected_level):
    add_shaking(field := build_field(draw_stations(30, 2.0)), range(30), 0.44, recent_share=recent_share)
    assert find_highest_level(field, 1.1) == pytest.approx(expected_level)


def test_dense_neighborhood_forecasts_less_from_the_same_picks(monkeypatch):
    model = Mock(compute_log_odds=lambda features: np.zeros((len(features), 1)))
    monkeypatch.setattr(alarm_field, "load_model", lambda _: model)
    levels = []
    for node_count in (90, 480):
        add_onsets(field := build_field(draw_stations(node_count, 1.5)), range(node_count), 0.5)
        levels.append(find_highest_level(field, 0.6))
    assert levels[1] < 0.6 * levels[0]
