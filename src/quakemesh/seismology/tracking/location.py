"""The posterior of the hypocenter given the arrival times of one phase, by adaptive importance sampling.

A network sees the direction of a distant or deep source, but hardly its distance. The posterior is then a
long ridge or a ring, which no best fit with a covariance describes.
"""

import math
from dataclasses import astuple, dataclass
from functools import cached_property

import numpy as np

from quakemesh.seismology.association.wave import (
    SCALE_PER_SIGMA,
    VP_VS_RATIO,
    Wave,
    WaveData,
    compute_logistic,
)
from quakemesh.seismology.association.wave_fit import fit_wave
from quakemesh.seismology.association.wave_search import select_evenly
from quakemesh.seismology.ground_motion import P_VELOCITY_KM_S, S_VELOCITY_KM_S
from quakemesh.seismology.tracking.sampling import Gaussian, sample_posterior
from quakemesh.seismology.types import FloatArray, IndexArray

# The sampled coordinates are the epicenter's offset from the first pick, which is linear within this distance
# and logarithmic beyond it, and the logarithm of the depth.
_LINEAR_DISTANCE_KM = 10.0
_DISTANCE_LIMIT_KM = 250.0
# The share and the sigma of the offset of local and of regional quakes.
_OFFSET_PRIORS = ((0.25, 0.4), (0.75, 2.4))
# The share, median depth (km) and log sigma of crustal and of deep quakes.
_DEPTH_PRIORS = ((0.8, 9.0, 0.5), (0.2, 35.0, 0.5))
_WIDE_PROPOSAL = Gaussian(np.array([0.0, 0.0, np.log(12.0)]), np.diag([1.8, 1.8, 0.8]))
_NARROW_PROPOSAL_FACTOR = 0.25 * np.eye(3)

# Rays to distant sites run deeper, so the apparent velocity approaches that of the mantle.
_MANTLE_VELOCITY_KM_S = 8.0
_CROSSOVER_DISTANCE_KM = 100.0
_VELOCITY_SIGMA_SHARE = 0.08

# The fit of a few picks understates their scatter, so real records' typical value counts as several picks.
_TYPICAL_SIGMA_S = 0.2
_TYPICAL_SIGMA_PICK_COUNT = 4
_RESIDUAL_SIGMA_COUNT_MAX = 2.5
# Nearby sites share a delay, which tilts the front, and the fit cannot show it. Scatter beyond the typical
# comes from emergent onsets, and is not shared.
_CORRELATION_KM = 20.0

# The area of a square over the summed variance of its points' coordinates.
_AREA_PER_VARIANCE = 6.0
# From the scatter of a clean wave on real picks to the largest that a fit allows.
_MIXTURE_SIGMAS_S = (0.25, 0.4)
_INFLUENCE_MAX = 2.0
_INFLUENCE_PICK_COUNTS = range(8, 160)

_GROUP_COUNT_MAX = 32
_SILENT_SITE_COUNT_MAX = 24


@dataclass(frozen=True, eq=False)
class Hypocenters:
    """Weighted samples about the best fit, `wave`. `positions` has the rows east, north and depth, in km.

    `reference` is the east and north of the first pick. `arrival_times` and `paths_km` refer to it.
    The samples assume that the right picks were associated, and `association_error_km` allows for wrong ones.
    """

    wave: Wave
    positions: FloatArray
    weights: FloatArray
    reference: FloatArray
    arrival_times: FloatArray
    paths_km: FloatArray
    association_error_km: float = 0.0

    @property
    def velocity_km_s(self) -> float:
        return S_VELOCITY_KM_S if self.wave.is_s_wave else P_VELOCITY_KM_S

    def find_quantiles(self, weights: FloatArray, shares: FloatArray) -> FloatArray:
        """Return one position for each of `shares`. `np.quantile` would sort the samples in every call."""
        totals = weights[self._orders].cumsum(axis=1)
        return np.array(
            [
                row[order[total.searchsorted(shares * total[-1])]]
                for row, order, total in zip(self.positions, self._orders, totals, strict=True)
            ]
        ).T

    def find_center(self, weights: FloatArray) -> FloatArray:
        """Return the typical east, north and depth under `weights`, or under each of their columns.

        Distance and depth are averaged in logarithms, so that a few remote samples do not decide them.
        """
        east, north, log_distance, log_depth = self._polar_coordinates @ weights / weights.sum(axis=0)
        distance_km, (reference_east_km, reference_north_km) = np.expm1(log_distance), self.reference
        return np.array(
            [
                reference_east_km + east * distance_km,
                reference_north_km + north * distance_km,
                np.exp(log_depth),
            ]
        )

    @cached_property
    def _orders(self) -> IndexArray:
        return self.positions.argsort()

    @cached_property
    def _polar_coordinates(self) -> FloatArray:
        offsets_km = self.positions[:2] - self.reference[:, None]
        distances_km = np.hypot(*offsets_km)
        return np.vstack([offsets_km / distances_km, np.log1p(distances_km), np.log(self.positions[2])])


