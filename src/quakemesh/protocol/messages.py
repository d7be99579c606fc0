"""The messages of the mesh. Each is a MessagePack array that starts with its tag and fits one datagram.

A decoder ignores extra trailing fields, so a later release can append fields that have defaults.
"""

from enum import IntEnum
from typing import Annotated

import msgspec
from msgspec import Meta

from quakemesh.protocol.alerts import (
    COMMITTEE_SIZE,
    Alert,
    Ballot,
    Certificate,
    Epoch,
    EpochChange,
    EventId,
    Evidence,
    LinkBatch,
    LinkCertificate,
    SignedArea,
    Vote,
    Votes,
)
from quakemesh.protocol.epoch_chain import EpochId
from quakemesh.protocol.keys import Signature
from quakemesh.protocol.picks import NodeIndex, Pick, SafeInteger, TimeMs
from quakemesh.protocol.topology import CELL_SIZE_MAX, REPLICA_COUNT
from quakemesh.seismology.types import PhaseHint, ShakingPeak, Solution

EVENT_RECORD_COUNT_MAX = 5
EPOCH_CHANGE_COUNT_MAX = 4
ARCHIVE_PAGE_SIZE = 24
REQUESTED_EVENT_COUNT_MAX = ARCHIVE_PAGE_SIZE // 2
AGE_MS_MAX = 2**32 - 1
SHAKING_PEAK_COUNT_MAX = 4

_Measurement = Annotated[float, Meta(ge=0, le=1e9)]


class Role(IntEnum):
    """The role in which the sender addresses the receiver."""

    MEMBER = 0
    AGGREGATOR = 1
    ASSOCIATOR = 2
    COMMITTEE = 3


class _Record(msgspec.Struct, frozen=True, array_like=True):
    pass


class Ping(_Record, frozen=True, tag=0):
    """Has no effect but its acknowledgement."""


class Ack(_Record, frozen=True, tag=1):
    """Acknowledges the datagram numbered `counter`, with the uncorrected wall time of its receipt.

    `backlog_ms` is the round trip that the sender expects to need in a quake. `summary_interval_ms` is how
    often it can now read a summary from each peer.
    """

    counter: int
    wall_time_ms: int
    backlog_ms: int = 0
    summary_interval_ms: int = 0
    roster_version: int = 0
    epoch: EpochId | None = None
    """The sender's current epoch."""
    lacks_majority: bool = False
    """The sender is a regular committee member that has just timed out on a majority of the members."""
    event_digest: int | None = None


class Heartbeat(_Record, frozen=True, tag=2):
    """Keeps the receiver's `role` active. `is_urgent` says that a quake may be in progress."""

    role: Role
    epoch_number: SafeInteger
    event_digest: int
    is_sensing: bool = True
    is_urgent: bool = False
    is_late: bool = False
    """Its picks count, but cannot be awaited."""
    alarm_intensity: _Measurement = 4.0
    """The threshold of the sender's siren, which decides the versions that it gets at once."""


class PickReport(_Record, frozen=True, tag=3):
    """From a node to its aggregators: a pick, repeated with each amplitude update."""

    pick: Pick
    peak_amplitude: _Measurement
    frequency_hz: _Measurement = 0.0
    duration_s: _Measurement = 0.0
    recent_amplitude: _Measurement = 0.0
    phase_hint: PhaseHint = PhaseHint.UNKNOWN
    level: _Measurement = 0.0


class Summary(_Record, frozen=True, tag=4):
    """From an aggregator to associators: the recent picks of its cell, and the nodes that cannot pick."""

    reference_time_ms: TimeMs
    observations: bytes
    signed_picks: Evidence
    offline_nodes: Annotated[tuple[NodeIndex, ...], Meta(max_length=CELL_SIZE_MAX)] = ()
    late_nodes: Annotated[tuple[NodeIndex, ...], Meta(max_length=CELL_SIZE_MAX)] = ()
    """Their picks count, but cannot be awaited. They are not among `offline_nodes`."""


class Poll(_Record, frozen=True, tag=5):
    """From an associator to aggregators: probe the cell's members, and report all recent picks.

    `is_degraded`: many peers have just failed, so a sample of the members is not enough.
    `is_fragment`: the district may have too few live nodes for a quorum, so report to its neighbors too.
    `is_majority_missing`: an alert would be an emergency one, so a small network probes the committee.
    """

    is_degraded: bool = False
    is_fragment: bool = False
    is_majority_missing: bool = False


