"""The siren of each warned node sounds once for a quake, also if the node restarts."""

from collections import defaultdict
from itertools import pairwise

from quakemesh.simulation.checker.ground_truth import GroundTruth
from quakemesh.simulation.checker.verdict import Verdict

# A node needs this long to start its siren, and again to record that it did.
_ACTION_DELAY_S_MAX = 0.5


def check_sirens(truth: GroundTruth) -> Verdict:
    verdict = Verdict()
    if (soundings := truth.history.soundings) is None:
        return verdict
    for quake in truth.quakes:
        sound_times = defaultdict(list)
        for sounding in soundings:
            if sounding.event_id in quake.event_ids:
                sound_times[sounding.node_id].append(sounding.time)
        for node_id, warning_time in quake.get_warning_times("node").items():
            verdict.checked_count += 1
            times = sorted(sound_times[node_id])
            if not times and not _was_killed_after(truth, node_id, warning_time):
                verdict.add_violation("silent_siren", f"{node_id} did not sound for {quake.event_ids}")
            if not all(_has_lost_history(truth, node_id, *pair) for pair in pairwise(times)):
                message = f"{node_id} sounded {len(times)} times for {quake.event_ids}"
                verdict.add_violation("repeated_siren", message)
    return verdict


def _was_killed_after(truth: GroundTruth, node_id: str, time: float) -> bool:
    return bool(truth.reachability.get_outages(node_id, time, time + _ACTION_DELAY_S_MAX, ("kill",)))


def _has_lost_history(truth: GroundTruth, node_id: str, sound_time: float, next_time: float) -> bool:
    return _was_killed_after(truth, node_id, sound_time) or any(
        loss.node_id == node_id
        and loss.start_time - _ACTION_DELAY_S_MAX <= sound_time <= loss.end_time <= next_time
        for loss in truth.history.disk_losses
    )
