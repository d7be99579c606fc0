"""An associator's table of peaks, and its uploads."""

import asyncio
from types import SimpleNamespace

import pytest

from quakemesh.mesh.effects import Delivery
from quakemesh.node import peak_uploader
from quakemesh.node.district_peaks import COLLECTION_S, DistrictPeaks
from quakemesh.node.log_frames import encode_frame
from quakemesh.protocol.observations import pack_observation
from quakemesh.protocol.peak_reports import PeakState
from quakemesh.seismology.types import Observation
from support.protocol.signing import build_alert, build_solution
from support.waiting import wait_until
from tests.node.loopback import run_tasks

ORIGIN_TIME = 1_790_000_000.0


def build_quake(origin_s=0.0, magnitude=6.0, **fields):
    return build_alert("a", solution=build_solution(ORIGIN_TIME + origin_s, magnitude=magnitude), **fields)


def pack_update(node_index, arrival_s, duration_s, peak, recent_peak=None):
    observation = Observation(node_index, ORIGIN_TIME + arrival_s, peak, 0.9, duration_s, recent_peak or peak)
    return pack_observation(observation)


def collect_rows(peaks, now_s, *records):
    """Return the peak and state of each node, by the ID of each report that is due."""
    peaks.add_records([b"".join(records)], ORIGIN_TIME + now_s)
    for report in (reports := peaks.list_due_reports()):
        peaks.mark_delivered(report)
    return {
        report.event_id: {
            index: (pytest.approx(peak, rel=0.04), PeakState(state))
            for index, peak, _, _, state in report.unpack_rows().tolist()
        }
        for report in reports
    }


@pytest.fixture
def peaks():
    (peaks := DistrictPeaks()).add_alert("a", build_quake())
    return peaks


def test_node_is_overdue_only_if_its_updates_stop_during_the_shaking(peaks):
    records = [pack_update(node, 2, 3, 1.0) for node in range(3)]
    assert collect_rows(peaks, 6, *records) == {"a": dict.fromkeys(range(3), (1.0, PeakState.ONGOING))}
    assert collect_rows(peaks, 8, *records) == {}
    records[1:] = pack_update(1, 2, 6, 4.0), pack_update(2, 2, 6, 4.0, recent_peak=0.3)
    assert collect_rows(peaks, 11, *records)["a"] == {
        0: (1.0, PeakState.OVERDUE),
        1: (4.0, PeakState.ONGOING),
        2: (4.0, PeakState.ENDED),
    }
    # The mesh has dropped the first records.
    rows = collect_rows(peaks, 28, pack_update(1, 2, 24, 5.0))["a"]
    assert (rows[0], rows[1]) == ((1.0, PeakState.OVERDUE), (5.0, PeakState.ENDED))


def test_node_whose_shaking_has_decayed_to_a_harmless_level_is_not_overdue(peaks):
    """The picker drops its tracker when the shaking ends, without a last update."""
    records = [pack_update(node, 2, 6, *item) for node, item in enumerate([(0.4, 0.15), (0.4, 0.4), (2, 1)])]
    collect_rows(peaks, 9, *records)
    rows = collect_rows(peaks, 18, *records)["a"]
    states = [rows[node][1] for node in range(3)]
    assert states == [PeakState.ENDED, PeakState.OVERDUE, PeakState.OVERDUE]


def test_peak_is_the_highest_of_a_nodes_picks_since_the_origin(peaks):
    records = pack_update(0, 2, 3, 0.5), pack_update(0, 4, 1, 3.0), pack_update(1, -10, 12, 9.0)
    assert collect_rows(peaks, 6, *records) == {"a": {0: (3.0, PeakState.ONGOING)}}


@pytest.mark.parametrize(("magnitude", "expected_peak"), [(7.0, 0.5), (5.0, 3.0)])
def test_only_a_larger_quake_ends_an_earlier_ones_peak(peaks, magnitude, expected_peak):
    collect_rows(peaks, 6, first := pack_update(0, 2, 3, 0.5))
    peaks.add_alert("b", build_quake(8, magnitude))
    rows = collect_rows(peaks, 13, first, pack_update(0, 10, 2, 3.0))
    assert (rows["a"][0][0], rows["b"][0][0]) == (expected_peak, 3.0)


