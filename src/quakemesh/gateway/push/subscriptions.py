"""Push subscriptions, and their durable store in the catalog."""

import functools
import hashlib
import re
from collections.abc import AsyncIterator
from typing import Annotated

import aiohttp
import msgspec

from quakemesh.gateway.config import PushConfig

_STORE_PATH = "/v1/push-subscriptions"
_STORE_TIMEOUT_S = 10.0
_ID_DIGIT_COUNT = 32
# Stricter than any URL parser, so that no HTTP client can read another host in an endpoint.
_ORIGIN_PATTERN = re.compile(r"https?://[a-z0-9.-]+(:[0-9]+)?(?=/|\Z)")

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


def compute_subscription_id(endpoint: str) -> str:
    return hashlib.sha256(endpoint.encode()).hexdigest()[:_ID_DIGIT_COUNT]


@functools.cache
def _compile_service_pattern(service_origin: str) -> re.Pattern[str]:
    return re.compile(re.escape(service_origin.lower().rstrip("/")).replace(r"\*", "[a-z0-9-]+"))


def find_push_service(config: PushConfig, endpoint: str) -> str:
    """Return the origin of `endpoint`, or raise ValueError if it matches none of `service_origins`.

    Anyone can register an endpoint, so without this check a gateway would post to any address on request.
    """
    match = _ORIGIN_PATTERN.match(endpoint)
    if match and any(_compile_service_pattern(item).fullmatch(match[0]) for item in config.service_origins):
        return match[0]
    raise ValueError("endpoint: not at a known push service")


class SubscriptionStore:
    """Methods raise aiohttp.ClientError or TimeoutError if the catalog is unavailable."""

    def __init__(self, config: PushConfig) -> None:
        self._url = config.catalog_url.rstrip("/") + _STORE_PATH
        self._headers = {"Authorization": f"Bearer {config.catalog_token}"}

    async def save_subscription(self, subscription: PushSubscription) -> None:
        await self._send_request(
            "PUT", f"/{compute_subscription_id(subscription.endpoint)}", msgspec.json.encode(subscription)
        )

    async def delete_subscription(self, endpoint: str) -> None:
        await self._send_request("DELETE", f"/{compute_subscription_id(endpoint)}")

    async def read_shard(self, shard_index: int, shard_count: int) -> AsyncIterator[str]:
        """Yield the JSON of each subscription in one of `shard_count` equal ranges of IDs."""
        start, end = (16**_ID_DIGIT_COUNT * index // shard_count for index in (shard_index, shard_index + 1))
        query = f"?after={start - 1:0{_ID_DIGIT_COUNT}x}" if start else ""
        while rows := msgspec.json.decode(await self._send_request("GET", query), type=list[tuple[str, str]]):
            for subscription_id, data in rows:
                if int(subscription_id, 16) >= end:
                    return
                yield data
            query = f"?after={rows[-1][0]}"

    async def _send_request(self, method: str, suffix: str, body: bytes | None = None) -> bytes:
        timeout = aiohttp.ClientTimeout(_STORE_TIMEOUT_S)
        async with aiohttp.request(
            method,
            self._url + suffix,
            data=body,
            headers=self._headers,
            timeout=timeout,
            raise_for_status=True,
        ) as response:
            return await response.read()
