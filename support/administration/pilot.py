"""A pilot on the loopback interface, whose organizer's commands run in this process."""

import asyncio
import itertools
import json
import math
import subprocess
import time
import tomllib
from urllib.parse import urlsplit

import numpy as np
from prometheus_client.utils import floatToGoString

from quakemesh.seismology.geometry import compute_distance_km
from quakemesh.simulation.waveforms import SAMPLE_RATE_HZ
from support.commands import run_command
from support.pilot.launcher import Launcher
from support.pilot.machine import format_samples, read_lines
from support.processes import COMMAND
from support.seismology.signals import Signal
from support.waiting import wait_until

_BLOCK_S = 0.25
_WARM_UP_S = 5.0


class Pilot(Launcher):
    def __init__(self, organizer):
        super().__init__(organizer.root)
        self.roster_poll_interval_s = 1
        self.organizer, settings = organizer, organizer.network.settings
        self.registrar.port = urlsplit(settings.registrar.url).port
        self.catalog.port = urlsplit(settings.catalog_url).port
        self.origin_time = math.inf
        self._sensors = {}

    @property
    def gateway_url(self):
        return self.get_machine("gateway").url

    async def run_command(self, *arguments, machine=None):
        directory = (machine or self.registrar).directory
        return await asyncio.to_thread(run_command, *arguments, "--directory", directory)

    async def start(self, node_ids):
        """Return once every node has a sensor and peers."""
        await self.start_machine(self.registrar)
        await self.enroll_machines([gateway := await self.add_gateway("gateway")])
        await self.enroll_nodes(node_ids)
        await self.start_machine(self.catalog)
        await self.catalog.wait_until(lambda: self.catalog.fetch_text("/health"), "health")
        await asyncio.gather(self.start_machine(gateway), self.start_nodes(node_ids))
        await gateway.wait_until(lambda: gateway.fetch_text("/health"), "health")

    async def enroll_nodes(self, node_ids):
        # One at a time, because commands in this process share its standard output.
        for node_id in node_ids:
            await self.enroll_machines([self.add_machine(node_id, "node")])
        await wait_until(lambda: "to publish" not in self.organizer.run_command("list"))

    def configure_node(self, node_id):
        """Add a node that has enrolled by itself."""
        config = tomllib.loads((self.directory / node_id / "node.toml").read_text())
        self.configure_member(self.add_machine(node_id, "node", port=config["mesh"]["port"]))

    async def stop(self):
        try:
            await self.stop_processes([machine.name for machine in self.machines if machine.process])
        finally:
            await self.kill_processes()
            self.print_logs()

    async def start_subscriber(self):
        await self.start_machine(self.add_subscriber("subscriber", self.get_machine("gateway")))

    async def start_nodes(self, node_ids, command=COMMAND):
        nodes = list(map(self.get_machine, node_ids))
        for node in nodes:
            node.command = command
        await self.start_machines(nodes)
        for node_id in node_ids:
            await self.wait_for_metric(node_id, 'problem{check="sensor"} 0.0')
            await self.wait_for_metric(node_id, 'problem{check="peers"} 0.0')

    async def start_machine(self, machine):
        await super().start_machine(machine)
        if machine.kind == "node":
            self._sensors[machine.name] = asyncio.create_task(self._write_samples(machine))

    async def stop_processes(self, names):
        for name in self._sensors.keys() & names:
            self._sensors.pop(name).cancel()
        await self.stop_machines(map(self.get_machine, names))

    async def wait_for_metric(self, member_id, expected_text):
        machine = self.get_machine(member_id)
        await machine.wait_until(
            lambda: f"{expected_text}\n" in machine.fetch_text("/metrics"), expected_text
        )

    async def wait_for_roster(self, member_ids):
        version = floatToGoString(self.read_roster().version)
        for member_id in member_ids:
            await self.wait_for_metric(member_id, f"_roster_version {version}")

    async def send_order(self, *arguments, timeout_s=60, directory=None):
        options = ("--yes", "--gateway", self.gateway_url, f"--timeout={timeout_s}")
        return await asyncio.to_thread(
            subprocess.run,
            [*COMMAND, "network", *arguments, *options],
            cwd=directory or self.registrar.directory,
            capture_output=True,
            text=True,
        )

    async def send_drill(self, **options):
        return await self.send_order("drill", "--latitude", "37.8", "--longitude", "-122.2", **options)

    async def play_quake(self):
        """Return the subscriber's first alert."""
        known_ids = {alert["event_id"] for alert in self.list_quake_alerts()}
        self.origin_time = time.time()
        alerts = await wait_until(
            lambda: [alert for alert in self.list_quake_alerts() if alert["event_id"] not in known_ids]
        )
        return alerts[0]

    def list_quake_alerts(self):
        lines = read_lines(self.get_machine("subscriber").output_file)
        return [alert for alert in map(json.loads, lines) if not alert["drill"]]

    async def _write_samples(self, node):
        roster, stream = self.read_roster(), node.process.stdin
        node_index = roster.find_index_by_id(node.name)
        station, rng = roster.get_member(node_index).station, np.random.default_rng(node_index)
        travel_time_s = (
            math.hypot(compute_distance_km(station.latitude, station.longitude, 37.81, -122.18), 6) / 6
        )
        for start_time in itertools.count(time.time() - _WARM_UP_S, _BLOCK_S):
            await asyncio.sleep(start_time + _BLOCK_S - time.time())
            signal = Signal(_BLOCK_S, SAMPLE_RATE_HZ, rng).add_wave(
                self.origin_time + travel_time_s - start_time, 1.0
            )
            stream.write(format_samples(start_time + signal.times, *signal.samples))
