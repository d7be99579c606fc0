"""Decides which reported areas of earlier versions a committee member believes, and asks for missing ones.

Any four keys can sign an emergency version, so its area counts only on the word of members who could widen
the alarm anyway: a committee member, two associators of a district, or more members than stolen keys explain.
"""

from collections import defaultdict
from collections.abc import Collection

from cachetools import LRUCache

from quakemesh.errors import VerificationError
from quakemesh.mesh.clock import Clock
from quakemesh.mesh.consensus.event_planner import EventPlanner
from quakemesh.mesh.dissemination.event_table import EventTable
from quakemesh.mesh.liveness.channel import Channel
from quakemesh.mesh.liveness.failure_detector import FailureDetector
from quakemesh.mesh.local_member import LocalMember
from quakemesh.mesh.roles.routing import Routes
from quakemesh.protocol.alerts import Alert
from quakemesh.protocol.messages import AreaQuery, AreaReport
from quakemesh.seismology.alarm_area import AlarmArea, covers_area, is_valid_area
from quakemesh.seismology.classification.gates import FORGED_NODE_COUNT_MAX

_EVENT_COUNT_MAX = 64
_SENDER_COUNT_MAX = 32
_AGREEING_ASSOCIATOR_COUNT = 2
_ANSWER_WAIT_S_MAX = 0.3


class AreaReportTable:
    def __init__(
        self,
        member: LocalMember,
        clock: Clock,
        channel: Channel,
        detector: FailureDetector,
        events: EventTable,
        routes: Routes,
        planner: EventPlanner,
    ) -> None:
        self._member = member
        self._clock = clock
        self._channel = channel
        self._detector = detector
        self._events = events
        self._routes = routes
        self._planner = planner
        self._areas: LRUCache[str, LRUCache[int, AlarmArea]] = LRUCache(_EVENT_COUNT_MAX)
        self._queried_versions: LRUCache[str, int] = LRUCache(_EVENT_COUNT_MAX)

    def add_report(self, sender: int, report: AreaReport) -> None:
        if not is_valid_area(report.area):
            raise VerificationError(f"malformed area {report.area.hex()} from {sender}")
        if not any(report.event_id in entry.alert.related_event_ids for entry in self._events):
            return
        areas = self._areas.setdefault(report.event_id, LRUCache(_SENDER_COUNT_MAX))
        areas[sender] = report.area
        sender_areas = dict(areas)
        for area in sorted(set(sender_areas.values())):
            if covers_area(report.area, area) and self._are_senders_credible(
                [peer for peer, other in sender_areas.items() if covers_area(other, area)]
            ):
                self._planner.earlier_areas.add_area(report.event_id, area)

    def request_reports(self) -> None:
        """Ask who has trusted each new untrusted version. Its event waits for the answers, but only once."""
        if self._member.node_index not in self._member.chain.current.members:
            return
        for entry in self._events:
            alert, previous_version = entry.alert, self._queried_versions.get(entry.alert.event_id)
            if entry.is_trusted or not entry.has_authority or alert.version == previous_version:
                continue
            self._queried_versions[alert.event_id], query = alert.version, AreaQuery(alert.event_id)
            self._channel.broadcast(self._list_queried_members(alert), query, query)
            if previous_version is None:
                wait_s = min(self._detector.health.timeout_s, _ANSWER_WAIT_S_MAX)
                self._planner.earlier_areas.await_area(alert, self._clock.wall + wait_s)

    def _list_queried_members(self, alert: Alert) -> list[int]:
        member = self._member
        peers = list(member.chain.current.members)
        if (district := member.roster.topology.get_district(alert.evidence[0].node_index)) is not None:
            peers += self._routes.get_district_route(district).get_replicas()
        return [peer for peer in dict.fromkeys(peers) if peer != member.node_index]

    def _are_senders_credible(self, senders: Collection[int]) -> bool:
        if len(senders) > FORGED_NODE_COUNT_MAX or not set(senders).isdisjoint(
            self._member.chain.current.members
        ):
            return True
        district_senders = defaultdict(list)
        for sender in senders:
            district_senders[self._member.roster.topology.get_district(sender)].append(sender)
        return any(
            len(self._routes.get_district_route(district).select_replicas(peers, self._detector.is_suspected))
            >= _AGREEING_ASSOCIATOR_COUNT
            for district, peers in district_senders.items()
            if district is not None
        )
