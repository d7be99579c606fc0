"""Missed quakes and false alerts."""

import math

from quakemesh.formats.timestamps import format_time
from quakemesh.simulation.checker.ground_truth import (
    CATCH_UP_WINDOW_S,
    PICK_AGE_S_MAX,
    GroundTruth,
    QuakeTruth,
)
from quakemesh.simulation.checker.history import Receipt
from quakemesh.simulation.checker.reachability import INBOUND_OUTAGE, Side
from quakemesh.simulation.checker.verdict import Verdict

DELIVERY_WINDOW_S = 2.0
# A warning that is overdue by more than this has another kind, which no load of a test machine explains.
SLOW_WARNING_DELAY_S_MAX = 3.0


def could_receive_alert(truth: GroundTruth, quake: QuakeTruth, member_id: str) -> bool:
    """Return whether `member_id` stayed connected to the source of an alert for `quake` while it spread."""
    return find_warning_deadline(truth, quake, member_id) < math.inf


def find_warning_deadline(truth: GroundTruth, quake: QuakeTruth, member_id: str) -> float:
    """Return when a warning is due at `member_id`, or infinity if it did not stay connected until then."""
    reachability, deadline = truth.reachability, math.inf
    exemptions = reachability.get_exemptions(member_id, quake.first_p_time, quake.first_p_time)
    if not any(exemption.is_enrolling for exemption in exemptions):
        for first in map(truth.first_receipts.__getitem__, quake.event_ids):
            end_time = first.received_time + DELIVERY_WINDOW_S
            if reachability.is_reachable(
                member_id, first.receiver_id, quake.first_p_time, end_time, INBOUND_OUTAGE
            ):
                deadline = min(deadline, end_time)
    return deadline


def list_alert_holders(truth: GroundTruth, quake: QuakeTruth) -> list[Receipt]:
    """Return the first receipt of each ID, and that of the first member without outages on each side."""
    interval = (quake.first_p_time, quake.first_p_time + PICK_AGE_S_MAX)
    holders: dict[Side, Receipt] = {}
    for receipt in {item.receiver_id: item for item in reversed(quake.receipts)}.values():
        if receipt.receiver_kind != "subscriber" and not truth.reachability.get_outages(
            receipt.receiver_id, *interval
        ):
            side = truth.reachability.get_side(receipt.receiver_id, *interval)
            if receipt.received_time <= holders.get(side, receipt).received_time:
                holders[side] = receipt
    return [*map(truth.first_receipts.__getitem__, quake.event_ids), *holders.values()]


def find_catch_up_deadline(
    truth: GroundTruth,
    quake: QuakeTruth,
    holders: list[Receipt],
    member_id: str,
    start_time: float = -math.inf,
) -> float:
    """Return when a warning is due at `member_id` despite its faults, or infinity after the expiry.

    Only its contact with one of `holders` after `start_time` counts.
    """
    reachability = truth.reachability
    end_time = min(quake.first_p_time + PICK_AGE_S_MAX, truth.history.end_time)
    if any(
        item.is_enrolling for item in reachability.get_exemptions(member_id, quake.first_p_time, end_time)
    ):
        return math.inf
    deadline = min(
        (
            reachability.find_contact_time(
                member_id,
                holder.receiver_id,
                max(start_time, holder.received_time),
                end_time,
                CATCH_UP_WINDOW_S,
            )
            for holder in holders
            if max(start_time, holder.received_time) < end_time
        ),
        default=math.inf,
    )
    return deadline


def _find_reconnection_deadline(
    truth: GroundTruth, quake: QuakeTruth, holders: list[Receipt], subscriber_id: str
) -> float:
    """Return when a warning is due at `subscriber_id` despite its and its gateways' faults, or infinity."""
    end_time = min(quake.first_p_time + PICK_AGE_S_MAX, truth.history.end_time)
    return min(
        (
            truth.reachability.find_contact_time(
                subscriber_id, gateway_id, start_time, end_time, CATCH_UP_WINDOW_S
            )
            for gateway_id in truth.history.subscriber_gateways.get(subscriber_id, ())
            if (start_time := find_catch_up_deadline(truth, quake, holders, gateway_id)) < end_time
        ),
        default=math.inf,
    )


