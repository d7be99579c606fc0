"""When each siren and subscriber was alarmed for each quake: `alarms.csv`, and its summary."""

import math
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import numpy as np

from quakemesh.formats.csv_table import format_rows, write_table
from quakemesh.formats.timestamps import format_time
from quakemesh.seismology.alarm_area import compute_area_intensity
from quakemesh.seismology.ground_motion import compute_intensity
from quakemesh.seismology.types import FloatArray, IndexArray, Station
from quakemesh.simulation.checker.ground_truth import GroundTruth, QuakeTruth
from quakemesh.simulation.checker.measurements import summarize_values
from quakemesh.simulation.checker.verdict import Verdict
from quakemesh.simulation.cluster import records
from quakemesh.simulation.cluster.compaction import unpack_columns
from quakemesh.simulation.cluster.run_history import RecordedRun
from quakemesh.simulation.plan import Plan
from quakemesh.warning.policy import DEFAULT_ALARM_INTENSITY

STRONG_INTENSITY_MIN = 5.0
"""From this true intensity, a receiver needs the alarm."""
WEAK_INTENSITY_MAX = 3.0
"""Below this true intensity, an alarm is needless."""

_COLUMNS = (
    "quake_index",
    "receiver_id",
    "kind",
    "latitude",
    "longitude",
    "true_intensity",
    "s_arrival_time",
    "alarm_time",
)


class QuakeAlarms:
    """The arrays have one element for each node and then each subscriber. No alarm is an infinite time.

    `issue_times` has the first receipt, by anyone, of the first version that was to alarm the receiver.
    A slow gateway skips that version, and its delay must not count as the decision's.
    """

    def __init__(self, quake: QuakeTruth, intensities: FloatArray, s_arrival_times: FloatArray) -> None:
        self.quake = quake
        self.intensities = intensities
        self.s_arrival_times = s_arrival_times
        self.alarm_times, self.issue_times = np.full((2, len(intensities)), math.inf)
        self.warning_times = np.full(len(intensities), math.inf)
        """When each grouped resident got its first version."""
        self._version_times = {
            (item.alert.event_id, item.alert.version): item.received_time for item in reversed(quake.receipts)
        }

    def add_alarms(self, rows: IndexArray, times: FloatArray, event_id: str, version: int) -> None:
        np.minimum.at(self.alarm_times, rows, times)
        np.minimum.at(self.issue_times, rows, self._version_times.get((event_id, version), times))

    def add_skipped_versions(self, stations: Sequence[Station], home_nodes: IndexArray) -> None:
        latitudes, longitudes = np.array([(item.latitude, item.longitude) for item in stations]).T
        alerts = {(item.alert.event_id, item.alert.version): item.alert for item in self.quake.receipts}
        due_times = np.full(len(stations), math.inf)
        for key, alert in alerts.items():
            if alert.status == "active" and alert.alarm_area:
                intensities = compute_area_intensity(alert.alarm_area, latitudes, longitudes)
                is_due = intensities >= DEFAULT_ALARM_INTENSITY
                np.minimum(due_times, self._version_times[key], out=due_times, where=is_due)
        is_alarmed = np.isfinite(self.alarm_times)
        np.minimum(self.issue_times, due_times[home_nodes], out=self.issue_times, where=is_alarmed)


def collect_alarms(run: RecordedRun, truth: GroundTruth) -> list[QuakeAlarms]:
    receivers = list_receivers(run.plan)
    home_nodes = np.array(list(map(run.plan.get_home_node, receivers.tolist())))
    quakes = []
    for quake_index, quake in enumerate(truth.quakes):
        peak_accelerations, s_times_s = run.plan.world.compute_shaking(quake_index)
        intensities = compute_intensity(peak_accelerations).round(2)
        quakes.append(QuakeAlarms(quake, intensities[home_nodes], run.start_time + s_times_s[home_nodes]))
    event_alarms = {event_id: alarms for alarms in quakes for event_id in alarms.quake.event_ids}
    for alarmed in run.select_records(records.Alarmed):
        if alarms := event_alarms.get(alarmed.event_id):
            rows = receivers.searchsorted([alarmed.member])
            alarms.add_alarms(rows, np.array([alarmed.time]), alarmed.event_id, alarmed.version)
    for delivered in run.select_records(records.GroupDelivered):
        if alarms := event_alarms.get(delivered.event_id):
            indexes, times_ms, sounded = unpack_columns(delivered.receipts)
            rows = receivers.searchsorted(run.plan.resident_groups[delivered.member].start) + indexes
            is_alarm = sounded == 1
            alarms.add_alarms(
                rows[is_alarm], times_ms[is_alarm] / 1000, delivered.event_id, delivered.version
            )
            np.minimum.at(alarms.warning_times, rows, times_ms / 1000)
    for alarms in quakes:
        alarms.add_skipped_versions(run.plan.world.stations, home_nodes)
    return quakes


