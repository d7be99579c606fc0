"""`quakemesh catalog go-live-report`."""

import contextlib
import json
import re
import time

import pytest
import sqlalchemy as sa
from msgspec.structs import replace
from obspy import UTCDateTime
from obspy.core import event as obspy_events

from quakemesh.catalog import schema
from quakemesh.catalog.database import open_database
from quakemesh.errors import InputError
from quakemesh.formats.reference_catalog import ReferenceQuake, read_reference_quakes
from quakemesh.protocol.health import Health
from quakemesh.protocol.roster_header import RosterTimeline
from support.catalog.commands import run_catalog_command
from support.catalog.network import GRID_STATIONS, SOLUTION, Network
from support.real_data import get_data_directory


def write_geojson(path, quakes):
    features = [
        {
            "properties": {"time": round(quake.origin_time * 1000), "mag": quake.magnitude},
            "geometry": {"coordinates": [quake.longitude, quake.latitude, quake.depth_km]},
        }
        for quake in quakes
    ]
    path.write_text(json.dumps({"type": "FeatureCollection", "features": features}))


def write_quakeml(path, quakes):
    """Each event has a first origin that is not the preferred one."""
    catalog = obspy_events.Catalog()
    for quake in quakes:
        origins = [
            obspy_events.Origin(
                time=UTCDateTime(time),
                latitude=quake.latitude,
                longitude=quake.longitude,
                depth=1000 * quake.depth_km,
            )
            for time in (0, quake.origin_time)
        ]
        magnitudes = [] if quake.magnitude is None else [obspy_events.Magnitude(mag=quake.magnitude)]
        catalog.append(
            obspy_events.Event(
                origins=origins, magnitudes=magnitudes, preferred_origin_id=origins[1].resource_id
            )
        )
    catalog.write(path, "QUAKEML")


async def run_report(network, node_indexes, *options, noise_m_s2=0.002, can_warn=True):
    """Return the page, and the cells of each table row below the requirements."""
    for node_index in node_indexes:
        await network.upload_records(node_index, health=Health(noise_m_s2=noise_m_s2, has_siren=True))
    path = network.directory / "report.html"
    with contextlib.nullcontext() if can_warn else pytest.raises(AssertionError, match="do not go live"):
        run_catalog_command(network.config, "go-live-report", path, "--cells", 1, *options)
    assert path.stat().st_mode & 0o077 == 0
    page = path.read_text()
    return page, [
        re.findall("<td>(.*?)</td>", row)
        for row in re.findall("<tr>(<td>.*?)</tr>", page.partition("Alerts so far")[2])
    ]


@pytest.mark.parametrize("write_file", [write_geojson, write_quakeml])
def test_reference_formats(tmp_path, write_file):
    quake = ReferenceQuake(1571117622.81, 37.938, -122.057, 13.97, 4.46)
    write_file(tmp_path / "reference", [quake, replace(quake, magnitude=None)])
    assert read_reference_quakes(tmp_path / "reference") == [quake]


@pytest.mark.parametrize(
    "content", [b"", b"time,latitude\n", b"<html></html>", b"<q", b"\xff", b'{"features": [1]}']
)
def test_other_reference_file_is_refused(tmp_path, content):
    (tmp_path / "reference").write_bytes(content)
    with pytest.raises(InputError, match="reference: expected QuakeML or USGS GeoJSON"):
        read_reference_quakes(tmp_path / "reference")


async def test_alerts_are_scored_against_the_reference(sqlite_network, tmp_path):
    network, start_time = sqlite_network, time.time() - 9000
    certificates = tuple(
        network.build_certificate(event_id, solution=replace(SOLUTION, origin_time=start_time + delay_s))
        for event_id, delay_s in (("quake", 0), ("thunder", 1000))
    )
    picks = tuple(network.build_pick(0, start_time + delay_s) for delay_s in (2, 5000, 6000))
    await network.upload_records(0, certificates=certificates, picks=picks)
    quake = ReferenceQuake(start_time, SOLUTION.latitude + 0.018, SOLUTION.longitude, 8.0, 4.2)
    quakes = [
        replace(quake, origin_time=start_time - 5000),
        quake,
        replace(quake, origin_time=start_time + 950, latitude=40.5, magnitude=2.0),
        replace(quake, origin_time=start_time + 2000),
        replace(quake, origin_time=start_time + 3000, magnitude=1.0),
        replace(quake, origin_time=start_time + 965, magnitude=2.0, depth_km=150),
        replace(quake, origin_time=start_time + 4500, magnitude=3.5, depth_km=65),
    ]
    write_geojson(tmp_path / "usgs.json", quakes)
    page, rows = await run_report(network, range(12), "--reference", tmp_path / "usgs.json")
    assert rows[0][1:] == ["confirmed", "quake", "M4.5", "M4.2 at 37.93, -122.11", "2.0 km", "2.0 s"]
    assert [row[1:3] for row in rows[1:3]] == [["false", "thunder"], ["missed", ""]]
    assert "confirmed: 1, false: 1, missed: 2" in page
    assert "background is 2 of their own picks" in page
    assert ["Generated M6", "1 of 1"] in [row[:2] for row in rows]


