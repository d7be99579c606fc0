"""Values exchanged between the seismology functions and their callers.

Times are Unix seconds, accelerations are m/s², and a `node_index` is a row of the network's `StationTable`.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from enum import IntEnum
from typing import Annotated, Self

import msgspec
import numpy as np
from numpy.typing import NDArray

FloatArray = NDArray[np.float64]
IndexArray = NDArray[np.int64]
BoolArray = NDArray[np.bool_]

PICK_AGE_S_MAX = 30.0
"""An older pick may update the catalog but never triggers a live alert."""

SEPARATION_MS_MAX = 60_000

LEVEL_MIN, LEVEL_MAX = 10**-1.5, 10**0.4
"""The range of the shaking levels that nodes report, in m/s². See `AmplitudeUpdate`."""


class Station(msgspec.Struct, frozen=True):
    """One row of a stations file. A site is one building."""

    node_id: str
    site_id: str
    latitude: float
    longitude: float
    elevation_m: float


@dataclass(frozen=True, eq=False)
class StationTable:
    """The whole network in columns. The arrays may be read-only views of a memory-mapped roster."""

    latitude: FloatArray
    longitude: FloatArray
    elevation_m: FloatArray
    site_index: IndexArray

    @classmethod
    def from_stations(cls, stations: Sequence[Station]) -> Self:
        site_indexes: dict[str, int] = {}
        return cls(
            np.array([station.latitude for station in stations], dtype=np.float64),
            np.array([station.longitude for station in stations], dtype=np.float64),
            np.array([station.elevation_m for station in stations], dtype=np.float64),
            np.array(
                [site_indexes.setdefault(station.site_id, len(site_indexes)) for station in stations],
                dtype=np.int64,
            ),
        )


class SampleBlock(msgspec.Struct, frozen=True):
    """Consecutive three-axis samples. `start_time` is the time of the first one on the node's clock."""

    start_time: float
    sample_rate_hz: float
    east: Sequence[float]
    north: Sequence[float]
    vertical: Sequence[float]


class PhaseHint(IntEnum):
    """The polarization of an onset: P shakes vertically, and S horizontally."""

    UNKNOWN = 0
    P = 1
    S = 2


class Trigger(msgspec.Struct, frozen=True):
    """An onset reported by the picker. `frequency_hz` is the dominant frequency, or 0 if unknown."""

    arrival_time: float
    peak_amplitude: float
    quality: float
    frequency_hz: float = 0.0
    phase_hint: PhaseHint = PhaseHint.UNKNOWN


class AmplitudeUpdate(msgspec.Struct, frozen=True):
    """The shaking in the first `duration_s` after the trigger that has the same `arrival_time`.

    `peak_amplitude` covers the whole duration and `recent_amplitude` only its last third, or its last
    second if that is shorter. Their ratio separates sustained shaking from an impulse.

    `level` is the shaking level: the running peak of the vertical axis, raised while a P wave grows, or half
    of the horizontal peak if that is higher. It is 0 below `LEVEL_MIN`. A rise between two measurements of
    the other fields is reported at once, by an update that repeats them.
    """

    arrival_time: float
    duration_s: float
    peak_amplitude: float
    recent_amplitude: float
    frequency_hz: float = 0.0
    level: float = 0.0


class Observation(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A pick with its latest amplitude update.

    `duration_s` is 0 before the first update, and always for a row of a picks file: `peak_amplitude` is
    then the peak when the pick was emitted, and `recent_amplitude` is unknown. An update repeats that first
    peak as `first_amplitude`, which is 0 if unknown.
    """

    node_index: int
    arrival_time: float
    peak_amplitude: float
    quality: float
    duration_s: float = 0.0
    recent_amplitude: float = 0.0
    frequency_hz: float = 0.0
    first_amplitude: float = 0.0
    phase_hint: PhaseHint = PhaseHint.UNKNOWN
    level: float = 0.0

    @property
    def has_onset(self) -> bool:
        """A pick of slowly growing shaking has none. It is evidence of that shaking, but of no new wave."""
        return self.quality > 0 or self.phase_hint is not PhaseHint.S


class ShakingPeak(msgspec.Struct, frozen=True, array_like=True):
    """The `level` and `peak_amplitude` that most picking sites within `radius_km` of a position have reached.

    `arrival_time` is the median of their picks. `is_strong` means that the measured shaking is at the alarm's
    level, at more sites than noise or stolen keys explain, and so proves a quake without the detector. It
    has lasted without a decay since `lead_s` before `arrival_time`, and been strong since `strong_delay_s`
    after that time.

    The alarm of `finished_event_id` had ended by then, so it and all earlier events cannot sound for it.
    """

    latitude: Annotated[float, msgspec.Meta(ge=-90, le=90)]
    longitude: Annotated[float, msgspec.Meta(ge=-180, le=180)]
    radius_km: Annotated[float, msgspec.Meta(ge=0, le=30)]
    level: Annotated[float, msgspec.Meta(ge=0, le=LEVEL_MAX)]
    peak_amplitude: Annotated[float, msgspec.Meta(ge=0, le=1e9)]
    arrival_time: Annotated[float, msgspec.Meta(ge=0, le=2**37)]
    is_strong: bool = False
    lead_s: Annotated[float, msgspec.Meta(ge=0, le=2**37)] = 0.0
    strong_delay_s: Annotated[float, msgspec.Meta(ge=-(2**37), le=2**37)] = 0.0
    finished_event_id: Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-z]{0,16}\Z")] = ""

    @property
    def strong_time(self) -> float:
        return self.arrival_time + self.strong_delay_s

    @property
    def first_time(self) -> float:
        return self.arrival_time - self.lead_s

    @property
    def last_time(self) -> float:
        return max(self.arrival_time, self.strong_time)


class Solution(msgspec.Struct, frozen=True, array_like=True):
    """A hypocenter and magnitude. Each uncertainty is one standard deviation.

    The onset is where and when the wave was first observed: the mean of a few adjacent picks, with the
    position rounded to about 1 km. It is accurate even when the hypocenter is not, so solutions are
    matched by it. An `onset_time` of 0 stands for the P arrival at the epicenter.

    If `separation_ms` is not 0, the picks have shown this quake to be separate from another, whose onset was
    that much earlier. `is_refuted` means that later evidence has shown the wave to be no quake.
    """

    origin_time: float
    latitude: float
    longitude: float
    depth_km: float
    magnitude: float
    horizontal_uncertainty_km: float
    depth_uncertainty_km: float
    magnitude_uncertainty: float
    site_count: int
    onset_time: float = 0.0
    onset_latitude: float = 0.0
    onset_longitude: float = 0.0
    separation_ms: Annotated[int, msgspec.Meta(ge=0, le=SEPARATION_MS_MAX)] = 0
    is_refuted: bool = False


class Detection(msgspec.Struct, frozen=True):
    """A wave that passed the noise test, with its P picks (a sample, if many) in order of arrival.

    `is_backlog` means that the detector received those seconds late, and has missed their earlier updates.
    """

    solution: Solution
    observations: tuple[Observation, ...]
    is_backlog: bool = False
