"""The text and tables of the report."""

import math
import statistics
from collections.abc import Mapping, Sequence
from string import ascii_uppercase
from typing import NamedTuple

from quakemesh.formats.reference_catalog import ReferenceQuake
from quakemesh.formats.timestamps import format_time
from quakemesh.seismology.geometry import compute_distance_km
from quakemesh.seismology.types import Station
from quakemesh.simulation.go_live.network_record import TRIAL_DURATION_S, NetworkRecord
from quakemesh.simulation.go_live.scoring import Comparison, compare_events
from quakemesh.simulation.go_live.trials import Trial

_DAY_S = 86_400
_YEAR_S = 365.25 * _DAY_S
_POISSON_MEAN_AT_5_PERCENT = 3.0


class Section(NamedTuple):
    title: str
    summary: str
    columns: Sequence[str] = ()
    rows: Sequence[Sequence[str]] = ()


def describe_network(record: NetworkRecord) -> Section:
    roster = record.survey.roster
    mode = "in shadow mode, and warns nobody" if roster.is_shadow_mode else "live"
    return Section(
        "Network",
        f"At {format_time(record.end_time)}, the network is {mode}. The trials use the "
        f"{len(record.stations):,} of {len(roster.sensor_indexes):,} nodes whose sensors work. "
        f"Their median noise is {statistics.median(record.sensor_noise):.2g} m/s². The background is "
        f"{sum(map(len, record.noise_segments)):,} of their own picks, from {len(record.noise_segments)} "
        "intervals without an event.",
    )


def describe_detection(trials: Mapping[str, Sequence[Trial]]) -> Section:
    rows = []
    for name, group in trials.items():
        alerted = [trial for trial in group if math.isfinite(trial.alert_s)]
        rows.append(
            (
                name,
                f"{len(alerted)} of {len(group)}",
                _format_times([trial.alert_s for trial in alerted]),
                _format_times([trial.alert_s - trial.first_p_s for trial in alerted]),
            )
        )
    summary = (
        "One quake of each kind was tried in every cell of the map. It is missed without an alert within "
        f"{TRIAL_DURATION_S:g} s of its first P arrival. Agreement and delivery are not included."
    )
    columns = ("Quakes", "Alerted", "After the origin: median, worst", "After the first P: median, worst")
    return Section("Where a quake would be caught", summary, columns, rows)


def describe_candidates(candidates: Sequence[Station], trials: Sequence[Trial]) -> Section:
    gains = [_measure_gain(trials, index) for index in range(len(candidates))]
    rows = [
        (label, f"{station.latitude:.3f}, {station.longitude:.3f}", f"{alert_count:+}", f"{saved_s:z.2f} s")
        for (alert_count, saved_s), label, station in sorted(
            zip(gains, ascii_uppercase, candidates, strict=False), reverse=True
        )
        if (alert_count, round(saved_s, 2)) > (0, 0)
    ]
    summary = (
        f"The same {len(trials)} quakes were tried again with one more node, at each of {len(candidates)} "
        f"positions. It helped at {len(rows)} of them."
    )
    columns = ("On the map", "Position", "More quakes alerted", "Mean time saved")
    return Section("Where another node helps most", summary, columns, rows)


def describe_history(record: NetworkRecord, quakes: Sequence[ReferenceQuake] | None) -> Section:
    """Without reference `quakes`, only a cancellation shows that an alert was false."""
    comparisons = compare_events(record, quakes or [])
    verdicts = [_judge_comparison(comparison, quakes is not None) for comparison in comparisons]
    duration_s = max(record.end_time - record.start_time, 1.0)
    counts = ", ".join(
        f"{verdict}: {verdicts.count(verdict)}"
        for verdict in (("unverified", "false") if quakes is None else ("confirmed", "false", "missed"))
    )
    summary = f"In {duration_s / _DAY_S:.1f} days since {format_time(record.start_time)}, {counts}."
    if quakes is None:
        summary += " Pass --reference to verify the alerts and to find missed quakes."
    if duration_s < _DAY_S:
        summary += " That is too short a time to judge the rate of false alerts."
    elif {"false", "unverified"}.isdisjoint(verdicts):
        rate = _POISSON_MEAN_AT_5_PERCENT * _YEAR_S / duration_s
        summary += f" With 95% confidence, false alerts are fewer than {math.ceil(rate):,} a year."
    rows = [
        (format_time(comparison.origin_time), verdict, *_format_comparison(comparison))
        for comparison, verdict in zip(comparisons, verdicts, strict=True)
    ]
    columns = ("Origin", "Verdict", "Event ID", "Magnitude", "Reference", "Epicenter error", "Alert after")
    return Section("Alerts so far", summary, columns, rows)


def _measure_gain(trials: Sequence[Trial], candidate_index: int) -> tuple[int, float]:
    """Return how many more quakes alert, and how much earlier those do that alert either way."""
    pairs = [(trial.alert_s, trial.candidate_alerts_s[candidate_index]) for trial in trials]
    saved_s = [before - after for before, after in pairs if math.isfinite(before + after)]
    alert_count = sum(math.isfinite(after) - math.isfinite(before) for before, after in pairs)
    return alert_count, statistics.fmean(saved_s or [0.0])


def _judge_comparison(comparison: Comparison, has_reference: bool) -> str:
    event, quake = comparison
    if event is None or event.source == "backlog":
        return "no alert" if quake is None else "missed"
    if event.alert.status == "cancelled":
        return "false" if quake is None else "wrongly cancelled"
    if quake is None:
        return "false" if has_reference else "unverified"
    return "confirmed"


def _format_comparison(comparison: Comparison) -> list[str]:
    event, quake = comparison
    cells = [event.event_id, f"M{event.solution.magnitude:.1f}"] if event else ["", ""]
    cells.append(f"M{quake.magnitude:.1f} at {quake.latitude:.2f}, {quake.longitude:.2f}" if quake else "")
    if event is None or quake is None:
        return [*cells, "", ""]
    solution = event.solution
    error_km = compute_distance_km(solution.latitude, solution.longitude, quake.latitude, quake.longitude)
    delay = "" if event.source == "backlog" else f"{event.first_issued_time - quake.origin_time:.1f} s"
    return [*cells, f"{error_km:.1f} km", delay]


def _format_times(times_s: Sequence[float]) -> str:
    return f"{statistics.median(times_s):.1f} s, {max(times_s):.1f} s" if times_s else ""
