"""The keys that an epoch's appointment meant by its node indexes.

A restored server can give a member's index to another key, and the member a new index. The change or roster
that appoints an epoch therefore also signs a prefix of each member's key. Certificates do not carry those.
"""

from typing import NamedTuple

from quakemesh.errors import VerificationError
from quakemesh.protocol.alerts import KEY_ID_BYTES, Epoch
from quakemesh.protocol.key_directory import KeySource

_UNKNOWN_KEY_ID = bytes(KEY_ID_BYTES)


def build_key_ids(keys: KeySource, epoch: Epoch) -> bytes:
    return b"".join(
        keys.get_public_key(index, allow_revoked=True)[:KEY_ID_BYTES]
        if index < len(keys)
        else _UNKNOWN_KEY_ID
        for index in epoch.members
    )


def get_appointed_key_ids(keys: KeySource) -> dict[Epoch, bytes]:
    epochs = keys.root_epochs or (keys.initial_epoch,)
    return dict(
        zip(epochs, keys.root_key_ids or [build_key_ids(keys, epoch) for epoch in epochs], strict=False)
    )


class EpochKeys(NamedTuple):
    """The members of `keys` that `key_ids` names, by their indexes in `epoch`."""

    keys: KeySource
    epoch: Epoch
    key_ids: bytes

    def get_public_key(self, node_index: int, allow_revoked: bool = False) -> bytes:
        """Revocations name present indexes, so a revoked member never counts under another one."""
        start = self.epoch.members.index(node_index) * KEY_ID_BYTES
        key_id = self.key_ids[start : start + KEY_ID_BYTES]
        if build_key_ids(self.keys, Epoch(0, (node_index,))) == key_id:
            return self.keys.get_public_key(node_index, allow_revoked)
        if len(key_id) < KEY_ID_BYTES or (present_index := self.keys.find_index_by_key(key_id)) is None:
            raise VerificationError(
                f"no member has the key of voter {node_index} of epoch {self.epoch.number}"
            )
        return self.keys.get_public_key(present_index)
