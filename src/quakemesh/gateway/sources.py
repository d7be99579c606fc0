"""Where a gateway's alerts come from: the mesh, or other gateways. Each source runs until cancelled."""

import asyncio
import contextlib

from quakemesh.gateway.client import Subscription
from quakemesh.gateway.config import UpstreamConfig
from quakemesh.gateway.feed import STATUS_INTERVAL_S, EpochsUpdate, KeysUpdate, PublishUpdate, StatusUpdate
from quakemesh.gateway.trust import TrustStore
from quakemesh.mesh.effects import Delivery, Effects
from quakemesh.node.endpoint import MeshConfig, open_endpoint
from quakemesh.node.environment import Environment


async def follow_mesh(config: MeshConfig, environment: Environment, publish: PublishUpdate) -> None:
    # Effects can arrive before `open_endpoint` returns, so they are published from this task.
    deliveries: list[Delivery] = []
    has_effects = asyncio.Event()

    def handle_effects(effects: Effects) -> None:
        deliveries.extend(effects.deliveries)
        has_effects.set()

    async with open_endpoint(config, environment, handle_effects) as endpoint:
        roster_version = epoch = None
        while True:
            has_effects.clear()
            roster, chain = endpoint.node.roster, endpoint.node.chain
            if roster.version != roster_version:
                node_ids = [roster.get_node_id(node_index) for node_index in range(len(roster))]
                publish(
                    KeysUpdate(roster.network_key, roster.version, node_ids, roster.export_key_directory())
                )
            if chain.current != epoch:
                publish(EpochsUpdate(tuple(chain.changes)))
            roster_version, epoch = roster.version, chain.current
            while deliveries:
                publish(deliveries.pop(0))
            publish(StatusUpdate(endpoint.node.is_committee_reachable()))
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(STATUS_INTERVAL_S):
                    await has_effects.wait()


async def follow_upstream(config: UpstreamConfig, publish: PublishUpdate) -> None:
    def publish_status(_url: str = "") -> None:
        publish(StatusUpdate(subscription.can_warn))

    subscription: Subscription = Subscription(
        config.urls, TrustStore(config.network_key, publish), publish_status
    )
    async with subscription:
        while True:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(STATUS_INTERVAL_S):
                    delivery, _ = await subscription.receive_delivery()
                publish(delivery)
            publish_status()
