"""A node's recording of one quake, as it is stored and uploaded."""

import hashlib
import math
from collections.abc import Iterable
from typing import Annotated, TypeVar

import msgspec
import numpy as np
from numpy.typing import NDArray

from quakemesh.protocol.alerts import EventId
from quakemesh.protocol.catalog_requests import UPLOAD_BYTES_MAX, Endpoint
from quakemesh.protocol.decoding import decode_untrusted

SAMPLE_TYPE = np.dtype(("<f4", 3))
"""East, north and vertical acceleration in m/s²."""
PEAK_ACCELERATION_MAX = 1000.0
GAP_S_MAX = 2.0
"""A longer gap in a node's samples or updates may have hidden the peak."""

_PART_BYTES = 8192

_Time = Annotated[float, msgspec.Meta(ge=0, le=2**32)]
_Peak = Annotated[float, msgspec.Meta(gt=0, le=PEAK_ACCELERATION_MAX)]
_FloatT = TypeVar("_FloatT", np.float32, np.float64)


def select_valid_samples(samples: NDArray[_FloatT]) -> NDArray[_FloatT]:
    """Return the rows of three axes without those that are not finite or impossibly large."""
    valid_samples: NDArray[_FloatT] = samples[(np.abs(samples) < PEAK_ACCELERATION_MAX).all(axis=1)]
    return valid_samples


class Segment(msgspec.Struct, frozen=True, array_like=True):
    """Evenly spaced samples of `SAMPLE_TYPE`."""

    start_time: _Time
    sample_rate_hz: Annotated[float, msgspec.Meta(ge=1, le=10_000)]
    data: Annotated[bytes, msgspec.Meta(min_length=1)]

    def __post_init__(self) -> None:
        if len(self.data) % SAMPLE_TYPE.itemsize:
            raise ValueError(f"the length of data is not a multiple of {SAMPLE_TYPE.itemsize}")

    @property
    def samples(self) -> NDArray[np.float32]:
        return np.frombuffer(self.data, "<f4").reshape(-1, 3)

    @property
    def duration_s(self) -> float:
        return len(self.data) // SAMPLE_TYPE.itemsize / self.sample_rate_hz

    @property
    def end_time(self) -> float:
        return self.start_time + self.duration_s

    def select_interval(self, start_time: float, end_time: float) -> "Segment":
        start, end = (
            max(0, math.ceil(round((bound - self.start_time) * self.sample_rate_hz, 2)))
            for bound in (start_time, end_time)
        )
        return Segment(
            self.start_time + start / self.sample_rate_hz,
            self.sample_rate_hz,
            self.data[start * SAMPLE_TYPE.itemsize : end * SAMPLE_TYPE.itemsize],
        )


class IntervalPeak(msgspec.Struct, frozen=True, array_like=True):
    """The peak of the stronger horizontal axis in an interval without a gap."""

    peak: _Peak
    start_time: _Time
    end_time: _Time


class Recording(msgspec.Struct, frozen=True):
    event_id: EventId
    peak_acceleration: _Peak | None
    """Of the stronger horizontal axis. None if there is none, or if a gap may have hidden the peak."""
    segments: Annotated[tuple[Segment, ...], msgspec.Meta(min_length=1)]
    interval_peak: IntervalPeak | None = None
    """Of the strongest part of the quake's shaking, even if that is incomplete. Release 0.3.0 stored none."""

    def measure_strength(self) -> float:
        """Return the peak, or without one that of the samples, to decide which recordings to keep."""
        return self.peak_acceleration or measure_peak(self.segments) or 0.0


def measure_peak(segments: Iterable[Segment]) -> float | None:
    """Return the peak of the stronger horizontal axis without its offset, or None if it has no motion."""
    return _measure_sample_peak(np.concatenate([segment.samples for segment in segments]))


def find_interval_peak(segments: Iterable[Segment]) -> IntervalPeak | None:
    """Return the strongest interval. Invalid samples are a gap, and so are those that repeat a constant."""
    parts = list(segments)
    samples = np.concatenate([part.samples for part in parts])
    times = np.concatenate(
        [item.start_time + np.arange(len(item.samples)) / item.sample_rate_hz for item in parts]
    )
    is_usable = (np.abs(samples) < PEAK_ACCELERATION_MAX).all(axis=1)
    is_usable[1:] &= (samples[1:] != samples[:-1]).any(axis=1)
    samples, times = samples[is_usable], times[is_usable]
    starts = np.flatnonzero(np.abs(np.diff(times)) > GAP_S_MAX) + 1
    peaks = (
        IntervalPeak(peak, float(run_times[0]), float(run_times[-1]))
        for run, run_times in zip(np.split(samples, starts), np.split(times, starts), strict=True)
        if (peak := _measure_sample_peak(run))
    )
    return max(peaks, key=lambda item: item.peak, default=None)


def _measure_sample_peak(samples: NDArray[np.float32]) -> float | None:
    horizontal = select_valid_samples(samples)[:, :2]
    if not len(horizontal):
        return None
    peak = float(np.abs(horizontal - horizontal.mean(axis=0, dtype=np.float64)).max())
    return peak if 0 < peak <= PEAK_ACCELERATION_MAX else None


RECORDINGS = Endpoint("recording", "/v1/recordings", Recording, bool)
"""The response is false if the catalog does not have the event yet."""


class EventQuery(msgspec.Struct, frozen=True):
    event_id: EventId


EVENT_QUERIES = Endpoint("event query", "/v1/event-queries", EventQuery, bool)
"""The response is whether the catalog has the event ID, and so would take its recording."""


class RecordingPart(msgspec.Struct, frozen=True):
    """A slice of an encoded `Recording`, for an uplink that cannot carry it within one request's timeout."""

    digest: Annotated[bytes, msgspec.Meta(max_length=64)]
    part_index: Annotated[int, msgspec.Meta(ge=0, lt=UPLOAD_BYTES_MAX // _PART_BYTES)]
    data: Annotated[bytes, msgspec.Meta(max_length=_PART_BYTES)]


def split_recording(recording: Recording) -> list[RecordingPart]:
    content = msgspec.msgpack.encode(recording)
    digest, offsets = hashlib.blake2b(content).digest(), range(0, len(content), _PART_BYTES)
    return [
        RecordingPart(digest, index, content[offset : offset + _PART_BYTES])
        for index, offset in enumerate(offsets)
    ]


def join_recording(digest: bytes, parts: dict[int, bytes]) -> Recording | None:
    """Return None while a part is missing. Raises VerificationError if the content is invalid."""
    content = b"".join(parts[index] for index in sorted(parts))
    is_complete = hashlib.blake2b(content).digest() == digest
    return decode_untrusted(content, Recording, "recording") if is_complete else None


RECORDING_PARTS = Endpoint("recording part", "/v1/recording-parts", RecordingPart, bool)
"""The response is true once the catalog has stored the whole recording."""
