"""The memory, CPU and traffic of real `quakemesh node` processes, in each role, in a whole city's roster.

One ordinary node, one aggregator, their district's associators, the committee and a catalog are real
processes. Each node reads a sensor input and has a siren. All other members are scripted. Linux only.
"""

import asyncio
import contextlib
import itertools
import os
import secrets
import shutil
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Literal

import numpy as np
import psutil
from msgspec.structs import replace

from benchmarks.counting_proxy import CountingProxy
from benchmarks.scripted_peers import ScriptedPeers, get_peer_host
from quakemesh.catalog.client import fetch_picks
from quakemesh.catalog.config import CatalogConfig
from quakemesh.formats.atomic_file import replace_file
from quakemesh.formats.toml_file import write_toml
from quakemesh.member.endpoint import MeshConfig
from quakemesh.node.config import NodeConfig
from quakemesh.node.sensors.config import RaspberryShakeConfig, StdinConfig
from quakemesh.node.siren import SirenConfig
from quakemesh.protocol.catalog_key_file import add_catalog_key
from quakemesh.protocol.keys import write_signing_key
from quakemesh.protocol.roster import Member
from quakemesh.protocol.topology import REPLICA_COUNT
from quakemesh.simulation.city import generate_city
from quakemesh.simulation.pick_generator.batch import iterate_picks, merge_batches
from quakemesh.simulation.pick_generator.quakes import Crust, generate_quake_picks
from quakemesh.simulation.quake import Quake
from quakemesh.simulation.waveforms import SAMPLE_RATE_HZ, WaveformGenerator
from support.ports import find_free_port
from support.processes import COMMAND, open_process
from support.protocol.signing import NETWORK_KEY, NETWORK_SIGNING_KEY, derive_key, sign_roster
from support.waiting import cancel_task, wait_for_port, wait_until

HOST = "127.0.0.1"
COUNTS_PER_M_S2 = 400_000
BLOCK_SAMPLE_COUNTS = {"raspberry-shake": 25, "stdin": 2}
START_UP_S = 45
QUAKE_S = 40
UPLOAD_S = 10


class NodeProcess:
    def __init__(self, directory, index, role, sensor_kind, catalog_port):
        self.index, self.role = index, role
        self.directory = directory / str(index)
        self.directory.mkdir()
        self._sensor_kind = sensor_kind
        if sensor_kind == "stdin":
            self._sensor = StdinConfig(SAMPLE_RATE_HZ, COUNTS_PER_M_S2)
        else:
            self._sensor = RaspberryShakeConfig(HOST, COUNTS_PER_M_S2, HOST, find_free_port())
        mesh = MeshConfig(NETWORK_KEY.hex(), self.directory / "roster", self.directory / "key", HOST)
        shutil.copy(directory / "roster", mesh.roster_file)
        write_signing_key(mesh.key_file, derive_key(index))
        siren = SirenConfig(("touch", "sounded"), alarm_intensity=1)
        config = NodeConfig(
            mesh, self.directory, f"http://{HOST}:{catalog_port}", sensor=self._sensor, siren=siren
        )
        write_toml(self.directory / "node.toml", config)

    def start(self, stack):
        log_file = stack.enter_context((self.directory / "log").open("w"))
        self.process = start_command(stack, self.directory, "node", stdin=subprocess.PIPE, stderr=log_file)

    def has_logged(self, text):
        log = (self.directory / "log").read_text()
        assert self.process.poll() is None, log
        return text in log

    def read_usage(self):
        """Return the CPU seconds and the bytes written to storage, which include those of the text log."""
        process = psutil.Process(self.process.pid)
        return np.array([sum(process.cpu_times()[:2]), process.io_counters().write_bytes])

    def read_memory_mib(self):
        """Return the RSS, its peak since start-up, and its private part, which no file backs."""
        lines = Path(f"/proc/{self.process.pid}/status").read_text().splitlines()
        fields = dict(line.split(":", 1) for line in lines)
        return [int(fields[name].split()[0]) / 1024 for name in ("VmRSS", "VmHWM", "RssAnon")]

    async def feed_sensor(self, generator, start_time):
        await wait_until(lambda: self.has_logged("started"))
        count = BLOCK_SAMPLE_COUNTS[self._sensor_kind]
        with socket.socket(type=socket.SOCK_DGRAM) as shake_socket:
            for first_sample in itertools.count(round((time.time() - start_time) * SAMPLE_RATE_HZ), count):
                block = generator.generate_block(first_sample, count)
                block_time = start_time + block.start_time
                await asyncio.sleep(block_time + count / SAMPLE_RATE_HZ - time.time())
                axes = (np.array([block.east, block.north, block.vertical]) * COUNTS_PER_M_S2).astype(int)
                if self._sensor_kind == "stdin":
                    np.savetxt(self.process.stdin, axes.T, "%d")
                    self.process.stdin.flush()
                    continue
                for channel, counts in zip(("ENE", "ENN", "ENZ"), axes, strict=True):
                    text = f"{{'{channel}', {block_time:.3f}, {', '.join(map(str, counts))}}}"
                    shake_socket.sendto(text.encode(), (HOST, self._sensor.listen_port))


