"""The last check before an alert reaches a person: version order, expiry, and one warning per quake."""

from typing import NamedTuple

from quakemesh.protocol.alerts import Alert
from quakemesh.seismology.tracking.events import are_separate_sources, find_same_quake, is_same_p_wave

REMEMBERED_EVENT_COUNT_MAX = 4096
# Each new ID is compared with all of these.
_COMPARED_EVENT_COUNT_MAX = 128


class _Entry(NamedTuple):
    version: int
    warning_id: str | None


class DeliveryFilter:
    """Used by nodes, gateways and subscribers on alerts that they have already verified."""

    def __init__(self) -> None:
        self._entries: dict[str, _Entry] = {}
        self._latest_warnings: dict[str, tuple[Alert, str]] = {}

    def admit(self, alert: Alert, now: float) -> str | None:
        """Return the `warning_id` under which to deliver `alert`, or None to drop it.

        The `warning_id` is the first event ID that was delivered for the same quake. Only an active,
        unexpired alert starts a warning; any higher version continues one.
        """
        previous = self._entries.get(alert.event_id)
        # An equal version passes only if it was not delivered.
        if previous and (alert.version, True) <= (previous.version, previous.warning_id is not None):
            return None
        warning_id = self.get_warning_id(alert.event_id) or self._find_related_warning(alert)
        if warning_id is None and alert.is_live(now):
            warning_id = alert.event_id
        self._entries[alert.event_id] = _Entry(alert.version, warning_id)
        if len(self._entries) > REMEMBERED_EVENT_COUNT_MAX:
            del self._entries[next(iter(self._entries))]
        if warning_id is not None and not alert.drill:
            warnings = self._latest_warnings
            warnings[alert.event_id] = alert, warning_id
            if len(warnings) > _COMPARED_EVENT_COUNT_MAX:
                # The merges of old quakes must not displace the one that is in progress.
                del warnings[min(warnings, key=lambda event_id: warnings[event_id][0].solution.origin_time)]
        return warning_id

    def restore_version(self, alert: Alert) -> None:
        """Drop the versions below that of `alert`, which an earlier process has admitted."""
        if alert.version > self._entries.get(alert.event_id, _Entry(0, None)).version:
            self._entries[alert.event_id] = _Entry(alert.version, self.get_warning_id(alert.event_id))

    def get_warning_id(self, event_id: str) -> str | None:
        entry = self._entries.get(event_id)
        return None if entry is None else entry.warning_id

    def _find_related_warning(self, alert: Alert) -> str | None:
        if alert.drill:
            return None
        entries = self._latest_warnings.values()
        related_ids = alert.related_event_ids
        for known, warning_id in entries:
            if known.related_event_ids & related_ids:
                return warning_id
        if earlier_id := next(filter(None, map(self.get_warning_id, sorted(related_ids))), None):
            return earlier_id
        # A warning that has ended must not absorb a new quake, not even through one of its merged IDs.
        # It still covers another ID for its own P wave, as from the other side of a partition.
        cancelled_ids = {warning_id for known, warning_id in entries if known.status == "cancelled"}
        return find_same_quake(
            alert.solution,
            (
                (warning_id, known.solution)
                for known, warning_id in entries
                if (warning_id not in cancelled_ids or is_same_p_wave(known.solution, alert.solution))
                and not are_separate_sources(known.solution, alert.solution)
            ),
        )
