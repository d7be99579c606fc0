"""Divides the latency of one quake's first alert into consecutive stages."""

import bisect
import math
from collections import defaultdict
from operator import attrgetter

import numpy as np

from benchmarks.latency.floor import find_confirmation_time
from quakemesh.protocol.observations import unpack_observation
from quakemesh.seismology.ground_motion import P_VELOCITY_KM_S, S_VELOCITY_KM_S
from quakemesh.simulation.checker.reachability import Reachability
from quakemesh.simulation.cluster import records
from quakemesh.simulation.cluster.tracer import EARLY_ARRIVAL_S_MAX, TRACE_S_MAX
from quakemesh.simulation.waveforms import SAMPLE_RATE_HZ

ALERT_WINDOW_S = 20.0

_TRACED_TYPES = (records.Reported, records.Hop, records.Delivered)
_get_time = attrgetter("time")


class RunTrace:
    """`link_count` is the number of mesh links from a pick to a gateway."""

    def __init__(self, run, block_s, link_count):
        self._run = run
        self._block_wait_s = (block_s - 1 / SAMPLE_RATE_HZ) / 2
        self._links_s = link_count * run.plan.scenario.links.round_trip_ms / 2000
        self._reachability = Reachability(run.history)
        self._records = {kind: sorted(run.select_records(kind), key=_get_time) for kind in _TRACED_TYPES}

    def trace_quake(self, quake_index):
        """Return the figures of a quake by name, or None if no subscriber had an alert for it."""
        quake = self._run.history.quakes[quake_index]
        first_p_time = min(quake.p_arrival_times)
        times = self._find_delivery_times(first_p_time)
        if "subscriber" not in times:
            return None
        reports = [
            report
            for report in self._select(records.Reported, first_p_time, times["subscriber"])
            if _read_observation(report).arrival_time > first_p_time - EARLY_ARRIVAL_S_MAX
        ]
        floor_time = self._find_floor_time(reports, first_p_time, times["subscriber"])
        total_s, floor_s = times["subscriber"] - first_p_time, floor_time - first_p_time + self._links_s
        picker_s, transport_s = self._measure_pick_delays(quake, reports, floor_time)
        proposal_time, accept_time = (
            self._find_send_time(name, first_p_time, times["any"])
            for name in ("proposal_sent", "accept_sent")
        )
        travel_s = np.array(quake.p_arrival_times) - quake.origin_time
        warning_s = quake.origin_time + travel_s * P_VELOCITY_KM_S / S_VELOCITY_KM_S - times["subscriber"]
        return {
            "first P to first subscriber": total_s,
            "floor": floor_s,
            "ratio to the floor": total_s / floor_s,
            "wave travel until the rule confirms": floor_time - first_p_time - picker_s,
            "trigger": picker_s,
            "sample block (mean, derived)": self._block_wait_s,
            **transport_s,
            "association": proposal_time - floor_time - self._block_wait_s - sum(transport_s.values()),
            "second proposal, link to the leader": accept_time - proposal_time,
            "votes": times["any"] - accept_time,
            "link to a gateway": times.get("gateway", math.nan) - times["any"],
            "gateway to subscriber": times["subscriber"] - times.get("gateway", math.nan),
            "residents not warned before the S-wave": np.mean(warning_s <= 0),
            "the same, with 1 s of fan-out": np.mean(warning_s <= 1),
        }

    def _select(self, kind, start_time, end_time):
        items = self._records[kind]
        start, end = (bisect.bisect(items, time, key=_get_time) for time in (start_time, end_time))
        return items[start:end]

    def _find_delivery_times(self, first_p_time):
        """Return when a new event ID first reached any member, and the first member of each role."""
        earlier = self._select(records.Delivered, first_p_time - 3 * ALERT_WINDOW_S, first_p_time)
        known_ids, times = {item.alert.event_id for item in earlier}, {}
        for item in self._select(records.Delivered, first_p_time, first_p_time + ALERT_WINDOW_S):
            if item.alert.event_id not in known_ids:
                times.setdefault("any", item.time)
                times.setdefault(self._run.plan.roles[item.member], item.time)
        return times

    def _find_send_time(self, name, start_time, end_time):
        sent = self._select(records.Hop, start_time, end_time)
        return next((item.time for item in sent if item.name == name), math.nan)

    def _find_floor_time(self, reports, first_p_time, alert_time):
        plan = self._run.plan
        offline_nodes = np.flatnonzero(
            [
                bool(self._reachability.get_outages(node_id, first_p_time, first_p_time))
                for node_id in plan.member_ids[: plan.node_count]
            ]
        )
        unreachable = set(offline_nodes.tolist())
        inputs = [
            (self._get_sample_time(report), _read_observation(report))
            for report in reports
            if report.member not in unreachable
        ]
        end_time = min(alert_time, first_p_time + TRACE_S_MAX)
        time = find_confirmation_time(plan.roster, inputs, offline_nodes, end_time)
        # A live associator with part of the picks can confirm first, which then bounds the floor.
        time = np.fmin(time, self._find_send_time("proposal_sent", first_p_time, end_time))
        return time if time < math.inf else math.nan

    def _get_sample_time(self, report):
        return report.time - report.lag_s - self._block_wait_s

    def _measure_pick_delays(self, quake, reports, end_time):
        """Return the median picker delay and transport delays of the picks triggered before `end_time`."""
        first_p_time = min(quake.p_arrival_times)
        triggers = [
            report
            for report in reports
            if self._get_sample_time(report) <= end_time and not _read_observation(report).duration_s
        ]
        hop_times = defaultdict(list)
        for hop in self._select(records.Hop, first_p_time, first_p_time + TRACE_S_MAX):
            hop_times[hop.name, hop.node_index].append(hop.time)
        # The median of three aggregators is the second, whose report makes the pick count.
        names = ("report_received", "summary_sent", "summary_received")
        paths = [
            [report.time, *(_compute_median(hop_times[name, report.member]) for name in names)]
            for report in reports
            if (names[-1], report.member) in hop_times and not _read_observation(report).duration_s
        ]
        hops_s = np.diff(np.reshape(paths, (-1, len(names) + 1))).T
        picker_s = [self._get_sample_time(item) - quake.p_arrival_times[item.member] for item in triggers]
        return _compute_median(picker_s), {
            "node: wait for a core, pick, sign": _compute_median([report.lag_s for report in triggers]),
            "link to the aggregators": _compute_median(hops_s[0]),
            "aggregator": _compute_median(hops_s[1]),
            "link to the associators, and their queue": _compute_median(hops_s[2]),
        }


def _read_observation(report):
    return unpack_observation(report.observation, round(report.time * 1000))


def _compute_median(values):
    finite = [value for value in values if math.isfinite(value)]
    return float(np.median(finite)) if finite else math.nan
