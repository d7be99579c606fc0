"""Applies any forecast levels and `AlarmRule` to recordings, and gives the cost of the alarms."""

import numpy as np

from benchmarks.alarms.recording import CITY_DURATION_S, CITY_NODE_COUNT_MIN, STEP_TIMES_S
from benchmarks.alarms.scoring import Residents
from quakemesh.seismology.alarm_model import OnsetInputs
from quakemesh.seismology.alarm_rule import (
    MAGNITUDES,
    compute_alarm_magnitude,
    compute_level_forecast,
    select_rule,
)
from quakemesh.seismology.alarm_score import STRONG_AMPLITUDE_M_S2
from quakemesh.seismology.geometry import compute_distance_km
from quakemesh.seismology.ground_motion import S_HORIZONTAL_SOIL, compute_peak_acceleration
from quakemesh.seismology.types import LEVEL_MAX

# The cost is a weighted mean delay in seconds. A late alarm counts as a further delay, and so does a needless
# one.
_DELAY_WEIGHTS = {"M6+": 0.7, "M6+, impulsive": 0.1, "M5 to M6": 0.1, "real": 0.25, "outside": 0.1}
_LATE_WEIGHTS = _DELAY_WEIGHTS | {"M3.5 to M5": 0.08}
_LATE_COST_S = 6.0
_NEEDLESS_COSTS_S = {
    "M2.5 to M3.5": 25.0,
    "M3.5 to M5": 12.0,
    "M5 to M6": 1.0,
    "real": 4.0,
    "outside": 0.3,
    "noise": 15.0,
    "forged": 3.0,
}
# The goal is a p99, so a delay beyond it counts more.
_GOAL_S, _EXCESS_DELAY_WEIGHT, _DELAY_S_MAX = 2.0, 3.0, 6.0
# By node count. The cases of noise and of forged picks have 0.
_SIZE_WEIGHTS = {0: 0.3, 30: 0.2, 1000: 0.35, 8000: 0.15, 38_000: 0.3}
# The time to the alarm is judged in the whole city, so a delay there counts more.
_CITY_DELAY_WEIGHT = 2.0

_CITY_FIRST_ALERT_S = 0.5
_LOG_LEVEL_MIN, _LOG_LEVEL_SPAN = -3.0, 40.0
_ROW_BITS = 24
_DISTANCES_KM = np.concatenate([[0.0], np.geomspace(0.5, 400.0, 120)])
_SOURCE_REACHES_KM = [
    np.interp(
        -np.log(STRONG_AMPLITUDE_M_S2),
        -np.log(compute_peak_acceleration(S_HORIZONTAL_SOIL, magnitude, _DISTANCES_KM)),
        _DISTANCES_KM,
        left=-1.0,
    )
    for magnitude in MAGNITUDES
]


