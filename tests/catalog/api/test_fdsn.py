import asyncio
import io
import threading
import time
from pathlib import Path

import aiohttp
import pytest
from lxml import etree
from msgspec.structs import replace
from obspy import UTCDateTime, read_events
from obspy.clients.fdsn import Client
from obspy.clients.fdsn.header import FDSNNoDataException

from quakemesh.catalog.api import fdsn
from quakemesh.catalog.database import open_database
from quakemesh.catalog.event_store import insert_certificate
from support.catalog.network import GRID_STATIONS, OPERATOR_TOKEN, ORIGIN_TIME, SOLUTION
from support.waiting import TIMEOUT_S, wait_until

QUERY_PATH = "/fdsnws/event/1/query"
SCHEMA_DIRECTORY = Path(__file__).parents[4] / "shared/data/schemas"
DETAIL_QUERY = f"{QUERY_PATH}?eventid=merged&includeallorigins=true&includearrivals=true"


async def upload_events(network, origin_time=ORIGIN_TIME):
    first = replace(SOLUTION, origin_time=origin_time)
    second = replace(first, origin_time=origin_time + 600, magnitude=3.0, depth_km=15.0, latitude=38.41)
    certificates = [
        network.build_certificate("first", 1, solution=replace(first, magnitude=4.0)),
        network.build_certificate("first", 2, solution=first),
        network.build_certificate("merged", status="merged", merged_into="first", solution=first),
        network.build_certificate("second", solution=second),
        network.build_certificate("drill", drill=True, solution=first),
        network.build_certificate(
            "false", status="cancelled", solution=replace(first, origin_time=origin_time - 600)
        ),
    ]
    await network.upload_records(0, certificates=certificates)


async def fetch_event_with_pick(network):
    certificate = network.build_certificate("first", 3)
    await upload_events(network)
    await network.upload_records(1, picks=[certificate.alert.evidence[1]], certificates=[certificate])
    network.review_picks()
    return (await network.send_request(DETAIL_QUERY, token=OPERATOR_TOKEN))[1]


def query_with_obspy(url):
    client = Client(url)

    def fetch_ids(**parameters):
        return [event.resource_id.id.rpartition("/")[2] for event in client.get_events(**parameters)]

    assert client.services["available_event_catalogs"] == {"quakemesh"}
    assert fetch_ids() == ["second", "first"]
    assert fetch_ids(orderby="magnitude") == ["first", "second"]
    assert fetch_ids(orderby="time-asc", offset=2, limit=1) == ["second"]
    assert fetch_ids(minmagnitude=4.5) == fetch_ids(endtime=UTCDateTime(ORIGIN_TIME)) == ["first"]
    assert fetch_ids(mindepth=10) == fetch_ids(minlatitude=38) == ["second"]
    assert fetch_ids(latitude=37.91, longitude=-122.11, maxradius=0.49, limit=1) == ["first"]
    assert fetch_ids(latitude=37.91, longitude=-122.11, minradius=0.49, maxradius=0.51) == ["second"]
    assert len(fetch_ids(minlongitude=170, maxlongitude=-120)) == 2
    assert client.get_events(eventid="false")[0].event_type == "not existing"
    for parameters in ({"eventid": "drill"}, {"minlongitude": 0}, {"updatedafter": UTCDateTime() + 3600}):
        with pytest.raises(FDSNNoDataException):
            client.get_events(**parameters)
    (event,) = client.get_events(eventid="merged", includeallorigins=True)
    origin = event.preferred_origin()
    assert (origin.time, origin.latitude, origin.depth) == (UTCDateTime(ORIGIN_TIME), 37.91, 8000)
    assert (len(event.origins), event.preferred_magnitude().mag) == (3, 4.5)


@pytest.mark.filterwarnings("error::UserWarning")
async def test_obspy_client_queries_events(network, monkeypatch):
    monkeypatch.setenv("no_proxy", "127.0.0.1")
    await upload_events(network)
    await asyncio.to_thread(query_with_obspy, network.url)


async def test_text_format_aliases_and_errors(sqlite_network, monkeypatch):
    await upload_events(sqlite_network)
    _, body = await sqlite_network.send_request(f"{QUERY_PATH}?format=text&minmag=4&start=2020-01-01")
    header, row = (line.split("|") for line in body.decode().splitlines())
    record = dict(zip(header, row, strict=True))
    assert (record["#EventID"], record["Depth/km"], record["Magnitude"]) == ("first", "8.0", "4.50")
    monkeypatch.setattr(fdsn, "EVENT_PAGE_SIZE_MAX", 1)
    expected_statuses = {
        "minmag=9&nodata=404": 404,
        "minmag=nan": 400,
        "minmag=five": 400,
        "minmag=.5&maxmag=9.&mindepth=-.5&maxlat=%2B89&limit=1": 200,
        "maxmag=.5": 204,
        "size=1": 400,
        "": 413,
        "limit=1": 200,
    }
    for query, expected_status in expected_statuses.items():
        assert (await sqlite_network.send_request(f"{QUERY_PATH}?{query}"))[0] == expected_status, query


async def test_arrivals_are_for_operators_only(sqlite_network):
    (event,) = read_events(io.BytesIO(await fetch_event_with_pick(sqlite_network)))
    assert event.preferred_origin().arrivals[0].pick_id == event.picks[0].resource_id
    assert event.picks[0].time == UTCDateTime(ORIGIN_TIME + 1.5)
    assert (await sqlite_network.send_request(DETAIL_QUERY))[0] == 401


