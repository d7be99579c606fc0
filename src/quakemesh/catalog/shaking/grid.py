"""Turns the sites' peaks into the public map and the operators' grid. No I/O."""

import itertools
from dataclasses import dataclass

import numpy as np

from quakemesh.catalog.shaking.sites import SitePeaks
from quakemesh.seismology.coverage import PUBLIC_AREA_DEGREES
from quakemesh.seismology.geometry import KM_PER_DEGREE, compute_distance_km
from quakemesh.seismology.ground_motion import S_HORIZONTAL_SOIL, compute_intensity, compute_peak_acceleration
from quakemesh.seismology.types import BoolArray, FloatArray, IndexArray, Solution

CELL_DEGREES = 0.01
"""1.1 km from south to north."""
SITE_COUNT_MIN = 3
"""With fewer, the median would describe one home, or one faulty sensor."""
SILENCE_INTENSITY_MIN = 3.5
"""It is shown as IV. A site that falls silent in weaker shaking has most likely lost only its Wi-Fi."""

_ROW_LENGTH = 2**17
_MARGIN_CELL_COUNT = 2
_DILATED_CELL_COUNT_MAX = 20_000
_SEARCH_CELL_COUNT = 4
_SITE_SPACING_KM = 1.5
_PRIOR_WEIGHT = 0.5
_UNCONFIRMED_RATIO_MIN = 0.5
"""Fewer than `SITE_COUNT_MIN` sites can be faulty, so they count as at least this share of the typical."""


@dataclass(frozen=True)
class ShakingGrid:
    """The cells, sorted by `key`. Peaks are in m/s². `measured_peak` is NaN without a measured site."""

    key: IndexArray
    latitude: FloatArray
    longitude: FloatArray
    peak: FloatArray
    is_estimated: BoolArray
    measured_peak: FloatArray
    site_count: IndexArray
    silent_count: IndexArray
    nearby_silent_count: IndexArray
    """In the cell and the eight around it."""
    is_site_silent: BoolArray
    """By row of the `SitePeaks`."""

    def find_cells(self, latitude: FloatArray, longitude: FloatArray) -> IndexArray:
        return np.searchsorted(self.key, _compute_keys(latitude, longitude, CELL_DEGREES))


def build_grid(
    solution: Solution, sites: SitePeaks, latitude: FloatArray, longitude: FloatArray
) -> ShakingGrid:
    """Return the cells around the given positions and the sites.

    One with too few measured sites has the source's forecast, corrected by the sites around it. So has one
    whose records were cut off at under half of what the whole records around it suggest.
    """
    site_keys = _compute_keys(sites.latitude, sites.longitude, CELL_DEGREES)
    keys = np.union1d(site_keys, _compute_keys(latitude, longitude, CELL_DEGREES))
    if len(dilated_keys := np.unique(_dilate_keys(keys, _MARGIN_CELL_COUNT))) <= _DILATED_CELL_COUNT_MAX:
        keys = dilated_keys
    south, west = _compute_corners(keys, CELL_DEGREES)
    centers = south + CELL_DEGREES / 2, west + CELL_DEGREES / 2
    cells = np.searchsorted(keys, site_keys)
    medians, counts = _compute_medians(cells[sites.is_measured], sites.peak[sites.is_measured], len(keys))
    # Sites that have failed, or are too few, can raise a cell but never lower it.
    all_medians, _ = _compute_medians(cells[sites.peak > 0], sites.peak[sites.peak > 0], len(keys))
    distances_km = compute_distance_km(solution.latitude, solution.longitude, *centers)
    forecasts = compute_peak_acceleration(
        S_HORIZONTAL_SOIL, solution.magnitude, distances_km, solution.depth_km
    )
    residuals = _interpolate_residuals(keys, centers[0], np.log(medians / forecasts), counts)
    peaks = np.where(counts >= SITE_COUNT_MIN, medians, forecasts * np.exp(residuals))
    peaks, is_estimated = np.fmax(peaks, all_medians), counts < SITE_COUNT_MIN
    if (is_whole := sites.is_measured & ~sites.is_cut_off).any() and sites.is_cut_off.any():
        whole_medians, whole_counts = _compute_medians(cells[is_whole], sites.peak[is_whole], len(keys))
        residuals = _interpolate_residuals(keys, centers[0], np.log(whole_medians / forecasts), whole_counts)
        estimates = forecasts * np.exp(residuals)
        has_missed_peak = (whole_counts < SITE_COUNT_MIN) & (peaks < _UNCONFIRMED_RATIO_MIN * estimates)
        peaks, is_estimated = np.where(has_missed_peak, estimates, peaks), is_estimated | has_missed_peak
    intensities = compute_intensity(np.maximum(peaks[cells], sites.peak)).round(1)
    is_silent = np.isfinite(sites.silence_time) & (intensities >= SILENCE_INTENSITY_MIN)
    silent_counts = np.bincount(cells[is_silent], minlength=len(keys))
    nearby_keys = np.sort(_dilate_keys(site_keys[is_silent], 1))
    nearby_counts = np.searchsorted(nearby_keys, keys, "right") - np.searchsorted(nearby_keys, keys)
    return ShakingGrid(
        keys, *centers, peaks, is_estimated, medians, counts, silent_counts, nearby_counts, is_silent
    )


