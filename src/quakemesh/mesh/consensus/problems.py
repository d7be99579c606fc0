"""The states of the committee that end only with the operator's help."""

from quakemesh.mesh.liveness.failure_detector import FailureDetector
from quakemesh.protocol.epoch_chain import CHECKPOINT_INTERVAL, EpochChain

# Two absent members are replaced after a minute, unless half of the witnesses are absent too.
_OUTAGE_S_MAX = 300.0
_ANSWER_AGE_S_MAX = 10.0
_CHANGE_COUNT_MAX = 4 * CHECKPOINT_INTERVAL


def describe_committee_problem(chain: EpochChain, detector: FailureDetector) -> str | None:
    """Return "" if there is none, or None if that is not known yet.

    `detector` must be that of a gateway, which probes the members continuously.
    """
    absent_count = sum(detector.get_outage_s(member) > _OUTAGE_S_MAX for member in chain.current.members)
    if absent_count >= 2:
        return (
            f"{absent_count} members do not answer, and have not been replaced. If the nodes are gone "
            "for good, revoke them, or run `quakemesh network publish --reset-committee`."
        )
    if len(chain.get_changes_after(chain.keys.initial_epoch.number, _CHANGE_COUNT_MAX)) == _CHANGE_COUNT_MAX:
        return (
            f"It has changed {_CHANGE_COUNT_MAX} times or more since the last checkpoint, which slows every "
            "start. Check that the catalog and the registrar run, or run `quakemesh network publish`."
        )
    answering_indexes = detector.list_reachable(_ANSWER_AGE_S_MAX)
    return "" if len(set(chain.current.members).difference(answering_indexes)) < 2 else None
