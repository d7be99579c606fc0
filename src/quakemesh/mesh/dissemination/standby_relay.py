"""Hedges an associator's warning to its cells, so that no siren waits for the timeouts of a search.

Load stretches those timeouts to seconds. The hedge ignores the load, and is bounded instead: each cell costs
one round of probes and two copies at most.
"""

from functools import partial

from quakemesh.mesh.liveness.channel import Channel
from quakemesh.mesh.liveness.failure_detector import FailureDetector
from quakemesh.mesh.liveness.local_health import ATTEMPT_COUNT, TIMEOUT_S_MIN
from quakemesh.mesh.liveness.probe_scheduler import ProbeScheduler
from quakemesh.mesh.roles.route import Route
from quakemesh.mesh.timers import Scheduler
from quakemesh.protocol.messages import Announcement
from quakemesh.protocol.topology import REPLICA_COUNT

_CHECK_INTERVAL_S = TIMEOUT_S_MIN / ATTEMPT_COUNT
_PROBE_DELAY_S = 1.5 * _CHECK_INTERVAL_S
_DURATION_S = 3.0
_SENDER_SILENCE_S_MAX = 3.0
# If a third of the nodes are reachable, under one cell in 1,000 has none among this many candidates.
_CANDIDATE_COUNT = 18


class StandbyRelay:
    def __init__(
        self, scheduler: Scheduler, channel: Channel, detector: FailureDetector, probes: ProbeScheduler
    ) -> None:
        self._scheduler = scheduler
        self._channel = channel
        self._detector = detector
        self._probes = probes

    def relay_warning(self, announcement: Announcement, routes: list[Route], position: int) -> None:
        """The associators of a district divide the standbys among them by `position`."""
        clock = self._scheduler.clock
        start_time, silent_routes, unprobed_routes = clock.monotonic, list(routes), set(routes)
        send_to_sender = partial(self._send_to_sender, announcement, position)

        def check_routes() -> None:
            elapsed_s = clock.monotonic - start_time
            silent_routes[:] = [route for route in silent_routes if not send_to_sender(route, elapsed_s)]
            for route in silent_routes:
                if route in unprobed_routes and self._is_late(route):
                    unprobed_routes.remove(route)
                    standbys = route.ranking[REPLICA_COUNT + position : _CANDIDATE_COUNT : REPLICA_COUNT]
                    self._probes.request_results(standbys, is_bulk=True)
            if silent_routes and elapsed_s < _DURATION_S:
                timer.start(_CHECK_INTERVAL_S)

        for route in routes:
            send_to_sender(route, _SENDER_SILENCE_S_MAX)
        timer = self._scheduler.create_timer(check_routes)
        timer.start(_CHECK_INTERVAL_S)

    def _is_late(self, route: Route) -> bool:
        return any(self._detector.get_wait_s(replica) >= _PROBE_DELAY_S for replica in route.get_replicas())

    def _send_to_sender(
        self, announcement: Announcement, position: int, route: Route, age_s_max: float
    ) -> bool:
        """Return whether a candidate was heard within `age_s_max`. `route` itself serves the replicas."""
        if not (senders := route.list_best_senders(age_s_max)):
            return False
        if (sender := senders[position % len(senders)]) not in route.get_replicas():
            key = (announcement.role, announcement.certificate.alert.event_id)
            self._channel.send_reliably(sender, key, announcement)
        return True
