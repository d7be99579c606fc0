"""The public part of the roster: keys and appointed epochs, without positions or addresses."""

from typing import NamedTuple, Protocol, Self

import msgspec

from quakemesh.errors import VerificationError
from quakemesh.protocol.alerts import Epoch, KeyIds
from quakemesh.protocol.key_chain import KeyChain
from quakemesh.protocol.keys import Signature

_INVALID_KEY = bytes(32)
"""libsodium refuses every signature of this point, whose order is 4."""


class Revocations(Protocol):
    def is_revoked(self, node_index: int) -> bool: ...

    def is_key_retired(self, rotation_count: int) -> bool:
        """Return whether the network's key after `rotation_count` rotations has a successor."""


class PublicKeys(Protocol):
    def get_public_key(self, node_index: int, allow_revoked: bool = False) -> bytes:
        """Raise VerificationError if `node_index` is unknown or revoked."""


class KeySource(Revocations, PublicKeys, Protocol):
    """What signature verification needs. Both `Roster` and `KeyDirectory` provide it."""

    @property
    def key_chain(self) -> KeyChain: ...

    @property
    def revocation_times(self) -> dict[int, float]: ...

    @property
    def rotation_times(self) -> dict[int, float]: ...

    @property
    def initial_epoch(self) -> Epoch: ...

    @property
    def root_epochs(self) -> tuple[Epoch, ...]: ...

    @property
    def root_key_ids(self) -> tuple[bytes, ...]:
        """The `KeyIds` of each of `root_epochs`. A roster of protocol 1 has none."""

    def __len__(self) -> int: ...

    def find_index_by_key(self, public_key: bytes) -> int | None:
        """`public_key` may be a prefix."""


class KeysAtTime(NamedTuple):
    """The revocations of `keys` up to `time`. Those without a recorded time all count."""

    keys: KeySource
    time: float

    def is_revoked(self, node_index: int) -> bool:
        return (
            self.keys.is_revoked(node_index) and self.keys.revocation_times.get(node_index, 0.0) <= self.time
        )

    def is_key_retired(self, rotation_count: int) -> bool:
        rotation_time = self.keys.rotation_times.get(rotation_count, 0.0)
        return self.keys.is_key_retired(rotation_count) and rotation_time <= self.time


class KeyDirectory(msgspec.Struct, frozen=True, array_like=True):
    """Both lists are indexed by node index. Only a roster in the format of release 0.1 has `node_ids`."""

    roster_version: int
    initial_epoch: Epoch
    node_ids: list[str]
    public_keys: list[bytes]
    revoked_indexes: tuple[int, ...]
    key_chain: KeyChain
    root_epochs: tuple[Epoch, ...] = ()
    revocation_times: dict[int, float] = {}
    rotation_times: dict[int, float] = {}
    """When each retired network key got its successor, by the number of rotations before it."""
    root_key_ids: tuple[KeyIds, ...] = ()
    former_indexes: tuple[tuple[int, int], ...] = ()
    """See `RosterTimeline.former_indexes`."""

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

    def restore_former_indexes(self) -> Self:
        """Return the directory with each recovered member at its former index, and at no other."""
        moves = {
            former: present for present, former in dict(self.former_indexes).items() if former < len(self)
        }
        keys = self.public_keys.copy()
        for present_index in moves.values():
            keys[present_index] = _INVALID_KEY
        for former_index, present_index in moves.items():
            keys[former_index] = self.public_keys[present_index]
        times = {
            index: self.revocation_times.get(moves.get(index, index), 0.0)
            for index in {*self.revoked_indexes, *moves}
            if self.is_revoked(moves.get(index, index))
        }
        return msgspec.structs.replace(
            self, public_keys=keys, revoked_indexes=tuple(times), revocation_times=times, former_indexes=()
        )

    def __len__(self) -> int:
        return len(self.public_keys)

    def get_public_key(self, node_index: int, allow_revoked: bool = False) -> bytes:
        if not 0 <= node_index < len(self.public_keys) or (self.is_revoked(node_index) and not allow_revoked):
            raise VerificationError(f"node_index {node_index} is unknown or revoked")
        return self.public_keys[node_index]

    def find_index_by_key(self, public_key: bytes) -> int | None:
        return next((index for index, key in enumerate(self.public_keys) if key.startswith(public_key)), None)

    def is_revoked(self, node_index: int) -> bool:
        return node_index in self.revoked_indexes

    def is_key_retired(self, rotation_count: int) -> bool:
        return rotation_count < len(self.key_chain.rotations)
