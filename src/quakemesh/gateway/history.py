"""The recent alert versions and explanations of a gateway."""

import itertools
import math

import msgspec
from cachetools import FIFOCache

from quakemesh.mesh.effects import Delivery
from quakemesh.protocol.alerts import Certificate
from quakemesh.protocol.explanations import SignedExplanation
from quakemesh.seismology.tracking.events import are_separate_sources, find_same_quake

EVENT_COUNT_MAX = 128
"""A stream can replay the newest version and the explanation of this many events."""

VERSION_COUNT_MAX = 1024
"""Of older versions, the history keeps only the newest of each event."""


class PastDelivery(Delivery, frozen=True):
    """A version that the gateway restored, or received too late for a warning. It never sounds an alarm."""

    deadline: float = -math.inf


class RestoredDelivery(PastDelivery, frozen=True):
    """A version from the history file. The source may yet prove it live."""


class RestoredExplanation(SignedExplanation, frozen=True):
    """From the history file. Sending it again could undo a correction that this gateway has missed."""


class WithheldAlert(msgspec.Struct, frozen=True):
    """A version of an event from shadow mode. No subscriber or output gets it."""

    certificate: Certificate


class History:
    def __init__(self) -> None:
        self.deliveries: list[Delivery] = []
        self._versions: dict[str, dict[int, Delivery]] = {}
        """The same, by event ID and version."""
        self.explanations: FIFOCache[str, SignedExplanation] = FIFOCache(EVENT_COUNT_MAX)
        self.withheld: FIFOCache[str, WithheldAlert] = FIFOCache(EVENT_COUNT_MAX)
        """Both hold the newest of each event ID."""

    def find_warning_id(self, event_ids: set[str]) -> str | None:
        """Return the warning that any of `event_ids` belongs to."""
        for delivery in self.deliveries:
            if delivery.certificate.alert.related_event_ids & event_ids:
                return delivery.warning_id
        return None

    def is_new(self, update: SignedExplanation) -> bool:
        return update.replaces(self.explanations.get(update.explanation.event_id))

    def has_event(self, event_id: str) -> bool:
        return event_id in self._versions

    def is_newest(self, delivery: Delivery) -> bool:
        return self._find_newest(delivery.certificate.alert.event_id) is delivery

    def admit_delivery(self, delivery: Delivery) -> Delivery | None:
        """Return what to publish for `delivery`, whose source may have restarted or may repeat itself."""
        alert = delivery.certificate.alert
        if (newest := self._find_newest(alert.event_id)) is None:
            warning_id = (
                self.find_warning_id(delivery.event_ids)
                or self._match_past_quake(delivery)
                or delivery.warning_id
            )
            return msgspec.structs.replace(delivery, warning_id=warning_id)
        known, warning_id = newest.certificate.alert, newest.warning_id
        if isinstance(newest, PastDelivery) and warning_id == alert.event_id:
            # The source compares an ID with other quakes only once it delivers a version.
            if delivery.warning_id != warning_id and not isinstance(delivery, PastDelivery):
                warning_id = self.find_warning_id({delivery.warning_id}) or warning_id
            else:
                warning_id = self._match_past_quake(delivery) or warning_id
        if alert.version > known.version or isinstance(delivery, PastDelivery):
            is_repeated = alert.version in self._versions[alert.event_id]
            return None if is_repeated else msgspec.structs.replace(delivery, warning_id=warning_id)
        if isinstance(newest, PastDelivery) and known.status == "active":
            deadline = delivery.deadline + known.expiry_time - alert.expiry_time
            return Delivery(newest.certificate, warning_id, deadline)
        return None

    def add_delivery(self, delivery: Delivery) -> None:
        """Keep each version once, and those of one event in increasing order."""
        alert = delivery.certificate.alert
        self.withheld.pop(alert.event_id, None)
        versions = self._versions.setdefault(alert.event_id, {})
        next_version = min((version for version in versions if version >= alert.version), default=None)
        if next_version is None:
            self.deliveries.append(delivery)
        else:
            successor = versions[next_version]
            index = next(index for index, known in enumerate(self.deliveries) if known is successor)
            self.deliveries[index : index + (next_version == alert.version)] = [delivery]
        versions[alert.version] = delivery
        if len(self.deliveries) > VERSION_COUNT_MAX + EVENT_COUNT_MAX:
            self._evict_delivery()

    def _match_past_quake(self, delivery: Delivery) -> str | None:
        """Return the warning that the source would have named if it had delivered the past versions too."""
        alert = delivery.certificate.alert
        if isinstance(delivery, PastDelivery) or alert.drill:
            return None
        newest = [
            versions[max(versions)] for key, versions in self._versions.items() if key != alert.event_id
        ]
        ended_ids = {item.warning_id for item in newest if item.certificate.alert.status == "cancelled"}
        candidates = (
            (item.warning_id, item.certificate.alert.solution)
            for item in newest
            if isinstance(item, PastDelivery)
            and not item.certificate.alert.drill
            and item.warning_id not in ended_ids
            and not are_separate_sources(item.certificate.alert.solution, alert.solution)
        )
        return find_same_quake(alert.solution, candidates)

    def _find_newest(self, event_id: str) -> Delivery | None:
        versions = self._versions.get(event_id)
        return versions[max(versions)] if versions else None

    def _evict_delivery(self) -> None:
        oldest = itertools.islice(enumerate(self.deliveries), EVENT_COUNT_MAX + 1)
        index = next((index for index, delivery in oldest if not self.is_newest(delivery)), 0)
        alert = self.deliveries.pop(index).certificate.alert
        del self._versions[alert.event_id][alert.version]
        if not self._versions[alert.event_id]:
            del self._versions[alert.event_id]
