"""Verifies and stores what committees have signed: epoch changes and certificates."""

import contextlib
from bisect import bisect_right
from functools import cached_property, partial

import sqlalchemy as sa

from quakemesh.catalog import event_store
from quakemesh.catalog.decision_store import has_event_roster, insert_event_roster
from quakemesh.catalog.former_members import FormerRoster, find_signers
from quakemesh.catalog.review.windows import queue_windows
from quakemesh.catalog.roster_archive import select_past_roster
from quakemesh.catalog.roster_history import was_ever_quorum, was_recent_quorum
from quakemesh.errors import VerificationError
from quakemesh.protocol.alerts import Certificate, Epoch, EpochChange
from quakemesh.protocol.certificates import (
    UnknownEpochError,
    has_authority,
    verify_certificate,
    verify_past_certificate,
)
from quakemesh.protocol.epoch_chain import EpochChain
from quakemesh.protocol.roster import Roster
from quakemesh.protocol.shadow_mode import is_shadow_alert
from quakemesh.protocol.upload import EPOCH_CHANGE_COUNT_MAX, Upload
from quakemesh.seismology.types import PICK_AGE_S_MAX


class CommitteeRecords:
    """For one transaction. A method returns whether its record was new, or raises VerificationError."""

    def __init__(self, connection: sa.Connection, roster: Roster) -> None:
        self._connection = connection
        self._roster = roster
        self._change_numbers = event_store.select_epoch_numbers(connection)
        self._unknown_epochs: set[Epoch] = set()
        self._appointed_numbers = sorted(
            {epoch.number for epoch in (*roster.root_epochs, roster.initial_epoch)}
        )
        self._loaded_segments: set[int] = set()

    @property
    def trust_version(self) -> int:
        """Increases whenever a certificate can have become verifiable."""
        return self._roster.version + len(self._change_numbers)

    def list_chain_ends(self) -> tuple[int, ...]:
        """Return the number of each known epoch for whose successor no change is stored."""
        change_numbers = set(self._change_numbers)
        numbers = change_numbers | set(self._appointed_numbers)
        return tuple(sorted(number for number in numbers if number + 1 not in change_numbers))

    def find_branch_end(self, upload: Upload) -> int | None:
        """Return the epoch number after which the sender of the applied `upload` may have unknown changes.

        If it follows another branch, successive uploads lead back to the fork, and then to that branch's end.
        """
        epochs = [change.successor for change in upload.epoch_changes]
        if epochs and not self._is_known(epochs[0]):
            # The next upload ends with the same change, so one that never verifies is not requested again.
            return max(0, epochs[0].number - EPOCH_CHANGE_COUNT_MAX)
        numbers = [epoch.number for epoch in epochs[-1:] if self._is_known(epoch)]
        for certificate in upload.certificates:
            for epoch in self._unknown_epochs.intersection(certificate.epochs):
                numbers.append(max(0, epoch.number - 1))
        return min(numbers, default=None)

    def add_epoch_change(self, change: EpochChange, sender_index: int) -> bool:
        if self._roster.is_revoked(sender_index) or not self._extend_chains(change):
            return False  # Every node keeps every change, so a revoked one need not be believed.
        event_store.insert_epoch_change(self._connection, change)
        self._change_numbers.append(change.successor.number)
        return True

    def add_certificate(self, certificate: Certificate, sender_index: int, now: float) -> bool:
        alert = certificate.alert
        if event_store.has_version(self._connection, alert):
            return False
        self._verify_certificate(certificate, sender_index)
        is_shadow_mode = is_shadow_alert(self._roster, alert, now)
        event_store.insert_certificate(self._connection, certificate, now, is_shadow_mode)
        if not has_event_roster(self._connection, alert.event_id):
            roster = select_past_roster(self._connection, alert.solution.origin_time, self._roster)
            insert_event_roster(self._connection, alert.event_id, roster)
        queue_windows(self._connection, [alert.solution.origin_time + PICK_AGE_S_MAX], now)
        return True

    @cached_property
    def _chain(self) -> EpochChain:
        return EpochChain(self._roster, keeps_history=True)

    @cached_property
    def _former_state(self) -> tuple[FormerRoster, EpochChain]:
        return (roster := FormerRoster(self._roster)), EpochChain(roster, keeps_history=True)

    def _load_segment(self, epoch_number: int) -> None:
        """Restore the stored changes between the two appointed epochs that enclose `epoch_number`."""
        index = bisect_right(self._appointed_numbers, epoch_number - 1)
        if index == 0 or index in self._loaded_segments:
            return
        self._loaded_segments.add(index)
        bounds = self._appointed_numbers[index - 1 : index + 1]
        changes = event_store.select_epoch_changes(self._connection, *bounds)
        self._chain.restore_changes(changes)
        if self._roster.timeline.former_indexes:
            self._former_state[1].restore_changes(changes)

    def _may_have_former_indexes(self, epoch: Epoch) -> bool:
        """Later changes are served to the registrar, which verifies them under the present indexes."""
        return bool(self._roster.timeline.former_indexes) and epoch.number < self._roster.initial_epoch.number

    def _is_known(self, epoch: Epoch) -> bool:
        self._load_segment(epoch.number)
        return epoch in self._chain or (
            self._may_have_former_indexes(epoch) and epoch in self._former_state[1]
        )

    def _extend_chains(self, change: EpochChange) -> bool:
        """Like `EpochChain.add_change`, under the present indexes or the former ones."""
        self._load_segment(change.successor.number)
        with contextlib.suppress(VerificationError):
            if self._may_have_former_indexes(change.successor) and self._former_state[1].add_change(change):
                self._chain.restore_changes([change])
                return True
        if change.successor not in self._chain and self._is_known(change.successor):
            return False
        return self._chain.add_change(change)

    def _verify_certificate(self, certificate: Certificate, sender_index: int) -> None:
        roster = self._roster
        if any(pick.node_index >= len(roster) for pick in certificate.alert.evidence):
            raise UnknownEpochError(f"roster version {roster.version} lacks a node of the evidence")
        for epoch in certificate.epochs:
            if epoch.is_regular and not self._is_known(epoch):
                self._unknown_epochs.add(epoch)
        quorum = certificate.alert.quorum
        try:
            verify_past_certificate(self._chain, certificate, partial(find_signers, roster))
        except VerificationError:
            if not self._is_valid_under_former_indexes(certificate):
                raise
            roster, _ = self._former_state
            quorum = tuple(map(roster.reindex_pick, quorum))
        if has_authority(roster, certificate):
            return
        # Revoked keys can sign any date. That a member accepted it shows that it preceded the revocations.
        if self._roster.is_revoked(sender_index):
            raise VerificationError("it is valid only under an earlier roster, and its sender is revoked")
        if certificate.epoch.emergency and not (
            was_ever_quorum(self._connection, quorum) or was_recent_quorum(self._roster, quorum)
        ):
            raise VerificationError("its evidence is a quorum in no roster version that the catalog has seen")

    def _is_valid_under_former_indexes(self, certificate: Certificate) -> bool:
        if self._roster.timeline.former_indexes:
            with contextlib.suppress(VerificationError):
                verify_certificate(self._former_state[1], certificate)
                return True
        return False
