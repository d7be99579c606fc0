"""Receivers that did not run when a quake began take its mode from the roster."""

import asyncio
import time
from unittest.mock import MagicMock, Mock

import pytest

from quakemesh.gateway.feed import FeedState, StatusUpdate
from quakemesh.gateway.history import WithheldAlert
from quakemesh.gateway.server import _must_withhold
from quakemesh.gateway.sources import MeshSource
from quakemesh.member.endpoint import MeshConfig
from quakemesh.member.environment import Environment
from quakemesh.mesh.clock import Instant
from quakemesh.mesh.effects import Delivery, Effects
from quakemesh.node.config import NodeConfig
from quakemesh.node.runtime import NodeRuntime
from quakemesh.protocol.roster import Roster, build_roster
from quakemesh.protocol.roster_header import RosterTimeline
from support.waiting import cancel_task, wait_until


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
    runtime.sensing = Mock(get_network_time=time.time)
    runtime.handle_effects(Effects(deliveries=[delivery]))
    assert runtime.siren.handle_delivery.called != is_hidden


async def test_new_roster_precedes_past_alerts_and_offers_live_ones_again(network, tmp_path):
    source = MeshSource(MeshConfig(network.network_key, tmp_path, tmp_path), None, Environment())
    past, live, updates = network.issue_alert("past", age_s=60), network.issue_alert("live"), []
    node = MagicMock(roster=network.roster, is_roster_outdated=True)
    node.compute_clock_offset_s.return_value = 0.0
    node.list_trusted_certificates.return_value = [past.certificate]
    endpoint = Mock(node=node, read_clock=lambda: Instant(time.monotonic(), time.time()))

    def list_event_ids():
        return [update.warning_id for update in updates if isinstance(update, Delivery)]

    source._handle_effects(Effects(deliveries=[live]))
    task = asyncio.create_task(source._publish_updates(endpoint, updates.append))
    assert await wait_until(list_event_ids) == ["live"]
    network.add_member()
    node.roster, node.is_roster_outdated = network.roster, False
    await wait_until(lambda: list_event_ids() == ["live", "live", "past"])
    await cancel_task(task)
