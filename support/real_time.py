"""Judges the report of a run in real time, which may have shared its cores with other tests."""

import re

from quakemesh.simulation.checker.check import LOAD_DEPENDENT_KINDS
from quakemesh.simulation.checker.detection import SLOW_WARNING_DELAY_S_MAX
from quakemesh.simulation.checker.ground_truth import ALERT_LATENCY_S_MAX


def assert_promises(report, has_shared_cores):
    """Only if the run `has_shared_cores` may a deadline be missed, by up to `SLOW_WARNING_DELAY_S_MAX`."""
    excused_kinds = LOAD_DEPENDENT_KINDS if has_shared_cores else ()
    violations = [item for verdict in report["verdicts"].values() for item in verdict["violations"]]
    unexcused = [item for item in violations if item["kind"] not in excused_kinds]
    assert not unexcused, unexcused
    latencies_s = [quake["latencies_s"]["qualifying_pick_to_alert"] or 0.0 for quake in report["quakes"]]
    # The latency after a quorum of late picks is only in its violation's message.
    messages = [item["message"] for item in violations if item["kind"] == "late_alert"]
    count = sum(verdict["violation_counts"].get("late_alert", 0) for verdict in report["verdicts"].values())
    assert len(messages) == count, f"the report lists only {len(messages)} of {count} late alerts"
    latencies_s += [float(re.match(r"the alert left (\S+) s", message)[1]) for message in messages]
    for latency_s in latencies_s:
        assert latency_s <= ALERT_LATENCY_S_MAX + SLOW_WARNING_DELAY_S_MAX, f"an alert took {latency_s:.3f} s"
