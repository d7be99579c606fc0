import asyncio
import contextlib
import errno
import itertools
import shutil
import threading
from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import astuple, replace

from quakemesh.mesh.effects import Delivery
from quakemesh.node import recording_files, waveform_service
from quakemesh.node.peak_attribution import Arrival
from quakemesh.node.recording_files import RecordingFiles
from quakemesh.node.recording_journal import JournalEntry, read_entries
from quakemesh.node.waveform_buffer import WaveformBuffer
from quakemesh.node.waveform_service import WaveformService
from quakemesh.protocol.catalog_requests import UPLOAD_BYTES_MAX
from quakemesh.protocol.waveforms import RECORDINGS, Recording, Segment
from quakemesh.seismology.types import SampleBlock
from quakemesh.uptime import get_uptime_s
from quakemesh.warning.state import AlertVersion, WarningState
from support.gateway.network import Network
from support.protocol.signing import build_alert, build_member, derive_key, sign_certificate
from support.waiting import TIMEOUT_S, cancel_task, wait_until

SOLUTION = build_alert("a").solution
STATION = build_member(0, SOLUTION.latitude, SOLUTION.longitude).station


def add_noise(samples):
    """Constant samples would be those of a stalled sensor."""
    return samples + np.random.default_rng(0).normal(0, 1e-4, samples.shape)


def fill_buffer(start_times, sample_rate_hz=100, correction_s=0):
    """The east axis has an offset of 0.3 m/s², and a peak of 2 m/s² at second 80."""
    buffer = WaveformBuffer()
    for start_time in start_times:
        east = [0.3 - 2 * (start_time == 80), *[0.3] * (sample_rate_hz - 1)]
        vertical = add_noise(np.full(len(east), 9.8))
        buffer.add_block(
            SampleBlock(start_time, sample_rate_hz, east, [0] * len(east), vertical), correction_s
        )
    return buffer


def build_recording(event_id, peak=1.0, start_time=0):
    return Recording(event_id, peak, (Segment(start_time, 100, bytes(12)),))


def test_recording_has_the_corrected_interval_and_the_peak_without_offset_or_gravity():
    recording = fill_buffer(range(200), correction_s=600).build_recording(
        "e1", 630, 720, peak_interval=(645, 720)
    )
    assert (recording.segments[0].start_time, recording.segments[-1].end_time) == (630, 720)
    assert np.concatenate([segment.samples for segment in recording.segments])[:, 0].argmin() == 5000
    assert recording.peak_acceleration == pytest.approx(2, abs=0.001)


@pytest.mark.parametrize(("old_error_s", "new_error_s"), [(-3600, 0), (5, 0), (0, 3600)])
def test_step_of_the_hosts_clock_does_not_move_earlier_samples(old_error_s, new_error_s):
    """The clock is first measured at second 3. Block 35 is dated before the step, and arrives after it."""
    buffer = WaveformBuffer()
    for second in range(100):
        start_time = second + (old_error_s if second <= 35 else new_error_s)
        error_s = old_error_s if second < 35 else new_error_s
        block = SampleBlock(start_time, 100, [second] * 100, [0] * 100, [9.8] * 100)
        buffer.add_block(block, -error_s if second >= 3 and second != 35 else 0, error_s)
    segments = buffer.build_recording("e1", 0, 90, (15, 90)).segments
    assert np.concatenate([segment.samples for segment in segments])[::100, 0].tolist() == list(range(90))
    assert all(segment.start_time == segment.samples[0, 0] for segment in segments)


def test_buffer_forgets_old_samples():
    assert fill_buffer(range(300)).build_recording("e1", 10, 100, (25, 100)) is None


def test_gap_is_kept_and_makes_the_peak_unknown():
    recording = fill_buffer([*range(40), *range(45, 100)]).build_recording("e1", 0, 90, (15, 90))
    assert 45 in [segment.start_time for segment in recording.segments]
    assert recording.peak_acceleration is None


