"""Decides how much a node spends on failover, from its own load and connectivity.

Speculation shortens a failover, and adds load that can cause the next one. A node therefore speculates in a
new partition, only waits while it is congested or isolated, and spends most on the committee.
"""

import math

from quakemesh.mesh.liveness.failure_detector import FailureDetector, PeerStatus
from quakemesh.mesh.liveness.local_health import ATTEMPT_INTERVAL_S
from quakemesh.mesh.local_member import LocalMember
from quakemesh.mesh.phase import Phase

_SENDER_COUNT_MAX = 60


class FailoverPolicy:
    def __init__(self, member: LocalMember, detector: FailureDetector) -> None:
        self._member = member
        self._detector = detector
        self._health = detector.health
        self._connectivity = detector.connectivity

    def should_retransmit(self, peer: int, was_deferred: bool, is_first_copy: bool) -> bool:
        """Where an answer is unlikely, the later attempts only wait. A probe is no `is_first_copy`."""
        detector = self._detector
        if self._connectivity.is_isolated:
            return not detector.is_overdue(peer) and detector.get_silence_s(peer) < math.inf
        if self._connectivity.is_newly_partitioned and self._is_one_of_many(peer):
            return not detector.is_overdue(peer) or detector.get_silence_s(peer) < self._health.timeout_s
        if self._health.is_congested and not (was_deferred or self._member.is_network_small):
            # A queue is then more likely than a loss, so only every second miss causes a retransmission.
            return False
        return is_first_copy or not detector.is_suspected(peer)

    def should_pipeline_attempts(self, peer: int) -> bool:
        """On a slow link, a timeout then takes two round trips instead of four, with as many attempts."""
        return self._health.base_round_trip_s > ATTEMPT_INTERVAL_S and not (
            self._health.is_congested
            or self._connectivity.is_isolated
            or self._detector.is_suspected(peer)
            or self._is_one_of_many(peer)
        )

    def should_probe_indirectly(self, peer: int, miss_count: int, has_relay: bool, phase: Phase) -> bool:
        """Links need not be transitive. Committee members that could not reach each other would issue
        nothing, while receivers that reach them all would refuse an emergency epoch.
        """
        if peer not in self._member.chain.current.members or not self._member.has_upper_role:
            return False
        status = self._detector.get_status(peer)
        if status is PeerStatus.OVERDUE:
            return miss_count == PeerStatus.OVERDUE or not self._health.is_congested
        # The relay of a suspect has failed too.
        needs_relay = status is PeerStatus.SUSPECT or not (has_relay or phase is Phase.QUIET)
        return needs_relay and miss_count == 1 and not self._health.is_congested

    def should_search_early(self, is_other_cell: bool, phase: Phase) -> bool:
        """Return whether a route starts a wide search before its replicas are overdue."""
        if phase is Phase.QUIET or not self._connectivity.is_newly_partitioned or self._health.is_congested:
            return False
        # A cell's standbys report by themselves, and searching dozens of cells would stall an associator.
        return not is_other_cell or (
            self._connectivity.is_scattered and self._health.sender_count <= _SENDER_COUNT_MAX
        )

    def should_discover_at_once(self, phase: Phase) -> bool:
        """Return whether an isolated node probes many random members. It searches its own cell first."""
        has_searched = self._connectivity.get_uncertainty_s() >= 1.5 * self._health.answer_delay_s
        return phase is Phase.DETECTING and self._health.is_prompt and has_searched

    def is_presumed_failed(self, peer: int) -> bool:
        """One miss is enough to pass over a candidate. Under congestion, the many lower-tier nodes wait."""
        if peer not in self._detector.late_peers:
            return peer in self._detector.suspects
        if not self._health.is_congested:
            return True
        return self._detector.is_overdue(peer) and self._member.has_upper_role

    def _is_one_of_many(self, peer: int) -> bool:
        """Return whether a wrong suspicion of `peer` would cost less than the retransmissions to all such."""
        return self._member.is_cell_dense and peer not in self._member.chain.current.members
