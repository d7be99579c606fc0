"""One short trial of the operations campaign."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from support.nat.namespaces import find_missing_requirement
from support.real_time import assert_promises

_IDLE_CPU_WAIT_S_MAX = 0.05


@pytest.mark.skipif(bool(find_missing_requirement()), reason=str(find_missing_requirement()))
def test_enrollment_and_crashes_during_quakes_keep_every_promise(tmp_path):
    command = [
        sys.executable,
        "-m",
        "benchmarks",
        "operations",
        "--only=smoke",
        "--output",
        tmp_path,
    ]
    subprocess.run(command, cwd=Path(__file__).parents[2], check=False)
    report = json.loads((tmp_path / "smoke-1/report.json").read_text())
    assert_promises(report, has_shared_cores=report["cpu_wait_s_max"] > _IDLE_CPU_WAIT_S_MAX)
    verdicts = report["verdicts"]
    assert all(
        verdicts[name]["checked_count"] for name in ("durable", "quorum", "no_missed_quake", "one_siren")
    )
