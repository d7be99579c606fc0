"""The node's trigger: three-axis samples in, onsets and amplitude updates out.

1. The STA crosses the threshold: `TRIGGER_RATIO` times the LTA, and during shaking the `RetriggerThreshold`.
   During shaking, the STA of the `WhiteningFilter` can cross its own threshold instead. Just after the
   start, the threshold is a multiple of an earlier LTA.
2. `CONFIRMATION_S` later the crossing becomes a `Trigger`, unless spikes or steps explain it. If so, the
   test repeats until `GLITCH_TIMEOUT_S`, and then the glitch is removed from the filter and the averages.
3. An `AmplitudeTracker` follows each trigger.
4. Strong shaking that grows too slowly for step 1, or in a gap, gives triggers from the `SlowGrowthTrigger`.

All deadlines are sample counts, so the output does not depend on how the stream is divided into blocks.
"""

import math
from dataclasses import dataclass
from itertools import islice, pairwise
from statistics import fmean

from quakemesh.seismology.picking.amplitude import AmplitudeTracker
from quakemesh.seismology.picking.artifact_filter import ArtifactFilter
from quakemesh.seismology.picking.level import LevelMeter, SlowGrowthTrigger
from quakemesh.seismology.picking.leveling import Leveler
from quakemesh.seismology.picking.onset import (
    find_onset_index,
    measure_deglitched_energy,
    measure_frequency_hz,
    measure_peak,
    measure_phase_hint,
)
from quakemesh.seismology.picking.rearm import HOLDOFF_S, NOISE_FLOOR_M_S2, RetriggerThreshold
from quakemesh.seismology.picking.sta_lta import StaLta, Vector, compute_energies
from quakemesh.seismology.types import LEVEL_MAX, LEVEL_MIN, AmplitudeUpdate, PhaseHint, SampleBlock, Trigger

STA_S = 0.1
LTA_S = 10.0
TRIGGER_RATIO = 4.0
WARM_UP_S = 3.0
CONFIRMATION_S = 0.03
GLITCH_TIMEOUT_S = 0.3
GAP_S_MAX = 0.25
"""A longer gap or clock step restarts the filter. Shaking that began inside it has no known onset."""

# Times that are taken on receipt vary by less, without a missing sample.
_JITTER_S_MAX = 0.105
# A shorter STA would fluctuate up to the threshold on sensor noise at low sample rates.
_STA_LENGTH_MIN = 8
_CONFIRMATION_LENGTH_MIN = 2
# The LTA starts as a mean of all samples. For this many STA lengths an onset would raise it too much, so the
# STA is compared with an earlier LTA. The ratio falls from its maximum as the duration of that mean grows.
_EARLY_STA_COUNT = 10
_EARLY_RATIO_MIN, _EARLY_RATIO_MAX = 6.0, 40.0
# In less time, slow shaking that has already begun looks like quiet.
_QUIET_S_MIN, _QUIET_LENGTH_MIN = 0.15, 5
# The warm-up can be a lull in a site's noise, so a higher noise floor applies to it.
_INITIAL_NOISE_FLOOR_M_S2 = 0.002
_STA_MIN = TRIGGER_RATIO * NOISE_FLOOR_M_S2**2
_RETEST_INTERVAL_S = 0.01
_DEGLITCHED_RATIO = 2.5
# At these times (s) after a crossing, a lower ratio over all its samples confirms a weak onset. The longer
# mean fluctuates less, but testing it at every sample would let glitches pass.
_DEADLINE_DEGLITCHED_RATIOS = {0.05: 1.7, 0.09: 1.6}
_STOPPED_ENERGY_RATIO = 0.1
_ONSET_SEARCH_S = 1.0
_SLOW_ONSET_S = 0.24
_FULL_QUALITY_RATIO = 100.0
_SAMPLE_RATE_TOLERANCE = 0.05


@dataclass
class _Crossing:
    """A threshold crossing that awaits confirmation."""

    sample_count: int
    due_count: int
    background_energy: float
    previous_lta: float
    is_whitened: bool


