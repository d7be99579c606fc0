"""The checker catches a node that acknowledges picks before they are on its disk."""

import json
import subprocess
import sys

from tests.cluster.commands import TIMEOUT_S

BROKEN_BUILD = """
from quakemesh.cli.main import main
from quakemesh.node.recorder import Recorder

def acknowledge_early(recorder, pick, save_pick=Recorder.save_pick):
    recorder._on_pick_saved(pick)
    save_pick(recorder, pick)

Recorder.save_pick = acknowledge_early
main()
"""
# While the catalog runs, the picks could reach it from memory before the kill.
SCENARIO = """
duration_s = 12
quakes = [{first_p_s = 5, magnitude = 5.5}]
boards = [{disk = "full", at_s = 1}]
faults = [{action = "kill", at_s = 11}, {action = "kill", role = "catalog", at_s = 1, duration_s = 11}]
"""


def test_build_that_acknowledges_before_writing_is_caught(tmp_path):
    scenario_file = tmp_path / "scenario.toml"
    scenario_file.write_text(SCENARIO)
    options = ["--nodes=8", "--seed=1", "--block-ms=100", "--settle=8", "--output", tmp_path]
    command = [sys.executable, "-c", BROKEN_BUILD, "simulate", scenario_file, *options]
    assert subprocess.run(command, timeout=TIMEOUT_S, check=False).returncode == 1
    verdict = json.loads((tmp_path / "report.json").read_text())["verdicts"]["durable"]
    assert "missing_pick" in verdict["violation_counts"]
