"""The maps of shaking from the associators' peak reports. `test_recordings.py` has those from recordings."""

import asyncio
import io
import time
import zipfile
from xml.etree import ElementTree

import numpy as np
import pytest
from msgspec.structs import replace

from quakemesh.catalog.shaking.sites import NodeUploads, merge_reports
from quakemesh.protocol.peak_reports import PEAK_REPORTS, PEAK_ROW, PeakReport, PeakState
from quakemesh.seismology.ground_motion import compute_intensity
from quakemesh.seismology.types import Station
from support.catalog.network import OPERATOR_TOKEN, SOLUTION, Network
from tests.catalog.api.test_recordings import upload_recording

# Four sites in each of three adjacent cells, from west to east.
STATIONS = [
    Station(f"node-{index}", f"site-{index}", 37.9123 + index % 4 / 1000, -122.1356 + index // 4 / 100, 0)
    for index in range(12)
]
ENDED, OVERDUE, ONGOING = PeakState.ENDED, PeakState.OVERDUE, PeakState.ONGOING
GRID_PATH = "/v1/events/a/shaking?detailed=true"


@pytest.fixture
async def network(tmp_path, database_url):
    network = Network(
        tmp_path, STATIONS, database_url=database_url, facilities_file=tmp_path / "facilities.csv"
    )
    network.solution = replace(SOLUTION, origin_time=time.time() - 100, magnitude=5.0)
    network.ingest_records(certificates=[network.build_certificate("a", solution=network.solution)])
    async with network.serve_catalog():
        yield network


async def send_report(network, rows, sender=0, event_id="a", report_s=30):
    """A row has a node index, a peak, optionally a start, an end and a state. The S wave is at 2.4 s."""
    origin_time = network.solution.origin_time
    rows = [row if len(row) == len(PEAK_ROW) else (*row[:2], 0.5, *row[2:]) for row in rows]
    report = PeakReport(event_id, origin_time, origin_time + report_s, np.array(rows, PEAK_ROW).tobytes())
    return await asyncio.to_thread(network.create_uploader(sender).send_request, PEAK_REPORTS, report)


def list_cells(grid):
    cells = {(cell["latitude"], cell["longitude"]): cell for cell in grid["areas"]}
    return [cells[37.915, longitude] for longitude in (-122.135, -122.125, -122.115)]


def round_intensity(peak):
    return round(float(compute_intensity(peak)), 1)


async def test_cell_whose_sites_went_silent_is_as_strong_as_its_neighbors_until_they_return(network):
    survivors = [(index, 4.0, 12, ENDED) for index in (0, 1, 2, 3, 8, 9, 10, 11)]
    # One node's P wave had ended, and another's associators failed with it.
    lost = [(4, 0.05, 2, OVERDUE), (5, 0.05, 2, OVERDUE), (6, 0.05, 1, ENDED), (7, 0.05, 2, ONGOING)]
    assert await send_report(network, survivors + lost)
    grid = await network.fetch_json(GRID_PATH, OPERATOR_TOKEN)
    west, middle, _ = list_cells(grid)
    assert (west["intensity"], west["is_estimated"], west["site_count"]) == (round_intensity(4.0), False, 4)
    assert (middle["is_estimated"], middle["site_count"], middle["silent_count"]) == (True, 0, 4)
    assert middle["intensity"] == pytest.approx(west["intensity"], abs=0.5)
    await network.upload_records(4)
    await upload_recording(network, 5, "a", 9.0, origin_time=network.solution.origin_time)
    grid = await network.fetch_json(GRID_PATH, OPERATOR_TOKEN)
    assert [site["site_id"] for site in grid["silent_sites"]] == ["site-6", "site-7"]
    assert (list_cells(grid)[1]["site_count"], list_cells(grid)[1]["measured_peak"]) == (1, 9.0)


async def test_sites_that_failed_after_a_strong_p_wave_raise_their_cell_above_its_survivors(network):
    survivors = [(index, 0.5, 12, ENDED) for index in (0, 1, 2, 3, 8, 9, 10, 11)]
    await send_report(network, survivors + [(index, 2.0, 2, OVERDUE) for index in range(4, 8)])
    assert list_cells(await network.fetch_json(GRID_PATH, OPERATOR_TOKEN))[1]["intensity"] > round_intensity(
        3.0
    )


@pytest.mark.parametrize(("contact_s", "is_silent"), [(20, True), (28, False)])
def test_upload_clears_a_silent_node_only_if_it_follows_the_missing_update(tmp_path, contact_s, is_silent):
    """The node picks at 1 s, and misses its update 24 s later. It uploads its measurements after 26 s."""
    roster, origin_time = Network(tmp_path, STATIONS).roster, SOLUTION.origin_time
    report = PeakReport(
        "a", origin_time, origin_time + 30, np.array([(0, 2.0, 1, 13, OVERDUE)], PEAK_ROW).tobytes()
    )
    contacts = {0: round(1000 * (origin_time + contact_s))}
    peaks = merge_reports(
        roster, roster.stations, SOLUTION, [(1, report)], NodeUploads(contacts), origin_time + 31
    )
    assert np.isfinite(peaks.silence_time[0]) == is_silent


async def test_weak_shaking_stays_measured_when_its_updates_stop(network):
    await send_report(network, [(index, 0.02, 6, OVERDUE) for index in range(4)])
    assert list_cells(await network.fetch_json(GRID_PATH, OPERATOR_TOKEN))[0]["site_count"] == 4


async def test_replica_that_failed_early_hides_no_later_peak_and_silences_no_site(network):
    await send_report(network, [(index, 2.0, 12, ENDED) for index in range(4)], sender=1, report_s=14)
    await send_report(network, [(index, 0.2, 2, OVERDUE) for index in range(4)], sender=2, report_s=20)
    assert not await send_report(network, [(0, 99.0, 12, ENDED)], event_id="unknown")
    grid = await network.fetch_json(GRID_PATH, OPERATOR_TOKEN)
    assert (list_cells(grid)[0]["intensity"], grid["silent_sites"]) == (round_intensity(2.0), [])


async def test_public_maps_have_only_coarse_squares_and_the_others_need_a_token(network):
    await send_report(
        network, [(index, 1.0 + index, 12, ENDED) for index in range(3)] + [(4, 0.1, 2, OVERDUE)]
    )
    area = {"south": 37.9, "west": -122.15, "site_count": 3, "intensity": round_intensity(2.0)}
    assert (await network.fetch_json("/v1/events/a/shaking"))["areas"] == [area]
    (feature,) = (await network.fetch_json("/v1/events/a/shaking.geojson"))["features"]
    ring = [[-122.15, 37.9], [-122.1, 37.9], [-122.1, 37.95], [-122.15, 37.95], [-122.15, 37.9]]
    assert (feature["geometry"]["coordinates"], feature["properties"]) == ([ring], area | {"kind": "area"})
    for path in (GRID_PATH, "/v1/events/a/shaking.geojson?detailed=true", "/v1/events/a/shakemap.zip"):
        assert (await network.send_request(path))[0] == 401


async def test_facilities_are_ranked_by_the_excess_over_their_damage_intensity(network):
    await send_report(network, [(index, 5.0 if index < 4 else 1.0, 12, ENDED) for index in range(12)])
    network.config.facilities_file.write_text(
        "Name;Latitude;Longitude;Damage intensity\nClinic;37,915;-122,115;\nSchool;37,915;-122,135;\n"
        "Old bridge;37,915;-122,115;4\nFar dam;38,5;-122,0;\n"
    )
    features = (await network.fetch_json("/v1/events/a/shaking.geojson?detailed=true", OPERATOR_TOKEN))[
        "features"
    ]
    ranking = [item["properties"] for item in features if item["properties"]["kind"] == "facility"]
    assert [(item["name"], item["is_estimated"]) for item in ranking] == [
        *(("Old bridge", False), ("School", False), ("Clinic", False), ("Far dam", True))
    ]
    network.config.facilities_file.write_text("name,latitude,longitude\nSchool,137.9,-122.1\n")
    grid = await network.fetch_json(GRID_PATH, OPERATOR_TOKEN)
    assert "row 2: latitude '137.9'" in grid["facilities_error"] and grid["areas"]


@pytest.mark.parametrize(
    ("row", "expected_error", "expected_names"),
    [
        ("Dam,,,", "row 2: latitude is empty", ["School"]),
        ("Dam,37.9,-122.1,VII", "row 2: damage_intensity 'VII'", ["School"]),
        ("Dam,37.9,122.1,", "'Dam' is at 37.9, 122.1; did you mean 37.9, -122.1?", ["School", "Dam"]),
    ],
)
async def test_wrong_facility_is_reported_and_the_others_are_ranked(
    network, row, expected_error, expected_names
):
    await send_report(network, [(0, 1.0, 12, ENDED)])
    header = "name,latitude,longitude,damage_intensity"
    network.config.facilities_file.write_text(f"{header}\n{row}\nSchool,37.915,-122.135,\n")
    grid = await network.fetch_json(GRID_PATH, OPERATOR_TOKEN)
    assert [item["name"] for item in grid["facilities"]] == expected_names
    assert expected_error in grid["facilities_error"]


async def test_shakemap_input_has_one_station_for_each_measured_cell_in_percent_of_g(network):
    await send_report(network, [(0, 0.98, 12, ENDED), (4, 0.1, 2, OVERDUE)])
    _, body = await network.send_request("/v1/events/a/shakemap.zip", token=OPERATOR_TOKEN)
    archive = zipfile.ZipFile(io.BytesIO(body))
    event, data = (ElementTree.fromstring(archive.read(name)) for name in ("event.xml", "quakemesh_dat.xml"))
    assert {
        "id",
        "netid",
        "network",
        "lat",
        "lon",
        "depth",
        "mag",
        "time",
        "locstring",
    } == event.attrib.keys()
    (station,) = data.iter("station")
    assert (station.get("lat"), station.get("lon")) == ("37.915", "-122.135")
    assert float(station.find("comp/pga").get("value")) == pytest.approx(10, abs=0.01)


async def test_report_counts_only_in_its_senders_district(tmp_path):
    stations = [Station(f"n{n}", f"s{n}", 37.91 + n // 48 + n / 1e5, -122.1, 0) for n in range(96)]
    (network := Network(tmp_path, stations)).write_roster(district_size_max=48)
    network.solution = SOLUTION
    network.ingest_records(certificates=[network.build_certificate("a")])
    async with network.serve_catalog():
        await send_report(network, [(index, 1.0, 60, ENDED) for index in (*range(96), 5000)])
        assert [
            area["site_count"] for area in (await network.fetch_json("/v1/events/a/shaking"))["areas"]
        ] == [48]


@pytest.mark.parametrize(
    "row", [(0, np.nan, 0, 1, 0), (0, -1, 0, 1, 0), (0, 1, 0, np.inf, 0), (0, 1, np.nan, 1, 0)]
)
def test_report_with_an_invalid_number_is_refused(row):
    with pytest.raises(ValueError, match="rows: expected"):
        PeakReport("a", 0.0, 0.0, np.array([row], PEAK_ROW).tobytes())
