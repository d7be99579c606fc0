"""Push subscriptions, and their durable store in the catalog."""

import asyncio
import enum
import functools
import hashlib
import math
import random
import re
import time
from collections.abc import AsyncIterator, Callable, Collection, Mapping
from http import HTTPStatus
from typing import Annotated

import aiohttp
import msgspec
from nacl.exceptions import CryptoError

from quakemesh.gateway.config import PushConfig
from quakemesh.gateway.push.authorization import Authorizer

INITIAL_CURSOR = "0-0"
"""That of a catalog that has never recorded a change."""

_COPY_BYTES_MAX = 128 * 1024
"""For each request, which is one transaction of the catalog. Escaping can double it."""
_STORE_PATH = "/v1/push-subscriptions"
_STORE_TIMEOUT_S = 10.0
_DOWNLOAD_INTERVAL_S = 24 * 3600.0
"""A whole download also finds what was changed in the database directly."""
_ID_DIGIT_COUNT = 32
_ID_COUNT: int = 16**_ID_DIGIT_COUNT
# Stricter than any URL parser, so that no HTTP client can read another host in an endpoint.
_ORIGIN_PATTERN = re.compile(r"https?://[a-z0-9.-]+(:[0-9]+)?(?=/|\Z)")

_Id = Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-f]{32}\Z")]
Endpoint = Annotated[str, msgspec.Meta(pattern=r"\A[!-~]{1,2048}\Z")]


class PushSubscription(msgspec.Struct, frozen=True, gc=False, omit_defaults=True):
    """`area` is the latitude and longitude of an `Area`'s center. The keys are base64url, as in browsers."""

    endpoint: Endpoint
    p256dh: Annotated[str, msgspec.Meta(max_length=88)]
    auth: Annotated[str, msgspec.Meta(max_length=24)]
    area: tuple[float, float]
    language: str
    is_bulk: bool = False
    """Whether its network had exceeded its daily quota when it was registered. It is then served last."""
    priority_code: str = ""
    """One of `PushConfig.priority_codes`, when it was registered."""
    further_areas: Annotated[tuple[tuple[float, float], ...], msgspec.Meta(max_length=2)] = ()
    """Those of the resident's other places."""

    @property
    def id(self) -> str:
        return compute_subscription_id(self.endpoint)


class Tier(enum.IntEnum):
    """The lowest gets each message first."""

    PRIORITY = enum.auto()
    DEFAULT = enum.auto()
    BULK = enum.auto()


def get_tier(config: PushConfig, subscription: PushSubscription) -> Tier:
    if subscription.priority_code in config.priority_codes:
        return Tier.PRIORITY
    return Tier.BULK if subscription.is_bulk else Tier.DEFAULT


def compute_subscription_id(endpoint: str) -> str:
    return hashlib.sha256(endpoint.encode()).hexdigest()[:_ID_DIGIT_COUNT]


def find_shard_index(subscription_id: str, shard_count: int) -> int:
    return ((int(subscription_id, 16) + 1) * shard_count - 1) // _ID_COUNT


@functools.lru_cache(256)
def find_service_origin(service_origins: tuple[str, ...], origin: str) -> str | None:
    """Return the first of `service_origins` that matches `origin`."""
    for item in service_origins:
        if re.fullmatch(re.escape(item.lower().rstrip("/")).replace(r"\*", "[a-z0-9-]+"), origin):
            return item
    return None


def find_push_service(config: PushConfig, endpoint: str) -> str:
    """Return the origin of `endpoint`, or raise ValueError if it matches none of `service_origins`.

    Anyone can register an endpoint, so without this check a gateway would post to any address on request.
    """
    match = _ORIGIN_PATTERN.match(endpoint)
    if match and find_service_origin(config.service_origins, match[0]):
        return match[0]
    raise ValueError("endpoint: not at a known push service")


class LostHistoryError(Exception):
    """The catalog has been restored or replaced, and lacks changes up to the store's cursor."""