@pytest.mark.parametrize("block_length", [1, 10, 400])
@pytest.mark.parametrize("sample_rate_hz", [95.5, 100, 103, 105])
@pytest.mark.parametrize("is_data_missing", [False, True])
@pytest.mark.parametrize("jitter_s", [0, 0.03])
def test_error_of_the_nominal_rate_is_no_gap(jitter_s, sample_rate_hz, block_length, is_data_missing):
    """The true rate is 100 Hz. With `is_data_missing`, 0.4 s are lost in every 10 s, or one long block."""
    buffer, rng = WaveformBuffer(), np.random.default_rng(0)
    samples = rng.normal(size=(3, 10_000))
    for index in range(0, 10_000, block_length):
        if not (is_data_missing and index % 1000 < 40):
            start_time = index / 100 + rng.uniform(0, jitter_s)
            buffer.add_block(
                SampleBlock(start_time, sample_rate_hz, *samples[:, index : index + block_length])
            )
    assert (buffer.build_recording("e1", 0, 90, (15, 90)).peak_acceleration is None) == is_data_missing


@given(
    st.lists(st.tuples(st.floats(-5, 20), st.integers(1, 400)), min_size=1, max_size=30),
    st.sampled_from([31.25, 77, 95.5, 100, 1000]),
    st.floats(-10, 30),
)
def test_any_blocks_give_a_recording_within_its_interval(blocks, sample_rate_hz, start_time):
    """`blocks` has the gap before each block, and its length."""
    buffer, block_time = WaveformBuffer(), 0
    for gap_s, length in blocks:
        buffer.add_block(SampleBlock(block_time + gap_s, sample_rate_hz, *[list(range(length))] * 3))
        block_time += gap_s + length / sample_rate_hz
    recording = buffer.build_recording("e1", start_time, start_time + 90, (start_time + 15, start_time + 90))
    for segment in recording.segments if recording else ():
        assert start_time - 0.001 <= segment.start_time < segment.end_time <= start_time + 90.1


