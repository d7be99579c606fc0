"""Applies any `AlarmRule` to recordings, and searches for the best one."""

import numpy as np
from scipy.optimize import differential_evolution

from benchmarks.alarms.scoring import Residents
from quakemesh.seismology.alarm_field import STRONG_AMPLITUDE_M_S2
from quakemesh.seismology.alarm_rule import (
    DEFAULT_RULE,
    MAGNITUDES,
    compute_alarm_magnitude,
    compute_level_forecast,
)
from quakemesh.seismology.geometry import compute_distance_km
from quakemesh.seismology.ground_motion import S_HORIZONTAL_SOIL, compute_peak_acceleration

BOUNDS = {
    "pivot_magnitude": (3.6, 5.2),
    # The S wave is at least this much stronger than the P wave, also for residents outside the network.
    "support_gain": (3.0, 15.0),
    "level_gain": (0.5, 4.0),
    "depth_km": (2.0, 25.0),
    "decay_exponent": (0.7, 2.0),
}

# The costs of an alarm after the S wave, and of a needless one, in seconds of delay.
_LATE_COST_S = 6.0
_NEEDLESS_COSTS_S = {"M2.5 to M3.5": 20.0, "M3.5 to M5": 4.5, "real": 1.5}
_DELAY_WEIGHTS = {"M6+": 0.45, "M5 to M6": 0.15, "real": 0.3, "outside": 0.1}
_DELAY_S_MAX = 6.0
_DISTANCES_KM = np.concatenate([[0.0], np.geomspace(1.0, 200.0, 40)])
_LEVELS = np.geomspace(0.05, 2.52, 35)
# For each hundredth of a magnitude.
_ALARMED_DISTANCE_COUNTS = (
    compute_peak_acceleration(S_HORIZONTAL_SOIL, np.arange(1001)[:, None] / 100, _DISTANCES_KM)
    >= STRONG_AMPLITUDE_M_S2
).sum(axis=1)


class RuleTable:
    """The recordings in a form that gives all alarm times of a rule in milliseconds."""

    def __init__(self, recordings, field_rule_index):
        self.residents = Residents([item.truth for item in recordings])
        tables = [_build_level_table(item.truth, item.peaks[field_rule_index]) for item in recordings]
        self._level_times = np.ascontiguousarray(np.transpose(tables, (2, 3, 0, 1)))
        sources = [item.sources for item in recordings]
        self._sources = np.concatenate(sources)
        self._cases, self._starts = np.unique(
            np.repeat(np.arange(len(sources)), list(map(len, sources))), return_index=True
        )
        distances_km = [
            compute_distance_km(rows[:, 1:2], rows[:, 2:3], item.truth.latitudes, item.truth.longitudes)
            for item, rows in zip(recordings, sources, strict=True)
        ]
        self._distances_km = np.concatenate(distances_km).astype(np.float32)
        accelerations = compute_peak_acceleration(S_HORIZONTAL_SOIL, MAGNITUDES, self._sources[:, -1:])
        self._support_accelerations = np.maximum.accumulate(accelerations, axis=1)

    def find_shaking_times(self, rule):
        levels = STRONG_AMPLITUDE_M_S2 / compute_level_forecast(1.0, 0.0, _DISTANCES_KM, rule)
        columns = _LEVELS.searchsorted(levels)
        return self._level_times[np.arange(len(columns)), columns].min(axis=0)

    def find_source_times(self, rule):
        times, _, _, magnitudes, uncertainties, levels, _ = self._sources.T
        supported_counts = (self._support_accelerations <= rule.support_gain * levels[:, None]).sum(axis=1)
        limits = np.append(0.0, MAGNITUDES)[supported_counts]
        magnitudes = np.minimum(compute_alarm_magnitude(magnitudes, uncertainties, rule), limits)
        counts = _ALARMED_DISTANCE_COUNTS[np.round(100 * magnitudes).astype(int).clip(0, 1000)]
        edges_km = np.concatenate([[-1.0], np.sqrt(_DISTANCES_KM[:-1] * _DISTANCES_KM[1:]), [np.inf]])
        row_times = np.where(
            self._distances_km <= edges_km[counts, None], times[:, None].astype(np.float32), np.inf
        )
        result = np.full(self._level_times.shape[2:], np.inf)
        result[self._cases] = np.minimum.reduceat(row_times, self._starts)
        return result

    def find_alarm_times(self, rule):
        return np.minimum(self.find_shaking_times(rule), self.find_source_times(rule))

    def compute_cost_s(self, times, needless_weight=1.0):
        """Every size of network counts the same."""
        residents, costs_s = self.residents, []
        for node_count in np.unique(residents.node_counts):
            cost_s = 0.0
            for group, weight in _DELAY_WEIGHTS.items():
                strong_times, s_times = residents.select_strong(
                    times, residents.select_cases(group, node_count)
                )
                if len(s_times):
                    delays_s = strong_times.clip(max=_DELAY_S_MAX)
                    cost_s += weight * np.mean(delays_s + _LATE_COST_S * (strong_times > s_times))
            for group, needless_cost_s in _NEEDLESS_COSTS_S.items():
                shares = residents.compute_needless_shares(times, residents.select_cases(group, node_count))
                cost_s += needless_weight * needless_cost_s * shares.mean()
            costs_s.append(cost_s)
        return np.mean(costs_s)

    def fit_rule(self, needless_weight=1.0, **fixed_values):
        """Return the cost and the rule. `fixed_values` are fields of `AlarmRule` that are not fitted."""
        bounds = {name: limits for name, limits in BOUNDS.items() if name not in fixed_values}

        def build_rule(values):
            return DEFAULT_RULE._replace(
                **dict(zip(bounds, values.round(2).tolist(), strict=True)), **fixed_values
            )

        result = differential_evolution(
            lambda values: self.compute_cost_s(self.find_alarm_times(build_rule(values)), needless_weight),
            list(bounds.values()),
            popsize=8,
            maxiter=25,
            tol=0.001,
            polish=False,
            rng=0,
        )
        return result.fun, build_rule(result.x)


def _build_level_table(truth, peaks):
    """Return the first time of each of `_LEVELS` within each of `_DISTANCES_KM` of each resident."""
    table = np.full((len(truth.latitudes), len(_DISTANCES_KM) + 1, len(_LEVELS) + 1), np.inf, np.float16)
    times, latitudes, longitudes, radii_km, levels = peaks.T
    distances_km = compute_distance_km(
        truth.latitudes[:, None], truth.longitudes[:, None], latitudes, longitudes
    )
    rows = _DISTANCES_KM.searchsorted(distances_km - DEFAULT_RULE.radius_share * radii_km)
    indexes = np.arange(len(table))[:, None], rows, _LEVELS.searchsorted(1.03 * levels, side="right") - 1
    np.minimum.at(table, indexes, times.astype(np.float16))
    return np.minimum.accumulate(table[:, :-1, ::-1], axis=2)[:, :, ::-1]
