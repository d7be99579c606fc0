"""One associator cites picks far ahead of those of the others, as it would with a burst before the P wave."""

import math

import pytest

from quakemesh.mesh.consensus import proposals
from quakemesh.mesh.roles.associator import Associator
from quakemesh.simulation.virtual.host import START_TIME
from support.mesh.harness import FIRST_P_S, ScriptedCluster

LATER_TIME = START_TIME + FIRST_P_S + 1.5


@pytest.mark.parametrize("position", range(3))
def test_alert_cites_the_later_quorum_whichever_associator_has_the_earlier(position, monkeypatch):
    cluster = ScriptedCluster(node_count=80)
    early_associator, verify_quorum = cluster.list_holders("associator")[position], Associator._verify_quorum

    def verify_own_quorum(self, candidates):
        if self._member.node_index == early_associator:
            return verify_quorum(
                self,
                {item: picks for item, picks in candidates.items() if item.arrival_time < LATER_TIME - 0.6},
            )
        return verify_quorum(
            self, {item: picks for item, picks in candidates.items() if item.arrival_time > LATER_TIME}
        )

    monkeypatch.setattr(Associator, "_verify_quorum", verify_own_quorum)
    monkeypatch.setattr(proposals, "_MAGNITUDE_TOLERANCE", math.inf)
    cluster.start_sensors()
    cluster.run_until_warned(cluster.gateways[0])
    assert cluster.list_receipts(cluster.gateways[0])[0].alert.quorum[0].arrival_time > LATER_TIME - 0.01