class Proposal(_Record, frozen=True, tag=6):
    """From an associator to the committee. `event_id` is the known event that the detection belongs to."""

    track_id: SafeInteger
    reference_time_ms: TimeMs
    solution: Solution
    observations: bytes
    evidence: Evidence
    event_id: EventId | None = None
    is_backlog: bool = False


class ShakingReport(_Record, frozen=True, tag=24):
    """From an associator to the committee: shaking that the signed alarm areas do not cover yet.

    `evidence` is empty, or a quorum of later picks for an alert that is about to expire.
    """

    reference_time_ms: TimeMs
    peaks: Annotated[tuple[ShakingPeak, ...], Meta(max_length=SHAKING_PEAK_COUNT_MAX)]
    evidence: Evidence = ()


class AreaQuery(_Record, frozen=True, tag=25):
    """From a committee member that holds an untrusted version of `event_id`: asks for an `AreaReport`."""

    event_id: EventId


class AreaReport(_Record, frozen=True, tag=26):
    """To the committee: the sender has trusted versions of `event_id` with this area."""

    event_id: EventId
    area: SignedArea


class EventRecord(_Record, frozen=True):
    """An event ID that a leader proposed, and which therefore may have been published.

    A record binds later regular leaders to the ID, unless it `is_advisory`.
    """

    ballot: Ballot
    event_id: EventId
    version: SafeInteger
    solution: Solution
    is_advisory: bool = False


EventRecords = Annotated[tuple[EventRecord, ...], Meta(max_length=EVENT_RECORD_COUNT_MAX)]


class Reconfiguration(_Record, frozen=True):
    """The next regular epoch, with the endorsements of a majority of the current one."""

    successor: Epoch
    endorsements: Votes


class Prepare(_Record, frozen=True, tag=7):
    epoch: Epoch
    ballot: Ballot


class Promise(_Record, frozen=True, tag=8):
    """`accepted_ballot` is that of the sender's vote for `reconfiguration`. Only 0.1 reads `is_admissible`.

    If `records_digest` is not 0, `records` is one page of the records that have this digest.
    """

    ballot: Ballot
    boot_id: SafeInteger
    is_voter: bool
    is_admissible: bool
    records: EventRecords
    accepted_ballot: Ballot
    reconfiguration: Reconfiguration | None
    records_digest: int = 0


class Lead(_Record, frozen=True, tag=9):
    """The heartbeat of a prepared leader. It lists the voters, and pages `records` as `Promise` does."""

    epoch: Epoch
    ballot: Ballot
    admitted_boot_ids: Annotated[tuple[int, ...], Meta(max_length=COMMITTEE_SIZE)]
    records: EventRecords
    records_digest: int = 0


class Accept(_Record, frozen=True, tag=10):
    """With `leader_vote`, the members can decide even if the leader fails after this one datagram."""

    epoch: Epoch
    ballot: Ballot
    alert: Alert
    leader_vote: Vote | None = None


class AcceptReconfiguration(_Record, frozen=True, tag=11):
    epoch: Epoch
    ballot: Ballot
    reconfiguration: Reconfiguration


class Accepted(_Record, frozen=True, tag=12):
    """From a voter to the other members: the request, in case they missed it, and its votes so far."""

    request: Accept
    votes: Votes


class ReconfigurationAccepted(_Record, frozen=True, tag=19):
    ballot: Ballot
    vote: Vote


class Reject(_Record, frozen=True, tag=13):
    """The sender has promised `ballot`. If that is the leader's own, the sender asks to be admitted."""

    ballot: Ballot


class Resignation(_Record, frozen=True, tag=42):
    """The sender no longer leads `ballot` or a lower one, so the members need not wait for its timeout."""

    ballot: Ballot


class Endorsement(_Record, frozen=True, tag=14):
    successor: Epoch
    vote: Vote


class TrustSignature(_Record, frozen=True):
    """An associator acts on the emergency versions of an event that expire by `expiry_time_ms`."""

    node_index: NodeIndex
    expiry_time_ms: SafeInteger
    signature: Signature


class TrustNotice(_Record, frozen=True, tag=41):
    """From an associator to other districts, and down the tiers of its own.

    `associators` are the best candidates of the district that the sender has not missed. `is_vouched` says
    that the sender trusts the event itself, which convinces only a member that cannot send.
    """

    event_id: EventId
    signatures: Annotated[tuple[TrustSignature, ...], Meta(max_length=REPLICA_COUNT)]
    associators: Annotated[tuple[NodeIndex, ...], Meta(max_length=REPLICA_COUNT)] = ()
    is_vouched: bool = False


