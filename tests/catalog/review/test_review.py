"""Stored picks are associated with events, refine them, and reveal quakes that had no alert."""

import numpy as np
import pytest
from msgspec.structs import replace

from quakemesh.catalog.database import open_database
from quakemesh.catalog.event_store import EventQuery, find_event, select_events
from quakemesh.catalog.pick_store import PickQuery, select_picks
from quakemesh.catalog.review.reconciliation import reconcile_events
from quakemesh.catalog.review.rejected_clusters import select_rejected_clusters
from quakemesh.catalog.review.windows import WINDOW_S, Window
from quakemesh.protocol.health import Health
from quakemesh.replay.rejections import VERDICT_EXPLANATIONS
from quakemesh.seismology.geometry import compute_distance_km
from quakemesh.seismology.quorum import select_quorum
from quakemesh.simulation.city import generate_city
from quakemesh.simulation.quake import Quake, compute_p_arrival_times, compute_s_arrival_times
from support.catalog.network import ORIGIN_TIME, SOLUTION, Network
from support.waiting import wait_until

CITY = generate_city(120, "citywide", seed=1)
QUAKE = Quake(ORIGIN_TIME, CITY.projection.latitude + 0.03, CITY.projection.longitude, 8.0, 4.5)


@pytest.fixture
def network(tmp_path, database_url):
    return Network(tmp_path, CITY.stations, database_url=database_url)


@pytest.fixture
def database(network):
    with open_database(network.config) as database:
        yield database


def build_picks(network, arrival_times):
    return [
        network.build_pick(index, time)
        for index, time in enumerate((arrival_times + CITY.clock_offset_s).tolist())
    ]


def build_noise_picks(network):
    return build_picks(network, ORIGIN_TIME + np.random.default_rng(1).uniform(-700, 700, len(CITY.stations)))


def build_rough_certificate(network, picks, **alert_fields):
    quorum = select_quorum(network.roster.stations, [pick.to_observation() for pick in picks])
    solution = replace(SOLUTION, latitude=QUAKE.latitude + 0.04, longitude=QUAKE.longitude)
    evidence = tuple(picks[item.node_index] for item in quorum)
    return network.build_certificate("e1", solution=solution, evidence=evidence, **alert_fields)


def compute_error_km(event):
    return compute_distance_km(
        event.solution.latitude, event.solution.longitude, QUAKE.latitude, QUAKE.longitude
    )


def test_quake_in_backlog_becomes_one_event_and_is_linked_to_a_late_certificate(network, database):
    network.ingest_records(build_noise_picks(network))
    network.review_picks()
    assert database.read(select_events, EventQuery()) == []
    picks = build_picks(network, compute_p_arrival_times(CITY, QUAKE))
    for part in (picks[::2], picks[1::2], build_picks(network, compute_s_arrival_times(CITY, QUAKE))):
        network.ingest_records(part)
        network.review_picks()
    (event,) = database.read(select_events, EventQuery(include_merged=True))
    assert (event.source, event.alert.status, event.alert.version) == ("backlog", "active", 0)
    assert compute_error_km(event) < 2
    network.ingest_records(certificates=[build_rough_certificate(network, picks)])
    network.review_picks()
    assert database.read(find_event, event.event_id).event_id == "e1"
    assert len(database.read(select_events, EventQuery())) == 1
    assert {item.pick for item in database.read(select_picks, PickQuery(event_id="e1"))} == set(picks)


def test_late_picks_refine_the_hypocenter_but_not_the_certified_version(network, database):
    picks = build_picks(network, compute_p_arrival_times(CITY, QUAKE))
    certificate = build_rough_certificate(network, picks)
    network.ingest_records(certificate.alert.evidence, [certificate])
    network.review_picks(ORIGIN_TIME + 10)
    assert compute_error_km(database.read(find_event, "e1")) > 4
    assert len(database.read(select_picks, PickQuery(event_id="e1"))) == 4
    network.ingest_records(picks)
    network.review_picks()
    (event,) = database.read(select_events, EventQuery(include_merged=True))
    assert compute_error_km(event) < 2
    assert (event.alert, event.solution.magnitude) == (certificate.alert, SOLUTION.magnitude)


