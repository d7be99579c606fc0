"""A pilot network, set up as docs/deploy.md describes, with a quake every few seconds."""

import asyncio
import contextlib
import logging
import math
import random
import signal
import subprocess
import time
import tomllib
from functools import partial

import tomli_w
from msgspec.structs import replace

from benchmarks.operations.machines import Firewall, Machine, TrialError, wait_until
from benchmarks.operations.record import ROSTER_POLL_INTERVAL_S, Command, Placement, Publication, Record
from benchmarks.operations.world import World
from quakemesh.catalog.client import fetch_events
from quakemesh.formats.stations_csv import write_stations
from quakemesh.protocol.roster import read_roster
from quakemesh.simulation.checker.history import CATALOG_ID, Outage
from quakemesh.simulation.waveforms import SAMPLE_RATE_HZ

_GATEWAY_COUNT = 2
_WARM_UP_S = 15.0
_ALERT_DELAY_S = 4.0
_EVENT_POLL_INTERVAL_S = 2.0
_SENSOR_TABLE = {"kind": "stdin", "sample_rate_hz": SAMPLE_RATE_HZ, "counts_per_m_s2": 1}
_SIREN_TABLE = {
    "command": ["sh", "-c", 'exec date "+%s.%N $QUAKEMESH_EVENT_ID $QUAKEMESH_DRILL"'],
    "alarm_intensity": 1,
}

_logger = logging.getLogger(__name__)