def sample_hypocenters(data: WaveData, wave: Wave) -> Hypocenters:
    """Return the posterior from the picks of `data` that the fitted `wave` explains, and its silent sites."""
    rows = find_explained_picks(data, wave)
    if (row := _find_influential_pick(data, wave, rows)) is not None:
        data = WaveData(*(np.delete(column, row, axis=-1) for column in astuple(data)))
        wave = fit_wave(data, wave)[0]
        rows = find_explained_picks(data, wave)
    model = _ArrivalModel(data, wave, rows)
    offset_km = np.array([wave.east_km, wave.north_km]) - model.reference
    ratio = max(float(np.hypot(*offset_km)) / _LINEAR_DISTANCE_KM, 1e-6)
    start = np.append(offset_km / _LINEAR_DISTANCE_KM * np.arcsinh(ratio) / ratio, np.log(wave.depth_km))
    proposals = [_WIDE_PROPOSAL, Gaussian(start, _NARROW_PROPOSAL_FACTOR)]
    coordinates, weights = sample_posterior(model.compute_log_posterior, proposals)
    positions = model.convert_coordinates(coordinates)
    paths_km = _compute_paths_km(positions, np.append(model.reference, 0.0)[:, None])[0].astype(np.float64)
    arrival_times = model.compute_arrival_times(positions, paths_km)
    error_km = _compute_association_error_km(data, wave, rows)
    return Hypocenters(wave, positions, weights, model.reference, arrival_times, paths_km, error_km)


def find_explained_picks(data: WaveData, wave: Wave) -> IndexArray:
    """Return the rows that are more likely `wave` than noise, or else the likeliest one."""
    unpicked, picked = wave.compute_likelihoods(data)
    odds = picked / unpicked
    return np.flatnonzero(odds >= min(odds.max(), 1.0))


