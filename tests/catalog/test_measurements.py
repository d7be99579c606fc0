"""A pick's polarization, frequency and amplitude updates reach the review, the exports and the archive."""

import csv
import gzip
import time

import msgspec
import pytest
from msgspec.structs import replace

from benchmarks.quakes.cases import draw_network
from benchmarks.quakes.swarms import generate_swarm_case
from quakemesh.catalog.archive import archive_picks
from quakemesh.catalog.database import open_database
from quakemesh.catalog.pick_store import PickQuery, select_picks
from quakemesh.catalog.review.windows import select_due_windows
from quakemesh.formats.picks_csv import build_pick_row, read_picks
from quakemesh.node.measurement_collector import build_measured_pick
from quakemesh.protocol.picks import Pick
from quakemesh.protocol.upload_measurements import ROW_BYTES, build_measurements, unpack_rows
from quakemesh.seismology.types import AmplitudeUpdate, PhaseHint, Trigger
from support.catalog.commands import run_catalog_command
from support.catalog.measured_cases import match_solutions, review_case
from support.catalog.network import OPERATOR_TOKEN, ORIGIN_TIME, Network
from support.waiting import wait_until
from tests.catalog.nodes import start_node


def measure_pick(pick, peak_amplitude=1.0):
    """The third row only raises the level, 0.2 s after the second."""
    update = AmplitudeUpdate(pick.arrival_time, 0.5, peak_amplitude, 0.5, 4.0, 0.1)
    trigger = Trigger(pick.arrival_time, pick.peak_amplitude, pick.quality, 7.5, PhaseHint.S)
    return build_measured_pick(pick, trigger, [(100.0, update), (100.2, replace(update, level=1.0))])


def assert_rows_are_measured(rows):
    assert [(row.duration_s, row.frequency_hz) for row in rows] == [(0, 7.5), (0.5, 4), (0.5, 4)]
    assert {row.phase_hint for row in rows} == {PhaseHint.S}
    assert [row.received_time - row.arrival_time for row in rows] == pytest.approx([0, 0.5, 0.7], abs=0.002)
    amplitudes = [(row.peak_amplitude, row.recent_amplitude, row.level) for row in rows]
    assert amplitudes == [
        pytest.approx(item, rel=0.04) for item in ((0.25, 0, 0), (1, 0.5, 0.1), (1, 0.5, 1))
    ]


def read_measurements(network):
    with open_database(network.config) as database:
        return [item.measurements for item in database.read(select_picks, PickQuery())]


async def test_logged_measurements_become_rows_of_the_picks_file(network, tmp_path):
    measured = measure_pick(network.build_pick(3))
    async with start_node(network.create_uploader(3), tmp_path / "node") as recorder:
        recorder.save_pick(measured.pick)
        recorder.save_measurements(measured)
        await wait_until(lambda: read_measurements(network) == [measured.rows])
    for query, name in (("", "plain.csv"), ("?include_updates=true", "updates.csv")):
        (tmp_path / name).write_bytes(
            (await network.send_request(f"/v1/picks.csv{query}", token=OPERATOR_TOKEN))[1]
        )
    assert [row.peak_amplitude for row in read_picks(tmp_path / "plain.csv")] == [0.25]
    assert_rows_are_measured(read_picks(tmp_path / "updates.csv"))


async def test_only_the_first_measurements_of_the_picks_own_unrevoked_node_are_stored(network):
    picks = [network.build_pick(index, sequence=1) for index in (6, 7)]
    for pick in picks:
        await network.upload_records(pick.node_index, picks=[pick])
    first, second = (build_measurements(measure_pick(picks[0], peak)) for peak in (1.0, 2.0))
    network.members[7] = replace(network.members[7], is_revoked=True)
    await network.publish_roster()
    for node_index, item in ((5, first), (7, first), (6, replace(first, arrival_time_ms=1))):
        await network.upload_records(node_index, measurements=[item])
    assert read_measurements(network) == [None, None]
    for item in (first, second):
        await network.upload_records(6, measurements=[item])
    assert read_measurements(network) == [first.rows, None]


async def test_upload_with_an_incomplete_row_is_refused(sqlite_network):
    item = msgspec.Raw(msgspec.msgpack.encode((1, 1, bytes(15))))
    status, text = await sqlite_network.post_upload(sqlite_network.encode_records(0, measurements=[item]))
    assert status == 403 and b"multiple of 9" in text


def test_event_export_has_the_updates_that_no_snapshot_holds(tmp_path):
    network = Network(tmp_path)
    measured = measure_pick(network.build_pick(7, ORIGIN_TIME + 20))
    network.ingest_records([measured.pick], [network.build_certificate("e1")], [measured])
    run_catalog_command(network.config, "export-event", "e1", tmp_path / "export")
    assert_rows_are_measured(
        [row for row in read_picks(tmp_path / "export/picks.csv") if row.node_id == "node-7"]
    )


def test_stored_rows_keep_their_meaning():
    """They share the fields of the mesh's observation record, and so outlive any change to that."""
    pick = Pick(3, 1, 1_000_000, 250_000, 90, b"")
    assert_rows_are_measured(
        [
            build_pick_row("", 1, *item)
            for item in unpack_rows(
                pick, bytes.fromhex("0000930000c0001e9301f4a74688c09d109302bca7bbc2c09d1093")
            )
        ]
    )


def test_archive_keeps_the_measurements(tmp_path):
    network = Network(tmp_path)
    measured = measure_pick(network.build_pick(7))
    network.ingest_records([measured.pick], measured_picks=[measured])
    with open_database(network.config) as database:
        ((path, _),) = archive_picks(database, network.roster, tmp_path / "archive", time.time() + 86_400)
    (row,) = csv.DictReader(gzip.decompress(path.read_bytes()).decode().splitlines())
    assert bytes.fromhex(row["measurements"]) == measured.rows


def test_late_measurements_queue_their_window_again(tmp_path):
    network = Network(tmp_path)
    measured = measure_pick(network.build_pick(7))
    network.ingest_records([measured.pick])
    network.review_picks()
    with open_database(network.config) as database:
        assert not database.read(select_due_windows, time.time() + 60, 10)
        network.ingest_records(measured_picks=[measured])
        assert database.read(select_due_windows, time.time() + 60, 10)


@pytest.mark.parametrize("seed", [0, 2])
def test_review_lists_each_quake_of_a_swarm_once(tmp_path, seed):
    """Without measurements, it misses all eight quakes of the first seed and one of the second."""
    case = generate_swarm_case("swarm", seed, draw_network(seed, 10, 20))
    matches, extra_solutions = match_solutions(case, review_case(tmp_path, case.city.stations, case.picks))
    assert all(matches) and not extra_solutions


def test_longest_measurements_of_a_pick_are_kept(tmp_path):
    measured = measure_pick(pick := (network := Network(tmp_path)).build_pick(3))
    partial = replace(measured, rows=measured.rows[: 2 * ROW_BYTES])
    for item, expected in ((partial, partial), (measured, measured), (partial, measured)):
        network.ingest_records([pick], measured_picks=[item])
        assert read_measurements(network) == [expected.rows]
