"""The time as the state machines see it: a monotonic clock, and a wall clock checked against peers."""

import math
from collections.abc import Callable

from msgspec import Struct

from quakemesh.seismology.types import PICK_AGE_S_MAX

CLOCK_TOLERANCE_S = 0.25
"""A smaller error is left to NTP, which measures it better than the mesh can."""

STEP_CHECK_INTERVAL_S = 1.0
"""A runtime calls `run_timers` at least this often, so that an idle node notices a step of its clock."""

_FUTURE_TOLERANCE_S = 1.0
_STEP_S_MIN = 0.5
SAMPLE_COUNT_MAX = 15
# Polls since the last step add up, so that a narrow majority which one has missed is found by the next.
STORED_SAMPLE_COUNT_MAX = 3 * SAMPLE_COUNT_MAX
_SAMPLE_AGE_S_MAX = 120.0
_SAMPLE_RENEWAL_S = 90.0


class Instant(Struct, frozen=True, gc=False):
    """Both clocks of the host, in seconds. `wall` is Unix time and may be wrong or step."""

    monotonic: float
    wall: float


class _Sample(Struct, frozen=True, gc=False):
    received_time: float
    wall_minus_monotonic: float
    tolerance_s: float
    """The round trip, but at least `CLOCK_TOLERANCE_S`."""

    def agrees_with(self, wall_minus_monotonic: float) -> bool:
        return abs(self.wall_minus_monotonic - wall_minus_monotonic) <= self.tolerance_s

    def has_stepped_since(self, earlier: "_Sample") -> bool:
        """A delayed answer also shifts a sample, by up to half of its round trip."""
        step_s = abs(self.wall_minus_monotonic - earlier.wall_minus_monotonic)
        return step_s > max(_STEP_S_MIN, (self.tolerance_s + earlier.tolerance_s) / 2)

    def is_better_than(self, later: "_Sample") -> bool:
        """As in NTP's clock filter, a queue on the link does not displace a recent, more precise sample."""
        return (
            self.tolerance_s < later.tolerance_s
            and later.agrees_with(self.wall_minus_monotonic)
            and later.received_time - self.received_time < _SAMPLE_RENEWAL_S
        )


