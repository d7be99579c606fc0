"""The upload protocol, by which a node copies its log to the catalog over HTTP.

The catalog stores one `Cursor` per node, in the same transaction as the records. An upload names the
cursor that it continues, and is applied only if that is still the catalog's cursor. Every receipt returns
the catalog's cursor, and the node sends whatever follows it in its log: everything, if the entry is not
there. This one compare-and-swap handles lost receipts, replayed uploads, a node with an old or empty disk
and a catalog restored from a backup, without a clock.
"""

import dataclasses
import struct
from typing import Annotated

import msgspec

from quakemesh.protocol.alerts import Certificate, EpochChange
from quakemesh.protocol.catalog_requests import Endpoint
from quakemesh.protocol.delivery_receipts import SirenReceipt
from quakemesh.protocol.health import Health
from quakemesh.protocol.observations import OBSERVATION_BYTES, unpack_observation
from quakemesh.protocol.peak_reports import PeakReport
from quakemesh.protocol.picks import NodeIndex, Pick, SafeInteger, TimeMs
from quakemesh.protocol.upload_measurements import MeasuredPick, Measurements
from quakemesh.seismology.types import Observation

UPLOAD_PATH = "/v2/uploads"
COVERAGE_PATH = "/v1/coverage"
RECORD_COUNT_MAX = 256
EPOCH_CHANGE_COUNT_MAX = 16
SNAPSHOT_COUNT_MAX = 2
OFFLINE_NODE_COUNT_MAX = 4096
DETECTOR_INPUT_COUNT_MAX = 2048
DETECTOR_STEP_COUNT_MAX = 256
HEALTH_INTERVAL_S = 300.0
"""The longest time between two uploads of a node that can reach the catalog."""

_DETECTOR_INPUT = struct.Struct(f"<Q{OBSERVATION_BYTES}s")  # received_time_ms, observation


class CoverageSummary(msgspec.Struct, frozen=True):
    """The JSON at `COVERAGE_PATH`. A lost area would have better coverage if every node worked."""

    node_count: int
    working_count: int
    area_count: int
    lost_area_count: int
    partitioned_count: int
    has_coverage_outage: bool = False


class LivenessSnapshot(msgspec.Struct, frozen=True, omit_defaults=True):
    """What an associator knew when it first proposed a quake, at `time_ms`, for a replay of the decision.

    `detector_inputs` are the picks and amplitude updates around that time, from `pack_detector_input`.
    """

    time_ms: TimeMs
    offline_nodes: Annotated[tuple[NodeIndex, ...], msgspec.Meta(max_length=OFFLINE_NODE_COUNT_MAX)]
    detector_inputs: Annotated[
        bytes, msgspec.Meta(max_length=DETECTOR_INPUT_COUNT_MAX * _DETECTOR_INPUT.size)
    ] = b""
    origin_time: float = 0.0
    """That of the proposal, which identifies the associator behind an alert."""
    evaluation_times_us: Annotated[
        tuple[SafeInteger, ...], msgspec.Meta(max_length=DETECTOR_STEP_COUNT_MAX)
    ] = ()
    """The detector's latest runs until `time_ms`. A fit starts from the previous run's."""
    liveness_changes: Annotated[
        tuple[tuple[TimeMs, NodeIndex], ...], msgspec.Meta(max_length=DETECTOR_STEP_COUNT_MAX)
    ] = ()
    """The latest times until `time_ms` at which a node went offline or came back, in order."""

    def __post_init__(self) -> None:
        if len(self.detector_inputs) % _DETECTOR_INPUT.size:
            raise ValueError(f"the length of detector_inputs is not a multiple of {_DETECTOR_INPUT.size}")

    def unpack_inputs(self) -> list[tuple[float, Observation]]:
        """Return each observation with the time at which the detector received it."""
        return [
            (time_ms / 1000, unpack_observation(record, time_ms))
            for time_ms, record in _DETECTOR_INPUT.iter_unpack(self.detector_inputs)
        ]


Record = Pick | Certificate | EpochChange | LivenessSnapshot
LogRecord = Record | MeasuredPick | PeakReport | SirenReceipt


def pack_detector_input(received_time_ms: int, record: bytes) -> bytes:
    return _DETECTOR_INPUT.pack(received_time_ms, record)


class Cursor(msgspec.Struct, frozen=True, array_like=True):
    """The number of uploads applied, and the ID of the last log entry in them."""

    upload_count: SafeInteger = 0
    entry_id: SafeInteger | None = None


class Upload(msgspec.Struct, frozen=True, omit_defaults=True):
    """The log entries after `cursor.entry_id`, up to and including `last_entry_id`."""

    cursor: Cursor
    last_entry_id: SafeInteger | None
    picks: Annotated[tuple[Pick, ...], msgspec.Meta(max_length=RECORD_COUNT_MAX)] = ()
    certificates: Annotated[tuple[Certificate, ...], msgspec.Meta(max_length=RECORD_COUNT_MAX)] = ()
    epoch_changes: Annotated[tuple[EpochChange, ...], msgspec.Meta(max_length=EPOCH_CHANGE_COUNT_MAX)] = ()
    health: Health | None = None
    snapshots: Annotated[tuple[LivenessSnapshot, ...], msgspec.Meta(max_length=SNAPSHOT_COUNT_MAX)] = ()
    pick_copies: Annotated[tuple[Pick, ...], msgspec.Meta(max_length=RECORD_COUNT_MAX)] = ()
    """Other nodes' picks that the sender received as their aggregator. They are not entries of its log."""
    measurements: Annotated[tuple[Measurements, ...], msgspec.Meta(max_length=RECORD_COUNT_MAX)] = ()
    """Of the sender's own picks, in this upload or an earlier one."""
    peak_reports: Annotated[tuple[PeakReport, ...], msgspec.Meta(max_length=RECORD_COUNT_MAX)] = ()
    siren_receipts: Annotated[tuple[SirenReceipt, ...], msgspec.Meta(max_length=RECORD_COUNT_MAX)] = ()


class Receipt(msgspec.Struct, frozen=True):
    """The catalog's committed state: the node's cursor and the latest epoch. `time_ms` is on its clock."""

    cursor: Cursor
    epoch_number: SafeInteger
    time_ms: TimeMs
    is_stale: bool = False
    """The upload did not continue the catalog's cursor, and was not applied."""
    earlier_epoch_numbers: tuple[SafeInteger, ...] = ()
    """The other epochs whose successor the catalog lacks: at a gap, or the last before a reset."""
    is_revoked: bool = False
    """The catalog's roster has revoked the node, which cannot download that roster."""
    cursor_time_ms: TimeMs | None = None
    """When the cursor last advanced. A time before the previous receipt shows a restore, and not a clone."""
    backup_time_ms: TimeMs = 0
    """A backup has everything that the catalog had at this time."""

    @property
    def chain_ends(self) -> tuple[int, ...]:
        return (*self.earlier_epoch_numbers, self.epoch_number)


INITIAL_RECEIPT = Receipt(Cursor(), 0, 0)


UPLOADS = Endpoint("upload", UPLOAD_PATH, Upload, Receipt, allows_revoked=True)
URGENT_UPLOADS = dataclasses.replace(UPLOADS, path=f"{UPLOAD_PATH}?urgent")
"""An overloaded catalog refuses other uploads before it decrypts them."""


def select_endpoint(upload: Upload) -> Endpoint[Upload, Receipt]:
    """A quake has no map until its certificate is stored."""
    return URGENT_UPLOADS if upload.certificates else UPLOADS
