"""Estimates the timeout, so that overload is not taken for failure.

Failover costs work, and on an overloaded network that work causes more timeouts. Every interval of the
failover machinery is therefore multiplied by `slowdown`, which makes the load fall as delays grow.
"""

import math
import statistics
from collections import OrderedDict, deque

from quakemesh.mesh.clock import Clock

TIMEOUT_S_MIN = 0.24
TIMEOUT_S_MAX = 10.0
ATTEMPT_COUNT = 4
"""Transmissions of one message within a timeout."""
ATTEMPT_INTERVAL_S = TIMEOUT_S_MIN / ATTEMPT_COUNT

ROUND_TRIP_S_MAX = 0.4
"""One peer, or a prediction, extends a timeout only up to this round trip."""

SUMMARY_INTERVAL_S_MAX = 0.6

_DATAGRAM_COST_S_MIN = 20e-6
_COST_STEP_RATIO = 1.1
_ROUND_TRIP_COUNT = 7
_PROMPT_SLOWDOWN_MAX = 1.25
_CONGESTED_SLOWDOWN = 2.5
_GROWTH_RATIO = 4.0
_RECOVERY_RATIO = 0.9
_IDLE_RECOVERY_RATIO = 0.5
# The rest of the time is for the detector, and for the senders that a spreading wave adds.
_READING_SHARE = 0.4
_ACTIVITY_WINDOW_S = 1.5
LAG_S_MIN = 0.01
_IDLE_ROUND_TRIP_S = 0.05
_QUEUE_MARGIN = 2.0
_PAUSE_INTERVAL_S_MIN = 5.0
_RESUMPTION_S = 0.02
_SOCKET_DRAIN_S = 0.4
_BASE_WINDOW_S = 120.0
_BASE_SAMPLE_COUNT_MIN = 3


def compute_penalty_s(round_trip_s: float) -> float:
    """Return what `round_trip_s` adds to a timeout. Without a margin, half of the answers would be late."""
    return ATTEMPT_COUNT * _QUEUE_MARGIN * (round_trip_s - _IDLE_ROUND_TRIP_S)


class _Penalty:
    """An addition to the timeout. The larger it is, the more slowly it decays, since samples become rare."""

    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._peak_s = self._peak_time = self._limit_s = 0.0
        self._limit_time = -math.inf

    def get_value_s(self) -> float:
        if not self._peak_s:
            return 0.0
        return self._peak_s * math.exp2((self._peak_time - self._clock.monotonic) / (0.5 + self._peak_s))

    def raise_to(self, penalty_s: float) -> None:
        # Growth is limited for each interval, so that one pause does not slow a node for long,
        # while sustained overload still compounds.
        now, value_s = self._clock.monotonic, self.get_value_s()
        if now - self._limit_time >= TIMEOUT_S_MIN:
            self._limit_s = min(TIMEOUT_S_MAX, _GROWTH_RATIO * (TIMEOUT_S_MIN + value_s))
            self._limit_time = now
        if (penalty_s := min(penalty_s, self._limit_s)) > value_s:
            self._peak_s, self._peak_time = penalty_s, now

    def lower_towards(self, penalty_s: float) -> None:
        if penalty_s <= 0:
            self._peak_s *= _IDLE_RECOVERY_RATIO
        elif 2 * penalty_s < self._peak_s:
            self._peak_s *= _RECOVERY_RATIO


class _BaseRoundTrip:
    """The lowest round trip of the last minutes. Like LEDBAT's base delay, it is not due to a queue."""

    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._minimums_s = deque([math.inf], maxlen=2)
        self._window_time = clock.monotonic
        self._sample_count = 0
        self.value_s = 0.0
        """Zero while `TIMEOUT_S_MIN` allows for it."""

    def add_sample(self, round_trip_s: float) -> None:
        if self._sample_count >= _BASE_SAMPLE_COUNT_MIN and (
            self._clock.monotonic - self._window_time >= _BASE_WINDOW_S
        ):
            self._minimums_s.append(math.inf)
            self._window_time, self._sample_count = self._clock.monotonic, 0
        self._minimums_s[-1] = min(self._minimums_s[-1], round_trip_s)
        self._sample_count += 1
        if self._sample_count >= _BASE_SAMPLE_COUNT_MIN or len(self._minimums_s) > 1:
            minimum_s = min(*self._minimums_s, ROUND_TRIP_S_MAX)
            self.value_s = minimum_s if minimum_s > _IDLE_ROUND_TRIP_S else 0.0


