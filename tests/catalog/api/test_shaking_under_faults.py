"""The map keeps what it has stored, and shows no damaged place as calm. The S wave is at 2.4 s."""

import asyncio
import time

import numpy as np
import pytest
from msgspec.structs import replace

from quakemesh.catalog.database import open_database
from quakemesh.catalog.node_store import NodeStatus, upsert_node_statuses
from quakemesh.catalog.schema import catalog_outage
from quakemesh.catalog.shaking.grid import summarize_public_areas
from quakemesh.catalog.shaking.sites import SitePeaks
from quakemesh.node.measurement_collector import build_measured_pick
from quakemesh.node.recorder import open_recorder
from quakemesh.protocol.delivery_receipts import SirenReceipt
from quakemesh.protocol.health import Activity, Health
from quakemesh.protocol.peak_reports import PEAK_ROW, PeakReport
from quakemesh.protocol.waveforms import RECORDINGS, IntervalPeak, Recording, Segment
from quakemesh.seismology.types import AmplitudeUpdate, Trigger
from support.catalog.network import OPERATOR_TOKEN, SOLUTION, Network
from support.waiting import wait_until
from tests.catalog.api.test_shaking import (
    ENDED,
    GRID_PATH,
    OVERDUE,
    STATIONS,
    list_cells,
    network,  # noqa: F401
    round_intensity,
    send_report,
)
from tests.catalog.nodes import start_node

# ruff: noqa: F811

MIDDLE = range(4, 8)
OUTER_ROWS = [(index, 4.0, 12, ENDED) for index in (0, 1, 2, 3, 8, 9, 10, 11)]


async def fetch_map(network):
    return await network.fetch_json(GRID_PATH, OPERATOR_TOKEN)


async def fetch_middle_cell(network):
    return list_cells(await fetch_map(network))[1]


def store_contacts(network, contacts_s):
    origin_time = network.solution.origin_time
    statuses = [
        NodeStatus(index, round(1000 * (origin_time + time_s)), None) for index, time_s in contacts_s.items()
    ]
    with open_database(network.config) as database:
        database.write(upsert_node_statuses, statuses)


def remove_outage(connection):
    """The test's catalog has started after the quake. An empty outage in the future is never replaced."""
    connection.execute(catalog_outage.delete())
    connection.execute(catalog_outage.insert().values((2**50, 2**50)))


async def test_report_of_a_restarted_associator_adds_to_its_earlier_one(network):
    await send_report(network, [(index, 4.0, 12, ENDED) for index in range(12)])
    await send_report(network, [(index, 0.03, 32, 38, ENDED) for index in MIDDLE], report_s=40)
    cells = list_cells(await fetch_map(network))
    assert [(cell["intensity"], cell["site_count"]) for cell in cells] == [(round_intensity(4.0), 4)] * 3


async def test_site_that_fails_after_its_s_wave_is_silent_and_stays_measured(network):
    await send_report(network, [(index, 4.0, 7, OVERDUE) for index in MIDDLE])
    cell = await fetch_middle_cell(network)
    assert (cell["site_count"], cell["silent_count"]) == (4, 4)


@pytest.mark.parametrize("p_wave_rows", [[], [(index, 0.3, 2, OVERDUE) for index in MIDDLE]])
async def test_later_weak_pick_is_no_measurement(network, p_wave_rows):
    later_rows = [(index, 0.03, 60, 66, ENDED) for index in MIDDLE]
    await send_report(network, OUTER_ROWS + p_wave_rows + later_rows, report_s=70)
    grid = await fetch_map(network)
    assert (list_cells(grid)[1]["site_count"], grid["silent_sites"]) == (0, [])
    assert list_cells(grid)[1]["intensity"] == pytest.approx(round_intensity(4.0), abs=0.5)


