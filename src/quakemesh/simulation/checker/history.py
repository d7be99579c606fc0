"""What was observed from outside a run, and the ground truth to judge it against.

Times are Unix seconds on the true clock unless a field says otherwise. A *member* is a node or a gateway.
"""

import math
from datetime import datetime
from typing import Literal

import msgspec

from quakemesh.seismology.types import Station
from quakemesh.simulation.checker.geometry import QUORUM_NODE_COUNT

CATALOG_ID = "catalog"
"""The ID under which the catalog appears in outages and partitions."""

PickKey = tuple[str, int]
ReceiverKind = Literal["node", "gateway", "subscriber"]
OutageKind = Literal["kill", "pause", "offline", "no_outbound"]


class TrueShaking(msgspec.Struct, frozen=True):
    """By station index, the seconds from the P arrival to `ALARM_INTENSITY` and to `STRONG_INTENSITY`."""

    alarm_delays_s: dict[int, float]
    strong_delays_s: dict[int, float]


class TrueQuake(msgspec.Struct, frozen=True):
    """`p_arrival_times` has one entry for each of `History.stations`. Alarms are judged by `shaking`."""

    origin_time: float
    latitude: float
    longitude: float
    depth_km: float
    magnitude: float
    p_arrival_times: list[float]
    shaking: TrueShaking | None = None


class PickRecord(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A pick as the product reports it. `arrival_time` is on the node's clock."""

    node_id: str
    sequence: int
    arrival_time: float
    peak_amplitude: float
    quality: float

    @property
    def key(self) -> PickKey:
        return self.node_id, self.sequence


class ObservedPick(msgspec.Struct, gc=False):
    """`true_arrival_time` is the pick's arrival time minus the error of the node's clock."""

    pick: PickRecord
    true_arrival_time: float
    emitted_time: float
    saved_time: float | None = None


class AlertRecord(msgspec.Struct, frozen=True, array_like=True, cache_hash=True):
    """One version of one event. `committee` holds the members of the epoch that issued it."""

    event_id: str
    version: int
    status: str
    origin_time: float
    latitude: float
    longitude: float
    depth_km: float
    magnitude: float
    evidence: tuple[PickRecord, ...]
    committee: tuple[str, ...]
    linked_event_ids: tuple[str, ...] = ()
    merged_into: str | None = None
    drill: bool = False
    is_emergency: bool = False
    alarm_area: bytes = b""

    @property
    def quorum(self) -> tuple[PickRecord, ...]:
        """The picks that must satisfy promise 2 and be fresh. Further `evidence` cannot replace them."""
        return self.evidence[:QUORUM_NODE_COUNT]


class Receipt(msgspec.Struct, frozen=True, gc=False):
    """One delivery. The receiver sounds once for each distinct `warning_id`."""

    receiver_id: str
    receiver_kind: ReceiverKind
    received_time: float
    alert: AlertRecord
    warning_id: str


class Sounding(msgspec.Struct, frozen=True):
    """The siren command of `node_id` ran."""

    node_id: str
    time: float
    event_id: str


class EventLookup(msgspec.Struct, frozen=True):
    """The catalog's answer to a request for one event ID. `event_id` is the surviving ID."""

    event_id: str
    linked_event_ids: tuple[str, ...] = ()
    refined: bool = False
    pick_count: int = 0
    origin_time: datetime | None = None


class Outage(msgspec.Struct, frozen=True):
    """`member_id` could not send, nor receive unless `kind` is "no_outbound". A kill erases its memory."""

    member_id: str
    kind: OutageKind
    start_time: float
    end_time: float


class Exemption(msgspec.Struct, frozen=True):
    """The picks of `node_id` did not have to count, as in quarantine or while its move was being published.

    If it `is_enrolling`, its peers did not all have its key yet, so it did not have to be warned either.
    """

    node_id: str
    start_time: float
    end_time: float
    is_enrolling: bool = False


class Partition(msgspec.Struct, frozen=True):
    """Members of different `groups` cannot reach each other. The unlisted members form one more group."""

    groups: list[list[str]]
    start_time: float
    end_time: float


class DiskLoss(msgspec.Struct, frozen=True):
    """What `node_id` wrote between `start_time` and `end_time` was destroyed at `end_time`.

    The catalog had acknowledged every pick that was saved before `upload_time`.
    """

    node_id: str
    start_time: float
    end_time: float
    upload_time: float = -math.inf


class History(msgspec.Struct, kw_only=True):
    """`receipts` are in delivery order for each receiver.

    `subscriber_gateways` maps each subscriber to the gateways it connects to. The `catalog_` fields are read
    at `end_time`, and are None in a run without a catalog; statuses and lookups are by event ID. `soundings`
    is None unless every node has a siren that sounds for any intensity.
    """

    stations: list[Station]
    end_time: float
    quakes: list[TrueQuake] = msgspec.field(default_factory=list)
    picks: list[ObservedPick] = msgspec.field(default_factory=list)
    receipts: list[Receipt] = msgspec.field(default_factory=list)
    outages: list[Outage] = msgspec.field(default_factory=list)
    exemptions: list[Exemption] = msgspec.field(default_factory=list)
    partitions: list[Partition] = msgspec.field(default_factory=list)
    disk_losses: list[DiskLoss] = msgspec.field(default_factory=list)
    revocation_times: dict[str, float] = msgspec.field(default_factory=dict)
    """From when the other members may refuse each revoked node, which can keep running on its old roster."""
    former_station_ids: dict[str, list[str]] = msgspec.field(default_factory=dict)
    """A node that has moved is one station for each position. These are the earlier ones of each station."""
    gateway_ids: list[str] = msgspec.field(default_factory=list)
    """The gateways whose deliveries are all in `receipts`."""
    subscriber_gateways: dict[str, list[str]] = msgspec.field(default_factory=dict)
    subscriber_homes: dict[str, str] = msgspec.field(default_factory=dict)
    """The node whose position and shaking each subscriber has."""
    cancelled_event_ids: list[str] = msgspec.field(default_factory=list)
    catalog_picks: list[PickRecord] | None = None
    catalog_statuses: dict[str, str] | None = None
    catalog_lookups: dict[str, EventLookup] | None = None
    catalog_merge_times: dict[str, float] = msgspec.field(default_factory=dict)
    """When a poll during the run first found each event ID merged or cancelled."""
    soundings: list[Sounding] | None = None
    faulty_disk_node_ids: set[str] = msgspec.field(default_factory=set)
    """The nodes whose disk was slow, full, failed or hung at any time of the run."""
    stalled_sensor_node_ids: set[str] = msgspec.field(default_factory=set)