class Clock:
    """Follows the host's wall clock unless most peers agree on another time.

    Peers report their uncorrected clocks, so an error cannot circulate. Samples are relative to the
    monotonic clock, so a step of the host's wall clock is corrected at once.
    """

    def __init__(self) -> None:
        self.monotonic = 0.0
        self.host_wall = 0.0
        self.correction_s = 0.0
        self.host_step_time = -math.inf
        self.wall = 0.0
        self._samples: dict[int, _Sample] = {}
        self._consensus: _Sample | None = None
        self._host_offset_s = self._offset_s = self._step_time = -math.inf
        self.on_step: Callable[[], None] = lambda: None
        """Called after a step of the host's clock or a peer's. The other peers' may have stepped too."""
        self.on_dissent: Callable[[], None] = lambda: None
        """Called after a sample that disagrees with the corrected clock."""

    def advance(self, now: Instant) -> bool:
        """Set the time, and return whether the host's or the corrected wall clock has stepped back."""
        self.monotonic, self.host_wall = now.monotonic, now.wall
        is_wrong = self._consensus is not None and not self._consensus.agrees_with(now.wall - now.monotonic)
        self.correction_s = (is_wrong and self.compute_offset_s(now)) or 0.0
        self.wall = now.wall + self.correction_s
        host_offset_s, offset_s = now.wall - now.monotonic, self.wall - now.monotonic
        host_step_s, step_s = host_offset_s - self._host_offset_s, offset_s - self._offset_s
        self._host_offset_s, self._offset_s = host_offset_s, offset_s
        if abs(host_step_s) > _STEP_S_MIN and self._samples:
            self.host_step_time = now.monotonic
            self._record_step()
        return host_step_s < -_STEP_S_MIN or step_s < -_STEP_S_MIN

    @property
    def measured_offset_s(self) -> float | None:
        """The peers' time minus the host's, or None if too few peers agree."""
        return self.compute_offset_s(Instant(self.monotonic, self.host_wall))

    @property
    def wall_ms(self) -> int:
        return max(0, round(self.wall * 1000))

    def compute_offset_s(self, now: Instant) -> float | None:
        consensus = self._consensus
        return None if consensus is None else now.monotonic + consensus.wall_minus_monotonic - now.wall

    def is_fresh(self, arrival_time: float) -> bool:
        """Return whether a pick with `arrival_time` may contribute to a live alert."""
        return -_FUTURE_TOLERANCE_S <= self.wall - arrival_time <= PICK_AGE_S_MAX

    def get_remaining_life_s(self, arrival_time: float) -> float:
        """Convert a pick's expiry to a duration on the monotonic clock, which no later clock step extends."""
        return arrival_time + PICK_AGE_S_MAX - self.wall

    def is_disputed(self) -> bool:
        """Return whether a peer disagrees with the host, and further samples could outvote the clock.

        A node's regular peers hold the same few roles, so even their majority can be wrong.
        """
        own, samples = self.host_wall - self.monotonic, self._samples.values()
        supporting_count = sum(
            self.monotonic - sample.received_time < _SAMPLE_RENEWAL_S and sample.agrees_with(self._offset_s)
            for sample in samples
        )
        opposing_count = sum(not sample.agrees_with(self._offset_s) for sample in samples)
        # A narrow lead in a sample may be chance.
        return 2 * (supporting_count - opposing_count) < SAMPLE_COUNT_MAX and not all(
            sample.agrees_with(own) for sample in samples
        )

    def list_sampled_peers(self) -> list[int]:
        return list(self._samples)

    def has_dissenting_peer(self) -> bool:
        """Return whether a peer disagrees with the corrected clock."""
        return not all(sample.agrees_with(self._offset_s) for sample in self._samples.values())

    def add_sample(self, peer: int, peer_wall: float, round_trip_s: float) -> None:
        value = peer_wall + round_trip_s / 2 - self.monotonic
        sample = _Sample(self.monotonic, value, max(CLOCK_TOLERANCE_S, round_trip_s))
        previous = self._samples.pop(peer, None)
        self._samples[peer] = previous if previous and previous.is_better_than(sample) else sample
        while len(self._samples) > SAMPLE_COUNT_MAX:
            oldest_peer, oldest = next(iter(self._samples.items()))
            if oldest.received_time > self._step_time and len(self._samples) <= STORED_SAMPLE_COUNT_MAX:
                break
            del self._samples[oldest_peer]
        self._update_consensus()
        if not sample.agrees_with(self._offset_s):
            self.on_dissent()
            if previous is not None and sample.has_stepped_since(previous):
                self._record_step()

    def _record_step(self) -> None:
        self._step_time = self.monotonic
        self.on_step()

    def _update_consensus(self) -> None:
        cutoff = self.monotonic - _SAMPLE_AGE_S_MAX
        self._samples = {
            peer: sample for peer, sample in self._samples.items() if sample.received_time > cutoff
        }
        samples = sorted(self._samples.values(), key=lambda sample: sample.wall_minus_monotonic)
        median = samples[len(samples) // 2]
        agreeing = [
            sample
            for sample in samples
            if sample.agrees_with(median.wall_minus_monotonic)
            or median.agrees_with(sample.wall_minus_monotonic)
        ]
        self._consensus = None
        # The host's own clock counts as one vote against.
        if 2 * len(agreeing) > len(samples) + 1:
            # Imprecise samples also agree with a wrong peer, so the most precise one alone decides nothing.
            tolerance_s = sorted(sample.tolerance_s for sample in agreeing)[1]
            precise = [sample for sample in agreeing if sample.tolerance_s == tolerance_s]
            best = median if median in precise else precise[len(precise) // 2]
            # A sample errs by at most half of its round trip, so peers beyond that have another time.
            distance_s = abs(best.wall_minus_monotonic - median.wall_minus_monotonic)
            self._consensus = best if 2 * distance_s <= best.tolerance_s + median.tolerance_s else median
