"""A pilot of real processes behind kernel NAT, set up with the documented commands.

One public server runs the registrar, the catalog and the only gateway.
"""

import asyncio
import contextlib
import itertools
import json
import os
import re
import signal
import subprocess
import sys
import time
from urllib.parse import urlsplit

import numpy as np

from quakemesh.administration.network import Network
from quakemesh.formats.stations_csv import write_stations
from quakemesh.node.status import fetch_status
from quakemesh.protocol.frames import RelayRequest
from quakemesh.protocol.roster import read_roster
from quakemesh.protocol.topology import REPLICA_COUNT
from quakemesh.simulation.plan import Plan, RunSettings
from quakemesh.simulation.scenario import QuakeSpec, Scenario
from support.administration.organizer import run_command
from support.nat.namespaces import HomeRouter, Internet, Namespace
from support.waiting import cancel_task, wait_until

GATEWAY_ID = "gateway"
FIRST_PORT = 20_000

_COMMAND = (sys.executable, "-m", "quakemesh")
# Without cached bytecode, every process spends most of its start on compiling the package.
_ENVIRONMENT = os.environ | {"PYTHONDONTWRITEBYTECODE": ""}
_SERVER_NAME = "server.test"
_CITY_NODE_COUNT_MIN = 20
_FIRST_P_S = 8.0
_SIGNAL_S = 20.0
_BLOCK_S = 0.04
_TIMEOUT_S = 180
_POLL_INTERVAL_S = 0.25
_SENSOR_TABLE = '\n[sensor]\nkind = "stdin"\nsample_rate_hz = 100\ncounts_per_m_s2 = 1\n'
_ALERT_PATTERN = re.compile(rb"event_id=(\w+) .*status=active")
# The UDP header and the datagram's header take 22 bytes. The frame's tag follows one byte of array header.
_RELAY_COUNTER_RULES = f"""
table inet server {{
    counter relayed {{}}
    chain input {{
        type filter hook input priority filter;
        meta l4proto udp @th,184,8 {RelayRequest.__struct_config__.tag} counter name relayed
    }}
}}
"""