class LocalHealth:
    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._round_trips_s: dict[int, float] = {}
        self._base_round_trip = _BaseRoundTrip(clock)
        self._lag_penalty = _Penalty(clock)
        self._network_penalty = _Penalty(clock)
        self._resume_time = self._peer_queue_end_time = -math.inf
        self._pause_s = 0.0
        self._datagram_cost_s = _DATAGRAM_COST_S_MIN
        self._sender_times: OrderedDict[int, float] = OrderedDict()
        self.has_unread_datagrams = False
        self.sender_count = 0
        """How many peers address this node at once in a quake."""

    @property
    def backlog_s(self) -> float:
        """The time to answer one datagram from each sender. Half of it goes to the detector."""
        return 2 * self.sender_count * self._datagram_cost_s

    @property
    def summary_interval_s(self) -> float:
        """The interval at which this node can read every active sender's summaries without a queue."""
        return self.count_active_senders() * self._datagram_cost_s / _READING_SHARE

    @property
    def own_penalty_s(self) -> float:
        """The part of the timeout that is due to the recent or predicted load of this node."""
        if not self.sender_count:
            return self._lag_penalty.get_value_s()
        predicted_s = ATTEMPT_COUNT * min(self.backlog_s, ROUND_TRIP_S_MAX) - TIMEOUT_S_MIN
        return max(self._lag_penalty.get_value_s(), predicted_s)

    @property
    def penalty_s(self) -> float:
        """Also allows for the round trips of most peers."""
        return self._load_penalty_s + ATTEMPT_COUNT * self._base_round_trip.value_s

    @property
    def _load_penalty_s(self) -> float:
        own_s, network_s = self.own_penalty_s, self._network_penalty.get_value_s()
        return own_s if own_s > network_s else network_s

    @property
    def timeout_s(self) -> float:
        return TIMEOUT_S_MIN + self.penalty_s

    @property
    def base_round_trip_s(self) -> float:
        """The round trip of a direct path without a queue."""
        return self._base_round_trip.value_s or TIMEOUT_S_MIN / ATTEMPT_COUNT / _QUEUE_MARGIN

    @property
    def peer_queue_s(self) -> float:
        """How long an answer is expected to wait on its sender's uplink."""
        return max(0.0, self._peer_queue_end_time - self._clock.monotonic)

    @property
    def answer_delay_s(self) -> float:
        """The time within which nearly all reachable peers answer."""
        return self.timeout_s / ATTEMPT_COUNT

    @property
    def slowdown(self) -> float:
        """A link that is always slow needs a longer timeout, but has no load to shed."""
        return (TIMEOUT_S_MIN + self._load_penalty_s) / TIMEOUT_S_MIN

    @property
    def is_congested(self) -> bool:
        """If so, searches grow only with actual timeouts: speculation would add load."""
        return self.slowdown >= _CONGESTED_SLOWDOWN

    @property
    def is_prompt(self) -> bool:
        """True while nothing is slow, so that a peer which is briefly silent has probably failed."""
        return self.slowdown < _PROMPT_SLOWDOWN_MAX

    @property
    def has_just_resumed(self) -> bool:
        """True while the datagrams being read may have arrived during a pause of this process."""
        return self._clock.monotonic - self._resume_time < _RESUMPTION_S

    @property
    def socket_wait_s_max(self) -> float:
        """How long the datagram that is being read can have waited for this process to resume."""
        return self._pause_s if self._clock.monotonic - self._resume_time < _SOCKET_DRAIN_S else 0.0

    def has_paused_since(self, start_time: float) -> bool:
        return start_time < self._resume_time

    def compute_peer_penalty_s(self, round_trip_s: float) -> float:
        """Like `penalty_s`, for a peer that has just answered after `round_trip_s`."""
        base_s = self._base_round_trip.value_s
        return max(self.own_penalty_s, compute_penalty_s(round_trip_s - base_s)) + ATTEMPT_COUNT * base_s

    def add_active_sender(self, peer: int) -> None:
        self._sender_times[peer] = self._clock.monotonic
        self._sender_times.move_to_end(peer)

    def is_active_sender(self, peer: int) -> bool:
        return self._clock.monotonic - self._sender_times.get(peer, -math.inf) <= _ACTIVITY_WINDOW_S

    def count_active_senders(self) -> int:
        times = self._sender_times
        while times and self._clock.monotonic - next(iter(times.values())) > _ACTIVITY_WINDOW_S:
            times.popitem(last=False)
        return len(times)

    def add_round_trip(self, peer: int, round_trip_s: float) -> None:
        """Each recent peer has one sample, so that one slow or resumed peer does not move the median."""
        self._round_trips_s.pop(peer, None)
        self._round_trips_s[peer] = round_trip_s
        if len(self._round_trips_s) > _ROUND_TRIP_COUNT:
            del self._round_trips_s[next(iter(self._round_trips_s))]
        self._base_round_trip.add_sample(round_trip_s)
        base_s = self._base_round_trip.value_s
        penalty_s = compute_penalty_s(round_trip_s - base_s)
        self._lag_penalty.lower_towards(penalty_s)
        self._network_penalty.lower_towards(penalty_s)
        if round_trip_s - base_s > _IDLE_ROUND_TRIP_S:
            median_s = statistics.median_low(self._round_trips_s.values())
            self._network_penalty.raise_to(compute_penalty_s(min(median_s, round_trip_s) - base_s))

    def expect_queue(self, queue_s: float) -> None:
        """The peers' uplinks may be full for the next `queue_s`."""
        self._peer_queue_end_time = self._clock.monotonic + queue_s

    def add_datagram_cost(self, duration_s: float) -> None:
        """Move the estimate one step towards `duration_s`, so that it settles at the median."""
        step = _COST_STEP_RATIO if duration_s > self._datagram_cost_s else 1 / _COST_STEP_RATIO
        self._datagram_cost_s = max(_DATAGRAM_COST_S_MIN, self._datagram_cost_s * step)

    def add_lag(self, lag_s: float, idle_s: float = 0.0) -> bool:
        """This process ran `lag_s` late, so its peers probably do too. Return whether it was paused.

        A pause can have begun at any time in the `idle_s` since the previous input.
        """
        if lag_s < LAG_S_MIN:
            return False
        now, was_paused = self._clock.monotonic, lag_s >= 2 * self.timeout_s
        # One pause says nothing about the peers' speed, but repeated ones mean overload.
        if not was_paused or now - self._resume_time < _PAUSE_INTERVAL_S_MIN:
            self._lag_penalty.raise_to(compute_penalty_s(_IDLE_ROUND_TRIP_S + lag_s))
        if was_paused:
            self._pause_s, self._resume_time = self.socket_wait_s_max + idle_s, now
        return was_paused
