"""Runs a node's first-use work before it boots.

A forked process copies each inherited page when it first writes to it, and Python writes to every object that
it uses. A real node has no such cost, so it must not fall into the boot or the quake.
"""

import itertools
import time

from quakemesh.mesh.clock import Instant
from quakemesh.mesh.mesh_node import MeshNode
from quakemesh.protocol.picks import verify_pick
from quakemesh.seismology.picker import Picker
from quakemesh.seismology.types import Trigger
from quakemesh.simulation.cluster.host import Host

_FIRST_P_S = 4.0
_BLOCK_S = 2.0
_BLOCK_COUNT = 7


def warm_up_process(host: Host, node_index: int) -> None:
    """Pass a quake through a picker and a mesh node, and discard both with all their output."""
    key, now = host.plan.derive_key(node_index), Instant(time.monotonic(), time.time())
    picker, node = Picker(), MeshNode(host.roster, node_index, key, seed=0)
    node.start(now)
    blocks = host.plan.world.generate_blocks(node_index, 0.0, _BLOCK_S, lambda: ([_FIRST_P_S], []))
    for block in itertools.islice(blocks, _BLOCK_COUNT):
        if picker.process_block(block):
            break
    pick, _ = node.report_trigger(Trigger(time.time(), 0.1, 1.0), 0, now)
    verify_pick(host.roster.get_public_key(node_index), pick)
