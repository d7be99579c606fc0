import asyncio
import dataclasses
import io
import time
from unittest.mock import AsyncMock

import numpy as np
import obspy
import pytest
from msgspec.structs import replace
from obspy import UTCDateTime
from obspy.clients.fdsn import Client
from obspy.clients.fdsn.header import FDSNException

from quakemesh.catalog.api import dataselect
from quakemesh.catalog.database import open_database
from quakemesh.catalog.recording_store import insert_recording, select_byte_counts
from quakemesh.http.client import send_request
from quakemesh.mesh.effects import Delivery
from quakemesh.node import waveform_service
from quakemesh.node.recording_files import RecordingFiles
from quakemesh.node.waveform_service import WaveformService
from quakemesh.protocol.waveforms import RECORDINGS, Recording, Segment
from quakemesh.seismology.ground_motion import compute_intensity
from quakemesh.seismology.types import SampleBlock
from support.catalog.network import OPERATOR_TOKEN, ORIGIN_TIME, SOLUTION, Network
from support.waiting import cancel_task, wait_until
from tests.catalog.nodes import start_node

QUERY_PATH = "/fdsnws/dataselect/1/query?start=2020-01-01&end=2030-01-01"
SAMPLES = np.random.default_rng(1).normal(size=(12_000, 3)).astype("<f4")


async def upload_recording(network, node_index, event_id, peak=1.0, start_s=0, origin_time=ORIGIN_TIME):
    segment = Segment(origin_time + start_s, 100, SAMPLES[100 * start_s :][:9000].tobytes())
    send_request = network.create_uploader(node_index).send_request
    return await asyncio.to_thread(send_request, RECORDINGS, Recording(event_id, peak, (segment,)))


async def test_obspy_reads_overlapping_recordings_as_one_trace_with_an_operator_token(network, monkeypatch):
    assert not await upload_recording(network, 3, "e1")
    await network.upload_records(0, certificates=list(map(network.build_certificate, ("e1", "e2"))))
    for node_index, event_id, start_s in ((3, "e1", 0), (3, "e2", 30), (4, "e1", 0)):
        assert await upload_recording(network, node_index, event_id, start_s=start_s)

    def fetch_waveforms(token):
        client, origin = Client(network.url, user=token, password=""), UTCDateTime(ORIGIN_TIME)
        return client.get_waveforms("XX", "3", "", "HNZ,?NE", origin + 1, origin + 200)

    east, vertical = await asyncio.to_thread(fetch_waveforms, OPERATOR_TOKEN)
    assert (vertical.id, vertical.stats.starttime.timestamp) == ("XX.3..HNZ", ORIGIN_TIME + 1)
    np.testing.assert_array_equal([east.data, vertical.data], SAMPLES[100:, ::2].T)
    with pytest.raises(FDSNException, match="401"):
        await asyncio.to_thread(fetch_waveforms, "another token")
    assert (await network.send_request(f"{QUERY_PATH}&sta=5", token=OPERATOR_TOKEN))[0] == 204
    monkeypatch.setattr(dataselect, "RESPONSE_BYTES_MAX", 300_000)
    assert (await network.send_request(QUERY_PATH, token=OPERATOR_TOKEN))[0] == 413


@pytest.mark.parametrize(
    ("location", "expected_status"), [("??", 200), ("--", 200), ("*", 200), ("00,", 200), ("0?", 204)]
)
async def test_location_patterns_match_the_blank_location(sqlite_network, location, expected_status):
    network = sqlite_network
    await network.upload_records(0, certificates=[network.build_certificate("e1")])
    await upload_recording(network, 0, "e1")
    assert (await network.send_request(f"{QUERY_PATH}&loc={location}", token=OPERATOR_TOKEN))[
        0
    ] == expected_status


