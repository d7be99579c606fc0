"""What an associator believes about its district: feeds the cells' agreed reports to the detector."""

from collections.abc import Iterator, Sequence

import numpy as np

from quakemesh.mesh.effects import EffectQueue
from quakemesh.mesh.liveness.failure_detector import FailureDetector
from quakemesh.mesh.local_member import LocalMember
from quakemesh.mesh.phase import Phase, PhaseTracker
from quakemesh.mesh.roles.cell_view import CellView
from quakemesh.mesh.roles.detector_log import DetectorLog
from quakemesh.mesh.roles.route import Route
from quakemesh.mesh.roles.routing import Routes
from quakemesh.mesh.timers import Scheduler
from quakemesh.protocol.messages import Summary
from quakemesh.protocol.picks import Pick
from quakemesh.seismology.alarm_field import ShakingField
from quakemesh.seismology.detector import Detector, Evaluation
from quakemesh.seismology.types import Observation, Solution

_FRAGMENT_NODE_COUNT_MAX = 16
_OUTSIDE_CELL_COUNT_MAX = 32
_REBUILD_COUNT_MAX = 2


class DistrictView:
    """In a fragment, a quorum can span districts, so the view then includes the outside cells that report."""

    def __init__(
        self,
        member: LocalMember,
        scheduler: Scheduler,
        detector: FailureDetector,
        phase: PhaseTracker,
        effects: EffectQueue,
        routes: Routes,
        district: int,
    ) -> None:
        self._member = member
        self._clock = scheduler.clock
        self._detector = detector
        self._phase = phase
        self._routes = routes
        self._covered_cells = member.roster.topology.get_covered_cells(district)
        self._views: dict[int, CellView] = {}
        self._changed_cells: set[int] = set()
        self._known_events: Sequence[Solution] = ()
        self._cancelled_events: Sequence[Solution] = ()
        self._failure_count = 0
        # Built at the first evaluation, which an outranked candidate never reaches.
        self._quake_detector: Detector | None = None
        self._detector_cells: list[int] = []
        self._is_detector_outdated = False
        self._detector_log = DetectorLog(scheduler, effects)
        self.is_fragment = False
        self.field: ShakingField
        """Built with the detector, and fed the same input."""

    @property
    def cell_count(self) -> int:
        return len(self._detector_cells)

    @property
    def needs_retry(self) -> bool:
        """Whether `evaluate` has raised an exception, and can succeed without further input."""
        return 0 < self._failure_count <= _REBUILD_COUNT_MAX

    def add_summary(self, sender: int, summary: Summary) -> None:
        cell = self._member.roster.topology.get_cell(sender)
        if cell not in self._views:
            self._remove_idle_views()
        is_full = len(self._views) >= len(self._covered_cells) + _OUTSIDE_CELL_COUNT_MAX
        if cell is not None and (not is_full or cell in self._views or cell in self._covered_cells):
            self._get_view(cell).add_summary(sender, summary)
            self._changed_cells.add(cell)

    def inherit_state(self, previous: "DistrictView") -> None:
        """Keep the reports and the detector of `previous`, this node's view under an earlier roster.

        Only that detector knows which picks a quake has explained, so it stays until the quake is over.
        """
        roster = self._member.roster
        for view in previous._views.values():
            for cell in {roster.topology.get_cell(node) for node in view.members.tolist()}:
                if cell is not None and (cell in self._covered_cells or previous.is_fragment):
                    self._get_view(cell).inherit_reports(view)
        self.is_fragment, self._detector_log = previous.is_fragment, previous._detector_log
        if (detector := previous._quake_detector) is not None:
            self._quake_detector, self._detector_cells = detector, self._list_cells()
            self._changed_cells = set(self._detector_cells)
            views = list(map(self._get_view, self._detector_cells))
            nodes = np.sort(np.concatenate([view.members for view in views]))
            self._is_detector_outdated = not detector.adopt_stations(roster.stations, nodes)
            offline_nodes = {node for view in views for node in view.offline_nodes}
            # The first call of `np.setdiff1d`, or of `np.isin` without a table, would import `numpy.ma`.
            is_live = np.array([node not in offline_nodes for node in nodes.tolist()])
            detector.set_live(
                detector.node_indexes, np.isin(detector.node_indexes, nodes[is_live], kind="table")
            )
            self.field = ShakingField(roster.stations, nodes)
            self.field.set_live(nodes, is_live)
            detector.set_settings(roster.detector_settings)

    def handle_suspects_changed(self) -> None:
        self._changed_cells.update(self._views)

    def set_known_events(self, solutions: Sequence[Solution], cancelled: Sequence[Solution]) -> None:
        self._known_events, self._cancelled_events = solutions, cancelled

    def evaluate(self, is_tracking: bool) -> Evaluation:
        """Run the detector. While `is_tracking` a quake, its set of cells does not change.

        An exception propagates and discards the detector. The next call gives a new one all current picks.
        If that fails too, those picks may be the cause, so the one after it gets only later input.
        """
        try:
            evaluation = self._run_detector(is_tracking)
        except Exception:
            self._quake_detector = None
            self._failure_count += 1
            raise
        self._failure_count = 0
        return evaluation

    def _list_cells(self) -> list[int]:
        outside_cells = self._views.keys() - set(self._covered_cells) if self.is_fragment else ()
        return [*self._covered_cells, *sorted(outside_cells)]

    def _run_detector(self, is_tracking: bool) -> Evaluation:
        cells = self._list_cells()
        is_outdated = self._is_detector_outdated or cells != self._detector_cells
        if self._quake_detector is None or (is_outdated and not is_tracking):
            self._quake_detector, self._is_detector_outdated = self._build_detector(cells), False
        self._quake_detector.set_known_events(self._known_events, self._cancelled_events)
        self._update_overdue_peers()
        has_liveness_changed = False
        for cell in sorted(self._changed_cells.intersection(self._detector_cells)):
            observations, is_live = self._views[cell].collect_changes()
            if is_live is not None:
                self._quake_detector.set_live(self._views[cell].members, is_live)
                self.field.set_live(self._views[cell].members, is_live)
                has_liveness_changed = True
            if (late_nodes := self._views[cell].collect_late_nodes()) is not None:
                self._quake_detector.set_late(self._views[cell].members, late_nodes)
                self.field.set_late(self._views[cell].members, late_nodes)
            for observation in observations.values() if self._failure_count < _REBUILD_COUNT_MAX else ():
                self._quake_detector.add_observation(observation)
                self.field.add_observation(observation)
            self._detector_log.add_records(observations)
        self._changed_cells.clear()
        if has_liveness_changed:
            self._update_fragment_state()
            self._detector_log.set_offline_nodes(
                {node for view in self._views.values() for node in view.offline_nodes}
            )
        self._detector_log.add_evaluation()
        return self._quake_detector.evaluate(self._clock.wall)

    def list_records(self, cells: range) -> list[bytes]:
        return [data for cell in cells if cell in self._views for data in self._views[cell].list_records()]

    def list_cell_routes(self) -> Iterator[Route]:
        return (self._views[cell].route for cell in self._detector_cells)

    def find_signed_picks(self, observations: Sequence[Observation]) -> dict[Observation, list[Pick]]:
        """Return the unverified picks of `observations`."""
        picks: dict[tuple[int, int], list[Pick]] = {}
        for view in self._views.values():
            for pick in view.list_signed_picks():
                picks.setdefault((pick.node_index, pick.arrival_time_ms), []).append(pick)
        return {
            observation: matches
            for observation in observations
            if (matches := picks.get((observation.node_index, round(observation.arrival_time * 1000))))
        }

    def discard_detector(self) -> None:
        self._quake_detector = None

    def discard_signed_picks(self) -> None:
        for view in self._views.values():
            view.discard_signed_picks()

    def start_snapshot(self, origin_time: float) -> None:
        self._detector_log.start_snapshot(origin_time)

    def _update_overdue_peers(self) -> None:
        """In a fresh partition, waiting for the timeouts of a poll would cost half of the failover."""
        is_partitioned = (
            self._detector.connectivity.is_newly_partitioned and self._phase.current is not Phase.WARNED
        )
        overdue = list(filter(self._detector.is_overdue, self._detector.late_peers)) if is_partitioned else []
        self._changed_cells.update(
            cell for cell, view in self._views.items() if view.set_overdue_peers(overdue)
        )

    def _remove_idle_views(self) -> None:
        """The outside cells of an earlier fragment must not exclude those of the present one."""
        for cell in self._views.keys() - {*self._covered_cells, *self._detector_cells}:
            if self._views[cell].is_idle:
                del self._views[cell]

    def _get_view(self, cell: int) -> CellView:
        if cell not in self._views:
            self._views[cell] = CellView(
                self._member,
                self._clock,
                self._detector,
                self._phase,
                self._routes.get_cell_route(cell),
                cell,
            )
        return self._views[cell]

    def _build_detector(self, cells: list[int]) -> Detector:
        roster, views = self._member.roster, [self._get_view(cell) for cell in cells]
        for view in views:
            view.reset_changes()
        self._detector_log.set_offline_nodes(set())
        self._detector_cells, self._changed_cells = cells, set(cells)
        node_indexes = np.sort(np.concatenate([view.members for view in views]))
        self.field = ShakingField(roster.stations, node_indexes)
        boot_time = self._clock.wall - (self._clock.monotonic - self._clock.start_time)
        return Detector(roster.stations, node_indexes, roster.detector_settings, boot_time)

    def _update_fragment_state(self) -> None:
        views = [self._views[cell] for cell in self._covered_cells]
        live_count = sum(len(view.members) - len(view.offline_nodes) for view in views)
        has_outside_cells = len(views) < len(self._member.roster.topology.cell_members)
        self.is_fragment = has_outside_cells and live_count <= _FRAGMENT_NODE_COUNT_MAX
