"""A pilot whose nodes run from installations that the real upgrade agent manages."""

import asyncio
import shutil
import site
import sys
import zipfile

from support.administration.pilot import Pilot
from support.catalog.commands import run_quakemesh
from support.processes import COMMAND, kill_process, start_process

WORKING_MAIN = "from quakemesh.cli.main import main"
BROKEN_MAIN = "def main(): raise SystemExit('this release does not start')"


def build_wheel(directory, release, source=WORKING_MAIN):
    """Return a wheel that uses the packages of this environment, and an empty requirements file."""
    files = {
        "release_main.py": source,
        "environment.pth": f"import site; site.addsitedir({site.getsitepackages()[0]!r})",
    }
    metadata = {
        "METADATA": f"Metadata-Version: 2.1\nName: quakemesh\nVersion: {release}\n",
        "WHEEL": "Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n",
        "entry_points.txt": "[console_scripts]\nquakemesh = release_main:main\n",
        "RECORD": "",
    }
    files |= {f"quakemesh-{release}.dist-info/{name}": text for name, text in metadata.items()}
    with zipfile.ZipFile(wheel_file := directory / f"quakemesh-{release}-py3-none-any.whl", "w") as wheel:
        for name, text in files.items():
            wheel.writestr(zipfile.ZipInfo(name), text)  # With a fixed date, so that a rebuild is identical.
    (requirements_file := directory / "requirements.txt").write_text("# No dependencies.\n")
    return wheel_file, requirements_file


class ManagedPilot(Pilot):
    def run_catalog_command(self, *arguments):
        return run_quakemesh("catalog", *arguments, "--config", self.organizer.directory / "catalog.toml")

    def start_rollout(self, release, source=WORKING_MAIN):
        root, key_file = self.organizer.root, self.organizer.root / "release.key"
        if not key_file.exists():
            run_quakemesh("upgrade", "keygen", key_file)
        run_quakemesh(
            "upgrade",
            "sign",
            *build_wheel(root, release, source),
            "--key",
            key_file,
            "--output",
            self._repository,
        )
        self.run_catalog_command("start-rollout", release)

    def get_environment(self, node_id):
        return (self._ensure_installation(node_id) / "current").resolve()

    async def run_agent(self, node_id, trial_timeout_s=60, while_stopped=None):
        """Run the node's agent once, as its timer would, and return the number of restarts.

        This process stands in for systemd: the restart command creates a file, and waits for its removal.
        """
        directory, restart_count = self._ensure_installation(node_id), 0
        request_file = directory / "restart"
        restart_command = f"sh -c 'touch {request_file}; while [ -e {request_file} ]; do sleep 0.1; done'"
        agent = await start_process(
            *(*COMMAND, "upgrade", "apply", "--config", self.organizer.root / node_id / "node.toml"),
            *("--directory", directory, "--restart-command", restart_command),
            *("--check-interval-s=0", f"--trial-timeout-s={trial_timeout_s}"),
        )
        try:
            while agent.returncode is None:
                await asyncio.sleep(0.05)
                if request_file.exists():
                    restart_count += 1
                    await self._restart_node(node_id, while_stopped if restart_count == 1 else None)
                    request_file.unlink()
        finally:
            request_file.unlink(missing_ok=True)
            await kill_process(agent)
        assert agent.returncode == 0
        return restart_count

    @property
    def _repository(self):
        return self.organizer.directory / "catalog" / "releases"

    def _ensure_installation(self, node_id):
        directory = self.organizer.root / f"{node_id}-installation"
        if not directory.exists():
            directory.mkdir()
            (directory / "current").symlink_to(sys.prefix)
            shutil.copy(self._repository / "root.json", directory)
        return directory

    async def _restart_node(self, node_id, while_stopped):
        node = self.get_machine(node_id)
        if node.process is not None:
            await self.stop_processes([node_id])
        if while_stopped is not None:
            await while_stopped()
        node.command = (self.get_environment(node_id) / "bin" / "quakemesh",)
        exit_code, *_ = await node.run_command("--help")
        if exit_code == 0:
            await self.start_nodes([node_id], node.command)
