"""Promise 4: one event ID for each quake and connected partition, increasing versions, and timely merges."""

import math
from collections import defaultdict
from itertools import combinations, permutations

import msgspec

from quakemesh.simulation.checker.catalog_events import check_catalog_events
from quakemesh.simulation.checker.ground_truth import (
    ALERT_LATENCY_S_MAX,
    CATCH_UP_WINDOW_S,
    GroundTruth,
    QuakeTruth,
    get_latest_versions,
)
from quakemesh.simulation.checker.history import CATALOG_ID, AlertRecord, Receipt
from quakemesh.simulation.checker.verdict import Verdict

MERGE_DELAY_S_MAX = 60.0

_TIMEOUT_S_MIN = 0.2
_RECOVERY_S_MAX = 120.0


def check_uniqueness(truth: GroundTruth) -> Verdict:
    verdict = Verdict(checked_count=len(truth.receipts))
    _check_versions(truth, verdict)
    check_catalog_events(truth, verdict)
    for quake in truth.quakes:
        _check_warnings(truth, quake, verdict)
        for first, second in combinations(
            (truth.first_receipts[event_id] for event_id in quake.event_ids), 2
        ):
            if any(
                is_avoidable(truth, quake, first, second)
                for is_avoidable in (_were_issuers_connected, _had_received_first_id, _have_one_issuer)
            ):
                event_ids = f"{first.alert.event_id} and {second.alert.event_id}"
                verdict.add_violation(
                    "duplicate_id", f"one committee or connected partition issued both {event_ids}"
                )
        _check_merges(truth, quake, verdict)
        _check_cancellation(truth, quake, verdict)
    return verdict


def measure_merge_delays(truth: GroundTruth, quake: QuakeTruth) -> dict[str, float]:
    """Return the seconds without a fault until each receiver of a duplicate ID saw it merged, or infinity."""
    if not (duplicate_ids := _find_duplicate_ids(quake)):
        return {}
    active_times: dict[tuple[str, str], float] = {}
    merged_times: dict[tuple[str, str], float] = {}
    for receipt in quake.receipts:
        key = (receipt.receiver_id, receipt.alert.event_id)
        if receipt.alert.status != "active":
            merged_times.setdefault(key, receipt.received_time)
        elif receipt.alert.event_id in duplicate_ids:
            active_times[key] = receipt.received_time
    delays_s: dict[str, float] = {}
    for key, active_time in active_times.items():
        receiver_id, merged_time = key[0], merged_times.get(key, math.inf)
        intervals = _list_healed_intervals(truth, quake, receiver_id)
        if not _measure_overlap_s(intervals, truth.history.end_time):
            continue
        kills = truth.reachability.get_outages(receiver_id, active_time, merged_time, ("kill",))
        if all(_measure_overlap_s(intervals, kill.start_time) >= MERGE_DELAY_S_MAX for kill in kills):
            delay_s = math.inf if merged_time == math.inf else _measure_overlap_s(intervals, merged_time)
            delays_s[receiver_id] = max(delays_s.get(receiver_id, 0.0), delay_s)
    return delays_s


def measure_catalog_merge_delay(truth: GroundTruth, quake: QuakeTruth) -> float | None:
    """Return the seconds without a fault until the catalog's last merge of a duplicate ID, if it had any."""
    merge_times = truth.history.catalog_merge_times
    if not (merged_ids := _find_duplicate_ids(quake) & merge_times.keys()):
        return None
    last_merge_time = max(merge_times[event_id] for event_id in merged_ids)
    return _measure_overlap_s(_list_healed_intervals(truth, quake, CATALOG_ID), last_merge_time)


def _measure_overlap_s(intervals: list[tuple[float, float]], end_time: float) -> float:
    return sum((min(last, end_time) - first for first, last in intervals if first < end_time), 0.0)


def _find_duplicate_ids(quake: QuakeTruth) -> set[str]:
    latest = get_latest_versions(quake.network_receipts)
    return set(latest) - set([event_id for event_id, alert in latest.items() if alert.status != "merged"][:1])


