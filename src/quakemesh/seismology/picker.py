"""The node's trigger: three-axis samples in, onsets and amplitude updates out.

1. The STA crosses the threshold: `TRIGGER_RATIO` times the LTA.
2. `CONFIRMATION_S` later the crossing becomes a `Trigger`, unless spikes or a step explain it. If so, the
   test repeats until `GLITCH_TIMEOUT_S`, and then the glitch is removed from the filter and the averages.
3. While the shaking lasts, the threshold is also `RETRIGGER_RATIO` times the largest STA of the last seconds.
   A coda only decays and never reaches it; a stronger arrival does. There is no fixed blackout beyond
   `HOLDOFF_S`.

All deadlines are sample counts, so the output does not depend on how the stream is divided into blocks.
"""

import math
from collections import deque
from dataclasses import dataclass
from itertools import islice

from quakemesh.seismology.picker_amplitude import AmplitudeTracker
from quakemesh.seismology.picker_onset import (
    find_onset_index,
    is_mostly_vertical,
    measure_deglitched_energy,
    measure_frequency_hz,
    measure_peak,
)
from quakemesh.seismology.sta_lta import StaLta
from quakemesh.seismology.types import AmplitudeUpdate, SampleBlock, Trigger

STA_S = 0.1
LTA_S = 10.0
TRIGGER_RATIO = 4.0
RETRIGGER_RATIO = 4.0
WARM_UP_S = 3.0
CONFIRMATION_S = 0.03
GLITCH_TIMEOUT_S = 0.3
HOLDOFF_S = 1.25
GAP_S_MAX = 0.25
"""A longer gap or clock step restarts the filter. Shaking that began inside it has no known onset."""

NOISE_FLOOR_M_S2 = 5e-4
"""A quieter sensor is treated as having this RMS noise, so that it ignores motion far below any felt quake."""

# A shorter STA would fluctuate up to the threshold on sensor noise at low sample rates.
_STA_LENGTH_MIN = 8
_CONFIRMATION_LENGTH_MIN = 2
_DEGLITCHED_RATIO = 2.5
_ONSET_SEARCH_S = 1.0
_FULL_QUALITY_RATIO = 100.0
# The retrigger level is the largest STA of the last 12 intervals except the latest 2, which may hold
# the beginning of an emergent arrival.
_INTERVAL_S = 0.25
_INTERVAL_COUNT = 12
_EXCLUDED_INTERVAL_COUNT = 2
_SHAKING_S_MAX = 120.0
_SAMPLE_RATE_TOLERANCE = 0.05


@dataclass
class _Crossing:
    """A threshold crossing that awaits confirmation."""

    sample_count: int
    due_count: int
    background_energy: float
    previous_lta: float


@dataclass
class _Shaking:
    """The period after a trigger or a gap. It ends once the STA has stayed under `quiet_sta`."""

    start_count: int
    due_count: int
    quiet_sta: float
    sta_peaks: deque[float]
    retrigger_level: float = math.inf


class Picker:
    """Picks one sensor's stream. It is ready `WARM_UP_S` after the first sample at a new sample rate."""

    def __init__(self) -> None:
        self._stream: _StreamPicker | None = None

    def process_block(self, block: SampleBlock) -> list[Trigger | AmplitudeUpdate]:
        if self._stream is None or not math.isclose(
            block.sample_rate_hz, self._stream.sample_rate_hz, rel_tol=_SAMPLE_RATE_TOLERANCE
        ):
            self._stream = _StreamPicker(block.sample_rate_hz, block.start_time)
        return self._stream.process_block(block)


