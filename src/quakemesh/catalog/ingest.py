"""Verifies the records of authenticated uploads, and applies a group of uploads in one transaction.

A record that does not verify is kept apart and acknowledged, so it is not lost and blocks no other.
"""

import dataclasses
import logging
import time
from collections import Counter
from collections.abc import Mapping, Sequence, Set

import msgspec
import sqlalchemy as sa
from msgspec.structs import replace

from quakemesh.catalog import unverified_store
from quakemesh.catalog.committee_records import CommitteeRecords
from quakemesh.catalog.database import Database
from quakemesh.catalog.decision_store import insert_snapshots
from quakemesh.catalog.node_store import (
    NodeStatus,
    ReceivedWarning,
    SensingGap,
    apply_report,
    insert_received_warnings,
    insert_sensing_gaps,
    list_new_warnings,
    list_revised_times,
    record_outage_end,
    record_sensor_faults,
    select_node_statuses,
    select_sensing_times,
    upsert_node_statuses,
)
from quakemesh.catalog.pick_copies import select_new_copies
from quakemesh.catalog.pick_store import insert_measurements, insert_picks
from quakemesh.catalog.receipt_store import insert_siren_receipts
from quakemesh.catalog.review.windows import queue_windows
from quakemesh.catalog.roster_history import charge_revoked_upload, record_roster, select_revocation_time
from quakemesh.catalog.schema import backups
from quakemesh.catalog.shaking.peak_records import store_peak_reports
from quakemesh.catalog.unverified_store import RECORD_KINDS, UnverifiedRecord
from quakemesh.errors import VerificationError
from quakemesh.protocol.alerts import Certificate, EpochChange
from quakemesh.protocol.certificates import UnknownEpochError
from quakemesh.protocol.delivery_receipts import SirenReceipt
from quakemesh.protocol.peak_reports import PeakReport
from quakemesh.protocol.picks import Pick, verify_pick
from quakemesh.protocol.roster import Roster
from quakemesh.protocol.upload import Cursor, LivenessSnapshot, Receipt, Record, Upload
from quakemesh.protocol.upload_measurements import Measurements

OutcomeCounts = Counter[tuple[str, str]]
"""Counts by kind ("upload", "pick_copy" or one of `RECORD_KINDS`) and outcome."""

logger = logging.getLogger(__name__)


def ingest_uploads(
    database: Database,
    roster: Roster,
    uploads: Mapping[int, Upload],
    reachable_time: float = 0.0,
    verified_keys: Mapping[int, bytes] | None = None,
) -> tuple[dict[int, Receipt], OutcomeCounts]:
    """Commit `uploads`, given by node index, and return their receipts.

    The catalog has been taking uploads without an interruption since `reachable_time`. `verified_keys` has
    the results of `verify_own_picks`, by node index, which count unless `roster` has changed that key.
    """
    # Picks are verified before the write lock is taken, so several catalog processes verify in parallel.
    picks = {pick for index, upload in uploads.items() for pick in upload.picks if pick.node_index == index}
    new_copies = select_new_copies(database, uploads.values())
    valid_picks = {
        pick
        for index, key in (verified_keys or {}).items()
        if index < len(roster) and key == roster.get_public_key(index, allow_revoked=True)
        for pick in uploads[index].picks
    }
    valid_picks |= {pick for pick in (picks | new_copies) - valid_picks if _is_signed(roster, pick)}
    invalid_picks = {
        index: {pick for pick in upload.picks if pick.node_index != index or pick not in valid_picks}
        for index, upload in uploads.items()
    }
    copy_validity = {pick: pick in valid_picks for pick in new_copies}

    def apply_uploads(connection: sa.Connection) -> tuple[dict[int, Receipt], OutcomeCounts]:
        transaction = _Transaction(connection, roster, reachable_time, copy_validity)
        return transaction.apply_uploads(uploads, invalid_picks), transaction.counts

    return database.write(apply_uploads)


def verify_own_picks(roster: Roster, node_index: int, upload: Upload) -> bytes | None:
    """Return the key of `node_index` if it has signed all of `upload.picks` as its own."""
    is_valid = all(pick.node_index == node_index and _is_signed(roster, pick) for pick in upload.picks)
    return roster.get_public_key(node_index, allow_revoked=True) if is_valid else None


def _is_signed(roster: Roster, pick: Pick) -> bool:
    try:
        verify_pick(roster.get_public_key(pick.node_index, allow_revoked=True), pick)
    except VerificationError:
        return False
    return True


