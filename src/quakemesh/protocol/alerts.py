"""Alerts, the certificates that carry them, and their public JSON form."""

from collections.abc import Callable
from typing import Annotated, Any, Literal

import msgspec

from quakemesh.formats.timestamps import format_time
from quakemesh.protocol.keys import Signature
from quakemesh.protocol.picks import NodeIndex, Pick, SafeInteger, TimeMs
from quakemesh.seismology.alarm_area import SIGNED_ZONE_COUNT_MAX, ZONE_BYTES, AlarmArea
from quakemesh.seismology.alarm_rule import forecast_source_area
from quakemesh.seismology.quorum import EVIDENCE_COUNT_MAX, QUORUM_NODE_COUNT
from quakemesh.seismology.types import PICK_AGE_S_MAX, Solution

COMMITTEE_SIZE = 5
LINKED_EVENT_COUNT_MAX = 8
DIGEST_BYTES = 32
KEY_ID_BYTES = 8

Status = Literal["active", "merged", "cancelled"]
EventId = Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-z]{1,16}\Z")]
Evidence = Annotated[tuple[Pick, ...], msgspec.Meta(max_length=EVIDENCE_COUNT_MAX)]
KeyIds = Annotated[bytes, msgspec.Meta(max_length=COMMITTEE_SIZE * KEY_ID_BYTES)]
"""The first bytes of the key of each member of an epoch. See `protocol.epoch_keys`."""
SignedArea = Annotated[AlarmArea, msgspec.Meta(max_length=SIGNED_ZONE_COUNT_MAX * ZONE_BYTES)]


class Redaction(msgspec.Struct, frozen=True, array_like=True):
    """What a public alert has in place of its evidence. `arrival_time_ms` is the earliest, rounded down."""

    evidence_digest: Annotated[bytes, msgspec.Meta(min_length=DIGEST_BYTES, max_length=DIGEST_BYTES)]
    arrival_time_ms: TimeMs


class Issue(msgspec.Struct, frozen=True, array_like=True):
    """The number of a version, and the Unix second in which it was issued."""

    version: SafeInteger
    time_s: Annotated[int, msgspec.Meta(ge=0, lt=2**38)]


MiddleIssues = tuple[Issue | Annotated[int, msgspec.Meta(ge=0, le=127)], ...]


