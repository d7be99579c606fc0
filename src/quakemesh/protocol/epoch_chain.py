"""The regular epochs of a network, past and current.

The network's key appoints a root epoch at the start and at each reset. Every other epoch is signed by the
majority of its predecessor. Each root has its own range of numbers, so a committee that has not learned of
a reset can go on changing, and its certificates stay verifiable.

If many members lose their disks, an epoch can get a second successor. The chain follows one branch of such
a fork. The epochs of the others are *rivals*: they verify certificates, and `follow_branch` switches to one.
"""

import contextlib
import zlib
from collections.abc import Iterable
from functools import lru_cache

import msgspec

from quakemesh.errors import VerificationError
from quakemesh.protocol.alerts import Epoch, EpochChange
from quakemesh.protocol.key_directory import KeySource
from quakemesh.protocol.picks import SafeInteger
from quakemesh.protocol.votes import NULL_BALLOT, is_majority_revoked, verify_majority

EPOCHS_PER_ROOT = 1_000_000

# Three keys of one past epoch can sign any number of rivals. These fit one page of a gateway.
_RIVAL_COUNT_MAX = 1000
_RIVAL_COUNT_MAX_PER_NUMBER = 8


class UnknownPredecessorError(VerificationError):
    """No known epoch signed the change. It may continue another branch: fetch the changes before it."""


class EpochId(msgspec.Struct, frozen=True, array_like=True):
    number: SafeInteger
    members_digest: int


@lru_cache(maxsize=2 * _RIVAL_COUNT_MAX_PER_NUMBER)
def compute_epoch_id(epoch: Epoch) -> EpochId:
    return EpochId(epoch.number, zlib.crc32(msgspec.msgpack.encode(epoch.members)))


