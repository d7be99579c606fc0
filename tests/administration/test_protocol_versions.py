"""A member of another protocol version is refused, and shown to its host and to the operator."""

import time

import pytest

from quakemesh.catalog.console.node_health import survey_health
from quakemesh.catalog.database import open_database
from quakemesh.mesh.clock import Instant
from quakemesh.mesh.mesh_node import MeshNode
from quakemesh.node.status import NodeStatus
from quakemesh.node.status_checks import check_status
from quakemesh.protocol import wire
from quakemesh.protocol.health import Health
from quakemesh.protocol.messages import Ping
from support.catalog.network import Network
from support.protocol.signing import NOW, build_members, derive_key, encode_datagram, sign_roster


@pytest.mark.parametrize(
    ("version_offset", "key_index", "expected_text"),
    [(-1, 1, "refuses 1 peers"), (1, 1, "1 peers have a later one"), (1, 2, None)],
    ids=["earlier", "later", "forged"],
)
def test_peer_of_another_version_gets_no_answer_and_shows_in_the_status(
    monkeypatch, version_offset, key_index, expected_text
):
    with monkeypatch.context() as patch:
        patch.setattr(wire, "PROTOCOL_VERSION", wire.PROTOCOL_VERSION + version_offset)
        payload = encode_datagram(1, 7, Ping(), key=derive_key(key_index))
    node = MeshNode(sign_roster(build_members()), 7, derive_key(7), seed=1)
    node.start(Instant(0.0, NOW))
    assert node.receive_datagram(payload, ("127.0.0.1", 9), Instant(0.0, NOW)).datagrams == []
    status = NodeStatus(health=Health(), other_protocol_counts=node.protocol_monitor.count_peers())
    (check,) = (check for check in check_status(status) if check.name == "protocol")
    assert expected_text in check.result if expected_text else "peers" not in check.result
    assert (check.advice is not None) == (version_offset > 0 and expected_text is not None)
    assert node.counters["dropped.other_protocol"] == (expected_text is not None)


def test_console_lists_the_nodes_of_other_versions(tmp_path):
    network = Network(tmp_path)
    network.ingest_health([0], Health(release="0.2.0"))
    for index, offset in ((1, 0), (2, 1)):
        network.ingest_health([index], Health(release="9", protocol_version=wire.PROTOCOL_VERSION + offset))
    with open_database(network.config) as database:
        assert database.read(survey_health, network.roster, time.time(), 390).problems["protocol"] == [0, 2]
