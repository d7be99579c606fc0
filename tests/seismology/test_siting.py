import itertools

import numpy as np
import pytest

from quakemesh.seismology.geometry import LocalProjection
from quakemesh.seismology.siting import Population, SitingModel, select_nearby_population
from quakemesh.seismology.types import StationTable

PROJECTION = LocalProjection(-41.3, 179.95)
"""Every layout crosses the antimeridian."""


def build_stations(points, site_indexes=None):
    points = np.array(points, dtype=complex)
    sites = np.arange(len(points)) if site_indexes is None else np.array(site_indexes)
    return StationTable(*PROJECTION.to_degrees(points.real, points.imag), np.zeros(len(points)), sites)


def build_population(points, counts):
    points = np.array(points, dtype=complex)
    return Population(*PROJECTION.to_degrees(points.real, points.imag), np.array(counts, dtype=float))


def get_point(suggestion):
    return complex(*PROJECTION.to_km(suggestion.latitude, suggestion.longitude))


def compute_expected_time_s(nodes, sites, homes, counts):
    """Try every set of four nodes, on a finer grid of epicenters."""
    axis = np.arange(-70, 70, 0.7)
    epicenters, nodes = (axis[:, None] + 1j * axis).ravel(), np.array(nodes, dtype=complex)
    quorum_km = np.full(len(epicenters), np.inf)
    for indexes in map(list, itertools.combinations(range(len(nodes)), 4)):
        if (
            len({sites[index] for index in indexes}) >= 3
            and abs(nodes[indexes, None] - nodes[indexes]).max() <= 15
        ):
            quorum_km = np.minimum(quorum_km, abs(epicenters[:, None] - nodes[indexes]).max(axis=1))
    home_km = abs(epicenters[:, None] - np.array(homes))
    times_s = np.hypot(home_km, 10) / 3.5 - np.hypot(quorum_km, 10)[:, None] / 6 - 2
    return np.average(times_s.clip(0), weights=(home_km <= 30) * counts)


@pytest.mark.parametrize("seed", range(4))
def test_times_and_gains_match_an_exhaustive_computation(seed):
    rng = np.random.default_rng(seed)
    nodes, homes = (rng.uniform(-size, size, (count, 2)) @ [1, 1j] for size, count in ((4, 6), (14, 150)))
    sites, counts = [0, 0, 0, 1, 2, 3], rng.lognormal(5, 1.5, len(homes))
    model = SitingModel(build_stations(nodes, sites), build_population(homes, counts))
    time_s = model.compute_warning_time_s()
    assert time_s == pytest.approx(compute_expected_time_s(nodes, sites, homes, counts), rel=0.03)
    suggestions = model.add_best_positions(3)
    assert model.compute_warning_time_s() == pytest.approx(time_s + sum(item.gain_s for item in suggestions))
    nodes = [*nodes, *(get_point(item) for item in suggestions for _ in range(item.node_count))]
    expected_s = compute_expected_time_s(nodes, [*sites, *range(4, len(nodes))], homes, counts)
    assert model.compute_warning_time_s() == pytest.approx(expected_s, rel=0.05)
    assert expected_s > 1.05 * time_s


@pytest.mark.parametrize(("sites", "has_quorum"), [([0, 0, 1, 2], True), ([0, 0, 1, 1], False)])
def test_quorum_needs_three_sites(sites, has_quorum):
    model = SitingModel(build_stations([0, 0.01, 3, 3j], sites), build_population([1], [100]))
    assert (model.compute_warning_time_s() > 0) == has_quorum


@pytest.mark.parametrize("town_node_count", range(4))
def test_town_without_a_quorum_gets_the_nodes_that_complete_one(town_node_count):
    stations = build_stations([0, 2, 2j, 2 + 2j, *(45 + 1j * index for index in range(town_node_count))])
    (suggestion,) = SitingModel(stations, build_population([1, 45], [1000, 5000])).add_best_positions(1)
    assert (get_point(suggestion), suggestion.node_count) == (pytest.approx(45), 4 - town_node_count)


@pytest.mark.parametrize("larger_town", [-40, 40])
def test_town_with_more_residents_ranks_first(larger_town):
    population = build_population([larger_town, -larger_town], [9000, 3000])
    suggestions = SitingModel(build_stations([0, 2, 2j, 2 + 2j]), population).add_best_positions(5)
    assert list(map(get_point, suggestions)) == pytest.approx([larger_town, -larger_town])


def test_residents_of_other_regions_are_left_out():
    population = build_population([3, 40j, 70, 900, 5], [1, 2, 4, 8, 0])
    assert select_nearby_population(build_stations([0]), population).resident_count.tolist() == [1, 2]


@pytest.mark.parametrize(("resident_count", "is_suggested"), [(199, False), (200, True)])
def test_nodes_are_suggested_only_where_hosts_can_be_found(resident_count, is_suggested):
    population = build_population([1, 20], [50_000, resident_count])
    suggestions = SitingModel(build_stations([0, 2, 2j, 2 + 2j]), population).add_best_positions(5)
    assert (pytest.approx(20) in map(get_point, suggestions)) == is_suggested
