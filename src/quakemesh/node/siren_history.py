"""The siren's file, through which a restart neither repeats a warning nor hides a failure."""

import msgspec

from quakemesh.member.warning_store import StoredDelivery, StoredWarnings
from quakemesh.protocol.delivery_receipts import SirenReceipt
from quakemesh.seismology.alarm_area import INTENSITY_MAX
from quakemesh.warning.policy import AppliedAlarm, AppliedState

FILE_NAME = "siren-history.msgpack"
RECEIVER_NAME = "siren"


class SirenHistory(StoredWarnings, kw_only=True, omit_defaults=True):
    failure: str | None = None
    receipts: tuple[SirenReceipt, ...] = ()
    starting_processes: dict[str, tuple[int, str | None]] = msgspec.field(default_factory=dict)
    """By warning ID, the process ID and identity of each command that may not have taken effect."""
    deliveries: list[StoredDelivery] = msgspec.field(default_factory=list)
    """Only earlier releases wrote it: the version that caused each command."""


def decode_history(data: bytes) -> SirenHistory:
    history = msgspec.msgpack.decode(data, type=SirenHistory | list[StoredDelivery])
    if isinstance(history, list):  # Written by release 0.1.
        history = SirenHistory(deliveries=history)
    applied = {}
    for delivery in history.deliveries:
        state, alert = delivery.build_state(), delivery.certificate.alert
        alarm = AppliedAlarm(alert.issued_time, INTENSITY_MAX, is_cancelled=alert.status == "cancelled")
        history.states.append(state)
        applied[state.warning_id] = AppliedState(state.warning_id, state.event_ids, alarm)
    history.applied.setdefault(RECEIVER_NAME, list(applied.values()))
    return history
