"""The records of one host. Children send them through a pipe, and the supervisor writes them to a file."""

import fcntl
import os
import select
from typing import Any, Literal

import msgspec

from quakemesh.simulation.checker.history import AlertRecord, EventLookup, PickRecord

HopName = Literal["report_received", "summary_sent", "summary_received", "proposal_sent", "accept_sent"]

_PIPE_BYTES = 1024 * 1024


class BaseRecord(msgspec.Struct, frozen=True, array_like=True, tag=True, gc=False):
    """`time` is on the true clock."""

    member: int
    time: float


class Ready(BaseRecord, frozen=True):
    """The member has bound its sockets or, if it is a subscriber, has connected."""


class Emitted(BaseRecord, frozen=True):
    pick: PickRecord
    clock_offset_s: float


class Saved(BaseRecord, frozen=True):
    sequence: int


class Uploaded(BaseRecord, frozen=True):
    """The catalog has acknowledged the node's whole log. Only a node that will lose its disk records it."""


class Delivered(BaseRecord, frozen=True):
    alert: AlertRecord
    warning_id: str


class Redelivered(BaseRecord, frozen=True):
    """In the file, a delivery whose alert equals the last one with that `event_id` and `version`."""

    event_id: str
    version: int
    warning_id: str


class AlertLine(BaseRecord, frozen=True):
    """The JSON object that a subscriber's client returned."""

    content: dict[str, Any]


class Sounded(BaseRecord, frozen=True):
    """Written by the node's siren command."""

    event_id: str


class Alarmed(BaseRecord, frozen=True):
    """A delivery called for the alarm at the member's position, at the default `alarm_intensity`."""

    event_id: str
    version: int


class Columns(msgspec.Struct, frozen=True):
    """A compressed table of integers; see `compaction`."""

    column_count: int
    data: bytes


class GroupDelivered(BaseRecord, frozen=True):
    """A row of `receipts` has a subscriber's index in the group, the Unix time in ms, and 1 if it sounded.

    Outside the plan's `listed_group`, only a subscriber's first version and its alarm have a row.
    """

    event_id: str
    version: int
    receipts: Columns


class GroupRegressed(BaseRecord, frozen=True):
    """`stream_count` connections received `version` after the same or a higher one."""

    event_id: str
    version: int
    stream_count: int


class CancelOrdered(BaseRecord, frozen=True):
    event_id: str


class Reported(BaseRecord, frozen=True):
    """A node sent the packed `observation`, `lag_s` after its sensor completed the sample block."""

    lag_s: float
    observation: bytes


class Hop(BaseRecord, frozen=True):
    """A message passed this member. For a report or summary, it held the pick of `node_index`.

    A summary counts as received when a second aggregator has sent that pick.
    """

    name: HopName
    node_index: int


class Stopped(BaseRecord, frozen=True):
    """`counters` is the member's own account. The other fields are measured at its link."""

    sent_counts: dict[str, int]
    sent_bytes: int
    pick_peer_counts: dict[int, int]
    counters: dict[str, int]


class FaultChange(BaseRecord, frozen=True):
    """`member` is `ALL_MEMBERS`, except for a fault that a member triggered by sending a message."""

    fault_index: int
    is_active: bool


class Triggered(BaseRecord, frozen=True):
    """The member sent the message that a fault waits for, and stopped itself."""

    fault_index: int


class Killed(BaseRecord, frozen=True):
    """The member's process received SIGKILL from outside the run."""


class Failure(BaseRecord, frozen=True):
    """An exception was logged, or a process exited by itself."""

    message: str


class Usage(BaseRecord, frozen=True):
    """The resources of the process that holds `member_count` members, of which `member` is the first."""

    member_count: int
    cpu_cores: float
    rss_mib: float
    pss_mib: float


class Load(BaseRecord, frozen=True):
    """How busy the host's cores were, with any program, in the `interval_s` before `time`."""

    interval_s: float
    cpu_share: float
    memory_share: float = 0.0


class TimeSamples(BaseRecord, frozen=True):
    """Cumulative counters in the first seconds of a quake. All times are milliseconds.

    A row of `host` has the Unix time; the cores' user, kernel, disk wait, stolen and idle time; and the TCP
    segments sent and retransmitted. A row of `processes` has the first member, the Unix time, the user and
    kernel time, and the main thread's wait for a core.
    """

    host_index: int
    host: Columns
    processes: Columns


class Control(BaseRecord, frozen=True):
    """The user pressed one of the demo's controls."""

    name: str


class CatalogMerge(BaseRecord, frozen=True):
    """A poll of the catalog found `event_id` merged or cancelled."""

    event_id: str


class CatalogRead(BaseRecord, frozen=True):
    """`received_times` has one entry for each of `picks`."""

    picks: list[PickRecord]
    received_times: list[float]
    event_statuses: dict[str, str]
    event_lookups: dict[str, EventLookup] = {}


class Compacted(BaseRecord, frozen=True):
    """The frequent records of a large run; see `compaction`."""

    tables: dict[str, Columns]
    warnings: list[tuple[AlertRecord, str]]


Record = (
    Ready
    | Emitted
    | Saved
    | Uploaded
    | Delivered
    | Redelivered
    | AlertLine
    | Sounded
    | Alarmed
    | GroupDelivered
    | GroupRegressed
    | CancelOrdered
    | Reported
    | Hop
    | Stopped
    | FaultChange
    | Triggered
    | Killed
    | Failure
    | Usage
    | Load
    | TimeSamples
    | Control
    | CatalogMerge
    | CatalogRead
    | Compacted
)
ALL_MEMBERS = -1

DECODER: msgspec.json.Decoder[Record] = msgspec.json.Decoder(Record)
ENCODER = msgspec.json.Encoder()


class RecordPipe:
    """One pipe for all children. Writes are atomic, and block rather than lose a record when it is full."""

    def __init__(self) -> None:
        self._read_descriptor, self._write_descriptor = os.pipe()
        fcntl.fcntl(self._write_descriptor, fcntl.F_SETPIPE_SZ, _PIPE_BYTES)
        os.set_blocking(self._read_descriptor, False)

    def write_record(self, record: Record) -> None:
        line = ENCODER.encode_lines([record])
        if len(line) > select.PIPE_BUF:
            raise ValueError(f"a record of {len(line)} bytes exceeds the atomic write size {select.PIPE_BUF}")
        os.write(self._write_descriptor, line)

    def read_records(self) -> list[Record]:
        try:
            return DECODER.decode_lines(os.read(self._read_descriptor, _PIPE_BYTES))
        except BlockingIOError:
            return []

    def close(self) -> None:
        os.close(self._read_descriptor)
        os.close(self._write_descriptor)