class _ArrivalModel:
    """Gaussian arrival times with correlated site delays. Origin time and velocity are integrated out."""

    def __init__(self, data: WaveData, wave: Wave, rows: IndexArray) -> None:
        """`rows` are the picks of `data` that `wave` explains."""
        self._wave = wave
        self._slowness_ratio = VP_VS_RATIO if wave.is_s_wave else 1.0
        self.reference: FloatArray = data.positions[:2, rows[data.times[rows].argmin()]]
        typical_share = _TYPICAL_SIGMA_PICK_COUNT / (_TYPICAL_SIGMA_PICK_COUNT + len(rows))
        self._sigma_s = math.sqrt(typical_share * _TYPICAL_SIGMA_S**2 + (1 - typical_share) * wave.sigma_s**2)
        silent_rows = np.flatnonzero(data.noise_intervals_s == 0)
        self._horizon_time = data.times[silent_rows].min(initial=np.inf)
        self._positions, times, pick_counts = self._group_picks(data, rows)
        silent_positions = self._select_silent_sites(data.positions[:, silent_rows])
        self._all_positions = np.hstack([self._positions, silent_positions])
        self._mean_time = times.mean().item()
        whitening = np.linalg.inv(np.linalg.cholesky(self._build_covariance(pick_counts)))
        self._whitening = whitening.astype(np.float32)
        self._whitened_times = (whitening @ (times - self._mean_time)).astype(np.float32)[:, None]

    def convert_coordinates(self, coordinates: FloatArray) -> FloatArray:
        radii = np.hypot(coordinates[0], coordinates[1]) + 1e-9
        offsets_km = coordinates[:2] * (_LINEAR_DISTANCE_KM * np.sinh(radii) / radii)
        return np.vstack([offsets_km + self.reference[:, None], np.exp(coordinates[2])])

    def compute_arrival_times(self, positions: FloatArray, paths_km: FloatArray) -> FloatArray:
        """Return when the wave from each of `positions` has traveled its element of `paths_km`."""
        extra_km = _compute_paths_km(positions, self._positions).mean(axis=0) - paths_km
        arrival_times: FloatArray = self._mean_time - extra_km * self._slowness_ratio / P_VELOCITY_KM_S
        return arrival_times

    def compute_log_posterior(self, coordinates: FloatArray) -> FloatArray:
        positions = self.convert_coordinates(coordinates)
        paths_km, group_count = _compute_paths_km(positions, self._all_positions), len(self._whitening)
        mean_km = paths_km[:group_count].mean(axis=0)
        delays_s = (paths_km - mean_km) * (self._slowness_ratio / _compute_apparent_velocity_km_s(mean_km))
        moveouts_s = self._whitening @ delays_s[:group_count]
        residuals = self._whitened_times - moveouts_s
        precision = _VELOCITY_SIGMA_SHARE**-2 + (moveouts_s**2).sum(axis=0)
        misfit = (residuals**2).sum(axis=0) - (residuals * moveouts_s).sum(axis=0) ** 2 / precision
        log_posterior: FloatArray = (
            _compute_log_prior(coordinates)
            - (mean_km / _DISTANCE_LIMIT_KM) ** 4
            - (misfit + np.log(precision)) / 2
            + self._compute_silence_log_likelihood(delays_s[group_count:])
        )
        return log_posterior

    def _compute_silence_log_likelihood(self, delays_s: FloatArray) -> FloatArray:
        passed = compute_logistic((float(self._horizon_time - self._mean_time) - delays_s) / self._sigma_s)
        log_likelihood: FloatArray = np.log(1 - self._wave.pick_probability * passed).sum(axis=0)
        return log_likelihood

    def _select_silent_sites(self, positions: FloatArray) -> FloatArray:
        order = np.hypot(*(positions[:2] - self.reference[:, None])).argsort()
        return positions[:, select_evenly(order, _SILENT_SITE_COUNT_MAX)]

    def _group_picks(self, data: WaveData, rows: IndexArray) -> tuple[FloatArray, FloatArray, FloatArray]:
        """Return some positions, their times with the mean residual of the nearest picks, and the counts."""
        positions, weights = data.positions[:, rows], data.weights[rows]
        arrivals, limit_s = self._wave.predict_arrivals(positions), _RESIDUAL_SIGMA_COUNT_MAX * self._sigma_s
        residuals_s = (data.times[rows] - arrivals + self._compute_lead_s(arrivals)).clip(-limit_s, limit_s)
        centers = select_evenly(np.arange(len(rows)), _GROUP_COUNT_MAX)
        groups = _compute_squared_separations_km2(positions, positions[:, centers]).argmin(axis=1)
        groups[centers] = np.arange(len(centers))
        counts = np.bincount(groups, weights).astype(np.float64)
        times = arrivals[centers] + np.bincount(groups, weights * residuals_s) / counts
        return positions[:, centers], times, counts

    def _compute_lead_s(self, arrivals: FloatArray) -> FloatArray:
        """Return the mean lead of the picks. Where the wave is still passing, late ones are missing."""
        scale_s = self._wave.sigma_s * SCALE_PER_SIGMA
        passed = compute_logistic((self._horizon_time - arrivals) / scale_s).clip(1e-9, 1 - 1e-9)
        leads_s: FloatArray = -scale_s * (np.log(passed) + (1 - passed) / passed * np.log1p(-passed))
        return leads_s

    def _build_covariance(self, pick_counts: FloatArray) -> FloatArray:
        squares_km2 = _compute_squared_separations_km2(self._positions, self._positions)
        shared = min(self._sigma_s, _TYPICAL_SIGMA_S) ** 2 * np.exp(-squares_km2 / _CORRELATION_KM**2)
        # The constant is the variance of the unknown origin time.
        covariance: FloatArray = np.diag(self._sigma_s**2 / pick_counts) + shared + 100.0
        return covariance


