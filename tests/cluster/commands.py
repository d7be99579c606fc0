"""Runs the command line as an outside script would, and reads its run files."""

import csv
import json
import subprocess

from support.processes import COMMAND, open_process
from support.real_time import assert_promises

TIMEOUT_S = 400

_IDLE_CPU_SHARE_MAX = 0.5


def start_command(*arguments, **options):
    return open_process(
        *COMMAND, *arguments, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, **options
    )


def run_command(*arguments, **options):
    """Return the exit code and the output."""
    with start_command(*arguments, **options) as process:
        output = process.communicate(timeout=TIMEOUT_S)[0]
    return process.returncode, output


def read_rows(path):
    return list(csv.DictReader(path.read_text().splitlines()))


def read_checked_report(directory):
    """Assert every verdict. The deadlines are exact unless the run measured busy cores."""
    report = json.loads((directory / "report.json").read_text())
    assert_promises(report, has_shared_cores=report["cpu_share"]["max"] > _IDLE_CPU_SHARE_MAX)
    assert report["errors"] == []
    return report
