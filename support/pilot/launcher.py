"""Sets up and runs a network of real processes, with only the documented commands and generated files.

The pilots of the tests and benchmarks extend it with their own addresses, sensors and faults.
"""

import asyncio
import signal
import tomllib

from quakemesh.formats.stations_csv import write_stations
from quakemesh.protocol.roster import read_roster
from quakemesh.simulation.checker.history import CATALOG_ID
from quakemesh.simulation.waveforms import SAMPLE_RATE_HZ
from support.pilot.machine import Machine, PilotError
from support.ports import find_free_port
from support.processes import COMMAND

_SENSOR_TABLE = {"kind": "stdin", "sample_rate_hz": SAMPLE_RATE_HZ, "counts_per_m_s2": 1}


class Launcher:
    """Each machine has a subdirectory of `directory`. The registrar and the catalog share `network`."""

    def __init__(self, directory, command=COMMAND):
        self.directory, self.command = directory, command
        self.machines = []
        self.roster_poll_interval_s = None
        self.registrar = self.add_machine("registrar", "network", "serve", directory_name="network")
        self.catalog = self.add_machine(CATALOG_ID, "catalog", directory_name="network")

    def add_machine(self, name, *arguments, port=None, directory_name=None):
        directory = self.directory / (directory_name or name)
        directory.mkdir(exist_ok=True)
        self.machines.append(Machine(name, directory, arguments, port or find_free_port(), self.command))
        return self.machines[-1]

    def get_machine(self, name):
        return {machine.name: machine for machine in self.machines}[name]

    def read_network_key(self):
        return tomllib.loads(self.registrar.config_file.read_text())["network_key"]

    def read_roster(self):
        return read_roster(self.registrar.directory / "roster.bin", self.read_network_key())

    async def run_command(self, *arguments, machine=None, **options):
        """Run `quakemesh` on `machine`, by default the server, and return its standard output."""
        exit_code, output, errors = await (machine or self.registrar).run_command(*arguments, **options)
        if exit_code:
            raise PilotError(f"`quakemesh {' '.join(map(str, arguments))}` failed: {errors}")
        return output

    async def create_network(self, server_host="127.0.0.1"):
        ports = ("--catalog-port", self.catalog.port, "--registrar-port", self.registrar.port)
        await self.run_command("network", "create", "--server", server_host, *ports)

    async def import_stations(self, stations):
        write_stations(members_file := self.directory / "members.csv", stations)
        await self.run_command("network", "import", members_file)

    async def add_gateway(self, name, host="127.0.0.1"):
        gateway = self.add_machine(name, "gateway")
        await self.run_command("network", "add-gateway", name, f"{host}:{gateway.port}")
        return gateway

    def add_subscriber(self, name, gateway):
        return self.add_machine(name, "subscribe", gateway.url, "--network-key", self.read_network_key())

    async def enroll_machines(self, machines):
        """The registrar must be running."""
        invitations = await self.run_command("network", "invite", *(machine.name for machine in machines))
        # Each line is "NODE_ID: quakemesh enroll URL CODE".
        commands = dict(line.split(": quakemesh ") for line in invitations.splitlines())

        async def enroll_machine(machine):
            await self.run_command(*commands[machine.name].split(), "--port", machine.port, machine=machine)
            self.configure_member(machine)

        await asyncio.gather(*map(enroll_machine, machines))

    def configure_member(self, machine):
        """Edit the generated TOML file, as the member's host does."""
        if machine.kind == "node":
            machine.update_config(sensor=_SENSOR_TABLE, monitoring={"port": machine.port})
        else:
            machine.update_config(port=machine.port, worker_count=1)
        if self.roster_poll_interval_s is not None:
            machine.update_config(mesh={"roster_poll_interval_s": self.roster_poll_interval_s})

    async def start_machine(self, machine):
        await machine.start_process()

    async def start_machines(self, machines):
        await asyncio.gather(*map(self.start_machine, machines))

    async def stop_machines(self, machines, signal_number=signal.SIGTERM):
        await asyncio.gather(*(machine.stop_process(signal_number) for machine in machines))

    async def kill_processes(self):
        await asyncio.gather(*(machine.kill_processes() for machine in self.machines))

    def print_logs(self):
        for machine in self.machines:
            if machine.log_file.exists():
                print(f"==> {machine.name} <==", machine.log_file.read_text(), sep="\n")