def test_drill_has_no_report_and_a_quake_is_idle_once_its_last_is_delivered(peaks):
    (drill := DistrictPeaks()).add_alert("a", build_quake(drill=True))
    assert drill.is_idle(ORIGIN_TIME) and not collect_rows(drill, 6, pack_update(0, 2, 3, 0.5))
    for now_s in (6, COLLECTION_S):
        peaks.add_records([pack_update(0, 2, 3, 0.5)], ORIGIN_TIME + now_s)
    assert not peaks.is_idle(ORIGIN_TIME + COLLECTION_S)
    assert collect_rows(peaks, 3600) and peaks.is_idle(ORIGIN_TIME + 3600)


async def test_report_waits_for_the_hold_and_is_repeated_until_the_catalog_has_the_event(monkeypatch):
    def send_request(_endpoint, report):
        calls.append(len(report.unpack_rows()))
        if (response := responses.pop(0)) is None:
            raise OSError("the catalog is down")
        return response

    def list_records():
        calls.append("read")
        return [pack_update(0, 2, 3, 0.5)]

    async def record_sleep(delay_s):
        calls.append(delay_s)
        await asyncio.sleep(0.001)

    calls, responses, holds_s = [], [None, False, True], iter([4.0])
    monkeypatch.setattr(peak_uploader, "asyncio", SimpleNamespace(Event=asyncio.Event, sleep=record_sleep))
    uploader, get_time = peak_uploader.PeakUploader(lambda _report: None), lambda: ORIGIN_TIME + 6
    uploader.handle_delivery(Delivery(SimpleNamespace(alert=build_quake()), "a"))
    async with run_tasks(
        uploader.run_collection(list_records, get_time, lambda: next(holds_s, 0.0)),
        uploader.run_uploads(SimpleNamespace(send_request=send_request), get_time),
    ):
        await wait_until(lambda: not responses)
    assert calls[0] >= 4.0 and calls[1] == "read"


def list_intervals(report):
    rows = report.unpack_rows()
    times_s = (report.start_time - ORIGIN_TIME + rows[name] for name in ("start_s", "end_s"))
    return list(zip(*(column.round().tolist() for column in times_s), strict=True))


def test_pick_after_a_gap_starts_a_row_of_its_own_until_an_update_covers_the_gap(peaks):
    peaks.add_records([pack_update(0, 2, 3, 0.5) + pack_update(0, 12, 1, 0.03)], ORIGIN_TIME + 13)
    assert list_intervals(*peaks.list_due_reports()) == [(2, 5), (12, 13)]
    peaks.add_records([pack_update(0, 2, 12, 2.0)], ORIGIN_TIME + 15)
    assert list_intervals(*peaks.list_due_reports()) == [(2, 14)]


def test_update_of_a_stalled_sensor_does_not_end_its_record(peaks):
    collect_rows(peaks, 6, pack_update(0, 2, 3, 0.5))
    rows = collect_rows(peaks, 11, pack_update(0, 2, 6, 0.5, recent_peak=1e-5))
    assert rows == {"a": {0: (0.5, PeakState.OVERDUE)}}


def test_only_changed_rows_are_logged_in_entries_that_fit_the_smallest_batch(peaks):
    records = [pack_update(node, 2, 3, 0.5) for node in range(400)]
    entries = peaks.add_records([b"".join(records)], ORIGIN_TIME + 5)
    assert b"".join(entry.rows for entry in entries) == peaks.list_due_reports()[0].rows
    assert max(len(encode_frame(entry)) for entry in entries) < 2048
    records[7] = pack_update(7, 2, 4, 2.0)
    (entry,) = peaks.add_records([b"".join(records)], ORIGIN_TIME + 6)
    assert entry.unpack_rows()["node_index"].tolist() == [7]
