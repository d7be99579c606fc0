"""miniSEED files and SeedLink, with records written by ObsPy."""

import asyncio
import contextlib
import io
import time
from datetime import UTC, datetime

import numpy as np
import obspy
import pymseed
import pytest

from quakemesh.errors import InputError
from quakemesh.node.sensors import seedlink
from quakemesh.node.sensors.config import MiniseedConfig, SeedLinkConfig
from quakemesh.node.sensors.factory import open_sensor
from quakemesh.node.sensors.miniseed import read_miniseed_blocks
from support.real_data import (
    PLEASANT_HILL_ORIGIN_TIME,
    get_data_directory,
    read_csv_rows,
    read_pleasant_hill_blocks,
)
from support.seismology.signals import join_samples
from support.waiting import wait_until
from tests.node.sensors.collector import collect_blocks

START_TIME = 1.6e9
# The axes compress differently, so their records end at different samples.
COUNTS = np.random.default_rng(0).normal(0, [[10], [1e3], [1e5]], (3, 1000)).astype(np.int32)


def encode_records(location="", axes="ENZ", counts=COUNTS, start_time=START_TIME):
    header = {
        "network": "XX",
        "station": "HOME",
        "location": location,
        "sampling_rate": 100,
        "starttime": start_time,
    }
    traces = [
        obspy.Trace(row, {**header, "channel": f"HN{axis}"}) for axis, row in zip(axes, counts, strict=False)
    ]
    output = io.BytesIO()
    obspy.Stream(traces).write(output, format="MSEED", reclen=512)
    return output.getvalue()


