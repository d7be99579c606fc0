"""Asks more peers for the time when the few regular ones leave doubt about this node's clock."""

from collections.abc import Callable

from quakemesh.mesh.clock import CLOCK_TOLERANCE_S
from quakemesh.mesh.context import HEARTBEAT_INTERVAL_S, Context
from quakemesh.protocol.messages import Heartbeat, Role

_PROBE_COUNT = 8
_PROBE_INTERVAL_S_MIN = HEARTBEAT_INTERVAL_S / 3


class ClockMonitor:
    """`on_corrected` is called after the answers have changed the clock."""

    def __init__(self, context: Context, on_corrected: Callable[[], None]) -> None:
        self._context = context
        self._on_corrected = on_corrected
        self._correction_s = 0.0
        self._probe_timer = context.create_timer(self._probe_peers)
        self._review_timer = context.create_timer(self._review_samples)

    def schedule_review(self) -> None:
        """Call after sending heartbeats, whose acknowledgements are the clock's samples."""
        self._review_timer.start(self._context.congestion.timeout_s / 2)

    def request_samples(self) -> None:
        self._probe_timer.start_throttled(_PROBE_INTERVAL_S_MIN)

    def _probe_peers(self) -> None:
        # Neighbors can share a wrong time after a power cut, so ask nodes from all over the network.
        context = self._context
        for peer in context.rng.choices(range(len(context.roster)), k=_PROBE_COUNT):
            context.peers.send_reliably(peer, Heartbeat, context.build_heartbeat(Role.MEMBER))
        self.schedule_review()

    def _review_samples(self) -> None:
        clock = self._context.clock
        if abs(clock.correction_s - self._correction_s) > CLOCK_TOLERANCE_S:
            self._correction_s = clock.correction_s
            self._on_corrected()
        if clock.is_disputed() and clock.monotonic - self._probe_timer.last_run_time > _PROBE_INTERVAL_S_MIN:
            self.request_samples()
