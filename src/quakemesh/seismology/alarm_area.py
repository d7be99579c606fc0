"""The forecast intensity at every position, in a form that a receiver evaluates without a source model.

An *area* is a set of *zones*. A zone has a center, and an intensity at each of `ZONE_DISTANCES_KM` that does
not increase with the distance. The area's intensity at a position is the highest of its zones' there.

A zone is encoded as its latitude and longitude in `CENTER_STEP_DEGREES` (big-endian, signed, 16 bits each),
and one byte for each intensity, in `INTENSITY_STEP`. An area is its zones, sorted by center and concatenated.
"""

import itertools
import math
import struct
from collections.abc import Mapping
from functools import lru_cache

import numpy as np
from numpy.typing import ArrayLike

from quakemesh.seismology.geometry import compute_distance_km
from quakemesh.seismology.types import FloatArray

AlarmArea = bytes

ZONE_DISTANCES_KM = np.array([0, 3, 6, 10, 15, 22, 32, 46, 66, 94, 135, 200, 380, 1000], dtype=np.float64)
CENTER_STEP_DEGREES = 0.02
INTENSITY_STEP = 0.04
INTENSITY_MIN, INTENSITY_MAX = 1.0, 10.0
SIGNED_ZONE_COUNT_MAX = 8

_ZONE = struct.Struct(f">hh{len(ZONE_DISTANCES_KM)}s")
ZONE_BYTES = _ZONE.size
_CODE_MIN, _CODE_MAX = round(INTENSITY_MIN / INTENSITY_STEP), round(INTENSITY_MAX / INTENSITY_STEP)
_CLIPPED_CODES = bytes(min(max(code, _CODE_MIN), _CODE_MAX) for code in range(256))
_CACHED_AREA_COUNT = 32

_Center = tuple[int, int]


def build_zone(latitude: float, longitude: float, intensities: ArrayLike) -> AlarmArea:
    """Return the area of one zone. `intensities` has a value for each of `ZONE_DISTANCES_KM`."""
    center = (
        round(latitude / CENTER_STEP_DEGREES),
        round(math.remainder(longitude, 360) / CENTER_STEP_DEGREES),
    )
    return _encode_area({center: np.round(np.asarray(intensities, np.float64) / INTENSITY_STEP)})


def is_valid_area(area: bytes) -> bool:
    """Return whether `area` is in the canonical form that the functions of this module produce."""
    if len(area) % ZONE_BYTES or merge_areas(area) != area:
        return False
    positions = map(_get_position, _split_area(area))
    return all(abs(latitude) <= 90 and abs(longitude) <= 180 for latitude, longitude in positions)


@lru_cache(maxsize=_CACHED_AREA_COUNT)
def list_zones(area: AlarmArea) -> tuple[tuple[float, float, FloatArray], ...]:
    """Return the latitude, longitude and intensities of each zone. Callers share the arrays."""
    zones = _decode_area(area).items()
    return tuple((*_get_position(center), codes * INTENSITY_STEP) for center, codes in zones)


def compute_area_intensity(
    area: AlarmArea, latitude: ArrayLike, longitude: ArrayLike, radius_km: float = 0.0
) -> FloatArray:
    """Return the highest intensity within `radius_km` of each position. The positions broadcast."""
    intensity: FloatArray = np.full(np.broadcast(latitude, longitude).shape, INTENSITY_MIN)
    for center_latitude, center_longitude, intensities in list_zones(area):
        distance_km = compute_distance_km(center_latitude, center_longitude, latitude, longitude) - radius_km
        intensity = np.maximum(intensity, np.interp(distance_km, ZONE_DISTANCES_KM, intensities, right=0.0))
    return intensity


def merge_areas(*areas: AlarmArea) -> AlarmArea:
    """Return an area that covers all `areas`. The operation is commutative, associative and idempotent."""
    return _join_zones(_split_area(b"".join(areas)))


@lru_cache(maxsize=_CACHED_AREA_COUNT)
def covers_area(area: AlarmArea, other: AlarmArea) -> bool:
    """Return whether `area` provably has the intensities of `other`, as a result of `limit_area` does."""
    return area == other or all(
        (
            compute_intensity_bounds(area, latitude, longitude).clip(INTENSITY_MIN)
            > intensities - INTENSITY_STEP
        ).all()
        for latitude, longitude, intensities in list_zones(other)
    )


