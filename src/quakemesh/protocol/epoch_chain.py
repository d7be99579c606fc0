"""The regular epochs of a network, past and current.

The network's key appoints a root epoch at the start and at each reset. Every other epoch is signed by the
majority of its predecessor. Each root has its own range of numbers, so a committee that has not learned of
a reset can go on changing, and its certificates stay verifiable.

If many members lose their disks, an epoch can get a second successor. The chain follows one branch of such
a fork. The epochs of the others are *rivals*: they verify certificates, and `follow_branch` switches to one.

The network's key also appoints every `CHECKPOINT_INTERVAL`th epoch, as a *checkpoint*. A verifier needs only
the changes after the latest appointment, and keeps a few earlier ones for recent certificates.
"""

import contextlib
import zlib
from bisect import bisect_right, insort
from collections.abc import Iterable, Iterator
from functools import lru_cache
from itertools import islice

import msgspec

from quakemesh.errors import VerificationError
from quakemesh.protocol.alerts import Ballot, Epoch, EpochChange, Votes
from quakemesh.protocol.epoch_keys import EpochKeys, build_key_ids, get_appointed_key_ids
from quakemesh.protocol.key_directory import KeySource, Revocations
from quakemesh.protocol.picks import SafeInteger
from quakemesh.protocol.votes import NULL_BALLOT, SignedValue, is_majority_revoked, verify_majority

EPOCHS_PER_ROOT = 1_000_000
CHECKPOINT_INTERVAL = 16

