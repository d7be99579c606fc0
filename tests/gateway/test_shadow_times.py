"""Receivers that did not run when a quake began take its mode from the roster."""

import time
from unittest.mock import Mock

import pytest

from quakemesh.gateway.feed import FeedState, StatusUpdate
from quakemesh.gateway.history import WithheldAlert
from quakemesh.gateway.server import _must_withhold
from quakemesh.gateway.sources import MeshSource
from quakemesh.member.endpoint import MeshConfig
from quakemesh.member.environment import Environment
from quakemesh.mesh.effects import Effects
from quakemesh.node.config import NodeConfig
from quakemesh.node.runtime import NodeRuntime
from quakemesh.protocol.roster import Roster, build_roster
from quakemesh.protocol.roster_header import RosterTimeline


@pytest.mark.parametrize(
    ("change_ages_s", "is_hidden"),
    [((100, 5), True), ((100, 50), False), ((5,), False), ((100,), True), ((100, -3600), False)],
    ids=["live since", "live before", "shadow since", "shadow before", "live, published with a fast clock"],
)
def test_new_gateway_and_siren_follow_the_mode_at_the_origin_time(
    network, tmp_path, change_ages_s, is_hidden
):
    times, is_shadow_mode = tuple(time.time() - age_s for age_s in change_ages_s), len(change_ages_s) == 1
    timeline = RosterTimeline(times[-1], (), times)
    content = build_roster(
        network.signing_key, network.members, is_shadow_mode=is_shadow_mode, timeline=timeline
    )
    endpoint = Mock(node=Mock(roster=Roster(content, bytes.fromhex(network.network_key)), node_index=0))
    config, delivery = MeshConfig(network.network_key, tmp_path, tmp_path), network.issue_alert(age_s=10)

    source, state = MeshSource(config, None, Environment()), FeedState()
    source.endpoint = endpoint
    state.apply_update(StatusUpdate(True, is_shadow_mode=is_shadow_mode))
    assert _must_withhold(delivery, state, source) == is_hidden

    # An outdated roster has withheld it. Only a recorded end of shadow mode overrules that.
    state.apply_update(WithheldAlert(delivery.certificate))
    assert _must_withhold(delivery, state, source) == (change_ages_s != (100, 50))

    runtime = NodeRuntime(NodeConfig(config, tmp_path), Environment(), Mock())
    runtime.endpoint, runtime.siren = endpoint, Mock()
    runtime.handle_effects(Effects(deliveries=[delivery]))
    assert runtime.siren.handle_delivery.called != is_hidden