async def test_obspy_reads_a_bulk_request(sqlite_network):
    network, origin = sqlite_network, UTCDateTime(ORIGIN_TIME)
    await network.upload_records(0, certificates=[network.build_certificate("e1")])
    for node_index in (3, 4, 5):
        await upload_recording(network, node_index, "e1")
    bulk = [("XX", "3", "", "HNZ", origin, origin + 2), ("XX", "4", "*", "HNE", origin + 1, origin + 2)]
    stream = await asyncio.to_thread(
        lambda: Client(network.url, user=OPERATOR_TOKEN, password="").get_waveforms_bulk(bulk)
    )
    assert {trace.id: len(trace) for trace in stream} == {"XX.3..HNZ": 200, "XX.4..HNE": 100}
    path = QUERY_PATH.partition("?")[0]
    assert (await network.send_request(path, b"XX 3 --", OPERATOR_TOKEN))[0] == 400
    assert (await network.send_request(path, b"XX 3 -- HNZ 2020-01-01 2030-01-01"))[0] == 401


async def test_samples_with_jittered_times_are_all_served(sqlite_network):
    network = sqlite_network
    await network.upload_records(0, certificates=[network.build_certificate("e1")])
    segments = tuple(
        Segment(ORIGIN_TIME + index / 20 + index % 2 * 0.02, 100, SAMPLES[5 * index :][:5].tobytes())
        for index in range(40)
    )
    await asyncio.to_thread(
        network.create_uploader(0).send_request, RECORDINGS, Recording("e1", 1.0, segments)
    )
    _, body = await network.send_request(f"{QUERY_PATH}&channel=HNZ", token=OPERATOR_TOKEN)
    assert sum(map(len, obspy.read(io.BytesIO(body)))) == 200


async def test_public_map_has_the_median_of_areas_with_three_sites(network):
    await network.upload_records(0, certificates=[network.build_certificate("e1", linked_event_ids=("e2",))])
    for node_index, event_id, peak in ((0, "e1", 0.5), (1, "e2", 1.0), (4, "e1", 900), (11, "e1", 3)):
        await upload_recording(network, node_index, event_id, peak)
    assert (await network.fetch_json("/v1/events/e2/shaking"))["areas"] == [
        {
            "south": 37.85,
            "west": -122.15,
            "site_count": 3,
            "intensity": round(float(compute_intensity(1.0)), 1),
        }
    ]


@pytest.mark.parametrize(
    ("age_s", "quarantined_indexes", "is_expected"),
    [(60, (), True), (8000, (), False), (60, range(2, 12), False)],
)
async def test_empty_map_tells_whether_measurements_can_still_arrive(
    sqlite_network, age_s, quarantined_indexes, is_expected
):
    network, solution = sqlite_network, replace(SOLUTION, origin_time=time.time() - age_s)
    await network.upload_records(0, certificates=[network.build_certificate("e1", solution=solution)])
    for index in quarantined_indexes:
        network.members[index] = replace(network.members[index], is_quarantined=True)
    await network.publish_roster()
    body = await network.fetch_json("/v1/events/e1/shaking")
    assert (body["areas"], body["is_expected"]) == ([], is_expected)


async def test_peak_of_a_quarantined_site_stays_hidden_after_its_node_is_replaced(network):
    await network.upload_records(0, certificates=[network.build_certificate("e1")])
    for node_index in (0, 1, 4):
        await upload_recording(network, node_index, "e1")
    network.members[0] = replace(network.members[0], is_revoked=True)
    for site_ids, expected_area_count in (((), 1), (("site-0",), 0)):
        await network.publish_roster(quarantined_site_ids=site_ids)
        assert len((await network.fetch_json("/v1/events/e1/shaking"))["areas"]) == expected_area_count


async def test_recording_without_a_peak_is_ranked_by_its_samples(tmp_path, database_url):
    network = Network(tmp_path, database_url=database_url, waveform_gib_max=12 * 250_000 / 2**30)
    network.ingest_records(certificates=list(map(network.build_certificate, "abc")))
    async with network.serve_catalog():
        for event_id, peak in (("a", None), ("b", 0.5), ("c", 9)):
            await upload_recording(network, 0, event_id, peak)
    with open_database(network.config) as database:
        assert database.read(select_byte_counts, 0, 2e9).keys() == {(0, "a"), (0, "c")}


