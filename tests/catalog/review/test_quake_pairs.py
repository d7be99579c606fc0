"""Stored picks have no phase hint, so the P wave of one quake can look like the S wave of the one before."""

import pytest
from msgspec.structs import replace

from quakemesh.catalog.database import open_database
from quakemesh.catalog.event_store import EventQuery, select_events
from quakemesh.seismology.geometry import compute_distance_km
from quakemesh.simulation.city import generate_city_in_area
from quakemesh.simulation.quake import Quake, compute_p_arrival_times
from support.catalog.network import ORIGIN_TIME, SOLUTION, Network


def review_pair(directory, seed, interval_s, certified_indexes, uncertainty_km=100.0):
    """Return each event's origin time after the first quake's, and its error in km. No S wave triggers."""
    city = generate_city_in_area(14, 100.0, seed)
    network = Network(directory, city.stations)
    position = {"latitude": city.projection.latitude + 0.08, "longitude": city.projection.longitude}
    for index, origin_time in enumerate((ORIGIN_TIME, ORIGIN_TIME + interval_s)):
        arrival_times = compute_p_arrival_times(city, Quake(origin_time, *position.values(), 8.0, 4.5))
        picks = [network.build_pick(*item, peak_amplitude=0.05) for item in enumerate(arrival_times.tolist())]
        solution = replace(
            SOLUTION, origin_time=origin_time, horizontal_uncertainty_km=uncertainty_km, **position
        )
        certificate = network.build_certificate(f"e{index}", solution=solution, evidence=tuple(picks[:4]))
        network.ingest_records(picks, [certificate] * (index in certified_indexes))
    network.review_picks()
    with open_database(network.config) as database:
        solutions = [event.solution for event in database.read(select_events, EventQuery(descending=False))]
    return [
        (
            item.origin_time - ORIGIN_TIME,
            compute_distance_km(item.latitude, item.longitude, *position.values()),
        )
        for item in solutions
    ]


@pytest.mark.parametrize(("seed", "interval_s"), [(0, 15), (1, 15), (3, 8)])
def test_certified_quake_is_not_the_s_wave_of_an_earlier_one(tmp_path, seed, interval_s):
    delays_s, errors_km = zip(*review_pair(tmp_path, seed, interval_s, (0, 1)), strict=True)
    assert delays_s == pytest.approx([0, interval_s], abs=3) and max(errors_km) < 15


def test_alert_does_not_take_the_solution_of_an_earlier_quake(tmp_path):
    delay_s, _ = review_pair(tmp_path, 1, 15, (1,))[-1]
    assert delay_s == pytest.approx(15, abs=3)


def test_less_certain_review_does_not_replace_the_alerts_hypocenter(tmp_path):
    _, error_km = review_pair(tmp_path, 0, 15, (0,), uncertainty_km=10.0)[0]
    assert error_km < 15


def test_pair_without_any_alert_is_listed_and_located(tmp_path):
    assert [error_km < 15 for _, error_km in review_pair(tmp_path, 0, 15, ())] == [True, True]