class EpochChain:
    current: Epoch
    """The followed epoch with the highest number."""

    def __init__(self, keys: KeySource) -> None:
        self._epochs: dict[int, Epoch] = {}
        self._rivals: list[Epoch] = []
        # Both are keyed by the successor, which may be a rival.
        self._changes: dict[Epoch, EpochChange] = {}
        self._predecessors: dict[Epoch, Epoch] = {}
        self._appointed_epochs: dict[int, Epoch] = {}
        self.replace_keys(keys)

    def __contains__(self, epoch: Epoch) -> bool:
        return self._epochs.get(epoch.number) == epoch or self.is_rival(epoch)

    @property
    def changes(self) -> list[EpochChange]:
        return self.get_changes_after(0)

    @property
    def rival_changes(self) -> list[EpochChange]:
        return [self._changes[epoch] for epoch in sorted(self._rivals, key=lambda epoch: epoch.number)]

    @property
    def is_forked(self) -> bool:
        """If so, members that have `keys` may follow another branch."""
        return any(map(self.can_follow, self._rivals))

    def get_changes_after(self, epoch_number: int) -> list[EpochChange]:
        epochs = (self._epochs[number] for number in sorted(self._epochs) if number > epoch_number)
        return [self._changes[epoch] for epoch in epochs if epoch in self._changes]

    def list_epochs(self, epoch_number: int) -> list[Epoch]:
        """Return the known epochs that have `epoch_number`, the followed one first."""
        followed = [self._epochs[epoch_number]] if epoch_number in self._epochs else []
        return followed + [epoch for epoch in self._rivals if epoch.number == epoch_number]

    def list_branch(self, epoch: Epoch) -> list[Epoch]:
        """Return the rivals that lead from the followed epochs to `epoch`, in order."""
        branch = []
        while self.is_rival(epoch):
            branch.append(epoch)
            epoch = self._predecessors[epoch]
        return branch[::-1]

    def find_known_number(self, epoch_number: int) -> int:
        """Return the number of the last followed epoch up to `epoch_number`, or 0."""
        return max((number for number in self._epochs if number <= epoch_number), default=0)

    def is_root_number(self, epoch_number: int) -> bool:
        """Return whether a known root has `epoch_number`. No other valid epoch then has it."""
        return epoch_number % EPOCHS_PER_ROOT == 0 and epoch_number in self._epochs

    def is_rival(self, epoch: Epoch) -> bool:
        return epoch in self._changes and self._epochs.get(epoch.number) != epoch

    def is_retired(self, epoch: Epoch) -> bool:
        """Return whether `epoch` is regular, and neither the current one nor the one before it."""
        if epoch.emergency or epoch == self.current:
            return False
        return self.is_rival(epoch) or epoch.number < self.find_known_number(self.current.number - 1)

    def has_authority(self, epoch: Epoch) -> bool:
        """Return False if revoked keys alone can have appointed the known `epoch`, or an ancestor."""
        if epoch.emergency or (epoch.number >= self.keys.initial_epoch.number and not self.is_rival(epoch)):
            return True
        while self._appointed_epochs.get(epoch.number) != epoch:
            if (change := self._changes.get(epoch)) is None:
                return False
            epoch = self._predecessors[epoch]
            if is_majority_revoked(self.keys, change.votes, epoch):
                return False
        return True

    def can_follow(self, epoch: Epoch) -> bool:
        """Return whether `epoch` is a rival that descends from the latest appointed epoch."""
        branch = self.list_branch(epoch)
        return (
            bool(branch) and branch[0].number > self.keys.initial_epoch.number and self.has_authority(epoch)
        )

    def follow_branch(self, epoch: Epoch) -> None:
        """Follow `epoch` and its known descendants. A rival must pass `can_follow`."""
        if self._rivals or self._epochs.setdefault(epoch.number, epoch) != epoch:
            self._replace_branch(epoch)
        self.current = self._epochs[max(self._epochs)]

    def replace_keys(self, keys: KeySource) -> None:
        """Follow the epochs that `keys` appoints. Known epochs that contradict those become rivals."""
        self.keys = keys
        self._appointed_epochs |= {epoch.number: epoch for epoch in (*keys.root_epochs, keys.initial_epoch)}
        for number in sorted(self._appointed_epochs):
            self.follow_branch(self._appointed_epochs[number])

    def add_change(self, change: EpochChange) -> bool:
        """Add `change` and return True, or return False if it is known or no epoch has the number before it.

        Raises VerificationError if the majority of no known predecessor signed it.
        """
        if (predecessor := self._find_predecessor(change)) is None:
            return False
        # Before `initial_epoch`, a change is history, and its voters may have been revoked since.
        is_history = predecessor.number < self.keys.initial_epoch.number
        if not is_history and is_majority_revoked(self.keys, change.votes, predecessor):
            raise VerificationError(
                f"epoch {change.successor.number} has too few voters that are not revoked"
            )
        self._store_change(change, predecessor)
        return True

    def restore_changes(self, changes: Iterable[EpochChange]) -> None:
        """Add the `changes` that `add_change` once accepted, in order. Damaged ones are left out."""
        for change in changes:
            with contextlib.suppress(VerificationError):
                if (predecessor := self._find_predecessor(change)) is not None:
                    self._store_change(change, predecessor)

    def _find_predecessor(self, change: EpochChange) -> Epoch | None:
        """Return the epoch that signed the new `change`."""
        number = change.successor.number
        candidates = self.list_epochs(number - 1)
        if change.successor.emergency or change.successor in self._changes or not candidates:
            return None
        if change.ballot == NULL_BALLOT:
            raise VerificationError(f"epoch {number} is endorsed but not decided")
        for candidate in candidates:
            try:
                if len(change.votes) > candidate.majority:
                    raise VerificationError(f"epoch {number} has more votes than a datagram allows")
                verify_majority(self.keys, change.votes, candidate, change.ballot, change.successor)
            except VerificationError as error:
                reason = str(error)
            else:
                return candidate
        raise (VerificationError if self.is_root_number(number - 1) else UnknownPredecessorError)(reason)

    def _store_change(self, change: EpochChange, predecessor: Epoch) -> None:
        successor = change.successor
        followed = self._epochs.get(successor.number)
        is_followed = followed == successor or (
            not followed and self._epochs.get(predecessor.number) == predecessor
        )
        if not is_followed and (
            len(self._rivals) >= _RIVAL_COUNT_MAX
            or len(self.list_epochs(successor.number)) > _RIVAL_COUNT_MAX_PER_NUMBER
        ):
            raise VerificationError(f"epoch {successor.number} exceeds the limit of rival epochs")
        self._changes[successor], self._predecessors[successor] = change, predecessor
        if is_followed:
            self.follow_branch(successor)
        else:
            self._rivals.append(successor)

    def _replace_branch(self, epoch: Epoch) -> None:
        """Follow `epoch` with its known ancestors and descendants, as far as no appointment differs."""
        ancestor: Epoch | None = epoch
        while ancestor and self._appointed_epochs.get(ancestor.number, ancestor) == ancestor:
            self._epochs[ancestor.number], ancestor = ancestor, self._predecessors.get(ancestor)
        number = epoch.number + 1
        while number not in self._appointed_epochs and (candidates := self.list_epochs(number)):
            self._epochs.pop(number, None)
            for candidate in candidates:
                if self._predecessors[candidate] == self._epochs.get(number - 1):
                    self._epochs.setdefault(number, candidate)
            number += 1
        self._rivals = list(filter(self.is_rival, self._changes))