class TrustQuery(_Record, frozen=True, tag=50):
    """Asks a replica of the tier above for its `TrustNotice`."""

    event_id: EventId


class Announcement(_Record, frozen=True, tag=15):
    """A certificate, which the receiver distributes to the tier below `role`.

    `age_ms` is the time from its earliest pick to this transmission, or None if the sender does not know it.
    `is_archived` marks an answer to an `ArchiveQuery`, which the receiver does not spread if it is untrusted.
    """

    role: Role
    certificate: Certificate
    age_ms: Annotated[int, Meta(ge=0, le=AGE_MS_MAX)] | None = 0
    is_archived: bool = False
    is_untrusted: bool = False
    notice: TrustNotice | None = None


class DeliveryReport(_Record, frozen=True, tag=40):
    """Between the aggregators of a cell: `members` have acknowledged `version` of a regular epoch."""

    event_id: EventId
    version: SafeInteger
    members: Annotated[tuple[NodeIndex, ...], Meta(max_length=CELL_SIZE_MAX)]


class InventoryEntry(_Record, frozen=True, order=True):
    event_id: EventId
    is_emergency: bool
    version: SafeInteger


class Inventory(_Record, frozen=True, tag=16):
    """What the sender has. The receiver sends what is missing, and its own inventory if `needs_reply`."""

    epoch_number: SafeInteger
    entries: tuple[InventoryEntry, ...]
    needs_reply: bool


class ArchiveNotice(_Record, frozen=True, tag=32):
    """The sender's archive has records up to `last_sequence`. `archive_id` changes when it restarts."""

    archive_id: int
    last_sequence: SafeInteger


class ArchiveQuery(_Record, frozen=True, tag=33):
    """Requests the certificates of `event_ids` and an empty page, or else the page after `sequence`.

    Unless `lists_all`, the page has only the batches and the trusted versions that link IDs.
    """

    event_ids: Annotated[tuple[EventId, ...], Meta(max_length=REQUESTED_EVENT_COUNT_MAX)]
    archive_id: int = 0
    sequence: SafeInteger = 0
    lists_all: bool = False


class ArchivePage(_Record, frozen=True, tag=34):
    """The records from the queried sequence number to `end_sequence`."""

    archive_id: int
    last_sequence: SafeInteger
    end_sequence: SafeInteger
    items: Annotated[tuple[InventoryEntry, ...], Meta(max_length=ARCHIVE_PAGE_SIZE)]


class LinkRequest(_Record, frozen=True, tag=35):
    """From the leader to the members of `epoch`."""

    epoch: Epoch
    batch: LinkBatch


class LinkVote(_Record, frozen=True, tag=36):
    batch_id: EventId
    vote: Vote


class LinkAnnouncement(_Record, frozen=True, tag=37):
    """Answers an `ArchiveQuery` for the ID of a batch."""

    certificate: LinkCertificate


class EpochUpdate(_Record, frozen=True, tag=17):
    changes: Annotated[tuple[EpochChange, ...], Meta(max_length=EPOCH_CHANGE_COUNT_MAX)]


class SilentTest(_Record, frozen=True, tag=30):
    """Asks the receiver to pass a test of `gateway` on to the tier above `role`."""

    test_id: SafeInteger
    gateway: NodeIndex
    role: Role


class SilentTestReply(_Record, frozen=True, tag=31):
    """From each tier to the gateway. Only a committee member adds a `vote`."""

    test_id: SafeInteger
    role: Role
    vote: Vote | None


LeaderRequest = Prepare | Lead | Accept | AcceptReconfiguration
LeaderReply = Promise | ReconfigurationAccepted | Reject | Endorsement | LinkVote
CommitteeMessage = (
    LeaderRequest | LeaderReply | LinkRequest | Resignation | Proposal | ShakingReport | AreaReport | Accepted
)
GossipMessage = (
    Announcement
    | TrustNotice
    | TrustQuery
    | DeliveryReport
    | Inventory
    | EpochUpdate
    | ArchiveNotice
    | ArchiveQuery
    | ArchivePage
    | LinkAnnouncement
)
TestMessage = SilentTest | SilentTestReply
Message = (
    Ping
    | Ack
    | Heartbeat
    | PickReport
    | Summary
    | Poll
    | AreaQuery
    | CommitteeMessage
    | GossipMessage
    | TestMessage
)
