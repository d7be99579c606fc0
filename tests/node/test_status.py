"""`quakemesh node status` against a running node."""

import asyncio
import contextlib
import itertools
import tempfile
import threading
import time
import urllib.error
from pathlib import Path
from unittest import mock

import aiohttp
import pytest
from msgspec.structs import replace
from prometheus_client.parser import text_string_to_metric_families

from quakemesh.errors import InputError
from quakemesh.formats.toml_file import write_toml
from quakemesh.member.uploader import Uploader
from quakemesh.mesh.effects import Effects
from quakemesh.mesh.mesh_node import MeshNode
from quakemesh.mesh.transport.path_maintainer import PathSummary
from quakemesh.node.config import MonitoringConfig
from quakemesh.node.launcher import run_configured_node
from quakemesh.node.pick_log import PickLog
from quakemesh.node.sensors.config import StdinConfig
from quakemesh.node.siren import SirenConfig
from quakemesh.node.siren_history import FILE_NAME
from quakemesh.node.status import NodeStatus, request_siren_test
from quakemesh.node.status_checks import check_node, check_status
from quakemesh.protocol.health import Health
from quakemesh.protocol.upload import Cursor, Receipt
from quakemesh.seismology.types import SampleBlock
from support.ports import find_free_port
from support.seismology.signals import Signal
from support.waiting import TIMEOUT_S, cancel_task, wait_until
from tests.cluster.commands import run_command
from tests.node.loopback import MEMBERS, NODE_COUNT, write_network

HEALTHY = Health(
    clock_offset_s=0.01, sensor_state="ok", reachable_peer_count=3, is_disk_ok=True, backlog_count=0
)
STATUS = NodeStatus("node-0", HEALTHY, sample_delay_s=0.1)
NOISE_BLOCKS = Signal(60).build_blocks()


@pytest.fixture
def configs():
    # The path of a Unix socket is limited to 107 bytes, which `tmp_path` can exceed.
    with tempfile.TemporaryDirectory() as directory:
        yield write_network(Path(directory))[:NODE_COUNT]


async def stream_blocks(blocks):
    start_time, elapsed_s = time.time(), 0.0
    for block in blocks:
        yield replace(block, start_time=start_time + block.start_time)
        elapsed_s += len(block.vertical) / block.sample_rate_hz
        await asyncio.sleep(start_time + elapsed_s - time.time())


@contextlib.asynccontextmanager
async def run_nodes(configs, blocks):
    async with asyncio.TaskGroup() as tasks, contextlib.AsyncExitStack() as stack:
        stack.enter_context(
            mock.patch("quakemesh.node.launcher.open_sensor", lambda _: stream_blocks(blocks))
        )
        for config in configs:
            task = tasks.create_task(run_configured_node(replace(config, sensor=StdinConfig(100.0, 1.0))))
            stack.push_async_callback(cancel_task, task)
        yield


async def wait_for_problems(config, expected_names):
    async with asyncio.timeout(TIMEOUT_S):
        while list_problems(await asyncio.to_thread(check_node, config.data_directory)) != expected_names:
            await asyncio.sleep(0.05)


def list_problems(checks):
    return [check.name for check in checks if check.advice]


def run_status_command(config, name="status"):
    config_file = config.data_directory.with_suffix(".toml")
    write_toml(config_file, config)
    return run_command("node", name, "--config", config_file)


async def test_healthy_node_exits_0_and_stopped_node_exits_1(configs):
    async with run_nodes(configs, NOISE_BLOCKS):
        await wait_for_problems(configs[0], [])
        exit_code, output = await asyncio.to_thread(run_status_command, configs[0])
    assert exit_code == 0
    expected_names = ["node", "sensor", "clock", "peers", "disk", "backlog", "roster", "router", "protocol"]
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


@pytest.mark.parametrize(
    ("lead_s", "gain", "expected_text"),
    [(-3600, 1, "delay: 3"), (-15, 1, "delay: 1"), (60, 1, "delay: -"), (0, 0.001, "scale: gravity reads")],
)
async def test_faulty_sensor_is_reported_and_its_silence_is_no_evidence(configs, lead_s, gain, expected_text):
    signal = Signal(60)
    signal.samples *= gain
    with mock.patch.object(MeshNode, "set_sensing", return_value=Effects()) as set_sensing:
        async with run_nodes(configs[:1], signal.build_blocks(start_time=lead_s)):
            # The sixth report follows the picker's warm-up, during which no node is an observer.
            await wait_until(lambda: set_sensing.call_count >= 6)
            assert not any(call.args[0] for call in set_sensing.call_args_list)
            exit_code, output = await asyncio.to_thread(run_status_command, configs[0])
    assert exit_code == 1
    assert f"sensor   PROBLEM  {expected_text}" in output


