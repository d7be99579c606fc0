"""The objects that the parts of one `MeshNode` share."""

import random
from dataclasses import dataclass

from quakemesh.mesh.dissemination.event_table import EventTable
from quakemesh.mesh.effects import EffectQueue
from quakemesh.mesh.liveness.channel import Channel
from quakemesh.mesh.liveness.failure_detector import FailureDetector
from quakemesh.mesh.liveness.majority_monitor import MajorityMonitor
from quakemesh.mesh.liveness.probe_scheduler import ProbeScheduler
from quakemesh.mesh.local_member import LocalMember
from quakemesh.mesh.phase import PhaseTracker
from quakemesh.mesh.roles.routing import Routes
from quakemesh.mesh.timers import Scheduler


@dataclass(frozen=True, slots=True)
class NodeContext:
    member: LocalMember
    scheduler: Scheduler
    channel: Channel
    detector: FailureDetector
    probes: ProbeScheduler
    majority_monitor: MajorityMonitor
    phase: PhaseTracker
    events: EventTable
    effects: EffectQueue
    rng: random.Random
    routes: Routes


class NodePart:
    def __init__(self, context: NodeContext) -> None:
        self._member = context.member
        self._scheduler = context.scheduler
        self._clock = context.scheduler.clock
        self._channel = context.channel
        self._detector = context.detector
        self._health = context.detector.health
        self._probes = context.probes
        self._majority_monitor = context.majority_monitor
        self._phase = context.phase
        self._events = context.events
        self._effects = context.effects
        self._rng = context.rng
        self._routes = context.routes
