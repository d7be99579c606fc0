"""Lets a browser register and remove its subscription. Knowing the endpoint is the authorization.

A subscription is stored only once its push service has accepted a message for it, so invented ones cannot
delay an alarm. The response's ticket spares the resident that message when the page registers again.
"""

import hmac
import itertools
import logging
import math
from collections.abc import Iterator
from http import HTTPStatus

import aiohttp
import msgspec
from aiohttp import web
from cachetools import TTLCache
from yarl import URL

from quakemesh.gateway.alarm_tests import AlarmTestGate
from quakemesh.gateway.api import PUSH_PATH, Area
from quakemesh.gateway.client_address import get_client_address, get_client_network
from quakemesh.gateway.config import PushConfig
from quakemesh.gateway.outputs.errors import describe_error
from quakemesh.gateway.push.connection import REQUEST_TIMEOUT_S
from quakemesh.gateway.push.notifications import (
    Notification,
    build_quiet_notification,
    build_test_notification,
)
from quakemesh.gateway.push.recipients import Recipient
from quakemesh.gateway.push.refusals import RefusalMonitor
from quakemesh.gateway.push.service import TEMPORARY_PUSH_STATUSES
from quakemesh.gateway.push.subscriptions import (
    Endpoint,
    PushSubscription,
    SubscriptionStore,
    find_push_service,
)
from quakemesh.gateway.push.vapid import VapidSigner
from quakemesh.gateway.texts import Wording, load_locales, validate_language

_logger = logging.getLogger(__name__)

ADDRESS_REQUEST_COUNT_MAX = 60
DAILY_SUBSCRIPTION_COUNT_MAX = 100
TICKET_HEADER = "Push-Ticket"

_RATE_WINDOW_S = 60
_QUOTA_WINDOW_S = 24 * 3600
_ADDRESS_COUNT_MAX = 10_000
_MESSAGE_TTL_S = 60


class _Removal(msgspec.Struct):
    endpoint: Endpoint


def add_push_routes(
    application: web.Application, config: PushConfig, refusals: RefusalMonitor, test_gate: AlarmTestGate
) -> None:
    registrar = _Registrar(config, refusals, test_gate)
    application.add_routes(
        [
            web.put(PUSH_PATH, registrar.change_subscription),
            web.delete(PUSH_PATH, registrar.change_subscription),
            web.post(f"{PUSH_PATH}/test", registrar.send_test_alarm),
        ]
    )


def _has_ticket(request: web.Request, ticket: str) -> bool:
    offered_ticket = request.headers.get(TICKET_HEADER, "")
    return offered_ticket.isascii() and hmac.compare_digest(offered_ticket, ticket)


