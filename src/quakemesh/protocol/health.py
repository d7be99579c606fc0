"""The report on itself that a member attaches to its uploads."""

from typing import Annotated, Literal

import msgspec

from quakemesh.protocol.alerts import EventId
from quakemesh.protocol.delivery_receipts import SirenReceipt
from quakemesh.protocol.picks import NodeIndex, SafeInteger, TimeMs

UPSTREAM_PEER_COUNT_MAX = 16
FAILURE_LENGTH_MAX = 400
NOISE_M_S2_LIMIT = 1e6
BACKLOG_COUNT_MAX = 10
"""More undelivered entries are a problem, for `node status` and for the console."""
ACTIVITY_ENTRY_COUNT_MAX = 8
ACTIVITY_INTERVAL_S = 10.0
"""How often a node records on its disk that it is still running."""
FALSIFYING_FAULTS = frozenset(("scale", "delay", "noise"))
"""With these, a sensor's peaks are wrong."""
_SENSOR_FAULT_COUNT_MAX = 8

SensorState = Literal["ok", "stalled", "absent"]
_Name = Annotated[str, msgspec.Meta(max_length=64)]
_Failure = Annotated[str, msgspec.Meta(max_length=FAILURE_LENGTH_MAX)]


class SilentTestReport(msgspec.Struct, frozen=True):
    time_ms: TimeMs
    failure: _Failure | None


class Activity(msgspec.Struct, frozen=True, array_like=True):
    """The latest entries of a node's activity log, oldest first, in the network's time."""

    earlier_runs: Annotated[
        tuple[tuple[TimeMs, TimeMs], ...], msgspec.Meta(max_length=ACTIVITY_ENTRY_COUNT_MAX)
    ] = ()
    """When each earlier process started, and when it last recorded that it was running."""
    warnings: Annotated[
        tuple[tuple[EventId, TimeMs], ...], msgspec.Meta(max_length=ACTIVITY_ENTRY_COUNT_MAX)
    ] = ()
    """The event ID and the time of receipt of each warning's first live alert."""


class Health(msgspec.Struct, frozen=True, omit_defaults=True):
    """A node's report on itself. None means unknown."""

    clock_offset_s: Annotated[float, msgspec.Meta(ge=-1e12, le=1e12)] | None = None
    sensor_state: SensorState | None = None
    reachable_peer_count: SafeInteger | None = None
    is_committee_reachable: bool | None = None
    """Whether a majority of the regular committee answers. Only associators and its members know."""
    roster_version: SafeInteger | None = None
    is_disk_ok: bool | None = None
    backlog_count: SafeInteger | None = None
    upstream_peers: Annotated[tuple[NodeIndex, ...], msgspec.Meta(max_length=UPSTREAM_PEER_COUNT_MAX)] = ()
    """The role holders that answer this node's heartbeats. The console finds partitions from these edges."""
    silent_test: SilentTestReport | None = None
    """A gateway's latest test. Its `reachable_peer_count` counts the working sensors that it has probed."""
    release: _Name | None = None
    sensor_faults: Annotated[dict[_Name, _Failure], msgspec.Meta(max_length=_SENSOR_FAULT_COUNT_MAX)] = {}
    """The measurement of each failed check: "delay", "gaps", "scale", "noise" or "tilt"."""
    fault_age_s: SafeInteger | None = None
    """How long the sensor has had one of `FALSIFYING_FAULTS`. None if it has not passed since the boot."""
    noise_m_s2: Annotated[float, msgspec.Meta(ge=0, le=NOISE_M_S2_LIMIT)] | None = None
    """The RMS of the noisiest axis at rest."""
    has_siren: bool | None = None
    siren_failure: _Failure | None = None
    """Why the siren command failed when it last ran."""
    is_cloned: bool = False
    """Whether another process has recently uploaded with this node's key."""
    uptime_s: SafeInteger | None = None
    """The time since the node's process started."""
    activity: Activity | None = None
    protocol_version: SafeInteger = 1
    """Members of different versions exchange no picks or alerts."""
    is_late: bool = False
    """Its samples arrive after the detector has stopped waiting for its pick."""
    siren_intensity: Annotated[float, msgspec.Meta(ge=1, le=10)] | None = None
    """The siren's `alarm_intensity`."""
    siren_receipts: Annotated[
        tuple[SirenReceipt, ...], msgspec.Meta(max_length=ACTIVITY_ENTRY_COUNT_MAX)
    ] = ()

    @property
    def is_sensing(self) -> bool:
        """Whether the node would pick a quake, so that its silence is evidence. A tilted sensor does."""
        return (
            self.sensor_state in (None, "ok") and set(self.sensor_faults) <= {"tilt"} and not self.is_cloned
        )

    def summarize_state(self) -> object:
        """Return the fields whose change is reported before the next regular report."""
        faults = (set(self.sensor_faults), self.siren_failure, self.is_cloned, self.is_disk_ok)
        records = (self.activity, self.siren_receipts)
        return self.sensor_state, self.upstream_peers, self.is_committee_reachable, faults, records
