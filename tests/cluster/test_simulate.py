"""Small clusters of real processes, through the command line."""

import asyncio
import contextlib
import json
import math
import os
import re
import subprocess
import time
from collections import Counter
from ipaddress import IPv4Address
from pathlib import Path

import psutil
import pytest

from benchmarks.latency.stages import RunTrace
from quakemesh.http.client import send_request
from quakemesh.simulation.cluster.run_files import load_run
from support.processes import COMMAND
from support.real_data import get_data_directory
from support.waiting import wait_until
from tests.cluster.commands import TIMEOUT_S, read_checked_report, read_rows, run_command, start_command

REPOSITORY = Path(__file__).parents[2]
SMALL_CLUSTER = ("--nodes=24", "--seed=1", "--block-ms=100", "--subscribers=2")
ONE_QUAKE = "duration_s = 18\nlinks.dropouts_per_hour = 0\nquakes = [{first_p_s = 8, magnitude = 5.0}]\n"


def write_scenario(directory, faults):
    path = directory / "scenario.toml"
    path.write_text(f"{ONE_QUAKE}faults = [{', '.join(faults)}]")
    return path


def test_crashes_lose_no_pick_and_run_files_follow_the_contract(tmp_path):
    faults = [
        '{action = "kill", role = "committee", count = 1, at_s = 8, after_sending = ["Accept"]}',
        '{action = "kill", role = "ordinary", share = 0.5, at_s = 13, duration_s = 2}',
        '{action = "kill", role = "catalog", at_s = 9, duration_s = 6}',
    ]
    exit_code, output = run_command(
        "simulate", write_scenario(tmp_path, faults), *SMALL_CLUSTER, "--output", tmp_path
    )
    report = read_checked_report(tmp_path)
    assert exit_code == (0 if report["passed"] else 1), output
    assert report["process_count"] == 24 + 4
    assert report["messages"]["sent_by_type"]["PickReport"] > 0
    assert len(read_rows(tmp_path / "stations.csv")) == 24
    saved, catalogued = (
        [(row["node_id"], row["sequence"]) for row in read_rows(tmp_path / name)]
        for name in ("saved_picks.csv", "catalog_picks.csv")
    )
    assert len(saved) >= 12
    assert all(catalogued.count(key) == 1 for key in saved)
    (quake,) = json.loads((tmp_path / "truth.json").read_text())["quakes"]
    alerts = [json.loads(line) for line in (tmp_path / "alerts.jsonl").read_text().splitlines()]
    assert quake["expect_alert"]
    assert (
        quake["origin_time"]
        < quake["first_p_time"]
        < quake["qualifying_pick_time"]
        < alerts[0]["received_time"]
    )
    assert {alert["subscriber_id"] for alert in alerts} == {"subscriber-1", "subscriber-2"}


@pytest.mark.parametrize("residents", ["{}", "{tls = true, backup_streams = true}"])
def test_every_siren_and_subscriber_has_an_alarm_row(tmp_path, residents):
    scenario_file = write_scenario(tmp_path, ['{action = "kill", role = "gateway", count = 1, at_s = 8}'])
    scenario_file.write_text(f"{scenario_file.read_text()}\nresidents = {residents}")
    run_command("simulate", scenario_file, *SMALL_CLUSTER, "--subscribers=480", "--output", tmp_path)
    summary, rows = read_checked_report(tmp_path)["alarms"], read_rows(tmp_path / "alarms.csv")
    assert Counter(row["kind"] for row in rows) == {"siren": 24, "subscriber": 480}
    positions = {
        kind: Counter((row["latitude"], row["true_intensity"]) for row in rows if row["kind"] == kind)
        for kind in ("siren", "subscriber")
    }
    assert positions["subscriber"] == {key: 20 * count for key, count in positions["siren"].items()}
    strong_rows = [row for row in rows if float(row["true_intensity"]) >= 5]
    assert len(strong_rows) == summary["first_p_to_alarm_s"]["count"] > 0
    assert all(row["alarm_time"] for row in strong_rows)
    alerts = map(json.loads, (tmp_path / "alerts.jsonl").read_text().splitlines())
    receipts = {(alert["subscriber_id"], alert["received_time"]) for alert in alerts}
    assert len({subscriber_id for subscriber_id, _ in receipts}) == 480
    alarms = {(row["receiver_id"], row["alarm_time"]) for row in strong_rows if row["kind"] == "subscriber"}
    assert alarms <= receipts


def test_partition_across_two_hosts_with_packed_nodes(tmp_path):
    partition = '{action = "partition", share = 0.5, gateway_count = 1, at_s = 3, duration_s = 12}'
    hosts = ",".join(str(IPv4Address("127.128.0.0") + 2 * os.getpid() + index) for index in range(2))
    arguments = ("simulate", write_scenario(tmp_path, [partition]), *SMALL_CLUSTER, "--nodes-per-process=4")
    arguments += ("--hosts", hosts, "--start-time", int(time.time()) + 20, "--settle=15", "--data", tmp_path)
    directories = [tmp_path / "first", tmp_path / "second"]
    with contextlib.ExitStack() as stack:
        processes = [
            stack.enter_context(start_command(*arguments, "--host-index", index, "--output", directory))
            for index, directory in enumerate(directories)
        ]
        for process in processes:
            output = process.communicate(timeout=TIMEOUT_S)[0]
            assert process.returncode == 0, output
    exit_code, output = run_command("check", directories[0], "--output", tmp_path)
    assert exit_code == 2
    assert "each of 2 hosts" in output
    run_command("check", *directories, "--output", tmp_path)
    report = read_checked_report(tmp_path)
    assert report["process_count"] < 24
    assert len(report["quakes"][0]["event_ids"]) == 2
    assert report["latencies_s"]["heal_to_last_merge"]["count"] == 1
    assert report["latencies_s"]["heal_to_catalog_merge"]["count"] == 1
    exit_code, output = run_command(
        "check", directories[1], "--lost-host=0", "--output", tmp_path / "partial"
    )
    assert exit_code == 1
    assert "lost hosts [0] were not checked" in output
    assert "First P to first subscriber" in output
    exit_code, output = run_command(
        "check", directories[0], "--lost-host=1", "--output", tmp_path / "partial"
    )
    assert exit_code == 1, output