def check_group_versions(run: RecordedRun, verdict: Verdict) -> None:
    for item in run.select_records(records.GroupRegressed):
        verdict.add_violation(
            "version_regression",
            f"{item.stream_count} streams of {run.plan.member_ids[item.member]} received event "
            f"{item.event_id} version {item.version} after the same or a higher one",
        )


def list_sounding_versions(alarms: QuakeAlarms) -> list[dict[str, Any]]:
    """Describe each version that alarmed someone. Times are seconds from the first P arrival."""
    times, counts = np.unique(alarms.issue_times, return_counts=True)
    alarm_counts = dict(zip(times.tolist(), counts.tolist(), strict=True))
    return [
        {
            "magnitude": round(receipt.alert.magnitude, 2),
            "certified_s": round(receipt.received_time - alarms.quake.first_p_time, 3),
            "alarm_count": alarm_counts.pop(receipt.received_time),
        }
        for receipt in alarms.quake.receipts
        if receipt.received_time in alarm_counts
    ]


def summarize_alarms(quakes: Sequence[QuakeAlarms]) -> dict[str, Any]:
    """Pool the receivers of `quakes`. The times are those of the strongly shaken ones that were alarmed."""
    tables = [
        (
            item.intensities,
            *np.subtract([item.issue_times, item.alarm_times, item.s_arrival_times], item.quake.first_p_time),
        )
        for item in quakes
    ]
    intensities, *delays_s = np.hstack([np.empty((4, 0)), *tables])
    is_strong, is_alarmed = intensities >= STRONG_INTENSITY_MIN, np.isfinite(delays_s[1])
    issue_delays_s, alarm_delays_s, s_delays_s = (row[is_strong & is_alarmed] for row in delays_s)
    return {
        "receiver_count": len(intensities),
        "strongly_shaken_count": int(is_strong.sum()),
        "first_p_to_alarm_s": summarize_values(np.sort(alarm_delays_s).tolist()),
        "first_p_to_sounding_version_s": summarize_values(np.sort(issue_delays_s).tolist()),
        "sounding_version_to_alarm_s": summarize_values(np.sort(alarm_delays_s - issue_delays_s).tolist()),
        "after_s_wave_count": int((alarm_delays_s >= s_delays_s).sum()),
        "missed_count": int((is_strong & ~is_alarmed).sum()),
        "needless_count": int((is_alarmed & (intensities < WEAK_INTENSITY_MAX)).sum()),
    }


def write_alarms(path: Path, plan: Plan, quakes: Sequence[QuakeAlarms]) -> None:
    """A city has millions of rows, so each receiver's cells are formatted once. The others need no quotes."""
    receivers = format_rows(_describe_receiver(plan, receiver) for receiver in list_receivers(plan).tolist())
    write_table(path, _COLUMNS, [])
    with path.open("a", encoding="utf-8", newline="") as file:
        for quake_index, alarms in enumerate(quakes):
            times = map(_format_times, (alarms.s_arrival_times, alarms.alarm_times))
            file.writelines(
                f"{quake_index},{receiver},{intensity},{s_time},{alarm_time}\n"
                for receiver, intensity, s_time, alarm_time in zip(
                    receivers, alarms.intensities.tolist(), *times, strict=True
                )
            )


def _format_times(times: FloatArray) -> list[str]:
    """Format each distinct time once. An infinite time is empty."""
    texts = {time: format_time(time) for time in np.unique(times[np.isfinite(times)]).tolist()}
    return [texts.get(time, "") for time in times.tolist()]


def list_receivers(plan: Plan) -> IndexArray:
    return np.array([*range(plan.node_count), *plan.all_subscribers])


def _describe_receiver(plan: Plan, receiver: int) -> tuple[str, str, float, float]:
    home = plan.world.stations[plan.get_home_node(receiver)]
    if receiver < plan.node_count:
        return home.node_id, "siren", home.latitude, home.longitude
    return plan.get_subscriber_id(receiver), "subscriber", home.latitude, home.longitude
