"""The test alarms that residents ask for. Each goes to one device, and never while an alert is live."""

import asyncio
import logging
import math
from collections import Counter
from http import HTTPStatus
from typing import Annotated

import aiohttp
import msgspec
from aiohttp import web
from cachetools import TTLCache

from quakemesh.gateway.client_address import get_client_network
from quakemesh.gateway.config import NtfyAreasConfig
from quakemesh.gateway.feed import FeedState
from quakemesh.gateway.outputs.errors import describe_error
from quakemesh.gateway.outputs.ntfy import ALARM_PRIORITY
from quakemesh.gateway.outputs.ntfy_server import Exchange, repeat_while_forbidden
from quakemesh.gateway.outputs.output import SLOW_REQUEST_TIMEOUT_S
from quakemesh.gateway.texts import describe_test_alarm, validate_language

_logger = logging.getLogger(__name__)

DELAY_S = 5.0
"""The resident locks the phone meanwhile. The page's text `test_pending` names this value."""
WINDOW_S = 600
COUNT_LIMITS = {"device": 3, "address": 30, "worker": 600}
"""For each `WINDOW_S`."""

_DAY_S = 24 * 3600


class AlarmTestGate:
    def __init__(self, state: FeedState) -> None:
        self._state = state
        self._windows: TTLCache[None, Counter[tuple[str, str]]] = TTLCache(1, WINDOW_S)
        """The counts of the current window. The worker's limit bounds their number."""

    async def wait_for_turn(self, request: web.Request, device_id: str) -> None:
        """Return when the test may be sent, or raise HTTP 409 or 429."""
        self._require_idle()
        counts = self._windows.setdefault(None, Counter())
        keys = [("device", device_id), ("address", get_client_network(request)), ("worker", "")]
        for scope, name in keys:
            if counts[scope, name] >= COUNT_LIMITS[scope]:
                raise web.HTTPTooManyRequests(
                    text=f"the limit is {COUNT_LIMITS[scope]} test alarms for each {scope} in {WINDOW_S} s"
                )
        counts.update(keys)
        await asyncio.sleep(DELAY_S)
        self._require_idle()

    def _require_idle(self) -> None:
        """A test that says "no earthquake" must not arrive during one."""
        if self._state.has_live_alert():
            raise web.HTTPConflict(text="an alert is live; ask for the test alarm later")


class _NtfyTest(msgspec.Struct):
    code: Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-f]{16}\Z")]
    """Random, and known to one device. No area's topic has such a name."""
    language: str


def add_ntfy_test_route(
    application: web.Application, config: NtfyAreasConfig, gate: AlarmTestGate, worker_count: int
) -> None:
    daily_count_max = math.ceil(config.daily_test_count_max / worker_count)
    recent_tests: TTLCache[object, None] = TTLCache(daily_count_max + 1, _DAY_S)

    async def send_test_alarm(request: web.Request) -> web.Response:
        try:
            test = msgspec.json.decode(await request.read(), type=_NtfyTest)
            validate_language(test.language)
        except (msgspec.DecodeError, ValueError, RecursionError) as error:
            raise web.HTTPBadRequest(text=f"invalid test alarm: {error}") from error
        await gate.wait_for_turn(request, test.code)
        if len(recent_tests) >= daily_count_max:
            raise web.HTTPTooManyRequests(text="the gateway has reached ntfy_areas.daily_test_count_max")
        recent_tests[object()] = None
        try:
            response, _ = await repeat_while_forbidden(lambda: _publish_test(config, test), config.token)
            problem = None if response.status == HTTPStatus.OK else f"status {response.status}"
        except (aiohttp.ClientError, TimeoutError) as error:
            problem = describe_error(error)
        if problem is not None:
            _logger.warning("cannot publish a test alarm to ntfy: %s", problem)
            raise web.HTTPServiceUnavailable(text="the ntfy server did not accept the test alarm")
        return web.Response(status=HTTPStatus.NO_CONTENT)

    application.router.add_post("/v1/ntfy/test", send_test_alarm)


async def _publish_test(config: NtfyAreasConfig, test: _NtfyTest) -> Exchange:
    wording = describe_test_alarm(test.language)
    headers = {"Title": wording.title, "Priority": str(ALARM_PRIORITY)}
    async with aiohttp.request(
        "POST",
        config.build_topic(f"test-{test.code}").topic_url,
        data=wording.body,
        headers=headers | ({"Authorization": f"Bearer {config.token}"} if config.token else {}),
        timeout=aiohttp.ClientTimeout(SLOW_REQUEST_TIMEOUT_S),
        allow_redirects=False,
    ) as response:
        return response, await response.read()
