"""Which gateways a simulated page's streams use: the port of `web/resident/gateways.js`."""

from collections.abc import Sequence
from typing import NamedTuple

from quakemesh.protocol.roster import Address


class Gateway(NamedTuple):
    address: Address
    domain: str | None = None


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
        domain = self.current[0].domain
        return "" if index == 0 else "&backup=true" + ("" if domain is None else f"&first_domain={domain}")
