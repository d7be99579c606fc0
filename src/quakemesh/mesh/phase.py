"""The stage of a quake as one node sees it, which decides how much a delay costs."""

import math
from collections.abc import Callable
from enum import Enum, auto

from quakemesh.mesh.clock import Clock
from quakemesh.protocol.alerts import Alert
from quakemesh.protocol.messages import PickReport
from quakemesh.seismology.types import PICK_AGE_S_MAX

_DETECTING_DURATION_S = 3.0
_WARNED_DURATION_S = 10.0
_LATE_UPDATE_S = 3.5


class Phase(Enum):
    QUIET = auto()
    DETECTING = auto()
    """A fresh pick may lead to a warning, so failover speculates."""
    WARNED = auto()
    """A warning has just started. The picks that follow mostly refine it, and can be batched.

    A small network has no load to shed, so it stays ready for the next quake instead. A failover suspends
    this phase, since the new replicas must detect the quake before they can widen its alarm.
    """


class PhaseTracker:
    def __init__(self, clock: Clock, is_network_small: Callable[[], bool]) -> None:
        self._clock = clock
        self._is_network_small = is_network_small
        self._pick_time = self._warning_time = self._evidence_time = self._failover_time = -math.inf

    @property
    def current(self) -> Phase:
        now = self._clock.monotonic
        if now - self._failover_time < _DETECTING_DURATION_S:
            return Phase.DETECTING
        if now - self._warning_time < _WARNED_DURATION_S:
            return Phase.WARNED
        return Phase.DETECTING if now - self._pick_time < _DETECTING_DURATION_S else Phase.QUIET

    @property
    def has_fresh_pick(self) -> bool:
        """If so, an alert may be live that this node has not received."""
        return self._clock.monotonic - self._pick_time < PICK_AGE_S_MAX

    def is_refinement(self, report: PickReport) -> bool:
        """Return whether `report` is an amplitude update that refines a magnitude, but decides no warning."""
        return report.duration_s >= _LATE_UPDATE_S or (report.duration_s > 0 and self.current is Phase.WARNED)

    def is_leading(self, report: PickReport) -> bool:
        """Return whether the pick preceded the latest warning. Such records show a rupture's growth first."""
        return report.pick.arrival_time <= self._evidence_time

    def record_pick(self) -> None:
        self._pick_time = self._clock.monotonic

    def record_failover(self) -> None:
        if self.current is Phase.WARNED:
            self._failover_time = self._clock.monotonic

    def record_warning(self, alert: Alert) -> None:
        if not self._is_network_small():
            self._warning_time = self._clock.monotonic
        self._evidence_time = max(pick.arrival_time for pick in alert.evidence)
