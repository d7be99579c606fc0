"""The 14-byte form in which summaries and proposals carry an observation.

The arrival time is stored in milliseconds modulo 65,536 and decoded against a reference time in the
message. An unchanged observation therefore has the same bytes in every message, and a receiver finds the
new ones without decoding. `rank_value` orders the records of one pick, so that a later update is the
greater. Amplitudes are logarithmic, in steps of 7%.

One field holds the level, in steps of 26%, and the duration. Stored records that predate levels read as level
0.
"""

import math
import struct

from quakemesh.errors import VerificationError
from quakemesh.protocol.messages import PickReport
from quakemesh.seismology.types import LEVEL_MAX, LEVEL_MIN, Observation, PhaseHint

_RECORD = struct.Struct(">IHBHBBBB")
OBSERVATION_BYTES = _RECORD.size
PICK_KEY_BYTES = 6
"""The length of the prefix that identifies a record's pick: its node index and arrival time."""

_TIME_MODULUS_MS = 2**16
_FUTURE_MARGIN_MS = 5000
_LOG_AMPLITUDE_MIN = -5.0
_LOG_AMPLITUDE_STEP = 0.03
_AMPLITUDES = [0.0] + [10 ** (_LOG_AMPLITUDE_MIN + code * _LOG_AMPLITUDE_STEP) for code in range(1, 256)]
# A detector keeps thousands of observations, which share these floats.
_QUALITIES = [code / 100 for code in range(101)] + [min(code // 2 / 50, 1.0) for code in range(155)]
_PHASE_HINTS = [PhaseHint.UNKNOWN] * 101 + [PhaseHint.P, PhaseHint.S] * 78
_FREQUENCIES_HZ = [code / 4 for code in range(256)]
_DURATIONS_S = [code / 100 for code in range(301)]
_DURATION_CODE_COUNT = 3001
_LEVEL_CODE_MAX = 20
_LOG_LEVEL_STEP = math.log10(LEVEL_MAX / LEVEL_MIN) / (_LEVEL_CODE_MAX - 1)
_LEVELS = [0.0, *(LEVEL_MIN * 10 ** (step * _LOG_LEVEL_STEP) for step in range(19)), LEVEL_MAX, LEVEL_MAX]


def _encode_level(level: float) -> int:
    if level < LEVEL_MIN:
        return 0
    return 1 + round(math.log10(min(level, LEVEL_MAX) / LEVEL_MIN) / _LOG_LEVEL_STEP)


def round_level(level: float) -> float:
    """Return the value that a record holds for `level`."""
    return _LEVELS[_encode_level(level)]


def _encode_amplitude(amplitude: float) -> int:
    if amplitude <= 0:
        return 0
    return min(255, max(1, round((math.log10(amplitude) - _LOG_AMPLITUDE_MIN) / _LOG_AMPLITUDE_STEP)))


def _encode_quality(quality: float, phase_hint: PhaseHint) -> int:
    """Codes above 100 include the hint. Decoders that predate it read them as a quality of 1."""
    return 100 + phase_hint + 2 * round(quality * 50) if phase_hint else round(quality * 100)


def pack_observation(observation: Observation) -> bytes:
    return _RECORD.pack(
        observation.node_index,
        round(observation.arrival_time * 1000) % _TIME_MODULUS_MS,
        _encode_amplitude(observation.peak_amplitude),
        _encode_level(observation.level) * _DURATION_CODE_COUNT
        + min(_DURATION_CODE_COUNT - 1, round(observation.duration_s * 100)),
        _encode_quality(observation.quality, observation.phase_hint),
        _encode_amplitude(observation.recent_amplitude),
        min(255, round(observation.frequency_hz * 4)),
        _encode_amplitude(observation.first_amplitude),
    )


def pack_report(report: PickReport) -> bytes:
    pick = report.pick
    amplitudes = (report.duration_s, report.recent_amplitude, report.frequency_hz, pick.peak_amplitude)
    onset = (pick.node_index, pick.arrival_time, report.peak_amplitude, pick.quality)
    return pack_observation(Observation(*onset, *amplitudes, report.phase_hint, report.level))


def rank_value(value: bytes) -> tuple[bool, bytes]:
    """Order the records of one pick by `value`, their bytes after the key: the trigger, then by peak.

    A trigger in a coda is measured on the whitened signal, so its peak can exceed that of every update.
    """
    return value[1:3] != b"\0\0", value


def read_node_index(record: bytes) -> int:
    return int(_RECORD.unpack(record)[0])


def read_arrival_time(record: bytes, reference_time_ms: int) -> float:
    """Return the arrival time of `record`, which is from 60 s before `reference_time_ms` to 5 s after it."""
    latest_ms, time_residue = reference_time_ms + _FUTURE_MARGIN_MS, record[4] << 8 | record[5]
    return (latest_ms - (latest_ms - time_residue) % _TIME_MODULUS_MS) / 1000


def split_records(data: bytes) -> list[bytes]:
    if len(data) % OBSERVATION_BYTES:
        raise VerificationError(
            f"{len(data)} bytes of observations; expected a multiple of {OBSERVATION_BYTES}"
        )
    return [data[start : start + OBSERVATION_BYTES] for start in range(0, len(data), OBSERVATION_BYTES)]


def unpack_observation(record: bytes, reference_time_ms: int) -> Observation:
    node_index, _, peak, progress, quality, recent, frequency, first = _RECORD.unpack(record)
    level, duration = divmod(progress, _DURATION_CODE_COUNT)
    return Observation(
        node_index,
        read_arrival_time(record, reference_time_ms),
        _AMPLITUDES[max(1, peak)],
        _QUALITIES[quality],
        _DURATIONS_S[duration] if duration < len(_DURATIONS_S) else duration / 100,
        _AMPLITUDES[recent],
        _FREQUENCIES_HZ[frequency],
        _AMPLITUDES[first],
        _PHASE_HINTS[quality],
        _LEVELS[level],
    )
