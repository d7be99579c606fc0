"""The content of `report.json`."""

import itertools
import math
from collections import Counter, defaultdict
from typing import Any

import numpy as np

from quakemesh.formats.timestamps import format_time
from quakemesh.simulation.checker.check import CheckResult
from quakemesh.simulation.checker.ground_truth import GroundTruth, QuakeTruth
from quakemesh.simulation.checker.measurements import measure_latencies, measure_outcome, summarize_values
from quakemesh.simulation.cluster import records
from quakemesh.simulation.cluster.alarms import QuakeAlarms, list_sounding_versions, summarize_alarms
from quakemesh.simulation.cluster.run_history import RecordedRun
from quakemesh.simulation.scenario import OfflineFault

Report = dict[str, Any]

_SATURATED_CPU_SHARE = 0.95
_COMMITTEE_HOPS = ("proposal_sent", "accept_sent")


def build_report(
    run: RecordedRun, result: CheckResult, alarms: list[QuakeAlarms], process_count: int, block_s: float
) -> Report:
    plan, truth, history = run.plan, result.truth, run.history
    errors = [
        f"{plan.member_ids[item.member]}: {item.message}" for item in run.select_records(records.Failure)
    ]
    quakes = [_describe_quake(run, truth, quake_alarms) for quake_alarms in alarms]
    loads = [
        load
        for load in run.select_records(records.Load)
        if 0 < load.time - run.start_time <= plan.scenario.duration_s
    ]
    live_picks = [observed for observed in history.picks if observed.true_arrival_time >= run.start_time]
    return {
        "passed": not (errors or result.violations or run.lost_hosts) and history.catalog_picks is not None,
        "verdicts": result.verdicts,
        "error_count": len(errors),
        "errors": errors[:20],
        "seed": plan.settings.seed,
        "layout": plan.settings.layout,
        "node_count": plan.node_count,
        "subscriber_count": plan.settings.subscriber_count,
        "process_count": process_count,
        "host_count": run.host_count,
        "lost_hosts": run.lost_hosts,
        "block_s": block_s,
        "cpu_share": summarize_values(load.cpu_share for load in loads),
        "memory_share": summarize_values(load.memory_share for load in loads),
        "cpu_saturated_s": round(
            sum(load.interval_s for load in loads if load.cpu_share > _SATURATED_CPU_SHARE) / run.host_count,
            1,
        ),
        "start_time": format_time(run.start_time),
        "duration_s": plan.scenario.duration_s,
        "event_count": len(truth.first_receipts),
        "catalog_only_event_count": len(
            (history.catalog_statuses or {}).keys() - truth.first_receipts.keys()
        ),
        "latencies_s": {
            name: summarize_values(quake["latencies_s"][name] for quake in quakes)
            for name in (quakes[0]["latencies_s"] if quakes else ())
        },
        "alarms": summarize_alarms(alarms),
        "picks": {
            "saved_count": sum(observed.saved_time is not None for observed in history.picks),
            "catalog_count": len(history.catalog_picks or ()),
            "peak_per_s": _measure_peak_rate([pick.emitted_time for pick in live_picks]),
            "arrival_to_emission_s": summarize_values(
                pick.emitted_time - pick.true_arrival_time for pick in live_picks
            ),
            "emission_to_save_s": summarize_values(
                pick.saved_time - pick.emitted_time for pick in live_picks if pick.saved_time
            ),
            "distance_to_peer_km": _measure_pick_travel(run, truth),
        },
        "backlog": _describe_backlog(run),
        "bursts": _describe_bursts(run, truth),
        "messages": _count_messages(run),
        "roles": _describe_roles(run),
        "quakes": quakes,
    }


def _describe_quake(run: RecordedRun, truth: GroundTruth, alarms: QuakeAlarms) -> Report:
    quake = alarms.quake
    return {
        "first_p_time": format_time(quake.first_p_time),
        "magnitude": round(quake.quake.magnitude, 2),
        "depth_km": round(quake.quake.depth_km, 1),
        "expect_alert": quake.expect_alert,
        **measure_outcome(truth, quake),
        "latencies_s": measure_latencies(truth, quake),
        "alarms": summarize_alarms([alarms]),
        "sounding_versions": list_sounding_versions(alarms),
        "stages_s": _trace_stages(run, quake),
    }