def _list_healed_intervals(
    truth: GroundTruth, quake: QuakeTruth, receiver_id: str
) -> list[tuple[float, float]]:
    """A further fault suspends the time for a merge, and does not restart it."""
    firsts = [truth.first_receipts[event_id] for event_id in quake.network_event_ids]
    last_issue_time = max(first.received_time for first in firsts)
    issuer_ids = {member for first in firsts for member in first.alert.committee}
    # An issuer postpones the deadline only if its outage can have caused the second ID, and it returns.
    failed_ids = {
        member
        for member in issuer_ids
        if truth.reachability.get_outages(member, quake.first_p_time, last_issue_time)
        and not _is_down_at_end(truth, member)
    }
    path = {receiver_id, *truth.history.subscriber_gateways.get(receiver_id, ())}
    return truth.reachability.list_healthy_intervals(failed_ids | path, issuer_ids, last_issue_time)


def _is_down_at_end(truth: GroundTruth, member_id: str) -> bool:
    return bool(truth.reachability.get_outages(member_id, truth.history.end_time, math.inf))


def _check_versions(truth: GroundTruth, verdict: Verdict) -> None:
    contents: dict[tuple[str, int], AlertRecord] = {}
    for alert in dict.fromkeys(receipt.alert for receipt in truth.receipts):
        # A later epoch may certify the same version again.
        content = msgspec.structs.replace(alert, committee=(), is_emergency=False)
        if contents.setdefault((alert.event_id, alert.version), content) != content:
            message = f"event {alert.event_id} version {alert.version} has two contents"
            verdict.add_violation("conflicting_version", message)
    latest: dict[tuple[str, str], Receipt] = {}
    for receipt in truth.history.receipts:
        alert, key = receipt.alert, (receipt.receiver_id, receipt.alert.event_id)
        if (previous := latest.get(key)) and not _may_follow(truth, previous, receipt):
            verdict.add_violation(
                "version_regression",
                f"{receipt.receiver_id} received event {alert.event_id} version {alert.version} "
                f"after version {previous.alert.version}",
            )
        latest[key] = receipt


def _may_follow(truth: GroundTruth, previous: Receipt, receipt: Receipt) -> bool:
    """A restarted receiver may get its last version again. Only a lost disk excuses an older one."""
    if receipt.alert.version > previous.alert.version:
        return True
    receiver_id, times = receipt.receiver_id, (previous.received_time, receipt.received_time)
    if receipt.alert.version == previous.alert.version:
        return len({truth.reachability.count_kills(receiver_id, time) for time in times}) > 1
    return any(
        loss.node_id == receiver_id and loss.start_time <= times[0] <= loss.end_time <= times[1]
        for loss in truth.history.disk_losses
    )


def _check_warnings(truth: GroundTruth, quake: QuakeTruth, verdict: Verdict) -> None:
    """A restarted receiver can name its warning after another ID. `check_sirens` spans restarts."""
    warning_ids = defaultdict(set)
    for receipt in quake.receipts:
        if receipt.alert.status == "active":
            boot_index = truth.reachability.count_kills(receipt.receiver_id, receipt.received_time)
            warning_ids[receipt.receiver_id, boot_index].add(receipt.warning_id)
    for (receiver_id, _), ids in warning_ids.items():
        if len(ids) > 1:
            verdict.add_violation(
                "warned_twice", f"{receiver_id} had the warnings {sorted(ids)} for one quake"
            )


def _check_cancellation(truth: GroundTruth, quake: QuakeTruth, verdict: Verdict) -> None:
    is_ordered = not set(quake.event_ids).isdisjoint(truth.history.cancelled_event_ids)
    for alert in get_latest_versions(quake.receipts).values():
        if alert.status == "cancelled" and not is_ordered:
            message = f"event {alert.event_id} of a true quake was cancelled without an order"
            verdict.add_violation("wrong_cancellation", message)
        elif alert.status == "active" and is_ordered:
            verdict.add_violation(
                "uncancelled_id", f"event {alert.event_id} is active after its quake was cancelled"
            )


