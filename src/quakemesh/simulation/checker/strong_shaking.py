"""Strong shaking always alarms, whichever event the detector assigns it to."""

import math
import struct
from collections import defaultdict
from collections.abc import Sequence
from itertools import product

import numpy as np

from quakemesh.formats.timestamps import format_time
from quakemesh.seismology.types import FloatArray, Station
from quakemesh.simulation.checker.detection import DELIVERY_WINDOW_S, SLOW_WARNING_DELAY_S_MAX, is_warning_due
from quakemesh.simulation.checker.geometry import (
    QUORUM_DISTANCE_KM_MAX,
    QUORUM_NODE_COUNT,
    compute_distances_km,
    compute_positions_km,
)
from quakemesh.simulation.checker.ground_truth import (
    ALERT_LATENCY_S_MAX,
    PICK_AGE_S_MAX,
    GroundTruth,
    QuakeTruth,
)
from quakemesh.simulation.checker.history import AlertRecord, TrueShaking
from quakemesh.simulation.checker.verdict import Verdict

ALARM_INTENSITY = 4.0
"""The default threshold of a receiver."""
STRONG_INTENSITY = 4.5
"""Shaking that rounds to V. The margin allows for the error with which a node measures it."""

ALARM_DELAY_S_MAX = ALERT_LATENCY_S_MAX + DELIVERY_WINDOW_S
# An alarm for an earlier quake also serves one whose P wave follows within this time.
ALARM_DURATION_S = 30.0
_NEIGHBOR_SITE_COUNT = 8

# The signed format of an area. The checker deliberately shares no code with the receivers that it judges.
_ZONE = struct.Struct(">hh14B")
_ZONE_DISTANCES_KM = (0, 3, 6, 10, 15, 22, 32, 46, 66, 94, 135, 200, 380, 1000)
_CENTER_STEPS_PER_DEGREE, _STEPS_PER_INTENSITY = 50, 25


def compute_alarm_mask(alert: AlertRecord, stations: Sequence[Station]) -> list[bool]:
    """Return whether `alert` forecasts `ALARM_INTENSITY` at each of `stations`."""
    positions_km = compute_positions_km(
        [station.latitude for station in stations], [station.longitude for station in stations]
    )
    mask = np.zeros(len(stations), np.bool_)
    for latitude, longitude, *codes in _ZONE.iter_unpack(alert.alarm_area):
        center_km = compute_positions_km(*np.divide((latitude, longitude), _CENTER_STEPS_PER_DEGREE))
        distances_km = compute_distances_km(positions_km, center_km)
        mask |= (
            np.interp(distances_km, _ZONE_DISTANCES_KM, codes, right=0)
            >= ALARM_INTENSITY * _STEPS_PER_INTENSITY
        )
    return list(mask.tolist())


def check_strong_shaking(truth: GroundTruth) -> Verdict:
    """Judge each node and subscriber that itself shakes at `ALARM_INTENSITY`."""
    verdict, node_indexes = Verdict(), truth.geometry.node_indexes
    if not (quakes := [(quake, shaking) for quake in truth.quakes if (shaking := quake.quake.shaking)]):
        return verdict
    homes = node_indexes | {key: node_indexes[value] for key, value in truth.history.subscriber_homes.items()}
    alarm_times = _collect_alarm_times(truth, homes)
    for quake, shaking in quakes:
        name = f"the M{quake.quake.magnitude:.1f} quake at {format_time(quake.quake.origin_time)}"
        for receiver_id, home in homes.items():
            p_time = quake.quake.p_arrival_times[home]
            if (shaken_time := p_time + shaking.alarm_delays_s.get(home, math.inf)) == math.inf:
                continue
            times = (time for time in alarm_times[receiver_id] if time >= p_time - ALARM_DURATION_S)
            if (alarm_time := min(times, default=math.inf)) <= shaken_time + ALARM_DELAY_S_MAX:
                verdict.checked_count += 1
                continue
            if (deadline := find_due_time(truth, quake, shaking, receiver_id, home)) == math.inf:
                continue
            verdict.checked_count += 1
            if alarm_time == math.inf:
                verdict.add_violation("unalarmed_receiver", f"{receiver_id} was never alarmed for {name}")
            elif (delay_s := alarm_time - deadline) > 0:
                kind = "late_alarm" if delay_s > SLOW_WARNING_DELAY_S_MAX else "slow_alarm"
                verdict.add_violation(kind, f"the alarm of {receiver_id} for {name} was {delay_s:.1f} s late")
    return verdict


def find_due_time(
    truth: GroundTruth, quake: QuakeTruth, shaking: TrueShaking, receiver_id: str, home: int
) -> float:
    """Return when the shaking at the node `home` must have alarmed `receiver_id`, or infinity."""
    deadline = _find_alarm_deadline(truth, quake, shaking, receiver_id, home)
    is_excused = deadline > truth.history.end_time or _is_cancelled(truth, quake, receiver_id, deadline)
    return math.inf if is_excused else deadline


