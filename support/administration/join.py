"""Applicants, and a node's machine at its first boot."""

import csv
import os
import subprocess
import sys
from pathlib import Path

import aiohttp

from quakemesh.administration.join.boot_file import BOOT_FILE_NAME, CODE_PLACEHOLDER, format_boot_file
from support.ports import find_free_port

FIRST_BOOT_SCRIPT = Path(__file__).parents[2] / "deploy/first-boot.sh"


def enable_join_page(network, settings="", url=None):
    """Append the `[join]` table, with the further lines `settings`, and return the page's URL."""
    url = url or f"{network.settings.registrar.url}/join"
    path = network.directory / "network.toml"
    (copy_directory := network.directory.with_name("application-copies")).mkdir(exist_ok=True)
    table = f'\n[join]\nurl = "{url}"\nlatitude = 37.8\nlongitude = -122.2\n'
    table += f'copy_directory = "{copy_directory}"\n{settings}\n'
    staged_path = path.with_suffix(".new")
    staged_path.write_text(path.read_text().partition("\n[join]")[0] + table)
    staged_path.replace(path)
    network.reload_settings()
    return url


def build_submission(index=0, **fields):
    position = {"latitude": 37.81 + index // 3 * 0.02, "longitude": -122.21 - index % 3 * 0.02}
    return {"name": f"Host {index}", "contact": f"host{index}@example.org", **position, **fields}


async def post_application(url, submission=None, **options):
    """Return the status, and the node ID or the error's text."""
    async with aiohttp.request("POST", f"{url}/applications", json=submission, **options) as response:
        result = (await response.json())["node_id"] if response.status == 201 else await response.text()
        return response.status, result


def read_rows(path):
    with path.open(newline="", encoding="utf-8") as file:
        return list(csv.DictReader(file))


class Machine:
    """Runs `first-boot.sh` with the real `quakemesh`. `systemctl` and `raspi-config` only log their calls."""

    def __init__(self, directory):
        self.node_directory, self.boot_directory = directory, directory / "bootfs"
        self._program_directory, self._call_file = directory / "bin", directory / "calls"
        for path in (self.boot_directory, self._program_directory):
            path.mkdir(parents=True)
        self._call_file.touch()
        self.install_program(
            "quakemesh",
            f'cd "{directory}"; [ "$1" != sensor ] || set -- "$@" --bus absent-bus\n'
            f'[ "$1" != enroll ] || set -- "$@" --port {find_free_port()}\n'
            f'exec "{sys.executable}" -m quakemesh "$@"',
        )
        for name in ("sync", "udevadm"):
            self.install_program(name, "true")
        for name in ("systemctl", "raspi-config"):
            self.install_program(name)

    def install_program(self, name, script=None):
        path = self._program_directory / name
        path.write_text("#!/bin/sh\n" + (script or f'echo {name} "$@" >>"{self._call_file}"'))
        path.chmod(0o755)

    def copy_boot_file(self, registrar_url, link):
        """Write what the page at `link` offers for download."""
        content = format_boot_file(registrar_url).replace(CODE_PLACEHOLDER, link.partition("#")[2])
        (self.boot_directory / BOOT_FILE_NAME).write_text(content)

    def run_first_boot(self):
        """Return the exit status."""
        environment = os.environ | {
            "PATH": f"{self._program_directory}:{os.environ['PATH']}",
            "RUNTIME_DIRECTORY": str(self._program_directory),
        }
        arguments = (self.node_directory, self.node_directory / "absent", self.boot_directory)
        return subprocess.run([FIRST_BOOT_SCRIPT, *arguments], env=environment).returncode

    def read_log(self):
        return (self.boot_directory / "quakemesh-join.log").read_text()

    def list_calls(self):
        return self._call_file.read_text().splitlines()
