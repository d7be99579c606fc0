"""Reports the gateway's health to the catalog's console, and notifies the operator of what the catalog sees.

The gateway sends these notices because it has the outputs, and a catalog cannot report its own failure.
"""

import asyncio
import logging
import time
from collections import Counter
from collections.abc import Callable

import msgspec

from quakemesh.daemon_thread import run_in_daemon_thread
from quakemesh.errors import VerificationError
from quakemesh.gateway.conditions import Conditions
from quakemesh.gateway.feed import SilentTestState
from quakemesh.gateway.notices import OperatorNotice
from quakemesh.gateway.sources import MeshSource
from quakemesh.http.client import send_request
from quakemesh.member.uploader import Uploader
from quakemesh.protocol.health import FAILURE_LENGTH_MAX, Activity, Health, SilentTestReport
from quakemesh.protocol.upload import (
    COVERAGE_PATH,
    CoverageSummary,
    Cursor,
    Upload,
)

_REPORT_INTERVAL_S_MAX = 5.0
_CHECK_INTERVAL_S_MAX = 60.0
# A restart of the catalog or of a few nodes is over by then, and is not worth a notice.
_CONFIRMING_CHECK_COUNT = 3
_CATALOG_ERRORS = (OSError, VerificationError, msgspec.DecodeError)

_logger = logging.getLogger(__name__)


class CatalogWatch:
    def __init__(self, catalog_url: str, source: MeshSource, conditions: Conditions) -> None:
        self._url = catalog_url.rstrip("/")
        self._source = source
        self._conditions = conditions
        self._cursor = Cursor()
        self._report_error: Exception | None = None
        self._change_counts: Counter[str] = Counter()

    async def run(self, test_interval_s: float, get_test_state: Callable[[], SilentTestState | None]) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(
                self._send_reports(min(test_interval_s / 2, _REPORT_INTERVAL_S_MAX), get_test_state)
            )
            tasks.create_task(self._check_conditions(min(test_interval_s / 2, _CHECK_INTERVAL_S_MAX)))

    async def _send_reports(
        self, interval_s: float, get_test_state: Callable[[], SilentTestState | None]
    ) -> None:
        while True:
            try:
                await self._send_report(get_test_state())
                self._report_error = None
            except _CATALOG_ERRORS as error:
                self._report_error = error
            await asyncio.sleep(interval_s)

    async def _check_conditions(self, interval_s: float) -> None:
        while True:
            await asyncio.sleep(interval_s)
            try:
                coverage = await self._fetch_coverage()
                self._update_condition(_describe_coverage(coverage))
                self._update_condition(_describe_partitions(coverage))
            except _CATALOG_ERRORS as error:
                self._update_condition(_describe_catalog(error))
            else:
                self._update_condition(_describe_catalog(self._report_error))

    async def _fetch_coverage(self) -> CoverageSummary:
        body = await run_in_daemon_thread(lambda: send_request(self._url + COVERAGE_PATH))
        return msgspec.json.decode(body, type=CoverageSummary)

    async def _send_report(self, state: SilentTestState | None) -> None:
        """The first report after a restart only learns the cursor."""
        if (endpoint := self._source.endpoint) is None:
            return
        node, report = endpoint.node, None
        if state is not None:
            report = SilentTestReport(
                round(state.attempt_time * 1000), state.failure and state.failure[:FAILURE_LENGTH_MAX]
            )
        health = Health(
            reachable_peer_count=self._source.coverage_monitor.sensor_count,
            is_committee_reachable=node.is_committee_reachable(),
            silent_test=report,
            activity=Activity(warnings=tuple(self._source.receipt_times_ms.items())),
        )
        uploader = Uploader(self._url, node.node_index, node.key, lambda: node.roster.catalog_key)
        self._cursor = (await uploader.send_upload(Upload(self._cursor, None, health=health))).cursor

    def _update_condition(self, notice: OperatorNotice) -> None:
        """Publish `notice` once consecutive checks have confirmed that its condition has changed."""
        key = notice.key
        has_changed = self._conditions.is_change(notice)
        self._change_counts[key] = self._change_counts[key] + 1 if has_changed else 0
        if self._change_counts[key] == _CONFIRMING_CHECK_COUNT:
            self._change_counts[key] = 0
            _logger.log(
                logging.ERROR if notice.is_failure else logging.INFO, "%s: %s", notice.title, notice.body
            )
            self._conditions.publish_notice(notice)


def _describe_coverage(coverage: CoverageSummary) -> OperatorNotice:
    title, body = (
        "Coverage is restored",
        f"{coverage.working_count} of {coverage.node_count} nodes are working.",
    )
    if coverage.has_coverage_outage:
        title = f"Coverage is lost in {coverage.lost_area_count} of {coverage.area_count} areas"
    return OperatorNotice("coverage", title, body, coverage.has_coverage_outage, time.time())


def _describe_partitions(coverage: CoverageSummary) -> OperatorNotice:
    title = "The mesh is partitioned" if coverage.partitioned_count else "The partition has healed"
    body = f"{coverage.partitioned_count} nodes are online but cut off from the committee."
    return OperatorNotice("partition", title, body, coverage.partitioned_count > 0, time.time())


def _describe_catalog(error: Exception | None) -> OperatorNotice:
    if error is None:
        title, body = "The catalog answers again", "The nodes now upload their backlog."
    else:
        title, body = (
            "The catalog does not answer",
            f"Alerts continue, but coverage is not monitored: {error}",
        )
    return OperatorNotice("catalog", title, body, error is not None, time.time())
