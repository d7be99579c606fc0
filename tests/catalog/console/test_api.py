import time
from unittest.mock import ANY

import numpy as np
import pytest
from msgspec.structs import replace

import quakemesh
from quakemesh.catalog.console import api
from quakemesh.catalog.console.node_health import survey_health
from quakemesh.catalog.database import open_database
from quakemesh.node.status import NodeStatus
from quakemesh.node.status_checks import check_status
from quakemesh.protocol.alerts import Epoch
from quakemesh.protocol.health import Activity, Health
from quakemesh.protocol.wire import PROTOCOL_VERSION
from quakemesh.seismology.alarm_area import ZONE_DISTANCES_KM, build_zone
from quakemesh.seismology.geometry import compute_distance_km
from quakemesh.seismology.ground_motion import predict_shaking
from quakemesh.seismology.types import Station
from quakemesh.simulation.city import generate_city_in_area
from support.catalog.network import GRID_STATIONS, OPERATOR_TOKEN, ORIGIN_TIME, SOLUTION, Network

PUBLIC_PATHS = {
    "/console/status",
    "/console/coverage",
    "/console/events",
    "/console/events/{event_id}/warnings",
}


def survey_network(network, now):
    with open_database(network.config) as database:
        return database.read(survey_health, network.roster, now, network.config.offline_timeout_s)


def list_problems(survey):
    return {problem: node_indexes for problem, node_indexes in survey.problems.items() if node_indexes}


async def test_only_the_public_routes_answer_without_a_token_and_they_hold_no_position(sqlite_network):
    network = sqlite_network
    await network.upload_records(0, certificates=(network.build_certificate("first"),))
    stations = [member.station for member in network.members]
    coordinates = {
        str(value)[:-2] for item in stations for value in (round(item.latitude, 6), round(item.longitude, 6))
    }
    for route in api.routes:
        path = route.path.format(event_id="first", node_index=0)
        status, body = await network.send_request(path)
        assert status == (200 if route.path in PUBLIC_PATHS else 401), path
        assert not any(coordinate in body.decode() for coordinate in coordinates), path
        assert (await network.send_request(path, token=OPERATOR_TOKEN))[0] == 200, path
    for path in ("/console/coverage", "/console/events/first/warnings"):
        assert (await network.send_request(f"{path}?detailed=true"))[0] == 401
    _, body = await network.send_request("/console/nodes", token=OPERATOR_TOKEN)
    assert all(coordinate in body.decode() for coordinate in coordinates)


@pytest.mark.parametrize(("backlog_count", "is_problem"), [(10, False), (11, True)])
def test_console_and_node_status_agree_on_a_backlog(tmp_path, backlog_count, is_problem):
    network, health = Network(tmp_path), Health(backlog_count=backlog_count)
    network.ingest_health([0], health)
    assert bool(survey_network(network, time.time()).problems["backlog"]) == is_problem
    (check,) = (item for item in check_status(NodeStatus(health=health)) if item.name == "backlog")
    assert (check.advice is not None) == is_problem


async def test_each_problem_is_attributed_to_its_node(sqlite_network):
    network, now = sqlite_network, time.time()
    network.write_roster()
    reports = [
        Health(
            clock_offset_s=0.03,
            sensor_state="ok",
            reachable_peer_count=3,
            roster_version=2,
            backlog_count=1,
            release=quakemesh.__version__,
            protocol_version=PROTOCOL_VERSION,
        ),
        Health(sensor_state="stalled"),
        Health(reachable_peer_count=0),
        Health(clock_offset_s=-0.4),
        Health(is_disk_ok=False),
        Health(backlog_count=500),
        Health(roster_version=1),
    ]
    for node_index, health in enumerate(reports):
        await network.upload_records(node_index, health=health)
    for node_index, age_s in ((7, 60), (8, 7200)):
        picks = tuple(network.build_pick(node_index, now - age_s - offset_s) for offset_s in range(30))
        await network.upload_records(node_index, picks=picks)

    survey = survey_network(network, now)

    assert list_problems(survey) == {
        "sensor": [1],
        "isolated": [2],
        "clock": [3],
        "disk": [4],
        "backlog": [5],
        "roster": [6],
        "noisy": [7],
        "offline": [9, 10, 11],
        "release": [1, 2, 3, 4, 5, 6, 7, 8],
    }
    assert survey.working_indexes.tolist() == [0, 4, 5, 6, 7, 8]
    assert survey_network(network, now + 600).problems["offline"] == list(range(12))


