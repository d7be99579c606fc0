"""The signed pick: the immutable record that is logged, exchanged, catalogued and used as evidence."""

from typing import Annotated

import msgspec
from nacl.signing import SigningKey

from quakemesh.errors import VerificationError
from quakemesh.protocol.keys import Signature, sign_value, verify_value
from quakemesh.seismology.types import Observation, Trigger

AMPLITUDE_UM_S2_MAX = 2**32 - 1

NodeIndex = Annotated[int, msgspec.Meta(ge=0, lt=2**32)]
SafeInteger = Annotated[int, msgspec.Meta(ge=0, lt=2**53)]
TimeMs = Annotated[int, msgspec.Meta(ge=0, lt=2**47)]


class Pick(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """All fields are integers, so the signature survives storage in any database."""

    node_index: NodeIndex
    sequence: SafeInteger
    arrival_time_ms: TimeMs
    peak_amplitude_um_s2: Annotated[int, msgspec.Meta(ge=0, le=AMPLITUDE_UM_S2_MAX)]
    quality_percent: Annotated[int, msgspec.Meta(ge=0, le=100)]
    signature: Signature

    @property
    def arrival_time(self) -> float:
        return self.arrival_time_ms / 1000

    @property
    def peak_amplitude(self) -> float:
        return self.peak_amplitude_um_s2 / 1e6

    @property
    def quality(self) -> float:
        return self.quality_percent / 100

    def to_observation(self) -> Observation:
        return Observation(self.node_index, self.arrival_time, self.peak_amplitude, self.quality)


def sign_pick(key: SigningKey, node_index: int, sequence: int, trigger: Trigger) -> Pick:
    fields = (
        node_index,
        sequence,
        max(0, round(trigger.arrival_time * 1000)),
        min(AMPLITUDE_UM_S2_MAX, round(trigger.peak_amplitude * 1e6)),
        round(trigger.quality * 100),
    )
    return Pick(*fields, sign_value(key, "pick", fields))


def reassign_pick(key: SigningKey, node_index: int, pick: Pick) -> Pick:
    """Sign a pick of `key` again if it has another index, which a restored server gave to someone else."""
    if pick.node_index == node_index:
        return pick
    try:
        verify_pick(bytes(key.verify_key), pick)
    except VerificationError:
        return pick
    fields = (
        node_index,
        pick.sequence,
        pick.arrival_time_ms,
        pick.peak_amplitude_um_s2,
        pick.quality_percent,
    )
    return Pick(*fields, sign_value(key, "pick", fields))


def verify_pick(public_key: bytes, pick: Pick) -> None:
    """Raise VerificationError unless the owner of `public_key` signed `pick`."""
    verify_value(public_key, "pick", msgspec.structs.astuple(pick)[:-1], pick.signature)
