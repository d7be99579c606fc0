import numpy as np
import pytest

from quakemesh.node import recording_files, waveform_service
from quakemesh.node.recording_files import RecordingFiles
from quakemesh.node.waveform_buffer import WaveformBuffer
from quakemesh.protocol.catalog_requests import UPLOAD_BYTES_MAX
from quakemesh.protocol.waveforms import RECORDINGS, Recording, Segment
from quakemesh.seismology.types import SampleBlock
from support.gateway.network import Network
from support.protocol.signing import derive_key


def fill_buffer(start_times, sample_rate_hz=100):
    """The east axis has an offset of 0.3 m/s², and a peak of 2 m/s² at second 80."""
    buffer = WaveformBuffer()
    for start_time in start_times:
        east = [0.3 - 2 * (start_time == 80), *[0.3] * (sample_rate_hz - 1)]
        buffer.add_block(SampleBlock(start_time, sample_rate_hz, east, [0] * len(east), [9.8] * len(east)))
    return buffer


def build_recording(event_id, peak=1.0, start_time=0):
    return Recording(event_id, peak, (Segment(start_time, 100, bytes(12)),))


def test_recording_has_the_corrected_interval_and_the_peak_without_offset_or_gravity():
    recording = fill_buffer(range(200)).build_recording("e1", 630, 720, 600, peak_interval=(645, 720))
    assert (recording.segments[0].start_time, recording.segments[-1].end_time) == (630, 720)
    assert np.concatenate([segment.samples for segment in recording.segments])[:, 0].argmin() == 5000
    assert recording.peak_acceleration == pytest.approx(2, abs=0.001)


def test_buffer_forgets_old_samples():
    assert fill_buffer(range(300)).build_recording("e1", 10, 100, 0, (25, 100)) is None


def test_gap_is_kept_and_makes_the_peak_unknown():
    recording = fill_buffer([*range(40), *range(45, 100)]).build_recording("e1", 0, 90, 0, (15, 90))
    assert 45 in [segment.start_time for segment in recording.segments]
    assert recording.peak_acceleration is None


def test_recording_of_a_fast_sensor_fits_an_upload_and_has_the_true_peak():
    recording = fill_buffer(range(90), sample_rate_hz=1000).build_recording("e1", 0, 90, 0, (15, 90))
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
    assert fill_buffer([5] * 90).build_recording("e1", 0, 90, 0, (15, 90)).peak_acceleration is None


def test_node_without_a_sensor_keeps_only_the_latest_unfinished_recordings(tmp_path, monkeypatch):
    monkeypatch.setattr(waveform_service, "_RECENT_WARNING_COUNT", 2)
    network, service = Network(), waveform_service.WaveformService(tmp_path)
    for event_id in "abc":
        service.handle_delivery(network.issue_alert(event_id))
    assert list(service._origin_times) == ["b", "c"]