async def test_faulty_station_does_not_count_as_working(sqlite_network):
    reports = [
        *(Health(sensor_faults={name: "measurement"}) for name in ("delay", "scale", "noise", "tilt")),
        Health(is_cloned=True),
        Health(siren_failure="exited with code 1"),
        *[Health()] * 6,
    ]
    for node_index, health in enumerate(reports):
        await sqlite_network.upload_records(
            node_index,
            health=replace(health, release=quakemesh.__version__, protocol_version=PROTOCOL_VERSION),
        )
    survey = survey_network(sqlite_network, time.time())
    expected = {"sensor_time": [0], "calibration": [1, 2], "tilted": [3], "cloned": [4], "siren": [5]}
    assert list_problems(survey) == expected
    assert survey.working_indexes.tolist() == [3, *range(6, 12)]
    assert survey.sensing_indexes.tolist() == [3, *range(5, 12)]


def test_wrong_sign_in_an_existing_roster_is_a_problem(tmp_path):
    stations = GRID_STATIONS.copy()
    stations[4] = replace(stations[4], longitude=-stations[4].longitude)
    assert survey_network(Network(tmp_path, stations), time.time()).problems["position"] == [4]


async def test_aftershocks_that_trigger_every_node_make_none_noisy(sqlite_network):
    network, now = sqlite_network, time.time()
    for node_index in range(12):
        picks = tuple(network.build_pick(node_index, now - 100 * number) for number in range(30))
        await network.upload_records(node_index, picks=picks)
    assert survey_network(network, now).problems["noisy"] == []


@pytest.mark.parametrize(("online_count", "expected_coverage"), [(3, "none"), (12, "full")])
async def test_coverage_counts_only_working_nodes(sqlite_network, online_count, expected_coverage):
    for node_index in range(online_count):
        await sqlite_network.upload_records(node_index)
    coverage = await sqlite_network.fetch_json("/console/coverage")
    assert (coverage["working_count"], coverage["node_count"]) == (online_count, 12)
    assert {area["coverage"] for area in coverage["areas"]} == {expected_coverage}


async def test_warning_time_starts_at_the_first_alert_of_any_merged_id(sqlite_network):
    network = sqlite_network
    certificates = (
        network.build_certificate("merged"),
        network.build_certificate("survivor", revision=9, linked_event_ids=("merged",)),
    )
    await network.upload_records(0, certificates=certificates)
    areas = (await network.fetch_json("/console/events/survivor/warnings"))["areas"]
    assert areas
    for area in areas:
        distance_km = compute_distance_km(
            SOLUTION.latitude, SOLUTION.longitude, area["latitude"], area["longitude"]
        )
        assert area["warning_s"] == pytest.approx((distance_km**2 + 8**2) ** 0.5 / 3.5 - 2, abs=0.01)


async def test_warning_time_starts_at_the_version_that_sounds_and_residents_need_a_gateway(tmp_path):
    def build_version(event_id, revision, radius_km, **fields):
        area = build_zone(37.88, -122.12, np.where(radius_km >= ZONE_DISTANCES_KM, 4.2, 1))
        return network.build_certificate(event_id, revision, alarm_area=area, **fields)

    async def fetch_delays(field):
        """Return the seconds from the origin to the alarm in each area, the nearest first."""
        areas = (await network.fetch_json("/console/events/e/warnings"))["areas"]
        areas.sort(key=lambda area: compute_distance_km(37.88, -122.12, area["latitude"], area["longitude"]))
        assert [area["is_in_alarm_area"] for area in areas] == [True, True, True, False]
        times = [
            predict_shaking(SOLUTION, area["latitude"], area["longitude"]).s_arrival_time for area in areas
        ]
        return [
            None if area[field] is None else round(time - area[field] - ORIGIN_TIME, 1)
            for time, area in zip(times, areas, strict=True)
        ]

    network = Network(tmp_path)
    network.members[6] = replace(network.members[6], is_gateway=True)
    network.write_roster(Epoch(0, (0, 1, 2, 3, 4)))  # The random committee could include the gateway.
    versions = [build_version("e", 1, -1), build_version("e", 2, 3), build_version("e", 4, 6)]
    async with network.serve_catalog():
        await network.upload_records(0, certificates=versions)
        assert await fetch_delays("warning_s") == [3, 5, 5, None]
        assert await fetch_delays("resident_warning_s") == [None] * 4
        activity = Activity(warnings=(("e", round(1000 * (ORIGIN_TIME + 3.5))),))
        await network.upload_records(6, health=Health(activity=activity))
        assert await fetch_delays("resident_warning_s") == [3.5, 5, 5, None]
        assert await fetch_delays("warning_s") == [3, 5, 5, None]


