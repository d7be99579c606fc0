"""Decides which observed shaking a committee member believes: what two associators of a district report."""

from collections.abc import Iterator, Sequence

from cachetools import LRUCache
from msgspec.structs import replace

from quakemesh.errors import VerificationError
from quakemesh.mesh.clock import Clock
from quakemesh.mesh.consensus.event_planner import EventPlanner
from quakemesh.mesh.liveness.failure_detector import FailureDetector
from quakemesh.mesh.local_member import LocalMember
from quakemesh.mesh.roles.routing import Routes
from quakemesh.protocol.certificates import verify_evidence
from quakemesh.protocol.messages import ShakingReport
from quakemesh.seismology.geometry import compute_distance_km
from quakemesh.seismology.types import ShakingPeak

_DISTRICT_COUNT_MAX = 128
_SENDER_COUNT_MAX = 16
_REPORT_AGE_S_MAX = 1.5
# Replicas that differ by a pick can choose adjacent neighborhoods.
_POSITION_TOLERANCE_KM = 3.0


class ShakingReportTable:
    def __init__(
        self,
        member: LocalMember,
        clock: Clock,
        detector: FailureDetector,
        routes: Routes,
        planner: EventPlanner,
    ) -> None:
        self._member = member
        self._clock = clock
        self._detector = detector
        self._routes = routes
        self._planner = planner
        self._districts: LRUCache[int, dict[int, tuple[float, ShakingReport]]] = LRUCache(_DISTRICT_COUNT_MAX)

    def add_report(self, sender: int, report: ShakingReport) -> bool:
        """Return whether the planner has received shaking."""
        roster, now = self._member.roster, self._clock.monotonic
        if (district := roster.topology.get_district(sender)) is None:
            raise VerificationError(f"shaking report from {sender}, which is not a sensor node")
        if not self._clock.is_fresh(report.reference_time_ms / 1000):
            self._member.counters["dropped.stale"] += 1
            return False
        route, previous = self._routes.get_district_route(district), self._districts.get(district, {})
        entries = {peer: entry for peer, entry in previous.items() if now - entry[0] < _REPORT_AGE_S_MAX}
        if sender in entries and entries[sender][1].reference_time_ms >= report.reference_time_ms:
            return False
        if any(pick.node_index >= len(roster) for pick in report.evidence):
            report = replace(report, evidence=())
        elif report.evidence:
            verify_evidence(roster, report.evidence, roster.stations)
        entries[sender] = now, report
        if len(entries) > _SENDER_COUNT_MAX:
            del entries[max(entries, key=route.ranking.index)]
        self._districts[district] = entries
        route.verify_claim(sender)
        reports = [
            entries[peer][1] for peer in route.select_replicas(entries, self._detector.is_unresponsive)
        ]
        if len(reports) < route.get_required_agreement():
            # The other replicas may have failed, which would make this one sufficient.
            route.check_replicas()
            return False
        peaks = reports[0].peaks if len(reports) == 1 else tuple(_corroborate_peaks(reports))
        evidence = next((other.evidence for other in reports if other.evidence), ())
        self._planner.add_shaking(district, peaks, evidence, self._clock.wall)
        return bool(peaks)


def _corroborate_peaks(reports: Sequence[ShakingReport]) -> Iterator[ShakingPeak]:
    """Yield the highest peaks, each lowered to what a second associator reports near it."""
    items = sorted(
        ((peak, index) for index, report in enumerate(reports) for peak in report.peaks),
        key=lambda item: -item[0].level,
    )
    if not items:
        return
    latitudes, longitudes = zip(*((peak.latitude, peak.longitude) for peak, _ in items), strict=True)
    used_rows: set[int] = set()
    for row, (peak, index) in enumerate(items):
        if row in used_rows:
            continue
        distances_km = compute_distance_km(peak.latitude, peak.longitude, latitudes, longitudes).tolist()
        matches = [
            other_row
            for other_row, (other, other_index) in enumerate(items)
            if other_index != index
            and distances_km[other_row] <= _POSITION_TOLERANCE_KM + min(peak.radius_km, other.radius_km)
        ]
        used_rows.update(
            other_row for other_row in matches if distances_km[other_row] <= _POSITION_TOLERANCE_KM
        )
        if matches:
            other = items[matches[0]][0]
            arrival_time = min(peak.arrival_time, other.arrival_time)
            yield replace(
                peak,
                radius_km=min(peak.radius_km, other.radius_km + _POSITION_TOLERANCE_KM),
                level=min(peak.level, other.level),
                peak_amplitude=min(peak.peak_amplitude, other.peak_amplitude),
                arrival_time=arrival_time,
                is_strong=peak.is_strong and other.is_strong,
                lead_s=arrival_time - min(peak.first_time, other.first_time),
                strong_delay_s=min(peak.strong_time, other.strong_time) - arrival_time,
                finished_event_id=min(peak.finished_event_id, other.finished_event_id),
            )
