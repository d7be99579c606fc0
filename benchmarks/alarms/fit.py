"""Applies any `ScoreRule` and `AlarmRule` to recordings, and searches for the best pair."""

import multiprocessing

import numpy as np
from scipy.optimize import differential_evolution

from benchmarks.alarms.scoring import Residents
from quakemesh.seismology.alarm_field import STRONG_AMPLITUDE_M_S2
from quakemesh.seismology.alarm_rule import (
    DEFAULT_RULE,
    GROWTH_MAGNITUDE_MAX,
    MAGNITUDES,
    STORED_RULE,
    compute_alarm_magnitude,
    compute_level_forecast,
)
from quakemesh.seismology.alarm_score import DEFAULT_SCORE_RULE, ONSET_DURATION_S, compute_onset_level
from quakemesh.seismology.geometry import compute_distance_km
from quakemesh.seismology.ground_motion import S_HORIZONTAL_SOIL, compute_peak_acceleration
from quakemesh.seismology.types import LEVEL_MAX

BOUNDS = {
    # With less, strong shaking could stay below `PEAK_LEVEL_MIN`.
    "measured_gain": (1.0, 2.5),
    "onset_gain": (1.0, 6.0),
    "growth_exponent": (0.3, 1.0),
    "corner_frequency_hz": (5.5, 10.0),
    "frequency_exponent": (0.0, 3.0),
    "duration_exponent": (0.0, 1.5),
    "pivot_magnitude": (3.5, 4.4),
    # The S wave is at least this much stronger than the P wave, also for residents outside the network.
    "support_gain": (3.0, 8.0),
    "depth_km": (4.0, 20.0),
    "decay_exponent": (0.9, 2.0),
}

EARLIER_RULE = STORED_RULE._replace(support_gain=1e9)
"""The source alone, as protocol 1 alarmed. No network may get more late or needless alarms than with it."""

# The costs of an alarm after the S wave, and of a needless one, in seconds of delay.
_LATE_COST_S = 6.0
_NEEDLESS_COSTS_S = {"M2.5 to M3.5": 12.0, "M3.5 to M5": 2.0, "M5 to M6": 1.0, "real": 1.0}
_DELAY_WEIGHTS = {"M6+": 0.45, "M6+, impulsive": 0.1, "M5 to M6": 0.1, "real": 0.25, "outside": 0.1}
# The goal is a p99, so a delay beyond it counts this many times more.
_GOAL_S, _EXCESS_DELAY_WEIGHT = 2.0, 2.0
_DELAY_S_MAX = 6.0
# The limits for late and for needless alarms, relative to `EARLIER_RULE`. With its own detector, that rule
# had 0.5 to 0.95 times the late alarms on the training cases, and 1.1 to 1.3 times the needless ones.
_EARLIER_RATIOS = np.array([0.6, 1.2])
_TOLERATED_SHARE, _REGRESSION_COST_S = 0.002, 10.0

_DISTANCE_STEP_KM, _TIME_STEP_S, _CODE_MAX = 0.25, 0.05, 255
_DISTANCES_KM = np.concatenate([[0.0], np.geomspace(0.5, 400.0, 120)])


def _compute_reach_km(accelerations):
    """Return the distance up to which `accelerations` at `_DISTANCES_KM` alarm, or -1."""
    return np.interp(-np.log(STRONG_AMPLITUDE_M_S2), -np.log(accelerations), _DISTANCES_KM, left=-1.0)


_SOURCE_REACHES_KM = [
    _compute_reach_km(compute_peak_acceleration(S_HORIZONTAL_SOIL, magnitude, _DISTANCES_KM))
    for magnitude in MAGNITUDES
]


