"""Decides whether this node runs a role in which peers address it.

No role is configured or elected. A standby first checks that the better candidates have failed, so that one
peer with a wrong view cannot make it poll a whole district.
"""

from collections.abc import Callable
from enum import Enum, auto

from cachetools import FIFOCache

from quakemesh.mesh.liveness.local_health import LocalHealth
from quakemesh.mesh.liveness.majority_monitor import MajorityMonitor
from quakemesh.mesh.local_member import IDLE_TIMEOUT_S, LocalMember
from quakemesh.mesh.phase import Phase, PhaseTracker
from quakemesh.mesh.roles.route import Route
from quakemesh.mesh.timers import Scheduler, Timer
from quakemesh.protocol.messages import Role

_RECHECK_INTERVAL_S = 2.0
_CONFIRMING_SENDER_COUNT = 2
_CONFIRMATION_AGE_S_MAX = 1.0
_COUNTER_NAMES = {
    Role.AGGREGATOR: "started.Aggregator",
    Role.ASSOCIATOR: "started.Associator",
    Role.COMMITTEE: "started.CommitteeMember",
}


class RoleMode(Enum):
    STANDBY = auto()
    """The role records its input, but its timers wait."""
    CHECKING = auto()
    """A standby waits for the answers of the better candidates."""
    ACTIVE = auto()
    RECHECKING = auto()
    """An active role waits for those answers."""


class RoleActivation:
    def __init__(
        self,
        route: Route,
        member: LocalMember,
        scheduler: Scheduler,
        health: LocalHealth,
        majority_monitor: MajorityMonitor,
        phase: PhaseTracker,
    ) -> None:
        self.route = route
        self.clock = scheduler.clock
        self.add_jitter = scheduler.add_jitter
        self._member = member
        self._scheduler = scheduler
        self._health = health
        self._majority_monitor = majority_monitor
        self._phase = phase
        self._mode = RoleMode.STANDBY
        self._request_times: FIFOCache[int, float] = FIFOCache(_CONFIRMING_SENDER_COUNT)
        self._request_time = self.clock.monotonic
        self._recheck_timer = scheduler.create_timer(self._start_check)
        self._timers = [self._recheck_timer]
        self._waiting_timers: dict[Timer, None] = {}

    @property
    def is_active(self) -> bool:
        return self._mode in (RoleMode.ACTIVE, RoleMode.RECHECKING)

    @property
    def is_idle(self) -> bool:
        return self.clock.monotonic - self._request_time >= IDLE_TIMEOUT_S

    def create_timer(self, callback: Callable[[], None]) -> Timer:
        """Return a timer that, once it is due, waits until the role is active."""

        def run_if_active() -> None:
            if self.is_active:
                callback()
            else:
                self._waiting_timers[timer] = None

        timer = self._scheduler.create_timer(run_if_active)
        self._timers.append(timer)
        return timer

    def handle_request(self, sender: int) -> None:
        self._request_time = self.clock.monotonic
        if not self.is_active:
            self._request_times[sender] = self._request_time
            self._start_check()

    def handle_results(self) -> None:
        if self._mode in (RoleMode.STANDBY, RoleMode.ACTIVE):
            return
        is_needed = self._is_needed_without_check() or self.route.check_own_rank()
        if is_needed:
            self._activate()
        elif is_needed is not None:
            self._deactivate()

    def stop(self) -> None:
        self._deactivate()
        for timer in self._timers:
            timer.cancel()
        self._scheduler.remove_cancelled_timers()

    def _start_check(self) -> None:
        self._mode = RoleMode.RECHECKING if self.is_active else RoleMode.CHECKING
        self.handle_results()

    def _is_needed_without_check(self) -> bool:
        """Links need not be transitive, so before a warning the first standbys also trust their senders."""
        route, node_index = self.route, self._member.node_index
        if route.is_replica(node_index):
            return True
        if route.is_distant_candidate(node_index):
            return False
        if route.role is Role.COMMITTEE:
            return self._majority_monitor.count_answering_members() < len(self._member.chain.current.members)
        cutoff_time = self.clock.monotonic - _CONFIRMATION_AGE_S_MAX
        sender_count = sum(time >= cutoff_time for time in self._request_times.values())
        is_confirmed = sender_count == _CONFIRMING_SENDER_COUNT
        return is_confirmed and self._phase.current is not Phase.WARNED and self._health.is_prompt

    def _activate(self) -> None:
        was_active, self._mode = self.is_active, RoleMode.ACTIVE
        if was_active:
            if self._member.node_index not in self.route.default_replicas:
                self._recheck_timer.start(_RECHECK_INTERVAL_S)
            return
        # A second check, once lost probes have been repeated, soon stops a role that started needlessly.
        self._recheck_timer.start(self._health.timeout_s)
        if not self._health.is_congested:
            self._phase.record_failover()
        self._member.active_roles.add(self.route.role)
        self._member.counters[_COUNTER_NAMES[self.route.role]] += 1
        while self._waiting_timers:
            self._waiting_timers.popitem()[0].start()

    def _deactivate(self) -> None:
        self._mode = RoleMode.STANDBY
        self._member.active_roles.discard(self.route.role)