async def test_node_is_no_observer_from_its_first_heartbeat_until_its_picker_is_ready(configs):
    reports, run_timers = [], MeshNode.run_timers

    def record_state(node, now, *arguments):
        reports.append((now.monotonic, node._member.is_sensing))
        return run_timers(node, now, *arguments)

    start_time = time.monotonic()
    with mock.patch.object(MeshNode, "run_timers", record_state):
        async with run_nodes(configs[:1], NOISE_BLOCKS):
            await wait_until(lambda: reports and reports[-1][1])
    assert min(report_time for report_time, is_sensing in reports if is_sensing) > start_time + 2.7


async def test_faulty_sensor_counts_while_its_pick_is_fresh(configs, monkeypatch):
    monkeypatch.setattr("quakemesh.node.sensors.monitor._INTERVAL_S", 1.0)
    signal = Signal(60).add_wave(4.0, 1.0)
    signal.samples *= 2
    with mock.patch.object(MeshNode, "set_sensing", return_value=Effects()) as set_sensing:

        def format_reports():
            return "".join(str(int(call.args[2:] == (True,))) for call in set_sensing.call_args_list)

        async with run_nodes(configs[:1], signal.build_blocks()):
            await wait_until(lambda: "0111" in format_reports())


async def test_siren_failure_outlasts_a_restart_until_a_test_succeeds(configs):
    marker_file = configs[0].data_directory.with_suffix(".repaired")
    config = replace(configs[0], siren=SirenConfig(("test", "-e", str(marker_file))))
    async with run_nodes([config], NOISE_BLOCKS):
        await wait_for_problems(config, ["peers"])
        _, output = await asyncio.to_thread(run_status_command, config, "test-siren")
        assert "siren    PROBLEM  the last run exited with code 1" in output
        await wait_until((config.data_directory / FILE_NAME).exists)
    marker_file.touch()
    async with run_nodes([config], NOISE_BLOCKS):
        await wait_for_problems(config, ["peers", "siren"])
        status = await asyncio.to_thread(request_siren_test, config.data_directory)
        assert status.health.siren_failure is None


async def test_node_that_exits_before_it_answers_is_reported(configs):
    directory = configs[0].data_directory.parent
    async with await asyncio.start_unix_server(lambda _, writer: writer.close(), directory / "status.sock"):
        assert list_problems(await asyncio.to_thread(check_node, directory)) == ["node"]


async def test_second_node_in_the_same_directory_is_refused(configs):
    async with run_nodes(configs[:1], NOISE_BLOCKS):
        await wait_for_problems(configs[0], ["peers"])
        with pytest.raises(InputError, match="already running"):
            await run_configured_node(configs[0])
        await wait_for_problems(configs[0], ["peers"])


def test_failed_disk_is_reported_without_a_status_socket(configs):
    configs[0].data_directory.touch()
    assert list_problems(check_node(configs[0].data_directory)) == ["node", "disk"]


def test_hung_disk_is_reported_without_a_status_socket(configs, monkeypatch):
    monkeypatch.setattr("quakemesh.node.status_checks._PROBE_SCRIPT", "import time; time.sleep(60)")
    monkeypatch.setattr("quakemesh.node.status_checks._PROBE_TIMEOUT_S", 0.1)
    assert list_problems(check_node(configs[0].data_directory)) == ["node", "disk"]


async def test_node_joins_the_mesh_while_its_data_directory_hangs(configs, monkeypatch, caplog):
    is_recovered, make_directory = threading.Event(), Path.mkdir

    def make_directory_after_recovery(path, **options):
        assert threading.current_thread() is not threading.main_thread()
        is_recovered.wait(TIMEOUT_S)
        make_directory(path, **options)

    monkeypatch.setattr(Path, "mkdir", make_directory_after_recovery)
    monkeypatch.setattr("quakemesh.node.recorder._OPEN_TIMEOUT_S", 0.05)
    caplog.set_level("INFO")
    async with run_nodes(configs[:1], NOISE_BLOCKS):
        await wait_until(lambda: "node started" in caplog.text)
        is_recovered.set()
        await wait_for_problems(configs[0], ["peers"])


