"""The public part of the roster: keys and appointed epochs, without positions or addresses."""

from typing import Protocol, Self

import msgspec

from quakemesh.errors import VerificationError
from quakemesh.protocol.alerts import Epoch
from quakemesh.protocol.key_chain import KeyChain
from quakemesh.protocol.keys import Signature


class KeySource(Protocol):
    """What signature verification needs. Both `Roster` and `KeyDirectory` provide it."""

    @property
    def initial_epoch(self) -> Epoch: ...

    @property
    def root_epochs(self) -> tuple[Epoch, ...]: ...

    def __len__(self) -> int: ...

    def get_public_key(self, node_index: int, allow_revoked: bool = False) -> bytes:
        """Raise VerificationError if `node_index` is unknown or revoked."""

    def is_revoked(self, node_index: int) -> bool: ...


class KeyDirectory(msgspec.Struct, frozen=True, array_like=True):
    """Both lists are indexed by node index. Only a roster in the format of release 0.1 has `node_ids`."""

    roster_version: int
    initial_epoch: Epoch
    node_ids: list[str]
    public_keys: list[bytes]
    revoked_indexes: tuple[int, ...]
    key_chain: KeyChain
    root_epochs: tuple[Epoch, ...] = ()

    @classmethod
    def from_bytes(cls, data: bytes, network_key: bytes) -> Self:
        """Decode and verify the output of `Roster.export_key_directory`. Later fields are ignored."""
        try:
            content, signature = msgspec.msgpack.decode(data, type=tuple[msgspec.Raw, Signature])
            directory = msgspec.msgpack.decode(content, type=cls)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise VerificationError(f"malformed key directory: {error}") from error
        directory.key_chain.verify_publication(
            network_key, directory.roster_version, "key directory", content, signature
        )
        return directory

    def __len__(self) -> int:
        return len(self.public_keys)

    def get_public_key(self, node_index: int, allow_revoked: bool = False) -> bytes:
        if not 0 <= node_index < len(self.public_keys) or (self.is_revoked(node_index) and not allow_revoked):
            raise VerificationError(f"node_index {node_index} is unknown or revoked")
        return self.public_keys[node_index]

    def is_revoked(self, node_index: int) -> bool:
        return node_index in self.revoked_indexes
