"""Which gateways a simulated page's streams use: the port of `web/resident/gateways.js`."""

import random
from collections.abc import Sequence
from typing import NamedTuple
from urllib.parse import quote

from quakemesh.protocol.roster import Address


class Gateway(NamedTuple):
    address: Address
    domain: str | None = None
    url: str = ""


def rank_gateways(first: Gateway, domains: Sequence[Sequence[Gateway]]) -> list[Gateway]:
    """Return a random ranking that begins with `first` and its partners."""
    siblings = next(gateways for gateways in domains if gateways[0].domain == first.domain)
    point = (siblings.index(first) + random.random()) / len(siblings)
    partners = [gateways[int(point * len(gateways))] for gateways in domains if gateways is not siblings]
    others = list(set().union(*domains).difference(partners, [first]))
    return [first, *random.sample(partners, len(partners)), *random.sample(others, len(others))]


class GatewayChoice:
    """`ranking` is the page's order of preference. `current` has the gateway of each stream."""

    __slots__ = ("_has_domains", "_order", "_ranking", "current")

    def __init__(self, ranking: Sequence[Gateway]) -> None:
        self._ranking = self._order = ranking
        self._has_domains = any(gateway.domain != ranking[0].domain for gateway in ranking)
        self.current = [ranking[0]]
        if len(ranking) > 1:
            self.current.append(self.find_preferred(1))

    def is_allowed(self, index: int, gateway: Gateway) -> bool:
        if len(self._ranking) == 1:
            return True
        other = self.current[1 - index]
        return gateway.domain != other.domain if self._has_domains else gateway != other

    def find_preferred(self, index: int) -> Gateway:
        return next(gateway for gateway in self._ranking if self.is_allowed(index, gateway))

    def find_alternative(self, index: int) -> Gateway | None:
        others = (gateway for gateway in self._order if gateway != self.current[index])
        return next((gateway for gateway in others if self.is_allowed(index, gateway)), None)

    def record_failure(self, failed: Gateway) -> None:
        self._order = sorted(self._order, key=lambda item: (item == failed, item.domain == failed.domain))

    def format_role(self, index: int) -> str:
        _, domain, url = self.current[0]
        label = "" if domain is None else f"&first_url={quote(url, safe='')}"
        return "" if index == 0 else f"&backup=true{label}"
