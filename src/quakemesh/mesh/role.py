"""The life cycle common to the aggregator, associator and committee roles.

No role is configured or elected. A node starts one when a peer addresses it in that role, and stops it when
no peer has done so for a while.
"""

from collections.abc import Callable

from quakemesh.mesh.context import HEARTBEAT_INTERVAL_S, Context, ExpiringFlag
from quakemesh.mesh.routing import Route, Routes
from quakemesh.mesh.timers import Timer

IDLE_TIMEOUT_S = 2.5 * HEARTBEAT_INTERVAL_S


class RoleMachine:
    def __init__(self, context: Context, routes: Routes, cell: int, district: int) -> None:
        """`cell` and `district` are the node's own: it can hold a role for no others."""
        self._context = context
        self._routes = routes
        self._timers: list[Timer] = []
        self.is_requested = ExpiringFlag(context.clock, IDLE_TIMEOUT_S)

    def stop(self) -> None:
        for timer in self._timers:
            timer.cancel()

    def handle_suspects_changed(self) -> None:
        """Called after peers have timed out or recovered."""

    def handle_events_changed(self) -> None:
        """Called after the event table has changed."""

    def _infer_degradation(self, own_route: Route) -> None:
        """If the sender passed over many candidates, the other tiers are probably unreachable too."""
        if own_route.is_distant_candidate(self._context.node_index):
            self._context.is_degraded.set()

    def _create_timer(self, callback: Callable[[], None]) -> Timer:
        self._timers.append(self._context.create_timer(callback))
        return self._timers[-1]
