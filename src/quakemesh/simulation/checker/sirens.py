"""The siren of each warned node sounds once for a quake, also if the node restarts."""

import math
from collections import defaultdict
from itertools import pairwise

from quakemesh.simulation.checker.detection import (
    SLOW_WARNING_DELAY_S_MAX,
    find_catch_up_deadline,
    is_warning_due,
    list_alert_holders,
)
from quakemesh.simulation.checker.ground_truth import PICK_AGE_S_MAX, GroundTruth, QuakeTruth
from quakemesh.simulation.checker.history import AlertRecord, Receipt, Sounding
from quakemesh.simulation.checker.verdict import Verdict

# A node needs this long to start its siren, and again to record that it did.
_ACTION_DELAY_S_MAX = 0.5
# A siren can also wait this long for a cancel command.
_SIREN_DELAY_S_MAX = 2 * _ACTION_DELAY_S_MAX


def check_sirens(truth: GroundTruth) -> Verdict:
    verdict = Verdict()
    if (soundings := truth.history.soundings) is None:
        return verdict
    for quake in truth.quakes:
        _check_quake(truth, quake, [item for item in soundings if item.event_id in quake.event_ids], verdict)
    return verdict


def _check_quake(truth: GroundTruth, quake: QuakeTruth, soundings: list[Sounding], verdict: Verdict) -> None:
    sound_times, warnings = defaultdict(list), defaultdict(list)
    for sounding in soundings:
        sound_times[sounding.node_id].append(sounding.time)
    for receipt in quake.receipts:
        if receipt.receiver_kind == "node" and receipt.alert.status == "active":
            warnings[receipt.receiver_id].append(receipt)
    for node_id in dict.fromkeys((*warnings, *sound_times)):
        verdict.checked_count += 1
        times, receipts = sorted(sound_times[node_id]), warnings[node_id]
        if not times and _must_sound(truth, quake, receipts):
            verdict.add_violation("silent_siren", f"{node_id} did not sound for {quake.event_ids}")
        if times and times[0] > (deadline := _find_siren_deadline(truth, receipts)):
            delay_s = times[0] - receipts[0].received_time
            message = f"{node_id} sounded for {quake.event_ids} {delay_s:.1f} s after its warning"
            is_slow = times[0] <= deadline + SLOW_WARNING_DELAY_S_MAX
            verdict.add_violation("slow_siren" if is_slow else "late_siren", message)
        if times and times[-1] > _find_siren_expiry(truth, quake, receipts, times[-1]):
            message = f"{node_id} sounded for {quake.event_ids} on picks over {PICK_AGE_S_MAX:g} s old"
            verdict.add_violation("stale_siren", message)
        if not all(_has_lost_history(truth, node_id, *pair) for pair in pairwise(times)):
            message = f"{node_id} sounded {len(times)} times for {quake.event_ids}"
            verdict.add_violation("repeated_siren", message)


def _must_sound(truth: GroundTruth, quake: QuakeTruth, receipts: list[Receipt]) -> bool:
    """Kills excuse silence only if one followed each receipt, and the node could not catch up afterwards."""
    # A version that expires as the command starts must not sound.
    receipts = [
        item
        for item in receipts
        if item.received_time + _ACTION_DELAY_S_MAX < _get_expiry_time(truth, item.alert)
    ]
    if not receipts:
        return False
    node_id = receipts[0].receiver_id
    if not all(_was_killed_after(truth, node_id, receipt.received_time) for receipt in receipts):
        return True
    start_time = receipts[-1].received_time + _ACTION_DELAY_S_MAX
    deadline = find_catch_up_deadline(truth, quake, list_alert_holders(truth, quake), node_id, start_time)
    return is_warning_due(truth, quake, node_id, deadline)


def _find_siren_deadline(truth: GroundTruth, receipts: list[Receipt]) -> float:
    """Return the earliest deadline of `receipts`. A pause restarts a receipt's delay, and a kill ends it."""
    deadlines = (
        truth.reachability.find_local_deadline(item.receiver_id, item.received_time, _SIREN_DELAY_S_MAX)
        for item in receipts
    )
    return min(deadlines, default=math.inf)


def _find_siren_expiry(truth: GroundTruth, quake: QuakeTruth, receipts: list[Receipt], time: float) -> float:
    """Return the latest expiry among the `receipts` until `time`.

    A node can sound before its receipt is recorded. Without any, all versions of `quake` count.
    """
    held_receipts = [item for item in receipts if item.received_time <= time] or quake.receipts
    alerts = {item.alert for item in held_receipts if item.alert.quorum}
    return max((_get_expiry_time(truth, alert) for alert in alerts), default=math.inf)


def _get_expiry_time(truth: GroundTruth, alert: AlertRecord) -> float:
    return min(map(truth.get_true_arrival_time, alert.quorum), default=math.inf) + PICK_AGE_S_MAX


def _was_killed_after(truth: GroundTruth, node_id: str, time: float) -> bool:
    return bool(truth.reachability.get_outages(node_id, time, time + _ACTION_DELAY_S_MAX, ("kill",)))


def _has_lost_history(truth: GroundTruth, node_id: str, sound_time: float, next_time: float) -> bool:
    return _was_killed_after(truth, node_id, sound_time) or any(
        loss.node_id == node_id
        and loss.start_time - _ACTION_DELAY_S_MAX <= sound_time <= loss.end_time <= next_time
        for loss in truth.history.disk_losses
    )
