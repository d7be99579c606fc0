"""The time as the state machines see it: a monotonic clock, and a wall clock checked against peers."""

import math
from collections.abc import Callable, Container

from msgspec import Struct

from quakemesh.mesh.time_estimator import CLOCK_TOLERANCE_S as CLOCK_TOLERANCE_S
from quakemesh.mesh.time_estimator import OffsetInterval, add_sample, estimate_offset_s
from quakemesh.seismology.types import PICK_AGE_S_MAX

STEP_CHECK_INTERVAL_S = 1.0
"""A runtime calls `run_timers` at least this often, so that an idle node notices a step of its clock."""

_FUTURE_TOLERANCE_S = 1.0
_STEP_S_MIN = 0.5
_PEER_COUNT_MIN = 2
# Among many scattered clocks, two can agree by chance.
_GROUP_PEER_COUNT_MIN = 3
_SAMPLE_COUNT_MIN = 5
_SAMPLE_COUNT_MAX = 64
_SAMPLE_AGE_S_MAX = 150.0
# A narrower lead among random peers may be chance.
_LEAD_COUNT_MIN = 8
_SIGNERS_SHARE_MIN = 0.3
_SIGNERS_DELAY_S_MAX = 1.0


class Instant(Struct, frozen=True, gc=False):
    """Both clocks of the host, in seconds. `monotonic` counts suspension. `wall` may be wrong or step."""

    monotonic: float
    wall: float