def _find_influential_pick(data: WaveData, wave: Wave, rows: IndexArray) -> int | None:
    """Return the row that moves the fit most, if by over `_INFLUENCE_MAX` standard errors (Cook's distance).

    A fit bends toward a station with a wrong clock or position, so that its residual alone can be small.
    """
    if len(rows) not in _INFLUENCE_PICK_COUNTS:
        return None
    east_km, north_km, _ = positions = data.positions[:, rows]
    travel_s = wave.predict_arrivals(positions) - wave.origin_time
    # These span the derivatives of the times by the hypocenter, the origin time and the velocity.
    derivatives = np.array([east_km, north_km, np.ones(len(rows)), travel_s, travel_s**2]) / travel_s
    leverages = (np.linalg.qr(derivatives.T).Q ** 2).sum(axis=1)
    residuals = (data.times[rows] - wave.origin_time - travel_s) / wave.sigma_s
    influences = np.abs(residuals) * np.sqrt(leverages) / np.maximum(1 - leverages, 1e-6)
    return rows.item(influences.argmax()) if influences.max() > _INFLUENCE_MAX else None


def _compute_association_error_km(data: WaveData, wave: Wave, rows: IndexArray) -> float:
    """A wave that has taken wrong picks can be off by about the station spacing.

    That is likely if it leaves picks over, or if its own scatter widely, as a mixture of P and S picks does.
    """
    unexplained_count = np.count_nonzero(np.delete(data.noise_intervals_s * data.is_first, rows))
    unexplained_share = unexplained_count / (unexplained_count + len(rows))
    unexplained_share = max(unexplained_share, np.interp(wave.sigma_s, _MIXTURE_SIGMAS_S, (0.0, 1.0)) ** 2)
    spacing_km2 = _AREA_PER_VARIANCE * data.positions[:2, rows].var(axis=1).sum() / len(rows)
    return float(np.sqrt(unexplained_share * spacing_km2))


def _compute_log_prior(coordinates: FloatArray) -> FloatArray:
    east, north, log_depth = coordinates
    crustal, deep = (
        np.log(share / sigma) - ((log_depth - np.log(median_km)) / sigma) ** 2 / 2
        for share, median_km, sigma in _DEPTH_PRIORS
    )
    local, regional = (
        np.log(share / sigma**2) - (east**2 + north**2) / (2 * sigma**2) for share, sigma in _OFFSET_PRIORS
    )
    log_prior: FloatArray = np.logaddexp(crustal, deep) + np.logaddexp(local, regional)
    return log_prior


def _compute_apparent_velocity_km_s(distances_km: FloatArray) -> FloatArray:
    mantle_share = distances_km**2 / (distances_km**2 + _CROSSOVER_DISTANCE_KM**2)
    return P_VELOCITY_KM_S + (_MANTLE_VELOCITY_KM_S - P_VELOCITY_KM_S) * mantle_share


def _compute_paths_km(hypocenters: FloatArray, positions: FloatArray) -> FloatArray:
    """Return one row per site and one column per hypocenter, in single precision for speed."""
    sites = np.vstack(
        [positions * [[-2], [-2], [2]], (positions**2).sum(axis=0), np.ones(positions.shape[1])]
    )
    sources = np.vstack([hypocenters, np.ones(hypocenters.shape[1]), (hypocenters**2).sum(axis=0)])
    paths_km: FloatArray = np.sqrt(np.abs((sites.T @ sources).astype(np.float32)))
    return paths_km


def _compute_squared_separations_km2(positions: FloatArray, others: FloatArray) -> FloatArray:
    east_km, north_km = positions[:2, :, None] - others[:2, None]
    squares_km2: FloatArray = east_km**2 + north_km**2
    return squares_km2
