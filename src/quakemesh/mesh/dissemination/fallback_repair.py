"""Fetches a live alert from any peer that answers, once most default aggregators of the cell have failed.

Their standbys may not know that this member lacks it, and cannot reach a home that has lost its relays too.
That home's own probes still get answers, and every acknowledgement has the digest of its sender's events.
"""

from quakemesh.mesh.context import NodeContext, NodePart
from quakemesh.mesh.dissemination.repair import Repair
from quakemesh.seismology.alarm_area import compute_area_intensity

# A version that a working aggregator is sending arrives within this share of the timeout.
_DELAY_TIMEOUT_SHARE = 0.5


class FallbackRepair(NodePart):
    def __init__(self, context: NodeContext, repair: Repair) -> None:
        super().__init__(context)
        self._repair = repair
        self._source: int | None = None
        self._own_digest = 0
        self._request_timer = self._scheduler.create_timer(self._request_events)
        self._channel.on_different_digest = self._handle_different_digest

    def _handle_different_digest(self, peer: int) -> None:
        if self._source is None and self._has_lost_aggregators():
            self._source, self._own_digest = peer, self._events.digest
            self._request_timer.start(_DELAY_TIMEOUT_SHARE * self._health.timeout_s)

    def _request_events(self) -> None:
        source, self._source = self._source, None
        if source is not None and self._own_digest == self._events.digest and not self._is_alarmed():
            self._repair.send_inventory(source)

    def _has_lost_aggregators(self) -> bool:
        if (cell := self._member.cell) is None:
            return False
        aggregators = self._routes.get_cell_route(cell).default_replicas
        return 2 * sum(map(self._detector.has_unanswered_timeout, aggregators)) > len(aggregators)

    def _is_alarmed(self) -> bool:
        """If so, a later version is a refinement, which can wait for the next heartbeat."""
        stations, nodes = self._member.roster.stations, [self._member.node_index]
        position = stations.latitude[nodes], stations.longitude[nodes]
        return any(
            compute_area_intensity(entry.alert.get_alarm_area(), *position)[0] >= self._member.alarm_intensity
            for entry in self._events
            if entry.is_trusted and entry.can_start_warning(self._clock)
        )
