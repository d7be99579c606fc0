"""Holds the millions of grouped residents to the deadlines of a single subscriber. Each group is an array."""

import functools
import itertools
import math
from collections.abc import Callable, Iterator, Sequence

import numpy as np

from quakemesh.formats.timestamps import format_time
from quakemesh.seismology.types import FloatArray, IndexArray
from quakemesh.simulation.checker import strong_shaking
from quakemesh.simulation.checker.detection import SLOW_WARNING_DELAY_S_MAX, find_warning_deadline
from quakemesh.simulation.checker.ground_truth import GroundTruth, QuakeTruth
from quakemesh.simulation.checker.verdict import Verdict
from quakemesh.simulation.cluster.alarms import QuakeAlarms, list_receivers
from quakemesh.simulation.plan import Plan

_WARNING_KINDS = ("slow_warning", "late_warning", "unwarned_subscriber")
_ALARM_KINDS = ("slow_alarm", "late_alarm", "unalarmed_receiver")

_Routes = list[tuple[str, str]]
"""The IDs of each chained gateway that a group's pages use, and of each of its upstreams."""


def check_group_warnings(
    plan: Plan, truth: GroundTruth, quakes: Sequence[QuakeAlarms], verdict: Verdict
) -> None:
    """Each resident must get a version when it is due at a member gateway that serves the group."""
    for alarms, (group, rows) in itertools.product(quakes, _list_group_rows(plan)):
        if (quake := alarms.quake).expect_alert:
            find_deadline = functools.partial(find_warning_deadline, truth, quake)
            deadline = _find_first_deadline(truth, quake, _list_routes(plan, group), find_deadline)
            if deadline < math.inf:
                delays_s = alarms.warning_times[rows] - deadline
                _add_violations(verdict, _WARNING_KINDS, delays_s, plan.member_ids[group], quake)


def check_group_alarms(
    plan: Plan, truth: GroundTruth, quakes: Sequence[QuakeAlarms], verdict: Verdict
) -> None:
    """Each resident who shakes must be alarmed, by the rule of `check_strong_shaking`."""
    homes = np.array(list(map(plan.get_home_node, list_receivers(plan).tolist())))
    for alarms in quakes:
        if (shaking := (quake := alarms.quake).quake.shaking) is None:
            continue
        p_times = np.array(quake.quake.p_arrival_times)
        due_times = np.full(len(p_times), math.inf)
        due_times[list(shaking.alarm_delays_s)] = list(shaking.alarm_delays_s.values())
        due_times += p_times + strong_shaking.ALARM_DELAY_S_MAX
        alarm_times = _find_alarm_times(quakes, p_times[homes] - strong_shaking.ALARM_DURATION_S)
        find_deadline = functools.cache(
            functools.partial(strong_shaking.find_due_time, truth, quake, shaking)
        )
        for group, rows in _list_group_rows(plan):
            deadlines, times = due_times[homes[rows]], alarm_times[rows]
            routes = _list_routes(plan, group)
            late_homes, inverse = np.unique(homes[rows][is_late := times > deadlines], return_inverse=True)
            # Only for these does the slower rule matter, which asks whether enough sites around them shook.
            late_deadlines = [
                _find_first_deadline(truth, quake, routes, functools.partial(find_deadline, home=home))
                for home in late_homes.tolist()
            ]
            deadlines[is_late] = np.array(late_deadlines)[inverse]
            verdict.checked_count += int((is_due := np.isfinite(deadlines)).sum())
            delays_s = times[is_due] - deadlines[is_due]
            _add_violations(verdict, _ALARM_KINDS, delays_s, plan.member_ids[group], quake)


def _find_alarm_times(quakes: Sequence[QuakeAlarms], start_times: FloatArray) -> FloatArray:
    """Return each receiver's first alarm from its one of `start_times`, for whichever quake."""
    times = np.full(len(start_times), math.inf)
    for alarms in quakes:
        np.minimum(times, alarms.alarm_times, out=times, where=alarms.alarm_times >= start_times)
    return times


def _list_group_rows(plan: Plan) -> Iterator[tuple[int, IndexArray]]:
    receivers = list_receivers(plan)
    for group, subscribers in plan.resident_groups.items():
        yield group, receivers.searchsorted(subscribers.start) + np.arange(len(subscribers))


def _list_routes(plan: Plan, group: int) -> _Routes:
    return [
        (plan.member_ids[gateway], plan.member_ids[upstream])
        for gateway in plan.list_chained_gateways(group)
        for upstream in plan.list_gateways(gateway)
    ]


def _find_first_deadline(
    truth: GroundTruth, quake: QuakeTruth, routes: _Routes, find_deadline: Callable[[str], float]
) -> float:
    """Return the earliest deadline of an upstream whose chained gateway keeps running until then."""
    deadlines = {key: find_deadline(key) for key in {upstream_id for _, upstream_id in routes}}
    for gateway_id, upstream_id in sorted(routes, key=lambda route: deadlines[route[1]]):
        deadline = deadlines[upstream_id]
        if deadline == math.inf or not truth.reachability.get_outages(
            gateway_id, quake.first_p_time, deadline
        ):
            return deadline
    return math.inf


def _add_violations(
    verdict: Verdict, kinds: tuple[str, str, str], delays_s: FloatArray, group_id: str, quake: QuakeTruth
) -> None:
    """`kinds` are for the residents whose delay past the deadline is short, long and infinite."""
    name = f"the quake at {format_time(quake.quake.origin_time)}"
    delays_s = delays_s[delays_s > 0]
    kind_indexes = (delays_s > SLOW_WARNING_DELAY_S_MAX).astype(int) + np.isinf(delays_s)
    for index, kind in enumerate(kinds):
        if len(selected_s := delays_s[kind_indexes == index]):
            result = "missed" if np.isinf(selected_s[0]) else f"were up to {selected_s.max():.1f} s late for"
            verdict.add_violation(kind, f"{len(selected_s)} of {group_id} {result} {name}")
