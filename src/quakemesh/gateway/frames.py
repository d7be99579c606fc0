"""Server-sent event frames. Each is encoded once, whatever the number of subscribers."""

import base64
import math
from functools import cached_property
from typing import Any, NamedTuple

import msgspec
import numpy as np

from quakemesh.gateway.api import Heartbeat, StreamFormat, compute_version_key
from quakemesh.protocol.alerts import Alert, build_alert_record
from quakemesh.protocol.explanations import SignedExplanation
from quakemesh.protocol.redaction import redact_alert, redact_certificate
from quakemesh.protocol.silent_test import SilentTestProof
from quakemesh.seismology.alarm_area import ZONE_DISTANCES_KM, list_zones
from quakemesh.seismology.geometry import KM_PER_DEGREE, compute_distance_km
from quakemesh.seismology.ground_motion import predict_shaking
from quakemesh.warning.policy import ALARM_DURATION_S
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
    """The frames of `version`, which is in `state`. Each is encoded on first use. `now` is an uptime."""

    def __init__(self, state: WarningState, version: AlertVersion) -> None:
        self.version = version
        self.alert = version.alert
        self.alarm_area = version.alert.get_alarm_area()
        first_time_s = min(item.alert.get_first_issue().time_s for item in state.versions)
        self.may_repeat_alarm = version.alert.issued_time - first_time_s >= ALARM_DURATION_S
        self.warning_event_ids = state.event_ids
        self._state = state
        self._relations = state.event_ids, frozenset(version.alert.related_event_ids)
        self._cache: dict[StreamFormat, tuple[float, bytes]] = {}

    @cached_property
    def key(self) -> str:
        return compute_version_key(self.alert.event_id, self.alert.version)

    @cached_property
    def profile(self) -> list[ProfileRow]:
        return build_shaking_profile(self.alert)

    def changes_relations(self, previous: "AlertFrames | None") -> bool:
        """Return whether the version ends its ID, or relates it to other IDs than `previous` did."""
        known = 2 * ({self.alert.event_id},) if previous is None else previous._relations
        return self.alert.status != "active" or self._relations != known

    def get_frame(self, stream_format: StreamFormat, now: float) -> bytes:
        """The event type is `expired` after the deadline, so `alert` events are always live."""
        remaining_s = min(self.version.deadline - now, self.alert.expiry_time - self.alert.issued_time)
        is_expired = remaining_s < 0 or (stream_format == "json" and self._is_ended_by_duplicate)
        lifetime_s = -1.0 if is_expired else math.floor(10 * remaining_s) / 10
        if (cached := self._cache.get(stream_format)) is None or cached[0] != lifetime_s:
            cached = self._cache[stream_format] = lifetime_s, self._encode_frame(stream_format, lifetime_s)
        return cached[1]

    @cached_property
    def _is_ended_by_duplicate(self) -> bool:
        """The readers of the other formats apply the cancellation themselves."""
        return self.alert.status == "active" and self.version not in self._state.list_open_versions()

    @cached_property
    def _compact_record(self) -> dict[str, Any]:
        return build_phone_record(self.alert, self._state) | {"profile": self.profile}

    @cached_property
    def _public_record(self) -> dict[str, Any]:
        return build_public_record(self.alert, self._state.warning_id)

    def _encode_frame(self, stream_format: StreamFormat, lifetime_s: float) -> bytes:
        if stream_format == "signed":
            certificate = redact_certificate(self.version.certificate)
            if certificate.alert.evidence:
                return b""  # The votes of release 0.1 sign the picks, which are private.
            data = base64.b64encode(msgspec.msgpack.encode(certificate))
        elif stream_format == "packed":
            data = msgspec.json.encode(_pack_record(self._compact_record, max(0.0, lifetime_s)))
        else:
            record = self._compact_record if stream_format == "compact" else self._public_record
            data = msgspec.json.encode(record | {"lifetime_s": max(0.0, lifetime_s)})
        return _encode_event(b"alert" if lifetime_s >= 0 else b"expired", data)


def _pack_record(record: dict[str, Any], lifetime_s: float) -> list[object]:
    """Return the compact `record` in half of its bytes, so that a slow link carries alarms twice as fast."""
    return [
        *(record[name] for name in ("event_id", "version", "status")),
        int(record["drill"]),
        *(record[name] for name in ("related_ids", "linked_ids", "issued_time")),
        *(round(record[name] - record["issued_time"], 2) for name in ("origin_time", "expiry_time")),
        lifetime_s,
        *(record[name] for name in ("latitude", "longitude", "magnitude", "alarm_area")),
        [round(10 * value) for row in record["profile"] for value in (row.s_travel_time_s, row.intensity)],
    ]


def _encode_event(event_type: bytes, data: bytes) -> bytes:
    return b"event: %b\ndata: %b\n\n" % (event_type, data)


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


def build_shaking_profile(alert: Alert) -> list[ProfileRow]:
    """Return the forecast at fixed epicentral distances. The upper intensity is the area's, in any direction.

    A client interpolates it, so it needs no ground-motion model and keeps its exact position to itself.
    """
    solution, upper_intensities = alert.solution, np.ones(len(_PROFILE_DISTANCES_KM))
    for latitude, longitude, intensities in list_zones(alert.get_alarm_area()):
        offset_km = compute_distance_km(solution.latitude, solution.longitude, latitude, longitude)
        nearest_km = np.abs(np.subtract(_PROFILE_DISTANCES_KM, offset_km))
        upper_intensities = np.maximum(
            upper_intensities, np.interp(nearest_km, ZONE_DISTANCES_KM, intensities)
        )
    source = msgspec.structs.replace(solution, origin_time=0.0, latitude=0.0, longitude=0.0)
    rows = []
    for distance_km, upper_intensity in zip(_PROFILE_DISTANCES_KM, upper_intensities.tolist(), strict=True):
        shaking = predict_shaking(source, distance_km / KM_PER_DEGREE, 0.0)
        values = (shaking.s_arrival_time, shaking.intensity, upper_intensity)
        rows.append(ProfileRow(distance_km, *(round(value, 1) for value in values)))
    return rows