@pytest.mark.parametrize(
    ("peak", "interval_s", "site_count", "expected_peak"),
    [(9.0, (0, 6), 4, 9.0), (9.0, (0, 3), 0, 9.0), (0.1, (0, 3), 0, 4.0), (0.01, (20, 75), 0, 4.0)],
    ids=["with the S wave", "strong onset", "weak onset", "after a reboot"],
)
async def test_incomplete_recording_is_a_lower_bound_unless_it_covers_the_s_wave(
    network, peak, interval_s, site_count, expected_peak
):
    await send_report(network, OUTER_ROWS)
    start_time, end_time = (network.solution.origin_time + time_s for time_s in interval_s)
    recording = Recording(
        "a", None, (Segment(start_time, 100, bytes(12)),), IntervalPeak(peak, start_time, end_time)
    )
    for index in MIDDLE:
        await asyncio.to_thread(network.create_uploader(index).send_request, RECORDINGS, recording)
    cell = await fetch_middle_cell(network)
    assert cell["site_count"] == site_count
    assert cell["intensity"] == pytest.approx(round_intensity(expected_peak), abs=0.3)


async def test_measurements_that_arrive_after_a_long_dropout_fill_the_cell(network):
    await send_report(network, OUTER_ROWS)
    trigger = Trigger(arrival_time := network.solution.origin_time + 1.4, 0.1, 0.9)
    picks = [network.build_pick(index, arrival_time) for index in MIDDLE]
    updates = [(0.0, AmplitudeUpdate(arrival_time, 12.0, 9.0, 0.2, 3.0))]
    network.ingest_records(
        picks, measured_picks=[build_measured_pick(pick, trigger, updates) for pick in picks]
    )
    cell = await fetch_middle_cell(network)
    assert (cell["site_count"], cell["measured_peak"]) == (4, pytest.approx(9.0, rel=0.04))


async def test_sensor_with_a_wrong_scale_stays_excluded_after_its_repair(network):
    await send_report(network, [*OUTER_ROWS, (4, 0.04, 12, ENDED)])
    for health in (Health(sensor_state="ok", sensor_faults={"scale": "0.1"}), Health(sensor_state="ok")):
        await network.upload_records(4, health=health)
        assert (await fetch_middle_cell(network))["site_count"] == 0


@pytest.mark.parametrize(("fault_age_s", "expected_site_count"), [(5, 1), (3000, 0), (None, 0)])
async def test_fault_excludes_a_sensor_only_if_it_preceded_the_quake(
    network, fault_age_s, expected_site_count
):
    """The origin was 100 s ago, and this is the node's first report."""
    await send_report(network, [*OUTER_ROWS, (4, 9.0, 12, ENDED)])
    health = Health(sensor_state="ok", sensor_faults={"noise": "0"}, fault_age_s=fault_age_s, uptime_s=9000)
    await network.upload_records(4, health=health)
    assert (await fetch_middle_cell(network))["site_count"] == expected_site_count


async def test_cell_whose_records_end_before_a_late_peak_is_estimated_from_the_whole_ones(network):
    await send_report(network, OUTER_ROWS + [(index, 1.0, 7, OVERDUE) for index in MIDDLE])
    cell = await fetch_middle_cell(network)
    assert (cell["is_estimated"], cell["intensity"]) == (True, pytest.approx(round_intensity(4.0), abs=0.3))


async def test_one_unconfirmed_sensor_does_not_make_its_cell_calm(network):
    await send_report(network, [*OUTER_ROWS, (4, 0.004, 12, ENDED)])
    assert (await fetch_middle_cell(network))["intensity"] > round_intensity(4.0) - 0.5


async def test_cell_is_as_strong_as_its_only_measured_site(network):
    await send_report(network, [*OUTER_ROWS, (4, 16.0, 12, ENDED)])
    assert (await fetch_middle_cell(network))["intensity"] == round_intensity(16.0)


@pytest.mark.parametrize("has_report", [False, True])
async def test_sites_that_died_without_a_pick_or_after_their_last_update_are_silent(network, has_report):
    """Node 7 had been offline for an hour."""
    store_contacts(network, dict.fromkeys(range(12), 30) | {0: 3, 4: -60, 5: -200, 7: -3600})
    if has_report:
        await send_report(network, OUTER_ROWS)
    with open_database(network.config) as database:
        database.write(remove_outage)
    sites = (await fetch_map(network))["silent_sites"]
    assert sorted(site["site_id"] for site in sites) == ["site-0", "site-4", "site-5"]