def _check_deadlines(
    truth: GroundTruth, quake: QuakeTruth, holders: list[Receipt], name: str, verdict: Verdict
) -> None:
    gateway_ids = truth.history.subscriber_gateways
    for kind in ("node", "gateway", "subscriber"):
        for receiver_id, time in quake.get_warning_times(kind).items():
            if (delay_s := time - quake.receipts[0].received_time) <= DELIVERY_WINDOW_S:
                continue
            member_ids = gateway_ids.get(receiver_id, [receiver_id])
            deadline = min(
                (find_warning_deadline(truth, quake, item) for item in member_ids), default=math.inf
            )
            if kind == "subscriber":
                catch_up_deadline = _find_reconnection_deadline(truth, quake, holders, receiver_id)
                if truth.reachability.get_outages(receiver_id, quake.first_p_time, deadline):
                    deadline = math.inf
            else:
                catch_up_deadline = find_catch_up_deadline(truth, quake, holders, receiver_id)
            message = f"{receiver_id} was warned of {name} {delay_s:.1f} s after its first alert"
            if time > (deadline := min(deadline, catch_up_deadline)) + SLOW_WARNING_DELAY_S_MAX:
                verdict.add_violation("late_warning", message)
            elif time > deadline:
                verdict.add_violation("slow_warning", message)


def is_warning_due(truth: GroundTruth, quake: QuakeTruth, member_id: str, deadline: float) -> bool:
    """Return whether `deadline` is finite, and no cancellation was on the side of `member_id` by then."""
    reachability = truth.reachability
    return deadline < math.inf and not any(
        reachability.is_on_side(member_id, reachability.get_side(receipt.receiver_id, time, time))
        for receipt in quake.cancellations
        if receipt.received_time <= deadline
        for time in (receipt.received_time, deadline)
    )


def _was_down_until_expiry(truth: GroundTruth, quake: QuakeTruth, member_id: str) -> bool:
    """Return whether one outage lasted from the first P until promise 3 forbids a first warning."""
    outages = truth.reachability.get_outages(member_id, quake.first_p_time, quake.first_p_time)
    return any(outage.end_time > quake.first_p_time + PICK_AGE_S_MAX for outage in outages)


def check_missed_quakes(truth: GroundTruth) -> Verdict:
    verdict = Verdict()
    for quake in truth.quakes:
        if not quake.expect_alert:
            continue
        verdict.checked_count += 1
        name = f"the M{quake.quake.magnitude:.1f} quake at {format_time(quake.quake.origin_time)}"
        warned_ids = {
            receipt.receiver_id for receipt in quake.network_receipts if receipt.alert.status == "active"
        }
        holders = list_alert_holders(truth, quake)
        if not warned_ids:
            verdict.add_violation("missed_quake", f"no alert was received for {name}")
        for subscriber_id, gateway_ids in truth.history.subscriber_gateways.items():
            if subscriber_id in warned_ids or _was_down_until_expiry(truth, quake, subscriber_id):
                continue
            deadline = _find_reconnection_deadline(truth, quake, holders, subscriber_id)
            if any(
                is_warning_due(truth, quake, gateway_id, find_warning_deadline(truth, quake, gateway_id))
                for gateway_id in gateway_ids
            ) or all(is_warning_due(truth, quake, item, deadline) for item in (subscriber_id, *gateway_ids)):
                verdict.add_violation("unwarned_subscriber", f"{subscriber_id} received no alert for {name}")
        if warned_ids and quake.receipts[0].received_time + DELIVERY_WINDOW_S <= truth.history.end_time:
            for node_id in dict.fromkeys((*truth.geometry.node_ids, *truth.history.gateway_ids)):
                station_ids = (node_id, *truth.history.former_station_ids.get(node_id, ()))
                if not warned_ids.isdisjoint(station_ids):
                    continue
                deadline = find_catch_up_deadline(truth, quake, holders, node_id)
                if is_warning_due(
                    truth, quake, node_id, min(deadline, find_warning_deadline(truth, quake, node_id))
                ):
                    verdict.add_violation("unwarned_node", f"{node_id} received no alert for {name}")
        _check_deadlines(truth, quake, holders, name, verdict)
    return verdict


def check_false_alerts(truth: GroundTruth) -> Verdict:
    verdict = Verdict(checked_count=len(truth.first_receipts))
    for event_id, receipt in truth.first_receipts.items():
        if event_id not in truth.event_quakes:
            message = f"no quake explains event {event_id}, received at {format_time(receipt.received_time)}"
            verdict.add_violation("false_alert", message)
    return verdict
