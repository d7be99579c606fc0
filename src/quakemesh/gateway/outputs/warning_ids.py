"""The IDs under which another gateway may have sent an alarm for the same quake."""

from collections.abc import Mapping

import msgspec

from quakemesh.gateway.history import History
from quakemesh.mesh.effects import Delivery
from quakemesh.protocol.redaction import redact_alert
from quakemesh.seismology.tracking.events import can_share_p_wave, is_same_quake
from quakemesh.seismology.tracking.solutions import Onset, get_onset


def get_public_onset(delivery: Delivery) -> Onset | None:
    """Return what a gateway publishes beside an alarm, so that the other side of a partition can match it."""
    alert = delivery.certificate.alert
    return None if alert.drill else get_onset(redact_alert(alert).solution)


def list_warning_ids(delivery: Delivery, history: History) -> set[str]:
    versions = (known for known in history.deliveries if known.warning_id == delivery.warning_id)
    return delivery.event_ids.union(*(known.event_ids for known in versions))


def find_foreign_ids(delivery: Delivery, history: History, onsets: Mapping[str, Onset]) -> set[str]:
    """Return the keys of `onsets` that this gateway has not received, and that have the same P wave."""
    alert = delivery.certificate.alert

    def is_same_wave(onset: Onset) -> bool:
        other = msgspec.structs.replace(
            alert.solution,
            onset_time=onset.time,
            onset_latitude=onset.latitude,
            onset_longitude=onset.longitude,
            separation_ms=0,
        )
        return can_share_p_wave(alert.solution, other) and is_same_quake(alert.solution, other)

    return {
        event_id
        for event_id, onset in onsets.items()
        if not alert.drill and not history.has_event(event_id) and is_same_wave(onset)
    }
