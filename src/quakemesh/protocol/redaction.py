"""The public form of an alert. Arrival times would locate the hosts' homes, and sequence numbers would
count their picks, so a digest replaces the evidence. A public vote signs this form, and so covers both.
"""

import hashlib

import msgspec
from msgspec.structs import replace

from quakemesh.protocol.alerts import DIGEST_BYTES, Alert, Certificate, Redaction

_TIME_STEP_MS = 100
_ONSET_STEP_DEGREES = 0.05


def redact_alert(alert: Alert) -> Alert:
    if not alert.evidence:
        return alert
    solution = alert.solution
    # The picks' signatures are not public, so the digest cannot be searched for guessed picks.
    content = msgspec.msgpack.encode((alert.evidence, solution))
    digest = hashlib.blake2b(content, digest_size=DIGEST_BYTES).digest()
    arrival_time_ms = min(pick.arrival_time_ms for pick in alert.evidence)
    # In a sparse network, the onset is the position and arrival time of one or two homes.
    coarse_solution = replace(
        solution,
        onset_time=round(solution.onset_time, 1),
        onset_latitude=_round_degrees(solution.onset_latitude),
        onset_longitude=_round_degrees(solution.onset_longitude),
    )
    redaction = Redaction(digest, arrival_time_ms - arrival_time_ms % _TIME_STEP_MS)
    return replace(alert, solution=coarse_solution, evidence=(), redaction=redaction)


def redact_certificate(certificate: Certificate) -> Certificate:
    """Return `certificate` without evidence, unless it is a stored one whose votes sign the evidence."""
    if not all(vote.is_public for vote in certificate.votes):
        return certificate
    return replace(certificate, alert=redact_alert(certificate.alert))


def _round_degrees(degrees: float) -> float:
    return round(degrees / _ONSET_STEP_DEGREES, 0) * _ONSET_STEP_DEGREES
