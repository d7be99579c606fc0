"""Where a gateway's alerts come from: the mesh, or other gateways."""

import asyncio
import contextlib
import logging
from abc import ABC, abstractmethod
from pathlib import Path

from cachetools import FIFOCache

from quakemesh.errors import VerificationError
from quakemesh.gateway.config import UpstreamConfig
from quakemesh.gateway.coverage_monitor import CoverageMonitor
from quakemesh.gateway.feed import (
    STATUS_INTERVAL_S,
    EpochsUpdate,
    KeysUpdate,
    PublishUpdate,
    ShadowWarning,
    StatusUpdate,
)
from quakemesh.gateway.subscription import Subscription
from quakemesh.gateway.trust import TrustStore
from quakemesh.member.endpoint import MeshConfig, MeshEndpoint, open_endpoint
from quakemesh.member.environment import Environment
from quakemesh.member.roster_sync import ensure_roster, run_roster_sync, supply_roster
from quakemesh.mesh.effects import Effects
from quakemesh.protocol.alerts import Certificate
from quakemesh.protocol.explanations import list_renewed_explanations
from quakemesh.protocol.health import ACTIVITY_ENTRY_COUNT_MAX
from quakemesh.protocol.orders import SignedOrder
from quakemesh.protocol.roster import Roster
from quakemesh.protocol.shadow_mode import is_shadow_alert
from quakemesh.uptime import get_uptime_s
from quakemesh.waiting import wait_for_event
from quakemesh.warning.state import WarningState

_logger = logging.getLogger(__name__)


def build_keys_update(roster: Roster) -> KeysUpdate:
    return KeysUpdate(
        roster.network_key,
        roster.version,
        roster.export_key_directory(),
        roster.current_key,
        roster.initial_epoch.number,
    )


class Source(ABC):
    history_file: Path | None = None

    @abstractmethod
    async def run(self, publish: PublishUpdate) -> None:
        """Until cancelled, publish the keys, verified alerts, and a status every `STATUS_INTERVAL_S`."""

    def submit_order(self, order: SignedOrder) -> None:
        _logger.error("dropped an order for event %s: not connected to the mesh", order.order.event_id)

    def restore_warning(self, state: WarningState) -> None:  # noqa: B027
        """`state` is from the gateway's history."""


class MeshSource(Source):
    def __init__(self, config: MeshConfig, catalog_url: str | None, environment: Environment) -> None:
        self._catalog_url = catalog_url
        self._config = config
        self._environment = environment
        self.endpoint: MeshEndpoint | None = None
        self.history_file = config.key_file.with_suffix(".history.msgpack")
        self.conditions_file = config.key_file.with_suffix(".conditions.json")
        self.can_detect = False
        """Whether the latest silent test found enough working sensors and an associator."""
        self.coverage_monitor = CoverageMonitor()
        self.receipt_times_ms: FIFOCache[str, int] = FIFOCache(ACTIVITY_ENTRY_COUNT_MAX)
        """By warning ID, the network's time when its first live version arrived."""
        self._warnings: list[WarningState] = []
        self._stored_cancellations: list[Certificate] = []
        self._is_chain_published = False
        self._has_effects = asyncio.Event()

    async def run(self, publish: PublishUpdate) -> None:
        config, catalog_url = self._config, self._catalog_url
        unsaved_roster = None if catalog_url is None else await ensure_roster(config, catalog_url)
        async with (
            open_endpoint(
                config, supply_roster(self._environment, unsaved_roster), self._handle_effects
            ) as endpoint,
            asyncio.TaskGroup() as tasks,
        ):
            self.endpoint = endpoint
            tasks.create_task(
                run_roster_sync(config, catalog_url, endpoint, is_roster_saved=unsaved_roster is None)
            )
            tasks.create_task(self.coverage_monitor.run(endpoint))
            await self._publish_updates(endpoint, publish)

    def submit_order(self, order: SignedOrder) -> None:
        if (endpoint := self.endpoint) is None or (certificate := order.order.certificate) is None:
            return super().submit_order(order)
        try:
            endpoint.execute_effects(endpoint.node.submit_order(certificate, endpoint.read_clock()))
        except VerificationError as error:
            _logger.error("dropped an order for event %s: %s", order.order.event_id, error)
        else:
            _logger.info("submitted an order for event %s", order.order.event_id)

    def restore_warning(self, state: WarningState) -> None:
        """Offer its cancellations to the mesh, which may have been down when the operator sent them."""
        self._stored_cancellations += (
            item.certificate for item in state.versions if item.alert.status == "cancelled"
        )
        self._has_effects.set()

    def _handle_effects(self, effects: Effects) -> None:
        # Effects can arrive before `open_endpoint` returns, so a task publishes them.
        self._warnings.extend(effects.warnings)
        self._is_chain_published &= not effects.epoch_changes
        self._has_effects.set()

    async def _publish_updates(self, endpoint: MeshEndpoint, publish: PublishUpdate) -> None:
        roster_version = None
        while True:
            if certificates := self._stored_cancellations[::-1]:
                self._stored_cancellations.clear()
                endpoint.execute_effects(
                    endpoint.node.restore_certificates(certificates, endpoint.read_clock())
                )
            self._has_effects.clear()
            roster, chain = endpoint.node.roster, endpoint.node.chain
            if roster.version != roster_version:
                publish(build_keys_update(roster))
            if roster.version != roster_version or not self._is_chain_published:
                publish(EpochsUpdate(tuple(chain.changes), tuple(chain.rival_changes)))
            roster_version, self._is_chain_published = roster.version, True
            can_warn = endpoint.node.is_committee_reachable() and self.can_detect
            can_warn &= self.coverage_monitor.has_quorum
            clock_offset_s = endpoint.node.compute_clock_offset_s(endpoint.read_clock())
            coverage = self.coverage_monitor.coverage
            publish(StatusUpdate(can_warn, clock_offset_s or 0.0, roster.is_shadow_mode, coverage))
            while self._warnings:
                state, now = self._warnings.pop(0), endpoint.read_clock().wall
                is_stored_shadow = all(
                    item.alert.alarm_area is None and is_shadow_alert(roster, item.alert, now)
                    for item in state.versions
                )
                publish(ShadowWarning(state) if is_stored_shadow else state)
                if any(item.is_live(get_uptime_s()) for item in state.versions):
                    self.receipt_times_ms.setdefault(
                        state.warning_id, round(1000 * (now + (clock_offset_s or 0.0)))
                    )
            # Each time, because the history with the originals may be restored later.
            for explanation in list_renewed_explanations(roster):
                publish(explanation)
            await wait_for_event(self._has_effects, STATUS_INTERVAL_S)


class UpstreamSource(Source):
    def __init__(self, config: UpstreamConfig) -> None:
        self._config = config
        self.history_file = config.history_file

    async def run(self, publish: PublishUpdate) -> None:
        def publish_status(_url: str = "") -> None:
            publish(subscription.build_status())

        trust = TrustStore(self._config.network_key, publish)
        subscription: Subscription = Subscription(
            self._config.urls, trust, publish_status, on_update=publish, is_chained=True
        )
        async with subscription:
            while True:
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(STATUS_INTERVAL_S):
                        state, _ = await subscription.receive_state()
                    publish_status()  # The clock may have been corrected for this alert.
                    publish(state)
                publish_status()