class Pilot:
    """Node i is behind a router of `router_kinds[i]`, or, if that is an index, behind that node's router.

    `alerts` maps each event ID to the time at which each node first logged it. With `ipv6_kinds`, as in
    `VirtualHomes`, the server has IPv6 too, and a name for both of its addresses.
    """

    def __init__(self, stack, root, router_kinds, seed=1, ipv6_kinds=None):
        scenario = Scenario(_SIGNAL_S, quakes=(QuakeSpec(_FIRST_P_S, magnitude=5.5),))
        self._world = Plan(
            RunSettings(scenario, max(len(router_kinds), _CITY_NODE_COUNT_MIN), "citywide", seed)
        ).world
        # A few homes spread over the whole city are too far apart for a quorum, so these are the nearest.
        self._station_indexes = np.argsort(self._world.true_quakes[0].p_arrival_times)[
            : len(router_kinds)
        ].tolist()
        self._stations = [self._world.stations[index] for index in self._station_indexes]
        self._stack = stack
        self._processes = {}
        self.root = root
        self.node_ids = [station.node_id for station in self._stations]
        self.alerts = {}
        self.internet, self.server = Internet(stack), Namespace(stack)
        self._server_host = self.internet.attach_host(self.server)
        self.server.load_rules(_RELAY_COUNTER_RULES)
        self.routers = []
        for index, kind in enumerate(router_kinds):
            self.routers.append(
                self.routers[kind] if isinstance(kind, int) else HomeRouter(stack, self.internet, kind)
            )
            if kind == "forwarded":
                self.routers[index].forward_port(FIRST_PORT + index)
        self._hosts = {
            node_id: router.add_host() for node_id, router in zip(self.node_ids, self.routers, strict=True)
        }
        self._hosts_file, self.ipv6_hosts = None, {}
        if ipv6_kinds:
            self.ipv6_hosts[GATEWAY_ID], _ = self.internet.add_ipv6(self.server, self._server_host)
            self._hosts_file = root / "hosts"
            hosts = (self._server_host, self.ipv6_hosts[GATEWAY_ID])
            self._hosts_file.write_text("".join(f"{host} {_SERVER_NAME}\n" for host in hosts))
            for index, kind in ipv6_kinds.items():
                node_id = self.node_ids[index]
                self.ipv6_hosts[node_id] = self.routers[index].add_ipv6(self._hosts[node_id], kind)

    async def enroll_members(self):
        """Leave the registrar and the catalog running, with a roster that has every member."""
        self._run_network_command(
            "create", "--server", _SERVER_NAME if self.ipv6_hosts else self._server_host
        )
        for name in ("network.toml", "catalog.toml") if self.ipv6_hosts else ():
            _replace_text(self.root / "network" / name, '"0.0.0.0"', '"::"')
        self._network = Network(self.root / "network")
        _replace_text(self.root / "network/network.toml", "interval_s = 600", "interval_s = 1")
        write_stations(self.root / "members.csv", self._stations)
        self._run_network_command("import", self.root / "members.csv")
        self._run_network_command("add-gateway", GATEWAY_ID, f"{self._server_host}:8471")
        await self._start_server(self._network.settings.registrar.url, "network", "serve")
        await asyncio.gather(*itertools.starmap(self._enroll_member, enumerate([*self.node_ids, GATEWAY_ID])))
        _replace_text(self.root / GATEWAY_ID / "gateway.toml", "port = 8470", "port = 8470\nworker_count = 1")
        for node_id in self.node_ids:
            with (self.root / node_id / "node.toml").open("a") as config_file:
                config_file.write(_SENSOR_TABLE)
        await wait_until(
            lambda: self._network.roster_file.exists() and len(self.read_roster()) > len(self.node_ids)
        )
        await self._start_server(self._network.settings.catalog_url, "catalog")

    def read_roster(self):
        return read_roster(self._network.roster_file, self._network.settings.network_key)

    async def start_members(self, member_ids):
        for member_id in member_ids:
            command = "gateway" if member_id == GATEWAY_ID else "node"
            self._processes[member_id] = await self._start_process(member_id, command)

    async def stop_members(self, member_ids):
        """Nodes are killed, as by a power cut. The gateway is terminated, so that it stops its workers."""
        for member_id in member_ids:
            process = self._processes.pop(member_id)
            process.send_signal(signal.SIGTERM if member_id == GATEWAY_ID else signal.SIGKILL)
            await process.wait()

    async def wait_until_running(self):
        await self._wait_for_nodes(lambda _node_id, _health: True)

    async def wait_until_connected(self):
        """Wait until all of every node's aggregators answer it."""
        roster = self.read_roster()
        aggregators = set(roster.topology.rank_aggregators(0)[:REPLICA_COUNT])
        await self._wait_for_nodes(
            lambda node_id, health: aggregators <= {*health.upstream_peers, roster.find_index_by_id(node_id)}
        )

    async def play_quake(self):
        """Feed the sensors until all nodes have one new alert, and return their delays after first P."""
        self.alerts.clear()
        streams = [
            self._world.generate_blocks(index, 0.0, _BLOCK_S, lambda: ([], []))
            for index in self._station_indexes
        ]
        steps = list(itertools.islice(zip(*streams, strict=True), round(_SIGNAL_S / _BLOCK_S)))
        start_time = time.time()
        for blocks in steps:
            await asyncio.sleep(start_time + blocks[0].start_time + _BLOCK_S - time.time())
            for node_id, block in zip(self.node_ids, blocks, strict=True):
                self._processes[node_id].stdin.write(_format_block(block, start_time))
            if self._find_complete_alert():
                break
        receipt_times = await wait_until(self._find_complete_alert)
        return sorted(receipt_time - start_time - _FIRST_P_S for receipt_time in receipt_times.values())

    def count_relayed_datagrams(self):
        """Return the number of relay requests that the server's kernel has received."""
        listing = json.loads(self.server.run_command("nft", "--json", "list counter inet server relayed"))
        return listing["nftables"][-1]["counter"]["packets"]

    def _find_complete_alert(self):
        return next((times for times in self.alerts.values() if len(times) == len(self.node_ids)), None)

    def _run_network_command(self, *arguments):
        return run_command("network", *arguments, "--directory", self.root / "network")

    async def _enroll_member(self, index, member_id):
        code = self._run_network_command("invite", member_id).split()[-1]
        (self.root / member_id).mkdir()
        url = self._network.settings.registrar.url
        process = await self._start_process(member_id, "enroll", url, code, "--port", FIRST_PORT + index)
        assert await process.wait() == 0, f"see {self.root / member_id}.log"

    async def _start_server(self, url, *arguments):
        await self._start_process("network", *arguments)
        await _poll_until(lambda: self.server.run_command("ss", "-Hltn", f"sport = {urlsplit(url).port}"))

    async def _start_process(self, name, *arguments):
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
        namespace = self._hosts.get(name, self.server)
        process = await namespace.start_process(
            *_COMMAND,
            *arguments,
            hosts_file=self._hosts_file,
            cwd=self.root / name,
            env=_ENVIRONMENT,
            **pipes,
        )
        self._stack.push_async_callback(cancel_task, asyncio.create_task(self._read_log(name, process)))
        return process

    async def _read_log(self, name, process):
        with (self.root / f"{name}.log").open("ab", buffering=0) as log_file:
            async for line in process.stdout:
                log_file.write(line)
                if name in self._hosts and (match := _ALERT_PATTERN.search(line)):
                    self.alerts.setdefault(match[1], {}).setdefault(name, time.time())

    async def _wait_for_nodes(self, predicate):
        def check_nodes():
            with contextlib.suppress(OSError):
                return all(
                    (health := fetch_status(self.root / node_id / "data").health)
                    and predicate(node_id, health)
                    for node_id in self.node_ids
                )

        await _poll_until(check_nodes)


async def _poll_until(predicate):
    """`predicate` blocks and costs other processes CPU time, so it runs in a thread and infrequently."""

    async def evaluate_predicate():
        return await asyncio.to_thread(predicate) or await asyncio.sleep(_POLL_INTERVAL_S)

    await wait_until(evaluate_predicate, _TIMEOUT_S)


def _replace_text(path, old_text, new_text):
    path.write_text(path.read_text().replace(old_text, new_text))


def _format_block(block, start_time):
    times = itertools.count(start_time + block.start_time, 1 / block.sample_rate_hz)
    rows = zip(times, block.east, block.north, block.vertical, strict=False)
    return "".join("{:.3f} {:.6f} {:.6f} {:.6f}\n".format(*row) for row in rows).encode()
