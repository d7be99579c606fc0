"""The one exception to the time limit: committee members that fail one after another during agreement.

Each failure is visible only after a timeout, so no protocol has a fixed limit under them.
"""

from quakemesh.simulation.checker.check import CheckResult
from quakemesh.simulation.checker.ground_truth import ALERT_LATENCY_S_MAX
from quakemesh.simulation.checker.verdict import Violation
from quakemesh.simulation.virtual.cluster import VirtualCluster

_TOLERATED_FAILURE_COUNT = 2
_ALLOWANCE_S_PER_FAILURE = 0.5


def list_unexcused_violations(cluster: VirtualCluster, result: CheckResult) -> list[Violation]:
    """Drop the late alerts if each is within 0.5 s for every serial failure beyond the second."""
    truth = result.truth
    member_ids = {cluster.plan.member_ids[member] for member in cluster.roster.initial_epoch.members}
    failure_times = {outage.start_time for outage in truth.history.outages if outage.member_id in member_ids}
    for quake in truth.quakes:
        for qualification in quake.qualifications:
            if (receipt := truth.find_leaving_receipt(quake, qualification.side)) is not None:
                count = sum(quake.first_p_time <= time <= receipt.received_time for time in failure_times)
                allowance_s = max(0, count - _TOLERATED_FAILURE_COUNT) * _ALLOWANCE_S_PER_FAILURE
                if receipt.received_time - qualification.time > ALERT_LATENCY_S_MAX + allowance_s:
                    return result.violations
    return [violation for violation in result.violations if violation.kind != "late_alert"]
