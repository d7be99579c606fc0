import asyncio
import io

import numpy as np
import pytest
from msgspec.structs import replace
from obspy import UTCDateTime
from obspy.clients.fdsn import Client
from obspy.clients.fdsn.header import FDSNNoDataException
from obspy.io.stationxml.core import validate_stationxml

from quakemesh.catalog.api import fdsn_station
from quakemesh.protocol.waveforms import RECORDINGS, Recording, Segment
from support.catalog.network import OPERATOR_TOKEN, ORIGIN_TIME

QUERY_PATH = "/fdsnws/station/1/query"
ORIGIN = UTCDateTime(ORIGIN_TIME)


async def call_client(network, method_name, *arguments, **options):
    def call_method():
        client = Client(network.url, user=OPERATOR_TOKEN, password="")
        return getattr(client, method_name)(*arguments, **options)

    return await asyncio.to_thread(call_method)


async def fetch_codes(network, **options):
    return [station.code for station in (await call_client(network, "get_stations", **options))[0]]


async def test_obspy_removes_the_response(network):
    times_s = np.arange(6000) / 100
    samples = np.tile(3 * np.cos(2 * np.pi * times_s), (3, 1)).T.astype("<f4")
    await network.upload_records(0, certificates=[network.build_certificate("e1")])
    recording = Recording("e1", 3.0, (Segment(ORIGIN_TIME, 100, samples.tobytes()),))
    await asyncio.to_thread(network.create_uploader(3).send_request, RECORDINGS, recording)
    stream = await call_client(network, "get_waveforms", "XX", "3", "", "HN?", ORIGIN, ORIGIN + 60)
    inventory = await call_client(network, "get_stations", starttime=ORIGIN, endtime=ORIGIN, level="response")
    for output, expected_amplitude in (("ACC", 3), ("VEL", 3 / (2 * np.pi))):
        traces = stream.copy().remove_response(inventory, output=output, pre_filt=(0.1, 0.2, 20, 40))
        assert [trace.data[2000:4000].max() for trace in traces] == pytest.approx(
            [expected_amplitude] * 3, 0.01
        )
    assert inventory.get_coordinates("XX.3..HNZ", ORIGIN) == {
        "latitude": 37.88,
        "longitude": -122.07,
        "elevation": 0,
        "local_depth": 0,
    }


@pytest.mark.parametrize("level", ["network", "station", "channel", "response"])
async def test_document_follows_the_schema_and_needs_a_token(sqlite_network, level):
    path = f"{QUERY_PATH}?level={level}"
    _, body = await sqlite_network.send_request(path, token=OPERATOR_TOKEN)
    assert validate_stationxml(io.BytesIO(body)) == (True, ())
    assert (await sqlite_network.send_request(path))[0] == 401


@pytest.mark.parametrize("level", ["network", "station", "channel"])
async def test_text_has_the_same_contents(sqlite_network, level):
    xml, text = [
        await call_client(sqlite_network, "get_stations", station="1?", level=level, format=name)
        for name in ("xml", "text")
    ]
    assert text.get_contents()["channels"] == xml.get_contents()["channels"]
    assert [(item.code, item.latitude) for item in text[0]] == [(item.code, item.latitude) for item in xml[0]]
    assert len(xml[0]) == (0 if level == "network" else 2)


async def test_selection_uses_the_rounded_position(sqlite_network):
    # The true latitude of the first row is 37.876543, which narrower boxes must not reveal.
    assert await fetch_codes(sqlite_network, minlatitude=37.879, maxlatitude=37.881) == ["0", "1", "2", "3"]
    assert await fetch_codes(sqlite_network, latitude=37.88, longitude=-122.13, maxradius=0.001) == ["0"]
    with pytest.raises(FDSNNoDataException):
        await fetch_codes(sqlite_network, maxlatitude=37.879)


async def test_move_begins_an_epoch(sqlite_network):
    network = sqlite_network
    for index, latitude in ((0, 37.95), (1, 37.8766)):
        member = network.members[index]
        network.members[index] = replace(member, station=replace(member.station, latitude=latitude))
    await network.publish_roster()
    former, current, unmoved = (await call_client(network, "get_stations", station="0,1"))[0]
    assert (former.latitude, current.latitude, unmoved.code) == (37.88, 37.95, "1")
    assert (former.end_date, current.end_date) == (current.start_date, None)
    for time, expected in ((current.start_date - 1, 37.88), (current.start_date + 1, 37.95)):
        inventory = await call_client(network, "get_stations", station="0", starttime=time, endtime=time)
        assert [station.latitude for station in inventory[0]] == [expected]


async def test_bulk_request_unites_its_lines(sqlite_network, monkeypatch):
    selections = (("3", "HNZ"), ("3", "HNE"), ("1?", "HNN"), ("99", "*"))
    bulk = [("XX", station, "", channel, ORIGIN, "*") for station, channel in selections]
    inventory = await call_client(sqlite_network, "get_stations_bulk", bulk, level="channel")
    assert inventory.get_contents()["channels"] == ["XX.10..HNN", "XX.11..HNN", "XX.3..HNE", "XX.3..HNZ"]
    monkeypatch.setattr(fdsn_station, "MATCH_COUNT_MAX", 20)
    assert (await sqlite_network.send_request(f"{QUERY_PATH}?sta=*,1*", token=OPERATOR_TOKEN))[0] == 413


@pytest.mark.parametrize(
    ("query", "expected_text"),
    [("level=response&format=text", b"format=xml"), ("minlat=91", b"minlatitude"), ("staton=3", b"staton")],
)
async def test_invalid_parameter_is_named(sqlite_network, query, expected_text):
    status, body = await sqlite_network.send_request(f"{QUERY_PATH}?{query}", token=OPERATOR_TOKEN)
    assert status == 400
    assert expected_text in body.partition(b"Usage details")[0]
