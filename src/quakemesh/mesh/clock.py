"""The time as the state machines see it: a monotonic clock, and a wall clock checked against peers."""

import math

from msgspec import Struct

from quakemesh.seismology.types import PICK_AGE_S_MAX

CLOCK_TOLERANCE_S = 0.25
"""A smaller error is left to NTP, which measures it better than the mesh can."""

_FUTURE_TOLERANCE_S = 1.0
_STEP_S_MIN = 0.5
_SAMPLE_COUNT_MAX = 15
_SAMPLE_AGE_S_MAX = 120.0
_SAMPLE_RENEWAL_S = 90.0
_DECISIVE_SAMPLE_COUNT = 8


class Instant(Struct, frozen=True, gc=False):
    """Both clocks of the host, in seconds. `wall` is Unix time and may be wrong or step."""

    monotonic: float
    wall: float


class _Sample(Struct, frozen=True, gc=False):
    received_time: float
    wall_minus_monotonic: float


class Clock:
    """Follows the host's wall clock unless most peers agree on another time.

    Peers report their uncorrected clocks, so an error cannot circulate. Samples are relative to the
    monotonic clock, so a step of the host's wall clock is corrected at once.
    """

    def __init__(self) -> None:
        self.monotonic = 0.0
        self.host_wall = 0.0
        self.correction_s = 0.0
        self.wall = 0.0
        self._samples: dict[int, _Sample] = {}
        self._consensus: float | None = None
        self._host_offset_s = self._offset_s = -math.inf

    def advance(self, now: Instant) -> bool:
        """Set the time, and return whether the host's or the corrected wall clock has stepped back."""
        self.monotonic, self.host_wall = now.monotonic, now.wall
        error_s = self.measured_offset_s or 0.0
        self.correction_s = error_s if abs(error_s) > CLOCK_TOLERANCE_S else 0.0
        self.wall = now.wall + self.correction_s
        host_offset_s, offset_s = now.wall - now.monotonic, self.wall - now.monotonic
        host_step_s, step_s = host_offset_s - self._host_offset_s, offset_s - self._offset_s
        self._host_offset_s, self._offset_s = host_offset_s, offset_s
        return host_step_s < -_STEP_S_MIN or step_s < -_STEP_S_MIN

    @property
    def measured_offset_s(self) -> float | None:
        """The peers' time minus the host's, or None if too few peers agree."""
        return None if self._consensus is None else self.monotonic + self._consensus - self.host_wall

    @property
    def wall_ms(self) -> int:
        return max(0, round(self.wall * 1000))

    def is_fresh(self, arrival_time: float) -> bool:
        """Return whether a pick with `arrival_time` may contribute to a live alert."""
        return -_FUTURE_TOLERANCE_S <= self.wall - arrival_time <= PICK_AGE_S_MAX

    def get_remaining_life_s(self, arrival_time: float) -> float:
        """Convert a pick's expiry to a duration on the monotonic clock, which no later clock step extends."""
        return arrival_time + PICK_AGE_S_MAX - self.wall

    def is_disputed(self) -> bool:
        """Return whether a peer disagrees with the host, and the recent samples are too few to decide."""
        own, samples = self.host_wall - self.monotonic, self._samples.values()
        recent_count = sum(self.monotonic - sample.received_time < _SAMPLE_RENEWAL_S for sample in samples)
        return recent_count < _DECISIVE_SAMPLE_COUNT and any(
            abs(sample.wall_minus_monotonic - own) > CLOCK_TOLERANCE_S for sample in samples
        )

    def add_sample(self, peer: int, peer_wall: float, round_trip_s: float) -> None:
        if round_trip_s > CLOCK_TOLERANCE_S:
            return
        self._samples.pop(peer, None)
        self._samples[peer] = _Sample(self.monotonic, peer_wall + round_trip_s / 2 - self.monotonic)
        if len(self._samples) > _SAMPLE_COUNT_MAX:
            del self._samples[next(iter(self._samples))]
        self._update_consensus()

    def _update_consensus(self) -> None:
        cutoff = self.monotonic - _SAMPLE_AGE_S_MAX
        self._samples = {
            peer: sample for peer, sample in self._samples.items() if sample.received_time > cutoff
        }
        values = sorted(sample.wall_minus_monotonic for sample in self._samples.values())
        median = values[len(values) // 2]
        agreeing_count = sum(abs(value - median) <= CLOCK_TOLERANCE_S for value in values)
        # The host's own clock counts as one vote against.
        self._consensus = median if 2 * agreeing_count > len(values) + 1 else None
