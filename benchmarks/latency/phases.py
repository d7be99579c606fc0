"""Prints where the time from the first P wave to the alarm goes, in one run of `quakemesh simulate`.

    python -m benchmarks latency.phases HOST_DIRECTORY...

Only receivers at intensity V or more count. Two figures in a cell are the median and the worst quake's.
"""

import gc
from collections import defaultdict
from pathlib import Path

import numpy as np

from quakemesh.simulation.checker.ground_truth import GroundTruth
from quakemesh.simulation.cluster import records
from quakemesh.simulation.cluster.addresses import get_host_index
from quakemesh.simulation.cluster.alarms import STRONG_INTENSITY_MIN, collect_alarms
from quakemesh.simulation.cluster.compaction import unpack_columns
from quakemesh.simulation.cluster.run_files import load_run
from quakemesh.simulation.cluster.time_sampler import SAMPLED_S

HOST_FINISHED_PERCENT = 99


class QuakePhases:
    """Times are seconds from the first P wave. Arrays have an element for each strongly shaken resident."""

    def __init__(self, run, alarms, reachability):
        plan = run.plan
        self.run, self.quake, self.first_p_time = run, alarms.quake, alarms.quake.first_p_time
        groups = np.full(len(alarms.intensities), -1)
        for group, subscribers in plan.resident_groups.items():
            start = plan.node_count + subscribers.start - plan.all_subscribers.start
            groups[start : start + len(subscribers)] = group
        is_counted = (alarms.intensities >= STRONG_INTENSITY_MIN) & np.isfinite(alarms.alarm_times)
        alarm_s, issue_s = (times - self.first_p_time for times in (alarms.alarm_times, alarms.issue_times))
        self.siren_s = alarm_s[: plan.node_count][is_counted[: plan.node_count]]
        is_counted &= groups >= 0
        self.groups, self.alarm_s, self.issue_s = groups[is_counted], alarm_s[is_counted], issue_s[is_counted]
        self.hosts, self.gateway_s = np.zeros(len(self.groups), int), np.zeros(len(self.groups))
        self.has_lost_gateway = np.zeros(len(self.groups), bool)
        self._trace_gateways(reachability)

    def _trace_gateways(self, reachability):
        """A gateway's receipt of a version is bounded by its first alarm with that version or a later one."""
        plan = self.run.plan
        for group in np.unique(self.groups).tolist():
            indexes = np.flatnonzero(self.groups == group)
            self.hosts[indexes] = get_host_index(plan, group, self.run.host_count)
            gateway_id = plan.member_ids[plan.list_chained_gateways(group)[0]]
            outages = reachability.get_outages(gateway_id, self.first_p_time, self.first_p_time + SAMPLED_S)
            self.has_lost_gateway[indexes] = bool(outages)
            issue_s, alarm_s = self.issue_s[indexes], self.alarm_s[indexes]
            for version_s in np.unique(issue_s):
                self.gateway_s[indexes[issue_s == version_s]] = alarm_s[issue_s >= version_s].min()

    def list_phase_times(self):
        first_alert_time = self.quake.receipts[0].received_time
        proposals = [
            hop.time - self.first_p_time
            for hop in self.run.select_records(records.Hop)
            if hop.name == "proposal_sent" and self.first_p_time < hop.time < first_alert_time
        ]
        warning_times = np.array(list(self.quake.get_warning_times("node").values()))
        return {
            "Associators that proposed before the first alert": proposals,
            "First alert at the nodes": warning_times - self.first_p_time,
            "A resident's sounding version is certified": self.issue_s,
            "The resident's gateway has begun to deliver it": self.gateway_s,
            "Sirens alarmed": self.siren_s,
            "Residents alarmed": self.alarm_s,
            f"Hosts of residents with {HOST_FINISHED_PERCENT}% alarmed": [
                np.percentile(self.alarm_s[self.hosts == host], HOST_FINISHED_PERCENT)
                for host in np.unique(self.hosts)
            ],
        }

    def list_windows(self):
        """Return the intervals up to the 90% of each phase, in Unix milliseconds."""
        windows_s = {
            "decision": (0.0, np.percentile(self.issue_s, 90)),
            "delivery": (np.percentile(self.issue_s, 10), np.percentile(self.alarm_s, 90)),
        }
        return {
            name: 1000 * (self.first_p_time + np.minimum(window_s, SAMPLED_S))
            for name, window_s in windows_s.items()
        }


def print_table(header, rows):
    print(f"\n| {' | '.join(header)} |\n|---|{'--:|' * (len(header) - 1)}")
    for row in rows:
        print(f"| {' | '.join(map(str, row))} |")


def format_values(values, pattern=".2f"):
    return [format(value, pattern) for value in values]


