"""The wall time of the organizer's commands, and of starting the catalog and a node, as whole processes."""

import contextlib
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import psutil

from benchmarks.roster import register_stations
from quakemesh.administration.network import Network
from quakemesh.formats.stations_csv import write_stations
from quakemesh.http.client import send_request
from quakemesh.node.status import fetch_status
from quakemesh.simulation.city import generate_city
from support.ports import find_free_port
from support.processes import COMMAND, open_process

STARTUP_TIMEOUT_S = 60


class Run:
    def __init__(self, directory, results):
        self.directory = directory
        self.results = results

    def run_command(self, command_line):
        arguments, start_time = command_line.split(), time.perf_counter()
        passphrases = "benchmark passphrase\n" * 2
        # In a new session the passphrase prompt reads standard input instead of the terminal.
        options = {"capture_output": True, "text": True, "start_new_session": True}
        result = subprocess.run([*COMMAND, *arguments], cwd=self.directory, input=passphrases, **options)
        assert result.returncode == 0, result.stderr
        self.results[f"{' '.join(arguments[:2])} (s)"].append(time.perf_counter() - start_time)
        return result.stdout

    @contextlib.contextmanager
    def start_service(self, label, command_line, is_ready):
        with open_process(
            *COMMAND, *command_line.split(), cwd=self.directory, stderr=subprocess.DEVNULL
        ) as process:
            self.measure_wait(label, process, is_ready)
            yield process
            process.terminate()
            process.wait()

    def measure_wait(self, label, process, is_ready):
        start_time = time.perf_counter()
        while True:
            with contextlib.suppress(OSError):
                if is_ready():
                    break
            assert time.perf_counter() < start_time + STARTUP_TIMEOUT_S, f"{label} timed out"
            time.sleep(0.02)
        self.results[f"{label} (s)"].append(time.perf_counter() - start_time)
        self.results[f"{label} (MiB)"].append(psutil.Process(process.pid).memory_info().rss / 2**20)


def measure_network(run, stations):
    write_stations(run.directory / "members.csv", stations)
    ports = f"--catalog-port {find_free_port()} --registrar-port {find_free_port()}"
    for arguments in (
        f"create --server 127.0.0.1 {ports}",
        "coverage members.csv",
        "import members.csv",
        "invite --output codes.csv",
    ):
        run.run_command(f"network {arguments}")
    network, station = Network(run.directory), stations[0]
    register_stations(network, stations[1:])
    public_key = run.run_command("keygen --directory node")
    run.run_command(f"network register {station.node_id} {public_key} --output node")
    move = f"move {station.node_id} --site new --latitude 37.8 --longitude -122.2 --elevation-m 0"
    for arguments in ("publish", move, "quarantine new", "publish", "list", "backup 1", "rotate-key 2"):
        run.run_command(f"network {arguments}")
    assert len(network.read_roster()) == len(stations)

    health_url = f"{network.settings.catalog_url}/health"
    with run.start_service("catalog start", "catalog", lambda: send_request(health_url)):
        measure_node(run, network)


def measure_node(run, network):
    def has_latest_roster():
        health = fetch_status(run.directory / "node/data").health
        return health is not None and health.roster_version == version

    config_file, command_line = run.directory / "node/node.toml", "node --config node/node.toml"
    config_file.write_text(config_file.read_text().replace("[mesh]", "[mesh]\nroster_poll_interval_s = 1"))
    version = network.read_roster().version
    with run.start_service("node first start", command_line, has_latest_roster):
        pass
    with run.start_service("node restart", command_line, has_latest_roster) as process:
        for command in ("release", "quarantine") * 2:
            run.run_command(f"network {command} new")
            run.run_command("network publish")
            version += 1
            run.measure_wait("node update", process, has_latest_roster)
    config_file.write_text(config_file.read_text() + f"[monitoring]\nport = {find_free_port()}\n")
    with run.start_service("node restart with monitoring", command_line, has_latest_roster):
        pass


def main(nodes: int = 38_000, seed: int = 1, runs: int = 3):
    results, stations = defaultdict(list), generate_city(nodes, "citywide", seed).stations
    for _ in range(runs):
        with tempfile.TemporaryDirectory() as directory:
            measure_network(Run(Path(directory), results), stations)
    for label, values in results.items():
        print(
            f"{label:36} median {statistics.median(values):6.2f}, worst {max(values):6.2f} of {len(values)}"
        )
