"""Promise 3: an alert leaves within 1.5 s of the qualifying pick, and stale picks never trigger one."""

from functools import cache

from quakemesh.formats.timestamps import format_time
from quakemesh.simulation.checker.ground_truth import PICK_AGE_S_MAX, GroundTruth
from quakemesh.simulation.checker.history import AlertRecord
from quakemesh.simulation.checker.verdict import Verdict


def check_timeliness(truth: GroundTruth) -> Verdict:
    verdict = Verdict()
    for quake in truth.quakes:
        for qualification in (
            *quake.qualifications,
            *truth.list_late_qualifications(quake),
            *quake.reconnections,
        ):
            verdict.checked_count += 1
            receipt = truth.find_leaving_receipt(quake, qualification.side)
            node_id = truth.geometry.node_ids[qualification.node_index]
            cause = "reconnection" if qualification in quake.reconnections else "qualifying pick"
            pick_name = f"the {cause} of {node_id} at {format_time(qualification.time)}"
            if receipt is None:
                verdict.add_violation("no_alert", f"no alert left on the side of {pick_name}")
            elif (latency_s := receipt.received_time - qualification.time) > qualification.timeout_s:
                verdict.add_violation("late_alert", f"the alert left {latency_s:.3f} s after {pick_name}")
    _check_pick_ages(truth, verdict)
    return verdict


def _check_pick_ages(truth: GroundTruth, verdict: Verdict) -> None:
    @cache
    def get_oldest_required_time(alert: AlertRecord) -> float | None:
        return min(map(truth.get_true_arrival_time, alert.quorum), default=None)

    warnings = set()
    for receipt in truth.receipts:
        warning = (receipt.receiver_id, receipt.warning_id)
        if receipt.alert.status != "active" or warning in warnings:
            continue
        warnings.add(warning)
        pick_time = get_oldest_required_time(receipt.alert)
        if pick_time is not None and receipt.received_time - pick_time > PICK_AGE_S_MAX:
            verdict.add_violation(
                "stale_alert",
                f"{receipt.receiver_id} was first warned of event {receipt.alert.event_id} "
                f"on a pick {receipt.received_time - pick_time:.1f} s old",
            )
