"""Checks a running sensor from a few samples of each interval. It does no I/O."""

import math
import statistics
from array import array
from collections import deque
from dataclasses import dataclass

import numpy as np

from quakemesh.mesh.clock import CLOCK_TOLERANCE_S, Instant
from quakemesh.node.sensors.checks import (
    DELAY_S_MAX,
    NOISE_M_S2_MAX,
    Finding,
    RestState,
    check_delay,
    check_gaps,
    check_rest_state,
)
from quakemesh.node.sensors.config import SeedLinkConfig, SensorConfig
from quakemesh.node.sensors.record_timing import compute_record_timeout_s
from quakemesh.protocol.health import SensorState
from quakemesh.protocol.waveforms import select_valid_samples
from quakemesh.seismology.types import SampleBlock

_INTERVAL_S = 5.0
_REST_SAMPLE_COUNT = 64
_REST_STATE_COUNT_MAX = 120
# A low quantile of the noise ignores footsteps and quakes, and also a sensor that briefly repeats a value.
_REST_QUANTILE = 0.05
# A node can start during a quake, so only noise that lasts this long is the sensor's own.
_SHAKING_DURATION_S_MAX = 180.0
# These limits are wider than those of `sensor check`, so that a sensor that passed it does not flap.
_GRAVITY_TOLERANCE = 0.3
_DELAY_S_MIN, _DELAY_S_MAX = -0.5, 2.0
# A SeedLink record is sent when it is full, which can take 36 s, and often passes through several servers.
_SEEDLINK_INTERVAL_S, _SEEDLINK_DELAY_S_MAX = 40.0, 8.0
_USABLE_GRAVITY_RATIO_MAX = 3.0
# The detector takes a node for silent if its pick has not arrived this long after the wave.
_OBSERVER_DELAY_S_MAX = 1.2
# Packets of this length alone give that mean delay.
_OBSERVER_PACKET_S_MAX = 2 * _OBSERVER_DELAY_S_MAX
_AVERAGING_S = 20.0
_DELAY_SUM_S, _DELAY_SUM_COUNT = 1.0, 9


@dataclass
class _DelaySum:
    """How much later than the promptest sample those arrived that were received from `start_time` on."""

    start_time: float
    duration_s: float = 0.0
    weighted_delay: float = 0.0