async def test_each_side_of_a_partition_is_timed_from_its_own_alert(sqlite_network):
    network = sqlite_network

    def build_certificate(event_id, node_indexes, revision, **fields):
        evidence = tuple(network.build_pick(index, ORIGIN_TIME + 1.5) for index in node_indexes)
        epoch = Epoch(0, node_indexes, emergency=True)
        return network.build_certificate(event_id, revision, epoch=epoch, evidence=evidence, **fields)

    certificates = (
        build_certificate("west", (0, 1, 4, 8), 1),
        build_certificate("east", (2, 3, 7, 11), 4),
        network.build_certificate("west", 9, linked_event_ids=("east",)),
    )
    await network.upload_records(0, certificates=certificates)
    delays_s = set()
    for area in (await network.fetch_json("/console/events/west/warnings"))["areas"]:
        s_arrival_time = predict_shaking(SOLUTION, area["latitude"], area["longitude"]).s_arrival_time
        delays_s.add((area["longitude"], round(s_arrival_time - area["warning_s"] - ORIGIN_TIME)))
    assert delays_s == {(-122.125, 2), (-122.075, 5)}


async def test_arrivals_include_the_evidence_and_exclude_picks_outside_the_window(sqlite_network):
    network = sqlite_network
    station = network.members[0].station
    solution = replace(SOLUTION, latitude=station.latitude, longitude=station.longitude)
    picks = tuple(network.build_pick(8, ORIGIN_TIME + delay_s) for delay_s in (3.5, 50, 500))
    await network.upload_records(
        8, picks=picks, certificates=(network.build_certificate("first", solution=solution),)
    )
    arrivals = (await network.fetch_json("/console/events/first/arrivals", OPERATOR_TOKEN))["arrivals"]
    assert sorted(
        (item["node_index"], item["distance_km"], item["travel_time_s"], item["role"]) for item in arrivals
    ) == [
        (0, 0.0, 1.5, "evidence"),
        (1, 1.76, 1.5, "evidence"),
        (4, 2.22, 1.5, "evidence"),
        (5, 2.83, 1.5, "evidence"),
        (8, 4.45, 3.5, "s_wave"),
        (8, 4.45, 50.0, "other"),
    ]


async def test_later_move_changes_neither_the_arrivals_nor_the_warning_times_of_an_event(sqlite_network):
    network = sqlite_network
    for event_id, node_indexes, revision in (("west", (0, 1, 4, 8), 1), ("east", (2, 3, 7, 11), 4)):
        evidence = tuple(network.build_pick(index, ORIGIN_TIME + 1.5) for index in node_indexes)
        epoch = Epoch(0, node_indexes, emergency=True)
        certificate = network.build_certificate(event_id, revision, epoch=epoch, evidence=evidence)
        await network.upload_records(0, certificates=[certificate])
    merge = network.build_certificate("west", 9, linked_event_ids=("east",))
    await network.upload_records(0, certificates=[merge])
    paths = [f"/console/events/west/{name}" for name in ("arrivals", "warnings")]
    expected = [await network.fetch_json(path, OPERATOR_TOKEN) for path in paths]

    members = network.members
    for west, east in ((0, 3), (1, 2), (4, 7), (8, 11)):
        members[west], members[east] = (
            replace(
                members[index],
                station=replace(members[other].station, node_id=members[index].station.node_id),
            )
            for index, other in ((west, east), (east, west))
        )
    await network.publish_roster()

    expected[0]["moved_nodes"] = ANY
    assert [await network.fetch_json(path, OPERATOR_TOKEN) for path in paths] == expected


