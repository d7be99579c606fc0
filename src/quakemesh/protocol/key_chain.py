"""Rotation of the network's key: each key signs its successor, and only the last signs anything else.

Every roster and key directory carries the whole chain, so a verifier that trusts any one of its keys can
follow it, however long it was offline.
"""

from typing import Annotated

import msgspec
from nacl.signing import SigningKey

from quakemesh.errors import InputError, VerificationError
from quakemesh.protocol.keys import PublicKey, Signature, sign_value, verify_value

ROTATION_COUNT_MAX = 255
VERSIONS_PER_KEY = 1_000_000
"""19 years of one roster version every 10 minutes."""

_SIGNATURE_DOMAIN = "key rotation"


class NetworkKeyError(VerificationError):
    """The data belongs to another network, or to a chain that does not contain the trusted key."""


class KeyRotation(msgspec.Struct, frozen=True, array_like=True):
    """`signature` is the previous key's, over all keys up to and including `new_key`."""

    new_key: PublicKey
    signature: Signature


class KeyChain(msgspec.Struct, frozen=True, array_like=True):
    first_key: PublicKey
    rotations: Annotated[tuple[KeyRotation, ...], msgspec.Meta(max_length=ROTATION_COUNT_MAX)] = ()

    @property
    def keys(self) -> tuple[bytes, ...]:
        return (self.first_key, *(rotation.new_key for rotation in self.rotations))

    @property
    def current_key(self) -> bytes:
        return self.keys[-1]

    @property
    def roster_versions(self) -> range:
        """The versions that the current key may sign.

        They exceed those of every earlier key, so a retired key cannot outrank its successor.
        """
        offset = len(self.rotations) * VERSIONS_PER_KEY
        return range(offset + 1, offset + VERSIONS_PER_KEY)

    def append_key(self, current_signing_key: SigningKey, new_key: bytes) -> "KeyChain":
        if len(self.rotations) >= ROTATION_COUNT_MAX:
            raise InputError(f"the key was rotated {len(self.rotations)} times, which is the limit")
        signature = sign_value(current_signing_key, _SIGNATURE_DOMAIN, (*self.keys, new_key))
        return KeyChain(self.first_key, (*self.rotations, KeyRotation(new_key, signature)))

    def verify_publication(
        self, trusted_key: bytes, roster_version: int, domain: str, value: object, signature: bytes
    ) -> None:
        """Raise VerificationError unless `trusted_key` leads to the key that signed `value`.

        `value` must cover this chain, which authenticates the keys before `trusted_key`.
        """
        keys = self.keys
        if trusted_key not in keys:
            raise NetworkKeyError(
                f"invalid {domain} signature: network key {self.current_key.hex()} "
                "is not the pinned one or its successor"
            )
        for index, rotation in enumerate(self.rotations):
            verify_value(keys[index], _SIGNATURE_DOMAIN, keys[: index + 2], rotation.signature)
        verify_value(self.current_key, domain, value, signature)
        if roster_version not in self.roster_versions:
            raise VerificationError(f"key {self.current_key.hex()} may not sign version {roster_version}")

    def verify_successor(self, successor: "KeyChain") -> None:
        """Raise VerificationError if `successor` omits or replaces a rotation of this chain."""
        if successor.keys[: len(self.keys)] != self.keys:
            raise VerificationError(
                f"key {successor.current_key.hex()} is retired, or was appointed by a retired key; "
                f"expected {self.current_key.hex()} or its successor"
            )