class _Transaction:
    def __init__(
        self,
        connection: sa.Connection,
        roster: Roster,
        reachable_time: float,
        new_copies: Mapping[Pick, bool],
    ) -> None:
        self._new_copies = dict(new_copies)
        self._reachable_time_ms = round(reachable_time * 1000)
        self.counts: OutcomeCounts = Counter()
        self._connection = connection
        self._roster = roster
        self._now = time.time()
        self._time_ms = round(self._now * 1000)
        self._backup_time_ms = connection.scalar(sa.select(backups.c.time_ms)) or 0
        self._committee_records = CommitteeRecords(connection, roster)
        self._picks: list[Pick] = []
        self._measurements: list[tuple[int, Measurements]] = []
        self._sensing_gaps: list[SensingGap] = []
        self._warnings: list[ReceivedWarning] = []
        self._siren_receipts: list[tuple[int, SirenReceipt]] = []
        self._peak_reports: list[tuple[int, PeakReport]] = []
        self._revised_times: list[float] = []
        self._unverified_records: list[UnverifiedRecord] = []

    def apply_uploads(
        self, uploads: Mapping[int, Upload], invalid_picks: Mapping[int, Set[Pick]]
    ) -> dict[int, Receipt]:
        record_roster(self._connection, self._roster, self._time_ms)
        statuses = {node_index: NodeStatus(node_index, 0, None) for node_index in uploads}
        statuses |= {item.node_index: item for item in select_node_statuses(self._connection, list(uploads))}
        record_outage_end(self._connection, self._reachable_time_ms)
        stale_indexes = {
            index for index, upload in uploads.items() if upload.cursor != statuses[index].cursor
        }
        self.counts["upload", "stale"] += len(stale_indexes)
        previous_statuses = [
            statuses[index] for index in uploads.keys() - stale_indexes if not self._roster.is_revoked(index)
        ]
        for index, upload in uploads.items():
            if index not in stale_indexes:
                statuses[index] = self._apply_upload(statuses[index], upload, invalid_picks[index])
        self._store_picks()
        self._retry_certificates()
        self._log_unverified_records()
        upsert_node_statuses(self._connection, [statuses[index] for index in uploads.keys() - stale_indexes])
        insert_sensing_gaps(self._connection, self._sensing_gaps)
        insert_received_warnings(self._connection, self._warnings)
        insert_siren_receipts(self._connection, self._siren_receipts)
        store_peak_reports(self._connection, self._peak_reports)
        record_sensor_faults(
            self._connection, [(item, statuses[item.node_index]) for item in previous_statuses]
        )
        self._revised_times += select_sensing_times(
            self._connection, previous_statuses, self._sensing_gaps, self._now
        )
        queue_windows(self._connection, self._revised_times, self._now)
        chain_ends = self._committee_records.list_chain_ends()
        return {
            index: self._build_receipt(status, uploads[index], index in stale_indexes, chain_ends)
            for index, status in statuses.items()
        }

    def _build_receipt(
        self, status: NodeStatus, upload: Upload, is_stale: bool, chain_ends: tuple[int, ...]
    ) -> Receipt:
        *numbers, last_number = chain_ends
        is_revoked = self._roster.is_revoked(status.node_index)
        number = None if is_stale or is_revoked else self._committee_records.find_branch_end(upload)
        if number is not None and number < last_number:
            numbers = sorted({*numbers, number})
        return Receipt(
            status.cursor,
            last_number,
            self._time_ms,
            is_stale,
            tuple(numbers),
            is_revoked=is_revoked,
            cursor_time_ms=status.contact_time_ms or None,
            backup_time_ms=self._backup_time_ms,
        )

    def _apply_upload(self, status: NodeStatus, upload: Upload, invalid_picks: Set[Pick]) -> NodeStatus:
        """Return the node's new status."""
        node_index = status.node_index
        if not self._roster.is_revoked(node_index):
            updated, gaps = apply_report(status, upload.health, self._time_ms, self._reachable_time_ms)
            self._sensing_gaps += gaps
            self._revised_times += list_revised_times(status, gaps)
            self._warnings += list_new_warnings(status, updated)
            self._siren_receipts += [
                (node_index, item) for item in updated.siren_receipts if item not in status.siren_receipts
            ]
            self._siren_receipts += [(node_index, item) for item in upload.siren_receipts]
            self._peak_reports += [(node_index, item) for item in upload.peak_reports]
            self._measurements += [(node_index, item) for item in upload.measurements]
            status = updated
        elif self._charge_quota(node_index, upload):
            upload = replace(
                upload,
                picks=tuple(
                    pick
                    for pick in upload.picks
                    if pick in invalid_picks or not self._separate_if_later(pick)
                ),
            )
        else:
            self.counts["upload", "revoked"] += 1
            return status
        self._picks += [pick for pick in upload.picks if pick not in invalid_picks]
        self._apply_copies(node_index, upload.pick_copies)
        records: list[Record] = [
            *invalid_picks,
            *upload.snapshots,
            *upload.epoch_changes,
            *upload.certificates,
        ]
        for record in records:
            self._apply_record(node_index, record, self._time_ms)
        self.counts["upload", "stored"] += 1
        return replace(status, cursor=Cursor(upload.cursor.upload_count + 1, upload.last_entry_id))

    def _apply_copies(self, sender_index: int, copies: Sequence[Pick]) -> None:
        for pick in copies:
            is_valid = self._new_copies.pop(pick, None)
            if is_valid is None:
                self.counts["pick_copy", "duplicate"] += 1
            elif not is_valid:
                reason = f"it is a copy that node_index {pick.node_index} has not signed"
                item = UnverifiedRecord(sender_index, pick, reason, self._time_ms)
                unverified_store.insert_unverified_record(self._connection, item, 0)
                self.counts["pick_copy", "invalid"] += 1
            elif not (self._roster.is_revoked(pick.node_index) and self._separate_if_later(pick)):
                self._picks.append(pick)
                self.counts["pick_copy", "stored"] += 1

    def _charge_quota(self, node_index: int, upload: Upload) -> bool:
        """Return False if `upload` exceeds the quota of its revoked sender."""
        records = (*upload.picks, *upload.pick_copies, *upload.certificates, *upload.snapshots)
        byte_count = sum(len(msgspec.msgpack.encode(record)) for record in records)
        return charge_revoked_upload(self._connection, node_index, byte_count, self._time_ms)

    def _separate_if_later(self, pick: Pick) -> bool:
        """Return whether a revoked node made `pick` after its revocation. Such a pick stays unverified."""
        if pick.arrival_time <= select_revocation_time(self._connection, self._roster, pick.node_index):
            return False
        reason = "it was made after its node's revocation"
        item = UnverifiedRecord(pick.node_index, pick, reason, self._time_ms)
        unverified_store.insert_unverified_record(self._connection, item, 0)
        self.counts["pick", "revoked"] += 1
        return True

    def _apply_record(self, sender_index: int, record: Record, received_time_ms: int) -> None:
        try:
            outcome = "stored" if self._store_record(sender_index, record) else "duplicate"
        except VerificationError as error:
            outcome = "deferred" if isinstance(error, UnknownEpochError) else "invalid"
            item = UnverifiedRecord(sender_index, record, str(error), received_time_ms)
            self._unverified_records.append(item)
            unverified_store.insert_unverified_record(
                self._connection, item, self._committee_records.trust_version
            )
        else:
            unverified_store.delete_unverified_record(self._connection, record)
        self.counts[RECORD_KINDS[type(record)], outcome] += 1

    def _store_record(self, sender_index: int, record: Record) -> bool:
        match record:
            case Certificate():
                return self._committee_records.add_certificate(record, sender_index, self._now)
            case EpochChange():
                return self._committee_records.add_epoch_change(record, sender_index)
            case LivenessSnapshot() if self._roster.is_revoked(sender_index):
                raise VerificationError("its sender is revoked, and nobody else has signed it")
            case LivenessSnapshot():
                return bool(insert_snapshots(self._connection, sender_index, [record]))
            case Pick():  # The valid ones are stored together, by `_store_picks`.
                raise VerificationError("its sender has not signed it")

    def _store_picks(self) -> None:
        counts = insert_picks(self._connection, self._picks, self._time_ms)
        self.counts.update(
            {("pick", outcome): count for outcome, count in dataclasses.asdict(counts).items()}
        )
        insert_measurements(self._connection, self._measurements)
        arrival_times = [pick.arrival_time for pick in self._picks]
        arrival_times += [item.arrival_time_ms / 1000 for _, item in self._measurements]
        queue_windows(self._connection, arrival_times, self._now)

    def _retry_certificates(self) -> None:
        trust_version = self._committee_records.trust_version
        for item in unverified_store.select_certificates_to_retry(self._connection, trust_version):
            self._apply_record(item.node_index, item.record, item.received_time_ms)

    def _log_unverified_records(self) -> None:
        for node_index, reason in {item.node_index: item.reason for item in self._unverified_records}.items():
            logger.warning("kept an unverified record", extra={"node_index": node_index, "reason": reason})
