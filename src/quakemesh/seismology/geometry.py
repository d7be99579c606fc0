"""Distances on the Earth, and a flat projection for the area of one network."""

import math
from dataclasses import dataclass
from typing import Self

import numpy as np
from numpy.typing import ArrayLike

from quakemesh.seismology.types import FloatArray, IndexArray, StationTable

EARTH_RADIUS_KM = 6371.0
KM_PER_DEGREE = math.radians(EARTH_RADIUS_KM)


def compute_distance_km(
    latitude_a: ArrayLike, longitude_a: ArrayLike, latitude_b: ArrayLike, longitude_b: ArrayLike
) -> FloatArray:
    """Return the great-circle distance between positions in degrees. The arguments broadcast."""
    phi_a, phi_b = np.radians(latitude_a), np.radians(latitude_b)
    half_longitude = np.radians(np.subtract(longitude_b, longitude_a)) / 2
    haversine = np.sin((phi_b - phi_a) / 2) ** 2 + np.cos(phi_a) * np.cos(phi_b) * np.sin(half_longitude) ** 2
    distance_km: FloatArray = 2 * EARTH_RADIUS_KM * np.arcsin(np.sqrt(np.minimum(haversine, 1.0)))
    return distance_km


def compute_median(values: FloatArray) -> FloatArray:
    """Return the median along the last axis. On small arrays `np.median` takes five times as long."""
    ordered, count = np.sort(values), values.shape[-1]
    median: FloatArray = (ordered[..., (count - 1) // 2] + ordered[..., count // 2]) / 2
    return median


def unite_indexes(*indexes: IndexArray) -> IndexArray:
    """Return the sorted union. The first call of `np.union1d` would take 30 ms to import `numpy.ma`."""
    return np.flatnonzero(np.bincount(np.concatenate(indexes)))


@dataclass(frozen=True)
class LocalProjection:
    """An equirectangular projection. At mid-latitudes it is accurate to 0.5% within 50 km of its center."""

    latitude: float
    longitude: float

    @classmethod
    def from_positions(cls, latitude: FloatArray, longitude: FloatArray) -> Self:
        """Center the projection on the median position, also across the antimeridian."""
        radians = np.radians(longitude)
        center_latitude, sine, cosine = compute_median(np.array([latitude, np.sin(radians), np.cos(radians)]))
        return cls(float(center_latitude), math.degrees(math.atan2(sine, cosine)))

    def to_km(self, latitude: ArrayLike, longitude: ArrayLike) -> tuple[FloatArray, FloatArray]:
        """Return the offsets east and north of the center."""
        east_degrees = (np.subtract(longitude, self.longitude) + 180) % 360 - 180
        return east_degrees * self._km_per_degree_east, np.subtract(latitude, self.latitude) * KM_PER_DEGREE

    def to_degrees(self, east_km: ArrayLike, north_km: ArrayLike) -> tuple[FloatArray, FloatArray]:
        """Return the latitude and longitude of offsets from the center."""
        longitude = (np.divide(east_km, self._km_per_degree_east) + self.longitude + 180) % 360 - 180
        return np.divide(north_km, KM_PER_DEGREE) + self.latitude, longitude

    def locate_nodes(self, stations: StationTable, node_indexes: IndexArray) -> FloatArray:
        """Return the rows east, north and up, in km, with one column per node."""
        east_km, north_km = self.to_km(stations.latitude[node_indexes], stations.longitude[node_indexes])
        return np.array([east_km, north_km, stations.elevation_m[node_indexes] / 1000])

    @property
    def _km_per_degree_east(self) -> float:
        return KM_PER_DEGREE * math.cos(math.radians(self.latitude))
