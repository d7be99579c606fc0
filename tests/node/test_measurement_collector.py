import contextlib

import msgspec

from quakemesh.mesh.clock import Instant
from quakemesh.mesh.saved_pick import SavedPick
from quakemesh.node import measurement_collector
from quakemesh.node.log_frames import decode_frame, encode_frame
from quakemesh.node.measurement_collector import (
    OPEN_PICK_COUNT_MAX,
    MeasurementCollector,
    build_measured_pick,
)
from quakemesh.node.pick_log import PickLog
from quakemesh.protocol.picks import Pick, sign_pick
from quakemesh.protocol.upload_measurements import ROW_COUNT_MAX, unpack_rows
from quakemesh.seismology.types import AmplitudeUpdate, PhaseHint, Trigger
from support.protocol.signing import derive_key
from support.waiting import wait_until
from tests.node.loopback import NODE_COUNT, write_network
from tests.node.test_runtime import run_quake


def build_saved_pick(sequence):
    trigger = Trigger(1000.0 + sequence, 0.1, 0.9, 5.0, PhaseHint.P)
    return SavedPick(sign_pick(derive_key(0), 0, sequence, trigger), trigger, Instant(0.0, 0.0))


async def test_write_waits_until_a_new_warnings_hold_has_ended(monkeypatch):
    monkeypatch.setattr(measurement_collector, "SAVE_DELAY_S", 0.0)
    holds_s, saved = [0.0, 0.001, 0.001], []
    collector = MeasurementCollector(lambda item: saved.append((item, len(holds_s))), holds_s.pop)
    collector.add_pick(build_saved_pick(1))
    collector.add_update(AmplitudeUpdate(1001.0, 0.5, 0.2, 0.2))
    collector.add_update(AmplitudeUpdate(999.0, 1.0, 0.2, 0.2))
    assert not saved
    await wait_until(lambda: saved)
    ((measured, remaining_hold_count),) = saved
    assert remaining_hold_count == 0
    assert [item.duration_s for _, item in unpack_rows(measured.pick, measured.rows)] == [0, 0.5]


async def test_open_picks_and_their_rows_are_bounded():
    saved = []
    collector = MeasurementCollector(saved.append, lambda: 0.0)
    collector.add_pick(build_saved_pick(0))
    for _ in range(2 * ROW_COUNT_MAX):
        collector.add_update(AmplitudeUpdate(1000.0, 0.5, 0.2, 0.2))
    for sequence in range(1, OPEN_PICK_COUNT_MAX + 1):
        collector.add_pick(build_saved_pick(sequence))
    assert [len(unpack_rows(item.pick, item.rows)) for item in saved] == [ROW_COUNT_MAX]
    collector.close()
    assert [item.pick.sequence for item in saved] == list(range(OPEN_PICK_COUNT_MAX + 1))


def test_earlier_release_reads_the_frame_as_a_duplicate_of_its_pick():
    """A frame that it cannot decode would make a node rebuild and upload its whole log after a rollback."""
    saved = build_saved_pick(1)
    frame = encode_frame(measured := build_measured_pick(saved.pick, saved.trigger, []))
    assert decode_frame(frame) == measured
    assert frame[10] == 0 and msgspec.msgpack.decode(frame[11:], type=Pick) == saved.pick


async def test_running_node_logs_the_measurements_of_its_pick(tmp_path, monkeypatch):
    updates, add_update = [], MeasurementCollector.add_update

    def record_update(collector, update):
        add_update(collector, update)
        updates.append(update)

    monkeypatch.setattr(MeasurementCollector, "add_update", record_update)
    configs = write_network(tmp_path)[:NODE_COUNT]
    async with run_quake(configs) as observers:
        await wait_until(lambda: all(observer.saved_picks for observer in observers))
        await wait_until(lambda: any(update.duration_s >= 1 for update in updates))
    durations_s = set()
    for config, observer in zip(configs, observers, strict=True):
        with contextlib.closing(PickLog(config.data_directory)) as log:
            measured_picks = log.read_batch(None).measured_picks
        assert list(dict.fromkeys(item.pick for item in measured_picks)) == observer.emitted_picks
        rows = [row for item in measured_picks for _, row in unpack_rows(item.pick, item.rows)]
        assert rows[0].frequency_hz > 0
        durations_s.update(row.duration_s for row in rows)
    assert {0, 0.5, 1} <= durations_s


async def test_only_strong_shaking_is_saved_before_its_updates_end():
    collector = MeasurementCollector((saved := []).append, lambda: 0.0)
    for sequence, peak in ((1, 0.2), (2, 2.0)):
        collector.add_pick(build_saved_pick(sequence))
        collector.add_update(AmplitudeUpdate(1000.0 + sequence, 0.5, peak, peak))
    for _ in range(2):
        collector.save_open_picks()
    assert [(item.pick.sequence, len(unpack_rows(item.pick, item.rows))) for item in saved] == [(2, 2)]
    collector.close()
