"""The synthetic city, as its nodes' pickers see it."""

from collections import Counter
from dataclasses import replace
from itertools import pairwise

import numpy as np
import pytest

from quakemesh.errors import InputError
from quakemesh.seismology.geometry import compute_distance_km
from quakemesh.seismology.ground_motion import P_VERTICAL_SOIL, S_HORIZONTAL_SOIL, compute_peak_acceleration
from quakemesh.seismology.types import StationTable
from quakemesh.simulation.city import generate_city
from quakemesh.simulation.household import build_household_packets
from quakemesh.simulation.noise import count_burst_sources, draw_burst, draw_bursts
from quakemesh.simulation.quake import Quake, build_quake_packets, compute_p_arrival_times, draw_quake
from quakemesh.simulation.waveforms import WaveformGenerator
from support.seismology.signals import join_samples, pick_arrival_times

QUAKE = Quake(origin_time=6.0, latitude=37.92, longitude=-122.03, depth_km=9.0, magnitude=4.5)


@pytest.fixture(scope="module")
def city():
    return generate_city(1000, "citywide", seed=1)


def compute_distances_km(city, position):
    table = StationTable.from_stations(city.stations)
    return compute_distance_km(position.latitude, position.longitude, table.latitude, table.longitude)


@pytest.mark.parametrize(("layout", "expected_area_km2"), [("citywide", 1400), ("district", 200)])
def test_layout_has_its_area_hills_schools_and_clusters(layout, expected_area_km2):
    city = generate_city(5400, layout, seed=2)
    site_sizes = Counter(station.site_id for station in city.stations)
    cell_counts, _, _ = np.histogram2d(city.east_km, city.north_km, bins=12)
    assert len({station.node_id for station in city.stations}) == 5400
    assert np.ptp(city.east_km) * np.ptp(city.north_km) == pytest.approx(expected_area_km2, rel=0.02)
    assert np.ptp(city.elevation_m) > 300
    assert max(site_sizes.values()) >= 10
    assert cell_counts.var() > 5 * cell_counts.mean()
    assert city.clock_offset_s.std() == pytest.approx(0.03, rel=0.1)


def test_smallest_city_has_four_sites():
    assert len({station.site_id for station in generate_city(4, "district", seed=-1).stations}) == 4


def test_unknown_layout_is_rejected():
    with pytest.raises(InputError, match="citywide, district or towns"):
        generate_city(10, "village", seed=1)


def test_p_travels_at_6_km_s_plus_the_site_delay(city):
    path_km = np.hypot(compute_distances_km(city, QUAKE), QUAKE.depth_km + city.elevation_m / 1000)
    expected = QUAKE.origin_time + path_km / 6
    delayed_city = generate_city(1000, "citywide", seed=1, site_delay_s=0.2)
    assert compute_p_arrival_times(city, QUAKE) == pytest.approx(expected, abs=0.01)
    assert np.std(compute_p_arrival_times(delayed_city, QUAKE) - expected) == pytest.approx(0.2, rel=0.15)


def test_drawn_quakes_are_at_least_m4_and_under_the_network(city):
    quakes = [draw_quake(city, seed, 10.0) for seed in range(100)]
    assert 4 <= min(quake.magnitude for quake in quakes) < 5 < max(quake.magnitude for quake in quakes)
    assert max(compute_distances_km(city, quake).min() for quake in quakes) < 4


def test_peaks_follow_the_published_median_and_scatter(city):
    residuals = {P_VERTICAL_SOIL: [], S_HORIZONTAL_SOIL: []}
    for node_index, distance_km in enumerate(compute_distances_km(city, QUAKE)):
        p_wave, s_wave, _ = build_quake_packets(city, node_index, QUAKE, seed=node_index)
        for relation, packet, axis in ((P_VERTICAL_SOIL, p_wave, 2), (S_HORIZONTAL_SOIL, s_wave, 0)):
            peak = np.abs(packet.compute_acceleration(packet.start_time + np.arange(600) / 100)[axis]).max()
            median_peak = compute_peak_acceleration(relation, QUAKE.magnitude, distance_km)
            residuals[relation].append(np.log10(peak / median_peak))
    for relation, values in residuals.items():
        assert np.mean(values) == pytest.approx(0, abs=0.06)
        assert np.std(values) == pytest.approx(relation.sigma, abs=0.04)


