"""One short trial of the operations campaign."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from quakemesh.simulation.checker.check import LOAD_DEPENDENT_KINDS
from support.nat.namespaces import find_missing_requirement


@pytest.mark.skipif(bool(find_missing_requirement()), reason=str(find_missing_requirement()))
def test_enrollment_and_crashes_during_quakes_keep_every_promise(tmp_path):
    command = [
        sys.executable,
        "-m",
        "benchmarks.operations",
        "--only=smoke",
        "--output",
        tmp_path,
    ]
    subprocess.run(command, cwd=Path(__file__).parents[2], check=False)
    verdicts = json.loads((tmp_path / "smoke-1/report.json").read_text())["verdicts"]
    violations = [item for verdict in verdicts.values() for item in verdict["violations"]]
    # The limits of 1 to 3 s depend on the load of the machine.
    assert [item for item in violations if item["kind"] not in LOAD_DEPENDENT_KINDS] == []
    assert all(
        verdicts[name]["checked_count"] for name in ("durable", "quorum", "no_missed_quake", "one_siren")
    )
