"""The amplitude updates that follow a trigger."""

import math

from msgspec.structs import replace

from quakemesh.seismology.alarm_score import PATCH_AMPLITUDE_M_S2
from quakemesh.seismology.picking.level import LevelMeter
from quakemesh.seismology.picking.onset import measure_frequency_hz, measure_peak
from quakemesh.seismology.picking.sta_lta import StaLta, Vector
from quakemesh.seismology.types import AmplitudeUpdate

UPDATE_DURATIONS_S = (0.25, 0.5, 1.0, 2.0, 3.0)
"""An update is always emitted at these times after the onset."""

LATE_UPDATE_GROWTH = 1.5
"""After those, the peak is checked once a second and reported if it has grown by this factor.

It is also reported when it reaches `PATCH_AMPLITUDE_M_S2`.
"""

DECAY_UPDATE_DURATIONS_S = (6.0, 12.0, 24.0)
"""The first trigger of continued shaking also reports at these times, until it has reported a weak coda.

The duration of strong shaking shows the magnitude where the peak saturates.
"""

TRACKING_DURATION_S = 25
CODA_RATIO = 0.2

_DECAY_RATIO = 0.7
_CHECK_DURATIONS_S = (*UPDATE_DURATIONS_S, *range(int(UPDATE_DURATIONS_S[-1]) + 1, TRACKING_DURATION_S + 1))


class AmplitudeTracker:
    """Follows one trigger. Call `measure_update` when the `StaLta.sample_count` reaches `due_count`."""

    def __init__(
        self, sta_lta: StaLta, arrival_time: float, onset_count: int, coda_peak: float, meter: LevelMeter
    ) -> None:
        """`onset_count` is the number of samples that precede the onset.

        Shaking up to `coda_peak` (m/s²) may be that of an earlier quake.
        """
        self._coda_peak = coda_peak
        # The filter soon adapts to the new wave, so its present response is kept.
        self._response = sta_lta.whitening.compute_response() if coda_peak else None
        self._sta_lta = sta_lta
        self._sample_rate_hz = meter.sample_rate_hz
        self._meter = meter
        self._metered_count = onset_count
        self._is_metering = True
        self._update: AmplitudeUpdate | None = None
        self._arrival_time = arrival_time
        self._onset_count = onset_count
        self._measured_count = 0
        self._interval_peaks: list[float] = []
        self._reported_peak = 0.0
        self._has_reported_coda = False
        self._durations_s = iter(_CHECK_DURATIONS_S)
        self._duration_s = 0.0
        self._check_count = self.due_count = 0
        self.is_decaying = False
        self.is_finished = False
        self._schedule_check()
        self.due_count = self._check_count

    def get_samples(self, sample_count: int) -> list[Vector]:
        """Return the latest samples, which are whitened while the coda may be the stronger part."""
        samples = self._sta_lta.get_filtered(sample_count)
        if self._response is not None and (peak := measure_peak(samples)) <= self._coda_peak:
            whitened = self._sta_lta.compute_whitened(self._response, sample_count)
            return whitened if measure_peak(whitened) < peak else samples
        return samples

    def stop_metering(self) -> None:
        """Leave the level of the further shaking to a later trigger."""
        self._is_metering = False
        self.due_count = self._check_count

    def measure_update(self, reports_decay: bool) -> AmplitudeUpdate | None:
        meter, sample_count = self._meter, self.due_count
        has_risen = self._is_metering and meter.add_samples(
            self.get_samples(sample_count - self._metered_count)
        )
        self._metered_count = sample_count
        update = self._measure_amplitudes(reports_decay) if sample_count == self._check_count else None
        self.due_count = self._check_count
        if self._is_metering and (due_count := sample_count + meter.get_block_length()) < self.due_count:
            self.due_count = due_count
        self._update = update or self._update
        if self._update is None or not (update or has_risen):
            return None
        level = meter.take_level()
        if meter.is_saturated:
            self.stop_metering()
        return replace(self._update, level=level)

    def _measure_amplitudes(self, reports_decay: bool) -> AmplitudeUpdate | None:
        duration_s, sample_count = self._duration_s, self._check_count - self._onset_count
        samples = self.get_samples(sample_count - self._measured_count)
        self._measured_count = sample_count
        self._interval_peaks.append(measure_peak(samples))
        peak = max(self._interval_peaks)
        self.is_decaying = self._interval_peaks[-1] < _DECAY_RATIO * peak
        self._schedule_check()
        if duration_s <= UPDATE_DURATIONS_S[-1]:
            recent_peak = measure_peak(samples[-math.ceil(sample_count / 3) :])
        elif (
            peak >= LATE_UPDATE_GROWTH * self._reported_peak
            or self._reported_peak < PATCH_AMPLITUDE_M_S2 <= peak
            or (reports_decay and duration_s in DECAY_UPDATE_DURATIONS_S and not self._has_reported_coda)
        ):
            recent_peak = self._interval_peaks[-1]
        else:
            return None
        self._reported_peak, self._has_reported_coda = peak, recent_peak < CODA_RATIO * peak
        frequency_hz = measure_frequency_hz(samples, self._sample_rate_hz)
        return AmplitudeUpdate(self._arrival_time, duration_s, peak, recent_peak, frequency_hz)

    def _schedule_check(self) -> None:
        """Skip the durations that had already elapsed when an emergent onset was detected."""
        for duration_s in self._durations_s:
            self._duration_s = float(duration_s)
            self._check_count = self._onset_count + math.ceil(duration_s * self._sample_rate_hz)
            if self._check_count > self._sta_lta.sample_count:
                return
        self.is_finished = True
