"""The node as the upgrade agent sees it from outside: a restart command, and `quakemesh node status`."""

import re
import subprocess
import time
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

_COMMAND_TIMEOUT_S = 120.0
_STABLE_CHECK_COUNT = 4


@dataclass(frozen=True)
class NodeService:
    program: Path
    config_file: Path
    restart_command: Sequence[str]
    check_interval_s: float
    trial_timeout_s: float

    def restart_node(self) -> None:
        subprocess.run(self.restart_command, check=True, timeout=_COMMAND_TIMEOUT_S)

    def run_checks(self) -> dict[str, bool]:
        """Return whether each check passes, by name. The release's code runs as the node's user."""
        owner = self.config_file.parent.stat()
        try:
            result = subprocess.run(
                [self.program, "node", "status", "--config", self.config_file],
                capture_output=True,
                timeout=_COMMAND_TIMEOUT_S,
                user=owner.st_uid,
                group=owner.st_gid,
            )
        except subprocess.TimeoutExpired:
            return {}  # A release that hangs must not prevent its own rollback.
        rows = re.findall(rb"^(\w+) +(ok|PROBLEM) ", result.stdout, re.MULTILINE)
        return {name.decode(): verdict == b"ok" for name, verdict in rows}

    def wait_until_stable(self, required_checks: set[str]) -> None:
        """Raise TimeoutError unless the node runs, and `required_checks` pass, several times in a row."""
        deadline, pass_count = time.monotonic() + self.trial_timeout_s, 0
        while pass_count < _STABLE_CHECK_COUNT:
            time.sleep(self.check_interval_s)
            passed_checks = {name for name, has_passed in self.run_checks().items() if has_passed}
            pass_count = pass_count + 1 if passed_checks and passed_checks >= required_checks else 0
            if not pass_count and time.monotonic() > deadline:
                failed_names = ", ".join(sorted(required_checks - passed_checks))
                raise TimeoutError(
                    f"these checks fail: {failed_names}" if passed_checks else "the node does not run"
                )
