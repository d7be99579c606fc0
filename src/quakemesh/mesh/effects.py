"""What the state machines ask their runtime to do. No effect has to be durable before another is executed."""

import math

from msgspec import Struct, field

from quakemesh.protocol.alerts import Certificate, EpochChange
from quakemesh.protocol.picks import Pick
from quakemesh.protocol.roster import Address
from quakemesh.protocol.roster_transfer import Block
from quakemesh.protocol.upload import LivenessSnapshot
from quakemesh.warning.state import WarningState


class Datagram(Struct, frozen=True, gc=False):
    """An authenticated UDP payload for the member `peer`. `message_type` is the message's class name."""

    peer: int
    address: Address
    payload: bytes
    message_type: str


class Delivery(Struct, frozen=True):
    """A verified and trusted alert whose version is higher than any delivered before for its event ID.

    An expired alert is delivered only if it continues a warning that this receiver already delivered.
    `warning_id` is the first event ID delivered for the same quake: it is equal across updates, merges and
    duplicate IDs, so an output that sounds once per `warning_id` never sounds twice for one quake.
    """

    certificate: Certificate
    warning_id: str
    deadline: float = math.inf
    """The alert's expiry on this boot's monotonic clock. It is meaningless once stored."""

    @property
    def event_ids(self) -> set[str]:
        """The IDs under which another receiver, or an earlier boot, may know the same warning."""
        return self.certificate.alert.related_event_ids | {self.warning_id}


class Effects(Struct):
    datagrams: list[Datagram] = field(default_factory=list)
    deliveries: list[Delivery] = field(default_factory=list)
    warnings: list[WarningState] = field(default_factory=list)
    """Each warning that has changed. Unlike `deliveries`, they include those that were never live here."""
    certificates_to_upload: list[Certificate] = field(default_factory=list)
    """Certificates of this node's committee, or with its pick. Log them and forward them to the catalog."""
    epoch_changes: list[EpochChange] = field(default_factory=list)
    """New links of the epoch chain, in order. Store them, and pass them all to the next boot."""
    roster_blocks: list[Block] = field(default_factory=list)
    """A later roster from a peer. Verify it, store it, and pass it to `MeshNode.replace_roster`."""
    liveness_snapshots: list[LivenessSnapshot] = field(default_factory=list)
    """The input to this node's proposals as an associator. Log them and forward them to the catalog."""
    peer_picks: list[Pick] = field(default_factory=list)
    """Picks that their nodes reported to this one, repeated with each update. Keep copies for the catalog."""


class EffectQueue:
    """Collects the effects of the current input."""

    def __init__(self) -> None:
        self.pending = Effects()

    def take_effects(self) -> Effects:
        effects, self.pending = self.pending, Effects()
        return effects
