"""A pilot of real processes behind kernel NAT.

One public server runs the registrar, the catalog and the only gateway.
"""

import asyncio
import itertools
import json
import signal
import time

import numpy as np

from quakemesh.formats.timestamps import parse_time
from quakemesh.node.status import fetch_status
from quakemesh.protocol.frames import RelayRequest
from quakemesh.protocol.topology import REPLICA_COUNT
from quakemesh.simulation.plan import Plan, RunSettings
from quakemesh.simulation.scenario import QuakeSpec, Scenario
from support.nat.namespaces import HomeRouter, Internet, Namespace
from support.pilot.launcher import Launcher
from support.pilot.machine import format_samples
from support.waiting import poll_until, wait_until

GATEWAY_ID = "gateway"
FIRST_PORT = 20_000

_SERVER_NAME = "server.test"
_CITY_NODE_COUNT_MIN = 20
_FIRST_P_S = 8.0
_SIGNAL_S = 20.0
_BLOCK_S = 0.04
_TIMEOUT_S = 180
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


class Pilot(Launcher):
    """Node i is behind a router of `router_kinds[i]`, or, if that is an index, behind that node's router.

    With `ipv6_kinds`, as in `VirtualHomes`, the server has IPv6 too, and a name for both of its addresses.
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
        self.node_ids = [station.node_id for station in self._stations]
        self._quake_start_time = 0.0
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
        super().__init__(root)
        stack.push_async_callback(self.kill_processes)
        self._nodes = [
            self.add_machine(node_id, "node", port=FIRST_PORT + index)
            for index, node_id in enumerate(self.node_ids)
        ]
        for node, router in zip(self._nodes, self.routers, strict=True):
            node.namespace = router.add_host()
        self.ipv6_hosts = {}
        if ipv6_kinds:
            self._add_ipv6(ipv6_kinds)

    @property
    def alerts(self):
        """For each event ID since the last `play_quake` began, when each node first logged it."""
        alerts = {}
        for node in self._nodes:
            for entry in node.read_log_entries("status=active"):
                if (log_time := parse_time(entry["time"])) >= self._quake_start_time:
                    alerts.setdefault(entry["event_id"].encode(), {}).setdefault(node.name, log_time)
        return alerts

    @property
    def _processes(self):
        return {node.name: node.process for node in self._nodes}

    def add_machine(self, name, *arguments, **options):
        machine = super().add_machine(name, *arguments, **options)
        machine.namespace = self.server
        return machine

    async def enroll_members(self):
        """Leave the registrar and the catalog running, with a roster that has every member."""
        await self.create_network(_SERVER_NAME if self.ipv6_hosts else self._server_host)
        self.registrar.update_config(registrar={"publication_interval_s": 1})
        if self.ipv6_hosts:
            self.registrar.update_config(registrar={"host": "::"})
            self.catalog.update_config(host="::")
        await self.import_stations(self._stations)
        gateway = await self.add_gateway(GATEWAY_ID, self._server_host)
        await self.start_machine(self.registrar)
        await self.enroll_machines([*self._nodes, gateway])
        await poll_until(
            lambda: (
                (self.registrar.directory / "roster.bin").exists()
                and len(self.read_roster()) > len(self._nodes)
            ),
            "a roster with every member",
        )
        await self.start_machine(self.catalog)

    async def start_members(self, member_ids):
        await self.start_machines(map(self.get_machine, member_ids))

    async def stop_members(self, member_ids):
        """Nodes are killed, as by a power cut. The gateway is terminated, so that it stops its workers."""
        for machine in map(self.get_machine, member_ids):
            await machine.stop_process(signal.SIGTERM if machine.kind == "gateway" else signal.SIGKILL)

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
        self._quake_start_time = time.time()
        streams = [
            self._world.generate_blocks(index, 0.0, _BLOCK_S, lambda: ([], []))
            for index in self._station_indexes
        ]
        steps = list(itertools.islice(zip(*streams, strict=True), round(_SIGNAL_S / _BLOCK_S)))
        start_time = time.time()
        for blocks in steps:
            await asyncio.sleep(start_time + blocks[0].start_time + _BLOCK_S - time.time())
            for process, block in zip(self._processes.values(), blocks, strict=True):
                process.stdin.write(_format_block(block, start_time))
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

    def _add_ipv6(self, ipv6_kinds):
        self.ipv6_hosts[GATEWAY_ID], _ = self.internet.add_ipv6(self.server, self._server_host)
        hosts_file, hosts = self.directory / "hosts", (self._server_host, self.ipv6_hosts[GATEWAY_ID])
        hosts_file.write_text("".join(f"{host} {_SERVER_NAME}\n" for host in hosts))
        for machine in self.machines:
            machine.namespace.hosts_file = hosts_file
        for index, kind in ipv6_kinds.items():
            node = self._nodes[index]
            self.ipv6_hosts[node.name] = self.routers[index].add_ipv6(node.namespace, kind)

    async def _wait_for_nodes(self, predicate):
        def check_nodes():
            return all(
                (health := fetch_status(node.directory / "data").health) and predicate(node.name, health)
                for node in self._nodes
            )

        await poll_until(check_nodes, "the health of every node", _TIMEOUT_S)


def _format_block(block, start_time):
    times = itertools.count(start_time + block.start_time, 1 / block.sample_rate_hz)
    return format_samples(times, block.east, block.north, block.vertical)