async def test_facility_counts_the_silent_sites_of_adjacent_cells_and_is_unknown_far_from_sensors(network):
    await send_report(network, OUTER_ROWS + [(index, 0.3, 2, OVERDUE) for index in MIDDLE])
    network.config.facilities_file.write_text(
        "name,latitude,longitude\nClinic,37.915,-122.131\nDam,38.4,-122.1\n"
    )
    grid = await fetch_map(network)
    rows = [(item["name"], item["intensity"], item["silent_count"]) for item in grid["facilities"]]
    assert rows == [("Clinic", round_intensity(4.0), 4), ("Dam", None, 0)]
    assert max(cell["latitude"] for cell in grid["areas"]) < 38


@pytest.mark.parametrize(
    ("row", "expected_error", "expected_count"),
    [
        (b"Main St, north,37.9,-122.1", "row 3: 4 cells", 4),
        (b'"Main" St,37.9,-122.1', "row 3: malformed CSV", 4),
        (b'"Main St,37.9,-122.1', "row 3: malformed CSV", 4),
        (b"Caf\xe9,37.9,-122.1", "is not UTF-8", 5),
    ],
)
async def test_malformed_facility_hides_no_other_row_or_error(network, row, expected_error, expected_count):
    lines = [
        b"name,latitude,longitude",
        b"A,37.9,-122.1",
        row,
        b"B,37.9,122.1",
        b"C,,",
        b"D,37.9,-122.1",
        b"E,37.9,-122.1",
    ]
    network.config.facilities_file.write_bytes(b"\n".join(lines))
    grid = await fetch_map(network)
    assert len(grid["facilities"]) == expected_count
    for text in (expected_error, "row 5: latitude is empty", "'B' is at 37.9, 122.1"):
        assert text in grid["facilities_error"]


async def test_logged_reports_and_receipts_outlast_a_restart_and_refill_a_catalog_that_lost_them(tmp_path):
    network, solution = (
        Network(tmp_path, STATIONS),
        replace(SOLUTION, origin_time=time.time() - 100, magnitude=5.0),
    )
    rows = np.array([(index, 2.0, 1, 3, OVERDUE) for index in MIDDLE], PEAK_ROW).tobytes()
    async with open_recorder(tmp_path / "node", lambda _: None) as recorder:
        recorder.save_report(PeakReport("a", solution.origin_time, solution.origin_time + 30, rows))
        recorder.save_report(SirenReceipt("a", "sounded", round(1000 * solution.origin_time)))
    for name in ("first", "second"):
        network.config = replace(network.config, data_directory=tmp_path / name)
        network.ingest_records(certificates=[network.build_certificate("a", solution=solution)])

        async def is_complete():
            sirens = (await network.fetch_json("/v1/events/a/delivery"))["channels"]["siren"]
            return (
                sirens
                and sirens["sounded_count"] == 1
                and len((await fetch_map(network))["silent_sites"]) == 4
            )

        async with network.serve_catalog(), start_node(network.create_uploader(1), tmp_path / "node"):
            await wait_until(is_complete)


async def test_siren_that_reports_eight_later_warnings_at_once_still_counts_for_an_earlier_quake(network):
    now_ms = round(1000 * time.time())
    activity = Activity(warnings=tuple((f"later{number}", now_ms + number) for number in range(8)))
    receipts = (SirenReceipt("a", "missed", 0),)
    await network.upload_records(1, health=Health(uptime_s=3600, activity=activity, siren_receipts=receipts))
    assert (await network.fetch_json("/v1/events/a/delivery"))["channels"]["siren"]["missed_count"] == 1


@pytest.mark.parametrize(("peak", "expected_area_count"), [(1.0, 1), (3.0, 2)])
def test_public_area_whose_records_end_far_below_its_neighbors_is_omitted(peak, expected_area_count):
    is_cut_off, is_true = np.arange(6) < 3, np.ones(6, bool)
    positions = np.full(6, 37.91), np.where(is_cut_off, -122.11, -122.16)
    peaks = np.where(is_cut_off, peak, 4.0)
    sites = SitePeaks(np.arange(6), *positions, peaks, is_true, np.full(6, np.nan), is_true, is_cut_off)
    assert len(summarize_public_areas(sites)) == expected_area_count