class _StreamPicker:
    """The picker's state for one sample rate."""

    def __init__(self, sample_rate_hz: float, start_time: float) -> None:
        self.sample_rate_hz = sample_rate_hz
        self._sta_length = max(self._count_samples(STA_S), _STA_LENGTH_MIN)
        self._confirmation_length = max(self._count_samples(CONFIRMATION_S), _CONFIRMATION_LENGTH_MIN)
        history_length = self._count_samples(_ONSET_SEARCH_S) + 3 * self._sta_length
        self._sta_lta = StaLta(sample_rate_hz, self._sta_length, self._count_samples(LTA_S), history_length)
        self._latest_time = start_time
        self._crossing: _Crossing | None = None
        self._shaking: _Shaking | None = None
        self._trackers: list[AmplitudeTracker] = []

    def process_block(self, block: SampleBlock) -> list[Trigger | AmplitudeUpdate]:
        outputs: list[Trigger | AmplitudeUpdate] = []
        sta_lta = self._sta_lta
        samples = zip(block.east, block.north, block.vertical, strict=True)
        index, block_length = 0, len(block.vertical)
        while index < block_length:
            sample_time = block.start_time + index / block.sample_rate_hz
            if abs(sample_time - self._latest_time) > GAP_S_MAX + 1 / block.sample_rate_hz:
                self._handle_gap()
            previous_count = sta_lta.sample_count
            run_length = block_length - index
            for timer in (self._crossing, self._shaking, *self._trackers):
                if timer is not None:
                    run_length = min(run_length, timer.due_count - previous_count)
            index += sta_lta.consume_samples(islice(samples, run_length), TRIGGER_RATIO, self._get_sta_min())
            if accepted_count := sta_lta.sample_count - previous_count:
                self._latest_time = sample_time + (accepted_count - 1) / block.sample_rate_hz
                self._advance_state(outputs)
        return outputs

    def _count_samples(self, duration_s: float) -> int:
        return max(1, round(duration_s * self.sample_rate_hz))

    def _get_sta_min(self) -> float:
        if self._crossing is not None:
            return math.inf
        retrigger_sta = 0.0 if self._shaking is None else RETRIGGER_RATIO * self._shaking.retrigger_level
        return max(retrigger_sta, TRIGGER_RATIO * NOISE_FLOOR_M_S2**2)

    def _advance_state(self, outputs: list[Trigger | AmplitudeUpdate]) -> None:
        """Handle the crossing and the deadlines that fall on the latest sample."""
        sample_count = self._sta_lta.sample_count
        if self._trackers:
            for tracker in self._trackers:
                if tracker.due_count == sample_count and (update := tracker.measure_update()):
                    outputs.append(update)
            self._trackers = [tracker for tracker in self._trackers if not tracker.is_finished]
        if self._sta_lta.is_above_threshold:
            self._handle_crossing()
        elif self._crossing is not None and self._crossing.due_count == sample_count:
            outputs += self._confirm_crossing(self._crossing)
        if self._shaking is not None and self._shaking.due_count == sample_count:
            self._update_shaking(self._shaking)

    def _handle_gap(self) -> None:
        if self._crossing is not None:
            self._remove_glitch(self._crossing)
        self._sta_lta.restart_filter()
        self._trackers = []
        self._start_shaking(self._sta_lta.lta)

    def _handle_crossing(self) -> None:
        sta_lta = self._sta_lta
        previous_lta = sta_lta.previous_lta
        if sta_lta.sample_count < self._count_samples(WARM_UP_S):
            self._start_shaking(previous_lta)
            return
        # The peaks of an STA are about twice its mean.
        shaking_energy = 0.0 if self._shaking is None else self._shaking.retrigger_level / 2
        background_energy = max(previous_lta, shaking_energy, NOISE_FLOOR_M_S2**2)
        due_count = sta_lta.sample_count + self._confirmation_length
        self._crossing = _Crossing(sta_lta.sample_count, due_count, background_energy, previous_lta)

    def _confirm_crossing(self, crossing: _Crossing) -> list[Trigger]:
        elapsed_count = self._sta_lta.sample_count - crossing.sample_count
        raw_samples = self._sta_lta.get_raw(2 * self._sta_length + elapsed_count)
        energy = measure_deglitched_energy(raw_samples, self._sta_length)
        if energy > _DEGLITCHED_RATIO * crossing.background_energy:
            return [self._emit_trigger(crossing)]
        if elapsed_count >= self._count_samples(GLITCH_TIMEOUT_S):
            self._remove_glitch(crossing)
        else:
            crossing.due_count += max(1, self._confirmation_length // 2)
        return []

    def _remove_glitch(self, crossing: _Crossing) -> None:
        self._crossing = None
        self._sta_lta.restart_filter()
        self._sta_lta.sta = self._sta_lta.sta_peak = self._sta_lta.lta = crossing.previous_lta

    def _emit_trigger(self, crossing: _Crossing) -> Trigger:
        sta_lta = self._sta_lta
        history = sta_lta.get_filtered(self._count_samples(_ONSET_SEARCH_S))
        crossing_index = len(history) - 1 - (sta_lta.sample_count - crossing.sample_count)
        signal = history[find_onset_index(history, crossing.background_energy, crossing_index) :]
        # Rounding removes the floating-point error, which depends on the block boundaries.
        arrival_time = round(self._latest_time - (len(signal) - 1) / self.sample_rate_hz, 4)
        if is_mostly_vertical(signal):
            # A new P wave: its amplitude must not be attributed to a foreshock. An S wave belongs to its P.
            self._trackers = []
        onset_count = sta_lta.sample_count - len(signal)
        self._trackers.append(AmplitudeTracker(sta_lta, self.sample_rate_hz, arrival_time, onset_count))
        self._crossing = None
        self._start_shaking(crossing.background_energy)
        ratio = min(max(sta_lta.sta / crossing.background_energy, TRIGGER_RATIO), _FULL_QUALITY_RATIO)
        quality = math.log(ratio, _FULL_QUALITY_RATIO)
        frequency_hz = measure_frequency_hz(signal, self.sample_rate_hz)
        return Trigger(arrival_time, measure_peak(signal), quality, frequency_hz)

    def _start_shaking(self, background_energy: float) -> None:
        sample_count = self._sta_lta.sample_count
        quiet_sta = TRIGGER_RATIO * background_energy if self._shaking is None else self._shaking.quiet_sta
        due_count = sample_count + self._count_samples(_INTERVAL_S)
        self._shaking = _Shaking(sample_count, due_count, quiet_sta, deque(maxlen=_INTERVAL_COUNT))
        self._sta_lta.sta_peak = self._sta_lta.sta

    def _update_shaking(self, shaking: _Shaking) -> None:
        sta_lta = self._sta_lta
        shaking.due_count += self._count_samples(_INTERVAL_S)
        if self._crossing is not None:
            return
        shaking.sta_peaks.append(sta_lta.sta_peak)
        sta_lta.sta_peak = 0.0
        if len(shaking.sta_peaks) * _INTERVAL_S < HOLDOFF_S:
            return
        shaking.retrigger_level = max(list(shaking.sta_peaks)[:-_EXCLUDED_INTERVAL_COUNT])
        # An unconstrained LTA would remember strong shaking for minutes and hide the aftershocks.
        sta_lta.lta = min(sta_lta.lta, shaking.retrigger_level)
        is_expired = sta_lta.sample_count - shaking.start_count > self._count_samples(_SHAKING_S_MAX)
        is_quiet = len(shaking.sta_peaks) == _INTERVAL_COUNT and max(shaking.sta_peaks) < shaking.quiet_sta
        if is_expired or is_quiet:
            self._shaking = None
            self._trackers = []
