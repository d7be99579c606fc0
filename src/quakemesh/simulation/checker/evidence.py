"""Promises 2 and 5: no alert without a quorum, whether the network is whole or partitioned."""

from collections.abc import Sequence
from functools import cache

from quakemesh.simulation.checker.durability import SAVE_TIMEOUT_S, is_genuine_pick
from quakemesh.simulation.checker.geometry import Geometry
from quakemesh.simulation.checker.ground_truth import GroundTruth
from quakemesh.simulation.checker.history import PickRecord
from quakemesh.simulation.checker.reachability import Side
from quakemesh.simulation.checker.verdict import Verdict


def is_quorum(geometry: Geometry, picks: Sequence[PickRecord]) -> bool:
    """Return whether `picks` satisfy promise 2."""
    arrivals = {
        geometry.node_indexes[pick.node_id]: pick.arrival_time
        for pick in picks
        if pick.node_id in geometry.node_indexes
    }
    return geometry.has_quorum(list(arrivals), arrivals) and geometry.has_common_source(arrivals)


def check_quorum(truth: GroundTruth) -> Verdict:
    verdict = Verdict()
    for alert in dict.fromkeys(receipt.alert for receipt in truth.receipts):
        verdict.checked_count += 1
        name = f"event {alert.event_id} version {alert.version}"
        if not is_quorum(truth.geometry, alert.quorum):
            verdict.add_violation("no_quorum", f"the evidence of {name} is no quorum: {alert.quorum}")
        for pick in alert.evidence:
            if not is_genuine_pick(truth, pick):
                verdict.add_violation("invented_evidence", f"{name} cites {pick}, which no node emitted")
    return verdict


def check_refusal(truth: GroundTruth) -> Verdict:
    """`checked_count` is the number of picks made in groups without a quorum."""
    verdict, reachability, geometry = Verdict(), truth.reachability, truth.geometry

    @cache
    def has_quorum(side: Side) -> bool:
        return geometry.has_quorum(
            [node for node, node_id in enumerate(geometry.node_ids) if reachability.is_on_side(node_id, side)]
        )

    first_pick_times = {
        event_id: min(map(truth.get_true_arrival_time, first.alert.quorum), default=first.received_time)
        for event_id, first in truth.first_receipts.items()
    }
    for receipt in truth.receipts:
        receiver_id, event_id = receipt.receiver_id, receipt.alert.event_id
        side = reachability.get_lasting_side(receiver_id, first_pick_times[event_id], receipt.received_time)
        if receipt.receiver_kind != "subscriber" and not has_quorum(side):
            message = f"{receiver_id} delivered event {event_id} in a group without a quorum"
            verdict.add_violation("alert_without_quorum", message)
    if truth.history.catalog_picks is None:
        return verdict
    for observed in truth.history.picks:
        node_id, time = observed.pick.node_id, observed.emitted_time
        if has_quorum(reachability.get_side(node_id, time, time)):
            continue
        verdict.checked_count += 1
        is_interrupted = reachability.get_outages(node_id, time, time + SAVE_TIMEOUT_S, ("kill", "pause"))
        if observed.saved_time is None and not is_interrupted:
            verdict.add_violation(
                "unsaved_pick", f"pick {observed.pick.key} of an isolated node was not saved"
            )
    return verdict
