"""The catalog's view of an event, and its public JSON form."""

from collections.abc import Sequence
from typing import Any, Literal

import msgspec

from quakemesh.catalog.former_members import find_signers
from quakemesh.formats.timestamps import format_time
from quakemesh.protocol.alerts import Alert, Certificate, build_alert_record
from quakemesh.protocol.redaction import redact_alert
from quakemesh.protocol.roster import Roster
from quakemesh.seismology.types import Solution


class Event(msgspec.Struct, frozen=True):
    """The current state of one event ID."""

    alert: Alert
    """The highest certified version. An event found only in backlog has version 0 and no evidence."""
    source: Literal["committee", "emergency", "backlog"]
    """What issued `alert`: the regular committee, an emergency epoch, or the catalog's review of picks."""
    first_issued_time: float
    updated_time: float
    surviving_id: str
    """The ID that represents this quake: its own, unless it was merged."""
    linked_event_ids: tuple[str, ...] = ()
    """All other IDs of this quake."""
    refined_solution: Solution | None = None
    is_shadow_mode: bool = False
    """The quake began in shadow mode, so nobody was warned."""
    is_provisional: bool = False
    """The review finds this backlog event only if nodes whose state is unknown were off."""

    @property
    def event_id(self) -> str:
        return self.alert.event_id

    @property
    def is_refined(self) -> bool:
        return self.solution is not self.alert.solution

    @property
    def solution(self) -> Solution:
        """The alert's solution, with the review's hypocenter if that is based on more sites.

        The magnitude stays the alert's, because a stored pick lacks the amplitude updates.
        """
        refined, certified = self.refined_solution, self.alert.solution
        if refined is None or refined.site_count <= certified.site_count:
            return certified
        return msgspec.structs.replace(
            refined, magnitude=certified.magnitude, magnitude_uncertainty=certified.magnitude_uncertainty
        )


def choose_surviving_id(events: Sequence[Event]) -> str:
    """Return the ID that represents the linked `events`, whatever order their certificates arrived in."""
    absorbed_ids = {
        event_id
        for event in events
        if event.alert.status != "merged"
        for event_id in event.alert.linked_event_ids
    }

    def rank_event(event: Event) -> tuple[bool, bool, bool, bool, float, str]:
        is_merged, is_absorbed = event.alert.status == "merged", event.event_id in absorbed_ids
        is_active = event.alert.status == "active"  # As in the mesh, a merge does not undo a cancellation.
        return (
            event.source == "backlog",
            is_merged,
            is_absorbed,
            is_active,
            event.first_issued_time,
            event.event_id,
        )

    return min(events, key=rank_event).event_id


def build_event_record(event: Event, roster: Roster | None = None) -> dict[str, Any]:
    """Return the fields of an alert, with the preferred solution and all links, and the catalog's own.

    Without a `roster` to name its nodes, the evidence is redacted.
    """
    alert = msgspec.structs.replace(
        event.alert, solution=event.solution, linked_event_ids=event.linked_event_ids
    )
    if event.surviving_id != event.event_id and alert.status != "cancelled":
        alert = msgspec.structs.replace(alert, status="merged", merged_into=event.surviving_id)
    return _build_record(alert, roster) | {
        "source": event.source,
        "refined": event.is_refined,
        "shadow_mode": event.is_shadow_mode,
        "provisional": event.is_provisional,
        "updated_time": format_time(event.updated_time),
    }


def build_version_record(certificate: Certificate, roster: Roster | None) -> dict[str, Any]:
    return _build_record(certificate.alert, roster) | {"emergency": certificate.epoch.emergency}


def _build_record(alert: Alert, roster: Roster | None) -> dict[str, Any]:
    """Unless it is redacted, `expiry_time` gives the first arrival time to the millisecond."""
    if roster is None:
        return build_alert_record(redact_alert(alert), None)
    signers = find_signers(roster, alert.evidence)
    return build_alert_record(
        alert,
        lambda index: roster.get_node_id(signers[index]) if index in signers else f"(unknown node {index})",
    )