def test_subscribers_are_warned_on_a_computer_that_has_been_suspended(tmp_path):
    """In this time namespace, CLOCK_BOOTTIME is an hour ahead of CLOCK_MONOTONIC."""
    prefix = ("unshare", "--time", "--fork", "--boottime=3600")
    if subprocess.run([*prefix, "true"], check=False).returncode:
        pytest.skip("a time namespace needs root")
    arguments = ("simulate", write_scenario(tmp_path, []), *SMALL_CLUSTER, "--output", tmp_path)
    subprocess.run([*prefix, *COMMAND, *arguments], check=False, timeout=TIMEOUT_S)
    assert read_checked_report(tmp_path)["verdicts"]["no_missed_quake"]["checked_count"] == 1


def test_history_records_which_picks_of_a_lost_disk_were_uploaded(tmp_path):
    fault = '{action = "kill", role = "ordinary", at_s = 25, duration_s = 1, disk = "wiped"}'
    scenario_file = write_scenario(tmp_path, [fault])
    scenario_file.write_text(scenario_file.read_text().replace("duration_s = 18", "duration_s = 28"))
    run_command("simulate", scenario_file, *SMALL_CLUSTER, "--output", tmp_path)
    read_checked_report(tmp_path)
    assert any(math.isfinite(loss.upload_time) for loss in load_run([tmp_path]).history.disk_losses)


def test_latency_benchmark_traces_every_stage(tmp_path):
    run_command(
        "simulate",
        write_scenario(tmp_path, []),
        *SMALL_CLUSTER,
        "--layout=district",
        "--duration=13",
        "--output",
        tmp_path,
    )
    latencies_s = read_checked_report(tmp_path)["quakes"][0]["latencies_s"]
    figures = RunTrace(load_run([tmp_path]), block_s=0.1, link_count=0).trace_quake(0)
    assert [name for name, value in figures.items() if not math.isfinite(value)] == []
    total_s = figures["first P to first subscriber"]
    assert total_s == pytest.approx(latencies_s["first_p_to_first_subscriber"], abs=0.001)
    assert 0 < figures["floor"] < total_s


def test_recorded_quake_is_located(tmp_path):
    get_data_directory("pleasant-hill-2019")
    run_command(
        "simulate",
        REPOSITORY / "examples/pleasant-hill.toml",
        "--seed=1",
        "--duration=35",
        "--output",
        tmp_path,
    )
    report = read_checked_report(tmp_path)
    assert (report["node_count"], report["event_count"]) == (11, 1)
    assert report["quakes"][0]["final_version_error"]["epicenter_km"] < 5


def test_missed_quake_exits_1(tmp_path):
    path = tmp_path / "scenario.toml"
    path.write_text("duration_s = 8\nlinks.loss = 1.0\nquakes = [{first_p_s = 5, magnitude = 5.0}]")
    exit_code, output = run_command("simulate", path, *SMALL_CLUSTER, "--settle=0", "--output", tmp_path)
    assert exit_code == 1
    assert "missed_quake" in output


def read_until(process, pattern):
    for line in process.stdout:
        if match := re.search(pattern, line):
            return match
    pytest.fail(f"the output ended without {pattern!r}")


def has_exited(process):
    try:
        return process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


def test_demo_alerts_obeys_controls_and_leaves_no_process_after_sigkill(tmp_path):
    environment = {**os.environ, "TMPDIR": str(tmp_path)}
    with start_command("demo", "--nodes=20", "--seed=1", "--stay", env=environment) as process:
        url, token = read_until(process, r"Map: +(\S+)/#token=(\S+)").groups()
        assert read_until(process, r"ALERT: event|^ *\d{3}\.\d s")[0] == "ALERT: event"
        bus = json.loads(send_request(f"{url}/demo/controls/bus", b"{}", token=token))["bus"]

        def has_bus_picks():
            picks = json.loads(send_request(f"{url}/console/picks", None, 2**20, token=token))["picks"]
            return {index for index, arrival in picks if arrival > bus["time"] - 1} >= {*bus["node_indexes"]}

        asyncio.run(wait_until(has_bus_picks))
        with pytest.raises(OSError, match="401"):
            send_request(f"{url}/demo/controls/power-cut", b"{}")
        send_request(f"{url}/demo/controls/power-cut", b"{}", token=token)
        assert read_until(process, r"fault begins: (.*)")[1] == "kill 4 members"
        children = psutil.Process(process.pid).children(recursive=True)
        assert len(children) >= 20
        children[0].suspend()
    asyncio.run(wait_until(lambda: all(map(has_exited, children))))