def test_recording_may_end_in_the_middle_of_a_block():
    for block_length, count in itertools.product(range(100, 300, 2), range(1, 20)):
        buffer = WaveformBuffer()
        buffer.add_block(SampleBlock(0, 100, *[list(range(block_length))] * 3))
        saved = (Segment(0, 100, bytes(12 * (count * block_length + block_length // 2))),)
        assert buffer.build_recording("e1", 0, 200, (15, 90), saved).segments == saved


def test_recording_of_a_fast_sensor_fits_an_upload_and_has_the_true_peak():
    recording = fill_buffer(range(90), sample_rate_hz=1000).build_recording("e1", 0, 90, (15, 90))
    assert len(RECORDINGS.encode_request(derive_key(0), 0, recording)) <= UPLOAD_BYTES_MAX
    assert recording.segments[-1].end_time < 80
    assert recording.peak_acceleration == pytest.approx(2, abs=0.001)


def test_full_directory_loses_delivered_recordings_first_and_then_the_weakest(tmp_path, monkeypatch):
    monkeypatch.setattr(recording_files, "FILE_COUNT_MAX", 2)
    files = RecordingFiles(tmp_path)
    files.save_recording(build_recording("a", 9))
    files.mark_delivered("a")
    for event_id, peak in (("b", 5), ("c", 1), ("d", 2)):
        files.save_recording(build_recording(event_id, peak))
    files.mark_all_pending()
    assert files.list_pending_ids() == ["b", "d"]


def test_samples_after_a_restart_do_not_replace_the_onset(tmp_path):
    files = RecordingFiles(tmp_path)
    for start_time in (0, 60):
        files.save_recording(build_recording("a", start_time=start_time))
    assert files.read_recording("a") == build_recording("a")


def test_unchanged_recording_is_not_written_again(tmp_path):
    files = RecordingFiles(tmp_path)
    files.save_recording(build_recording("a"))
    [path] = tmp_path.glob("recordings/*")
    inode = path.stat().st_ino
    files.save_recording(build_recording("a"))
    assert path.stat().st_ino == inode


def test_sensor_whose_clock_has_stopped_has_no_peak():
    assert fill_buffer([5] * 90).build_recording("e1", 0, 90, (15, 90)).peak_acceleration is None


def test_node_without_a_sensor_keeps_only_the_latest_unfinished_recordings(tmp_path, monkeypatch):
    monkeypatch.setattr(waveform_service, "_RECENT_WARNING_COUNT", 2)
    network, service = Network(), waveform_service.WaveformService(tmp_path)
    for event_id in "abc":
        service.handle_delivery(network.issue_alert(event_id), STATION)
    assert list(service._quakes) == ["b", "c"]


def test_invalid_samples_do_not_hide_the_peak():
    buffer = fill_buffer(range(89))
    buffer.add_block(SampleBlock(89, 100, [np.nan, -9999], [0, 0], [9.8, 9.8]))
    assert buffer.build_recording("e1", 0, 90, (15, 90)).peak_acceleration == pytest.approx(2, abs=0.001)


def test_strong_recording_with_a_gap_outlasts_a_weak_one(tmp_path, monkeypatch):
    monkeypatch.setattr(recording_files, "FILE_COUNT_MAX", 1)
    files = RecordingFiles(tmp_path)
    files.save_recording(fill_buffer(range(70, 85)).build_recording("a", 0, 90, (15, 90)))
    files.save_recording(build_recording("b", 0.5))
    assert files.list_pending_ids() == ["a"]


@contextlib.asynccontextmanager
async def capture_quakes(directory, buffer, now, quakes, hold_s=0, has_ntp=False):
    """`quakes` has the origin time and magnitude of each event ID."""
    service = WaveformService(directory)
    service.buffer = buffer
    for event_id, (origin_time, magnitude) in quakes.items():
        alert = replace(
            build_alert(event_id), solution=replace(SOLUTION, origin_time=origin_time, magnitude=magnitude)
        )
        service.handle_delivery(Delivery(sign_certificate(alert), event_id), STATION)
    task = asyncio.create_task(service.run_capture(lambda: now, lambda: hold_s, lambda: has_ntp))
    yield service
    await cancel_task(task)


async def wait_for_recording(directory, event_id, end_time):
    files = RecordingFiles(directory)
    await wait_until(
        lambda: (
            event_id in files.list_pending_ids()
            and files.read_recording(event_id).segments[-1].end_time == end_time
        )
    )
    return files.read_recording(event_id)


@pytest.mark.parametrize(("now", "is_finished"), [(110, False), (140, True)])
async def test_new_warning_postpones_the_end_of_an_earlier_recording_for_a_limited_time(
    tmp_path, now, is_finished
):
    async with capture_quakes(tmp_path, fill_buffer(range(now)), now, {"a": (15, 5.0)}, hold_s=4) as service:
        await wait_until(lambda: list(tmp_path.glob("recordings/a.*")))
        assert service._quakes["a"].is_finished == is_finished


def measure_journal_s(directory):
    entries = [entry for path in directory.glob("recordings/*.journal") for entry in read_entries(path)[0]]
    return sum(segment.duration_s for entry in entries for segment in entry.segments)


@pytest.mark.parametrize("torn_tail", [b"", bytes(40), b"\x10\x00\x00\x00 half an entry"])
@pytest.mark.parametrize("is_alerted_again", [False, True])
async def test_recording_is_appended_on_request_and_continued_after_two_power_cuts(
    tmp_path, monkeypatch, is_alerted_again, torn_tail
):
    quakes, directory = {"a": (15, 5.0)}, tmp_path / "running"
    for boot_time, cut_time in ((0, 10), (10, 19)):
        async with capture_quakes(directory, WaveformBuffer(), boot_time, quakes) as service:
            await asyncio.sleep(0.05)
            for end_time in (cut_time - 1, cut_time):
                service.buffer = fill_buffer(range(boot_time, end_time))
                service.request_save()
                await wait_until(lambda path=directory, end=end_time: measure_journal_s(path) == end)
            directory = shutil.copytree(directory, tmp_path / f"cut-at-{cut_time}")
        with (directory / "recordings/a.journal").open("ab") as journal:
            journal.write(torn_tail)
    monkeypatch.setattr(waveform_service, "SAVE_INTERVAL_S", 0.01)
    async with capture_quakes(
        directory,
        fill_buffer(range(20, 110)),
        110,
        quakes if is_alerted_again else {},
        has_ntp=not is_alerted_again,
    ):
        recording = await wait_for_recording(directory, "a", 90)
    assert sum(segment.duration_s for segment in recording.segments) == 89
    assert recording.peak_acceleration == pytest.approx(2, abs=0.001)
    assert [path.name for path in directory.glob("recordings/[!.]*")] == ["a.pending"]


async def test_recording_that_a_power_cut_ended_has_its_samples_and_no_peak(tmp_path):
    async with capture_quakes(tmp_path, fill_buffer(range(19)), 19, {"a": (15, 5.0)}):
        await wait_until(lambda: measure_journal_s(tmp_path))
    async with capture_quakes(tmp_path, WaveformBuffer(), 3600, {}):
        assert (await wait_for_recording(tmp_path, "a", 19)).peak_acceleration is None


def test_journal_that_a_crash_left_beside_the_finished_recording_is_deleted(tmp_path):
    files, recording = RecordingFiles(tmp_path), build_recording("a")
    files.save_recording(recording)
    files.append_to_journal("a", 0, JournalEntry(15, Arrival(15, 20, 5), recording.segments))
    assert files.read_journals() == {}
    assert not measure_journal_s(tmp_path)


@pytest.mark.parametrize(
    ("delay_s", "magnitudes", "expected_peaks"),
    [(15, (4, 6), (0.1, 3)), (3, (4, 6), (None, 3)), (3, (6, 4), (3, None))],
)
async def test_weak_quake_does_not_get_the_peak_of_a_close_strong_one(
    tmp_path, delay_s, magnitudes, expected_peaks
):
    quakes = {"a": (20, magnitudes[0]), "b": (20 + delay_s, magnitudes[1])}
    buffer, samples = WaveformBuffer(), add_noise(np.zeros((3, 15_000)))
    for origin_time, magnitude in quakes.values():
        samples[0, 100 * (origin_time + 4)] = 3 if magnitude == 6 else 0.1
    buffer.add_block(SampleBlock(0, 100, *samples))
    async with capture_quakes(tmp_path, buffer, 150, quakes):
        recordings = [await wait_for_recording(tmp_path, key, time + 75) for key, (time, _) in quakes.items()]
    assert [recording.peak_acceleration for recording in recordings] == pytest.approx(
        expected_peaks, abs=0.01
    )


@pytest.mark.parametrize("fault", ["full", "unresponsive"])
async def test_recording_outlasts_a_disk_fault_that_is_longer_than_the_buffer(tmp_path, monkeypatch, fault):
    def save_recording(files, recording):
        if not has_disk_recovered.wait(TIMEOUT_S * (fault == "unresponsive")):
            raise OSError(errno.ENOSPC, "No space left on device")
        save(files, recording)

    async def advance_time(now):
        service.buffer, get_time.return_value = fill_buffer(range(now)), now
        call_count = get_time.call_count
        await wait_until(lambda: get_time.call_count > call_count + 1)

    save, has_disk_recovered, get_time = RecordingFiles.save_recording, threading.Event(), Mock()
    monkeypatch.setattr(RecordingFiles, "save_recording", save_recording)
    monkeypatch.setattr(waveform_service, "SAVE_INTERVAL_S", 0.01)
    service, alert = WaveformService(tmp_path), build_alert("a")
    alert = replace(alert, solution=replace(SOLUTION, origin_time=15))
    service.handle_delivery(Delivery(sign_certificate(alert), "a"), STATION)
    task = asyncio.create_task(service.run_capture(get_time))
    for now in (19, 110, 400):
        await advance_time(now)
    has_disk_recovered.set()
    recording = await wait_for_recording(tmp_path, "a", 90)
    await cancel_task(task)
    assert recording.peak_acceleration == pytest.approx(2, abs=0.001)


@pytest.mark.parametrize("has_saved_part", [False, True])
async def test_recording_is_uploaded_while_the_disk_stays_full(tmp_path, monkeypatch, has_saved_part):
    monkeypatch.setattr(waveform_service, "UPLOAD_INTERVAL_S_MIN", 0.01)
    monkeypatch.setattr(waveform_service, "SAVE_INTERVAL_S", 0.01)
    files, service, uploader = RecordingFiles(tmp_path), WaveformService(tmp_path), Mock()
    if has_saved_part:
        files.save_recording(build_recording("a"))
    service.buffer = fill_buffer(range(110))
    alert = replace(build_alert("a"), solution=replace(SOLUTION, origin_time=15))
    service.handle_delivery(Delivery(sign_certificate(alert), "a"), STATION)
    with monkeypatch.context() as patch:
        patch.setattr(RecordingFiles, "save_recording", Mock(side_effect=OSError))
        coroutines = service.run_capture(lambda: 110), service.run_uploads(uploader, lambda: 0, AsyncMock())
        tasks = list(map(asyncio.create_task, coroutines))
        await wait_until(lambda: uploader.send_request.called)
        await asyncio.sleep(0.2)
        assert uploader.send_request.call_count == 1
        assert (recording := uploader.send_request.call_args.args[1]).segments[-1].end_time == 90
        assert not files.list_delivered_ids()
    await wait_until(files.list_delivered_ids)
    for task in tasks:
        await cancel_task(task)
    assert files.read_recording("a") == recording


@pytest.mark.parametrize("fault", ["restart", "read-only disk"])
async def test_recording_is_sent_again_after_a_restore(tmp_path, monkeypatch, fault):
    monkeypatch.setattr(waveform_service, "UPLOAD_INTERVAL_S_MIN", 0.01)
    files, service, uploader = RecordingFiles(tmp_path), WaveformService(tmp_path), Mock()
    files.save_recording(build_recording("a"))
    files.mark_delivered("a")
    if fault == "read-only disk":
        monkeypatch.setattr("pathlib.Path.replace", Mock(side_effect=OSError))
    await service.request_refill()
    service = WaveformService(tmp_path) if fault == "restart" else service
    task = asyncio.create_task(service.run_uploads(uploader, lambda: 0, AsyncMock()))
    await wait_until(lambda: uploader.send_request.called)
    await cancel_task(task)
    uploader.send_request.assert_called_once_with(RECORDINGS, build_recording("a"))


async def test_recording_that_cannot_be_built_does_not_stop_the_others(tmp_path):
    buffer = fill_buffer(range(150))
    buffer.build_recording = Mock(side_effect=[IndexError, buffer.build_recording("b", 5, 95, (20, 95))])
    async with capture_quakes(tmp_path, buffer, 150, {"a": (15, 5), "b": (20, 5)}):
        await wait_for_recording(tmp_path, "b", 95)


async def test_recording_yields_to_picks(tmp_path, monkeypatch):
    monkeypatch.setattr(waveform_service, "UPLOAD_INTERVAL_S_MIN", 0.01)
    RecordingFiles(tmp_path).save_recording(build_recording("a"))
    uploader, must_yield = Mock(), AsyncMock(return_value=True)
    task = asyncio.create_task(
        WaveformService(tmp_path).run_uploads(uploader, lambda: 0, AsyncMock(), must_yield)
    )
    await wait_until(lambda: must_yield.call_count > 2)
    assert not uploader.send_request.called
    must_yield.return_value = False
    await wait_until(lambda: uploader.send_request.called)
    await cancel_task(task)


async def test_recording_stays_pending_until_the_cursor_has_advanced(tmp_path, monkeypatch):
    monkeypatch.setattr(waveform_service, "UPLOAD_INTERVAL_S_MIN", 0.01)
    files, service, uploader = RecordingFiles(tmp_path), WaveformService(tmp_path), Mock()
    files.save_recording(build_recording("a"))

    async def notice_one_restore():
        if uploader.send_request.call_count == 1:
            await service.request_refill()

    task = asyncio.create_task(service.run_uploads(uploader, lambda: 0, notice_one_restore))
    await wait_until(files.list_delivered_ids)
    await cancel_task(task)
    assert uploader.send_request.call_count == 2


def build_dated_delivery(origin_time, age_s):
    """Return an alert that is `age_s` old on the monotonic clock."""
    evidence = tuple(replace(pick, arrival_time_ms=1000 * origin_time) for pick in build_alert("a").evidence)
    alert = replace(build_alert("a"), solution=replace(SOLUTION, origin_time=origin_time), evidence=evidence)
    return Delivery(sign_certificate(alert), "a", get_uptime_s() - age_s + alert.expiry_time - origin_time)


def add_dated_blocks(service, start_times, now):
    """The network's time is `now`."""
    offset_s = now - get_uptime_s()
    for start_time in start_times:
        samples = add_noise(np.zeros((3, 100)))
        service.buffer.add_block(SampleBlock(start_time, 100, *samples), 0.0, offset_s, offset_s)


async def finish_recordings(service, directory, now):
    task = asyncio.create_task(service.run_capture(lambda: now))
    await wait_until(lambda: all(item.is_finished for item in service._quakes.values()) and service._quakes)
    await cancel_task(task)
    files = RecordingFiles(directory)
    return list(map(files.read_recording, files.list_pending_ids()))


@pytest.mark.parametrize(("clock_lag_s", "expected_end_time"), [(None, 19), (35, 19), (0, 90)])
async def test_samples_after_a_reboot_continue_a_recording_only_if_the_alerts_age_confirms_the_clock(
    tmp_path, clock_lag_s, expected_end_time
):
    async with capture_quakes(tmp_path, fill_buffer(range(19)), 19, {"a": (15, 5.0)}):
        await wait_until(lambda: measure_journal_s(tmp_path))
    service = WaveformService(tmp_path)
    if clock_lag_s is not None:
        service.handle_delivery(build_dated_delivery(15, age_s=10), STATION)
    add_dated_blocks(service, range(10, 110), now=25 - (clock_lag_s or 0))
    (recording,) = await finish_recordings(service, tmp_path, 110)
    assert recording.segments[-1].end_time == expected_end_time
    assert (recording.peak_acceleration is None) == (expected_end_time == 19)


@pytest.mark.parametrize("is_clock_rewound", [False, True])
async def test_quake_whose_alert_arrives_expired_is_recorded_unless_the_clock_precedes_its_expiry(
    tmp_path, is_clock_rewound
):
    service, delivery = WaveformService(tmp_path), build_dated_delivery(15, age_s=45)
    add_dated_blocks(service, range(110), now=60)
    if is_clock_rewound:
        service.handle_undelivered_warning(
            WarningState("a", (AlertVersion(delivery.certificate),)), STATION, 20
        )
    state = WarningState("a", (AlertVersion(delivery.certificate, delivery.deadline),))
    service.handle_undelivered_warning(state, STATION, 60)
    recordings = await finish_recordings(service, tmp_path, 110)
    assert [item.peak_acceleration > 0 for item in recordings] == ([] if is_clock_rewound else [True])


@pytest.mark.parametrize("value", [0.0, np.nan])
def test_samples_of_a_stalled_sensor_end_the_interval_of_the_peak(value):
    buffer = WaveformBuffer()
    buffer.add_block(SampleBlock(0, 100, *add_noise(np.zeros((3, 1700)))))
    buffer.add_block(SampleBlock(17, 100, *np.full((3, 8000), value)))
    recording = buffer.build_recording("e1", 0, 90, (15, 90))
    assert recording.peak_acceleration is None
    assert recording.interval_peak.end_time == pytest.approx(17, abs=0.02)


def test_incomplete_recording_has_the_peak_and_interval_of_its_strongest_part():
    recording = fill_buffer([*range(40), *range(70, 85)]).build_recording("e1", 0, 90, (15, 90))
    assert astuple(recording.interval_peak) == pytest.approx((2, 70, 85), abs=0.02)
