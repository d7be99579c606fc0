"""Which gateways hold the backups of a gateway's pages. `web/resident/gateways.js` has the same rule."""

import math
from collections.abc import Sequence

_OFFSETS = (0.13, 0.38, 0.71)
"""Shares of a domain's list. They are uneven, so that no few gateways hold all of one another's backups."""


def assign_partners(domains: Sequence[Sequence[str]]) -> dict[str, frozenset[str]]:
    """Return the partners of each URL. In domains of equal size, it has up to three in each other one."""
    return {
        url: frozenset(
            others[(position + int(offset * len(others))) % len(others)]
            for others in domains
            if others is not urls
            for position in range(
                index * len(others) // len(urls), math.ceil((index + 1) * len(others) / len(urls))
            )
            for offset in _OFFSETS
        )
        for urls in domains
        for index, url in enumerate(urls)
    }
