"""Holds a leader's requests until this member's own probes and proposals support them."""

from collections.abc import Hashable, Iterator

from quakemesh.mesh.clock import Clock
from quakemesh.mesh.consensus.archive_merger import ArchiveMerger
from quakemesh.mesh.consensus.core.replica import Replica
from quakemesh.mesh.consensus.election import Election
from quakemesh.mesh.consensus.event_planner import EventPlanner
from quakemesh.mesh.liveness.majority_monitor import MajorityMonitor
from quakemesh.mesh.roles.candidates import RESULT_AGE_S_MAX
from quakemesh.mesh.roles.routing import Routes
from quakemesh.protocol.alerts import Epoch
from quakemesh.protocol.messages import Accept, LeaderRequest, Prepare

_HOLD_S_MAX = 2.0
_REQUEST_COUNT_MAX = 32
_PROBE_AGE_S_MAX = 0.1
_FAILURE_AGE_S_MAX = 1.0


class RequestFilter:
    def __init__(
        self,
        replica: Replica,
        election: Election,
        planner: EventPlanner,
        merger: ArchiveMerger,
        clock: Clock,
        majority_monitor: MajorityMonitor,
        routes: Routes,
    ) -> None:
        self._replica = replica
        self._election = election
        self._planner = planner
        self._merger = merger
        self._clock = clock
        self._majority_monitor = majority_monitor
        self._routes = routes
        self._requests: dict[Hashable, tuple[float, LeaderRequest]] = {}

    @property
    def has_requests(self) -> bool:
        return bool(self._requests)

    def add_request(self, request: LeaderRequest) -> None:
        if request.epoch.emergency:
            is_missing = self._majority_monitor.is_majority_missing()
            self._majority_monitor.request_results(_FAILURE_AGE_S_MAX if is_missing else _PROBE_AGE_S_MAX)
        event_id = request.alert.event_id if isinstance(request, Accept) else None
        key = (request.ballot.leader, request.epoch, type(request), event_id)
        self._requests.pop(key, None)
        # Anyone can invent an epoch, and must not displace the requests of the regular one.
        if len(self._requests) < _REQUEST_COUNT_MAX * (1 + (request.epoch == self._replica.acceptor.epoch)):
            self._requests[key] = (self._clock.monotonic + _HOLD_S_MAX, request)

    def pop_supported_requests(self, quake_time: float) -> Iterator[LeaderRequest]:
        """A quake has waited for its alert since `quake_time`, which may be infinite."""
        for key, (deadline, request) in list(self._requests.items()):
            if self._clock.monotonic > deadline:
                del self._requests[key]
            elif self._is_supported(request, self._clock.monotonic - quake_time):
                del self._requests[key]
                yield request

    def _is_supported(self, request: LeaderRequest, quake_wait_s: float) -> bool:
        if not (self._is_epoch_needed(request.epoch, quake_wait_s) and self._replica.can_answer(request)):
            return False
        if request.ballot < self._replica.acceptor.promised_ballot:
            return True
        if isinstance(request, Prepare):
            return self._election.may_promise(request.epoch, request.ballot, quake_wait_s >= 0)
        return not isinstance(request, Accept) or (
            self._clock.is_fresh(request.alert.issued_time)
            and (
                self._planner.is_justified(request.alert, self._clock.wall)
                or self._merger.is_justified(request.alert)
            )
        )

    def _is_epoch_needed(self, epoch: Epoch, quake_wait_s: float) -> bool:
        regular = self._replica.acceptor.epoch
        if not epoch.emergency:
            return epoch == regular
        # A majority can answer and still be unable to vote, for example while a revocation spreads.
        if self._election.is_stalled(quake_wait_s) or not has_standbys(epoch, regular):
            return True
        # The leader has waited for a whole timeout, or will before it proposes.
        if not self._majority_monitor.is_majority_silent():
            return False
        # Better candidates that only the leader cannot reach would issue a second ID in their own epoch.
        best = self._routes.get_committee_route().list_best_answering(RESULT_AGE_S_MAX)
        return len(set(best).difference(epoch.members)) < regular.majority


def has_standbys(epoch: Epoch, regular: Epoch) -> bool:
    return not set(epoch.members).issubset(regular.members)