def start_command(stack, directory, *arguments, **options):
    return stack.enter_context(open_process(*COMMAND, *arguments, cwd=directory, **options))


def select_roles(roster):
    """Return the role of each real node. They are in the district that covers the most nodes."""
    topology = roster.topology
    district = max(
        range(len(topology.district_cells)), key=lambda index: len(topology.get_covered_nodes(index))
    )
    cells = sorted(topology.district_cells[district], key=lambda cell: -len(topology.cell_members[cell]))
    return {
        topology.rank_aggregators(cells[1])[2 * REPLICA_COUNT]: "ordinary",
        topology.rank_aggregators(cells[0])[0]: "aggregator",
        **dict.fromkeys(topology.rank_associators(district)[:REPLICA_COUNT], "associator"),
        **dict.fromkeys(roster.initial_epoch.members, "committee"),
    }


def build_rosters(city, peer_port):
    """Return two successive roster versions, and the role of each real node."""
    members = [
        Member(station, bytes(derive_key(index).verify_key), (str(get_peer_host(index)), peer_port))
        for index, station in enumerate(city.stations)
    ]
    roles = select_roles(sign_roster(members, initial_epoch=None))
    for index in roles:
        members[index] = replace(members[index], address=(HOST, find_free_port()))
    return [sign_roster(members, initial_epoch=None, version=version) for version in (1, 2)], roles


@contextlib.contextmanager
def measure_phase(phase, nodes, peers, proxy):
    """Print the highest figures among the nodes of each role. Traffic between real nodes is not visible."""
    start_time, initial_usages = time.time(), {node: node.read_usage() for node in nodes}
    peers.traffic_bytes.clear()
    proxy.traffic_bytes = 0
    yield
    duration_s = time.time() - start_time
    print(f"{f'{phase}, {duration_s:.0f} s':16} RSS MiB  peak MiB  private MiB  % of a core  written kB")
    for role, group in itertools.groupby(nodes, lambda node: node.role):
        rows = [(*node.read_memory_mib(), *(node.read_usage() - initial_usages[node])) for node in group]
        rss_mib, peak_mib, private_mib, cpu_time_s, written_bytes = np.max(rows, axis=0)
        print(
            f"{role:16} {rss_mib:7.1f} {peak_mib:9.1f} {private_mib:12.2f} "
            f"{100 * cpu_time_s / duration_s:12.2f} {written_bytes / 1000:11.0f}"
        )
    mesh_bytes, http_bytes = peers.traffic_bytes[nodes[0].index], proxy.traffic_bytes
    print(f"traffic of the ordinary node: {mesh_bytes} bytes of mesh, {http_bytes} of HTTP\n", flush=True)


