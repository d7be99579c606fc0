from unittest.mock import Mock

import pytest

from quakemesh.node.runtime import NodeRuntime
from support.mesh.harness import ScriptedCluster


@pytest.mark.parametrize("is_revoked", [False, True])
def test_nodes_whose_receipts_say_revoked_raise_no_alert_among_themselves(is_revoked):
    cluster = ScriptedCluster(node_count=20)
    cluster.start_sensors()
    cluster.run_until(1)
    nodes = cluster.select_neighbors(6)
    cluster.cut_links(nodes, set(cluster.members) - set(nodes))
    for node in nodes:
        NodeRuntime.handle_receipt(
            Mock(**{"endpoint.node": cluster.get_node(node)}), Mock(is_revoked=is_revoked)
        )
    cluster.run_until(20)
    assert any(map(cluster.list_receipts, nodes)) != is_revoked
