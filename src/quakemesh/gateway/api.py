"""The names and values of the gateway's HTTP interface that the server and the client share."""

import math
from typing import Literal, NamedTuple, Self

import msgspec

from quakemesh.errors import InputError
from quakemesh.protocol.picks import SafeInteger
from quakemesh.seismology.geometry import KM_PER_DEGREE

ALERTS_PATH = "/v1/alerts"
KEYS_PATH = "/v1/keys"
EPOCHS_PATH = "/v1/epochs"
PUSH_PATH = "/v1/push"
EXPLANATION_PATH = "/v1/explanation"

REPLAY_DURATION_S = 900.0
"""A new stream gets an event's newest version for this long after it was issued."""

HEARTBEAT_INTERVAL_S = 10.0
BACKUP_HEARTBEAT_INTERVAL_S = 30.0
"""While the gateway of the subscriber's first stream delivers, and so has the shorter interval."""
HEARTBEAT_TIMEOUT_S = 13.0
"""After this long without an event, the last heartbeat no longer shows that its gateway can warn."""
EPOCH_PAGE_SIZE = 1000
AREA_SIZE_DEGREES = 0.05

StreamFormat = Literal["json", "compact", "packed", "signed"]


class Coverage(msgspec.Struct, frozen=True):
    latitude: float
    longitude: float
    radius_km: int
    rows: tuple[tuple[int, int, int], ...] | None = None
    """The covered areas: a latitude index, and a first and last longitude index, relative to the center."""
    lost_rows: tuple[tuple[int, int, int], ...] = ()
    """The further areas that would be covered if all sensors worked."""

    def count_areas(self) -> int:
        return sum(last - first + 1 for _, first, last in self.rows or ())

    def is_lost(self, area: "Area") -> bool:
        center = Area.from_position(self.latitude, self.longitude)
        row, column = (
            area.latitude_index - center.latitude_index,
            area.longitude_index - center.longitude_index,
        )
        return any(row == index and first <= column <= last for index, first, last in self.lost_rows)


class Heartbeat(msgspec.Struct, frozen=True):
    """The `status` event: the first on every stream, then periodic. `time` is the gateway's Unix time."""

    time: float
    can_warn: bool
    network_key: str
    """Hexadecimal. Empty until a chained gateway has reached its upstream."""
    roster_version: SafeInteger
    epoch_number: SafeInteger
    shadow_mode: bool = False
    coverage: Coverage | None = None
    drain_s: int | None = None
    """The gateway is about to stop. A page replaces its stream at a random time within this many seconds."""
    receipt_weight: int = 1
    """One in this many pages sends a receipt of its alarm."""


class Area(NamedTuple):
    """A cell of a 0.05° grid (about 5 km): the most that a gateway knows about a subscriber's position."""

    latitude_index: int
    longitude_index: int

    @classmethod
    def from_position(cls, latitude: float, longitude: float) -> Self:
        if not (abs(latitude) <= 90 and abs(longitude) <= 180):
            raise InputError(f"position {latitude},{longitude}: expected degrees within ±90 and ±180")
        return cls(round(latitude / AREA_SIZE_DEGREES), round(longitude / AREA_SIZE_DEGREES))

    @property
    def center(self) -> tuple[float, float]:
        latitude, longitude = (round(index * AREA_SIZE_DEGREES, 2) for index in self)
        return latitude, longitude


def compute_area_radius_km(latitude: float) -> float:
    """Return the distance from an area's center to its corners."""
    return AREA_SIZE_DEGREES / 2 * KM_PER_DEGREE * math.hypot(1.0, math.cos(math.radians(latitude)))


def compute_version_key(event_id: str, version: int) -> str:
    """Return the hash by which a reconnecting page names a version that it has."""
    key = 0
    for code in f"{event_id}.{version}".encode():
        key = (key * 65599 + code) % 2**32
    return f"{key:x}"
