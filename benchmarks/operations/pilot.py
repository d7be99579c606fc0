"""A pilot network, set up as docs/deploy.md describes, with a quake every few seconds."""

import asyncio
import contextlib
import logging
import math
import random
import signal
import time
from functools import partial

from msgspec.structs import replace

from benchmarks.operations.firewall import BASE_PORT, Firewall
from benchmarks.operations.record import ROSTER_POLL_INTERVAL_S, Command, Placement, Publication, Record
from benchmarks.operations.world import World
from quakemesh.catalog.client import fetch_events
from quakemesh.simulation.checker.history import Outage
from support.pilot.launcher import Launcher
from support.pilot.machine import PilotError
from support.waiting import poll_until

_GATEWAY_COUNT = 2
_WARM_UP_S = 15.0
_ALERT_DELAY_S = 4.0
_EVENT_POLL_INTERVAL_S = 2.0
_SIREN_TABLE = {
    "command": ["sh", "-c", 'exec date "+%s.%N $QUAKEMESH_EVENT_ID $QUAKEMESH_DRILL"'],
    "alarm_intensity": 1,
}

_logger = logging.getLogger(__name__)


class Pilot(Launcher):
    def __init__(self, directory, executable, seed, tasks):
        self.random, self.world = random.Random(seed), World(seed)
        self.record, self.firewall = Record(), Firewall()
        super().__init__(directory, (executable,))
        self.roster_poll_interval_s = ROSTER_POLL_INTERVAL_S
        self.removed_machines, self.subscribers = set(), {}
        self.operator_token = None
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
            raise PilotError("no regular committee has issued an alert")
        latest = max(certificates, key=lambda item: item.alert.issued_time)
        indexes = sorted(latest.epoch.members, key=lambda index: index != latest.ballot.leader)
        return list(map(self.get_machine, map(self.read_roster().get_node_id, indexes)))

    async def run_command(self, *arguments, machine=None, is_required=True, **options):
        """Also record the command. Unless it `is_required`, its failure does not end the trial."""
        machine, arguments, start_time = machine or self.registrar, tuple(map(str, arguments)), time.time()
        _logger.info("%s: quakemesh %s", machine.directory.name, " ".join(arguments))
        exit_code, output, errors = await machine.run_command(*arguments, **options)
        self.record.commands.append(Command(arguments, start_time, time.time(), exit_code, output + errors))
        if exit_code and is_required:
            raise PilotError(f"`quakemesh {' '.join(arguments)}` failed: {errors}")
        if arguments[:2] == ("network", "publish"):
            member_ids = [member.name for member in self.list_machines("node", "gateway")]
            self.record.publications.append(Publication(time.time(), self.read_roster().version, member_ids))
        return output

    async def deploy_network(self, node_count):
        await self.create_network()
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
            await poll_until(partial(gateway.fetch_text, "/health"), f"the health of {gateway.name}")
        await asyncio.sleep(_WARM_UP_S)

    def add_node(self, position):
        node = self.add_machine(f"node-{len(self.machines)}", "node")
        self.record.placements[node.name].append(Placement(node.name, position, -math.inf))
        return node

    async def import_nodes(self, node_count):
        nodes = [self.add_node(self.world.free_positions.pop()) for _ in range(node_count)]
        await self.import_stations(list(map(self.get_station, nodes)))
        return nodes

    def add_machine(self, name, *arguments, **options):
        machine = super().add_machine(name, *arguments, port=BASE_PORT + len(self.machines), **options)
        machine.group_id = machine.port
        self.record.outages.append(Outage(name, "kill", -math.inf, math.inf))
        return machine

    def configure_member(self, machine):
        super().configure_member(machine)
        machine.update_config(mesh={"port": machine.port})
        if machine.kind == "node":
            machine.update_config(siren=_SIREN_TABLE)

    async def start_machine(self, machine):
        await super().start_machine(machine)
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

    async def stop_machines(self, machines, signal_number=signal.SIGTERM):
        for machine in machines:
            if machine.kind == "node":
                await asyncio.to_thread(self.record.read_pick_log, machine)
        _logger.info("%s: %s", signal_number.name, [machine.name for machine in machines])
        self.record.add_kills(machines)
        await super().stop_machines(machines, signal_number)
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
        await poll_until(lambda: len(self.world.true_quakes) >= total_count, "quakes", timeout_s=None)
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

    async def _enroll_gateway(self, number):
        gateway = await self.add_gateway(f"gateway-{number}")
        await self.enroll_machines([gateway])
        self.subscribers[gateway] = self.add_subscriber(f"subscriber-{number}", gateway)
        return gateway