def _were_issuers_connected(truth: GroundTruth, quake: QuakeTruth, first: Receipt, second: Receipt) -> bool:
    """Return whether most members of each ID's committee could reach a majority of the other committee.

    The loss of a majority for a timeout cannot be distinguished from a partition, and is judged as one. It
    excuses a second ID only until the issuer has had `CATCH_UP_WINDOW_S` to learn of the first.
    """
    # An ID that is first received as merged or cancelled was issued at an unknown earlier time.
    window_s = CATCH_UP_WINDOW_S if second.alert.status == "active" else math.inf
    interval = (max(quake.first_p_time, second.received_time - window_s), second.received_time)

    def has_lost_majority(source_ids: tuple[str, ...], committee: tuple[str, ...]) -> bool:
        losses_s = [
            truth.reachability.measure_majority_loss_s(committee, source_id, *interval)
            for source_id in source_ids
        ]
        return 2 * sum(loss_s >= _TIMEOUT_S_MIN for loss_s in losses_s) > len(source_ids)

    committees = (first.alert.committee, second.alert.committee)
    return not any(has_lost_majority(*pair) for pair in permutations(committees))


def _had_received_first_id(truth: GroundTruth, quake: QuakeTruth, first: Receipt, second: Receipt) -> bool:
    """Return whether every majority of the second ID's committee had a member that held the first ID.

    A vote can precede its certificate by `ALERT_LATENCY_S_MAX`. A later version has no known time of issue.
    """
    if second.alert.version > 1:
        return False
    committee = second.alert.committee
    holder_ids = {
        receipt.receiver_id
        for receipt in quake.receipts
        if receipt.alert.event_id == first.alert.event_id
        and receipt.receiver_id in committee
        and receipt.received_time <= second.received_time - ALERT_LATENCY_S_MAX
        and not truth.reachability.get_outages(
            receipt.receiver_id, receipt.received_time, second.received_time, ("kill",)
        )
    }
    return 2 * len(holder_ids) >= len(committee)


def _have_one_issuer(truth: GroundTruth, quake: QuakeTruth, first: Receipt, second: Receipt) -> bool:
    """Return whether one regular committee, whose majority kept its state, issued both IDs as new."""
    committee, interval = first.alert.committee, (quake.first_p_time - _RECOVERY_S_MAX, second.received_time)
    killed_count = sum(bool(truth.reachability.get_outages(item, *interval, ("kill",))) for item in committee)
    return 2 * killed_count < len(committee) and all(
        alert.committee == committee
        and alert.status == "active"
        and not (alert.is_emergency or alert.linked_event_ids)
        for alert in (first.alert, second.alert)
    )


def _check_merges(truth: GroundTruth, quake: QuakeTruth, verdict: Verdict) -> None:
    for alert in get_latest_versions(quake.receipts).values():
        if truth.event_quakes.get(alert.merged_into or alert.event_id, quake) is not quake:
            verdict.add_violation("wrong_merge", f"event {alert.event_id} was merged into a different quake")
    latest = get_latest_versions(quake.network_receipts)
    if latest and all(alert.merged_into in latest for alert in latest.values()):
        verdict.add_violation("merge_cycle", f"the events {quake.event_ids} are all merged into each other")
    for alert in latest.values():
        survivor = latest.get(alert.merged_into or "")
        if survivor and survivor.status == "active" and alert.event_id not in survivor.linked_event_ids:
            verdict.add_violation("unmerged_id", f"event {survivor.event_id} does not link {alert.event_id}")
    delays_s = measure_merge_delays(truth, quake)
    # An ID that the catalog never merged fails `check_catalog_events`.
    delays_s[CATALOG_ID] = measure_catalog_merge_delay(truth, quake) or 0.0
    for receiver_id, delay_s in delays_s.items():
        if delay_s == math.inf:
            verdict.add_violation("unmerged_id", f"{receiver_id} never saw {quake.event_ids} merged")
        elif delay_s > MERGE_DELAY_S_MAX:
            message = f"{receiver_id} saw {quake.event_ids} merged {delay_s:.1f} s after healing"
            verdict.add_violation("late_merge", message)