def is_near_sensors(latitude: FloatArray, longitude: FloatArray, sensor_positions: FloatArray) -> BoolArray:
    """Return whether each position's public square, or an adjacent one, has a sensor."""
    sensor_keys = np.unique(_compute_keys(sensor_positions[0], sensor_positions[1], PUBLIC_AREA_DEGREES))
    return np.isin(_compute_keys(latitude, longitude, PUBLIC_AREA_DEGREES), _dilate_keys(sensor_keys, 1))


def summarize_public_areas(sites: SitePeaks) -> list[dict[str, float]]:
    """An area with too few measured sites is omitted, and so is one whose records have missed the peak."""
    sites = sites.select_rows(sites.peak > 0)
    site_keys = _compute_keys(sites.latitude, sites.longitude, PUBLIC_AREA_DEGREES)
    keys, cells = np.unique(site_keys, return_inverse=True)
    medians, counts = _compute_medians(cells[sites.is_measured], sites.peak[sites.is_measured], len(keys))
    # The sites that have failed may have shaken the most.
    peaks = np.fmax(medians, _compute_medians(cells, sites.peak, len(keys))[0])
    if sites.is_cut_off.any():
        is_whole = sites.is_measured & ~sites.is_cut_off
        whole_medians, whole_counts = _compute_medians(cells[is_whole], sites.peak[is_whole], len(keys))
        nearby_keys = _dilate_keys(keys[whole_counts > 0], 1)
        values = np.repeat(whole_medians[whole_counts > 0], len(_list_offsets(1)))
        is_area = np.isin(nearby_keys, keys)
        nearby_medians, _ = _compute_medians(
            np.searchsorted(keys, nearby_keys[is_area]), values[is_area], len(keys)
        )
        counts[(whole_counts < SITE_COUNT_MIN) & (peaks < _UNCONFIRMED_RATIO_MIN * nearby_medians)] = 0
    columns = (*_compute_corners(keys, PUBLIC_AREA_DEGREES), counts, compute_intensity(peaks))
    return [
        {
            "south": round(south, 4),
            "west": round(west, 4),
            "site_count": count,
            "intensity": round(intensity, 1),
        }
        for south, west, count, intensity in zip(*(column.tolist() for column in columns), strict=True)
        if count >= SITE_COUNT_MIN
    ]


def _compute_keys(latitude: FloatArray, longitude: FloatArray, cell_degrees: float) -> IndexArray:
    rows, columns = (np.floor(degrees / cell_degrees).astype(np.int64) for degrees in (latitude, longitude))
    keys: IndexArray = rows * _ROW_LENGTH + columns + _ROW_LENGTH // 2
    return keys


def _compute_corners(keys: IndexArray, cell_degrees: float) -> tuple[FloatArray, FloatArray]:
    rows, columns = np.divmod(keys, _ROW_LENGTH)
    return rows * cell_degrees, (columns - _ROW_LENGTH // 2) * cell_degrees


def _dilate_keys(keys: IndexArray, radius: int) -> IndexArray:
    """Return the keys within `radius` cells of each of `keys`, with repetitions."""
    offsets = [row * _ROW_LENGTH + column for row, column in _list_offsets(radius)]
    return np.ravel(keys[:, np.newaxis] + offsets)


def _list_offsets(radius: int) -> list[tuple[int, int]]:
    pairs = itertools.product(range(-radius, radius + 1), repeat=2)
    return [(row, column) for row, column in pairs if row**2 + column**2 <= radius * (radius + 1)]


def _compute_medians(cells: IndexArray, values: FloatArray, cell_count: int) -> tuple[FloatArray, IndexArray]:
    """Return the median of `values` in each cell, or NaN, and their number."""
    counts, medians = np.bincount(cells, minlength=cell_count), np.full(cell_count, np.nan)
    ordered, lengths = values[np.lexsort((values, cells))], counts[counts > 0]
    starts = np.cumsum(lengths) - lengths
    medians[counts > 0] = (ordered[starts + (lengths - 1) // 2] + ordered[starts + lengths // 2]) / 2
    return medians, counts


def _interpolate_residuals(
    keys: IndexArray, latitude: FloatArray, residuals: FloatArray, counts: IndexArray
) -> FloatArray:
    """Return a mean of nearby `residuals` by inverse distance. Far from all, it is the event's median."""
    prior = float(np.median(residuals[counts > 0])) if counts.any() else 0.0
    residuals, weights = np.nan_to_num(residuals - prior), np.minimum(counts, SITE_COUNT_MIN)
    residuals = np.maximum(
        residuals, np.where(counts < SITE_COUNT_MIN, np.log(_UNCONFIRMED_RATIO_MIN), -np.inf)
    )
    sums, weight_sums = np.zeros(len(keys)), np.full(len(keys), _PRIOR_WEIGHT)
    height_km = CELL_DEGREES * KM_PER_DEGREE
    widths_km = height_km * np.cos(np.radians(latitude))
    for row, column in _list_offsets(_SEARCH_CELL_COUNT):
        neighbor_keys = keys + row * _ROW_LENGTH + column
        neighbors = np.minimum(np.searchsorted(keys, neighbor_keys), len(keys) - 1)
        squares = ((row * height_km) ** 2 + (column * widths_km) ** 2) / _SITE_SPACING_KM**2
        neighbor_weights = (keys[neighbors] == neighbor_keys) * weights[neighbors] / (1 + squares) ** 2
        sums += neighbor_weights * residuals[neighbors]
        weight_sums += neighbor_weights
    return np.asarray(prior + sums / weight_sums)