class RuleTable:
    """The *states* of all recordings, sorted by case, neighborhood and step."""

    def __init__(self, recordings):
        self._recordings, fields = recordings, [item.field for item in recordings]
        self.residents = Residents([item.truth for item in recordings])
        offsets = np.cumsum([0, *(len(field.radii_km) for field in fields)])
        neighborhoods = np.concatenate(
            [field.neighborhoods + offsets[case] for case, field in enumerate(fields)]
        )
        order = neighborhoods.argsort(kind="stable")
        self._neighborhoods = neighborhoods[order]
        self._steps, measured_levels, *inputs = (
            np.concatenate([getattr(field, name) for field in fields])[order]
            for name in ("steps", "measured_levels", *OnsetInputs._fields)
        )
        self._steps = self._steps.clip(max=len(STEP_TIMES_S) - 1)
        self.measured_levels, self.inputs = measured_levels, OnsetInputs(*inputs)
        self._starts = self._neighborhoods.searchsorted(offsets)
        forecasts = [
            compute_level_forecast(1.0, field.radii_km[:, None], field.distances_km) for field in fields
        ]
        self._required_logs = np.log(STRONG_AMPLITUDE_M_S2 / np.concatenate(forecasts)).astype(np.float32)
        self._first_times = np.array([_get_first_alert_time(item) for item in recordings])

    def list_states(self, cases):
        """Return the states of `cases`, and for each the index in `cases`."""
        states = np.concatenate([np.arange(self._starts[case], self._starts[case + 1]) for case in cases])
        return states, np.repeat(np.arange(len(cases)), np.diff(self._starts)[cases])

    def find_margins(self, states, indexes, log_levels, resident_count):
        """Return by how much the best level so far exceeds the one that alarms, and its row in `states`.

        The axes are the case, the step and the resident.
        """
        highest = np.maximum.accumulate(
            log_levels.clip(_LOG_LEVEL_MIN) + _LOG_LEVEL_SPAN * self._neighborhoods[states]
        )
        rows = np.flatnonzero((np.diff(highest, prepend=-np.inf) > 0) & (log_levels > _LOG_LEVEL_MIN))
        cells = indexes[rows] * len(STEP_TIMES_S) + self._steps[states[rows]]
        rows = rows[cells.argsort()]
        cells, starts = np.unique(np.sort(cells), return_index=True)
        margins = (
            log_levels[rows, None] - self._required_logs[self._neighborhoods[states[rows]], :resident_count]
        )
        # One integer holds a margin and its row, so the maxima keep them together.
        keys = np.full((indexes[-1] + 1, len(STEP_TIMES_S), resident_count), -(1 << 20 + _ROW_BITS))
        row_keys = (1024 * margins).astype(np.int64) << _ROW_BITS | rows[:, None]
        keys.reshape(-1, resident_count)[cells] = np.maximum.reduceat(row_keys, starts)
        keys = np.maximum.accumulate(keys, axis=1)
        return (keys >> _ROW_BITS).astype(np.float32) / 1024, keys & (1 << _ROW_BITS) - 1

    def find_shaking_times(self, onset_levels):
        """Only a confirmed quake alarms."""
        log_levels = np.log(np.maximum(onset_levels, self.measured_levels).clip(1e-9, LEVEL_MAX))
        times = np.full(self.residents.is_strong.shape, np.inf)
        for cases in np.array_split(self.list_active_cases(), len(times) // 100 + 1):
            states, indexes = self.list_states(cases)
            margins, _ = self.find_margins(states, indexes, log_levels[states], times.shape[1])
            times[cases] = np.append(STEP_TIMES_S, np.inf)[(margins < 0).sum(axis=1)]
        return np.maximum(times, self._first_times[:, None])

    def list_active_cases(self):
        return np.flatnonzero(np.diff(self._starts))

    def find_source_times(self, **rule_fields):
        return np.array(
            [
                _find_source_times(item, select_rule(item.truth.node_count)._replace(**rule_fields))
                for item in self._recordings
            ]
        )

    def compute_step_costs(self, other_times=np.inf):
        """Return the cost of not being alarmed at each step, by case, step and resident.

        It is negative at the last step where an alarm is needless, and 0 where the shaking cannot change it:
        before the first alert, and from `other_times` on.
        """
        residents, times = self.residents, STEP_TIMES_S[:, None]
        end_times = np.append(STEP_TIMES_S[1:], np.inf)[:, None]
        delays_s = (end_times.clip(max=_DELAY_S_MAX) - times).clip(0) * np.where(
            times > _GOAL_S, _EXCESS_DELAY_WEIGHT, 1
        )
        costs = np.zeros((len(residents.s_times), len(times), residents.s_times.shape[1]), np.float32)
        for (node_count, group), rows in residents.rows.items():
            deadlines = residents.s_times[rows, None].clip(
                max=CITY_DURATION_S if node_count >= CITY_NODE_COUNT_MIN else None
            )
            is_due, is_strong = (
                (times <= deadlines) & (deadlines < end_times),
                residents.is_strong[rows, None],
            )
            strong_costs = (
                _DELAY_WEIGHTS.get(group, 0) * delays_s + _LATE_WEIGHTS.get(group, 0) * _LATE_COST_S * is_due
            )
            strong_costs *= _CITY_DELAY_WEIGHT if node_count >= CITY_NODE_COUNT_MIN else 1.0
            costs[rows] = strong_costs * is_strong / max(1, is_strong.sum())
            costs[rows, -1] -= _NEEDLESS_COSTS_S.get(group, 0) * residents.is_weak[rows] / is_strong.size
            costs[rows] *= _SIZE_WEIGHTS.get(node_count, _SIZE_WEIGHTS[1000])
        is_open = (end_times > self._first_times[:, None, None]) & (
            times < np.atleast_2d(other_times)[:, None]
        )
        return costs * is_open

    def compute_cost_s(self, times):
        costs = self.compute_step_costs()
        return float(costs[STEP_TIMES_S[:, None] < times[:, None]].sum() - costs.clip(max=0).sum())


def _get_first_alert_time(recording):
    """Noise and forged picks are recorded as if a quake had been confirmed."""
    has_replay = 0 < recording.truth.node_count < CITY_NODE_COUNT_MIN
    return recording.sources[:, 0].min(initial=np.inf if has_replay else _CITY_FIRST_ALERT_S)


def _find_source_times(recording, rule):
    times, latitudes, longitudes, magnitudes, uncertainties, levels, *support = recording.sources.T[..., None]
    accelerations = np.maximum.accumulate(
        compute_peak_acceleration(S_HORIZONTAL_SOIL, MAGNITUDES, *support), axis=1
    )
    limits = np.append(0.0, MAGNITUDES)[
        (accelerations <= rule.support_gain * levels).sum(axis=1, keepdims=True)
    ]
    magnitudes = np.minimum(compute_alarm_magnitude(magnitudes, uncertainties, rule), limits)
    distances_km = compute_distance_km(
        latitudes, longitudes, recording.truth.latitudes, recording.truth.longitudes
    )
    is_inside = distances_km <= np.interp(magnitudes, MAGNITUDES, _SOURCE_REACHES_KM)
    return np.where(is_inside, times, np.inf).min(axis=0, initial=np.inf)