class Picker:
    """Picks one sensor's stream. For `WARM_UP_S` at each new sample rate, it picks only clear onsets."""

    def __init__(self, level_range: tuple[float, float] = (LEVEL_MIN, LEVEL_MAX)) -> None:
        self._level_range = level_range
        self._leveler = Leveler()
        self._stream: _StreamPicker | None = None

    @property
    def is_armed(self) -> bool:
        """Whether the latest samples were usable, and outside the warm-up and the holdoff after a gap."""
        return self._stream is not None and self._stream.is_armed

    @property
    def artifact_filter(self) -> ArtifactFilter | None:
        return None if self._stream is None else self._stream.artifact_filter

    def process_block(self, block: SampleBlock) -> list[Trigger | AmplitudeUpdate]:
        outputs = self.iterate_outputs(block)
        return [output for _, output in outputs] if outputs else []

    def iterate_outputs(self, block: SampleBlock) -> list[tuple[int, Trigger | AmplitudeUpdate]]:
        """Process `block`, and return each output with the number of samples of `block` that it required."""
        stream, rate_hz = self._stream, block.sample_rate_hz
        if stream is None or (
            rate_hz != stream.sample_rate_hz
            and not math.isclose(rate_hz, stream.sample_rate_hz, rel_tol=_SAMPLE_RATE_TOLERANCE)
        ):
            stream = self._stream = _StreamPicker(rate_hz, block.start_time, self._level_range)
        return stream.process_block(self._leveler.level_block(block))


