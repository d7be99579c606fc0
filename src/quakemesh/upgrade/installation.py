"""The releases installed on a machine.

`directory` is the environment that `install.sh` made. The agent always runs from it, so a bad release cannot
break the rollback. Each later release has an environment in `releases`, and the node runs the one to which
the link `current` points. `previous` is the release before that, and `fallback` the one that ran when the
latest lease began.
"""

import shutil
import subprocess
import sys
import tempfile
import venv
from pathlib import Path

from quakemesh import __version__
from quakemesh.protocol.release_files import ROOT_FILE_NAME
from quakemesh.upgrade.repository import download_release

INSTALL_TIMEOUT_S = 1800.0

_FREE_MIB_MIN = 16


class Installation:
    def __init__(self, directory: Path) -> None:
        self.directory = directory.resolve()
        self._releases = self.directory / "releases"
        self._current, self._previous = self.directory / "current", self.directory / "previous"
        self._fallback = self.directory / "fallback"
        self.program = self._current / "bin" / "quakemesh"

    def has_consent(self) -> bool:
        return (self.directory / ROOT_FILE_NAME).exists()

    def get_release(self) -> str:
        environment = self._current.resolve()
        return environment.name if environment.parent == self._releases else __version__

    def install_release(self, repository_url: str, release: str) -> None:
        """Install `release` beside the current and the previous one. Delete all others."""
        if self._previous.resolve() == self._releases / release:  # After an installation by hand.
            self._replace_link(self._previous, self._current.resolve())
        self.remove_unused_releases()
        with tempfile.TemporaryDirectory() as download_directory:
            wheel_file, requirements_file = download_release(
                repository_url, self.directory / ROOT_FILE_NAME, release, Path(download_directory)
            )
            venv.create(environment := self._releases / release, symlinks=True)
            # The hashes extend the signature to every dependency.
            _install_packages(environment, "--require-hashes", "--requirement", requirements_file)
            _install_packages(environment, wheel_file)
        if shutil.disk_usage(environment).free < _FREE_MIB_MIN * 2**20:
            raise OSError(f"the release would leave under {_FREE_MIB_MIN} MiB of disk space for the node")

    def remove_unused_releases(self) -> None:
        for environment in set(self._releases.glob("*")) - {
            self._current.resolve(),
            self._previous.resolve(),
        }:
            shutil.rmtree(environment)

    def select_release(self, release: str) -> None:
        self._replace_link(self._current, self._releases / release)

    def select_previous_release(self) -> None:
        self._replace_link(self._current, self._previous.resolve(strict=True))

    def mark_fallback(self) -> None:
        self._replace_link(self._fallback, self._current.resolve())

    def select_fallback(self) -> None:
        self._replace_link(self._current, self._fallback.resolve(strict=True))

    def confirm_upgrade(self) -> None:
        self._replace_link(self._previous, self._fallback.resolve(strict=True))

    def _replace_link(self, link: Path, target: Path) -> None:
        temporary_link = link.with_suffix(".new")
        temporary_link.unlink(missing_ok=True)
        temporary_link.symlink_to(target)
        # After a power cut, the link must not point to files that were never written.
        subprocess.run(["sync", "--file-system", target], check=True)
        temporary_link.replace(link)


def _install_packages(environment: Path, *arguments: str | Path) -> None:
    command = [sys.executable, "-m", "pip", "--python", str(environment), "install", "--no-cache-dir"]
    result = subprocess.run(
        [*command, "--no-deps", *arguments], capture_output=True, text=True, timeout=INSTALL_TIMEOUT_S
    )
    if result.returncode:
        errors = [line for line in result.stderr.splitlines() if line.startswith("ERROR")]
        raise subprocess.SubprocessError(f"pip: {errors[-1] if errors else result.stderr}")
