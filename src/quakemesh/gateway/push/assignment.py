"""Shares the subscriptions among the gateways of `[[page.domain]]` and their cores, with no coordinator.

Each range of IDs ranks the gateways by a hash, and goes to the first and to the next in another domain. A
gateway that is added or removed therefore changes at most one of the two senders of any subscription.
"""

import hashlib

import numpy as np
from msgspec.structs import replace

from quakemesh.gateway.config import GatewayConfig, PushConfig

RANGE_COUNT = 4096

RangeRoles = dict[int, frozenset[str]]
"""By range, the URLs of the first sender's domain. That set is empty where this gateway is the first."""


def plan_senders(config: GatewayConfig) -> dict[int, PushConfig]:
    """Return the configuration of each sender process, by its shard index."""
    if (push := config.push) is None:
        return {}
    if not push.is_shared:
        return dict.fromkeys(
            range(push.shard_count) if push.shard_indexes is None else push.shard_indexes, push
        )
    parts = np.array_split(list(assign_ranges(config)), config.worker_count or 1)
    return {
        index: replace(push, shard_count=RANGE_COUNT, shard_indexes=tuple(part.tolist()))
        for index, part in enumerate(parts)
        if len(part)
    }


def assign_ranges(config: GatewayConfig) -> RangeRoles:
    """Return this gateway's ranges, which are none without `push.is_shared`."""
    if config.push is None or not config.push.is_shared or config.page.gateway_url is None:
        return {}
    urls = [url.rstrip("/") for url in config.page.peer_urls]
    digests = b"".join(hashlib.shake_128(url.encode()).digest(8 * RANGE_COUNT) for url in urls)
    scores = np.frombuffer(digests, ">u8").reshape(len(urls), RANGE_COUNT)
    names = [domain.name for domain in config.page.domain for _ in domain.urls]
    domains = np.array(names if len(config.page.domain) > 1 else urls)
    firsts = scores.argmax(axis=0)
    seconds = np.where(domains[:, np.newaxis] == domains[firsts], 0, scores).argmax(axis=0)
    own_index = urls.index(config.page.gateway_url.rstrip("/"))
    domain_urls = [frozenset(np.compress(domains == domain, urls).tolist()) for domain in domains]
    domain_urls[own_index] = frozenset()
    own_ranges = np.flatnonzero((firsts == own_index) | (seconds == own_index)).tolist()
    return {index: domain_urls[firsts[index]] for index in own_ranges}
