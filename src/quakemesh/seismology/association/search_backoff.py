"""Defers the search among picks of a coda that a recent search has refused by a wide margin."""

from collections import deque
from typing import NamedTuple

from quakemesh.seismology.classification.decision_rule import Verdict
from quakemesh.seismology.types import FloatArray

_DELAY_S = 0.5
_CHANGED_SHARE_MAX = 0.3
_ENTRY_COUNT_MAX = 4


class _Entry(NamedTuple):
    time: float
    arrival_times: frozenset[float]
    verdict: Verdict


class SearchBackoff:
    """Growing shaking triggers some pickers again, and each of their updates would cost up to four fits."""

    def __init__(self) -> None:
        self._entries: deque[_Entry] = deque(maxlen=_ENTRY_COUNT_MAX)

    def add_refusal(self, arrival_times: FloatArray, verdict: Verdict, now: float) -> None:
        self._entries.append(_Entry(now, frozenset(arrival_times.tolist()), verdict))

    def find_verdict(self, arrival_times: FloatArray, now: float) -> Verdict | None:
        """Return the verdict of a recent refusal of nearly the same picks."""
        times = set(arrival_times.tolist())
        for entry in reversed(self._entries):
            changed_share = len(times ^ entry.arrival_times) / len(entry.arrival_times)
            if 0 <= now - entry.time < _DELAY_S and changed_share < _CHANGED_SHARE_MAX:
                return entry.verdict
        return None

    def clear(self) -> None:
        self._entries.clear()
