"""The scheduled silent test: through the mesh, the gateway's workers and a subscriber's connection."""

import asyncio
import contextlib
import logging
import secrets
import ssl
import time

from yarl import URL

from quakemesh.gateway.conditions import Conditions
from quakemesh.gateway.config import GatewayConfig
from quakemesh.gateway.feed import PublishUpdate, SilentTestState, Update
from quakemesh.gateway.notices import OperatorNotice
from quakemesh.gateway.sources import MeshSource
from quakemesh.gateway.subscription import Subscription
from quakemesh.gateway.trust import TrustStore
from quakemesh.mesh.roles.silent_test import RESEND_INTERVAL_S
from quakemesh.protocol.messages import Role
from quakemesh.protocol.silent_test import SilentTestProof
from quakemesh.seismology.quorum import QUORUM_NODE_COUNT, QUORUM_SITE_COUNT
from quakemesh.waiting import wait_for_event

_logger = logging.getLogger(__name__)

STAGE_TIMEOUT_S = 20.0
"""Longer than the mesh's heartbeat interval, within which nodes replace role holders that have failed."""

_START_TIMEOUT_S = 60.0
_POLL_INTERVAL_S = 0.01
_MESH_FAILURES = {
    None: "no node with a working sensor answered",
    Role.MEMBER: "nodes answered, but none reached an aggregator",
    Role.AGGREGATOR: "aggregators answered, but none reached an associator",
    Role.ASSOCIATOR: "associators answered, but no committee member signed",
    Role.COMMITTEE: "less than a majority of the committee signed",
}


class _StageError(Exception):
    """The message tells the operator where the test stopped."""


class _Subscriber:
    def __init__(self, url: str, ssl_context: ssl.SSLContext | None, trust: TrustStore, test_id: int) -> None:
        self._url, self._test_id = url, test_id
        self._is_connected, self._is_received = asyncio.Event(), asyncio.Event()
        self.subscription = Subscription(
            [url],
            trust,
            lambda _url: self._is_connected.set(),
            ssl_context=ssl_context,
            on_update=self._handle_update,
        )

    async def wait_for_connection(self, timeout_s: float) -> None:
        if not await wait_for_event(self._is_connected, timeout_s):
            reason = self.subscription.errors.get(self._url, "no response")
            raise _StageError(f"a subscriber cannot connect to {self._url}: {reason}")

    async def wait_for_proof(self) -> None:
        if not await wait_for_event(self._is_received, STAGE_TIMEOUT_S):
            raise _StageError(f"a subscriber of {self._url} did not receive the test, or cannot verify it")

    def _handle_update(self, update: Update) -> None:
        if isinstance(update, SilentTestProof) and update.test_id == self._test_id:
            self._is_received.set()


