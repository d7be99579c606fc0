"""Push subscriptions, and their durable store in the catalog."""

import hashlib
from collections.abc import AsyncIterator
from typing import Annotated

import aiohttp
import http_ece
import msgspec
from cryptography.hazmat.primitives.asymmetric import ec
from jwt.utils import base64url_decode
from yarl import URL

from quakemesh.gateway.config import PushConfig

_STORE_PATH = "/v1/push-subscriptions"
_STORE_TIMEOUT_S = 10.0
_ID_DIGIT_COUNT = 32
_AUTH_SECRET_BYTES = 16

Endpoint = Annotated[str, msgspec.Meta(pattern=r"\A[!-~]{1,2048}\Z")]


class PushSubscription(msgspec.Struct, frozen=True, gc=False):
    """`area` is the latitude and longitude of an `Area`'s center. The keys are base64url, as in browsers."""

    endpoint: Endpoint
    p256dh: Annotated[str, msgspec.Meta(max_length=88)]
    auth: Annotated[str, msgspec.Meta(max_length=24)]
    area: tuple[float, float]
    language: str

    def encrypt_payload(self, payload: bytes) -> bytes:
        """Encrypt as RFC 8291 describes. Raises ValueError if a key is invalid."""
        auth_secret = base64url_decode(self.auth)
        if len(auth_secret) != _AUTH_SECRET_BYTES:
            raise ValueError(f"auth: expected {_AUTH_SECRET_BYTES} bytes")
        ephemeral_key = ec.generate_private_key(ec.SECP256R1())
        return bytes(
            http_ece.encrypt(
                payload, private_key=ephemeral_key, dh=base64url_decode(self.p256dh), auth_secret=auth_secret
            )
        )


def compute_subscription_id(endpoint: str) -> str:
    return hashlib.sha256(endpoint.encode()).hexdigest()[:_ID_DIGIT_COUNT]


def find_push_service(config: PushConfig, endpoint: str) -> str:
    """Return the entry of `service_origins` that `endpoint` belongs to, or raise ValueError.

    Anyone can register an endpoint, so without this check a gateway would post to any address on request.
    """
    url = URL(endpoint)
    for origin in config.service_origins:
        service = URL(origin)
        if (url.scheme, url.port, url.user, url.password) == (
            service.scheme,
            service.port,
            None,
            None,
        ) and f".{url.host}".endswith(f".{service.host}"):
            return origin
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