class Pilot:
    def __init__(self, directory, executable, seed, tasks):
        self.directory, self.executable = directory, executable
        self.random, self.world = random.Random(seed), World(seed)
        self.record, self.firewall = Record(), Firewall()
        self.machines, self.removed_machines, self.subscribers = [], set(), {}
        self.registrar = self._add_machine("registrar", "network", "serve", directory_name="server")
        self.catalog = self._add_machine(CATALOG_ID, "catalog", directory_name="server")
        self.network_key = self.operator_token = None
        self.upgrade_time = -math.inf
        self.merge_times = {}
        self.cpu_wait_s_max = 0.0
        self.quiet_period = asyncio.Lock()
        """No quake starts while this is held."""
        self._tasks = tasks

    def list_machines(self, *kinds, include_removed=False):
        return [
            machine
            for machine in self.machines
            if machine.kind in kinds and (include_removed or machine not in self.removed_machines)
        ]

    def read_roster(self):
        return read_roster(self.catalog.directory / "roster.bin", self.network_key)

    def get_station(self, node):
        return self.world.get_station(self.record.placements[node.name][-1].position, node.name)

    async def read_pick_logs(self):
        for node in self.list_machines("node", include_removed=True):
            if node.process is not None:
                await asyncio.to_thread(self.record.fetch_pick_count, node)
                await asyncio.to_thread(self.record.read_pick_log, node)

    async def find_committee(self):
        """Return the nodes of the regular epoch that issued the latest alert, the leader first."""
        await self.read_pick_logs()
        certificates = [item for item in self.record.certificates if item.epoch.is_regular]
        if not certificates:
            raise TrialError("no regular committee has issued an alert")
        latest = max(certificates, key=lambda item: item.alert.issued_time)
        indexes = sorted(latest.epoch.members, key=lambda index: index != latest.ballot.leader)
        machines = {machine.name: machine for machine in self.machines}
        return [machines[node_id] for node_id in map(self.read_roster().get_node_id, indexes)]

    async def run_command(self, *arguments, machine=None, standard_input="", prefix=(), is_required=True):
        """Run `quakemesh` on `machine`, by default the server, and return its standard output."""
        machine, arguments, start_time = machine or self.registrar, tuple(map(str, arguments)), time.time()
        _logger.info("%s: quakemesh %s", machine.directory.name, " ".join(arguments))
        pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
        # In a new session, a passphrase prompt has no terminal and reads the pipe.
        process = await asyncio.create_subprocess_exec(
            *prefix, machine.executable, *arguments, cwd=machine.directory, start_new_session=True, **pipes
        )
        output, errors = map(bytes.decode, await process.communicate(standard_input.encode()))
        self.record.commands.append(
            Command(arguments, start_time, time.time(), process.returncode, output + errors)
        )
        if process.returncode and is_required:
            raise TrialError(f"`quakemesh {' '.join(arguments)}` failed: {errors}")
        if arguments[:2] == ("network", "publish"):
            member_ids = [member.name for member in self.list_machines("node", "gateway")]
            self.record.publications.append(Publication(time.time(), self.read_roster().version, member_ids))
        return output

    async def deploy_network(self, node_count):
        ports = ("--catalog-port", self.catalog.port, "--registrar-port", self.registrar.port)
        await self.run_command("network", "create", "--server", "127.0.0.1", *ports)
        self.network_key = tomllib.loads((self.registrar.directory / "network.toml").read_text())[
            "network_key"
        ]
        await self.start_machines([self.registrar])
        gateways = [await self._enroll_gateway(number) for number in range(1, _GATEWAY_COUNT + 1)]
        nodes = await self.import_nodes(node_count)
        await self.enroll_machines(nodes)
        await self.run_command("network", "publish")
        await self.start_machines([self.catalog])
        self.operator_token = (await self.run_command("catalog", "add-operator", "campaign")).strip()
        await self.start_machines(gateways + nodes)
        await self.start_machines(self.subscribers.values())
        for gateway in gateways:
            await wait_until(partial(gateway.fetch_text, "/health"), f"the health of {gateway.name}")
        await asyncio.sleep(_WARM_UP_S)

    def add_node(self, position):
        node = self._add_machine(f"node-{len(self.machines)}", "node")
        self.record.placements[node.name].append(Placement(node.name, position, -math.inf))
        return node

    async def import_nodes(self, node_count):
        nodes = [self.add_node(self.world.free_positions.pop()) for _ in range(node_count)]
        members_file = self.directory / "members.csv"
        write_stations(members_file, list(map(self.get_station, nodes)))
        await self.run_command("network", "import", members_file)
        return nodes

    async def enroll_machines(self, machines):
        invitations = await self.run_command("network", "invite", *(machine.name for machine in machines))
        # Each line is "NODE_ID: quakemesh enroll URL CODE".
        commands = dict(line.split(": quakemesh ") for line in invitations.splitlines())

        async def enroll_machine(machine):
            await self.run_command(*commands[machine.name].split(), "--port", machine.port, machine=machine)
            configure_member(machine)

        await asyncio.gather(*map(enroll_machine, machines))

    async def start_machines(self, machines):
        await asyncio.gather(*map(self._start_machine, machines))

    async def stop_machines(self, machines, signal_number=signal.SIGTERM):
        for machine in machines:
            if machine.kind == "node":
                await asyncio.to_thread(self.record.read_pick_log, machine)
        _logger.info("%s: %s", signal_number.name, [machine.name for machine in machines])
        self.record.add_kills(machines)
        await asyncio.gather(*(machine.stop_process(signal_number) for machine in machines))
        # A process can still receive an alert after the signal, and forgets it at its exit.
        self.record.add_kills(machines)

    async def play_quakes(self, interval_s):
        while True:
            async with self.quiet_period:
                self.world.start_quake()
            _logger.info("quake %d", len(self.world.true_quakes))
            self._tasks.create_task(self._log_cpu_wait(len(self.world.true_quakes)))
            await asyncio.sleep(interval_s)

    async def wait_for_quakes(self, quake_count):
        """Return when `quake_count` further quakes have had the time to alert."""
        total_count = len(self.world.true_quakes) + quake_count
        await wait_until(lambda: len(self.world.true_quakes) >= total_count, "quakes", timeout_s=None)
        await asyncio.sleep(_ALERT_DELAY_S)

    async def record_merges(self):
        while True:
            await asyncio.sleep(_EVENT_POLL_INTERVAL_S)
            with contextlib.suppress(OSError):
                for event in await asyncio.to_thread(fetch_events, self.catalog.url):
                    if event["status"] != "active":
                        self.merge_times.setdefault(event["event_id"], time.time())

    async def _log_cpu_wait(self, quake_number):
        """It excuses nothing, but shows whether a late alert's processes had to wait for a core."""
        waits_s = {machine: machine.read_cpu_wait_s() for machine in self.list_machines("node", "gateway")}
        await asyncio.sleep(_ALERT_DELAY_S)
        wait_s = max(machine.read_cpu_wait_s() - previous_s for machine, previous_s in waits_s.items())
        self.cpu_wait_s_max = max(self.cpu_wait_s_max, wait_s)
        _logger.info("during quake %d, a member waited up to %.2f s for a core", quake_number, wait_s)

    def _add_machine(self, name, *arguments, directory_name=None):
        directory = self.directory / (directory_name or name)
        directory.mkdir(exist_ok=True)
        self.machines.append(Machine(name, len(self.machines), directory, self.executable, arguments))
        self.record.outages.append(Outage(name, "kill", -math.inf, math.inf))
        return self.machines[-1]

    async def _enroll_gateway(self, number):
        gateway = self._add_machine(f"gateway-{number}", "gateway")
        await self.run_command("network", "add-gateway", gateway.name, f"127.0.0.1:{gateway.port}")
        await self.enroll_machines([gateway])
        self.subscribers[gateway] = self._add_machine(
            f"subscriber-{number}", "subscribe", gateway.url, "--network-key", self.network_key
        )
        return gateway

    async def _start_machine(self, machine):
        await machine.start_process()
        if machine.kind != "subscribe":
            await machine.wait_for_socket()
        if machine.kind == "node":
            position = self.record.placements[machine.name][-1].position
            self._tasks.create_task(self.world.write_samples(position, machine.process.stdin))
        _logger.info("started %s", machine.name)
        self.record.outages = [
            replace(outage, end_time=min(outage.end_time, time.time()))
            if (outage.member_id, outage.kind) == (machine.name, "kill")
            else outage
            for outage in self.record.outages
        ]


def configure_member(machine):
    """Edit the generated TOML file, as the member's host does."""
    path = machine.directory / f"{machine.kind}.toml"
    config = tomllib.loads(path.read_text())
    config["mesh"] |= {"port": machine.port, "roster_poll_interval_s": ROSTER_POLL_INTERVAL_S}
    if machine.kind == "node":
        config |= {"sensor": _SENSOR_TABLE, "siren": _SIREN_TABLE, "monitoring": {"port": machine.port}}
    else:
        config |= {"port": machine.port, "worker_count": 1}
    path.write_text(tomli_w.dumps(config))