class SensorMonitor:
    """The caller adds every block, and calls `close_interval` every `interval_s`."""

    def __init__(self, config: SensorConfig | None) -> None:
        self.state: SensorState = "absent"
        self.rest_state: RestState | None = None
        self.exaggerates_shaking = False
        """Whether gravity proves a gain so high that a weak quake would look like a strong one."""
        self.interval_s, self._delay_s_max = (
            (_SEEDLINK_INTERVAL_S, _SEEDLINK_DELAY_S_MAX)
            if isinstance(config, SeedLinkConfig)
            else (_INTERVAL_S, _DELAY_S_MAX)
        )
        self._config = config
        self._previous_block: SampleBlock | None = None
        self._has_new_signal = False
        self._rest_blocks: list[SampleBlock] | None = []
        self._rest_states: deque[RestState] = deque(maxlen=_REST_STATE_COUNT_MAX)
        # The sample time minus the monotonic time of receipt, for the promptest block of each interval.
        self._clock_offset_s = self._previous_clock_offset_s = -math.inf
        self._signal_time = self._end_time = -math.inf
        self._delay_sums: deque[_DelaySum] = deque(maxlen=_DELAY_SUM_COUNT)
        self._armed_share, self._is_armed = 1.0, False

    def add_block(self, block: SampleBlock, now: Instant) -> None:
        if not (vertical := block.vertical):
            return
        previous, self._previous_block = self._previous_block or block, block
        # A working sensor always has noise; a disconnected one often repeats a constant.
        if 0.0 < abs(vertical[-1] - previous.vertical[-1]) < math.inf or (
            len(set(filter(math.isfinite, (previous.vertical[-1], *vertical)))) > 1
        ):
            self._has_new_signal, self.state, self._signal_time = True, "ok", now.monotonic
        end_time = block.start_time + (len(vertical) - 1) / block.sample_rate_hz
        if end_time < self._end_time:
            self._clock_offset_s = self._previous_clock_offset_s = -math.inf
        self._end_time = end_time
        if end_time - now.monotonic > self._clock_offset_s:
            self._clock_offset_s = end_time - now.monotonic
        self._average_delay(block, now)
        if self._rest_blocks is not None:
            if block.sample_rate_hz != previous.sample_rate_hz:
                self._rest_blocks.clear()
            self._rest_blocks.append(block)
            self._measure_rest_state(self._rest_blocks)

    def record_picker_state(self, block: SampleBlock, is_armed: bool) -> None:
        self._is_armed = is_armed
        if self._armed_share != is_armed:
            self._armed_share += (is_armed - self._armed_share) * min(
                1.0, _get_duration_s(block) / _AVERAGING_S
            )

    def check_silence(self, now: Instant) -> None:
        """Notice a dead SeedLink feed before the end of its long interval."""
        if isinstance(self._config, SeedLinkConfig) and self._previous_block is not None:
            timeout_s = compute_record_timeout_s(self._previous_block.sample_rate_hz)
            if now.monotonic - self._signal_time > timeout_s:
                self._has_new_signal = False
                self.close_interval()

    def is_late(self, now: Instant, host_error_s: float) -> bool:
        """Return whether the sensor gives picks, but usually after the detector has stopped waiting."""
        return (
            self._is_armed
            and self.measure_delay_s(now, host_error_s) + self._get_excess_delay_s() > _OBSERVER_DELAY_S_MAX
        )

    def would_pick_in_time(self, now: Instant, host_error_s: float) -> bool:
        """Return whether a wave at this moment would give a pick before the detector stops waiting for it."""
        has_samples = now.monotonic - self._signal_time <= _OBSERVER_PACKET_S_MAX
        return self._is_armed and has_samples and not self.is_late(now, host_error_s)

    def close_interval(self) -> None:
        if self._has_new_signal:
            self._previous_clock_offset_s, self._clock_offset_s = self._clock_offset_s, -math.inf
        elif self.state == "ok":
            self.state, self.rest_state, self.exaggerates_shaking = "stalled", None, False
            self._rest_states.clear()
        self._has_new_signal, self._rest_blocks = False, []

    def is_host_time(self, now: Instant, host_error_s: float) -> bool:
        """Return whether the samples follow the host's clock, which is `host_error_s` behind the peers'.

        The kind of sensor does not tell: a script can print either time, and a Shake can be the host itself.
        The clock that gives the more plausible delay is taken.
        """
        delay_s = self._get_delay_s(now)
        if not -CLOCK_TOLERANCE_S <= delay_s <= self._delay_s_max:
            return False
        if not -CLOCK_TOLERANCE_S <= delay_s + host_error_s <= self._delay_s_max:
            return True
        return abs(delay_s) <= min(DELAY_S_MAX, abs(delay_s + host_error_s))

    def list_findings(self, now: Instant, host_error_s: float) -> list[Finding]:
        if self.state != "ok":
            return []
        findings = [check_delay(self.measure_delay_s(now, host_error_s), _DELAY_S_MIN, self._delay_s_max)]
        findings += check_gaps(self._armed_share)
        if self.rest_state is not None:
            findings += check_rest_state(self.rest_state, self._config, _GRAVITY_TOLERANCE)
        return findings

    def measure_delay_s(self, now: Instant, host_error_s: float) -> float:
        """Return how old the peers would find a pick on the newest sample when that sample arrives."""
        return self._get_delay_s(now) + (0.0 if self.is_host_time(now, host_error_s) else host_error_s)

    def _get_delay_s(self, now: Instant) -> float:
        return now.wall - now.monotonic - max(self._clock_offset_s, self._previous_clock_offset_s)

    def _average_delay(self, block: SampleBlock, now: Instant) -> None:
        sums = self._delay_sums
        if not sums or now.monotonic - sums[-1].start_time >= _DELAY_SUM_S:
            sums.append(_DelaySum(now.monotonic))
        middle_time, block_s = (block.start_time + self._end_time) / 2, _get_duration_s(block)
        sums[-1].duration_s += block_s
        sums[-1].weighted_delay += block_s * (self._clock_offset_s - (middle_time - now.monotonic))

    def _get_excess_delay_s(self) -> float:
        """The median ignores the backlog that arrives at once after a boot or a pause."""
        return statistics.median_low(item.weighted_delay / item.duration_s for item in self._delay_sums)

    def _measure_rest_state(self, blocks: list[SampleBlock]) -> None:
        if sum(len(block.vertical) for block in blocks) < _REST_SAMPLE_COUNT:
            return
        self._rest_blocks = None
        axes = array("d"), array("d"), array("d")
        for block in blocks:
            for axis, values in zip(axes, (block.east, block.north, block.vertical), strict=True):
                axis.extend(values)
        samples = np.frombuffer(b"".join(axes)).reshape(3, -1)
        samples = select_valid_samples(samples.T).T
        if self._has_new_signal and 2 * samples.shape[1] >= _REST_SAMPLE_COUNT:
            self._rest_states.append(RestState.from_samples(samples))
            states = sorted(self._rest_states, key=lambda state: max(state.noise))
            state = states[int(len(states) * _REST_QUANTILE)]
            self.exaggerates_shaking = state.gravity_ratio > _USABLE_GRAVITY_RATIO_MAX
            may_be_shaking = (
                len(states) * self.interval_s <= _SHAKING_DURATION_S_MAX
                and max(state.noise) > NOISE_M_S2_MAX
                and not self.exaggerates_shaking
            )
            self.rest_state = None if may_be_shaking else state


def _get_duration_s(block: SampleBlock) -> float:
    return len(block.vertical) / block.sample_rate_hz
