"""Lines on standard input, and `quakemesh sensor check`."""

import subprocess
import sys

import numpy as np
import pytest

from quakemesh.node.sensors.calibration import ReceivedBlock, check_recording
from quakemesh.node.sensors.config import StdinConfig
from quakemesh.node.sensors.stdin import LineDecoder
from quakemesh.seismology.types import SampleBlock
from support.seismology.signals import Signal, pick_triggers
from support.waiting import wait_until
from tests.node.sensors.collector import collect_blocks
from tests.node.sensors.test_monitor import list_faults

STDIN_TABLE = '[sensor]\nkind = "stdin"\nsample_rate_hz = 100\ncounts_per_m_s2 = 1\n'


def decode_chunks(*chunks):
    decoder = LineDecoder(StdinConfig(sample_rate_hz=100.0, counts_per_m_s2=2.0))
    return [block for chunk in chunks for block in decoder.decode_blocks(chunk, received_time=50.01)]


@pytest.mark.parametrize(
    "chunks",
    [
        [b"50.0 2 4 6\n50.011 8 10 12\n"],
        [b"time,e,n,z\r\n50.0, 2, 4, 6\r\n\r\n50.01, 8, 10, 12\r\n"],
        [b"1970-01-01T00:00:50Z;2;4;6\n1970-01-01 00:00:50.010;8,0;10,0;12,0\n"],
        [b"2\t4", b"\t6\n8\t10\t12\n"],
        [b"1 2 3" + b"0" * 5000, b"\n\xff\n1 2\ninf 1 2 3\n0 0 9,8\n2 4 6\n8 10 12\n"],
    ],
)
def test_line_formats(chunks):
    assert decode_chunks(*chunks) == [SampleBlock(pytest.approx(50.0), 100.0, [1, 4], [2, 5], [3, 6])]


@pytest.mark.parametrize("last_command", ["exit 3", "sleep 600 | cat"])
async def test_command_is_restarted_when_it_exits_or_stalls(monkeypatch, last_command):
    monkeypatch.setattr("quakemesh.node.sensors.stdin._COMMAND_TIMEOUT_S", 0.5)
    config = StdinConfig(100.0, 2.0, ("sh", "-c", rf"printf '2 4 6\n8 10'; {last_command}"))
    async with collect_blocks(config) as blocks:
        await wait_until(lambda: len(blocks) >= 2)
    assert {(*block.east, *block.north, *block.vertical) for block in blocks} == {(1, 2, 3)}


@pytest.mark.parametrize(
    ("noise", "resolution"),
    [((0.029, 0.029, 0.042), 0.0383), ((0.057, 0.057, 0.084), 0.0383), ((0.08, 0.08, 0.08), 0.0006)],
    ids=["ADXL345", "ADXL345 at 400 Hz", "unfiltered MPU-6050"],
)
def test_chip_with_the_noise_of_its_data_sheet_is_healthy(noise, resolution):
    signal = Signal(200)
    samples = np.random.default_rng(1).normal([0.3, -0.3, 9.9], noise, (len(signal.times), 3)).T
    signal.samples = resolution * np.round(samples / resolution)
    blocks = signal.build_blocks()
    findings = check_recording([ReceivedBlock(block, block.start_time + 0.3) for block in blocks[:60]])
    assert [finding for finding in findings if finding.remedy] == []
    assert not any(list_faults(blocks))
    assert pick_triggers(blocks) == []


def test_gap_in_the_times_starts_a_new_block():
    assert [block.start_time for block in decode_chunks(b"1.0 1 1 1\n1.01 2 2 2\n5.0 3 3 3\n")] == [1.0, 5.0]


@pytest.mark.parametrize(
    ("transform", "delay_s", "block_step", "expected_faults"),
    [
        (lambda samples: samples, 0.3, 1, []),
        (lambda samples: samples - samples[:, :1], 0.3, 1, []),
        (lambda samples: samples / 9.81, 0.3, 1, ["scale"]),
        (lambda samples: samples / 100, 0.3, 1, ["scale"]),
        (lambda samples: samples / 1000, 0.3, 1, ["scale"]),
        (lambda samples: (samples - samples[:, :1]) / 100, 0.3, 1, ["scale"]),
        (lambda samples: samples[::-1], 0.3, 1, ["tilt"]),
        (lambda samples: samples * [[0], [1], [1]], 0.3, 1, ["noise"]),
        (lambda samples: (samples - samples[:, :1]) * 50, 0.3, 1, ["noise"]),
        (lambda samples: samples * float("nan"), 0.3, 1, ["data"]),
        (lambda samples: samples[:, :0], 0.3, 1, ["data"]),
        (lambda samples: samples, 4.0, 1, ["delay"]),
        (lambda samples: samples, -4.0, 1, ["delay"]),
        (lambda samples: samples, 0.3, 2, ["sample rate"]),
    ],
)
def test_check_names_each_fault(transform, delay_s, block_step, expected_faults):
    signal = Signal(10)
    signal.samples = transform(signal.samples)
    recording = [
        ReceivedBlock(block, block.start_time + delay_s) for block in signal.build_blocks()[::block_step]
    ]
    findings = check_recording(recording, StdinConfig(100.0, 1.0))
    assert [finding.name for finding in findings if finding.remedy] == expected_faults


def run_check(tmp_path, table, **options):
    (tmp_path / "node.toml").write_text(table)
    command = [sys.executable, "-m", "quakemesh", "sensor", "check", tmp_path / "node.toml"]
    return subprocess.run(command, capture_output=True, text=True, timeout=60, **options)


@pytest.mark.parametrize("is_pipe", (True, False))
def test_command_reads_a_pipe_or_a_file(tmp_path, is_pipe):
    signal = Signal(3)
    rows = zip(signal.times, *(signal.samples / 9.81), strict=True)
    (tmp_path / "samples.txt").write_text("\n".join(" ".join(map(str, row)) for row in rows))
    with (tmp_path / "samples.txt").open() as file:
        result = run_check(tmp_path, STDIN_TABLE, **({"input": file.read()} if is_pipe else {"stdin": file}))
    assert result.returncode == 1
    assert "Multiply counts_per_m_s2 by 0.102" in result.stdout
    assert "ok   tilt: 3°" in result.stdout


@pytest.mark.parametrize(
    ("table", "expected_message"),
    [
        (STDIN_TABLE.replace("100", "0"), "sample_rate_hz"),
        (STDIN_TABLE + "gain = 2", "unknown field `gain`"),
        (
            '[sensor]\nkind = "raspberry-shake"\ncounts_per_m_s2 = [1, 2, 3]\nshake_address = "x"',
            "not an IPv4",
        ),
    ],
)
def test_invalid_sensor_table_exits_2(tmp_path, table, expected_message):
    result = run_check(tmp_path, table, input="")
    assert result.returncode == 2
    assert expected_message in result.stderr


def test_sensor_factory_imports_no_optional_library():
    code = "import sys, quakemesh.node.sensors.factory; print({'obspy', 'aiomqtt'} & set(sys.modules))"
    assert subprocess.check_output([sys.executable, "-c", code], text=True).strip() == "set()"
