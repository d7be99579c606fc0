"""The horizontal peak that one site's record forecasts for that site.

Nodes, aggregators and associators use the same function, so they agree on which reports can widen an alarm.
It runs for every record, so it uses comparisons, which take a third of the time of `min` and `max`.
`journal/alarm-from-first-picks.md` has the fit of the values.
"""

from typing import Protocol

from quakemesh.seismology.types import LEVEL_MAX, PhaseHint

ALARM_INTENSITY, STRONG_AMPLITUDE_M_S2 = 4.0, 0.27
"""The default threshold of an alarm, and the horizontal peak that it stands for."""

PATCH_AMPLITUDE_M_S2 = 0.38
"""Just below intensity 4.5. A few adjacent sites with this peak alarm, so each reports when it reaches it."""

MEASURED_GAIN = 1.38
"""The forecast of lasting shaking, relative to its *measured level*: the level without a raise for growth."""

_ONSET_GAIN = 2.41
_CORNER_FREQUENCY_HZ, _FREQUENCY_EXPONENT = 5.81, 2.37
_ONSET_DURATION_S, _DURATION_EXPONENT = 0.5, 0.69
_S_HINT = PhaseHint.S


class Record(Protocol):
    """The fields that an `Observation` and a `PickReport` share."""

    @property
    def peak_amplitude(self) -> float: ...
    @property
    def frequency_hz(self) -> float: ...
    @property
    def duration_s(self) -> float: ...
    @property
    def phase_hint(self) -> PhaseHint: ...
    @property
    def level(self) -> float: ...


def get_level(record: Record) -> float:
    """Without a reported level, as in a plain picks file, the peak stands in for it."""
    level, peak_level = record.level, record.peak_amplitude
    if level > 0 or record.phase_hint is _S_HINT:
        peak_level /= 2
    level = level if level > peak_level else peak_level
    return level if level < LEVEL_MAX else LEVEL_MAX


def compute_site_level(record: Record) -> float:
    """Return the level that `record` alone suggests for its neighborhood, which decides its urgency."""
    level = get_level(record)
    measured_level = MEASURED_GAIN * (level if level < record.peak_amplitude else record.peak_amplitude)
    onset_level = compute_onset_level(record, level)
    level = onset_level if onset_level > measured_level else measured_level
    return level if level < LEVEL_MAX else LEVEL_MAX


def compute_onset_level(record: Record, level: float) -> float:
    """A large quake's P wave is slow and grows at once, so the result falls with frequency and duration.

    `level` is from `get_level`.
    """
    if not (record.level and record.peak_amplitude):
        return 0.0
    level *= _ONSET_GAIN
    if record.frequency_hz > _CORNER_FREQUENCY_HZ:
        level *= (_CORNER_FREQUENCY_HZ / record.frequency_hz) ** _FREQUENCY_EXPONENT
    if record.duration_s > _ONSET_DURATION_S:
        level *= (_ONSET_DURATION_S / record.duration_s) ** _DURATION_EXPONENT
    return level
