"""Finds when each resident is alarmed, and measures late and needless alarms."""

from typing import NamedTuple

import numpy as np

from benchmarks.alarms.cases import build_city_case
from quakemesh.replay.engine import replay_picks
from quakemesh.seismology.alarm_area import compute_area_intensity
from quakemesh.seismology.ground_motion import compute_intensity

ALARM_INTENSITY = 4.0
STRONG_INTENSITY_MIN, WEAK_INTENSITY_MAX = 5.0, 3.0


class Truth(NamedTuple):
    """The arrays have one element per resident. Times are seconds after the first P arrival."""

    family: str
    node_count: int
    magnitude: float
    latitudes: np.ndarray
    longitudes: np.ndarray
    intensities: np.ndarray
    s_times: np.ndarray


def build_truth(key, case, residents):
    (quake,), stations = case.quakes, case.stations
    return Truth(
        key[0],
        key[2],
        quake.quake.magnitude,
        stations.latitude[residents],
        stations.longitude[residents],
        compute_intensity(quake.peak_accelerations[residents]),
        quake.s_times[residents] - quake.first_p_time,
    )


def find_alarm_times(truth, alerts, first_p_time):
    """Return when the first version that alarms each resident was issued, or infinity."""
    areas = ((item.issued_time, item.get_alarm_area()) for item in alerts if item.is_live(item.issued_time))
    return find_area_times(truth, areas) - first_p_time


def find_area_times(truth, timed_areas):
    """Return the first time whose area alarms each resident, or infinity."""
    times = np.full(len(truth.latitudes), np.inf)
    for time, area in timed_areas:
        is_alarmed = compute_area_intensity(area, truth.latitudes, truth.longitudes) >= ALARM_INTENSITY
        times[is_alarmed] = times[is_alarmed].clip(max=time)
    return times


def replay_case(*key):
    """Return the `Truth` and the alarm times of the case that `build_city_case` gives for `key`."""
    case, residents = build_city_case(*key)
    truth, alerts = build_truth(key, case, residents), replay_picks(case.stations, case.picks)
    return truth, find_alarm_times(truth, alerts, case.quakes[0].first_p_time)


class Residents:
    """Judges alarm times that have one row for each of `truths`."""

    def __init__(self, truths):
        families, magnitudes = (
            np.array([[item.family] for item in truths]),
            np.array([[item.magnitude] for item in truths]),
        )
        self.node_counts = np.array([item.node_count for item in truths])
        intensities, self.s_times = (
            np.array([item.intensities for item in truths]),
            np.array([item.s_times for item in truths]),
        )
        self.is_strong, self.is_weak = intensities >= STRONG_INTENSITY_MIN, intensities < WEAK_INTENSITY_MAX
        is_local = ~np.isin(families, ("real", "outside", "noise", "forged"))
        groups = {
            "M6+": is_local & (magnitudes >= 6) & (families != "impulsive-large"),
            "M6+, impulsive": families == "impulsive-large",
            "M5 to M6": is_local & (magnitudes >= 5) & (magnitudes < 6),
            "M3.5 to M5": is_local & (magnitudes >= 3.5) & (magnitudes < 5),
            "M2.5 to M3.5": is_local & (magnitudes < 3.5),
            "outside": families == "outside",
            "real": families == "real",
            "noise": families == "noise",
            "forged": families == "forged",
        }
        self.rows = {
            (node_count, group): np.flatnonzero(rows)
            for node_count in np.unique(self.node_counts).tolist()
            for group, is_member in groups.items()
            if (rows := is_member[:, 0] & (self.node_counts == node_count)).any()
        }

    def compute_strong_means(self, values):
        """Return the mean of `values` over the strongly shaken residents, by node count and group."""
        sums, counts = np.where(self.is_strong, values, 0).sum(axis=1), self.is_strong.sum(axis=1)
        return {key: sums[rows].sum() / max(1, counts[rows].sum()) for key, rows in self.rows.items()}

    def compute_rates(self, times):
        """Return the shares of late and of needless alarms, by node count and group."""
        late_shares, shares = self.compute_strong_means(times > self.s_times), self._find_needless(times)
        return {key: (late_shares[key], shares[rows].mean()) for key, rows in self.rows.items()}

    def format_table(self, times):
        lines = [
            "| Nodes | Quakes | Cases | p50 / p90 / p99, s | Late or never | Needless | In the worst quake |",
            "|--:|---|--:|---|--:|--:|--:|",
        ]
        shares = self._find_needless(times)
        for key, (late_share, needless_share) in self.compute_rates(times).items():
            rows, delays, late = self.rows[key], "", ""
            if len(strong_times := times[rows][self.is_strong[rows]]):
                quantiles = np.quantile(strong_times, (0.5, 0.9, 0.99), method="higher")
                delays, late = "{:.2f} / {:.2f} / {:.2f}".format(*quantiles), f"{late_share:.1%}"
            cells = (*key, len(rows), delays, late, f"{needless_share:.1%}", f"{shares[rows].max():.0%}")
            lines.append(f"| {' | '.join(map(str, cells))} |")
        return "\n".join(lines)

    def _find_needless(self, times):
        """Return the share of each case's residents that is alarmed below intensity III."""
        return (np.isfinite(times) & self.is_weak).mean(axis=1)
