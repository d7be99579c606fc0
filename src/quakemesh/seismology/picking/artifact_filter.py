"""Withholds the picks and updates that a test tone or the node's own siren causes.

See journal/tones-and-sirens.md.
"""

import math
from dataclasses import dataclass, field
from itertools import chain
from operator import sub

import numpy as np

from quakemesh.seismology.picking.sta_lta import StaLta, Vector
from quakemesh.seismology.picking.tones import is_narrowband, is_seismic, is_steady_tone
from quakemesh.seismology.types import AmplitudeUpdate, FloatArray, Trigger

Output = Trigger | AmplitudeUpdate

SIREN_START_S = 3.0
"""A siren reaches its full vibration within this time of its command."""
SIREN_ACCELERATION_M_S2_MAX = 2.0
"""Stronger shaking is never attributed to a siren."""

# With less energy since its onset, in units of one sample's noise, ground motion would often pass for a tone.
_TONE_ENERGY_SUM_MIN = 200.0
# A weaker or faster onset is picked at once, because the test would delay many P waves.
_PICK_ENERGY_RATIO_MIN, _P_FREQUENCY_HZ_MIN = 30.0, 4.0
_TONE_PROOF_S = 1.2
_MUTED_PEAK_RATIO = 1.3
_NEVER = 2**62
_RETEST_INTERVAL_SHARE = 0.15
_SAMPLE_COUNT_MIN = 4
_SIREN_DURATION_S_MAX = 300.0
_WINDOW_S, _WINDOW_LENGTH_MIN = 0.25, 15
# A pick in a drill is tested after these numbers of windows. The picker keeps the samples of any one step.
_DRILL_WINDOW_COUNTS = (2, 3, 4, 6, 8, 12)
_QUIET_ENERGY_RATIO_MAX = 2.0
_SIGNAL_ENERGY_RATIO_MIN = 8.0
_PICK_COUNT_MAX = 32
"""More than are tracked at one time."""


@dataclass
class _Pick:
    onset_count: int
    """The number of samples that precede the onset."""
    offset: tuple[float, ...]
    noise_energy: float
    follows_siren: bool
    interrupts_artifact: bool = False
    muted_peak: float = 0.0
    """Outputs up to this amplitude are attributed to a tone or the siren."""
    test_lengths: list[int] = field(default_factory=list)
    """In a drill, the numbers of `samples` at which ground motion can still end the muting."""
    samples: list[Vector] = field(default_factory=list)
    may_be_tone: bool = True
    withheld: dict[type[Output], Output] = field(default_factory=dict)
    """The trigger and the latest update."""


