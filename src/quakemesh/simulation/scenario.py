"""Scenario files. A field that ends in `_s` is in seconds, counted from the start of the scenario."""

import math
import random
from datetime import datetime
from pathlib import Path
from typing import Annotated, Literal

import msgspec

from quakemesh.errors import InputError
from quakemesh.formats.toml_file import read_toml
from quakemesh.protocol.alerts import COMMITTEE_SIZE
from quakemesh.protocol.topology import CELL_SIZE_MAX, DISTRICT_SIZE_MAX

DURATION_S_MAX = 7 * 86_400

_OBSERVATION_S_MIN = 3.0
_BUILT_IN_DIRECTORY = Path(__file__).parent / "scenarios"

Seconds = Annotated[float, msgspec.Meta(ge=0, le=DURATION_S_MAX)]
PositiveSeconds = Annotated[float, msgspec.Meta(gt=0, le=DURATION_S_MAX)]
Milliseconds = Annotated[float, msgspec.Meta(ge=0, le=60_000)]
Share = Annotated[float, msgspec.Meta(ge=0, le=1)]
Count = Annotated[int, msgspec.Meta(ge=1, le=100_000)]
Role = Literal[
    "node", "ordinary", "aggregator", "associator", "committee", "gateway", "chained_gateway", "catalog"
]
DiskState = Literal["intact", "wiped", "old", "corrupt"]
DiskFault = Literal["full", "failed", "hung"]


