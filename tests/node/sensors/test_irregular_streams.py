"""Legal but irregular streams give their picks at the right times, and malformed records are skipped."""

import json
import os

import numpy as np
import pytest

from quakemesh.node.sensors import seedlink
from quakemesh.node.sensors.channels import ChannelAligner
from quakemesh.node.sensors.config import OpenEewConfig, SeedLinkConfig, StdinConfig
from quakemesh.node.sensors.miniseed import read_miniseed_blocks
from quakemesh.node.sensors.openeew import OpenEewDecoder
from quakemesh.node.sensors.stdin import LineDecoder
from support.seismology.signals import Signal, join_samples, pick_arrival_times
from support.waiting import wait_until
from tests.node.sensors.collector import collect_blocks
from tests.node.sensors.test_seismic_formats import (
    COUNTS,
    START_TIME,
    encode_packets,
    encode_records,
    serve_seedlink,
)

ONSET_TIME = 10.13
LINES = [b"%f %f %f\n" % tuple(row) for row in Signal(20).add_wave(ONSET_TIME, 1.0).samples.T]


def decode_reads(reads):
    decoder = LineDecoder(StdinConfig(100.0, 1.0))
    return [block for data, received_time in reads for block in decoder.decode_blocks(data, received_time)]


@pytest.mark.parametrize("fifo_length", [1, 16, 32, 96])
@pytest.mark.parametrize("line_interval_s", [0.0001, 0.0005])
def test_fifo_that_is_printed_line_by_line_is_picked(fifo_length, line_interval_s):
    reads = [
        (line, (index // fifo_length + 1) * fifo_length / 100 + index % fifo_length * line_interval_s)
        for index, line in enumerate(LINES)
    ]
    assert pick_arrival_times(decode_reads(reads)) == pytest.approx([ONSET_TIME], abs=0.08)


@pytest.mark.parametrize("true_rate_hz", [80, 95, 105, 120])
def test_wrong_sample_rate_and_an_outage_leave_no_error_in_the_times(true_rate_hz):
    reads = [(line, index / true_rate_hz + 30 * (index > 400)) for index, line in enumerate(LINES)]
    assert pick_arrival_times(decode_reads(reads)) == pytest.approx(
        [30 + ONSET_TIME * 100 / true_rate_hz], abs=0.05
    )


def test_times_in_whole_seconds_are_spread():
    reads = [(b"%d %s" % (index // 100, line), 0.0) for index, line in enumerate(LINES)]
    assert pick_arrival_times(decode_reads(reads[37:])) == pytest.approx([ONSET_TIME], abs=0.02)


@pytest.mark.parametrize(("line_count", "read_interval_s"), [(1500, 0), (400, 0.5), (1, 0.0001)])
def test_lines_that_waited_during_a_pause_are_not_dated_as_fresh(line_count, read_interval_s):
    reads = [(line, index / 100) for index, line in enumerate(LINES[:500])]
    for read_index, start in enumerate(range(500, len(LINES), line_count)):
        reads.append((b"".join(LINES[start : start + line_count]), 80 + read_index * read_interval_s))
    reads += [(line, reads[-1][1] + index / 100) for index, line in enumerate(LINES[:30], 1)]
    blocks = decode_reads(reads)
    assert pick_arrival_times(blocks) == pytest.approx([ONSET_TIME], abs=0.02)
    assert blocks[-1].start_time == pytest.approx(reads[-1][1])


LACKS_A_TIME = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="without exact times, a lasting delay looks like a loss"
)


@pytest.mark.parametrize("is_held_back", [False, pytest.param(True, marks=LACKS_A_TIME)])
def test_lines_after_a_pause_have_their_true_times(is_held_back):
    """The reads are the same, whether the script lost 70 s of samples or prints all later ones that late."""
    reads = [(line, index / 100 + 70 * (index > 400)) for index, line in enumerate(LINES)]
    expected_time = ONSET_TIME + (0 if is_held_back else 70)
    assert pick_arrival_times(decode_reads(reads)) == pytest.approx([expected_time], abs=0.05)


@LACKS_A_TIME
def test_openeew_message_in_whole_seconds_has_its_true_time_after_a_lasting_delay():
    decoder = OpenEewDecoder(OpenEewConfig("localhost", "a", sample_rate_hz=128))
    for index in range(16):
        message = {"device_id": "a", "device_t": index // 4, **{axis: [index] * 32 for axis in "xyz"}}
        block = decoder.decode_block(json.dumps(message).encode(), index / 4 + 0.25 * (index >= 9))
        assert block.start_time == pytest.approx((index - 1) / 4, abs=0.02)


def test_openeew_messages_that_waited_during_a_pause_are_not_dated_as_fresh():
    decoder = OpenEewDecoder(OpenEewConfig("localhost", "a", sample_rate_hz=32))
    for second in range(1, 100):
        message = {"device_id": "a", "device_t": second, **{axis: [second] * 32 for axis in "xyz"}}
        received_time = 80 + second / 1000 if 10 < second <= 80 else second + 0.1
        block = decoder.decode_block(json.dumps(message).encode(), received_time)
        assert block.start_time == pytest.approx(second - 0.87, abs=2.5 if 77 < second <= 80 else 0.03)


@pytest.mark.parametrize("time_type", [int, float])
def test_openeew_messages_in_whole_seconds_are_dated_without_their_network_delay(time_type):
    decoder = OpenEewDecoder(OpenEewConfig("localhost", "a", sample_rate_hz=128))
    for index in range(40):
        message = {
            "device_id": "a",
            "device_t": time_type(index // 4),
            **{axis: [index] * 32 for axis in "xyz"},
        }
        block = decoder.decode_block(json.dumps(message).encode(), index / 4 + (0, 0, 0.3, 0.05)[index % 4])
        assert block.start_time == pytest.approx((index - 1) / 4, abs=0.01)


async def test_command_with_a_child_in_another_process_group_is_restarted(monkeypatch):
    monkeypatch.setattr("quakemesh.node.sensors.stdin._COMMAND_TIMEOUT_S", 0.5)
    config = StdinConfig(100.0, 1.0, ("sh", "-c", "timeout 100 sh -c 'echo $$ 0 0; exec sleep 100'; exit"))

    def is_running(process_id):
        return os.path.exists(f"/proc/{process_id}/fd/1")

    async with collect_blocks(config) as blocks:
        await wait_until(lambda: len(blocks) >= 2 and not is_running(int(blocks[0].east[0])))


@pytest.mark.parametrize("axes", ["ENZ", "21Z", "23Z", "213"])
@pytest.mark.parametrize(
    "offsets_s", [(0, 0, 0), (0, 0.0033, 0.0067), (0.0067, 0, 0.0033), (0.005, 0.005, 0)]
)
def test_every_set_of_axes_is_aligned_although_each_is_sampled_at_another_time(axes, offsets_s):
    aligner = ChannelAligner(1.0)
    blocks = [
        block
        for second in range(10)
        for axis, offset_s, counts in zip(axes, offsets_s, COUNTS.reshape(3, 10, 100).tolist(), strict=True)
        for block in aligner.add_segment(f"HN{axis}", START_TIME + second + offset_s, 100.0, counts[second])
    ]
    for actual, expected in zip(join_samples(blocks).tolist(), COUNTS.tolist(), strict=True):
        assert actual in (expected, expected[1:], expected[:-1])


def test_swapped_datagrams_lose_nothing():
    aligner, order = ChannelAligner(1.0), [("E", 1), ("E", 0), ("N", 0), ("Z", 0), ("N", 1), ("Z", 1)]
    blocks = [
        block
        for axis, index in order
        for block in aligner.add_segment(f"EN{axis}", index / 4, 100, [index] * 25)
    ]
    assert [block.start_time for block in blocks] == [0, 0.25]


def test_file_with_repeated_records_gives_each_sample_once(tmp_path):
    repeated = encode_records(counts=COUNTS[:, :100]) + encode_records(
        counts=COUNTS[:, 300:], start_time=START_TIME + 3
    )
    (path := tmp_path / "record.mseed").write_bytes(encode_records() + repeated)
    assert np.array_equal(join_samples(read_miniseed_blocks(path, "HOME", 1.0, 1.0)), COUNTS)


def build_unusable_records(kind):
    if kind == "backfill":
        return encode_records(start_time=START_TIME - 3600)
    if kind == "text":
        return encode_records(axes="Z", counts=[np.frombuffer(b"no GPS", "S1")], start_time=START_TIME + 5)
    record = encode_records(axes="E", counts=COUNTS[:, :100], start_time=START_TIME + 5)
    return record[:72] + b"\x7f\0\0\0" + record[76:]  # The last sample, as the first Steim frame states it.


@pytest.mark.parametrize("kind", ["backfill", "text", "integrity"])
async def test_seedlink_skips_and_logs_an_unusable_record(kind, caplog):
    records = encode_records(counts=COUNTS[:, :500]) + build_unusable_records(kind)
    records += encode_records(counts=COUNTS[:, 500:], start_time=START_TIME + 5)
    async with (
        serve_seedlink([encode_packets(records)]) as port,
        collect_blocks(SeedLinkConfig("127.0.0.1", "XX", "HOME", 1.0, port)) as blocks,
    ):
        await wait_until(lambda: sum(len(block.vertical) for block in blocks) >= 1000)
    assert np.array_equal(join_samples(blocks), COUNTS)
    assert kind in caplog.text


@pytest.mark.parametrize(
    ("vertical_order", "expected_seconds"),
    [
        pytest.param([0, 2, 1, 3, 5, 4, 6, 7, 8, 9], range(10), id="swapped"),
        pytest.param([0, 1, 3, 4, 2, 5, 6, 7, 8, 9], range(10), id="two records late"),
        pytest.param([0, 1, None, 3, 4, 5, 6, 7, 8, 9], [0, 1, *range(3, 10)], id="lost"),
    ],
)
def test_seedlink_puts_records_in_order(vertical_order, expected_seconds):
    decoder, blocks = seedlink.RecordDecoder(SeedLinkConfig("127.0.0.1", "XX", "HOME", 1.0)), []
    for received_time, vertical_second in enumerate(vertical_order):
        for axis, second in zip("ENZ", (received_time, received_time, vertical_second), strict=True):
            if second is not None:
                counts = np.full((1, 100), second, np.int32)
                record = encode_records(axes=axis, counts=counts, start_time=START_TIME + second)
                blocks += decoder.decode_blocks(record, received_time)
    assert join_samples(blocks).tolist() == [np.repeat(expected_seconds, 100).tolist()] * 3


def test_seedlink_follows_a_station_whose_clock_has_stepped_back():
    decoder = seedlink.RecordDecoder(SeedLinkConfig("127.0.0.1", "XX", "HOME", 1.0))
    decoder.decode_blocks(encode_records(), monotonic_time=0)
    blocks = decoder.decode_blocks(encode_records(start_time=START_TIME - 3600), monotonic_time=11)
    assert np.array_equal(join_samples(blocks), COUNTS)


@pytest.mark.parametrize("axes", ["E", "ENZ"])
def test_seedlink_record_from_the_future_does_not_hide_the_next_ones(axes):
    decoder = seedlink.RecordDecoder(SeedLinkConfig("127.0.0.1", "XX", "HOME", 1.0))
    decoder.decode_blocks(encode_records(), monotonic_time=0)
    decoder.decode_blocks(encode_records(axes=axes, start_time=START_TIME + 3600), monotonic_time=1)
    blocks = decoder.decode_blocks(encode_records(start_time=START_TIME + 11), monotonic_time=2)
    # They follow a gap, and so wait for any later record.
    blocks += decoder.decode_blocks(encode_records(axes="E", start_time=START_TIME + 21), monotonic_time=5)
    assert np.array_equal(join_samples(blocks), COUNTS)


def test_file_loses_only_the_record_whose_integrity_check_fails(tmp_path, caplog):
    records = encode_records(counts=COUNTS[:, :500]) + build_unusable_records("integrity")
    (path := tmp_path / "record.mseed").write_bytes(records)
    assert np.array_equal(join_samples(read_miniseed_blocks(path, "HOME", 1.0, 1.0)), COUNTS[:, :500])
    assert "integrity" in caplog.text


def test_openeew_message_after_a_lost_one_has_its_own_time():
    decoder = OpenEewDecoder(OpenEewConfig("localhost", "a", sample_rate_hz=32))
    for second in (1, 2, 4):
        message = {"device_id": "a", "device_t": second, **{axis: [second] * 32 for axis in "xyz"}}
        block = decoder.decode_block(json.dumps(message).encode(), second + 0.1)
    assert block.start_time == pytest.approx(3.13, abs=0.1)


@pytest.mark.parametrize("is_lost", [False, True])
def test_openeew_tells_lost_messages_from_delayed_ones(is_lost):
    decoder = OpenEewDecoder(OpenEewConfig("localhost", "a", sample_rate_hz=31.25))
    for index in range(200):
        if is_lost and index % 9 == 5:
            continue
        end_time, delay_s = 100.3 + 1.024 * index, 0.9 * (not is_lost and index % 9 == 5)
        message = {"device_id": "a", "device_t": int(end_time), **{axis: [index] * 32 for axis in "xyz"}}
        block = decoder.decode_block(json.dumps(message).encode(), end_time + delay_s)
        assert block.start_time == pytest.approx(end_time - 0.992, abs=0.01), f"{index=}"


def test_misdated_first_seedlink_record_does_not_hide_the_next_ones(monkeypatch):
    monkeypatch.setattr("time.time", lambda: START_TIME + 10)
    decoder = seedlink.RecordDecoder(SeedLinkConfig("127.0.0.1", "XX", "HOME", 1.0))
    decoder.decode_blocks(encode_records(axes="E", start_time=START_TIME + 3600), monotonic_time=0)
    assert np.array_equal(join_samples(decoder.decode_blocks(encode_records(), monotonic_time=1)), COUNTS)
