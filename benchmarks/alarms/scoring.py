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
    times = np.full(len(truth.latitudes), np.inf)
    for alert in alerts:
        if alert.is_live(alert.issued_time):
            intensities = compute_area_intensity(alert.get_alarm_area(), truth.latitudes, truth.longitudes)
            times[intensities >= ALARM_INTENSITY] = times[intensities >= ALARM_INTENSITY].clip(
                max=alert.issued_time - first_p_time
            )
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
        intensities, self._s_times = (
            np.array([item.intensities for item in truths]),
            np.array([item.s_times for item in truths]),
        )
        self._is_strong, self._is_weak = intensities >= STRONG_INTENSITY_MIN, intensities < WEAK_INTENSITY_MAX
        is_local = ~np.isin(families, ("real", "outside"))
        self._groups = {
            "M6+": is_local & (magnitudes >= 6),
            "M5 to M6": is_local & (magnitudes >= 5) & (magnitudes < 6),
            "M3.5 to M5": is_local & (magnitudes >= 3.5) & (magnitudes < 5),
            "M2.5 to M3.5": is_local & (magnitudes < 3.5),
            "outside": families == "outside",
            "real": families == "real",
        }

    def select_cases(self, group, node_count):
        return self._groups[group][:, 0] & (self.node_counts == node_count)

    def select_strong(self, times, rows):
        """Return the alarm times and the S times of the strongly shaken residents."""
        is_strong = self._is_strong[rows]
        return times[rows][is_strong], self._s_times[rows][is_strong]

    def compute_needless_shares(self, times, rows):
        """Return the share of each case's residents that is alarmed below intensity III."""
        return (np.isfinite(times[rows]) & self._is_weak[rows]).mean(axis=1)

    def format_table(self, times):
        lines = [
            "| Nodes | Quakes | Cases | p50 / p90 / p99, s | Late or never | Needless | In the worst quake |",
            "|--:|---|--:|---|--:|--:|--:|",
        ]
        for node_count in np.unique(self.node_counts):
            for group in self._groups:
                if not (rows := self.select_cases(group, node_count)).any():
                    continue
                (strong_times, s_times), delays, late = self.select_strong(times, rows), "", ""
                if len(strong_times):
                    quantiles = np.quantile(strong_times, (0.5, 0.9, 0.99), method="higher")
                    delays, late = (
                        "{:.2f} / {:.2f} / {:.2f}".format(*quantiles),
                        f"{np.mean(strong_times > s_times):.1%}",
                    )
                shares = self.compute_needless_shares(times, rows)
                cells = (
                    node_count,
                    group,
                    rows.sum(),
                    delays,
                    late,
                    f"{shares.mean():.1%}",
                    f"{shares.max():.0%}",
                )
                lines.append(f"| {' | '.join(map(str, cells))} |")
        return "\n".join(lines)