class SilentTester:
    """`state` is None until the first test has ended."""

    def __init__(
        self, config: GatewayConfig, source: MeshSource, publish: PublishUpdate, conditions: Conditions
    ) -> None:
        assert config.mesh is not None
        self._interval_s = config.silent_test.interval_s
        self._source = source
        self._publish = publish
        self._conditions = conditions
        self._trust = TrustStore(config.mesh.network_key)
        self._tls_contexts = _list_targets(config)
        self.state: SilentTestState | None = None

    async def run(self) -> None:
        success_time = None
        await self._wait_for_mesh()
        while True:
            # Subscribers are told that the network cannot warn until the next test finds otherwise.
            await asyncio.sleep(self._interval_s if self._source.can_detect else RESEND_INTERVAL_S)
            attempt_time, latency_s, failure = time.time(), None, None
            try:
                latency_s = await self._run_test()
                success_time = attempt_time
            except Exception as error:  # No failure of the test may stop the gateway.
                failure = str(error) or type(error).__name__
                _logger.error("the silent test failed: %s", failure)
            self.state = SilentTestState(self._interval_s, attempt_time, success_time, latency_s, failure)
            self._publish(self.state)
            notices = [_describe_change(failure)]
            endpoint = self._source.endpoint
            if endpoint and (problem := endpoint.node.describe_committee_problem()) is not None:
                notices.append(_describe_committee(problem))
            for notice in filter(self._conditions.is_change, notices):
                self._conditions.publish_notice(notice)

    async def _wait_for_mesh(self) -> None:
        """Find out whether the network can warn. Nodes that are still starting are not reported yet."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(min(self._interval_s, _START_TIMEOUT_S)):
                while not self._source.can_detect:
                    await asyncio.sleep(_POLL_INTERVAL_S)
                    with contextlib.suppress(_StageError):
                        await self._cross_mesh(secrets.randbits(53))

    async def _run_test(self) -> float:
        """Return the time through the mesh, and from there to the last subscriber's verification."""
        test_id = secrets.randbits(53)
        # New connections each time, so that a full gateway or an expired certificate is noticed.
        subscribers = [
            _Subscriber(url, context, self._trust, test_id) for url, context in self._tls_contexts.items()
        ]
        async with contextlib.AsyncExitStack() as stack:
            for subscriber in subscribers:
                await stack.enter_async_context(subscriber.subscription)
            start_time = time.monotonic()
            # First, because `can_detect` must not depend on any subscriber.
            proof = await self._cross_mesh(test_id)
            mesh_latency_s = time.monotonic() - start_time
            for subscriber in subscribers:
                await subscriber.wait_for_connection(start_time + STAGE_TIMEOUT_S - time.monotonic())
            start_time = time.monotonic()
            self._publish(proof)
            for subscriber in subscribers:
                await subscriber.wait_for_proof()
            return mesh_latency_s + time.monotonic() - start_time

    async def _cross_mesh(self, test_id: int) -> SilentTestProof:
        if (endpoint := self._source.endpoint) is None:
            raise _StageError("the gateway has no roster yet")
        origin, resend_time = endpoint.node.silent_test, time.monotonic()
        deadline, coverage = resend_time + STAGE_TIMEOUT_S, self._source.coverage_monitor
        while (now := time.monotonic()) < deadline:
            if now >= resend_time:
                endpoint.execute_effects(endpoint.node.send_silent_test(test_id, endpoint.read_clock()))
                resend_time = now + RESEND_INTERVAL_S
            await asyncio.sleep(_POLL_INTERVAL_S)
            has_quorum = len(origin.sensing_nodes) >= QUORUM_NODE_COUNT
            # Associators that reach no committee form an emergency one, which can warn but signs no test.
            can_detect = has_quorum and origin.highest_role in (Role.ASSOCIATOR, Role.COMMITTEE)
            self._source.can_detect |= can_detect
            if has_quorum and coverage.has_quorum and (proof := origin.get_proof()) is not None:
                return proof
        self._source.can_detect = can_detect
        if origin.sensing_nodes and not has_quorum:
            raise _StageError(f"fewer than {QUORUM_NODE_COUNT} nodes with a working sensor answered")
        if has_quorum and not coverage.has_quorum:
            raise _StageError(
                f"no {QUORUM_NODE_COUNT} working sensors that are not quarantined are near each other "
                f"at {QUORUM_SITE_COUNT} sites"
            )
        raise _StageError(_MESH_FAILURES[origin.highest_role])


def _list_targets(config: GatewayConfig) -> dict[str, ssl.SSLContext | None]:
    """Return the URLs to subscribe to, each with its TLS context, or None for the default one."""
    host = "127.0.0.1" if config.host in ("", "0.0.0.0", "::") else config.host
    own_url = URL.build(scheme="https" if config.tls else "http", host=host, port=config.port)
    # The certificate does not name the listening address. The signatures authenticate the content.
    own_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    own_context.check_hostname = False
    own_context.verify_mode = ssl.CERT_NONE
    return {str(own_url): own_context} | dict.fromkeys(config.silent_test.urls)


def _describe_change(failure: str | None) -> OperatorNotice:
    if failure is None:
        title, body = "The silent test passes again", "It crossed the mesh and reached a subscriber."
    else:
        title, body = "The silent test failed", f"Residents may not be warned: {failure}."
    return OperatorNotice("silent_test", title, body, failure is not None, time.time())


def _describe_committee(problem: str) -> OperatorNotice:
    title = "The committee needs attention" if problem else "The committee works again"
    return OperatorNotice("committee", title, problem or "No action is needed.", bool(problem), time.time())