class RuleTable:
    """The recordings in a form that gives all alarm times of a rule in a tenth of a second."""

    def __init__(self, recordings):
        self.residents = Residents([item.truth for item in recordings])
        self._shape = len(recordings), len(recordings[0].truth.latitudes)
        self._load_sources(recordings)
        self._load_fields([item.field for item in recordings])
        self._earlier_rates = self.residents.compute_rates(self.find_source_times(EARLIER_RULE))

    def _load_sources(self, recordings):
        self._sources = np.concatenate([item.sources for item in recordings])
        self._source_cases = np.repeat(np.arange(len(recordings)), [len(item.sources) for item in recordings])
        self._first_times = np.array([[item.sources[:, 0].min(initial=np.inf)] for item in recordings])
        distances_km = [
            compute_distance_km(rows[:, 1:2], rows[:, 2:3], truth.latitudes, truth.longitudes)
            for truth, rows, _ in recordings
        ]
        self._source_distances_km = np.concatenate(distances_km).astype(np.float32)
        accelerations = compute_peak_acceleration(
            S_HORIZONTAL_SOIL, MAGNITUDES, *self._sources.T[6:, :, None]
        )
        self._support_gains = np.maximum.accumulate(accelerations, axis=1) / (self._sources[:, 5:6] + 1e-9)
        self._support_gains = self._support_gains.astype(np.float32)

    def _load_fields(self, fields):
        """Sort the records by pick and the states by neighborhood, for running maxima over each."""
        records, states, first_records, distances_km = [], [], [], []
        width = max(field.first_records.shape[1] for field in fields)
        record_count = neighborhood_count = 0
        for case, field in enumerate(fields):
            numbers = field.records[:, 0]
            last_indexes = np.zeros(int(numbers.max()) + 1, int)
            np.maximum.at(last_indexes, numbers[field.first_records].astype(int), field.first_records)
            is_used = np.arange(len(numbers)) <= last_indexes[numbers.astype(int)]
            order = np.flatnonzero(is_used)[numbers[is_used].argsort(kind="stable")]
            indexes = np.zeros(len(numbers), np.int32)
            indexes[order] = record_count + np.arange(len(order))
            records.append(field.records[order])
            order = field.states[:, 1].argsort(kind="stable")
            padding = [(0, 0), (0, width - field.first_records.shape[1])]
            first_records.append(indexes[np.pad(field.first_records[order], padding)])
            offsets = (0, neighborhood_count, 0, 0)
            states.append(np.column_stack([field.states[order] + offsets, np.full(len(order), case)]))
            distances_km.append(field.distances_km - DEFAULT_RULE.radius_share * field.radii_km[:, None])
            record_count += len(records[-1])
            neighborhood_count += len(field.radii_km)
        numbers, self._levels, peaks, self._frequencies_hz, durations_s = np.concatenate(records).T.copy()
        self._pick_offsets = 10.0 * np.cumsum((np.diff(numbers, prepend=0) != 0) | (numbers == 0))
        self._levels = self._levels.clip(1e-9)
        self._record_levels = np.minimum(self._levels, peaks).clip(1e-9)
        self._durations_s = durations_s.clip(ONSET_DURATION_S)
        times, neighborhoods, self._measured_levels, ranks, cases = np.concatenate(states).T
        self._neighborhoods, self._ranks, self._cases = np.array([neighborhoods, ranks, cases], int)
        self._time_codes = np.round(times / _TIME_STEP_S).astype(np.uint8)
        self._first_records = np.concatenate(first_records)
        codes = np.ceil(np.concatenate(distances_km) / _DISTANCE_STEP_KM)
        self._distance_codes = codes.clip(0, _CODE_MAX).astype(np.uint8)

    def find_shaking_times(self, score_rule, rule):
        frequencies_hz = self._frequencies_hz.clip(score_rule.corner_frequency_hz)
        levels = compute_onset_level(
            self._levels, self._record_levels, frequencies_hz, self._durations_s, score_rule
        )
        levels = np.maximum.accumulate(levels.clip(max=LEVEL_MAX) + self._pick_offsets) - self._pick_offsets
        ordered = np.sort(levels.astype(np.float32)[self._first_records])
        levels = ordered[np.arange(len(ordered)), -self._ranks]
        levels = np.maximum(levels, score_rule.measured_gain * self._measured_levels).clip(max=LEVEL_MAX)
        required_levels = STRONG_AMPLITUDE_M_S2 / compute_level_forecast(1.0, 0.0, _DISTANCES_KM, rule)
        reaches_km = np.interp(levels, required_levels, _DISTANCES_KM, left=-1.0)
        reaches_km = reaches_km.clip(max=np.interp(GROWTH_MAGNITUDE_MAX, MAGNITUDES, _SOURCE_REACHES_KM))
        codes = np.floor(reaches_km / _DISTANCE_STEP_KM)
        rows = _find_record_rows(codes, self._neighborhoods)
        is_outside = self._distance_codes[self._neighborhoods[rows]] > codes[rows, None].astype(np.uint8)
        time_codes = is_outside * np.uint8(_CODE_MAX) | self._time_codes[rows, None]
        times = _TIME_STEP_S * self._reduce_cases(time_codes, self._cases[rows], _CODE_MAX)
        # Only a confirmed quake alarms.
        return np.maximum(np.where(times < _TIME_STEP_S * _CODE_MAX, times, np.inf), self._first_times)

    def find_source_times(self, rule):
        times, _, _, magnitudes, uncertainties, *_ = self._sources.T
        limits = np.append(0.0, MAGNITUDES)[
            np.count_nonzero(self._support_gains <= rule.support_gain, axis=1)
        ]
        magnitudes = np.minimum(compute_alarm_magnitude(magnitudes, uncertainties, rule), limits)
        reaches_km = np.interp(magnitudes, MAGNITUDES, _SOURCE_REACHES_KM).astype(np.float32)
        rows = reaches_km >= 0
        is_inside = self._source_distances_km[rows] <= reaches_km[rows, None]
        row_times = np.where(is_inside, times[rows, None].astype(np.float32), np.inf)
        return self._reduce_cases(row_times, self._source_cases[rows], np.inf)

    def find_alarm_times(self, score_rule, rule):
        return np.minimum(self.find_shaking_times(score_rule, rule), self.find_source_times(rule))

    def compute_cost_s(self, times, needless_weight=1.0):
        """Every size of network counts the same."""
        delays_s = times.clip(max=_DELAY_S_MAX)
        delays_s += _EXCESS_DELAY_WEIGHT * (delays_s - _GOAL_S).clip(0)
        mean_delays_s, cost_s = self.residents.compute_strong_means(delays_s), 0.0
        for key, (late_share, needless_share) in self.residents.compute_rates(times).items():
            weight, needless_cost_s = _DELAY_WEIGHTS.get(key[1], 0), _NEEDLESS_COSTS_S.get(key[1], 0)
            cost_s += weight * (mean_delays_s[key] + _LATE_COST_S * late_share)
            cost_s += needless_weight * needless_cost_s * needless_share
            limits = _EARLIER_RATIOS * self._earlier_rates[key] + _TOLERATED_SHARE
            excesses = np.subtract((late_share * bool(weight), needless_share), limits)
            cost_s += _REGRESSION_COST_S * excesses.clip(0).sum()
        return cost_s / len(np.unique(self.residents.node_counts))

    def fit_rules(self, worker_count, needless_weight=1.0):
        """Return the cost, the `ScoreRule` and the `AlarmRule`."""
        with multiprocessing.get_context("fork").Pool(worker_count, _set_table, [self]) as pool:
            result = differential_evolution(
                _compute_cost_s,
                list(BOUNDS.values()),
                [needless_weight],
                popsize=5,
                maxiter=40,
                tol=0.002,
                polish=False,
                rng=0,
                updating="deferred",
                workers=pool.map,
            )
        return result.fun, *build_rules(result.x)

    def _reduce_cases(self, row_times, row_cases, default):
        result = np.full(self._shape, default, np.float64)
        cases, starts = np.unique(row_cases, return_index=True)
        for case, rows in zip(cases, np.split(row_times, starts[1:]), strict=False):
            result[case] = rows.min(axis=0)
        return result


def build_rules(values):
    fields = dict(zip(BOUNDS, np.round(values, 2).tolist(), strict=True))
    return tuple(
        rule._replace(**{name: value for name, value in fields.items() if name in rule._fields})
        for rule in (DEFAULT_SCORE_RULE, DEFAULT_RULE)
    )


_tables = []


def _set_table(table):
    _tables.append(table)


def _compute_cost_s(values, needless_weight):
    (table,) = _tables
    return table.compute_cost_s(table.find_alarm_times(*build_rules(values)), needless_weight)


def _find_record_rows(codes, groups):
    """Return the rows whose code is not negative, and exceeds all earlier ones of their group."""
    highest = np.maximum.accumulate(codes + 2 * _CODE_MAX * groups)
    return np.flatnonzero((np.diff(highest, prepend=-1) > 0) & (codes >= 0))