@pytest.mark.skipif(not SCHEMA_DIRECTORY.exists(), reason="../shared/data/schemas is absent")
async def test_quakeml_is_valid_against_both_schemas(sqlite_network):
    document = etree.fromstring(await fetch_event_with_pick(sqlite_network))
    etree.RelaxNG(file=str(SCHEMA_DIRECTORY / "QuakeML-1.2.rng")).assertValid(document)
    etree.XMLSchema(file=str(SCHEMA_DIRECTORY / "QuakeML-1.2.xsd")).assertValid(document)


async def test_geojson_feed(network):
    origin_time = round(time.time()) - 7200
    await upload_events(network, float(origin_time))
    assert (await network.fetch_json("/v1/feeds/all_hour.geojson"))["features"] == []
    feed = await network.fetch_json("/v1/feeds/all_day.geojson")
    assert (feed["metadata"]["count"], feed["bbox"]) == (2, [-122.11, 37.91, 8, -122.11, 38.41, 15])
    (feature,) = (await network.fetch_json("/v1/feeds/4.5_week.geojson"))["features"]
    assert feature["geometry"] == {"type": "Point", "coordinates": [-122.11, 37.91, 8]}
    assert (feature["properties"]["time"], feature["properties"]["ids"]) == (
        origin_time * 1000,
        ",first,merged,",
    )


async def test_public_endpoints_reveal_no_position_site_or_private_pick(sqlite_network):
    await upload_events(sqlite_network, time.time() - 900)
    await sqlite_network.upload_records(11, picks=[sqlite_network.build_pick(11)])
    private_values = {"node-11", "site-"}
    for station in GRID_STATIONS:
        private_values |= {f"{station.latitude:.4f}", f"{station.longitude:.6f}"[:-3]}
    for path in ("/v1/events", "/v1/events/first", "/v1/feeds/all_day.geojson", QUERY_PATH, "/metrics"):
        status, body = await sqlite_network.send_request(path)
        assert status == 200
        assert [value for value in private_values if value.encode() in body] == [], path


async def test_poll_for_updates_includes_a_change_that_was_being_committed(network):
    certificate, path = network.build_certificate("e1"), "/fdsnws/event/1/query?format=text"
    is_written, may_commit = threading.Event(), threading.Event()

    def write_slowly(connection):
        insert_certificate(connection, certificate, time.time())
        is_written.set()
        may_commit.wait(TIMEOUT_S)

    with open_database(network.config) as writer:
        write = asyncio.create_task(asyncio.to_thread(writer.write, write_slowly))
        await wait_until(is_written.is_set)
        poll = asyncio.create_task(network.send_request(f"{path}&updatedafter=2020-01-01"))
        statuses = [(await network.send_request(path))[0] for _ in range(5)]
        may_commit.set()
        await write
    assert (statuses, (await poll)[0]) == ([204] * 5, 200)


@pytest.mark.parametrize("offset", [-0.00004, 0.00004])
async def test_bounds_apply_to_the_published_values(sqlite_network, offset):
    names = ("origin_time", "latitude", "longitude", "depth_km", "magnitude")
    solution = replace(SOLUTION, **{name: getattr(SOLUTION, name) + offset for name in names})
    await sqlite_network.upload_records(
        0, certificates=[sqlite_network.build_certificate("e1", solution=solution)]
    )
    event = await sqlite_network.fetch_json("/v1/events/e1")
    query = "&".join(
        f"{bound}{name.removesuffix('_km')}={event[name]}" for name in names[1:] for bound in ("min", "max")
    )
    query += f"&starttime={event['origin_time']}&endtime={event['origin_time']}"
    for text, expected_status in ((query, 200), ("minmagnitude=4.501", 204), ("maxmagnitude=4.499", 204)):
        assert (await sqlite_network.send_request(f"{QUERY_PATH}?{text}"))[0] == expected_status


async def test_event_type_takes_wildcards_and_errors_have_the_standard_layout(sqlite_network):
    network, path = sqlite_network, "/fdsnws/event/1/query?"
    await network.upload_records(0, certificates=[network.build_certificate("e1", status="cancelled")])
    for pattern, expected_status in (("not*", 200), ("earth?uake", 204)):
        assert (await network.send_request(f"{path}eventtype={pattern}"))[0] == expected_status
    for query, heading in (
        ("minmag=x", b"Error 400: Bad Request\n"),
        ("nodata=404", b"Error 404: Not Found\n"),
    ):
        body = (await network.send_request(path + query))[1]
        assert body.startswith(heading) and body.endswith(b"Service version:\n1.2.0\n")


@pytest.mark.parametrize(
    "path",
    [
        "/v1/feeds/all_day.geojson",
        "/fdsnws/event/1/application.wadl",
        "/fdsnws/dataselect/1/application.wadl",
    ],
)
@pytest.mark.parametrize("schemes", ["https", "HTTPS, http"])
async def test_links_have_the_scheme_that_a_proxy_reports(sqlite_network, path, schemes):
    headers = {"Host": "quakes.example.org", "X-Forwarded-Proto": schemes}
    async with aiohttp.request("GET", sqlite_network.url + path, headers=headers) as response:
        assert '"https://quakes.example.org/' in await response.text()