async def run_benchmark(directory, city, sensor_kind, idle_s, quake_count, seed):
    peer_port, catalog_port, proxy_port = (find_free_port() for _ in range(3))
    (old_roster, roster), roles = build_rosters(city, peer_port)
    (directory / "roster").write_bytes(old_roster.data)
    nodes = [
        NodeProcess(directory, index, role, sensor_kind, proxy_port if role == "ordinary" else catalog_port)
        for index, role in roles.items()
    ]
    replace_file(directory / "roster", roster.data, mode=0o600)
    add_catalog_key(directory, NETWORK_SIGNING_KEY)
    catalog_config = CatalogConfig(
        NETWORK_KEY.hex(),
        directory / "roster",
        directory / "catalog",
        port=catalog_port,
        operator_token=secrets.token_hex(),
    )
    write_toml(directory / "catalog.toml", catalog_config)
    epicenter = city.stations[nodes[0].index]
    quakes = [
        Quake(START_UP_S + idle_s + 1 + index * QUAKE_S, epicenter.latitude, epicenter.longitude, 8.0, 6.0)
        for index in range(quake_count)
    ]
    peers, proxy = ScriptedPeers(roster, roles, peer_port), CountingProxy(HOST, catalog_port)
    async with asyncio.TaskGroup() as tasks, contextlib.AsyncExitStack() as stack:
        start_command(stack, directory, "catalog", stderr=subprocess.DEVNULL)
        await wait_for_port(catalog_port)
        stack.callback((await asyncio.start_server(proxy.handle_connection, HOST, proxy_port)).close)
        stack.push_async_callback(cancel_task, tasks.create_task(peers.run()))
        start_time = time.time()
        for node in nodes:
            node.start(stack)
            generator = WaveformGenerator(city, node.index, quakes, [], seed)
            stack.push_async_callback(cancel_task, tasks.create_task(node.feed_sensor(generator, start_time)))
        await asyncio.sleep(start_time + START_UP_S - time.time())
        assert all(node.has_logged("updated the roster") for node in nodes)
        with measure_phase("idle", nodes, peers, proxy):
            await asyncio.sleep(idle_s)
        for number, quake in enumerate(quakes, start=1):
            timed_quake = replace(quake, origin_time=start_time + quake.origin_time)
            picks = generate_quake_picks(np.random.default_rng([seed, number]), city, timed_quake, Crust())
            with measure_phase(f"quake {number}", nodes, peers, proxy):
                received_picks = iterate_picks(merge_batches([picks.p_picks, picks.later_picks]))
                reporting = tasks.create_task(peers.report_picks(received_picks))
                await asyncio.sleep(timed_quake.origin_time + QUAKE_S - 1 - time.time())
                await cancel_task(reporting)
        await asyncio.sleep(UPLOAD_S)
        verify_results(nodes, catalog_config, roster)


def verify_results(nodes, catalog_config, roster):
    rows = fetch_picks(f"http://{HOST}:{catalog_config.port}", catalog_config.operator_token)
    assert roster.get_node_id(nodes[0].index) in {row.node_id for row in rows}, "the sensor gave no pick"
    silent_nodes = [node.index for node in nodes if not (node.directory / "sounded").exists()]
    assert not silent_nodes, f"the sirens of nodes {silent_nodes} did not sound"


def main(
    nodes: int = 38_000,
    sensor: Literal["raspberry-shake", "stdin"] = "raspberry-shake",
    idle_s: int = 60,
    quakes: int = 1,
    seed: int = 1,
):
    with tempfile.TemporaryDirectory() as directory:
        # pip compiles the bytecode of an installed node. Compiling at start-up would add to its memory.
        os.environ.pop("PYTHONDONTWRITEBYTECODE", None)
        os.environ["PYTHONPYCACHEPREFIX"] = directory
        subprocess.run(
            [sys.executable, "-c", "import encodings.idna, numpy.ma, quakemesh.cli.node, runpy, tomllib"],
            check=True,
        )
        asyncio.run(
            run_benchmark(
                Path(directory), generate_city(nodes, "citywide", seed), sensor, idle_s, quakes, seed
            )
        )
