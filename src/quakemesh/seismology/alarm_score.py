"""The horizontal peak that one site's record forecasts for that site.

Nodes, aggregators and associators use the same function, so they agree on which reports can widen an alarm.
It runs for every record, so it uses comparisons, which take a third of the time of `min` and `max`.
`benchmarks.alarms fit` gives the values.
"""

from typing import NamedTuple, Protocol, TypeVar

from quakemesh.seismology.types import LEVEL_MAX, FloatArray, PhaseHint

ONSET_DURATION_S = 0.5
_S_HINT = PhaseHint.S

_Number = TypeVar("_Number", float, FloatArray)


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


class ScoreRule(NamedTuple):
    """The *measured level* is the reported one without its raise for growth. It counts `measured_gain` times.

    The *onset level* is `onset_gain` times the measured level, times that raise to the power of
    `growth_exponent`. A large quake's P wave is slow and grows at once, so the onset level falls with the
    frequency above `corner_frequency_hz`, and with the record's duration, to the power of their exponents.
    """

    measured_gain: float = 1.38
    onset_gain: float = 2.41
    growth_exponent: float = 1.0
    corner_frequency_hz: float = 5.81
    frequency_exponent: float = 2.37
    duration_exponent: float = 0.69


DEFAULT_SCORE_RULE = ScoreRule()


def get_level(record: Record) -> float:
    """Without a reported level, as in a plain picks file, the peak stands in for it."""
    level, peak_level = record.level, record.peak_amplitude
    if level > 0 or record.phase_hint is _S_HINT:
        peak_level /= 2
    level = level if level > peak_level else peak_level
    return level if level < LEVEL_MAX else LEVEL_MAX


def compute_site_level(record: Record) -> float:
    """Return the most that `record` can raise a neighborhood's level to."""
    return min(max(compute_site_levels(record, get_level(record))), LEVEL_MAX)


def compute_site_levels(record: Record, level: float) -> tuple[float, float]:
    """Return the onset level and the measured level, each with its gain. `level` is from `get_level`."""
    rule, frequency_hz, duration_s = DEFAULT_SCORE_RULE, record.frequency_hz, record.duration_s
    measured_level, onset_level = level if level < record.peak_amplitude else record.peak_amplitude, 0.0
    if record.level and measured_level:
        frequency_hz = frequency_hz if frequency_hz > rule.corner_frequency_hz else rule.corner_frequency_hz
        duration_s = duration_s if duration_s > ONSET_DURATION_S else ONSET_DURATION_S
        onset_level = compute_onset_level(level, measured_level, frequency_hz, duration_s, rule)
    return onset_level, rule.measured_gain * measured_level


def compute_onset_level(
    level: _Number, measured_level: _Number, frequency_hz: _Number, duration_s: _Number, rule: ScoreRule
) -> _Number:
    """`frequency_hz` is at least the rule's corner frequency, and `duration_s` at least 0.5."""
    onset_level: _Number = (
        rule.onset_gain
        * measured_level
        * (level / measured_level) ** rule.growth_exponent
        * (rule.corner_frequency_hz / frequency_hz) ** rule.frequency_exponent
        * (ONSET_DURATION_S / duration_s) ** rule.duration_exponent
    )
    return onset_level
