"""Decides when an associator polls its cells, to find out which silent nodes are unreachable.

Every bus raises that question, and polling a district costs thousands of datagrams. A large district is
therefore polled only after a sample of its aggregators has shown a new outage.
"""

import math

from quakemesh.mesh.dissemination.event_table import EventTable
from quakemesh.mesh.liveness.failure_detector import FailureDetector
from quakemesh.mesh.liveness.majority_monitor import MajorityMonitor
from quakemesh.mesh.liveness.probe_scheduler import ProbeScheduler
from quakemesh.mesh.local_member import HEARTBEAT_INTERVAL_S, IDLE_TIMEOUT_S, LocalMember
from quakemesh.mesh.phase import Phase, PhaseTracker
from quakemesh.mesh.roles.activation import RoleActivation
from quakemesh.mesh.roles.district_view import DistrictView
from quakemesh.mesh.roles.routing import Routes
from quakemesh.protocol.messages import Poll
from quakemesh.seismology.types import PICK_AGE_S_MAX

_DELAY_S = 0.2
_INTERVAL_S = 0.8
_REQUEST_INTERVAL_S = 0.1
_FRAGMENT_INTERVAL_S = 5.0
# Noise causes polls too, and the committee's load must not grow with the city.
_NOTICE_INTERVAL_S_PER_DISTRICT = 1.0
_NOTICE_INTERVAL_S_MIN = 0.5
_ALERTED_CANDIDATE_COUNT = 48
_SENDER_COUNT_MIN = 16
# Up to this size, a poll is cheap enough to need no sign of an outage.
_SMALL_DISTRICT_CELL_COUNT = 20
_SAMPLE_DELAY_S = 0.08
_SAMPLE_INTERVAL_S = 0.25
_SAMPLE_SIZE = 16
# One failure is usually a Wi-Fi dropout.
_OUTAGE_FAILURE_COUNT = 2


