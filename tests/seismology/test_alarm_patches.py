"""A few adjacent sites that shake strongly alarm a small zone, if their neighborhood feels the quake."""

import numpy as np
import pytest

from quakemesh.mesh.roles.shaking_monitor import ShakingMonitor
from quakemesh.protocol.alerts import Alert
from quakemesh.protocol.observations import pack_observation, unpack_observation
from quakemesh.protocol.picks import Pick
from quakemesh.seismology.alarm_area import build_zone, compute_area_intensity, merge_areas
from quakemesh.seismology.alarm_rule import forecast_shaking_area
from quakemesh.seismology.alarm_score import PATCH_AMPLITUDE_M_S2
from quakemesh.seismology.geometry import compute_distance_km
from quakemesh.seismology.quorum import QUORUM_DISTANCE_KM_MAX
from quakemesh.seismology.types import Observation, Solution
from tests.seismology.networks import ORIGIN_TIME, PROJECTION, draw_stations
from tests.seismology.test_alarm_field import NETWORKS, add_shaking, build_field, list_nearest_nodes


def find_patch_area(field, area=b"", start_time=ORIGIN_TIME - 1):
    peaks = field.find_patches(ORIGIN_TIME + 1.1, start_time, area)
    assert not any(peak.is_strong for peak in peaks)
    return merge_areas(*map(forecast_shaking_area, peaks))


def find_alarmed(area, stations):
    return compute_area_intensity(area, stations.latitude, stations.longitude) >= 4


def list_neighbors(stations, node):
    latitudes, longitudes = stations.latitude, stations.longitude
    distances_km = compute_distance_km(latitudes[node], longitudes[node], latitudes, longitudes)
    return distances_km.argsort()[: np.count_nonzero(distances_km <= QUORUM_DISTANCE_KM_MAX)]


@pytest.mark.parametrize(("node_count", "side_km"), NETWORKS)
@pytest.mark.parametrize("node", range(6))
def test_site_alarms_if_half_of_its_8_nearest_shake_strongly(node_count, side_km, node):
    field = build_field(stations := draw_stations(node_count, side_km))
    add_shaking(field, range(node_count), 0.1)
    add_shaking(field, list_neighbors(stations, node)[:8][-4:], 0.44, recent_share=0.1)
    assert find_alarmed(find_patch_area(field), stations)[node]


def test_three_strong_sites_are_no_patch():
    field = build_field(stations := draw_stations(2400, 9.5))
    add_shaking(field, range(2400), 0.1)
    add_shaking(field, list_nearest_nodes(stations, 3), 5.0)
    assert not find_patch_area(field)


def test_patch_of_soft_ground_alarms_only_its_surroundings_and_only_once():
    field = build_field(stations := draw_stations(2400, 9.5))
    add_shaking(field, range(2400), 0.1)
    add_shaking(field, patch := list_nearest_nodes(stations, 8), 1.0)
    is_alarmed = find_alarmed(area := find_patch_area(field), stations)
    distances_km = compute_distance_km(*PROJECTION.to_degrees(0, 0), stations.latitude, stations.longitude)
    assert is_alarmed[patch].all()
    assert distances_km[is_alarmed].max() < 4.6
    assert not find_patch_area(field, area)


def test_offline_sites_do_not_count_against_a_patch_and_are_alarmed_too():
    field, nodes = build_field(stations := draw_stations(1000, 37.0)), list_neighbors(stations, 0)
    field.set_live(np.sort(nodes[:8]), np.zeros(8, bool))
    add_shaking(field, nodes[8:], 0.1)
    add_shaking(field, nodes[12:16], 0.44)
    assert find_alarmed(find_patch_area(field), stations)[0]


@pytest.mark.parametrize(
    ("node_count", "side_km", "faulty_count"),
    [(8, 8.0, 4), (30, 2.0, 10), (1000, 37.0, 10), (2400, 9.5, 30)],
    ids=["wrong gains", "stolen keys in a pilot", "stolen keys in a city", "bus"],
)
@pytest.mark.parametrize(("amplitude", "age_s"), [(0.04, 0.0), (0.1, 10.0)], ids=["unfelt", "earlier"])
def test_patch_needs_a_quake_that_its_neighborhood_feels(node_count, side_km, faulty_count, amplitude, age_s):
    field = build_field(stations := draw_stations(node_count, side_km))
    add_shaking(field, range(node_count), amplitude, ORIGIN_TIME - age_s)
    add_shaking(field, list_nearest_nodes(stations, faulty_count), 5.0)
    assert not find_patch_area(field)


def test_patch_is_reported_only_after_a_large_quake_would_have_alarmed_widely():
    field = build_field(stations := draw_stations(2400, 9.5))
    add_shaking(field, range(2400), 0.1)
    add_shaking(field, list_nearest_nodes(stations, 8), 1.0)
    solution = Solution(ORIGIN_TIME - 2, *PROJECTION.to_degrees(0, 0), 10.0, 2.0, 1.0, 1.0, 0.1, 100)
    evidence = (Pick(0, 0, round(1000 * ORIGIN_TIME), 0.1, 0.9, b""),)
    alert = Alert("event", 1, "active", 0, solution, evidence, alarm_area=build_zone(0, 0, np.ones(14)))
    monitor = ShakingMonitor(stations)
    review = monitor.review_field(field, [alert], [], ORIGIN_TIME + 1.1)
    assert (review.peaks, review.next_time) == ((), ORIGIN_TIME + 1.5)
    assert monitor.review_field(field, [alert], [], review.next_time).peaks


def test_record_keeps_the_amplitude_of_a_patch():
    record = pack_observation(Observation(1, ORIGIN_TIME, PATCH_AMPLITUDE_M_S2, 0.9))
    assert unpack_observation(record, round(1000 * ORIGIN_TIME)).peak_amplitude >= PATCH_AMPLITUDE_M_S2
