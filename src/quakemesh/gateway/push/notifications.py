"""The content of push messages, which the page's service worker shows."""

import hashlib
import math
import secrets
from collections.abc import Collection
from dataclasses import dataclass, field
from enum import IntEnum, auto

import msgspec

from quakemesh.gateway.frames import build_phone_record
from quakemesh.gateway.notices import Notice
from quakemesh.gateway.push.recipients import Progress
from quakemesh.gateway.push.vapid import VapidSigner
from quakemesh.gateway.texts import Wording, describe_alert, describe_test_alarm, load_locales
from quakemesh.seismology.ground_motion import predict_shaking
from quakemesh.warning.policy import Action

_SENDER_ID = secrets.token_hex(4)
"""Tells the service worker that two unlinked alerts come from one gateway, and so are two quakes."""


class Rank(IntEnum):
    """The lowest is sent first."""

    ALARM = auto()
    DRILL = auto()
    CANCELLATION = auto()
    NOTICE = auto()


@dataclass(slots=True)
class Notification:
    rank: Rank
    s_arrival_time: float
    deadline: float
    """An uptime."""
    payloads: dict[str, bytes]
    """By language."""
    topic: str | None = None
    """The push service replaces an undelivered message that has the same one."""
    progress: Progress = field(default_factory=Progress)

    def build_headers(self, signer: VapidSigner, origin: str, ttl_s: int) -> dict[str, str]:
        return {
            "Authorization": signer.get_authorization(origin),
            "Content-Encoding": "aes128gcm",
            "Content-Type": "application/octet-stream",
            "TTL": str(ttl_s),
            "Urgency": "normal" if self.rank is Rank.NOTICE else "high",
        } | ({} if self.topic is None else {"Topic": self.topic})


def build_alert_notification(
    action: Action, area: tuple[float, float], deadline: float, receipt_weight: int = 1
) -> Notification:
    alert = action.version.alert
    fields = {"sender_id": _SENDER_ID, "receipt_weight": receipt_weight, "area": area}
    wordings = {language: describe_alert(alert, language, area) for language in load_locales()}
    return Notification(
        Rank.CANCELLATION if action.kind == "cancel" else Rank.DRILL if alert.drill else Rank.ALARM,
        predict_shaking(alert.solution, *area).s_arrival_time,
        deadline,
        _encode_payloads(build_phone_record(alert, action.state) | fields, wordings),
        action.warning_id.ljust(16, "_"),
    )


def build_quiet_notification(
    message_type: str, wordings: dict[str, Wording], deadline: float
) -> Notification:
    return Notification(Rank.NOTICE, 0.0, deadline, _encode_payloads({"type": message_type}, wordings))


def build_test_notification() -> Notification:
    """It has the urgency of an alarm."""
    wordings = {language: describe_test_alarm(language) for language in load_locales()}
    return Notification(Rank.ALARM, 0.0, math.inf, _encode_payloads({"type": "test"}, wordings))


def build_explanation_notification(
    notice: Notice, deadline: float, event_ids: Collection[str] = ()
) -> Notification:
    """The service worker keeps the latest text. One topic for all texts would keep the last to arrive.

    `event_ids` are those of the warning, under any of which the operator may have sent an earlier text.
    """
    fields = {"type": notice.type, "event_id": notice.key, "issued_time": notice.issued_time}
    fields["related_ids"] = sorted(set(event_ids) - {notice.key})
    topic = hashlib.sha256(notice.message_id.encode()).hexdigest()[:32]
    return Notification(Rank.NOTICE, 0.0, deadline, _encode_payloads(fields, notice.wordings), topic)


def _encode_payloads(fields: dict[str, object], wordings: dict[str, Wording]) -> dict[str, bytes]:
    return {
        language: msgspec.json.encode(
            fields
            | {
                "title": wording.title,
                "body": wording.body,
                "expired_title": load_locales()[language]["earlier_warning_title"],
            }
        )
        for language, wording in wordings.items()
    }