def _is_cancelled(truth: GroundTruth, quake: QuakeTruth, receiver_id: str, deadline: float) -> bool:
    """Only the operator may withhold an alarm."""
    is_ordered = not set(quake.event_ids).isdisjoint(truth.history.cancelled_event_ids)
    return is_ordered and not is_warning_due(truth, quake, receiver_id, deadline)


def _collect_alarm_times(truth: GroundTruth, homes: dict[str, int]) -> defaultdict[str, list[float]]:
    """Return when each warning of each receiver first had a live version that alarms at its position."""
    masks: dict[AlertRecord, list[bool]] = {}
    times: dict[tuple[str, str], float] = {}
    for receipt in truth.receipts:
        alert, key = receipt.alert, (receipt.receiver_id, receipt.warning_id)
        if alert.status != "active" or receipt.receiver_id not in homes or key in times:
            continue
        if alert not in masks:
            masks[alert] = compute_alarm_mask(alert, truth.history.stations)
        if masks[alert][homes[receipt.receiver_id]] and all(
            receipt.received_time - truth.get_true_arrival_time(pick) <= PICK_AGE_S_MAX
            for pick in alert.quorum
        ):
            times[key] = receipt.received_time
    alarm_times = defaultdict(list)
    for (receiver_id, _), time in times.items():
        alarm_times[receiver_id].append(time)
    return alarm_times


def _find_alarm_deadline(
    truth: GroundTruth, quake: QuakeTruth, shaking: TrueShaking, receiver_id: str, home: int
) -> float:
    """Return when the alarm is due, or infinity.

    That is after the receiver shakes, and a quorum at half of its nearest connected sites shakes strongly.
    In a dense network, a few sites on soft ground form a quorum for any quake, so the share matters.
    """
    geometry, stations, p_times = truth.geometry, truth.history.stations, quake.quake.p_arrival_times
    distances_km: FloatArray = compute_distances_km(geometry.positions_km, geometry.positions_km[home])
    nearby = np.flatnonzero(distances_km <= QUORUM_DISTANCE_KM_MAX)
    nodes = nearby[distances_km[nearby].argsort(kind="stable")].tolist()
    start_time = p_times[home] + shaking.alarm_delays_s[home]

    def get_strong_time(node: int) -> float:
        return max(start_time, p_times[node] + shaking.strong_delays_s.get(node, math.inf))

    def select_neighbors(time: float) -> list[int]:
        site_ids, neighbors = set[str](), []
        for node in nodes:
            if len(site_ids | {stations[node].site_id}) > _NEIGHBOR_SITE_COUNT:
                break
            interval = (min(p_times[node], p_times[home]), time + ALARM_DELAY_S_MAX)
            if p_times[node] < math.inf and _is_connected(
                truth, stations[node].node_id, receiver_id, interval
            ):
                site_ids.add(stations[node].site_id)
                neighbors.append(node)
        return neighbors

    time = start_time
    while time < math.inf and _is_receiving(truth, receiver_id, (p_times[home], time + ALARM_DELAY_S_MAX)):
        neighbors = select_neighbors(time)
        strong = [node for node in neighbors if get_strong_time(node) <= time]
        strong_count, site_count = (
            len({stations[node].site_id for node in group}) for group in (strong, neighbors)
        )
        if 2 * strong_count >= site_count and geometry.has_quorum(strong):
            deadline = time + ALARM_DELAY_S_MAX
            return math.inf if _is_alert_forbidden(truth, neighbors, deadline) else deadline
        time = min((later for later in map(get_strong_time, neighbors) if later > time), default=math.inf)
    return math.inf


def _is_alert_forbidden(truth: GroundTruth, nodes: list[int], deadline: float) -> bool:
    """Return whether just four `nodes` are connected, and all have picked, but not as one wave."""
    if len(nodes) > QUORUM_NODE_COUNT:
        return False
    times: dict[str, list[float]] = {truth.geometry.node_ids[node]: [] for node in nodes}
    for item in truth.history.picks:
        if item.pick.node_id in times and deadline - PICK_AGE_S_MAX < item.emitted_time <= deadline:
            times[item.pick.node_id].append(item.pick.arrival_time)
    return all(times.values()) and not any(
        truth.geometry.has_quorum(nodes, dict(zip(nodes, choice, strict=True)))
        for choice in product(*times.values())
    )


def _is_receiving(truth: GroundTruth, receiver_id: str, interval: tuple[float, float]) -> bool:
    reachability = truth.reachability
    return not reachability.get_outages(receiver_id, *interval) and not any(
        item.is_enrolling for item in reachability.get_exemptions(receiver_id, *interval)
    )


def _is_connected(truth: GroundTruth, node_id: str, receiver_id: str, interval: tuple[float, float]) -> bool:
    """Return whether the shaking at `node_id` was evidence that could reach `receiver_id` in `interval`."""
    reachability = truth.reachability
    if node_id in truth.history.stalled_sensor_node_ids or reachability.get_exemptions(node_id, *interval):
        return False
    return any(
        reachability.is_reachable(node_id, member_id, *interval)
        and not reachability.get_outages(member_id, *interval)
        for member_id in truth.history.subscriber_gateways.get(receiver_id, (receiver_id,))
    )