def _trace_stages(run: RecordedRun, quake: QuakeTruth) -> dict[str, float]:
    """Return the seconds from the first P arrival until each stage of the first alert was first reached."""
    if not quake.qualifications or not quake.receipts:
        return {}
    node_index = quake.qualifications[0].node_index
    times = {
        "wave_at_qualifying_node": quake.quake.p_arrival_times[node_index],
        "qualifying_pick": quake.p_picks[node_index].true_arrival_time,
        "qualifying_pick_emitted": quake.p_picks[node_index].emitted_time,
    }
    for hop in run.select_records(records.Hop):
        if hop.name in _COMMITTEE_HOPS and quake.first_p_time <= hop.time <= quake.receipts[0].received_time:
            times[hop.name] = min(times.get(hop.name, math.inf), hop.time)
    times["certified"] = quake.receipts[0].received_time
    for receipt in quake.receipts:
        if receipt.receiver_kind != "node":
            times.setdefault(f"{receipt.receiver_kind}_received", receipt.received_time)
    return {name: round(times[name] - quake.first_p_time, 3) for name in sorted(times, key=times.__getitem__)}


def _measure_pick_travel(run: RecordedRun, truth: GroundTruth) -> dict[str, float]:
    links = sorted(
        (truth.geometry.get_distance_km(stopped.member, peer), count)
        for stopped in run.select_records(records.Stopped)
        for peer, count in stopped.pick_peer_counts.items()
    )
    return summarize_values(itertools.chain.from_iterable(itertools.starmap(itertools.repeat, links)))


def _measure_peak_rate(times: list[float]) -> int:
    """Return the largest number of `times` within one second."""
    ordered = np.sort(times)
    return int((ordered.searchsorted(ordered + 1) - np.arange(len(ordered))).max(initial=0))


def _describe_backlog(run: RecordedRun) -> Report | None:
    reconnect_times = [
        applied.end_time
        for applied in run.faults
        if isinstance(applied.fault.spec, OfflineFault) and applied.fault.spec.backlog_pick_count
    ]
    received_times = [
        received_time
        for read in run.select_records(records.CatalogRead)
        for pick, received_time in zip(read.picks, read.received_times, strict=True)
        if pick.arrival_time < run.start_time
    ]
    if not reconnect_times or not received_times:
        return None
    return {
        "catalogued_pick_count": len(received_times),
        "reconnect_to_last_catalogued_s": round(max(received_times) - min(reconnect_times), 3),
    }


def _describe_bursts(run: RecordedRun, truth: GroundTruth) -> Report:
    bursts = run.plan.world.bursts
    intervals = [
        (run.start_time + burst.start_time, run.start_time + burst.start_time + burst.duration_s)
        for burst in bursts
    ]
    return {
        "count": len(bursts),
        "simultaneous_count": sum(
            sum(start < other_end and other_start < end for other_start, other_end in intervals) > 1
            for start, end in intervals
        ),
        "triggered_node_counts": [
            sum(truth.find_pick(node_index, *interval) is not None for node_index in burst.node_indexes)
            for burst, interval in zip(bursts, intervals, strict=True)
        ],
    }


def _count_messages(run: RecordedRun) -> Report:
    """A killed process reports nothing, so the counts cover the last boot of each member."""
    sent_counts: Counter[str] = Counter()
    counters: Counter[str] = Counter()
    for stopped in run.select_records(records.Stopped):
        sent_counts.update(stopped.sent_counts)
        counters.update(stopped.counters)
    return {
        "sent_count": sent_counts.total(),
        "sent_bytes": sum(stopped.sent_bytes for stopped in run.select_records(records.Stopped)),
        "sent_by_type": dict(sent_counts.most_common()),
        "member_counters": dict(sorted(counters.items())),
    }


def _describe_roles(run: RecordedRun) -> Report:
    """Each figure is for one member: that of a process with several members is divided among them."""
    values: defaultdict[str, defaultdict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    for usage in run.select_records(records.Usage):
        role = run.plan.roles[usage.member]
        if usage.member_count > 1 and role != "subscriber":
            role = "packed_node"
        for name in ("cpu_cores", "rss_mib", "pss_mib"):
            values[role][name].append(getattr(usage, name) / usage.member_count)
    for stopped in run.select_records(records.Stopped):
        values[run.plan.roles[stopped.member]]["sent_count"].append(sum(stopped.sent_counts.values()))
        values[run.plan.roles[stopped.member]]["sent_bytes"].append(stopped.sent_bytes)
    return {
        role: {name: summarize_values(samples) for name, samples in figures.items()}
        for role, figures in sorted(values.items())
    }