def test_samples_are_independent_of_block_size_and_starting_sample(city):
    bursts = [draw_burst(city, 297.0, seed=1)]
    arguments = (city, bursts[0].node_indexes[0], [draw_quake(city, 1, 290.0)], bursts, 1)
    expected = join_samples([WaveformGenerator(*arguments).generate_block(0, 31000)])[:, 29600:]
    generator = WaveformGenerator(*arguments)
    blocks = [generator.generate_block(start, 7) for start in reversed(range(29600, 31000, 7))][::-1]
    assert blocks[0].start_time == 296.0
    assert np.array_equal(join_samples(blocks), expected)


def test_most_nodes_pick_p_and_few_pick_the_coda(city):
    errors_s, pick_count = [], 0
    for node_index, p_time in enumerate(compute_p_arrival_times(city, QUAKE)[:100]):
        block = WaveformGenerator(city, node_index, [QUAKE], [], seed=1).generate_block(0, 4000)
        arrival_times = pick_arrival_times([block])
        errors_s += [time - p_time for time in arrival_times if -0.15 < time - p_time < 0.8]
        pick_count += len(arrival_times)
    assert len(errors_s) > 80
    assert 0 < np.median(errors_s) < 0.15
    assert pick_count < 200


def test_household_noise_triggers_two_to_three_times_an_hour_unevenly(city):
    packets = [build_household_packets(city, node_index, 0, seed=1) for node_index in range(1000)]
    pick_counts = []
    for node_index in range(100):
        generator = WaveformGenerator(city, node_index, [], [], seed=1)
        for packet in packets[node_index]:
            sample_count = round((packet.end_time - packet.start_time + 10) * 100)
            block = generator.generate_block(round((packet.start_time - 10) * 100), sample_count)
            pick_counts.append(len(pick_arrival_times([block])))
    packet_counts = [len(node_packets) for node_packets in packets]
    assert 2 < np.mean(packet_counts) * np.mean(pick_counts) < 3
    assert max(packet_counts) > 15


@pytest.mark.parametrize("seed", range(4))
def test_burst_triggers_the_30_nearest_nodes(city, seed):
    # A node that a truck is already shaking may not pick the burst.
    city = replace(city, disturbances_per_hour=np.zeros(1000))
    burst = draw_burst(city, 8.0, seed)
    distances_km = compute_distances_km(city, city.stations[burst.node_indexes[0]])
    assert len(set(burst.node_indexes)) == 30
    assert distances_km[list(burst.node_indexes)].max() == pytest.approx(np.sort(distances_km)[29], rel=0.01)
    for node_index in burst.node_indexes:
        block = WaveformGenerator(city, node_index, [], [burst], seed).generate_block(0, 1200)
        assert any(7.9 < time < 10.0 for time in pick_arrival_times([block]))


def test_burst_schedule(city):
    start_times = [burst.start_time for burst in draw_bursts(city, 1800, seed=1)]
    short_run_times = [burst.start_time for burst in draw_bursts(city, 60, seed=1)]
    assert (count_burst_sources(1000), count_burst_sources(38000)) == (3, 20)
    assert len(start_times) == 30
    assert any(later - earlier < 0.3 for earlier, later in pairwise(start_times))
    assert len(short_run_times) == 3
    assert 8 <= min(short_run_times) <= max(short_run_times) < 60


def test_burst_in_a_small_network_stays_within_1_km():
    city = generate_city(100, "citywide", seed=1)
    for burst in draw_bursts(city, 600, seed=1):
        distances_km = compute_distances_km(city, city.stations[burst.node_indexes[0]])
        assert distances_km[list(burst.node_indexes)].max() < 1.01