class Poller:
    def __init__(
        self,
        activation: RoleActivation,
        view: DistrictView,
        member: LocalMember,
        detector: FailureDetector,
        probes: ProbeScheduler,
        majority_monitor: MajorityMonitor,
        phase: PhaseTracker,
        events: EventTable,
        routes: Routes,
    ) -> None:
        self._clock = activation.clock
        self._own_route = activation.route
        self._view = view
        self._member = member
        self._detector = detector
        self._probes = probes
        self._majority_monitor = majority_monitor
        self._phase = phase
        self._events = events
        self._routes = routes
        self._poll_timer = activation.create_timer(self._poll_cells)
        self._sample_timer = activation.create_timer(self._sample_aggregators)
        self._notice_timer = activation.create_timer(self._notify_committee)
        self._unconfirmed_timer = activation.create_timer(self._poll_for_unconfirmed_alert)
        self._silence_timer = activation.create_timer(self._check_silent_cells)
        self._silence_timer.start(HEARTBEAT_INTERVAL_S)
        self._start_time = self._clock.monotonic
        self._poll_time = self._notice_time = -math.inf
        self._last_poll = Poll()
        self._sample: list[int] = []
        self._needs_liveness = False
        self._needs_summaries = False

    def request_summaries(self) -> None:
        self._needs_summaries = True
        self._poll_timer.start_throttled(_REQUEST_INTERVAL_S * self._detector.health.slowdown)

    def handle_events_changed(self) -> None:
        if self._has_unconfirmed_alert():
            # By then this node trusts the certificate, if it misses the majority too.
            self._unconfirmed_timer.start(2 * self._detector.health.timeout_s)

    def handle_results(self) -> None:
        detector, wait_s = self._detector, self._clock.monotonic - self._sample_timer.last_run_time
        silent = (aggregator for aggregator in self._sample if detector.get_silence_s(aggregator) >= wait_s)
        if sum(map(detector.is_overdue, silent)) >= _OUTAGE_FAILURE_COUNT:
            self._sample = []
            self.request_summaries()
        elif not any(map(detector.is_awaited, self._sample)):
            self._sample = []

    def handle_evaluation(self, needs_liveness: bool) -> None:
        self._needs_liveness = needs_liveness
        now, has_picks = self._clock.monotonic, self._phase.current is not Phase.QUIET
        poll, poll_age_s = self._last_poll, now - self._poll_time
        # Earlier picks of this quake may have gone to the previous replicas only.
        lacks_picks = has_picks and poll_age_s == math.inf and now - self._start_time < PICK_AGE_S_MAX
        has_polled_fragment = poll.is_fragment and poll_age_s < _FRAGMENT_INTERVAL_S
        has_polled_partition = poll.is_degraded and poll_age_s < _INTERVAL_S * self._detector.health.slowdown
        is_new_fragment = has_picks and self._view.is_fragment and not has_polled_fragment
        if (lacks_picks and self._is_role_needed()) or is_new_fragment:
            self.request_summaries()
        elif needs_liveness and self._detector.connectivity.is_newly_partitioned and not has_polled_partition:
            self._poll_timer.start()
        elif needs_liveness or lacks_picks:
            self._schedule_checks()

    def _schedule_checks(self) -> None:
        """Most quakes are confirmed within the delay, and then need no poll at the peak of the storm."""
        now = self._clock.monotonic
        slowdown = self._detector.health.slowdown * (2 if self._phase.current is Phase.WARNED else 1)
        sample_time = max(self._sample_timer.last_run_time, self._poll_time) + _SAMPLE_INTERVAL_S * slowdown
        self._sample_timer.start(max(_SAMPLE_DELAY_S * slowdown, sample_time - now))
        self._notice_timer.start(_DELAY_S * slowdown)
        if self._is_district_small():
            self._poll_timer.start(max(_DELAY_S * slowdown, self._poll_time + _INTERVAL_S * slowdown - now))

    def _has_unconfirmed_alert(self) -> bool:
        """Return whether an emergency alert cites picks of this district, and has warned nobody here."""
        topology, (_, district) = self._member.roster.topology, self._member.get_groups()
        return any(
            topology.get_cell(entry.alert.evidence[0].node_index) in topology.get_covered_cells(district)
            for entry in self._events.list_unconfirmed_entries(self._clock)
        )

    def _poll_for_unconfirmed_alert(self) -> None:
        """Its picks have gone to the associators of another side, and no summary repeats them unasked."""
        if self._has_unconfirmed_alert():
            self._unconfirmed_timer.start(_INTERVAL_S * self._detector.health.slowdown)
            self.request_summaries()

    def _check_silent_cells(self) -> None:
        """Nobody reports the failure of a whole cell, so its silence would count against every quake."""
        self._silence_timer.start(HEARTBEAT_INTERVAL_S)
        topology, (_, district) = self._member.roster.topology, self._member.get_groups()
        for cell in topology.get_covered_cells(district):
            members = topology.cell_members[cell].tolist()
            if all(self._detector.get_silence_s(member) >= IDLE_TIMEOUT_S for member in members):
                self._routes.get_cell_route(cell).check_replicas()

    def _is_role_needed(self) -> bool:
        """A few aggregators can start a standby by mistake, whose poll would add to the replicas' load."""
        return (
            self._is_district_small()
            or self._detector.connectivity.is_newly_partitioned
            or self._own_route.is_replica(self._member.node_index)
            or self._detector.health.count_active_senders() >= _SENDER_COUNT_MIN
        )

    def _is_district_small(self) -> bool:
        return self._view.cell_count <= _SMALL_DISTRICT_CELL_COUNT

    def _sample_aggregators(self) -> None:
        """Failures that the last poll has found are left out."""
        detector = self._detector
        poll_age_s = self._clock.monotonic - self._poll_time
        outage_s_max = min(IDLE_TIMEOUT_S, poll_age_s - detector.health.timeout_s)

        def is_unreported(peer: int) -> bool:
            return not detector.is_overdue(peer) or detector.get_outage_s(peer) <= outage_s_max

        aggregators = [
            replica
            for route in self._view.list_cell_routes()
            for replica in dict.fromkeys((*route.default_replicas, *route.get_replicas()))
            if is_unreported(replica) and replica != self._member.node_index
        ]
        age_s_max = _SAMPLE_DELAY_S * detector.health.slowdown
        self._sample = self._probes.request_sample(aggregators, _SAMPLE_SIZE, age_s_max)

    def _notify_committee(self) -> None:
        """Make the committee check its leader while the quake is still being detected."""
        district_count = len(self._member.roster.topology.district_cells)
        interval_s = max(_NOTICE_INTERVAL_S_MIN, _NOTICE_INTERVAL_S_PER_DISTRICT * (district_count - 1))
        is_due = self._clock.monotonic - self._notice_time >= interval_s
        if not (is_due and (self._needs_liveness or self._needs_summaries)):
            return
        self._notice_time = self._clock.monotonic
        route, connectivity = self._routes.get_committee_route(), self._detector.connectivity
        route.send_heartbeat(is_urgent=True)
        route.start_monitoring()
        if connectivity.is_scattered and self._is_district_small() and self._detector.health.is_prompt:
            route.alert_candidates(_ALERTED_CANDIDATE_COUNT)

    def _poll_cells(self) -> None:
        connectivity = self._detector.connectivity
        if not (self._needs_liveness or self._needs_summaries):
            return
        self._notify_committee()
        self._poll_time, self._needs_summaries = self._clock.monotonic, False
        is_degraded = connectivity.is_newly_partitioned or self._has_unconfirmed_alert()
        self._last_poll = Poll(
            is_degraded, self._view.is_fragment, self._majority_monitor.is_majority_missing()
        )
        for route in self._view.list_cell_routes():
            route.publish(Poll, self._last_poll)
            route.recheck_suspects()
