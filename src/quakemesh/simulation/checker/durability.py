"""Promise 1: a saved pick reaches the catalog exactly once, keyed by node and sequence number."""

from collections import Counter, defaultdict

from quakemesh.simulation.checker.ground_truth import GroundTruth
from quakemesh.simulation.checker.history import ObservedPick, PickRecord
from quakemesh.simulation.checker.verdict import Verdict

SAVE_TIMEOUT_S = 5.0

_TIME_RESOLUTION_S = 0.0005
_AMPLITUDE_RESOLUTION_M_S2 = 1e-6
_UNOBSERVED_PICK_WINDOW_S = 2.0


def is_genuine_pick(truth: GroundTruth, pick: PickRecord) -> bool:
    """Return whether the node emitted `pick`, or was killed before the emission could be recorded."""
    observed = truth.picks.get(pick.key)
    if observed is None:
        end_time = pick.arrival_time + _UNOBSERVED_PICK_WINDOW_S
        kills = truth.reachability.get_outages(pick.node_id, pick.arrival_time, end_time, ("kill",))
        return any(kill.start_time >= pick.arrival_time - _UNOBSERVED_PICK_WINDOW_S for kill in kills)
    return (
        abs(observed.pick.arrival_time - pick.arrival_time) <= _TIME_RESOLUTION_S
        and abs(observed.pick.peak_amplitude - pick.peak_amplitude) <= _AMPLITUDE_RESOLUTION_M_S2
    )


def check_durability(truth: GroundTruth) -> Verdict:
    history, verdict = truth.history, Verdict()
    for key, count in Counter(observed.pick.key for observed in history.picks).items():
        if count > 1:
            verdict.add_violation("reused_sequence", f"{count} picks have the key {key}")
    if history.catalog_picks is None:
        return verdict
    catalog_counts = Counter(pick.key for pick in history.catalog_picks)
    for key, count in catalog_counts.items():
        if count > 1:
            verdict.add_violation("duplicate_pick", f"the catalog has pick {key} {count} times")
    for pick in history.catalog_picks:
        if not is_genuine_pick(truth, pick):
            verdict.add_violation("altered_pick", f"the catalog has {pick}, which its node did not emit")
    disk_losses = defaultdict(list)
    for loss in history.disk_losses:
        disk_losses[loss.node_id].append(loss)
    for observed in history.picks:
        if observed.saved_time is None:
            if _is_save_overdue(truth, observed):
                verdict.add_violation("unsaved_pick", f"pick {observed.pick.key} was never saved")
            continue
        verdict.checked_count += 1
        if observed.pick.key not in catalog_counts and not any(
            max(loss.start_time, loss.upload_time) <= observed.saved_time <= loss.end_time
            for loss in disk_losses[observed.pick.node_id]
        ):
            verdict.add_violation("missing_pick", f"saved pick {observed.pick.key} is not in the catalog")
    return verdict


def _is_save_overdue(truth: GroundTruth, observed: ObservedPick) -> bool:
    """Only a kill before the save is due can lose a pick. Disk faults delay that until the scenario ends."""
    node_id, time, end_time = observed.pick.node_id, observed.emitted_time, truth.history.end_time
    if not truth.reachability.get_outages(node_id, time, end_time, ("kill",)):
        return time + SAVE_TIMEOUT_S < end_time
    deadline = truth.reachability.find_local_deadline(node_id, time, SAVE_TIMEOUT_S)
    return deadline < end_time and node_id not in truth.history.faulty_disk_node_ids
