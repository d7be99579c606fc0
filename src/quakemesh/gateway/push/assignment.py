"""Shares the subscriptions among the gateways of `[[page.domain]]` and their cores, with no coordinator.

Each range of IDs ranks the gateways by a hash, and goes to the first and to the next in another domain. A
gateway that is added or removed therefore changes at most one of the two senders of any subscription.
"""

import hashlib

import numpy as np
from msgspec.structs import replace

from quakemesh.gateway.config import GatewayConfig, PushConfig

RANGE_COUNT = 4096


def plan_senders(config: GatewayConfig) -> dict[int, PushConfig]:
    """Return the configuration of each sender process, by its shard index."""
    if (push := config.push) is None:
        return {}
    if push.gateway_url is None:
        return dict.fromkeys(
            range(push.shard_count) if push.shard_indexes is None else push.shard_indexes, push
        )
    parts = np.array_split(_list_ranges(config, push.gateway_url), config.worker_count or 1)
    return {
        index: replace(push, shard_count=RANGE_COUNT, shard_indexes=tuple(part.tolist()))
        for index, part in enumerate(parts)
        if len(part)
    }


def _list_ranges(config: GatewayConfig, own_url: str) -> list[int]:
    urls = [url.rstrip("/") for url in config.page.peer_urls]
    digests = b"".join(hashlib.shake_128(url.encode()).digest(8 * RANGE_COUNT) for url in urls)
    scores = np.frombuffer(digests, ">u8").reshape(len(urls), RANGE_COUNT)
    names = [domain.name for domain in config.page.domain for _ in domain.urls]
    domains = np.array(names if len(config.page.domain) > 1 else urls)
    firsts = scores.argmax(axis=0)
    seconds = np.where(domains[:, np.newaxis] == domains[firsts], 0, scores).argmax(axis=0)
    own_index = urls.index(own_url.rstrip("/"))
    return [int(index) for index in np.flatnonzero((firsts == own_index) | (seconds == own_index))]