class _StreamPicker:
    """The picker's state for one sample rate."""

    def __init__(self, sample_rate_hz: float, start_time: float, level_range: tuple[float, float]) -> None:
        self.sample_rate_hz = sample_rate_hz
        self._level_range = level_range
        self._slow_growth = SlowGrowthTrigger()
        self._sta_length = max(self._count_samples(STA_S), _STA_LENGTH_MIN)
        self._confirmation_length = max(self._count_samples(CONFIRMATION_S), _CONFIRMATION_LENGTH_MIN)
        self._deadline_ratios = {
            self._count_samples(delay_s): ratio for delay_s, ratio in _DEADLINE_DEGLITCHED_RATIOS.items()
        }
        history_length = self._count_samples(_ONSET_SEARCH_S) + 3 * self._sta_length
        self._sta_lta = StaLta(sample_rate_hz, self._sta_length, self._count_samples(LTA_S), history_length)
        self._retrigger = RetriggerThreshold(self._sta_lta, sample_rate_hz)
        self.artifact_filter = ArtifactFilter(self._sta_lta, sample_rate_hz)
        # Halfway between two samples, where rounding errors cannot change the comparison.
        self._gap_s_max = (self._count_samples(GAP_S_MAX) + 0.5) / sample_rate_hz
        self._latest_time = self._end_time = start_time
        self._quiet_length = max(self._count_samples(_QUIET_S_MIN), _QUIET_LENGTH_MIN)
        self._ready_count = self._quiet_length
        """An earlier crossing may be shaking that began before the first sample, or inside a gap."""
        self._early_count = _EARLY_STA_COUNT * self._sta_length
        self._early_ltas = [0.0]
        """The LTA after each number of samples, up to `_early_count`."""
        self._initial_count = self._count_samples(WARM_UP_S)
        self._crossing: _Crossing | None = None
        self._trackers: list[AmplitudeTracker] = []
        self._plan_run()

    @property
    def is_armed(self) -> bool:
        is_ready = self._ready_count <= self._sta_lta.sample_count >= self._initial_count
        return is_ready and self._measure_gap_s(self._end_time) <= self._gap_s_max

    def process_block(self, block: SampleBlock) -> list[tuple[int, Trigger | AmplitudeUpdate]]:
        """Pass runs of samples to the `StaLta`. Only a crossing or a deadline needs any further work."""
        indexed_outputs: list[tuple[int, Trigger | AmplitudeUpdate]] = []
        sta_lta, artifact_filter, rate_hz = self._sta_lta, self.artifact_filter, block.sample_rate_hz
        samples = zip(block.east, block.north, block.vertical, strict=True)
        index, block_length = 0, len(block.vertical)
        self._end_time = block.start_time + block_length / rate_hz
        while index < block_length:
            sample_time = block.start_time + index / rate_hz
            if (gap_s := self._measure_gap_s(sample_time)) > _JITTER_S_MAX:
                self._handle_gap(gap_s)
            previous_count, due_count = sta_lta.sample_count, self._due_count
            if artifact_filter.due_count < due_count:
                due_count = artifact_filter.due_count
            run_length = due_count - previous_count
            run = samples if run_length >= block_length - index else islice(samples, run_length)
            index += sta_lta.consume_samples(run, self._trigger_ratio, self._sta_min, self._whitened_sta_min)
            if (sample_count := sta_lta.sample_count) > previous_count:
                self._latest_time = sample_time + (sample_count - previous_count - 1) / rate_hz
                if sample_count == due_count or sta_lta.is_above_threshold:
                    for output in self._advance_state():
                        indexed_outputs.append((index, output))
        return indexed_outputs

    def _count_samples(self, duration_s: float) -> int:
        return max(1, round(duration_s * self.sample_rate_hz))

    def _get_elapsed_s(self) -> float:
        return self._sta_lta.sample_count / self.sample_rate_hz

    def _measure_gap_s(self, sample_time: float) -> float:
        return abs(sample_time - self._latest_time - 1 / self.sample_rate_hz)

    def _plan_run(self) -> None:
        """Set the thresholds and the deadline of the next run, after any change of their inputs."""
        sample_count = self._sta_lta.sample_count
        self._sta_min, self._whitened_sta_min = self._get_thresholds(sample_count)
        if sample_count < self._early_count:
            self._trigger_ratio, self._due_count = 0.0, sample_count + 1
            return
        due_count = self._retrigger.due_count
        for tracker in self._trackers:
            if tracker.due_count < due_count:
                due_count = tracker.due_count
        if self._crossing is not None:
            due_count = min(due_count, self._crossing.due_count)
        self._trigger_ratio, self._due_count = TRIGGER_RATIO, due_count

    def _get_thresholds(self, sample_count: int) -> tuple[float, float]:
        """Return those of the STA and the whitened STA. A crossing of the STA takes precedence."""
        if (sta_min := self._retrigger.sta_min) < _STA_MIN:
            sta_min = _STA_MIN
        if sample_count < self._early_count:
            sta_min = max(sta_min, self._compute_early_threshold(sample_count))
        if self._crossing is None:
            return sta_min, self._retrigger.whitened_sta_min
        return sta_min if self._crossing.is_whitened else math.inf, math.inf

    def _get_reference_count(self, sample_count: int) -> int:
        """Return the length of an LTA that ends before the onset of a crossing after `sample_count`."""
        lag_count = min(self._sta_length - 1, sample_count // 4)
        return min(sample_count, max(self._quiet_length, sample_count - lag_count))

    def _compute_early_threshold(self, sample_count: int) -> float:
        if (reference_count := self._get_reference_count(sample_count)) < self._quiet_length:
            return math.inf
        ratio = _EARLY_RATIO_MAX * self._quiet_length / reference_count
        return max(ratio, _EARLY_RATIO_MIN) * self._early_ltas[reference_count]

    def _get_background_energy(self, lta: float) -> float:
        return max(lta, self._retrigger.shaking_energy, NOISE_FLOOR_M_S2**2)

    def _advance_state(self) -> list[Trigger | AmplitudeUpdate]:
        """Handle the crossing and the deadlines that fall on the latest sample."""
        outputs: list[Trigger | AmplitudeUpdate] = []
        sta_lta, trackers = self._sta_lta, self._trackers
        sample_count, has_finished_tracker = sta_lta.sample_count, False
        for tracker in trackers:
            if tracker.due_count == sample_count:
                if update := tracker.measure_update(tracker is trackers[0]):
                    outputs.append(update)
                has_finished_tracker |= tracker.is_finished
        if sta_lta.is_above_threshold:
            self._handle_crossing()
        elif self._crossing is not None and self._crossing.due_count == sample_count:
            outputs += self._confirm_crossing(self._crossing)
        if sample_count < self._early_count:
            self._early_ltas.append(sta_lta.lta)
        if self._retrigger.due_count == sample_count:
            outputs += self._close_interval()
        if self._trackers and (has_finished_tracker or not sta_lta.is_shaking):
            self._trackers = [item for item in self._trackers if sta_lta.is_shaking and not item.is_finished]
        self._plan_run()
        if outputs or self.artifact_filter.due_count <= sample_count:
            return self.artifact_filter.filter_outputs(outputs, self._latest_time)
        return outputs

    def _close_interval(self) -> list[Trigger]:
        if self._crossing is not None:
            # The STA may hold a glitch, which must not raise the retrigger threshold.
            self._retrigger.skip_interval()
            return []
        has_grown = self._slow_growth.add_sta_peak(
            self._get_elapsed_s(), self._latest_time, self._sta_lta.sta_peak
        )
        self._retrigger.close_interval()
        return [self._emit_slow_trigger()] if has_grown else []

    def _handle_gap(self, gap_s: float) -> None:
        if gap_s > self._gap_s_max:
            self._restart_after_gap(gap_s)
        else:
            self._bridge_gap()
        self._plan_run()

    def _bridge_gap(self) -> None:
        """The whitening filter would take the discontinuity in a coda for a new source."""
        if self._crossing is not None and self._crossing.is_whitened:
            self._crossing = None
        self._sta_lta.whitening.follows_gap = True

    def _restart_after_gap(self, gap_s: float) -> None:
        """If the ground was quiet before a short gap, one STA length shows whether it still is."""
        if self._crossing is not None:
            self._remove_glitch(self._crossing)
        self._sta_lta.restart_filter()
        self._trackers = []
        self._slow_growth.record_gap(self._get_elapsed_s())
        holdoff_length = self._sta_length
        if gap_s > HOLDOFF_S or self._retrigger.is_shaking:
            holdoff_length = self._count_samples(HOLDOFF_S)
            self._retrigger.start_holdoff(TRIGGER_RATIO * self._get_background_energy(self._sta_lta.lta))
        self._ready_count = max(self._ready_count, self._sta_lta.sample_count + holdoff_length)

    def _handle_crossing(self) -> None:
        sample_count, previous_lta = self._sta_lta.sample_count, self._sta_lta.previous_lta
        due_count = sample_count + self._confirmation_length
        sta_min = self._get_thresholds(sample_count - 1)[0]
        if sample_count <= self._early_count:
            previous_lta = self._early_ltas[self._get_reference_count(sample_count - 1)]
        else:
            sta_min = max(sta_min, TRIGGER_RATIO * self._sta_lta.lta)
        is_whitened = self._sta_lta.sta <= sta_min
        energy = self._retrigger.whitened_energy if is_whitened else self._get_background_energy(previous_lta)
        self._crossing = _Crossing(sample_count, due_count, energy, previous_lta, is_whitened)

    def _is_ground_motion(self, crossing: _Crossing, elapsed_count: int) -> bool:
        energy_min = _DEGLITCHED_RATIO * crossing.background_energy
        if crossing.is_whitened:
            whitening = self._sta_lta.whitening
            energy = whitening.measure_deglitched_energy(whitening.sta_length + elapsed_count)
            return energy > energy_min and not self._has_shaking_stopped(whitening.sta_length + elapsed_count)
        raw_samples = self._sta_lta.get_raw(2 * self._sta_length + elapsed_count)
        deadline_ratio = self._deadline_ratios.get(elapsed_count)
        return measure_deglitched_energy(raw_samples, self._sta_length) > energy_min or (
            deadline_ratio is not None
            and measure_deglitched_energy(raw_samples, self._sta_length + elapsed_count)
            > deadline_ratio * crossing.background_energy
        )

    def _has_shaking_stopped(self, sample_count: int) -> bool:
        """A sensor that fails during shaking is as unpredictable as a new wave, but a wave adds motion."""
        energies = [math.dist(*pair) ** 2 for pair in pairwise(self._sta_lta.get_raw(sample_count))]
        return fmean(energies[-self._confirmation_length :]) < _STOPPED_ENERGY_RATIO * fmean(energies)

    def _confirm_crossing(self, crossing: _Crossing) -> list[Trigger]:
        elapsed_count = self._sta_lta.sample_count - crossing.sample_count
        if self._is_ground_motion(crossing, elapsed_count):
            self._crossing = None
            self._retrigger.start_holdoff(TRIGGER_RATIO * crossing.background_energy)
            is_faint = self._sta_lta.sta < TRIGGER_RATIO * _INITIAL_NOISE_FLOOR_M_S2**2
            ready_count = max(self._ready_count, self._initial_count if is_faint else 0)
            return [self._emit_trigger(crossing)] if crossing.sample_count >= ready_count else []
        if elapsed_count >= self._count_samples(GLITCH_TIMEOUT_S):
            self._remove_glitch(crossing)
        else:
            next_count = elapsed_count + self._count_samples(_RETEST_INTERVAL_S)
            deadline_counts = (count for count in self._deadline_ratios if count > elapsed_count)
            crossing.due_count = crossing.sample_count + min([next_count, *deadline_counts])
        return []

    def _remove_glitch(self, crossing: _Crossing) -> None:
        self._crossing = None
        if crossing.is_whitened:
            whitening = self._sta_lta.whitening
            whitening.remove_glitch(whitening.sta_length + self._sta_lta.sample_count - crossing.sample_count)
        else:
            self._sta_lta.restart_filter()
            self._sta_lta.sta = self._sta_lta.sta_peak = self._sta_lta.lta = crossing.previous_lta

    def _get_onset_samples(self, crossing: _Crossing) -> list[Vector]:
        """Return the samples since the onset, of the signal that crossed its threshold."""
        sta_lta, search_count = self._sta_lta, self._count_samples(_ONSET_SEARCH_S)
        if crossing.is_whitened:
            history = sta_lta.compute_whitened(sta_lta.whitening.compute_response(), search_count)
            energies = (sta_lta.whitening.compute_errors(len(history)) ** 2).tolist()
        else:
            history = sta_lta.get_filtered(search_count)
            energies = compute_energies(history)
        crossing_index = len(history) - 1 - (sta_lta.sample_count - crossing.sample_count)
        return history[find_onset_index(energies, crossing.background_energy, crossing_index) :]

    def _emit_trigger(self, crossing: _Crossing) -> Trigger:
        sta_lta = self._sta_lta
        signal = self._get_onset_samples(crossing)
        sta, coda_peak = (
            (sta_lta.whitening.sta, self._retrigger.shaking_peak)
            if crossing.is_whitened
            else (sta_lta.sta, 0.0)
        )
        phase_hint = measure_phase_hint(signal)
        if phase_hint is PhaseHint.P:
            # A P wave in decaying shaking is a new source, whose amplitude is not that of the earlier picks.
            # An S wave, or a rupture that is still growing, belongs to them.
            self._trackers = [tracker for tracker in self._trackers if not tracker.is_decaying]
        self._slow_growth.record_pick(self._get_elapsed_s())
        ratio = min(max(sta / crossing.background_energy, TRIGGER_RATIO), _FULL_QUALITY_RATIO)
        return self._start_pick(signal, math.log(ratio, _FULL_QUALITY_RATIO), phase_hint, coda_peak)

    def _emit_slow_trigger(self) -> Trigger:
        """The quality and the hint mark it as a pick without an onset. See `Observation.has_onset`."""
        signal = self._sta_lta.get_filtered(self._count_samples(_SLOW_ONSET_S))
        self._retrigger.start_holdoff(TRIGGER_RATIO * self._get_background_energy(self._sta_lta.lta))
        return self._start_pick(signal, 0.0, PhaseHint.S, 0.0)

    def _start_pick(
        self, signal: list[Vector], quality: float, phase_hint: PhaseHint, coda_peak: float
    ) -> Trigger:
        # Rounding removes the floating-point error, which depends on the block boundaries.
        arrival_time = round(self._latest_time - (len(signal) - 1) / self.sample_rate_hz, 4)
        onset_count = self._sta_lta.sample_count - len(signal)
        for tracker in self._trackers:
            tracker.stop_metering()
        meter = LevelMeter(self.sample_rate_hz, self._level_range)
        self._trackers.append(AmplitudeTracker(self._sta_lta, arrival_time, onset_count, coda_peak, meter))
        frequency_hz = measure_frequency_hz(signal, self.sample_rate_hz)
        return Trigger(arrival_time, measure_peak(signal), quality, frequency_hz, phase_hint)
