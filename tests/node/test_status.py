"""`quakemesh node status` against a running node."""

import asyncio
import contextlib
import itertools
import tempfile
from pathlib import Path

import pytest
from msgspec.structs import replace

from quakemesh.formats.toml_file import write_toml
from quakemesh.node.runtime import run_node
from quakemesh.node.status import check_health, check_node, serve_status
from quakemesh.protocol.upload import Health
from quakemesh.seismology.types import SampleBlock
from tests.cluster.commands import run_command
from tests.node.loopback import NODE_COUNT, write_network
from tests.seismology.signals import Signal
from tests.waiting import TIMEOUT_S, cancel_task

HEALTHY = Health(
    clock_offset_s=0.01, sensor_state="ok", reachable_peer_count=3, is_disk_ok=True, backlog_count=0
)
NOISE_BLOCKS = Signal(60).build_blocks()


@pytest.fixture
def configs():
    # The path of a Unix socket is limited to 107 bytes, which `tmp_path` can exceed.
    with tempfile.TemporaryDirectory() as directory:
        yield write_network(Path(directory))[:NODE_COUNT]


async def stream_blocks(blocks):
    for block in blocks:
        yield block
        await asyncio.sleep(len(block.vertical) / block.sample_rate_hz)


@contextlib.asynccontextmanager
async def run_nodes(configs, blocks):
    async with asyncio.TaskGroup() as tasks, contextlib.AsyncExitStack() as stack:
        for config in configs:
            task = tasks.create_task(run_node(config, stream_blocks(blocks), services=[serve_status]))
            stack.push_async_callback(cancel_task, task)
        yield


async def wait_for_problems(config, expected_names):
    async with asyncio.timeout(TIMEOUT_S):
        while list_problems(await asyncio.to_thread(check_node, config.data_directory)) != expected_names:
            await asyncio.sleep(0.05)


def list_problems(checks):
    return [check.name for check in checks if check.advice]


def run_status_command(config):
    config_file = config.data_directory.with_suffix(".toml")
    write_toml(config_file, config)
    return run_command("node", "status", "--config", config_file)


async def test_healthy_node_exits_0_and_stopped_node_exits_1(configs):
    async with run_nodes(configs, NOISE_BLOCKS):
        await wait_for_problems(configs[0], [])
        exit_code, output = await asyncio.to_thread(run_status_command, configs[0])
    assert exit_code == 0
    expected_names = ["node", "sensor", "clock", "peers", "disk", "backlog"]
    assert [line.split()[:2] for line in output.splitlines()] == [[name, "ok"] for name in expected_names]
    exit_code, output = run_status_command(configs[0])
    assert exit_code == 1
    assert "Start the node" in output


async def test_isolated_node_reports_its_peers_and_then_a_sensor_that_repeats_a_constant(configs):
    constant = [9.81] * 25
    constant_blocks = (
        SampleBlock(index / 4, 100.0, constant, constant, constant) for index in itertools.count(1)
    )
    async with run_nodes(configs[:1], itertools.chain(NOISE_BLOCKS[:1], constant_blocks)):
        await wait_for_problems(configs[0], ["peers"])
        await wait_for_problems(configs[0], ["sensor", "peers"])


async def test_node_that_exits_before_it_answers_is_reported(configs):
    directory = configs[0].data_directory.parent
    async with await asyncio.start_unix_server(lambda _, writer: writer.close(), directory / "status.sock"):
        assert list_problems(await asyncio.to_thread(check_node, directory)) == ["node"]


@pytest.mark.parametrize(
    ("fields", "expected_names"),
    [
        ({"clock_offset_s": None}, []),
        ({"clock_offset_s": -0.3}, ["clock"]),
        ({"sensor_state": "absent"}, ["sensor"]),
        ({"is_disk_ok": False, "backlog_count": None}, ["disk"]),
        ({"reachable_peer_count": 0, "backlog_count": 500}, ["peers", "backlog"]),
    ],
)
def test_each_problem_comes_with_advice(fields, expected_names):
    assert list_problems(check_health(replace(HEALTHY, **fields))) == expected_names