class ArtifactFilter:
    """Call `filter_outputs` with each output, and when the `StaLta.sample_count` reaches `due_count`."""

    def __init__(self, sta_lta: StaLta, sample_rate_hz: float) -> None:
        self._sta_lta = sta_lta
        self._sample_rate_hz = sample_rate_hz
        self._window_length = max(self._count_samples(_WINDOW_S), _WINDOW_LENGTH_MIN)
        self._picks: dict[float, _Pick] = {}
        self._siren_start_count = self._siren_end_count = self._drill_start_count = 0
        self._quiet_energy = 0.0
        self._siren_check_count = self.due_count = _NEVER

    def expect_siren(self, delay_s: float, is_drill: bool) -> None:
        """The siren's command starts `delay_s` after the latest sample. `is_drill`: no quake is expected."""
        was_sounding = self._sta_lta.sample_count < self._siren_end_count
        start_count = self._sta_lta.sample_count + self._count_samples(delay_s + SIREN_START_S)
        self._siren_end_count = start_count + self._count_samples(_SIREN_DURATION_S_MAX)
        # After a real alert, the test of each new pick would delay the warning of an aftershock.
        self._siren_start_count = self._siren_end_count if is_drill else start_count
        self._drill_start_count = start_count if is_drill else 0
        self._quiet_energy = min(self._quiet_energy, self._sta_lta.lta) if was_sounding else self._sta_lta.lta
        self._siren_check_count = start_count
        self.due_count = min(self.due_count, start_count)

    def filter_outputs(self, outputs: list[Output], latest_time: float) -> list[Output]:
        is_due = self._sta_lta.sample_count >= self.due_count
        released: list[Output] = []
        for output in outputs:
            if isinstance(output, Trigger):
                self._add_pick(output, latest_time)
            if (pick := self._picks.get(output.arrival_time)) is None:
                released.append(output)
            else:
                pick.withheld[type(output)] = output
        times = {output.arrival_time for output in outputs}
        if is_due:
            self._check_siren()
            self.due_count = self._siren_check_count
        for arrival_time, pick in self._picks.items():
            if pick.withheld and (is_due or arrival_time in times) and not self._must_withhold(pick):
                released += pick.withheld.values()
                pick.withheld = {}
        return released

    def _count_samples(self, duration_s: float) -> int:
        return max(1, round(duration_s * self._sample_rate_hz))

    def _check_siren(self) -> None:
        """A siren that has not moved the sensor by the end of its start needs no further allowance."""
        if self._sta_lta.sample_count >= self._siren_check_count:
            self._siren_check_count = _NEVER
            if self._sta_lta.sta < _QUIET_ENERGY_RATIO_MAX * self._quiet_energy:
                self._siren_start_count = self._siren_end_count = 0

    def _add_pick(self, trigger: Trigger, latest_time: float) -> None:
        sta_lta = self._sta_lta
        length = round((latest_time - trigger.arrival_time) * self._sample_rate_hz) + 1
        onset_count = sta_lta.sample_count - length
        offset = tuple(map(sub, sta_lta.get_raw(length + 1)[0], sta_lta.get_filtered(length + 1)[0]))
        pick = _Pick(onset_count, offset, sta_lta.previous_lta, onset_count < self._siren_start_count)
        if onset_count < self._drill_start_count:
            pick.muted_peak = SIREN_ACCELERATION_M_S2_MAX
            pick.test_lengths = [count * self._window_length for count in _DRILL_WINDOW_COUNTS]
        previous = next(reversed(self._picks.values()), None)
        if previous is not None and previous.muted_peak:
            if Trigger in previous.withheld:
                # The new shaking must not release it.
                previous.muted_peak, previous.test_lengths = math.inf, []
            if pick.noise_energy > _SIGNAL_ENERGY_RATIO_MIN * previous.noise_energy:
                pick.offset, pick.noise_energy = previous.offset, previous.noise_energy
                pick.interrupts_artifact = True
        self._picks[trigger.arrival_time] = pick
        if len(self._picks) > _PICK_COUNT_MAX:
            del self._picks[next(iter(self._picks))]

    def _must_withhold(self, pick: _Pick) -> bool:
        peak = max(output.peak_amplitude for output in pick.withheld.values())
        if pick.test_lengths and self._test_ground_motion(pick):
            pick.muted_peak, pick.test_lengths, pick.may_be_tone = 0.0, [], False
            return False
        if peak <= pick.muted_peak:
            return True
        pick.muted_peak = 0.0
        if pick.interrupts_artifact and self._test_end(pick):
            return True
        if pick.may_be_tone and self._test_tone(pick, peak):
            return True
        is_sounding = self._sta_lta.sample_count < self._siren_end_count
        return is_sounding and peak <= SIREN_ACCELERATION_M_S2_MAX and self._test_siren(pick, peak)

    def _test_ground_motion(self, pick: _Pick) -> bool:
        """Return whether a test is due, and the samples since the onset show a quake."""
        length, lengths = self._sta_lta.sample_count - pick.onset_count, pick.test_lengths
        if length >= lengths[0]:
            pick.test_lengths = lengths = [item for item in lengths if item > length]
            pick.samples += self._sta_lta.get_raw(length - len(pick.samples))
            if is_seismic(np.array(pick.samples), self._sample_rate_hz):
                return True
        if lengths:
            self._schedule_test(lengths[0] - length)
        return False

    def _test_end(self, pick: _Pick) -> bool:
        """Return whether the onset may be the end of a tone or siren, which the whitening filter detects."""
        if self._wait_for_window(pick):
            return True
        pick.interrupts_artifact = False
        energy = _measure_energy(self._get_samples(pick, self._window_length // 2))
        if energy < _SIGNAL_ENERGY_RATIO_MIN * pick.noise_energy:
            pick.muted_peak = math.inf
        return bool(pick.muted_peak)

    def _test_tone(self, pick: _Pick, peak: float) -> bool:
        """Return whether all samples since the onset are a steady tone, and strong enough to show that."""
        length = self._sta_lta.sample_count - pick.onset_count
        is_final = length >= self._count_samples(_TONE_PROOF_S)
        pick.may_be_tone = not is_final
        length = min(length, self._count_samples(_TONE_PROOF_S))
        trigger = pick.withheld.get(Trigger)
        if len(pick.withheld) == 1 and trigger and trigger.frequency_hz >= _P_FREQUENCY_HZ_MIN:
            return False
        update_ratio_min = max(_SIGNAL_ENERGY_RATIO_MIN, _TONE_ENERGY_SUM_MIN / length)
        energy_min = pick.noise_energy * (_PICK_ENERGY_RATIO_MIN if trigger else update_ratio_min)
        if 3 * peak**2 < energy_min:
            return False
        # The first sample may precede the tone.
        samples = self._get_samples(pick, max(min(length, _SAMPLE_COUNT_MIN), length - 1))
        if _measure_energy(samples) < energy_min:
            return False
        if len(samples) >= _SAMPLE_COUNT_MIN and not is_steady_tone(samples, pick.noise_energy):
            pick.may_be_tone = False
            return False
        if is_final:
            pick.muted_peak, pick.may_be_tone = _MUTED_PEAK_RATIO * peak, True
        else:
            self._schedule_test(math.ceil(_RETEST_INTERVAL_SHARE * length))
        return True

    def _test_siren(self, pick: _Pick, peak: float) -> bool:
        """Return whether the latest samples are narrowband, or too few for an onset after the siren's."""
        is_suspected = pick.follows_siren and Trigger in pick.withheld
        window_length = self._window_length
        if self._sta_lta.sample_count - pick.onset_count < window_length:
            return is_suspected and self._wait_for_window(pick)
        samples = self._get_samples(pick, window_length)
        energy = _measure_energy(samples)
        if len(samples) < window_length or not (
            is_suspected or energy >= _SIGNAL_ENERGY_RATIO_MIN * pick.noise_energy
        ):
            return False
        # Slower motion is narrowband within the window, whatever its cause.
        correlation_max = math.cos(math.tau * _P_FREQUENCY_HZ_MIN / self._sample_rate_hz)
        neighbor_product = float(np.vdot(samples[1:], samples[:-1])) / (window_length - 1)
        mean_energy = (_measure_energy(samples[1:]) + _measure_energy(samples[:-1])) / 2
        if neighbor_product > correlation_max * (mean_energy - pick.noise_energy) or not is_narrowband(
            samples, pick.noise_energy
        ):
            return False
        pick.muted_peak = _MUTED_PEAK_RATIO * peak
        return True

    def _wait_for_window(self, pick: _Pick) -> bool:
        """Return whether the samples since the onset are still too few, and if so, schedule the test."""
        if (missing_count := pick.onset_count + self._window_length - self._sta_lta.sample_count) > 0:
            self._schedule_test(missing_count)
        return missing_count > 0

    def _schedule_test(self, sample_count: int) -> None:
        self.due_count = min(self.due_count, self._sta_lta.sample_count + sample_count)

    def _get_samples(self, pick: _Pick, sample_count: int) -> FloatArray:
        values = np.fromiter(chain.from_iterable(self._sta_lta.get_raw(sample_count)), np.float64)
        samples: FloatArray = values.reshape(-1, 3) - np.array(pick.offset)
        return samples


def _measure_energy(samples: FloatArray) -> float:
    return float(np.vdot(samples, samples)) / len(samples)
