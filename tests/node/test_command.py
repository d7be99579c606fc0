"""`quakemesh node` as a process that reads a sensor."""

import contextlib
import re
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from quakemesh.formats.toml_file import write_toml
from quakemesh.node.pick_log import PickLog
from quakemesh.node.sensors.config import Adxl355Config, StdinConfig
from quakemesh.node.status_checks import Check, check_node
from support.seismology.signals import Signal
from support.waiting import wait_until
from tests.node.loopback import write_network

LARGE_PACKAGES = {
    "aiohttp",
    "aiomqtt",
    "cryptography",
    "obspy",
    "prometheus_client",
    "rich",
    "scipy",
    "sqlalchemy",
    "typer",
}


async def test_node_saves_a_pick_from_standard_input_and_imports_no_large_package(tmp_path):
    config = replace(write_network(tmp_path)[0], sensor=StdinConfig(100.0, 1.0))
    write_toml(tmp_path / "node.toml", config)
    samples, start_time = Signal(15).add_wave(10.0, 1.0).samples, time.time() - 15
    command = [sys.executable, "-X", "importtime", "-m", "quakemesh", "node", "--config", "node.toml"]
    with (
        (tmp_path / "log").open("w") as log_file,
        subprocess.Popen(command, cwd=tmp_path, stdin=subprocess.PIPE, stderr=log_file) as process,
    ):
        try:
            await wait_until(lambda: check_node(config.data_directory)[0].advice is None)
            times = start_time + np.arange(samples.shape[1]) / 100
            np.savetxt(process.stdin, np.column_stack([times, *samples]), "%.5f")
            process.stdin.flush()
            await wait_until(
                lambda: Check("backlog", "1 entries to upload") in check_node(config.data_directory)
            )
        finally:
            process.terminate()
    assert process.returncode == 0
    with contextlib.closing(PickLog(config.data_directory)) as log:
        [pick] = log.read_batch(None).picks
    assert abs(pick.arrival_time - (start_time + 10.0)) < 0.1
    modules = {line.rpartition("|")[2].strip() for line in (tmp_path / "log").read_text().splitlines()}
    assert modules & {"numpy", *LARGE_PACKAGES} == {"numpy"}


async def test_node_picks_from_a_chip_that_is_connected_after_its_start(tmp_path):
    config = replace(write_network(tmp_path)[0], sensor=Adxl355Config(tmp_path / "i2c"))
    write_toml(tmp_path / "node.toml", config)
    # A pulse every 6 s, so that a slow start misses only some.
    times = int(time.time()) // 6 * 6 + np.arange(0, 300, 0.005)
    pulses = np.sin(times % 6 * 50) * (times % 6 < 0.3)
    np.save(tmp_path / "motion.npy", [times, 0 * pulses, 0 * pulses, pulses])
    command = [sys.executable, "-m", "support.sensors.emulated_command", "adxl355", tmp_path / "motion.npy"]
    with (
        (tmp_path / "log").open("w") as log_file,
        subprocess.Popen(
            [*command, "node", "--config", tmp_path / "node.toml"],
            cwd=Path(__file__).parents[2],
            stderr=log_file,
        ) as process,
    ):
        try:
            await wait_until(lambda: "turn on I2C" in (tmp_path / "log").read_text(), 60)
            (tmp_path / "i2c").touch()
            await wait_until(
                lambda: any(
                    re.match("[1-9]\\d* entries", item.result) for item in check_node(config.data_directory)
                ),
                120,
            )
        finally:
            process.terminate()
    assert process.returncode == 0
    with contextlib.closing(PickLog(config.data_directory)) as log:
        assert (log.read_batch(None).picks[0].arrival_time + 0.1) % 6 < 0.5