def test_cancelled_alert_does_not_return_as_a_backlog_event(network, database):
    picks = build_picks(network, compute_p_arrival_times(CITY, QUAKE))
    network.ingest_records(picks, [build_rough_certificate(network, picks, status="cancelled")])
    network.review_picks()
    assert database.read(select_events, EventQuery(include_cancelled=False)) == []


def test_recent_quake_waits_for_its_certificate(network, database):
    network.ingest_records(build_picks(network, compute_p_arrival_times(CITY, QUAKE)))
    network.review_picks(ORIGIN_TIME + 30)
    assert database.read(select_events, EventQuery()) == []
    network.review_picks(ORIGIN_TIME + 200)
    assert len(database.read(select_events, EventQuery())) == 1


def test_quakes_at_window_boundaries_are_found_once(network, database):
    boundary_time = ORIGIN_TIME // WINDOW_S * WINDOW_S
    for index, offset_s in enumerate((-4.0, -2.0, -1.5, 0.0)):
        quake = replace(QUAKE, origin_time=boundary_time + 2 * index * WINDOW_S + offset_s)
        for compute_times in (compute_p_arrival_times, compute_s_arrival_times):
            network.ingest_records(build_picks(network, compute_times(CITY, quake)))
    network.review_picks()
    assert len(database.read(select_events, EventQuery(include_merged=True))) == 4


