"""Times a site's drill and a notice: the commands with a real gateway, and the drill's way through the mesh.

The real gateway has the whole roster and `stream_count` streams, but no running node. The mesh runs in
virtual time, with the default links and without CPU time.
"""

import asyncio
import resource
import tempfile
import time
from collections import defaultdict
from pathlib import Path

import numpy as np
import uvloop
from msgspec.structs import replace

from benchmarks.network_commands import Run
from benchmarks.roster import register_stations
from quakemesh.administration.network import Network
from quakemesh.administration.orders import build_site_drill
from quakemesh.formats.stations_csv import write_stations
from quakemesh.gateway.api import ALERTS_PATH, KEYS_PATH
from quakemesh.http.client import send_request
from quakemesh.protocol.orders import sign_drill
from quakemesh.simulation.city import generate_city
from quakemesh.simulation.scenario import LinkSpec
from support.mesh.harness import ScriptedCluster
from support.ports import find_free_port

_BOOT_S, _DRILL_S = 12.0, 5.0
_NOTICE_TIMEOUT_S = 60


def _print_times(label, times_s):
    p50, p99, last = np.percentile(times_s, (50, 99, 100))
    print(f"{label}: p50 {p50:.2f}, p99 {p99:.2f}, last {last:.2f} s of {len(times_s):,}", flush=True)


async def _measure_notices(run, port, stream_count, run_count):
    async def read_notice(reader, text):
        await reader.readuntil(text.encode())
        return time.monotonic()

    streams = [await asyncio.open_connection("127.0.0.1", port) for _ in range(stream_count)]
    for reader, writer in streams:
        writer.write(f"GET {ALERTS_PATH} HTTP/1.1\r\nHost: gateway\r\n\r\n".encode())
        assert b" 200 " in await reader.readuntil(b"\r\n\r\n")
    for index in range(run_count):
        text, start_time = f"Notice-number-{index}", time.monotonic()
        times = asyncio.gather(*(read_notice(reader, text) for reader, _ in streams))
        command_line = f"network notice en={text} --gateway http://127.0.0.1:{port} --yes"
        await asyncio.to_thread(run.run_command, command_line)
        times_s = np.array(await asyncio.wait_for(times, _NOTICE_TIMEOUT_S)) - start_time
        _print_times("from the start of `network notice` to a stream", times_s)
    for _, writer in streams:
        writer.close()


def _measure_commands(run, stations, stream_count, run_count):
    write_stations(run.directory / "members.csv", stations)
    ports = f"--catalog-port {find_free_port()} --registrar-port {find_free_port()}"
    run.run_command(f"network create --server 127.0.0.1 {ports}")
    run.run_command("network import members.csv")
    register_stations(Network(run.directory), stations)
    run.run_command(f"network add-gateway gateway 127.0.0.1:{find_free_port()}")
    public_key, port = run.run_command("keygen --directory gateway"), find_free_port()
    run.run_command(f"network register gateway {public_key} --output gateway")
    run.run_command("network publish")
    (run.directory / "gateway/roster.bin").write_bytes((run.directory / "roster.bin").read_bytes())
    config_file, url = run.directory / "gateway/gateway.toml", f"http://127.0.0.1:{port}"
    config_file.write_text(config_file.read_text().replace("port = 8470", f"port = {port}"))
    run.results.clear()
    with run.start_service(
        "gateway start",
        f"gateway --config {config_file}",
        lambda: send_request(url + KEYS_PATH, None, 2**24),
    ):
        for station in stations[-run_count:]:
            run.run_command(f"network drill --site {station.site_id} --gateway {url} --yes")
        uvloop.run(_measure_notices(run, port, stream_count, run_count))
    for name in ("drill", "notice"):
        _print_times(f"the command `network {name}`", run.results[f"network {name} (s)"])


def _measure_mesh(node_count, seed):
    links = LinkSpec(dropouts_per_hour=0)
    cluster = ScriptedCluster(_BOOT_S + _DRILL_S, (), node_count=node_count, seed=seed, links=links)
    cluster.run_until(_BOOT_S)
    order = build_site_drill(cluster.roster, [cluster.history.stations[0].site_id])
    key, key_chain, order_time = (
        cluster.plan.derive_key("network"),
        cluster.roster.key_chain,
        cluster.wall_time,
    )
    solution = replace(order.solution, origin_time=order_time)
    cluster.submit_order(sign_drill(key, key_chain, order.event_id, solution, order_time, order.site_ids))
    cluster.run_for(_DRILL_S)
    times = {receipt.receiver_id: receipt.received_time for receipt in reversed(cluster.history.receipts)}
    _print_times("from the gateway to a member, in the mesh", np.array(list(times.values())) - order_time)
    print(f"members without the drill after {_DRILL_S:g} s: {len(cluster.members) - len(times)}")


def main(nodes: int = 38_000, stream_count: int = 8500, runs: int = 3, seed: int = 1, mesh: bool = False):
    if mesh:
        return _measure_mesh(nodes, seed)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with tempfile.TemporaryDirectory() as directory:
        stations = generate_city(nodes, "citywide", seed).stations
        _measure_commands(Run(Path(directory), defaultdict(list)), stations, stream_count, runs)
