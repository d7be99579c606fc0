"""Checks a sender's replicas while a level that it has reported should widen the alarm, and has not.

After the first version, most reports request no acknowledgement. The next version usually proves that they
arrived. Without one, a single probe for each route decides whether the sender must fail over.
"""

from collections.abc import Callable, Sequence

from quakemesh.mesh.liveness.failure_detector import FailureDetector
from quakemesh.mesh.liveness.probe_scheduler import ProbeScheduler
from quakemesh.mesh.phase import Phase, PhaseTracker
from quakemesh.mesh.roles.route import Route
from quakemesh.mesh.timers import Timer

# A version follows an urgent level within this many timeouts. Each later check doubles that time.
_FIRST_CHECK_TIMEOUT_COUNT = 5 / 3
_LAST_CHECK_DELAY_S = 3.0


class WideningMonitor:
    """`resend_reports` is called when the replicas of one of `list_routes()` have failed."""

    def __init__(
        self,
        create_timer: Callable[[Callable[[], None]], Timer],
        detector: FailureDetector,
        probes: ProbeScheduler,
        phase: PhaseTracker,
        is_urgent: Callable[[float], bool],
        list_routes: Callable[[], Sequence[Route]],
        resend_reports: Callable[[], None],
    ) -> None:
        self._detector = detector
        self._probes = probes
        self._phase = phase
        self._is_urgent = is_urgent
        self._list_routes = list_routes
        self._resend_reports = resend_reports
        self._timer = create_timer(self._check_routes)
        self._level = self._delay_s = 0.0
        self._is_checking = False

    def record_level(self, level: float) -> None:
        """Call it when the urgent `level` has been reported."""
        self._level, self._delay_s = level, 0.0
        self._timer.start(_FIRST_CHECK_TIMEOUT_COUNT * self._detector.health.timeout_s)

    def handle_results(self) -> None:
        if not self._is_checking:
            return
        detector, routes = self._detector, self._list_routes()
        for route in routes:
            if not all(map(detector.is_answering, route.get_replicas())):
                route.check_replicas()
        if any(route.is_searching for route in routes):
            self._is_checking = False
            self._phase.record_failover()
            self._resend_reports()
        else:
            self._is_checking = any(any(map(detector.is_awaited, route.get_replicas())) for route in routes)

    def _check_routes(self) -> None:
        if not self._is_urgent(self._level):
            return
        detector = self._detector
        interval_s = max(self._delay_s, _FIRST_CHECK_TIMEOUT_COUNT * detector.health.timeout_s)
        self._delay_s += interval_s
        if self._delay_s < _LAST_CHECK_DELAY_S:
            self._timer.start(self._delay_s)
        if self._phase.current is not Phase.WARNED or detector.health.is_congested:
            return
        for route in self._list_routes():
            silent = [peer for peer in route.get_replicas() if detector.get_silence_s(peer) >= interval_s]
            if 2 * len(silent) > len(route.get_replicas()):
                self._is_checking = True
                self._probes.request_results([max(silent, key=detector.get_silence_s)])