# The changes after this many appointments cover the day for which members exchange certificates.
_RETAINED_APPOINTMENT_COUNT = 5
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
    """Unless `keeps_history`, it discards and refuses the changes up to epoch `discarded_number`."""

    current: Epoch
    """The followed epoch with the highest number."""

    def __init__(self, keys: KeySource, keeps_history: bool = False) -> None:
        self.discarded_number = 0
        self._keeps_history = keeps_history
        self._epochs: dict[int, Epoch] = {}
        self._numbers: list[int] = []
        """The sorted keys of `_epochs`."""
        self._rivals: list[Epoch] = []
        # Both are keyed by the successor, which may be a rival.
        self._changes: dict[Epoch, EpochChange] = {}
        self._predecessors: dict[Epoch, Epoch] = {}
        self._appointed_epochs: dict[int, Epoch] = {}
        self._appointed_key_ids: dict[Epoch, bytes] = {}
        self._recorded_epochs: list[Epoch] | None = None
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

    def get_changes_after(self, epoch_number: int, count_max: int | None = None) -> list[EpochChange]:
        indexes = range(bisect_right(self._numbers, epoch_number), len(self._numbers))
        changes = (self._changes.get(self._epochs[self._numbers[index]]) for index in indexes)
        return list(islice(filter(None, changes), count_max))

    @contextlib.contextmanager
    def record_changes(self) -> Iterator[list[EpochChange]]:
        """Yield a list that gets, on exit, the changes which this chain began to follow in the context."""
        changes: list[EpochChange] = []
        epochs: list[Epoch] = []
        self._recorded_epochs = epochs
        yield changes
        self._recorded_epochs = None
        followed = {epoch for epoch in epochs if epoch in self._changes and not self.is_rival(epoch)}
        changes += (self._changes[epoch] for epoch in sorted(followed, key=lambda epoch: epoch.number))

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
        index = bisect_right(self._numbers, epoch_number)
        return self._numbers[index - 1] if index else 0

    def has_reached(self, epoch_id: EpochId | None) -> bool:
        """Return False if a peer that reports `epoch_id` is ahead of this chain, or on another branch."""
        if epoch_id is None:
            return True
        if (epoch := self._epochs.get(epoch_id.number)) is None:
            return epoch_id.number < self.current.number
        return compute_epoch_id(epoch) == epoch_id

    def is_root_number(self, epoch_number: int) -> bool:
        """Return whether a known root has `epoch_number`. No other valid epoch then has it."""
        return epoch_number % EPOCHS_PER_ROOT == 0 and epoch_number in self._epochs

    def is_rival(self, epoch: Epoch) -> bool:
        return epoch in self._changes and self._epochs.get(epoch.number) != epoch

    def is_retired(self, epoch: Epoch) -> bool:
        """Return whether `epoch` is regular, and neither the current one nor the one before it."""
        if not epoch.is_regular or epoch == self.current:
            return False
        previous_number = self.current.number - 1
        if self.current.number % EPOCHS_PER_ROOT == 0:
            previous_number = self.find_known_number(previous_number)
        return self.is_rival(epoch) or epoch.number < previous_number

    def has_authority(self, epoch: Epoch, revocations: Revocations | None = None) -> bool:
        """Return False if revoked keys alone can have appointed the known `epoch`, or an ancestor."""
        if not epoch.is_regular or (
            epoch.number >= self.keys.initial_epoch.number and not self.is_rival(epoch)
        ):
            return True
        while self._appointed_epochs.get(epoch.number) != epoch:
            if (change := self._changes.get(epoch)) is None:
                return False
            epoch = self._predecessors[epoch]
            if is_majority_revoked(revocations or self.keys, change.votes, epoch):
                return False
        return True

    def verify_majority(self, votes: Votes, epoch: Epoch, ballot: Ballot, value: SignedValue) -> None:
        """All of `votes` must be of the present owners of their indexes, or all of the appointed keys."""
        try:
            verify_majority(self.keys, votes, epoch, ballot, value)
        except VerificationError:
            change = self._changes.get(epoch)
            key_ids = (change and change.key_ids) or self._appointed_key_ids.get(epoch)
            if not key_ids or key_ids == build_key_ids(self.keys, epoch):
                raise
            verify_majority(EpochKeys(self.keys, epoch, key_ids), votes, epoch, ballot, value)

    def can_follow(self, epoch: Epoch) -> bool:
        """Return whether `epoch` is a rival that descends from the latest appointed epoch."""
        branch = self.list_branch(epoch)
        return (
            bool(branch) and branch[0].number > self.keys.initial_epoch.number and self.has_authority(epoch)
        )

    def follow_branch(self, epoch: Epoch) -> None:
        """Follow `epoch` with its known ancestors and descendants, as far as no appointment differs.

        A rival must pass `can_follow`.
        """
        ancestor: Epoch | None = epoch
        while ancestor and self._appointed_epochs.get(ancestor.number, ancestor) == ancestor:
            self._set_followed_epoch(ancestor.number, ancestor)
            ancestor = self._predecessors.get(ancestor)
            if ancestor and self._epochs.get(ancestor.number) == ancestor:
                break
        number = epoch.number + 1
        while number not in self._appointed_epochs and (candidates := self.list_epochs(number)):
            parent = self._epochs.get(number - 1)
            children = (candidate for candidate in candidates if self._predecessors[candidate] == parent)
            self._set_followed_epoch(number, next(children, None))
            number += 1
        self.current = self._epochs[self._numbers[-1]]

    def replace_keys(self, keys: KeySource) -> None:
        """Follow the epochs that `keys` appoints. Known epochs that contradict those become rivals."""
        self.keys = keys
        self._appointed_key_ids = get_appointed_key_ids(keys) | self._appointed_key_ids
        appointed_epochs = {epoch.number: epoch for epoch in (*keys.root_epochs, keys.initial_epoch)}
        new_epochs = [epoch for _, epoch in appointed_epochs.items() - self._appointed_epochs.items()]
        self._appointed_epochs |= appointed_epochs
        for epoch in sorted(new_epochs, key=lambda epoch: epoch.number):
            self.follow_branch(epoch)
        if not self._keeps_history and len(appointed_epochs) >= _RETAINED_APPOINTMENT_COUNT:
            self._discard_changes(sorted(appointed_epochs)[-_RETAINED_APPOINTMENT_COUNT])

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
        is_new = number > self.discarded_number and change.successor not in self._changes
        if not (change.successor.is_regular and is_new and candidates):
            return None
        if change.ballot == NULL_BALLOT:
            raise VerificationError(f"epoch {number} is endorsed but not decided")
        value = (change.successor, change.key_ids) if change.key_ids else change.successor
        for candidate in candidates:
            try:
                if len(change.votes) > candidate.majority:
                    raise VerificationError(f"epoch {number} has more votes than a datagram allows")
                self.verify_majority(change.votes, candidate, change.ballot, value)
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
            self._record_epoch(successor)
            self.follow_branch(successor)
        else:
            self._rivals.append(successor)

    def _set_followed_epoch(self, number: int, epoch: Epoch | None) -> None:
        previous = self._epochs.get(number)
        if previous == epoch:
            return
        self._record_epoch(epoch)
        if previous is None:
            insort(self._numbers, number)
        elif previous in self._changes:
            self._rivals.append(previous)
        if epoch is None:
            del self._epochs[number], self._numbers[bisect_right(self._numbers, number) - 1]
        else:
            self._epochs[number] = epoch
            self._rivals = [rival for rival in self._rivals if rival != epoch]

    def _record_epoch(self, epoch: Epoch | None) -> None:
        if epoch is not None and self._recorded_epochs is not None:
            self._recorded_epochs.append(epoch)

    def _discard_changes(self, last_number: int) -> None:
        """Discard the changes up to the appointed epoch `last_number`, and the rivals that precede it."""
        self.discarded_number = last_number = max(self.discarded_number, last_number)
        self._epochs = {
            number: epoch
            for number, epoch in self._epochs.items()
            if number > last_number or number in self._appointed_epochs
        }
        self._numbers = sorted(self._epochs)
        for epoch in sorted(self._changes, key=lambda epoch: epoch.number):
            is_orphan = self.is_rival(epoch) and self._predecessors[epoch] not in self
            if epoch.number <= last_number or is_orphan:
                del self._changes[epoch], self._predecessors[epoch]
        self._rivals = list(filter(self.is_rival, self._rivals))
