import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest


@pytest.mark.skipif(shutil.which("systemd-analyze") is None, reason="systemd is not installed")
def test_systemd_accepts_every_directive_of_the_units(tmp_path):
    directory = shutil.copytree(Path(__file__).parents[2] / "deploy", tmp_path / "deploy")
    units = sorted([*directory.glob("*.service"), *directory.glob("*.timer")])
    for unit in units:
        text = unit.read_text().replace("/opt/quakemesh/first-boot.sh", str(directory / "first-boot.sh"))
        unit.write_text(re.sub("/opt/quakemesh/(current/)?bin/quakemesh", sys.executable, text))
    result = subprocess.run(["systemd-analyze", "verify", *units], capture_output=True, text=True)
    assert (result.returncode, len(units)) == (0, 7), result.stderr
    # An unknown directive is only a warning.
    assert "quakemesh" not in result.stderr