def print_phases(quakes):
    figures = defaultdict(list)
    for quake in quakes:
        for name, times_s in quake.list_phase_times().items():
            if len(times_s):
                figures[name].append(np.percentile(times_s, [50, 90, 99, 100]))
    rows = [
        [name, *(f"{np.median(column):.2f}, {column.max():.2f}" for column in np.transpose(values))]
        for name, values in figures.items()
    ]
    print_table(["Phase finished, s from the first P", "50%", "90%", "99%", "Last"], rows)
    rows = [
        [
            f"M{quake.quake.quake.magnitude}",
            len(quake.alarm_s),
            *format_values([quake.quake.receipts[0].received_time - quake.first_p_time]),
            *format_values(np.percentile([quake.issue_s, quake.alarm_s], [50, 90, 99], axis=1).T.flat),
        ]
        for quake in quakes
    ]
    columns = [f"{name} {share}%" for name in ("Certified", "Alarmed") for share in (50, 90, 99)]
    print_table(["Quake", "Residents", "First alert", *columns], rows)


def print_tail(quakes):
    """Compare the slowest residents of each quake with the others."""
    rows = []
    for name, percents in {"Fastest 90%": (0, 90), "90 to 99%": (90, 99), "Slowest 1%": (99, 100)}.items():
        tables, host_shares = [], []
        for quake in quakes:
            start, end = (len(quake.alarm_s) * percent // 100 for percent in percents)
            indexes = np.argsort(quake.alarm_s)[start:end]
            tables.append(
                np.array([quake.issue_s, quake.gateway_s, quake.alarm_s, quake.has_lost_gateway])[:, indexes]
            )
            host_shares.append(np.bincount(quake.hosts[indexes]).max() / len(indexes))
        *times_s, lost_share = np.hstack(tables).mean(axis=1)
        stages_s = np.diff(times_s, prepend=0)
        shares = [lost_share, np.median(host_shares)]
        rows.append([name, *format_values(stages_s), *format_values(shares, ".1%")])
    stages = ["Decision, mean s", "To the gateway", "Gateway to resident"]
    print_table(["Residents", *stages, "First gateway killed", "On one host"], rows)


def compute_increase(columns, window_ms):
    """Return the growth of each counter during `window_ms`. The first of `columns` is the time."""
    return np.array([np.diff(np.interp(window_ms, columns[0], column))[0] for column in columns[1:]])


def print_time_split(run, quakes):
    host_kinds = {
        get_host_index(run.plan, member, run.host_count): "nodes" if member < run.plan.node_count else role
        for member, role in enumerate(run.plan.roles)
        if member < run.plan.node_count or role in ("residents", "chained_gateway")
    }
    hosts, processes = defaultdict(list), defaultdict(lambda: defaultdict(list))
    for samples in run.select_records(records.TimeSamples):
        host_columns, process_columns = unpack_columns(samples.host), unpack_columns(samples.processes)
        for quake in quakes:
            if not host_columns[0, 0] <= 1000 * quake.first_p_time <= host_columns[0, -1]:
                continue
            for phase, window_ms in quake.list_windows().items():
                kind = host_kinds.get(samples.host_index, "catalog") if run.host_count > 1 else "all"
                hosts[phase, kind].append(compute_increase(host_columns, window_ms))
                for member in np.unique(process_columns[0]).tolist():
                    increase_ms = compute_increase(
                        process_columns[1:, process_columns[0] == member], window_ms
                    )
                    if increase_ms.min() >= 0:  # A restart resets the counters.
                        shares = increase_ms / np.diff(window_ms)
                        processes[phase, run.plan.roles[member]][quake.first_p_time].append(shares)
    rows = []
    for key, increases in sorted(hosts.items()):
        *times_ms, sent_count, retransmitted_count = np.sum(increases, axis=0)
        shares = [*np.divide(times_ms, sum(times_ms)), retransmitted_count / max(1, sent_count)]
        rows.append([", ".join(key), *format_values(shares, ".1%")])
    columns = ["Computing", "Kernel and sending", "Disk wait", "Stolen", "Idle", "TCP retransmitted"]
    print_table(["Cores, by phase and kind of host", *columns], rows)
    rows = []
    for key, quake_shares in sorted(processes.items()):
        mean = np.vstack(list(quake_shares.values())).mean(axis=0)
        busiest = np.median([np.sum(shares, axis=1).max() for shares in quake_shares.values()])
        rows.append([", ".join(key), *format_values([*mean, max(0, 1 - mean.sum()), busiest], ".0%")])
    columns = ["Computing", "Kernel and sending", "Waiting for a core", "Blocked", "Busiest: not blocked"]
    print_table(["Processes, by phase and role", *columns], rows)


def main(host_directories: list[Path], first_quake: int = 0):
    """`first_quake` is the index of the first quake to include."""
    gc.disable()
    run = load_run(host_directories)
    truth = GroundTruth(run.history)
    ready_times = [
        item.time for item in run.select_records(records.Ready) if item.member in run.plan.resident_groups
    ]
    print(
        f"{len(ready_times)} of {len(run.plan.resident_groups)} groups opened all their streams,",
        f"the last at second {max(ready_times, default=np.nan) - run.start_time:.0f}",
    )
    quakes = [QuakePhases(run, alarms, truth.reachability) for alarms in collect_alarms(run, truth)]
    quakes = [quake for quake in quakes[first_quake:] if len(quake.alarm_s) >= 100]
    print(f"{run.plan.node_count} nodes, {run.host_count} hosts, {len(quakes)} quakes that alarmed residents")
    print_phases(quakes)
    print_tail(quakes)
    print_time_split(run, quakes)