class SubscriptionStore:
    """Methods raise aiohttp.ClientError or TimeoutError if the catalog is unavailable."""

    def __init__(self, config: PushConfig) -> None:
        self._url = config.catalog_url.rstrip("/") + _STORE_PATH
        self._authorizer = Authorizer(config)
        self.cursor: str | None = None
        """The changes up to it have been passed on."""
        self.reset_count = 0
        self._download_time = -math.inf
        self._download_interval_s = _DOWNLOAD_INTERVAL_S * random.uniform(0.5, 1.0)

    async def save_subscription(self, subscription: PushSubscription) -> None:
        await self._send_request(
            "PUT", f"/{compute_subscription_id(subscription.endpoint)}", msgspec.json.encode(subscription)
        )

    async def delete_subscription(self, endpoint: str) -> None:
        await self._send_request("DELETE", f"/{compute_subscription_id(endpoint)}")

    async def restore_subscriptions(self, subscriptions: Mapping[str, PushSubscription]) -> None:
        """Return the copies at `cursor` to the catalog, by ID. It keeps what has changed there since."""
        rows, size = [], 0
        for count, key in enumerate(sorted(subscriptions), start=1):
            rows.append((key, data := msgspec.json.encode(subscriptions[key]).decode()))
            if (size := size + len(key) + len(data)) >= _COPY_BYTES_MAX or count == len(subscriptions):
                await self._send_request("PUT", f"/copies/{self.cursor}", msgspec.json.encode(rows))
                rows, size = [], 0

    def reset_cursor(self) -> None:
        """`apply_changes` then asks for `read_pages`."""
        self.cursor, self._download_time = None, -math.inf
        self.reset_count += 1

    async def read_pages(self, shard_indexes: Collection[int], shard_count: int) -> AsyncIterator[list[str]]:
        """Yield the JSON of the subscriptions in some of `shard_count` equal ranges of IDs.

        `apply_changes` may be called between the pages. The download is void if that resets the cursor.
        """
        reset_count, last_id, selected = self.reset_count, -1, set(shard_indexes)
        for shard_index in sorted(selected):
            start, end = (_ID_COUNT * index // shard_count for index in (shard_index, shard_index + 1))
            while (last_id := max(last_id, start - 1)) < end - 1:
                query = f"?after={last_id:0{_ID_DIGIT_COUNT}x}" if last_id >= 0 else ""
                body, page_cursor = await self._send_request("GET", query)
                rows = msgspec.json.decode(body, type=list[tuple[_Id, str]])
                self.cursor = self.cursor or page_cursor
                last_id = int(rows[-1][0], 16) if rows else _ID_COUNT
                yield [data for key, data in rows if find_shard_index(key, shard_count) in selected]
        if reset_count == self.reset_count:
            self._download_time = time.monotonic()

    async def apply_changes(self, apply_page: Callable[[dict[str, str | None]], None]) -> bool:
        """Pass on the JSON by ID, or None for a deletion. Return False if `read_pages` is needed too.

        Raises LostHistoryError, and then keeps the cursor for `restore_subscriptions`.
        """
        while self.cursor is not None:
            try:
                body, _ = await self._send_request("GET", f"/changes/{self.cursor}")
            except aiohttp.ClientResponseError as error:
                if error.status != HTTPStatus.GONE:
                    raise
                if "Lost-History" in (error.headers or ()):
                    raise LostHistoryError from error
                self.reset_cursor()
                break
            self.cursor, rows = msgspec.json.decode(body, type=tuple[str, list[tuple[_Id, str | None]]])
            if not rows:
                return time.monotonic() < self._download_time + self._download_interval_s
            apply_page(dict(rows))
        return False

    async def _send_request(
        self, method: str, suffix: str, body: bytes | None = None
    ) -> tuple[bytes, str | None]:
        """Return the response's body and cursor."""
        async with asyncio.timeout(_STORE_TIMEOUT_S):
            authorization, box = await self._authorizer.create_header(method, _STORE_PATH + suffix)
        async with aiohttp.request(
            method,
            self._url + suffix,
            data=body and bytes(box.encrypt(body)),
            headers={"Authorization": authorization},
            timeout=aiohttp.ClientTimeout(_STORE_TIMEOUT_S),
            raise_for_status=True,
        ) as response:
            content = await response.read()
        try:
            return box.decrypt(content) if method == "GET" else b"", response.headers.get("Change-Cursor")
        except CryptoError as error:
            raise aiohttp.ClientPayloadError(
                "the response is not encrypted with the request's key"
            ) from error
