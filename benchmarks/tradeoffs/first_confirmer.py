"""The first associator that confirms a quake signs and announces its first version alone.

An associator that already knows a matching event suppresses its own. The committee remains, off the path of
the first warning: it issues the updates and merges duplicate IDs.
"""

from contextlib import contextmanager
from unittest.mock import patch

from quakemesh.mesh.associator import Associator
from quakemesh.protocol.alerts import Alert, Ballot, Certificate, Epoch
from quakemesh.protocol.certificates import EpochChain, sign_vote
from quakemesh.protocol.event_ids import build_event_id
from quakemesh.protocol.messages import Announcement, Role
from quakemesh.protocol.versions import compute_issuer_id, compute_next_version


class SingleSignerChain(EpochChain):
    def __contains__(self, epoch):
        return len(epoch.members) == 1 or super().__contains__(epoch)


class IssuingAssociator(Associator):
    """Waits `rank_delay_s` for each better holder of its district, and up to `random_delay_s_max`."""

    rank_delay_s = 0.0
    random_delay_s_max = 0.0

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._issue_times = {}

    def _propose_track(self, track):
        context = self._context
        track.evidence = track.evidence or self._select_evidence(track.detection)
        if track.event_id is None and track.evidence and not track.detection.solution.is_refuted:
            if track.track_id not in self._issue_times:
                rank = [*self._own_route.get_holders(), context.node_index].index(context.node_index)
                delay_s = rank * self.rank_delay_s + context.rng.uniform(0, self.random_delay_s_max)
                self._issue_times[track.track_id] = context.clock.monotonic + delay_s
            remaining_s = self._issue_times[track.track_id] - context.clock.monotonic
            if remaining_s > 1e-6:
                self._evaluation_timer.start(remaining_s)
                return
            self._issue_alert(track)
        super()._propose_track(track)

    def _issue_alert(self, track):
        context, node_index = self._context, self._context.node_index
        epoch, ballot = Epoch(context.chain.current.number, (node_index,)), Ballot(1, node_index, 0)
        issuer_id = compute_issuer_id(epoch, ballot)
        track.event_id = build_event_id(context.clock.wall, issuer_id)
        version = compute_next_version(0, "active", issuer_id)
        solution = track.detection.solution
        alert = Alert(track.event_id, version, "active", context.clock.wall_ms, solution, track.evidence)
        vote = sign_vote(context.key, node_index, epoch, ballot, alert)
        announcement = Announcement(Role.MEMBER, Certificate(alert, epoch, ballot, (vote,)))
        # The issuer's own copy is relayed to the gateways and to its own and the adjacent districts.
        receivers = {node_index, *context.chain.current.members}
        context.peers.broadcast(receivers, track.event_id, announcement)


@contextmanager
def use_first_confirmer(rank_delay_s=0.0, random_delay_s_max=0.0):
    with (
        patch.multiple(IssuingAssociator, rank_delay_s=rank_delay_s, random_delay_s_max=random_delay_s_max),
        patch("quakemesh.mesh.mesh_node.Associator", IssuingAssociator),
        patch("quakemesh.mesh.mesh_node.EpochChain", SingleSignerChain),
    ):
        yield
