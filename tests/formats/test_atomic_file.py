import subprocess
import sys

from quakemesh.formats.atomic_file import replace_file, stage_replacement

EXIT_DURING_WRITE = """
import os, pathlib, sys
from quakemesh.formats.atomic_file import stage_replacement
with stage_replacement(pathlib.Path(sys.argv[1]), 0o600) as path:
    path.write_text("abandoned")
    os._exit(0)
"""


def test_abandoned_replacement_is_deleted_and_a_running_one_is_not(tmp_path):
    path = tmp_path / "backup[1]"
    subprocess.run([sys.executable, "-c", EXIT_DURING_WRITE, path], check=True)
    with stage_replacement(path, 0o600) as temporary_path:
        temporary_path.write_text("outer")
        replace_file(path, b"inner", 0o600)
    assert (list(tmp_path.iterdir()), path.read_text()) == ([path], "outer")