async def test_node_that_exceeds_its_share_keeps_its_strongest_recordings(tmp_path, database_url):
    network = Network(tmp_path, database_url=database_url, waveform_gib_max=12 * 250_000 / 2**30)
    network.ingest_records(certificates=list(map(network.build_certificate, "abc")))
    async with network.serve_catalog():
        for node_index, event_id, peak in ((1, "b", 0.1), (0, "a", 3), (0, "b", 1), (0, "c", 2)):
            await upload_recording(network, node_index, event_id, peak)
    with open_database(network.config) as database:
        assert database.read(select_byte_counts, 0, 2e9).keys() == {(0, "a"), (0, "c"), (1, "b")}


async def test_node_records_a_quake_and_refills_a_catalog_that_lost_it(tmp_path, monkeypatch):
    monkeypatch.setattr(waveform_service, "SAVE_INTERVAL_S", 0.01)
    monkeypatch.setattr(waveform_service, "UPLOAD_INTERVAL_S_MIN", 0.01)
    network, service = Network(tmp_path), WaveformService(tmp_path)
    certificate, uploader = network.build_certificate("e1"), network.create_uploader(0)
    service.buffer.add_block(SampleBlock(ORIGIN_TIME - 20, 100, *SAMPLES.T))
    service.handle_delivery(Delivery(certificate, "e1"), network.members[0].station)

    async def is_delivered():
        status, _ = await network.send_request(QUERY_PATH, token=OPERATOR_TOKEN)
        return status == 200 and await recorder.count_backlog() == 0 and any(tmp_path.glob("*/e1.delivered"))

    node = start_node(uploader, tmp_path, on_catalog_restored=service.request_refill)
    async with node as recorder, asyncio.TaskGroup() as tasks:
        capture = tasks.create_task(service.run_capture(lambda: ORIGIN_TIME + 100))
        uploads = tasks.create_task(service.run_uploads(uploader, lambda: 0, recorder.advance_cursor))
        recorder.save_certificate(certificate)
        for name in ("first", "second"):
            network.config = replace(network.config, data_directory=tmp_path / name)
            async with network.serve_catalog():
                await wait_until(is_delivered)
        capture.cancel()
        uploads.cancel()


@pytest.mark.parametrize(
    ("origin_delays_s", "expected_peaks"),
    [((0, 65), (1, 4)), ((65, 75), (4, 2)), ((60, 65), (4, 4))],
    ids=["foreshock", "aftershock", "second alert before the peak"],
)
async def test_peak_belongs_to_its_own_quake(tmp_path, monkeypatch, origin_delays_s, expected_peaks):
    monkeypatch.setattr(waveform_service, "SAVE_INTERVAL_S", 0.01)
    network, service, files = Network(tmp_path), WaveformService(tmp_path), RecordingFiles(tmp_path)
    samples = np.random.default_rng(0).normal(0, 1e-4, (3, 18_000))
    for delay_s, peak in ((5, 1), (70, 4), (80, 2)):
        samples[0, 100 * (20 + delay_s)] = peak
    service.buffer.add_block(SampleBlock(ORIGIN_TIME - 20, 100, *samples))
    for event_id, delay_s in zip("ab", origin_delays_s, strict=True):
        solution = replace(SOLUTION, origin_time=ORIGIN_TIME + delay_s)
        service.handle_delivery(
            Delivery(network.build_certificate(event_id, solution=solution), event_id),
            network.members[0].station,
        )
    capture = asyncio.create_task(service.run_capture(lambda: ORIGIN_TIME + 200))
    await wait_until(lambda: len(files.list_pending_ids()) == 2)
    await cancel_task(capture)
    peaks = [files.read_recording(event_id).peak_acceleration for event_id in "ab"]
    assert peaks == pytest.approx(expected_peaks, abs=0.01)


