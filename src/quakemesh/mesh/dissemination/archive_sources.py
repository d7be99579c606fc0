"""The tree in which members copy archived merges: a binary tree of cells, and one within each cell.

An aggregator sends an alert to 64 members, which its uplink allows twice a second. In this tree a node has
at most three children, so hundreds of merges pass within a minute.
"""

from collections.abc import Iterator

from quakemesh.mesh.local_member import LocalMember


def iterate_ancestors(member: LocalMember) -> Iterator[int]:
    """Yield the parent of `member`, which is not in the committee, then its parent, up to the committee."""
    committee, cell = member.chain.current.members, member.cell
    while cell is not None and cell >= 0:
        # The ranking begins with the nodes that accept inbound traffic.
        nodes = [node for node in member.roster.topology.rank_aggregators(cell) if node not in committee]
        if cell == member.cell:
            index = nodes.index(member.node_index)
            while index:
                index //= 2
                yield nodes[index]
        else:
            yield from nodes[:1]
        cell = (cell - 1) // 2
    start = member.node_index % len(committee)
    yield from committee[start:] + committee[:start]