async def test_invalid_parameters_are_refused(sqlite_network):
    expected_statuses = {
        "nodes/12": 404,
        "nodes/-1": 400,
        "picks?after=x": 400,
        "events/unknown/arrivals": 404,
    }
    for path, expected_status in expected_statuses.items():
        assert (await sqlite_network.send_request(f"/console/{path}", token=OPERATOR_TOKEN))[
            0
        ] == expected_status


async def test_warning_map_keeps_the_areas_of_its_time(sqlite_network):
    network, path = sqlite_network, "/console/events/first/warnings?detailed=true"
    await network.upload_records(0, certificates=[network.build_certificate("first")])
    expected = await network.fetch_json(path, OPERATOR_TOKEN)
    network.members[8:] = [replace(member, is_revoked=True) for member in network.members[8:]]
    await network.publish_roster()
    assert await network.fetch_json(path, OPERATOR_TOKEN) == expected


async def test_unknown_parameter_is_refused(sqlite_network):
    paths = [route.path.format(event_id="first", node_index=0) for route in api.routes]
    for path in (*paths, "/v1/coverage", "/v1/feeds/all_day.geojson"):
        status, body = await sqlite_network.send_request(f"{path}?minmagnitude=7", token=OPERATOR_TOKEN)
        assert (status, b"minmagnitude" in body) == (400, True), path


async def test_quarantine_counts_as_lost_coverage(tmp_path):
    network = Network(tmp_path, generate_city_in_area(30, 400, seed=1).stations)
    network.ingest_health(range(30), Health())
    async with network.serve_catalog():
        assert not (await network.fetch_json("/v1/coverage"))["has_coverage_outage"]
        for index in network.roster.stations.longitude.argsort()[10:]:
            network.members[index] = replace(network.members[index], is_quarantined=True)
        await network.publish_roster()
        assert (await network.fetch_json("/v1/coverage"))["has_coverage_outage"]
        assert (await network.fetch_json("/console/problems", OPERATOR_TOKEN))["covered_area_count"]


def test_report_from_when_the_clock_was_ahead_does_not_keep_a_node_online(tmp_path):
    network = Network(tmp_path)
    network.ingest_health(range(12), Health())
    assert len(survey_network(network, time.time() - 86_400).problems["offline"]) == 12


async def test_side_of_a_partition_without_an_alert_has_no_warning_time(network):
    for node_index in (2, 3, 6, 7, 10, 11):
        await network.upload_records(node_index, health=Health(uptime_s=60, activity=Activity()))
    for node_index in (0, 1, 4, 5, 8, 9):
        warnings = (("west", round(time.time() * 1000)),) * (node_index != 9)
        await network.upload_records(node_index, health=Health(uptime_s=60, activity=Activity((), warnings)))
    epoch, solution = Epoch(0, (0, 1, 4), emergency=True), replace(SOLUTION, origin_time=time.time())
    await network.upload_records(
        0, certificates=[network.build_certificate("west", epoch=epoch, solution=solution)]
    )
    areas = (await network.fetch_json("/console/events/west/warnings"))["areas"]
    assert {area["longitude"] for area in areas if area["warning_s"] is None} == {-122.075}


async def test_quorum_beyond_the_coverage_radius_is_shown_for_areas_and_partitions(tmp_path):
    corners = [(0, 0), (0, 0.1), (0.08, 0), (0.08, 0.1), (0.8, 0)]
    stations = [
        Station(f"n{index}", f"s{index}", 37.8 + north, -122.2 + east, 0)
        for index, (north, east) in enumerate(corners)
    ]
    network = Network(tmp_path, stations)
    network.ingest_health(range(4), Health(is_committee_reachable=False, upstream_peers=(0,)))
    async with network.serve_catalog():
        problems = await network.fetch_json("/console/problems", OPERATOR_TOKEN)
        areas = (await network.fetch_json("/console/coverage"))["areas"]
    assert problems["partitions"] == [{"node_count": 4, "has_quorum": True}]
    assert any(area["coverage"] == "none" and area["latitude"] < 38 for area in areas)
    for area in areas:
        assert (area["coverage"] != "none" or "has_distant_quorum" in area) == (area["latitude"] < 38)
