"""Flooding: every node receives the picks of its nearest neighbors and runs the detector on them.

The committee and the tree that distributes alerts are unchanged. Any two nodes can make a proposal count.
"""

from contextlib import contextmanager
from functools import lru_cache, partial
from unittest.mock import patch

import numpy as np

from quakemesh.mesh.associator import Associator
from quakemesh.mesh.committee.proposals import ProposalTable
from quakemesh.mesh.mesh_node import MeshNode
from quakemesh.mesh.poller import Poller
from quakemesh.mesh.reporter import Reporter
from quakemesh.protocol.messages import PickReport
from quakemesh.seismology.detector import Detector
from quakemesh.seismology.geometry import compute_distance_km
from quakemesh.seismology.types import Observation

_PROBE_SAMPLE_SIZE = 6
_SILENCE_S_MIN = 0.3


@lru_cache(maxsize=1)
def compute_neighborhoods(roster, neighbor_count):
    """Return the sorted indexes of the `neighbor_count` nearest nodes of each node, itself included."""
    nodes = roster.sensor_indexes
    latitude, longitude = roster.stations.latitude[nodes], roster.stations.longitude[nodes]
    distances_km = compute_distance_km(latitude[:, None], longitude[:, None], latitude, longitude)
    np.fill_diagonal(distances_km, -1)
    return np.sort(distances_km.argsort(axis=1)[:, :neighbor_count])


class FloodingReporter(Reporter):
    """Sends without acknowledgements, since many detectors receive each pick."""

    def __init__(self, context, routes, receivers):
        super().__init__(context, routes)
        self._receivers = receivers

    def _send_report(self, report, needs_ack):
        for receiver in self._receivers:
            self._context.peers.send(receiver, report)


class NeighborhoodView:
    """Replaces `DistrictView`."""

    is_fragment = False

    def __init__(self, context, neighbors):
        self._context = context
        self.neighbors = neighbors
        self._detector = Detector(context.roster.stations, neighbors, context.roster.detector_settings)
        self._picks = {}
        self.set_known_events = self._detector.set_known_events

    def add_report(self, report):
        pick = report.pick
        self._picks[pick.node_index, pick.arrival_time_ms] = pick
        amplitudes = (report.duration_s, report.recent_amplitude, report.frequency_hz, pick.peak_amplitude)
        self._detector.add_observation(
            Observation(pick.node_index, pick.arrival_time, report.peak_amplitude, pick.quality, *amplitudes)
        )

    def handle_suspects_changed(self):
        self._detector.set_live(self.neighbors, ~np.isin(self.neighbors, list(self._context.peers.suspects)))

    def evaluate(self, is_tracking):
        return self._detector.evaluate(self._context.clock.wall)

    def get_signed_picks(self, observation):
        pick = self._picks.get((observation.node_index, round(observation.arrival_time * 1000)))
        return [pick] if pick else []

    def start_snapshot(self):
        """Virtual time has no catalog to receive a liveness snapshot."""


class NeighborPoller(Poller):
    """Like an aggregator, probes a sample of the silent neighbors, and all of them if two are overdue."""

    def __init__(self, context, routes, view, create_timer):
        super().__init__(context, routes, view, create_timer)
        self._poll_time = 0.0
        self._sample_timer = create_timer(self._check_sample)
        self._sample = []

    def _list_silent_neighbors(self):
        peers = self._context.peers
        return [
            node
            for node in self._view.neighbors.tolist()
            if node not in peers.suspects and peers.get_silence_s(node) >= _SILENCE_S_MIN
        ]

    def _poll_cells(self):
        context = self._context
        if self._needs_liveness:
            self._poll_time = context.clock.monotonic
            self._has_polled_degraded.set()
            silent = self._list_silent_neighbors()
            self._sample = context.rng.sample(silent, min(len(silent), _PROBE_SAMPLE_SIZE))
            for node in self._sample:
                context.peers.probe(node)
            self._sample_timer.start(1.1 * context.congestion.answer_delay_s)

    def _check_sample(self):
        context = self._context
        overdue_count = sum(map(context.peers.is_overdue, self._sample))
        if overdue_count >= 2:
            for node in self._list_silent_neighbors():
                context.peers.probe(node)
            # The search for a committee overlaps the probes.
            self._routes.get_committee_route().send_heartbeat(is_urgent=True)


class NeighborhoodAssociator(Associator):
    def __init__(self, context, routes, neighbors):
        super().__init__(context, routes, context.cell, context.district)
        self._is_active, self._is_refining = True, False
        self._heartbeat_timer.cancel()
        self._view = NeighborhoodView(context, neighbors)
        self._poller = NeighborPoller(context, routes, self._view, self._create_timer)

    def handle_pick_report(self, report):
        if self._context.clock.is_fresh(report.pick.arrival_time):
            self._context.is_urgent.set()
            self._view.add_report(report)
            self._schedule_evaluation()


class FloodingNode(MeshNode):
    def __init__(self, neighbor_count, roster, node_index, *arguments):
        super().__init__(roster, node_index, *arguments)
        self._associators = []
        if self._context.cell is not None:
            neighborhoods = compute_neighborhoods(roster, neighbor_count)
            receivers = np.flatnonzero((neighborhoods == node_index).any(axis=1)).tolist()
            self._reporter = FloodingReporter(self._context, self._routes, receivers)
            self._associators = [
                NeighborhoodAssociator(self._context, self._routes, neighborhoods[node_index])
            ]
            # A node that has run for an hour has derived these link keys.
            for peer in {*receivers, *neighborhoods[node_index].tolist()} - {node_index}:
                self._context.links._table.open_link(peer)

    def _handle_message(self, sender, message):
        if isinstance(message, PickReport):
            self._associators[0].handle_pick_report(message)
        else:
            super()._handle_message(sender, message)

    def _handle_suspects_changed(self):
        super()._handle_suspects_changed()
        for associator in self._associators:
            associator.handle_suspects_changed()

    def _handle_events_changed(self):
        super()._handle_events_changed()
        for associator in self._associators:
            associator.handle_events_changed()


class AnyProposerRoute:
    """Replaces the district routes of a `ProposalTable`: every node is a holder, so none is probed."""

    ranking = range(2**32)

    def get_district_route(self, district):
        return self

    def is_substitute(self, peer):
        return True

    def get_required_agreement(self):
        return 2

    def verify_claim(self, peer):
        pass

    def probe_holders(self):
        pass


def build_proposal_table(context, routes, planner):
    return ProposalTable(context, AnyProposerRoute(), planner)


@contextmanager
def use_flooding(neighbor_count):
    node_factory = partial(FloodingNode, neighbor_count)
    node_factory.start, node_factory.run_timers = MeshNode.start, MeshNode.run_timers
    with (
        patch("quakemesh.simulation.virtual.host.MeshNode", node_factory),
        patch("quakemesh.mesh.committee.member.ProposalTable", build_proposal_table),
    ):
        yield
