"""Runs the command line as an outside script would, and reads its run files."""

import contextlib
import csv
import json
import subprocess
import sys

from quakemesh.simulation.checker.check import LOAD_DEPENDENT_KINDS

TIMEOUT_S = 400


@contextlib.contextmanager
def start_command(*arguments, **options):
    command = [sys.executable, "-m", "quakemesh", *map(str, arguments)]
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, **options
    ) as process:
        try:
            yield process
        finally:
            process.kill()


def run_command(*arguments, **options):
    """Return the exit code and the output."""
    with start_command(*arguments, **options) as process:
        output = process.communicate(timeout=TIMEOUT_S)[0]
    return process.returncode, output


def read_rows(path):
    return list(csv.DictReader(path.read_text().splitlines()))


def read_checked_report(directory):
    """Assert every verdict except the limits of 1 to 3 s, which depend on the load of the machine."""
    report = json.loads((directory / "report.json").read_text())
    violations = [item for verdict in report["verdicts"].values() for item in verdict["violations"]]
    assert [item for item in violations if item["kind"] not in LOAD_DEPENDENT_KINDS] == []
    assert report["errors"] == []
    return report