async def test_status_reports_a_disk_that_hangs_and_its_recovery(configs, monkeypatch):
    is_recovered = threading.Event()
    monkeypatch.setattr("quakemesh.node.recorder._RESPONSE_TIMEOUT_S", 0.5)
    monkeypatch.setattr(PickLog, "count_backlog", lambda _log: 0 * is_recovered.wait(2 * TIMEOUT_S))
    async with run_nodes(configs[:1], NOISE_BLOCKS):
        await wait_for_problems(configs[0], ["peers", "disk"])
        is_recovered.set()
        await wait_for_problems(configs[0], ["peers"])


async def test_only_an_authenticated_receipt_shows_a_revocation(configs, monkeypatch):
    config = replace(
        configs[0],
        catalog_url="http://127.0.0.1:1",
        mesh=replace(configs[0].mesh, roster_poll_interval_s=0.1),
    )
    refusal = urllib.error.HTTPError(config.catalog_url, 403, "blocked by a web filter", {}, None)
    monkeypatch.setattr("quakemesh.member.roster_sync.send_request", mock.Mock(side_effect=refusal))
    monkeypatch.setattr(Uploader, "send_upload", send_upload := mock.AsyncMock(side_effect=refusal))
    async with run_nodes([config], NOISE_BLOCKS):
        await wait_for_problems(config, ["peers", "roster"])
        send_upload.side_effect = lambda _upload: Receipt(Cursor(), 0, 0, is_revoked=True)
        await wait_for_problems(config, ["node", "peers"])


@pytest.mark.parametrize("records_waveforms", [True, False])
async def test_saved_recordings_are_uploaded_only_with_the_hosts_consent(
    configs, monkeypatch, records_waveforms
):
    monkeypatch.setattr("quakemesh.node.runtime.WaveformService.run_uploads", run_uploads := mock.AsyncMock())
    monkeypatch.setattr("quakemesh.member.roster_sync.send_request", mock.Mock(return_value=b"1"))
    monkeypatch.setattr(Uploader, "send_upload", mock.AsyncMock(side_effect=OSError))
    config = replace(configs[0], catalog_url="http://127.0.0.1:1", records_waveforms=records_waveforms)
    async with run_nodes([config], NOISE_BLOCKS):
        await wait_for_problems(config, ["peers"])
    assert run_uploads.called == records_waveforms


async def test_health_and_metrics_follow_the_checks(configs):
    config = replace(configs[0], monitoring=MonitoringConfig(port=find_free_port()))

    async def fetch_report():
        async with (
            aiohttp.ClientSession(f"http://127.0.0.1:{config.monitoring.port}") as session,
            session.get("/health") as health,
            session.get("/metrics") as metrics,
        ):
            assert MEMBERS[0].station.node_id not in await health.text()
            families = {
                family.name: family for family in text_string_to_metric_families(await metrics.text())
            }
        assert families["quakemesh_node_roster_version"].samples[0].value == 1
        problems = [
            sample.labels["check"] for sample in families["quakemesh_node_problem"].samples if sample.value
        ]
        return health.status, problems

    async with run_nodes([config], NOISE_BLOCKS):
        await wait_for_problems(config, ["peers"])
        _, slow_client = await asyncio.open_connection("127.0.0.1", config.monitoring.port)
        slow_client.write(b"GET /he")
        assert await fetch_report() == (503, ["peers"])
    slow_client.close()
    async with run_nodes([config, *configs[1:]], NOISE_BLOCKS):
        await wait_for_problems(config, [])
        assert await fetch_report() == (200, [])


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
    assert list_problems(check_status(replace(STATUS, health=replace(HEALTHY, **fields)))) == expected_names


@pytest.mark.parametrize(
    ("fields", "expected_text"),
    [
        ({"health": None, "roster_error": "timed out"}, "waiting for its first roster: timed out"),
        ({"roster_error": "timed out"}, "cannot check for a newer one: timed out"),
        ({"is_revoked": True, "roster_error": "HTTP Error 403"}, "removed from the network"),
        ({"is_quarantined": True}, "quarantined"),
        ({"is_reachable": False, "paths": PathSummary(None, 2, 0, 3, 0)}, "0 of 2 relays answer"),
        ({"has_sensor": False}, "not configured"),
        ({"health": replace(HEALTHY, is_cloned=True)}, "another machine also runs as node-0"),
    ],
)
def test_membership_and_sensor_problems_name_their_cause(fields, expected_text):
    (result,) = [check.result for check in check_status(replace(STATUS, **fields)) if check.advice]
    assert expected_text in result
