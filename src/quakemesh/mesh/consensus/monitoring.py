"""Prepares a committee's failover while a quake is being detected, so that the timeouts run in parallel."""

import math

from quakemesh.mesh.clock import Clock
from quakemesh.mesh.liveness.failure_detector import FailureDetector
from quakemesh.mesh.liveness.majority_monitor import MajorityMonitor
from quakemesh.mesh.local_member import LocalMember
from quakemesh.mesh.phase import PhaseTracker
from quakemesh.mesh.roles.routing import Routes
from quakemesh.mesh.transport.token_bucket import TokenBucket

_RESULT_AGE_S_MAX = 0.1
_NOTICE_INTERVAL_S = 2.0
_STANDBY_ALERT_INTERVAL_S = 0.2
_ALERTED_CANDIDATE_COUNT = 9
_PROPOSAL_GAP_S = 1.0
_OLD_OUTAGE_S = 1.0
_RECHECK_S = 0.055
# A quake that is proposed this long after its onset leaves too little time for an unprepared failover.
_LATE_S = 1.0


class CommitteeMonitor:
    def __init__(
        self,
        member: LocalMember,
        clock: Clock,
        detector: FailureDetector,
        majority_monitor: MajorityMonitor,
        phase: PhaseTracker,
        routes: Routes,
    ) -> None:
        self._member = member
        self._clock = clock
        self._detector = detector
        self._majority_monitor = majority_monitor
        self._phase = phase
        self._routes = routes
        self._notice_limit = TokenBucket(1 / _NOTICE_INTERVAL_S, burst=1)
        self._standby_alert_limit = TokenBucket(1 / _STANDBY_ALERT_INTERVAL_S, burst=1)
        self._proposal_time = self._recheck_time = -math.inf

    @property
    def is_rechecking_majority(self) -> bool:
        """If a partition has just healed, the answers to the first probes prevent a second event ID."""
        return self._clock.monotonic - self._recheck_time < _RECHECK_S

    def handle_quake_proposal(self, onset_time: float) -> None:
        self._phase.record_pick()
        gap_s, self._proposal_time = self._clock.monotonic - self._proposal_time, self._clock.monotonic
        if gap_s < _PROPOSAL_GAP_S:
            return
        if is_late := self._clock.wall - onset_time > _LATE_S:
            self._alert_standbys()
        has_failed_since_onset = is_late and self._majority_monitor.is_majority_missing(_LATE_S / 3)
        outages_s = map(self._detector.get_outage_s, self._member.chain.current.members)
        if max(outages_s) > _OLD_OUTAGE_S and not has_failed_since_onset:
            self._recheck_time = self._clock.monotonic

    def handle_waiting_quake(self) -> None:
        self.check_members()
        is_at_risk = self._majority_monitor.count_answering_members() <= self._member.chain.current.majority
        if is_at_risk and self._standby_alert_limit.take_token(self._clock.monotonic):
            self._alert_standbys()

    def check_members(self) -> None:
        self._phase.record_pick()
        self._majority_monitor.request_results(_RESULT_AGE_S_MAX)
        route = self._routes.get_committee_route()
        is_regular = self._member.node_index in route.default_replicas
        if is_regular and self._notice_limit.take_token(self._clock.monotonic):
            # Whoever replaces a failed member then starts its own probe of the majority at once.
            route.send_heartbeat(is_urgent=True)
        route.check_replicas(_RESULT_AGE_S_MAX)
        route.start_monitoring()

    def _alert_standbys(self) -> None:
        """A standby votes only after its own probe of the majority has timed out, so that starts early."""
        route = self._routes.get_committee_route()
        if self._detector.health.is_prompt and route.is_replica(self._member.node_index):
            route.alert_candidates(_ALERTED_CANDIDATE_COUNT)
