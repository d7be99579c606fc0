"""The test of whether this member reaches a majority of the regular committee."""

import math

from quakemesh.mesh.liveness.failure_detector import FailureDetector
from quakemesh.mesh.liveness.probe_scheduler import ProbeScheduler
from quakemesh.mesh.local_member import LocalMember


class MajorityMonitor:
    def __init__(self, member: LocalMember, detector: FailureDetector, probes: ProbeScheduler) -> None:
        self._member = member
        self._detector = detector
        self._probes = probes

    def request_results(self, age_s_max: float) -> None:
        self._probes.request_results(self._member.chain.current.members, age_s_max)

    def count_answering_members(self) -> int:
        return sum(map(self._detector.is_answering, self._member.chain.current.members))

    def is_majority_silent(self) -> bool:
        """Like `is_majority_missing`, but one missed transmission is enough."""
        return self.count_answering_members() < self._member.chain.current.majority

    def has_majority_answered_since(self, start_time: float) -> bool:
        epoch = self._member.chain.current
        answered_count = sum(
            self._detector.has_answered_since(member, start_time) for member in epoch.members
        )
        return answered_count >= epoch.majority

    def is_majority_missing(self, age_s_max: float = math.inf) -> bool:
        """Return whether timeouts in the last `age_s_max` leave the regular epoch without a majority."""
        epoch = self._member.chain.current
        failed_count = sum(self._detector.has_failed_within(member, age_s_max) for member in epoch.members)
        return len(epoch.members) - failed_count < epoch.majority
