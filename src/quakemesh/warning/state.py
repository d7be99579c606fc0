"""What is known about one warning. Every signed version is complete, so only the newest of each ID counts."""

import math
from functools import cached_property
from typing import Self

import msgspec

from quakemesh.protocol.alerts import Alert, Certificate
from quakemesh.protocol.explanations import SignedExplanation

_SAME_ORIGIN_INTERVAL_S_MAX = 2.0


class AlertVersion(msgspec.Struct, frozen=True):
    """A verified certificate. It can start an alarm until the uptime `deadline`, which is -inf if unknown."""

    certificate: Certificate
    deadline: float = -math.inf
    is_released: bool = False
    """A later roster than the committee's has overruled `Alert.is_shadow`."""

    @property
    def alert(self) -> Alert:
        return self.certificate.alert

    @property
    def is_shadow(self) -> bool:
        return self.alert.is_shadow and not self.is_released

    def is_live(self, now: float) -> bool:
        return self.alert.status == "active" and now <= self.deadline


class WarningState(msgspec.Struct, frozen=True, dict=True):
    """One quake or drill. `versions` has the newest of each of its event IDs, and is sorted by ID.

    `warning_id` is the first ID that was received. If two warnings prove to be one, the lower ID remains.
    """

    warning_id: str
    versions: tuple[AlertVersion, ...]
    explanation: SignedExplanation | None = None

    @cached_property
    def event_ids(self) -> frozenset[str]:
        """Includes the IDs that are known only from links."""
        return frozenset((self.warning_id,)).union(*(item.alert.related_event_ids for item in self.versions))

    @property
    def is_shadow(self) -> bool:
        return all(item.is_shadow for item in self.versions)

    @property
    def is_cancelled(self) -> bool:
        return not self.list_open_versions()

    @property
    def latest(self) -> AlertVersion:
        """The version to display: the last cancellation if no ID is open, or else the last active one."""
        candidates = self.list_open_versions() or self.list_cancellations()
        return max(candidates, key=lambda item: (item.alert.status == "active", item.alert.issued_time_ms))

    def is_live(self, version: AlertVersion, now: float) -> bool:
        """Unlike `version.is_live`, it is false once the cancellation of a duplicate ID has ended it."""
        return version.is_live(now) and version in self.list_open_versions()

    def list_cancellations(self) -> list[AlertVersion]:
        return [item for item in self.versions if item.alert.status == "cancelled"]

    def list_open_versions(self) -> list[AlertVersion]:
        """Return the versions that no cancellation ends.

        A cancellation ends the IDs that signed links connect with it, and those with the same origin time.
        Any other ID is in this warning only by the receiver's estimate, and may be a real quake.
        """
        ended = self.list_cancellations()
        remaining = [item for item in self.versions if item.alert.status != "cancelled"]
        for version in ended:
            ended += (duplicates := [item for item in remaining if _is_duplicate(item.alert, version.alert)])
            remaining = [item for item in remaining if item not in duplicates]
        return remaining

    def clear_deadlines(self) -> Self:
        """Return the state to store. A deadline has no meaning for another process."""
        versions = tuple(msgspec.structs.replace(item, deadline=-math.inf) for item in self.versions)
        return msgspec.structs.replace(self, versions=versions)


def merge_states(first: WarningState, second: WarningState) -> WarningState:
    """Return what both states say about one warning. Commutative, associative and idempotent."""
    ranked_versions = sorted((*first.versions, *second.versions), key=_rank_version)
    newest_versions = {item.alert.event_id: item for item in ranked_versions}
    explanations = filter(None, (first.explanation, second.explanation))
    return WarningState(
        min(first.warning_id, second.warning_id),
        tuple(newest_versions.values()),
        max(explanations, key=lambda item: (item.explanation.issued_time_ms, item.signature), default=None),
    )


def _rank_version(item: AlertVersion) -> tuple[str, int, bool, float, bytes]:
    """The encoding only orders two certificates of one version, which can have different signers."""
    alert = item.alert
    return (
        alert.event_id,
        alert.version,
        item.is_released,
        item.deadline,
        msgspec.msgpack.encode(item.certificate),
    )


def has_same_origin(first: Alert, second: Alert) -> bool:
    return abs(first.solution.origin_time - second.solution.origin_time) <= _SAME_ORIGIN_INTERVAL_S_MAX


def _is_duplicate(first: Alert, second: Alert) -> bool:
    return not first.related_event_ids.isdisjoint(second.related_event_ids) or has_same_origin(first, second)
