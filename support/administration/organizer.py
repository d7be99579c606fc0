"""Runs the organizer's and the hosts' commands in this process."""

import asyncio
import contextlib

from quakemesh.administration.network import Network
from quakemesh.http.client import send_request
from quakemesh.protocol.roster import read_roster
from support.commands import run_command
from support.ports import find_free_port
from support.waiting import wait_until

PASSPHRASE_INPUT = "a long test passphrase\n" * 2
NODE_IDS = [f"home-{index}" for index in range(8)]
MEMBERS_CSV = "Our members;;;;\n\nNode ID;Site ID;Latitude;Longitude;Elevation (m)\n" + "".join(
    f"{node_id};site-{index};37,{80 + index // 3 * 2};-122,{20 + index % 3 * 2};{10 * index}\n"
    for index, node_id in enumerate(NODE_IDS)
)


async def is_healthy(url):
    with contextlib.suppress(OSError):
        return await asyncio.to_thread(send_request, f"{url}/health")


@contextlib.asynccontextmanager
async def run_server(coroutine, url):
    async with asyncio.TaskGroup() as tasks:
        task = tasks.create_task(coroutine)
        await wait_until(lambda: is_healthy(url))
        yield
        task.cancel()


class Organizer:
    def __init__(self, root):
        self.root = root
        self.directory = root / "network"
        ports = ("--catalog-port", find_free_port(), "--registrar-port", find_free_port())
        self.run_command("create", "--server", "127.0.0.1", *ports)
        settings_file = self.directory / "network.toml"
        settings_file.write_text(settings_file.read_text().replace("interval_s = 600", "interval_s = 0.05"))
        self.network = Network(self.directory)
        self.import_members(MEMBERS_CSV)

    def run_command(self, *arguments, standard_input=None):
        return run_command(
            "network", *arguments, "--directory", self.directory, standard_input=standard_input
        )

    def import_members(self, text):
        path = self.root / "members.csv"
        path.write_text(text, "utf-8-sig")
        return self.run_command("import", path)

    def register_members(self, *node_ids):
        for node_id in node_ids:
            public_key = run_command("keygen", "--directory", self.root / node_id).strip()
            self.run_command("register", node_id, public_key, "--output", self.root / node_id)

    def invite_member(self, node_id):
        """Return the member's code."""
        return self.run_command("invite", node_id).split()[-1]

    async def enroll_machine(self, directory_name, code, *options):
        arguments = (self.network.settings.registrar.url, code, "--directory", self.root / directory_name)
        return await asyncio.to_thread(run_command, "enroll", *arguments, *options)

    def publish_roster(self, *options):
        self.run_command("publish", *options)
        return self.read_roster()

    def rotate_key(self, backup_name, *options):
        return self.run_command(
            "rotate-key", self.root / backup_name, *options, standard_input=PASSPHRASE_INPUT
        )

    def restore_backup(self, backup_file, roster_file):
        self.run_command("restore", backup_file, "--roster", roster_file, standard_input=PASSPHRASE_INPUT)

    def read_roster(self):
        return read_roster(self.directory / "roster.bin", self.network.settings.network_key)