class Alert(msgspec.Struct, frozen=True, array_like=True):
    """One version of one event. Versions increase but are not consecutive; the highest is current."""

    event_id: EventId
    version: SafeInteger
    status: Status
    issued_time_ms: TimeMs
    solution: Solution
    evidence: Evidence
    linked_event_ids: Annotated[tuple[EventId, ...], msgspec.Meta(max_length=LINKED_EVENT_COUNT_MAX)] = ()
    merged_into: EventId | None = None
    drill: bool = False
    redaction: Redaction | None = None
    alarm_area: SignedArea | None = None
    """It covers the areas of all earlier versions. Only the stored alerts of protocol 1 have none."""
    is_shadow: bool = False
    """The quake began in shadow mode, so the alert warns nobody."""
    clock_step_count: SafeInteger = 0
    first_issue: Issue | None = None
    """This ID's first version, which every later CAP message references. None in that version."""
    shadow_roster_version: SafeInteger = 0
    """The version of the roster from which the leader took `is_shadow`. A later roster overrules that."""
    middle_issues: MiddleIssues = ()
    """The versions between the first and this one, as `protocol.issues` encodes them."""
    extension: bytes = b""
    """The fields of later releases, which this one signs, verifies and forwards without reading them."""

    def get_issue(self) -> Issue:
        return Issue(self.version, self.issued_time_ms // 1000)

    def get_first_issue(self) -> Issue:
        return self.first_issue or self.get_issue()

    def get_alarm_area(self) -> AlarmArea:
        return forecast_source_area(self.solution) if self.alarm_area is None else self.alarm_area

    @property
    def quorum(self) -> tuple[Pick, ...]:
        """The picks that prove the quorum. Any further `evidence` only corroborates them."""
        return self.evidence[:QUORUM_NODE_COUNT]

    @property
    def issued_time(self) -> float:
        return self.issued_time_ms / 1000

    @property
    def expiry_time(self) -> float:
        """After this time the version may update a warning already given, but never starts one."""
        if self.redaction is not None:
            return self.redaction.arrival_time_ms / 1000 + PICK_AGE_S_MAX
        return (
            min([pick.arrival_time_ms for pick in self.evidence] or [self.issued_time_ms]) / 1000
            + PICK_AGE_S_MAX
        )

    @property
    def related_event_ids(self) -> set[str]:
        return {self.event_id, self.merged_into or self.event_id, *self.linked_event_ids}

    def is_live(self, now: float) -> bool:
        return self.status == "active" and now <= self.expiry_time


class Epoch(msgspec.Struct, frozen=True, array_like=True):
    """A committee membership. An emergency epoch has the number of the regular epoch it substitutes for.

    That of an order has no members, and its number counts the rotations before the network key that signed.
    """

    number: SafeInteger
    members: Annotated[tuple[NodeIndex, ...], msgspec.Meta(max_length=COMMITTEE_SIZE)]
    emergency: bool = False

    @property
    def is_regular(self) -> bool:
        return bool(self.members) and not self.emergency

    @property
    def majority(self) -> int:
        return len(self.members) // 2 + 1


class Ballot(msgspec.Struct, frozen=True, array_like=True, order=True):
    """A Paxos ballot. `boot_id` keeps a restarted leader from reusing one."""

    counter: SafeInteger
    leader: NodeIndex
    boot_id: SafeInteger


class Vote(msgspec.Struct, frozen=True, array_like=True):
    """A vote signs the redacted form of its alert. Stored votes of release 0.1 are not `is_public`."""

    node_index: NodeIndex
    signature: Signature
    is_public: bool = False


Votes = Annotated[tuple[Vote, ...], msgspec.Meta(max_length=COMMITTEE_SIZE)]
_LinkGroup = Annotated[tuple[EventId, ...], msgspec.Meta(min_length=2, max_length=LINKED_EVENT_COUNT_MAX + 1)]


class LinkBatch(msgspec.Struct, frozen=True, array_like=True):
    """Each group has the IDs of one expired quake, of which the lowest survives. See `protocol.links`."""

    issued_time_ms: TimeMs
    groups: Annotated[tuple[_LinkGroup, ...], msgspec.Meta(min_length=1)]


class LinkCertificate(msgspec.Struct, frozen=True, array_like=True):
    batch: LinkBatch
    epoch: Epoch
    votes: Votes


class LinkProof(msgspec.Struct, frozen=True, array_like=True):
    """The `links` from which a version was derived, and the fields of its base that they replaced."""

    links: LinkCertificate
    version: SafeInteger
    issued_time_ms: TimeMs
    first_issue: Issue | None
    middle_issues: MiddleIssues


class Certificate(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    """An alert signed by a majority of `epoch` under one ballot, or an order, which the operator signed."""

    alert: Alert
    epoch: Epoch
    ballot: Ballot
    votes: Votes
    operator_signature: Signature | None = None
    link_proof: LinkProof | None = None

    @property
    def epochs(self) -> tuple[Epoch, ...]:
        """The epochs that a verifier must know."""
        return (self.epoch, self.link_proof.links.epoch) if self.link_proof else (self.epoch,)

    @property
    def is_order(self) -> bool:
        return self.operator_signature is not None


def has_regular_majority(certificate: Certificate, regular_epoch: Epoch) -> bool:
    """An emergency certificate has one if the regular members issued it while some were recovering."""
    voters = {vote.node_index for vote in certificate.votes}.intersection(regular_epoch.members)
    return not certificate.epoch.emergency or len(voters) >= regular_epoch.majority


class EpochChange(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    """The regular epoch `successor`, signed by a majority of the epoch before it under one ballot."""

    successor: Epoch
    ballot: Ballot
    votes: Votes
    key_ids: KeyIds = b""
    """The votes sign them too. A stored change of protocol 1 has none."""


def build_alert_record(alert: Alert, get_node_id: Callable[[int], str] | None = None) -> dict[str, Any]:
    """Return the JSON object of `alert`. It is public, with no evidence, unless `get_node_id` is given."""
    solution = alert.solution
    return {
        "event_id": alert.event_id,
        "version": alert.version,
        "status": alert.status,
        "issued_time": format_time(alert.issued_time),
        "expiry_time": format_time(alert.expiry_time),
        "origin_time": format_time(solution.origin_time),
        "latitude": round(solution.latitude, 4),
        "longitude": round(solution.longitude, 4),
        "depth_km": round(solution.depth_km, 1),
        "magnitude": round(solution.magnitude, 2),
        "horizontal_uncertainty_km": round(solution.horizontal_uncertainty_km, 1),
        "depth_uncertainty_km": round(solution.depth_uncertainty_km, 1),
        "magnitude_uncertainty": round(solution.magnitude_uncertainty, 2),
        "site_count": solution.site_count,
        "linked_event_ids": list(alert.linked_event_ids),
        "merged_into": alert.merged_into,
        "drill": alert.drill,
        "evidence": [
            build_evidence_record(get_node_id(pick.node_index), pick.sequence, pick.arrival_time)
            for pick in alert.evidence
            if get_node_id is not None
        ],
    }


def build_evidence_record(node_id: str, sequence: int, arrival_time: float) -> dict[str, Any]:
    return {"node_id": node_id, "sequence": sequence, "arrival_time": format_time(arrival_time)}