class _Registrar:
    def __init__(self, config: PushConfig, refusals: RefusalMonitor, test_gate: AlarmTestGate) -> None:
        self._config = config
        self._test_gate = test_gate
        self._refusals = refusals
        self._store = SubscriptionStore(config)
        self._signer = VapidSigner(config)
        self._request_counters: TTLCache[str, Iterator[int]] = TTLCache(_ADDRESS_COUNT_MAX, _RATE_WINDOW_S)
        self._quota_counters: TTLCache[str, Iterator[int]] = TTLCache(_ADDRESS_COUNT_MAX, _QUOTA_WINDOW_S)
        wordings = {
            # It precedes the catalog's write, and so must not say that notifications are on.
            language: Wording(texts["push_probe_title"], "", texts["push_probe"])
            for language, texts in load_locales().items()
        }
        self._confirmation = build_quiet_notification("confirmation", wordings, math.inf)

    async def change_subscription(self, request: web.Request) -> web.Response:
        body, response = await request.read(), web.Response(status=HTTPStatus.NO_CONTENT)
        try:
            if request.method == "DELETE":
                self._count_request(get_client_address(request))
                await self._store.delete_subscription(msgspec.json.decode(body, type=_Removal).endpoint)
            else:
                response.headers[TICKET_HEADER] = await self._save_subscription(request, body)
        except (aiohttp.ClientError, TimeoutError) as error:
            _logger.warning("cannot change a push subscription: %s", describe_error(error))
            raise web.HTTPServiceUnavailable(text="the catalog or the push service is unavailable") from error
        except (msgspec.DecodeError, ValueError, RecursionError) as error:
            raise web.HTTPBadRequest(text=f"invalid subscription: {error}") from error
        return response

    async def send_test_alarm(self, request: web.Request) -> web.Response:
        """Only the browser that has registered an endpoint has its ticket, and the keys that it accepts."""
        try:
            subscription = msgspec.json.decode(await request.read(), type=PushSubscription)
            validate_language(subscription.language)
            origin = find_push_service(self._config, subscription.endpoint)
            if not any(_has_ticket(request, ticket) for ticket in self._compute_tickets(subscription)):
                raise web.HTTPForbidden(text=f"expected the {TICKET_HEADER} of the endpoint's registration")
            (recipient := Recipient(subscription)).renew_agreement()
            await self._test_gate.wait_for_turn(request, subscription.id)
            await self._send_notification(build_test_notification(), recipient, origin)
        except (aiohttp.ClientError, TimeoutError) as error:
            _logger.warning("cannot push a test alarm: %s", describe_error(error))
            raise web.HTTPServiceUnavailable(text="the push service is unavailable") from error
        except (msgspec.DecodeError, ValueError, RecursionError) as error:
            raise web.HTTPBadRequest(text=f"invalid subscription: {error}") from error
        return web.Response(status=HTTPStatus.NO_CONTENT)

    def _count_request(self, client: str) -> None:
        if next(self._request_counters.setdefault(client, itertools.count())) >= ADDRESS_REQUEST_COUNT_MAX:
            raise web.HTTPTooManyRequests(text=f"the limit is {ADDRESS_REQUEST_COUNT_MAX} requests a minute")

    async def _save_subscription(self, request: web.Request, body: bytes) -> str:
        """Return the subscription's ticket. With that of a bulk one, it tries the quota again next time."""
        subscription = msgspec.json.decode(body, type=PushSubscription)
        tickets, offered_ticket = self._compute_tickets(subscription), request.headers.get(TICKET_HEADER, "")
        has_ticket, has_bulk_ticket = (_has_ticket(request, ticket) for ticket in tickets)
        is_confirmed = has_ticket or has_bulk_ticket
        # Many phones can share an address, and each registers again whenever it loads the page.
        self._count_request(offered_ticket if is_confirmed else get_client_address(request))
        validate_language(subscription.language)
        origin = find_push_service(self._config, subscription.endpoint)
        area, *further_areas = dict.fromkeys(
            Area.from_position(*item).center for item in (subscription.area, *subscription.further_areas)
        )
        (recipient := Recipient(subscription)).renew_agreement()
        if not is_confirmed:
            await self._send_notification(self._confirmation, recipient, origin)
        is_bulk = not has_ticket and not self._take_quota(get_client_network(request))
        # A withdrawn code must not keep a page from registering again.
        code = subscription.priority_code if subscription.priority_code in self._config.priority_codes else ""
        await self._store.save_subscription(
            msgspec.structs.replace(
                subscription,
                area=area,
                further_areas=tuple(further_areas),
                is_bulk=is_bulk,
                priority_code=code,
            )
        )
        return tickets[is_bulk]

    def _compute_tickets(self, subscription: PushSubscription) -> list[str]:
        return [self._signer.compute_ticket(prefix + subscription.endpoint) for prefix in ("", "bulk ")]

    def _take_quota(self, network: str) -> bool:
        return (
            next(self._quota_counters.setdefault(network, itertools.count())) < DAILY_SUBSCRIPTION_COUNT_MAX
        )

    async def _send_notification(self, notification: Notification, recipient: Recipient, origin: str) -> None:
        async with aiohttp.request(
            "POST",
            URL(recipient.subscription.endpoint, encoded=True),
            data=recipient.encrypt_payload(notification.payloads),
            headers=notification.build_headers(self._signer, origin, _MESSAGE_TTL_S),
            timeout=aiohttp.ClientTimeout(REQUEST_TIMEOUT_S),
            allow_redirects=False,
        ) as response:
            self._refusals.record_response(origin, response.status)
            if response.status in TEMPORARY_PUSH_STATUSES:
                response.raise_for_status()
            # Only an endpoint that has accepted a confirmation is known not to be invented.
            has_expired = response.status == HTTPStatus.NOT_FOUND and notification is not self._confirmation
            if has_expired or response.status == HTTPStatus.GONE:
                raise web.HTTPGone(text="the push service has ended this subscription; subscribe again")
            if response.status >= HTTPStatus.MULTIPLE_CHOICES:
                raise ValueError(f"endpoint: its push service answered with status {response.status}")
