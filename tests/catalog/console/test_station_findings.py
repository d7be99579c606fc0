"""From the stored picks of several quakes to a station's problem in the console."""

import re
import time

from msgspec.structs import astuple, replace

from quakemesh.catalog.console.node_health import survey_health
from quakemesh.catalog.database import insert_rows, open_database
from quakemesh.catalog.schema import recordings
from quakemesh.seismology.geometry import KM_PER_DEGREE
from quakemesh.seismology.quorum import select_quorum
from quakemesh.seismology.types import Solution
from quakemesh.simulation.city import generate_city_in_area
from quakemesh.simulation.quake import compute_p_arrival_times, compute_s_arrival_times, draw_quake
from support.catalog.network import ORIGIN_TIME, Network

CITY = generate_city_in_area(30, 600, seed=1, site_delay_s=0.15)
MISPLACED, SLOW_CLOCK, HIGH_GAIN, PICKS_ONLY_S, HEALTHY = range(5)


def move_node(network, node_index, north_km):
    member = network.members[node_index]
    station = replace(member.station, latitude=member.station.latitude + north_km / KM_PER_DEGREE)
    network.members[node_index] = replace(member, station=station)
    network.write_roster()


def record_quake(network, number):
    quake = replace(draw_quake(CITY, number, 0.0), origin_time=ORIGIN_TIME + 1000 * number)
    times = compute_p_arrival_times(CITY, quake)
    times[SLOW_CLOCK] -= 1.5
    times[PICKS_ONLY_S] = compute_s_arrival_times(CITY, quake)[PICKS_ONLY_S]
    picks = [network.build_pick(*item) for item in enumerate(times.tolist())]
    quorum = select_quorum(network.roster.stations, [pick.to_observation() for pick in picks[HEALTHY + 1 :]])
    certificate = network.build_certificate(
        f"e{number}",
        solution=Solution(*astuple(quake), 1.0, 1.0, 0.3, len(picks)),
        evidence=tuple(picks[item.node_index] for item in quorum),
    )
    network.ingest_records(picks, (certificate,))
    rows = [
        (index, f"e{number}", 0, 0, (100 if index == HIGH_GAIN else 1) / (time - quake.origin_time), None)
        for index, time in enumerate(compute_p_arrival_times(CITY, quake).tolist())
    ]
    with open_database(network.config) as database:
        database.write(insert_rows, recordings, recordings.c.keys()[: len(rows[0])], rows)


def review_network(network):
    network.review_picks()
    with open_database(network.config) as database:
        return database.read(survey_health, network.roster, time.time(), 1e6)


def test_faulty_stations_are_flagged_until_moved_and_a_real_move_is_no_fault(tmp_path, database_url):
    network = Network(tmp_path, CITY.stations, database_url=database_url)
    move_node(network, MISPLACED, -8)
    for number in range(6):
        record_quake(network, number)
    survey = review_network(network)
    assert (survey.problems["position"], survey.problems["amplitude"]) == (
        [MISPLACED, SLOW_CLOCK],
        [HIGH_GAIN],
    )
    assert re.search(r"about (6|8|10) km further north$", survey.list_findings(MISPLACED)[0])
    assert survey.list_findings(SLOW_CLOCK)[0].endswith("s early")
    assert re.search(r" (8|9|10|11)\d times stronger", survey.list_findings(HIGH_GAIN)[0])

    move_node(network, MISPLACED, 8)
    move_node(network, HEALTHY, 10)
    assert review_network(network).problems["position"] == [SLOW_CLOCK]
    record_quake(network, 6)
    assert review_network(network).problems["position"] == [SLOW_CLOCK]
