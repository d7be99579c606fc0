"""The life cycle common to the aggregator, associator and committee roles.

No role is configured or elected. A node starts one when a peer addresses it in that role, and stops it when
no peer has done so for a while. A low-ranked node first checks that the better candidates have really
failed, so that one peer with a wrong view cannot make it poll a whole district.
"""

from collections.abc import Callable

from quakemesh.mesh.context import HEARTBEAT_INTERVAL_S, Context, ExpiringFlag
from quakemesh.mesh.routing import ANSWER_DELAY_S, Route, Routes
from quakemesh.mesh.timers import Timer

IDLE_TIMEOUT_S = 2.5 * HEARTBEAT_INTERVAL_S


class RoleMachine:
    """Until the role is active it records its input, but its timers wait."""

    _own_route: Route

    def __init__(self, context: Context, routes: Routes, cell: int, district: int) -> None:
        """`cell` and `district` are the node's own: it can hold a role for no others."""
        self._context = context
        self._routes = routes
        self._is_active = False
        self._rank_timer = context.create_timer(self._check_rank)
        self._timers = [self._rank_timer]
        self._waiting_timers: dict[Timer, None] = {}
        self.is_requested = ExpiringFlag(context.clock, IDLE_TIMEOUT_S)

    def handle_request(self) -> None:
        self.is_requested.set()
        if self._is_active:
            return
        if self._own_route.is_distant_candidate(self._context.node_index):
            self._own_route.probe_near_candidates()
            self._rank_timer.start(ANSWER_DELAY_S)
        else:
            self._activate()

    def stop(self) -> None:
        self._context.active_roles.discard(self._own_route.role)
        for timer in self._timers:
            timer.cancel()

    def handle_suspects_changed(self) -> None:
        """Called after peers have timed out or recovered."""

    def handle_events_changed(self) -> None:
        """Called after the event table has changed."""

    def _create_timer(self, callback: Callable[[], None]) -> Timer:
        def run_if_active() -> None:
            if self._is_active:
                callback()
            else:
                self._waiting_timers[timer] = None

        timer = self._context.create_timer(run_if_active)
        self._timers.append(timer)
        return timer

    def _check_rank(self) -> None:
        if not self._is_active and not self._own_route.is_outranked():
            # So many failures at once suggest that the other tiers are unreachable too.
            self._context.is_degraded.set()
            self._activate()

    def _activate(self) -> None:
        self._is_active = True
        self._context.active_roles.add(self._own_route.role)
        self._context.counters["started." + type(self).__name__] += 1
        for timer in self._waiting_timers:
            timer.start()