class Clock:
    """Follows the host's wall clock unless most peers agree on another time.

    Peers report their uncorrected clocks, so an error cannot circulate.
    """

    def __init__(self) -> None:
        self.monotonic = self.host_wall = self.wall = self.correction_s = 0.0
        self.start_time = math.inf
        """The monotonic time of this process's first input."""
        self.step_time = -math.inf
        """When the host's clock or a peer's last stepped. The other peers' may have stepped too."""
        self.on_disagreement: Callable[[], None] = lambda: None
        self._intervals: dict[int, OffsetInterval] = {}
        self._signers_interval = OffsetInterval(0.0, 0.0, -math.inf)
        self._peers_offset_s: float | None = None
        self._host_offset_s = self._offset_s = math.nan

    def advance(self, now: Instant) -> bool:
        """Set the time, and return whether the host's or the corrected wall clock has stepped back."""
        previous_host_s, previous_s = self._host_offset_s, self._offset_s
        self.monotonic, self.host_wall = now.monotonic, now.wall
        self.start_time = min(self.start_time, now.monotonic)
        self._host_offset_s = now.wall - now.monotonic
        if abs(host_step_s := self._host_offset_s - previous_host_s) > _STEP_S_MIN:
            self.step_time = now.monotonic
            self._update_estimate()
        error_s = 0.0 if self._peers_offset_s is None else now.monotonic + self._peers_offset_s - now.wall
        self.correction_s = error_s if abs(error_s) > CLOCK_TOLERANCE_S else 0.0
        self.wall = now.wall + self.correction_s
        self._offset_s = self.wall - now.monotonic
        return host_step_s < -_STEP_S_MIN or self._offset_s - previous_s < -_STEP_S_MIN

    @property
    def is_synchronized(self) -> bool:
        return self._peers_offset_s is not None

    @property
    def wall_ms(self) -> int:
        return max(0, round(self.wall * 1000))

    def compute_offset_s(self, now: Instant) -> float | None:
        """Return the peers' time minus the host's, or None until most have agreed on one."""
        return None if self._peers_offset_s is None else now.monotonic + self._peers_offset_s - now.wall

    def is_fresh(self, arrival_time: float) -> bool:
        """Return whether a pick with `arrival_time` may contribute to a live alert."""
        return -_FUTURE_TOLERANCE_S <= self.wall - arrival_time <= PICK_AGE_S_MAX

    def get_remaining_life_s(self, arrival_time: float) -> float:
        """Convert a pick's expiry to a duration on the monotonic clock, which no later clock step extends."""
        return arrival_time + PICK_AGE_S_MAX - self.wall

    def is_disputed(self) -> bool:
        """Return whether a peer disagrees with the host, and further samples could change the estimate."""
        intervals = self._intervals.values()
        lead_count = sum(
            item.sampled_time >= self.step_time if item.agrees_with(self._offset_s) else -1
            for item in intervals
        )
        return lead_count < _LEAD_COUNT_MIN and self.has_dissenting_peer()

    def list_outdated_peers(self) -> list[int]:
        return [peer for peer, item in self._intervals.items() if item.sampled_time < self.step_time]

    def add_sample(self, peer: int, peer_wall: float, round_trip_s: float) -> None:
        lower_s = peer_wall - self.monotonic
        if add_sample(self._intervals, peer, OffsetInterval(lower_s, lower_s + round_trip_s, self.monotonic)):
            self.step_time = self.monotonic
        self.discard_samples(failed_peers=())

    def add_signers_time(self, signers_wall: float) -> None:
        """Any sample of peers can miss a narrow majority, so the time of an alert decides such a vote."""
        offset_s = signers_wall - self.monotonic
        self._signers_interval = OffsetInterval(offset_s, offset_s + _SIGNERS_DELAY_S_MAX, self.monotonic)
        self._update_estimate()

    def discard_samples(self, failed_peers: Container[int]) -> None:
        """The last few samples outlast a pause or a dropout, unless a step has outdated them."""
        samples = [
            (peer, item)
            for peer, item in self._intervals.items()
            if peer not in failed_peers or item.sampled_time >= self.step_time
        ]
        recent_count = sum(self.monotonic - item.sampled_time < _SAMPLE_AGE_S_MAX for _, item in samples)
        count = min(max(_SAMPLE_COUNT_MIN, recent_count), _SAMPLE_COUNT_MAX)
        self._intervals = dict(samples[-count:])
        self._update_estimate()

    def has_dissenting_peer(self) -> bool:
        return not all(item.agrees_with(self._host_offset_s) for item in self._intervals.values())

    def _update_estimate(self) -> None:
        intervals, signers = list(self._intervals.values()), self._signers_interval
        if signers.sampled_time > self.step_time:
            supporters = [item for item in intervals if signers.agrees_with(item.middle_s)]
            if len(supporters) >= max(_SAMPLE_COUNT_MIN, _SIGNERS_SHARE_MIN * len(intervals)):
                intervals = supporters
        offset_s = self._find_majority(intervals, _PEER_COUNT_MIN)
        if offset_s is None:
            offset_s = self._find_majority(self._select_corroborated(intervals), _GROUP_PEER_COUNT_MIN)
        if offset_s is not None:
            self._peers_offset_s = offset_s
        if self.step_time == self.monotonic or self.has_dissenting_peer():
            self.on_disagreement()

    def _find_majority(self, intervals: list[OffsetInterval], peer_count_min: int) -> float | None:
        """Return the offset of most of `intervals` and the host, if enough peers are among them."""
        offset_s = estimate_offset_s(intervals, self._host_offset_s, host_vote_count=1)
        peer_count = sum(item.agrees_with(offset_s) for item in intervals)
        vote_count = peer_count + (abs(offset_s - self._host_offset_s) <= CLOCK_TOLERANCE_S)
        # After a step of half of the clocks, only the earlier time is common to all.
        return offset_s if peer_count >= peer_count_min and 2 * vote_count > len(intervals) + 1 else None

    def _select_corroborated(self, intervals: list[OffsetInterval]) -> list[OffsetInterval]:
        """A clock that agrees with no other is evidence for no time, however many such clocks there are."""
        ordered = sorted(intervals, key=lambda item: item.middle_s)
        return [
            item
            for index, item in enumerate(ordered)
            if item.agrees_with(self._host_offset_s)
            or any(
                item.agrees_with(other.middle_s) or other.agrees_with(item.middle_s)
                for other in (*ordered[max(0, index - 1) : index], *ordered[index + 1 : index + 2])
            )
        ]
