"""The checker's entry point."""

from dataclasses import dataclass

from quakemesh.simulation.checker.detection import check_false_alerts, check_missed_quakes
from quakemesh.simulation.checker.durability import check_durability
from quakemesh.simulation.checker.evidence import check_quorum, check_refusal
from quakemesh.simulation.checker.ground_truth import GroundTruth
from quakemesh.simulation.checker.history import History
from quakemesh.simulation.checker.sirens import check_sirens
from quakemesh.simulation.checker.strong_shaking import check_strong_shaking
from quakemesh.simulation.checker.timeliness import check_timeliness
from quakemesh.simulation.checker.uniqueness import check_uniqueness
from quakemesh.simulation.checker.verdict import Verdict, Violation

_CHECKS = {
    "durable": check_durability,
    "quorum": check_quorum,
    "timely": check_timeliness,
    "one_event": check_uniqueness,
    "refusal": check_refusal,
    "no_missed_quake": check_missed_quakes,
    "no_false_alert": check_false_alerts,
    "one_siren": check_sirens,
    "strong_shaking": check_strong_shaking,
}
LOAD_DEPENDENT_KINDS = frozenset({"late_alert", "slow_warning", "slow_siren", "slow_alarm"})
"""The violations that a busy machine can cause in a run in real time."""
_TRANSIENT_KINDS = frozenset(
    {
        "missing_pick",
        "unsaved_pick",
        "unmerged_id",
        "uncancelled_id",
        "catalog_mismatch",
        "wrong_lookup",
        "surplus_catalog_event",
    }
)


@dataclass(frozen=True)
class CheckResult:
    truth: GroundTruth
    verdicts: dict[str, Verdict]

    @property
    def violations(self) -> list[Violation]:
        return [violation for verdict in self.verdicts.values() for violation in verdict.violations]

    @property
    def has_converged(self) -> bool:
        """False while a violation remains that further uploads or merges could remove."""
        return not any(violation.kind in _TRANSIENT_KINDS for violation in self.violations)


def check_history(history: History) -> CheckResult:
    """Judge `history`. It should extend to convergence, or to 60 s after the last fault ended."""
    truth = GroundTruth(history)
    return CheckResult(truth, {name: check(truth) for name, check in _CHECKS.items()})