@pytest.mark.parametrize("is_revoked", [False, True])
async def test_missed_quake_is_judged_by_the_nodes_of_its_time(tmp_path, is_revoked):
    """Only node 12 felt it, and that node no longer works."""
    remote = replace(GRID_STATIONS[0], node_id="remote", site_id="remote", latitude=SOLUTION.latitude + 0.4)
    network, start_time = Network(tmp_path, [*GRID_STATIONS[:12], remote]), time.time() - 9000
    quake = ReferenceQuake(start_time + 4000, remote.latitude, remote.longitude, 8.0, 3.2)
    write_geojson(tmp_path / "usgs.json", [quake])
    async with network.serve_catalog():
        certificate = network.build_certificate("first", solution=replace(SOLUTION, origin_time=start_time))
        await network.upload_records(0, certificates=(certificate,))
        if is_revoked:
            network.members[12] = replace(network.members[12], is_revoked=True)
            await network.publish_roster()
        page, _ = await run_report(network, range(12), "--reference", tmp_path / "usgs.json")
    assert "missed: 1" in page


async def test_missed_quake_is_judged_by_a_move_that_the_catalog_never_saw(tmp_path):
    network, start_time = Network(tmp_path), time.time() - 9000
    former = network.members[11].station
    quake = ReferenceQuake(start_time + 4000, SOLUTION.latitude + 0.4, former.longitude, 8.0, 3.2)
    write_geojson(tmp_path / "usgs.json", [replace(quake, origin_time=start_time + 10, magnitude=1.0), quake])
    certificate = network.build_certificate("first", solution=replace(SOLUTION, origin_time=start_time))
    network.ingest_records(certificates=[certificate])
    network.members[11] = replace(network.members[11], station=replace(former, latitude=quake.latitude))
    network.write_roster()
    moves = ((11, start_time + 2000, former),)
    network.write_roster(timeline=RosterTimeline(start_time + 6000, former_stations=moves))
    async with network.serve_catalog():
        page, _ = await run_report(network, range(12), "--reference", tmp_path / "usgs.json")
    assert "missed: 1" in page


async def test_small_deep_quake_is_not_missed(sqlite_network, tmp_path):
    network, start_time = sqlite_network, time.time() - 9000
    picks = tuple(network.build_pick(0, start_time + delay_s) for delay_s in (2, 6000))
    certificate = network.build_certificate("quake", solution=replace(SOLUTION, origin_time=start_time))
    await network.upload_records(0, certificates=(certificate,), picks=picks)
    quake = ReferenceQuake(start_time + 4000, SOLUTION.latitude + 0.018, SOLUTION.longitude, 150.0, 3.5)
    write_geojson(tmp_path / "usgs.json", [quake])
    _, rows = await run_report(network, range(12), "--reference", tmp_path / "usgs.json")
    assert all("missed" not in row[1:2] for row in rows)


@pytest.mark.parametrize(
    ("event_type", "expected_count"), [("earthquake", 1), ("sonic boom", 0), ("quarry blast", 0)]
)
@pytest.mark.parametrize("write_file", [write_geojson, write_quakeml])
def test_only_earthquakes_are_references(tmp_path, write_file, event_type, expected_count):
    write_file(path := tmp_path / "reference", [ReferenceQuake(1.8e9, 37.9, -122.0, 0.0, 1.6)])
    text = path.read_text().replace('"mag"', f'"type": "{event_type}", "mag"')
    path.write_text(text.replace("</event>", f"<type>{event_type}</type></event>"))
    assert len(read_reference_quakes(path)) == expected_count


async def test_narrow_terminal_truncates_no_cell(sqlite_network, tmp_path, monkeypatch):
    monkeypatch.setenv("COLUMNS", "60")
    network, event_id = sqlite_network, "38nn93rlvkseorg"
    network.ingest_health(range(1, 12), Health(has_siren=True))
    await network.upload_records(0, certificates=(network.build_certificate(event_id),))
    assert event_id in run_catalog_command(
        network.config, "go-live-report", tmp_path / "r.html", "--cells", 1
    )


async def test_three_nodes_miss_every_quake_and_a_fourth_helps(sqlite_network):
    _, rows = await run_report(sqlite_network, (0, 3, 9), can_warn=False)
    assert [row[1] for row in rows[:3]] == ["0 of 1"] * 3
    assert rows[3][0] == "A"
    assert int(rows[3][2]) > 0


async def test_reported_noise_hides_a_weak_quake(sqlite_network):
    _, rows = await run_report(sqlite_network, range(12), noise_m_s2=2.0, can_warn=False)
    assert rows[0][:2] == ["Generated M4", "0 of 1"]


async def test_real_record_is_laid_over_the_network(sqlite_network):
    _, rows = await run_report(sqlite_network, range(12), "--records", get_data_directory("accelerograms"))
    assert rows[3][:2] == ["Real records", "1 of 1"]


def test_network_without_a_working_node_gets_no_report(tmp_path):
    with pytest.raises(InputError, match="no node is working"):
        run_catalog_command(Network(tmp_path).config, "go-live-report", tmp_path / "report.html")
    assert not list(tmp_path.glob("*report*"))


async def test_quake_that_was_missed_in_an_archived_period_is_listed(sqlite_network, tmp_path):
    network, start_time = sqlite_network, time.time() - 40 * 86_400
    await network.upload_records(0, picks=[network.build_pick(0, start_time)])
    with open_database(network.config) as database:
        database.write(
            sa.Connection.execute, schema.picks.update().values(received_time_ms=round(start_time * 1000))
        )
    assert "Archived 1 picks" in run_catalog_command(network.config, "archive", tmp_path / "archive")
    write_geojson(
        tmp_path / "usgs.json",
        [ReferenceQuake(start_time + 900, SOLUTION.latitude, SOLUTION.longitude, 8.0, 5.0)],
    )
    page, _ = await run_report(network, range(12), "--reference", tmp_path / "usgs.json")
    assert "missed: 1" in page
