"""A subscription with its prepared key agreement, and the record of who has been sent a message."""

from collections.abc import Mapping

import msgspec

from quakemesh.gateway.push.encryption import derive_agreement, encrypt_payload
from quakemesh.gateway.push.subscriptions import PushSubscription


class Recipient(msgspec.Struct, gc=False, array_like=True):
    """Its methods raise ValueError if the subscription's keys are invalid."""

    subscription: PushSubscription
    index: int = 0
    """Unique within the shard, and stable across restarts."""
    agreement: bytes = b""
    has_unused_agreement: bool = False
    """A used one is replaced when the sender is idle. No message waits for that."""

    def renew_agreement(self) -> None:
        self.agreement = derive_agreement(self.subscription.p256dh, self.subscription.auth)
        self.has_unused_agreement = True

    def encrypt_payload(self, payloads: Mapping[str, bytes]) -> bytes:
        """`payloads` has one for each language."""
        if not self.agreement:
            self.renew_agreement()
        self.has_unused_agreement = False
        return encrypt_payload(self.agreement, payloads[self.subscription.language])


class Progress(msgspec.Struct, array_like=True):
    """The indexes of the recipients whose push service has accepted a message, or refused it for good."""

    bitmap: bytearray = msgspec.field(default_factory=bytearray)
    is_stored: bool = True

    def has_index(self, index: int) -> bool:
        return index >> 3 < len(self.bitmap) and bool(self.bitmap[index >> 3] & 1 << (index & 7))

    def add_index(self, index: int) -> None:
        if (missing_count := (index >> 3) + 1 - len(self.bitmap)) > 0:
            self.bitmap += bytes(missing_count)
        self.bitmap[index >> 3] |= 1 << (index & 7)
        self.is_stored = False

    def retain_indexes(self, other: "Progress") -> None:
        mask = int.from_bytes(other.bitmap, "little")
        bitmap = (int.from_bytes(self.bitmap, "little") & mask).to_bytes(len(self.bitmap), "little")
        self.is_stored &= bitmap == self.bitmap
        self.bitmap[:] = bitmap