def compute_intensity_bounds(
    area: AlarmArea, latitude: float, longitude: float, radii_km: FloatArray | float = ZONE_DISTANCES_KM
) -> FloatArray:
    """Return an intensity that `area` has throughout each circle of `radii_km` around a position."""
    bounds = np.zeros(np.shape(radii_km))
    for zone_latitude, zone_longitude, intensities in list_zones(area):
        offset_km = compute_distance_km(latitude, longitude, zone_latitude, zone_longitude)
        bounds = np.maximum(bounds, np.interp(radii_km + offset_km, ZONE_DISTANCES_KM, intensities))
    return bounds


def limit_area(area: AlarmArea, zone_count_max: int = SIGNED_ZONE_COUNT_MAX) -> AlarmArea:
    """Return an area that covers `area`, with at most `zone_count_max` zones and none that another covers.

    Each step removes the zone that another can cover with the least growth.
    """
    zones = _decode_area(area)
    covers: dict[tuple[_Center, _Center], tuple[float, FloatArray]] = {}
    while len(zones) > 1:
        for pair in itertools.permutations(zones, 2):
            if pair not in covers:
                codes = _cover_zone(zones, *pair)
                covers[pair] = float((codes - zones[pair[0]]).sum()), codes
        (kept, removed), (growth, codes) = min(covers.items(), key=lambda item: item[1][0])
        if growth > 0 and len(zones) <= zone_count_max:
            break
        zones[kept] = codes
        del zones[removed]
        changed = {removed, kept} if growth > 0 else {removed}
        covers = {pair: cover for pair, cover in covers.items() if changed.isdisjoint(pair)}
    return _encode_area(zones)


def _cover_zone(zones: Mapping[_Center, FloatArray], kept: _Center, removed: _Center) -> FloatArray:
    """Return the codes with which the zone `kept` also covers the zone `removed`."""
    knots_km = ZONE_DISTANCES_KM + compute_distance_km(*_get_position(kept), *_get_position(removed))
    codes = np.maximum(zones[kept], np.interp(ZONE_DISTANCES_KM, knots_km, zones[removed]))
    # Both profiles are piecewise linear, so a deficit is greatest at a knot of the shifted one. Raising the
    # far end of that knot's segment removes it.
    is_inside = (knots_km > 0) & (knots_km <= ZONE_DISTANCES_KM[-1])
    knots_km, targets = knots_km[is_inside], zones[removed][is_inside]
    ends = np.searchsorted(ZONE_DISTANCES_KM, knots_km)
    shares = (knots_km - ZONE_DISTANCES_KM[ends - 1]) / np.diff(ZONE_DISTANCES_KM)[ends - 1]
    np.maximum.at(codes, ends, codes[ends - 1] + (targets - codes[ends - 1]) / shares)
    return _normalize_codes(np.ceil(codes - 1e-9))


def _normalize_codes(codes: FloatArray) -> FloatArray:
    normalized: FloatArray = np.maximum.accumulate(codes[::-1])[::-1].clip(_CODE_MIN, _CODE_MAX)
    return normalized


def _get_position(center: _Center) -> tuple[float, float]:
    return center[0] * CENTER_STEP_DEGREES, center[1] * CENTER_STEP_DEGREES


def _split_area(area: AlarmArea) -> dict[_Center, bytes]:
    """Every member merges every version, which is several times faster on bytes than on arrays."""
    zones: dict[_Center, bytes] = {}
    for latitude_code, longitude_code, codes in _ZONE.iter_unpack(area):
        center = latitude_code, longitude_code
        zones[center] = bytes(map(max, zones[center], codes)) if center in zones else codes
    return zones


def _join_zones(zones: Mapping[_Center, bytes]) -> AlarmArea:
    parts = []
    for center in sorted(zones):
        maxima: list[int] = list(itertools.accumulate(reversed(zones[center]), max))
        parts.append(_ZONE.pack(*center, bytes(maxima[::-1]).translate(_CLIPPED_CODES)))
    return b"".join(parts)


def _decode_area(area: AlarmArea) -> dict[_Center, FloatArray]:
    zones = _split_area(area).items()
    return {center: np.frombuffer(codes, np.uint8).astype(np.float64) for center, codes in zones}


def _encode_area(zones: Mapping[_Center, FloatArray]) -> AlarmArea:
    return _join_zones(
        {center: codes.clip(0, _CODE_MAX).astype(np.uint8).tobytes() for center, codes in zones.items()}
    )
