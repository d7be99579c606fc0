"""Server-sent event frames. Each is encoded once, whatever the number of subscribers."""

import base64
import math
from functools import cached_property
from typing import Any, NamedTuple

import msgspec

from quakemesh.gateway.api import REPLAY_DURATION_S, Heartbeat, StreamFormat
from quakemesh.member.alarm import predict_upper_intensity
from quakemesh.mesh.effects import Delivery
from quakemesh.protocol.alerts import Alert, build_alert_record
from quakemesh.protocol.explanations import SignedExplanation
from quakemesh.protocol.redaction import redact_alert, redact_certificate
from quakemesh.protocol.silent_test import SilentTestProof
from quakemesh.seismology.alarm_area import list_zones
from quakemesh.seismology.geometry import KM_PER_DEGREE
from quakemesh.seismology.ground_motion import predict_shaking
from quakemesh.seismology.types import Solution
from quakemesh.warning.state import AlertVersion, WarningState

_PROFILE_DISTANCES_KM = (0, 3, 6, 10, 15, 25, 40, 65, 100, 200, 400, 1000)


class ProfileRow(NamedTuple):
    distance_km: int
    s_travel_time_s: float
    intensity: float
    upper_intensity: float


def encode_heartbeat(heartbeat: Heartbeat) -> bytes:
    return _encode_event(b"status", msgspec.json.encode(heartbeat))


def encode_explanation(explanation: SignedExplanation) -> bytes:
    return _encode_event(b"explanation", msgspec.json.encode(explanation))


def encode_test_proof(proof: SilentTestProof) -> bytes:
    return _encode_event(b"test", msgspec.json.encode(proof))


def build_delivery_record(delivery: Delivery) -> dict[str, Any]:
    return build_public_record(delivery.certificate.alert, delivery.warning_id)


def build_public_record(alert: Alert, warning_id: str) -> dict[str, Any]:
    zones = [
        {
            "latitude": round(latitude, 2),
            "longitude": round(longitude, 2),
            "intensities": values.round(2).tolist(),
        }
        for latitude, longitude, values in list_zones(alert.get_alarm_area())
    ]
    return build_alert_record(redact_alert(alert)) | {"warning_id": warning_id, "alarm_area": zones}


class AlertFrames:
    """The frames of one alert version, encoded on first use."""

    def __init__(self, delivery: Delivery) -> None:
        self.delivery = delivery
        self.alert = delivery.certificate.alert
        self._expiry_time = -math.inf if delivery.is_expired else self.alert.expiry_time
        self._cache: dict[tuple[StreamFormat, bytes], bytes] = {}

    @cached_property
    def profile(self) -> list[ProfileRow]:
        return build_shaking_profile(self.alert.solution)

    def is_live(self, now: float) -> bool:
        return self.alert.status == "active" and now <= self._expiry_time

    def is_private(self, now: float) -> bool:
        """Return whether its signatures need the picks, and it can no longer start or end a warning."""
        if all(vote.is_public for vote in self.delivery.certificate.votes) or not self.alert.evidence:
            return False
        if self.alert.status == "cancelled":
            return now > self.alert.issued_time + REPLAY_DURATION_S
        return now > self.alert.expiry_time

    def get_frame(self, stream_format: StreamFormat, now: float) -> bytes:
        """The event type is `expired` after the expiry time, so `alert` events are always live."""
        event_type = b"alert" if now <= self._expiry_time else b"expired"
        key = (stream_format, event_type)
        if key not in self._cache:
            self._cache[key] = _encode_event(event_type, self._encode_data(stream_format))
        return self._cache[key]

    def _encode_data(self, stream_format: StreamFormat) -> bytes:
        match stream_format:
            case "signed":
                return base64.b64encode(msgspec.msgpack.encode(redact_certificate(self.delivery.certificate)))
            case "compact":
                return msgspec.json.encode(build_compact_record(self.delivery) | {"profile": self.profile})
            case "json":
                return msgspec.json.encode(build_delivery_record(self.delivery))


def _encode_event(event_type: bytes, data: bytes) -> bytes:
    return b"event: %b\ndata: %b\n\n" % (event_type, data)


def build_compact_record(delivery: Delivery) -> dict[str, Any]:
    version = AlertVersion(delivery.certificate)
    return build_phone_record(version.alert, WarningState(delivery.warning_id, (version,)))


def build_phone_record(alert: Alert, state: WarningState) -> dict[str, Any]:
    """Return the compact form of `alert`, a version in `state`: no evidence or signatures, and Unix times."""
    alert = redact_alert(alert)
    solution = alert.solution
    return {
        "event_id": alert.event_id,
        "version": alert.version,
        "status": alert.status,
        "drill": alert.drill,
        "related_ids": sorted(state.event_ids - {alert.event_id}),
        "linked_ids": sorted(alert.related_event_ids - {alert.event_id}),
        "issued_time": round(alert.issued_time, 2),
        "origin_time": round(solution.origin_time, 2),
        "expiry_time": round(alert.expiry_time, 2),
        "latitude": round(solution.latitude, 3),
        "longitude": round(solution.longitude, 3),
        "magnitude": round(solution.magnitude, 1),
        "alarm_area": base64.b64encode(alert.get_alarm_area()).decode(),
    }


def build_shaking_profile(solution: Solution) -> list[ProfileRow]:
    """Return the forecast at fixed epicentral distances.

    A client interpolates it, so it needs no ground-motion model and keeps its exact position to itself.
    """
    source = msgspec.structs.replace(solution, origin_time=0.0, latitude=0.0, longitude=0.0)
    rows = []
    for distance_km in _PROFILE_DISTANCES_KM:
        position = (distance_km / KM_PER_DEGREE, 0.0)
        shaking = predict_shaking(source, *position)
        values = (shaking.s_arrival_time, shaking.intensity, predict_upper_intensity(source, *position))
        rows.append(ProfileRow(distance_km, *(round(value, 1) for value in values)))
    return rows