def test_backlog_event_is_withdrawn_while_the_picks_do_not_support_it(database):
    window, now = Window(int(ORIGIN_TIME // WINDOW_S), 0), ORIGIN_TIME + 1000
    (event,) = database.write(reconcile_events, window, [SOLUTION], now)
    for solutions, expected_status in (([], "cancelled"), ([SOLUTION], "active")):
        assert len(database.write(reconcile_events, window, solutions, now)) == 1
        assert database.read(find_event, event.event_id).alert.status == expected_status


def test_event_in_a_swarm_does_not_take_the_solution_of_the_next_quake(network, database):
    window, now = Window(int(ORIGIN_TIME // WINDOW_S), 0), ORIGIN_TIME + 1000
    first = replace(SOLUTION, horizontal_uncertainty_km=30.0)
    second = replace(SOLUTION, origin_time=ORIGIN_TIME + 8, separation_ms=8000)
    network.ingest_records(
        certificates=[
            network.build_certificate(name, solution=solution)
            for name, solution in (("e1", first), ("e2", second))
        ]
    )
    refined = [
        replace(item, horizontal_uncertainty_km=1.0, depth_uncertainty_km=1.0, site_count=50, separation_ms=0)
        for item in (first, second)
    ]
    # The picks of the first quake are uploaded last.
    for solutions in (refined[1:], refined):
        events = database.write(reconcile_events, window, solutions, now)
        assert {event.event_id: event.solution.origin_time - ORIGIN_TIME for event in events} == {
            "e1": 0,
            "e2": 8,
        }
    assert all(event.is_refined for event in events)


@pytest.mark.parametrize(("magnitude", "expected_count"), [(7.0, 1), (4.0, 2)])
def test_later_part_of_a_certified_rupture_is_no_backlog_event(network, database, magnitude, expected_count):
    window = Window(int(ORIGIN_TIME // WINDOW_S), 0)
    first = replace(SOLUTION, magnitude=magnitude, horizontal_uncertainty_km=1.0, depth_uncertainty_km=1.0)
    later = replace(first, origin_time=ORIGIN_TIME + 12, separation_ms=12_000)
    network.ingest_records(certificates=[network.build_certificate("e1", solution=first)])
    assert len(database.write(reconcile_events, window, [first, later], ORIGIN_TIME + 1000)) == expected_count


async def test_running_catalog_reviews_its_backlog(tmp_path):
    network = Network(tmp_path, CITY.stations)
    network.ingest_records(build_picks(network, compute_p_arrival_times(CITY, QUAKE)))

    async def fetch_events():
        return (await network.fetch_json("/v1/events"))["events"]

    async with network.serve_catalog():
        assert [event["source"] for event in await wait_until(fetch_events)] == ["backlog"]


def build_bus_picks(network, start_time):
    """Return one pick from each of the 30 nodes nearest to the first, at random times within 2 s."""
    stations = network.roster.stations
    distances_km = compute_distance_km(
        stations.latitude[0], stations.longitude[0], stations.latitude, stations.longitude
    )
    delays_s = np.random.default_rng(1).uniform(0, 2, 30).tolist()
    return [
        network.build_pick(index, start_time + delay_s, peak_amplitude=0.03)
        for index, delay_s in zip(distances_km.argsort().tolist(), delays_s, strict=False)
    ]


def test_bus_is_listed_once_as_a_rejected_cluster_before_its_window_ends(tmp_path, database_url):
    network = Network(tmp_path, generate_city(300, "district", seed=1).stations, database_url=database_url)
    network.ingest_records(build_bus_picks(network, ORIGIN_TIME))
    station = network.members[0].station
    with open_database(network.config) as database:
        for age_s in (15, 300):
            network.review_picks(ORIGIN_TIME + age_s)
            (cluster,) = database.read(select_rejected_clusters, 10)
            assert (
                compute_distance_km(cluster.latitude, cluster.longitude, station.latitude, station.longitude)
                < 1
            )
            assert cluster.reason in VERDICT_EXPLANATIONS.values()


@pytest.mark.parametrize("delay_s", [25, 45])
def test_bus_soon_after_a_quake_is_listed_but_the_quake_is_not(tmp_path, delay_s):
    city = generate_city(300, "district", seed=1)
    network = Network(tmp_path, city.stations)
    for arrival_times in (compute_p_arrival_times(city, QUAKE), compute_s_arrival_times(city, QUAKE)):
        network.ingest_records([network.build_pick(*item) for item in enumerate(arrival_times.tolist())])
    network.ingest_records(build_bus_picks(network, ORIGIN_TIME + delay_s))
    network.review_picks(ORIGIN_TIME + 300)
    with open_database(network.config) as database:
        (cluster,) = database.read(select_rejected_clusters, 10)
    assert cluster.time == pytest.approx(ORIGIN_TIME + delay_s, abs=2)


def test_picks_of_quarantined_nodes_make_no_backlog_event(network, database):
    network.members[3:] = [replace(member, is_quarantined=True) for member in network.members[3:]]
    network.write_roster()
    network.ingest_records(build_picks(network, compute_p_arrival_times(CITY, QUAKE)))
    network.review_picks()
    assert database.read(select_events, EventQuery()) == []


@pytest.mark.parametrize(
    ("health", "expected_provisional_flags"),
    [
        (Health(sensor_state="ok"), []),
        (Health(sensor_state="ok", sensor_faults={"tilt": "89°"}), []),
        (Health(sensor_state="absent"), [False]),
        (Health(sensor_state="ok", sensor_faults={"scale": "gravity reads 0.1 m/s²"}), [False]),
        (Health(sensor_state="ok", is_cloned=True), [False]),
        pytest.param(None, [True], id="never started"),
    ],
)
def test_only_the_silence_of_working_sensors_refutes_a_quake(tmp_path, health, expected_provisional_flags):
    city = generate_city(300, "district", seed=1)
    network = Network(tmp_path, city.stations)
    if health is not None:
        network.ingest_health(range(300), health)
    arrivals = list(enumerate(compute_p_arrival_times(city, QUAKE).tolist()))
    network.ingest_records([network.build_pick(*arrival) for arrival in arrivals[::20]])
    network.review_picks()
    with open_database(network.config) as database:
        events = database.read(select_events, EventQuery(include_provisional=True))
    assert [event.is_provisional for event in events] == expected_provisional_flags


@pytest.mark.parametrize(("delay_s", "may_be_coda"), [(25, True), (90, False)])
def test_cluster_in_the_coda_of_a_large_quake_is_listed_as_such(tmp_path, delay_s, may_be_coda):
    network = Network(tmp_path, generate_city(300, "district", seed=1).stations)
    station = network.members[0].station
    solution = replace(SOLUTION, latitude=station.latitude, longitude=station.longitude, magnitude=6.2)
    certificates = [network.build_certificate("large", solution=solution)]
    network.ingest_records(build_bus_picks(network, ORIGIN_TIME + delay_s), certificates)
    network.review_picks(ORIGIN_TIME + 400)
    with open_database(network.config) as database:
        (cluster,) = database.read(select_rejected_clusters, 10)
    assert ("coda of event large" in cluster.reason) == may_be_coda
