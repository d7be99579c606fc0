"""A node that is not known to have been off may have been a silent observer."""

from unittest.mock import Mock

import pytest

from quakemesh.catalog import ingest
from quakemesh.catalog.database import open_database
from quakemesh.catalog.node_store import select_node_statuses
from quakemesh.protocol.health import Activity, Health
from quakemesh.protocol.upload import Cursor, Upload
from quakemesh.simulation.city import generate_city
from quakemesh.simulation.quake import Quake, compute_p_arrival_times
from support.catalog.network import ORIGIN_TIME, Network

CITY = generate_city(300, "district", seed=1)
NODES = range(len(CITY.stations))
PICKING_NODES = NODES[::20]
SILENT_NODES = sorted(set(NODES) - set(PICKING_NODES))
QUAKE = Quake(ORIGIN_TIME, CITY.projection.latitude + 0.03, CITY.projection.longitude, 8.0, 4.5)


@pytest.fixture
def network(tmp_path, database_url):
    return Network(tmp_path, CITY.stations, database_url=database_url)


def upload_reports(network, node_indexes, delay_s, health, picks=()):
    with open_database(network.config) as database, pytest.MonkeyPatch.context() as patch:
        patch.setattr(ingest, "time", Mock(time=lambda: ORIGIN_TIME + delay_s))
        cursors = {item.node_index: item.cursor for item in database.read(select_node_statuses)}
        uploads = {
            index: Upload(
                cursors.get(index, Cursor()),
                None,
                [pick for pick in picks if pick.node_index == index],
                health=health,
            )
            for index in node_indexes
        }
        ingest.ingest_uploads(database, network.roster, uploads)


def build_wave_picks(network, node_indexes):
    arrival_times = compute_p_arrival_times(CITY, QUAKE).tolist()
    return [network.build_pick(index, arrival_times[index]) for index in node_indexes]


async def fetch_events(network, include_provisional):
    async with network.serve_catalog():
        path = f"/v1/events?include_provisional={str(include_provisional).lower()}"
        return [(item["status"], item["provisional"]) for item in (await network.fetch_json(path))["events"]]


@pytest.mark.parametrize("sensor_state", ["ok", "absent"])
async def test_backlog_from_before_the_first_recorded_run_lists_no_noise(network, sensor_state):
    """As in `reconnect-storm`, every node has just started, and a few hold older picks that fit a wave."""
    upload_reports(network, NODES, 1001, Health(uptime_s=1, activity=Activity(), sensor_state=sensor_state))
    picks = build_wave_picks(network, PICKING_NODES)
    upload_reports(network, NODES, 1015, Health(uptime_s=15, activity=Activity()), picks)
    network.review_picks(ORIGIN_TIME + 1030)
    assert await fetch_events(network, include_provisional=False) == []
    assert await fetch_events(network, include_provisional=True) == [("active", True)]


@pytest.mark.parametrize(
    ("health", "expected_events"),
    [
        (Health(uptime_s=9000), [("cancelled", True)]),
        (Health(uptime_s=60), [("active", True)]),
        (
            Health(
                uptime_s=60,
                activity=Activity(((round(ORIGIN_TIME - 900) * 1000, round(ORIGIN_TIME - 500) * 1000),)),
            ),
            [("active", False)],
        ),
    ],
    ids=["lost Wi-Fi", "no record", "lost power"],
)
async def test_returning_nodes_decide_a_provisional_event(network, health, expected_events):
    upload_reports(network, NODES, -600, Health(uptime_s=5000))
    upload_reports(network, PICKING_NODES, 20, Health(), build_wave_picks(network, PICKING_NODES))
    network.review_picks(ORIGIN_TIME + 200)
    assert await fetch_events(network, include_provisional=True) == [("active", True)]
    upload_reports(network, SILENT_NODES, 3600, health)
    network.review_picks(ORIGIN_TIME + 3610)
    assert await fetch_events(network, include_provisional=True) == expected_events
    listed_events = [item for item in expected_events if not item[1]]
    assert await fetch_events(network, include_provisional=False) == listed_events


async def test_quake_is_listed_although_a_third_of_the_nodes_have_never_reported(network):
    node_indexes = [index for index in NODES if index % 3]
    upload_reports(network, node_indexes, 20, Health(), build_wave_picks(network, node_indexes))
    network.review_picks(ORIGIN_TIME + 200)
    assert await fetch_events(network, include_provisional=False) == [("active", False)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Only a node's return shows that it was off.")
async def test_quake_is_listed_although_the_nodes_without_power_never_return(tmp_path):
    network = Network(tmp_path, CITY.stations)
    upload_reports(network, NODES, -600, Health(uptime_s=5000))
    upload_reports(network, PICKING_NODES, 20, Health(), build_wave_picks(network, PICKING_NODES))
    network.review_picks(ORIGIN_TIME + 30 * 86_400)
    assert await fetch_events(network, include_provisional=False) == [("active", False)]