async def test_public_map_keeps_a_peak_where_it_was_measured_and_omits_a_quarantined_site(sqlite_network):
    network, members = sqlite_network, sqlite_network.members
    await network.upload_records(0, certificates=[network.build_certificate("e1")])
    for node_index, peak in ((0, 0.5), (1, 1.0), (4, 2.0), (5, 900)):
        await upload_recording(network, node_index, "e1", peak)
    members[0] = replace(members[0], station=replace(members[0].station, latitude=38.2))
    members[5] = replace(members[5], is_quarantined=True)
    await network.publish_roster()
    (area,) = (await network.fetch_json("/v1/events/e1/shaking"))["areas"]
    assert (area["site_count"], area["intensity"]) == (3, round(float(compute_intensity(1.0)), 1))


async def test_fragmented_recording_has_short_records_and_the_limit_counts_the_response(
    sqlite_network, monkeypatch
):
    network = sqlite_network
    await network.upload_records(0, certificates=[network.build_certificate("e1")])
    segments = tuple(
        Segment(ORIGIN_TIME + n / 10 + n % 2 * 0.008, 100, SAMPLES[10 * n :][:10].tobytes())
        for n in range(200)
    )
    await asyncio.to_thread(
        network.create_uploader(0).send_request, RECORDINGS, Recording("e1", 1.0, segments)
    )
    _, body = await network.send_request(QUERY_PATH, token=OPERATOR_TOKEN)
    assert sum(map(len, obspy.read(io.BytesIO(body)))) == 3 * 2000
    assert len(body) <= 3 * 200 * 256
    monkeypatch.setattr(dataselect, "RESPONSE_BYTES_MAX", len(body) - 1)
    assert (await network.send_request(QUERY_PATH, token=OPERATOR_TOKEN))[0] == 413


async def test_station_from_index_100000_on_is_served_and_selected_by_its_key(sqlite_network, monkeypatch):
    def record_selection(*arguments):
        selections.append(byte_counts := select_byte_counts(*arguments))
        return byte_counts

    network, selections = sqlite_network, []
    await network.upload_records(0, certificates=[network.build_certificate("e1")])
    recording = Recording("e1", 1.0, (Segment(ORIGIN_TIME, 100, SAMPLES[:10].tobytes()),))
    with open_database(network.config) as database:
        for node_index in (99_999, 100_000, 399_999):
            database.write(insert_recording, node_index, recording, 2**20)
    monkeypatch.setattr(dataselect, "select_byte_counts", record_selection)
    for station, expected_codes in (("*", ["99999", "A0000", "A6FHB"]), ("a0000,7,099999", ["A0000"])):
        _, body = await network.send_request(f"{QUERY_PATH}&cha=HNZ&sta={station}", token=OPERATOR_TOKEN)
        assert sorted(trace.stats.station for trace in obspy.read(io.BytesIO(body))) == expected_codes
    assert selections[-1].keys() == {(100_000, "e1")}


async def test_recording_of_an_unknown_event_is_sent_again_only_once_the_catalog_has_that(
    sqlite_network, tmp_path, monkeypatch
):
    def record_request(url, body):
        paths.append(url.removeprefix(network.url))
        return send_request(url, body)

    monkeypatch.setattr(waveform_service, "UPLOAD_INTERVAL_S_MIN", 0.01)
    network, paths, files = sqlite_network, [], RecordingFiles(tmp_path / "node")
    files.save_recording(Recording("e1", 1.0, (Segment(ORIGIN_TIME, 100, SAMPLES[:10].tobytes()),)))
    uploader = dataclasses.replace(network.create_uploader(1), post=record_request)
    task = asyncio.create_task(
        WaveformService(tmp_path / "node").run_uploads(uploader, lambda: 0, AsyncMock())
    )
    await wait_until(lambda: len(paths) > 3)
    assert paths.count(RECORDINGS.path) == 1
    await network.upload_records(0, certificates=[network.build_certificate("e1")])
    await wait_until(files.list_delivered_ids)
    await cancel_task(task)
