"""Which gateways a simulated page's streams use: the port of `web/resident/gateways.js`."""

import itertools
from collections.abc import Iterable, Sequence
from typing import NamedTuple
from urllib.parse import quote

from quakemesh.protocol.roster import Address

_RETURN_FAILURE_COUNT = 3


class Gateway(NamedTuple):
    address: Address
    domain: str | None = None
    url: str = ""
    partners: frozenset[str] = frozenset()
    """The URLs of the gateways that watch this one."""


class GatewayChoice:
    """`ranking` is the page's order of preference. `current` has the gateway of each stream."""

    __slots__ = ("_failed", "_has_domains", "_order", "_ranking", "current", "failure_counts")

    def __init__(self, ranking: Sequence[Gateway]) -> None:
        self._ranking = self._order = ranking
        self._failed: frozenset[Gateway] = frozenset()
        self._has_domains = any(gateway.domain != ranking[0].domain for gateway in ranking)
        self.current, self.failure_counts = [ranking[0]], [0, 0]
        if len(ranking) > 1:
            self.current.append(self.find_preferred(1))

    @property
    def is_first_down(self) -> bool:
        return self.failure_counts[0] > 1

    def is_allowed(self, index: int, gateway: Gateway) -> bool:
        if len(self._ranking) == 1:
            return True
        other = self.current[1 - index]
        return gateway.domain != other.domain if self._has_domains else gateway != other

    def find_preferred(self, index: int) -> Gateway:
        allowed = (gateway for gateway in self._ranking if self.is_allowed(index, gateway))
        first = next(allowed)
        return (index and self._find_partner(index, itertools.chain([first], allowed))) or first

    def find_alternative(self, index: int) -> Gateway | None:
        count = self.failure_counts[index]
        is_return_due = count > 0 and count % _RETURN_FAILURE_COUNT == 0
        if is_return_due and (preferred := self.find_preferred(index)) != self.current[index]:
            return preferred
        others = [
            item for item in self._order if item != self.current[index] and self.is_allowed(index, item)
        ]
        untried = (gateway for gateway in others if gateway not in self._failed)
        return self._find_partner(index, untried) or next(iter(others), None)

    def _find_partner(self, index: int, gateways: Iterable[Gateway]) -> Gateway | None:
        """Return the first with which the backup's gateway would watch that of the first stream."""
        if index == 0:
            return next((item for item in gateways if self.current[1].url in item.partners), None)
        return next((item for item in gateways if item.url in self.current[0].partners), None)

    def record_failure(self, failed: Gateway) -> None:
        self._failed |= {failed}
        if failed in self.current:
            self.failure_counts[self.current.index(failed)] += 1
        self._order = sorted(self._order, key=lambda item: (item == failed, item.domain == failed.domain))

    def is_spare(self, index: int, has_other_stream: bool) -> bool:
        return has_other_stream or (index == 1 and not self.is_first_down)

    def format_role(self, index: int) -> str:
        _, domain, url, _ = self.current[0]
        label = "" if domain is None else f"&first_url={quote(url, safe='')}"
        return "" if index == 0 else f"&backup=true{label}"
