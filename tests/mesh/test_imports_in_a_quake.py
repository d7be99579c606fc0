"""An import takes tens of milliseconds, and far longer from a storage card, so a quake must need none."""

import subprocess
import sys
from pathlib import Path

PROGRAM = """
import sys
from msgspec.structs import replace
from support.mesh.harness import QUAKE, ScriptedCluster

cluster = ScriptedCluster(quakes=[replace(QUAKE, magnitude=6.5)], layout="district", node_count=60)
cluster.schedule_revocation(set(), QUAKE.first_p_s + 2, QUAKE.first_p_s + 2.1)
cluster.start_sensors()
cluster.run_until(QUAKE.first_p_s - 1)
# NumPy loads `numpy.ma` on demand, so it would hide a later use if the simulator had needed it.
assert "numpy.ma" not in sys.modules
modules = set(sys.modules)
cluster.run_until(QUAKE.first_p_s + 4)
assert cluster.get_event_ids()
print(*sorted(sys.modules.keys() - modules), end="")
"""


def test_mesh_imports_nothing_during_a_quake_with_a_roster_update():
    result = subprocess.run(
        [sys.executable, "-c", PROGRAM], capture_output=True, text=True, cwd=Path(__file__).parents[2]
    )
    assert (result.stderr, result.stdout) == ("", "")