class _Table(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """The options common to all tables of the file."""


class LinkSpec(_Table, frozen=True):
    """`jitter_ms` is the standard deviation of the round trip. Dropouts are Wi-Fi outages of one node.

    `nat_share` of the nodes accept no unsolicited datagram, and `symmetric_share` of those have a symmetric
    router. `gateway_uplink_kbit_s` defaults to `uplink_kbit_s`.
    """

    round_trip_ms: Milliseconds = 30.0
    jitter_ms: Milliseconds = 10.0
    loss: Share = 0.01
    uplink_kbit_s: Annotated[float, msgspec.Meta(gt=0)] | None = None
    dropouts_per_hour: Annotated[float, msgspec.Meta(ge=0, le=3600)] = 2.0
    dropout_mean_s: PositiveSeconds = 20.0
    gateway_uplink_kbit_s: Annotated[float, msgspec.Meta(gt=0)] | None = None
    nat_share: Share = 0.0
    symmetric_share: Share = 1 / 3

    def draw_delay_s(self, rng: random.Random) -> float:
        """Return the delay of one datagram in one direction."""
        return max(0.0, rng.gauss(self.round_trip_ms / 2, self.jitter_ms / math.sqrt(2)) / 1000)


HOME_LINKS = LinkSpec(100.0, loss=0.02, uplink_kbit_s=1000.0, gateway_uplink_kbit_s=100_000.0, nat_share=0.9)


class QuakeSpec(_Table, frozen=True):
    """A quake whose P-wave first reaches a node at `first_p_s`. Omitted fields are drawn from the seed.

    It is a point source unless it is a `finite_rupture`, or has the real records in `event_directory`.
    """

    first_p_s: Seconds
    magnitude: Annotated[float, msgspec.Meta(ge=0, le=9.5)] | None = None
    latitude: Annotated[float, msgspec.Meta(ge=-90, le=90)] | None = None
    longitude: Annotated[float, msgspec.Meta(ge=-180, le=180)] | None = None
    depth_km: Annotated[float, msgspec.Meta(ge=0, le=700)] | None = None
    count: Count = 1
    interval_s: PositiveSeconds = 45.0
    finite_rupture: bool = False
    event_directory: Path | None = None
    impulsive_onset: bool = False

    def __post_init__(self) -> None:
        if self.event_directory and (self.finite_rupture or (self.magnitude, self.depth_km) != (None, None)):
            raise ValueError("`event_directory` excludes `finite_rupture`, `magnitude` and `depth_km`")
        if self.impulsive_onset and not self.finite_rupture:
            raise ValueError("`impulsive_onset` requires `finite_rupture`")
        if self.finite_rupture and self.depth_km == 0:
            raise ValueError("`finite_rupture` requires `depth_km` above 0")


class ResidentSpec(_Table, frozen=True):
    """How groups of subscribers connect. `writes_per_s_max` is the setting of each group's gateway."""

    tls: bool = False
    backup_streams: bool = False
    writes_per_s_max: Annotated[int, msgspec.Meta(ge=1000)] | None = None


class BurstSpec(_Table, frozen=True):
    """`simultaneous_count` bursts of 30 adjacent nodes each, in addition to the city's own."""

    at_s: Seconds
    simultaneous_count: Annotated[int, msgspec.Meta(ge=1, le=100)] = 1
    interval_s: Annotated[float, msgspec.Meta(ge=1)] | None = None


class RecordingSpec(_Table, frozen=True):
    """Recorded waveforms of one quake, shifted so that `origin_time` falls at `origin_s`."""

    waveform_file: Path
    stations_file: Path
    origin_time: Annotated[datetime, msgspec.Meta(tz=True)]
    origin_s: Seconds
    latitude: float
    longitude: float
    depth_km: float
    magnitude: float


class Selection(_Table, frozen=True, kw_only=True):
    """When a fault happens, and to whom. Without `duration_s` it lasts until the scenario ends."""

    at_s: Seconds
    duration_s: PositiveSeconds | None = None
    role: Role = "node"
    order: Literal["random", "nearest", "west", "largest_site", "domain"] = "random"
    count: Count | None = None
    share: Share | None = None
    site_count: Count | None = None
    node_indexes: tuple[Annotated[int, msgspec.Meta(ge=0)], ...] = ()
    """Rows of `stations.csv`, from 0. They replace `role` and `order`."""

    def __post_init__(self) -> None:
        if sum(value is not None for value in (self.count, self.share, self.site_count)) > 1:
            raise ValueError("expected at most one of `count`, `share` and `site_count`")
        if self.order == "domain" and self.role != "chained_gateway":
            raise ValueError(f"the order 'domain' applies to the role 'chained_gateway', not {self.role!r}")


class BoardSpec(Selection, frozen=True, kw_only=True):
    """Weak or failing hardware of nodes. They stay reachable, so the checker excuses nothing for it.

    A `full` disk refuses writes, a `failed` one also reads, and a `hung` one blocks both.
    """

    at_s: Seconds = 0.0
    cpu_cores: Annotated[float, msgspec.Meta(ge=0.01, le=1)] = 1.0
    fsync_ms: Milliseconds = 0.0
    disk: DiskFault | None = None
    sensor: Literal["ok", "stalled"] = "ok"

    def __post_init__(self) -> None:
        super().__post_init__()
        if self.role in ("gateway", "chained_gateway", "catalog"):
            raise ValueError(f"`boards` applies to nodes, not to the role {self.role!r}")


class BaseFault(Selection, frozen=True, kw_only=True, tag_field="action"):
    """A fault that `action` names."""


class SignalFault(BaseFault, frozen=True, kw_only=True):
    """With `after_sending`, each member is hit when it has sent its first such message after `at_s`.

    With `together`, the first member that does so takes the others on its host with it.
    With `leader_only`, a member is spared once it starts a ballot after `at_s`, as any later leader does.
    """

    together: bool = False
    leader_only: bool = False
    after_sending: tuple[
        Literal["PickReport", "Summary", "Proposal", "Accept", "Accepted", "Announcement"], ...
    ] = ()


class KillFault(SignalFault, frozen=True, kw_only=True, tag="kill"):
    """SIGKILL, then a restart. An `old` disk is a copy taken at `snapshot_s`."""

    disk: DiskState = "intact"

    @property
    def snapshot_s(self) -> float:
        return self.at_s / 2


class PauseFault(SignalFault, frozen=True, kw_only=True, tag="pause"):
    """SIGSTOP, then SIGCONT."""


class OfflineFault(BaseFault, frozen=True, kw_only=True, tag="offline"):
    """No traffic in either direction. The backlog is spread over the `backlog_hours` before the start."""

    backlog_pick_count: Annotated[int, msgspec.Meta(ge=0, le=100_000)] = 0
    backlog_hours: Annotated[float, msgspec.Meta(gt=0, le=8760)] = 6.0

    def __post_init__(self) -> None:
        super().__post_init__()
        if self.backlog_pick_count and self.at_s:
            raise ValueError(f"`backlog_pick_count` requires `at_s` to be 0, not {self.at_s}")


class PartitionFault(BaseFault, frozen=True, kw_only=True, tag="partition"):
    """Cuts off the members, as one group or in groups of `group_size`. Gateways join the first group."""

    group_size: Count | None = None
    gateway_count: Annotated[int, msgspec.Meta(ge=0, le=2)] = 0


class ClockFault(BaseFault, frozen=True, kw_only=True, tag="clock"):
    """Steps the wall clock by `offset_s`, and back."""

    offset_s: Annotated[float, msgspec.Meta(ge=-1.7e9, le=1.7e9)]


FaultSpec = KillFault | PauseFault | OfflineFault | PartitionFault | ClockFault


class DamageSpec(_Table, frozen=True):
    """Sites lose their power or their link as the S wave of the first quake reaches them.

    The share of the nodes is drawn from `share_range`, and includes `committee_count` committee members. Each
    site, gateway and the catalog returns at one of `return_times_s`, or else when the scenario ends.
    """

    share_range: tuple[Share, Share]
    committee_count: Annotated[int, msgspec.Meta(ge=0, le=COMMITTEE_SIZE)] = 0
    gateway_count: Annotated[int, msgspec.Meta(ge=0, le=2)] = 0
    catalog: bool = False
    return_times_s: tuple[Seconds, ...] = ()


class Scenario(_Table, frozen=True):
    duration_s: PositiveSeconds
    links: LinkSpec = LinkSpec()
    quakes: tuple[QuakeSpec, ...] = ()
    bursts: tuple[BurstSpec, ...] = ()
    faults: tuple[FaultSpec, ...] = ()
    recording: RecordingSpec | None = None
    cancel_at_s: Seconds | None = None
    """When an operator cancels the first event."""
    boards: tuple[BoardSpec, ...] = ()
    sirens: bool = False
    """Whether every node runs a siren command, which is recorded. It applies only to real processes."""
    district_size_max: Annotated[int, msgspec.Meta(ge=CELL_SIZE_MAX, le=DISTRICT_SIZE_MAX)] = (
        DISTRICT_SIZE_MAX
    )
    """A smaller value gives a small network several districts."""
    residents: ResidentSpec = ResidentSpec()
    damage: DamageSpec | None = None

    def __post_init__(self) -> None:
        if self.recording and (self.quakes or self.bursts):
            raise ValueError("`recording` cannot be combined with `quakes` or `bursts`")
        if self.damage and not self.quakes:
            raise ValueError("`damage` requires one of `quakes`")
        for quake in self.quakes:
            if not self.has_time_for_quake(quake.first_p_s):
                raise ValueError(
                    f"the quake at {quake.first_p_s:g} s needs a duration of at least "
                    f"{quake.first_p_s + _OBSERVATION_S_MIN:g} s, not {self.duration_s:g} s"
                )

    def has_time_for_quake(self, first_p_s: float) -> bool:
        return first_p_s + _OBSERVATION_S_MIN <= self.duration_s


def list_built_in_scenarios() -> list[str]:
    return sorted(path.stem for path in _BUILT_IN_DIRECTORY.glob("*.toml"))


def load_scenario(name_or_path: str, duration_s: float | None = None) -> Scenario:
    names = list_built_in_scenarios()
    path = _BUILT_IN_DIRECTORY / f"{name_or_path}.toml" if name_or_path in names else Path(name_or_path)
    if not path.exists():
        raise InputError(f"{path}: no such file; the built-in scenarios are {', '.join(names)}")
    scenario = read_toml(path, Scenario)
    try:
        return Scenario(duration_s or scenario.duration_s, *msgspec.structs.astuple(scenario)[1:])
    except ValueError as error:
        raise InputError(f"{name_or_path}: {error}") from error