def encode_packets(records):
    return b"".join(
        b"SL%06X" % (offset // 512) + records[offset : offset + 512] for offset in range(0, len(records), 512)
    )


def encode_version_3_records():
    traces = pymseed.MS3TraceList()
    for axis, counts in zip("ENZ", COUNTS, strict=True):
        traces.add_data(f"FDSN:XX_HOME__H_N_{axis}", counts, "i", 100.0, starttime_seconds=START_TIME)
    return list(
        traces.generate(max_record_length=700, encoding=pymseed.DataEncoding.STEIM2, format_version=3)
    )


def test_miniseed_3_file_is_read_without_the_record_whose_checksum_is_wrong(tmp_path, caplog):
    records = encode_version_3_records()
    (path := tmp_path / "record.mseed").write_bytes(records[0][:-1] + b"?" + b"".join(records))
    assert np.array_equal(join_samples(read_miniseed_blocks(path, "XX.HOME", 1.0, 1.0)), COUNTS)
    assert "CRC" in caplog.text


@pytest.mark.parametrize("padded_size", [0, 1024])
async def test_seedlink_carries_miniseed_3(padded_size):
    packets = b"".join(
        b"SL000001" + record.ljust(padded_size, b"\0") for record in encode_version_3_records()
    )
    async with (
        serve_seedlink([packets]) as port,
        collect_blocks(SeedLinkConfig("127.0.0.1", "XX", "HOME", 1.0, port)) as blocks,
    ):
        await wait_until(lambda: sum(len(block.vertical) for block in blocks) >= 1000)
    assert np.array_equal(join_samples(blocks), COUNTS)


def test_miniseed_agrees_with_the_pleasant_hill_csv_export():
    rows = read_csv_rows(get_data_directory("pleasant-hill-2019") / "csv/CE.58360.csv.gz")
    blocks = read_pleasant_hill_blocks("CE.58360", 0.05)
    expected = [[float(row[axis]) for row in rows] for axis in "enz"]
    assert blocks[1].start_time - PLEASANT_HILL_ORIGIN_TIME == pytest.approx(float(rows[10]["t"]), abs=1e-3)
    np.testing.assert_allclose(join_samples(blocks)[:, : len(rows)], expected, atol=1e-5)


def test_file_with_gaps_keeps_all_samples(tmp_path):
    path = tmp_path / "record.mseed"
    path.write_bytes(encode_records(start_time=START_TIME + 60) + encode_records())
    blocks = read_miniseed_blocks(path, "XX.HOME..HN", 1.0, 5.0)
    assert [block.start_time - START_TIME for block in blocks] == [0, 5, 60, 65]


@pytest.mark.parametrize(
    "pieces",
    [
        pytest.param([(0, 500, 50), (10, 100_000, 49.9986)], id="two sample rates"),
        pytest.param([(index * 10.008, 500, 50) for index in range(30)], id="drifting clock"),
    ],
)
def test_samples_follow_the_timestamps_of_their_own_records(tmp_path, pieces):
    traces = [
        obspy.Trace(
            np.arange(count, dtype=np.int32),
            {"station": "HOME", "channel": f"HN{axis}", "sampling_rate": rate_hz, "starttime": start_s},
        )
        for axis in "ENZ"
        for start_s, count, rate_hz in pieces
    ]
    obspy.Stream(traces).write(tmp_path / "record.mseed", format="MSEED", reclen=512)
    blocks = read_miniseed_blocks(tmp_path / "record.mseed", "HOME", 1.0, 1.0)
    start_s, _, rate_hz = pieces[-1]
    assert blocks[-1].start_time == pytest.approx(start_s + blocks[-1].vertical[0] / rate_hz, abs=1e-3)
    assert sum(len(block.vertical) for block in blocks) == sum(count for _, count, _ in pieces)


def test_padding_and_a_truncated_last_record_are_skipped(tmp_path):
    path = tmp_path / "record.mseed"
    path.write_bytes(encode_records() + b"000009".ljust(512) + encode_records(start_time=0)[:300])
    assert np.array_equal(join_samples(read_miniseed_blocks(path, "HOME", 1.0, 1.0)), COUNTS)


async def test_file_keeps_its_recorded_times_unless_play_at_is_set(tmp_path):
    path = tmp_path / "record.mseed"
    path.write_bytes(encode_records())
    blocks = [block async for block in open_sensor(MiniseedConfig(path, "HOME", (1.0, 2.0, 4.0)))]
    assert blocks[0].start_time == START_TIME
    assert np.array_equal(join_samples(blocks), COUNTS / [[1], [2], [4]])

    play_at = datetime.fromtimestamp(time.time() - 9.5, UTC)
    blocks = [block async for block in open_sensor(MiniseedConfig(path, "XX.HOME", 1.0, play_at))]
    assert blocks[0].start_time == pytest.approx(play_at.timestamp(), abs=1e-3)
    assert blocks[-1].start_time < time.time()


@pytest.mark.filterwarnings("ignore::UserWarning")
@pytest.mark.parametrize(
    ("data", "expected_message"),
    [
        pytest.param(b"", "invalid miniSEED", id="empty"),
        pytest.param(b"t,e,n,z\n" * 100, "invalid miniSEED", id="text"),
        pytest.param(encode_records(axes="EZ"), "no time span with east, north and vertical", id="two axes"),
        pytest.param(
            encode_records() + encode_records("10"), r"matches 2 .*XX\.HOME\.10\.HN", id="ambiguous"
        ),
    ],
)
def test_unusable_file_names_the_cause(tmp_path, data, expected_message):
    (tmp_path / "record.mseed").write_bytes(data)
    with pytest.raises(InputError, match=rf"record\.mseed: .*{expected_message}"):
        read_miniseed_blocks(tmp_path / "record.mseed", "HOME", 1.0, 0.05)


@contextlib.asynccontextmanager
async def serve_seedlink(transfers, is_stalling=False):
    """Yield the port of a mock server for XX.HOME that sends one of `transfers` per connection."""
    replies = {
        b"HELLO": b"SeedLink v3.1 (mock)\r\nTest network\r\n",
        b"STATION HOME XX": b"OK\r\n",
        b"SELECT HN?": b"OK\r\n",
        b"DATA": b"OK\r\n",
    }

    async def handle_connection(reader, writer):
        with contextlib.closing(writer):
            async for line in reader:
                if line.strip() != b"END":
                    writer.write(replies.get(line.strip(), b"ERROR\r\n"))
                elif transfers:
                    writer.write(transfers.pop(0))
                    if not is_stalling:
                        return

    async with await asyncio.start_server(handle_connection, "127.0.0.1", 0) as server:
        yield server.sockets[0].getsockname()[1]


@pytest.mark.filterwarnings("ignore::UserWarning")
@pytest.mark.parametrize("is_stalling", (False, True))
async def test_seedlink_reconnects_and_skips_corrupt_and_unrelated_records(monkeypatch, is_stalling):
    monkeypatch.setattr(seedlink, "PACKET_TIMEOUT_S", 2.0)
    packets = encode_packets(b"\xff" * 512 + encode_records("10", counts=COUNTS + 1) + encode_records())
    async with (
        serve_seedlink([packets[:100], b"x" * 520, packets], is_stalling) as port,
        collect_blocks(SeedLinkConfig("127.0.0.1", "XX", "HOME", 2.0, port)) as blocks,
    ):
        await wait_until(lambda: sum(len(block.vertical) for block in blocks) >= 1000)
    assert blocks[0].start_time == START_TIME
    assert np.array_equal(join_samples(blocks), COUNTS / 2)


async def test_seedlink_logs_a_refused_station(caplog):
    async with (
        serve_seedlink([]) as port,
        collect_blocks(SeedLinkConfig("127.0.0.1", "XX", "OTHER", 1.0, port)),
    ):
        await wait_until(lambda: caplog.text)
    assert "answered 'STATION OTHER XX' with b'ERROR'" in caplog.text
