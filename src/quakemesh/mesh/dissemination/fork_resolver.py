"""Detects a fork of the epoch chain, and follows the branch that most peers follow.

No property of a branch can decide, because three keys of any past epoch can sign a longer or an earlier one.
"""

from collections import Counter
from collections.abc import Callable

from quakemesh.mesh.context import NodeContext, NodePart
from quakemesh.mesh.dissemination.repair import Repair
from quakemesh.protocol.alerts import Epoch
from quakemesh.protocol.epoch_chain import EpochId, compute_epoch_id

# Ten stolen keys are a minority of the answers, even if a third of the peers give none.
_SAMPLE_SIZE = 32
_POLL_INTERVAL_S = 3.0
_POLL_TIMEOUT_COUNT = 2


class ForkResolver(NodePart):
    """`follow_branch` is called with a peer and its epoch, if that rival branch has won a poll."""

    def __init__(
        self, context: NodeContext, repair: Repair, follow_branch: Callable[[int, Epoch], None]
    ) -> None:
        super().__init__(context)
        self._repair = repair
        self._follow_branch = follow_branch
        self._polled_epochs: dict[int, Epoch | None] = {}
        self._poll_timer = self._scheduler.create_timer(self._start_poll)
        self._decision_timer = self._scheduler.create_timer(self._finish_poll)

    def handle_peer_epoch(self, peer: int, epoch_id: EpochId) -> None:
        chain = self._member.chain
        epochs = chain.list_epochs(epoch_id.number)
        if epoch := next((epoch for epoch in epochs if compute_epoch_id(epoch) == epoch_id), None):
            if peer in self._polled_epochs:
                self._polled_epochs[peer] = epoch
            self.review_epoch(epoch)
        elif epochs or peer in self._polled_epochs:
            self._repair.request_epochs(peer, max(0, epoch_id.number - 1))

    def review_epoch(self, epoch: Epoch) -> None:
        """Poll the peers if `epoch`, which one of them follows, is on another branch."""
        if self._member.chain.can_follow(epoch):
            self._poll_timer.start_throttled(_POLL_INTERVAL_S * self._health.slowdown)

    def _start_poll(self) -> None:
        sensors = self._member.roster.sensor_indexes
        sample = sensors[self._rng.sample(range(len(sensors)), min(len(sensors), _SAMPLE_SIZE))].tolist()
        self._polled_epochs = dict.fromkeys(sample)
        self._probes.request_results(sample)
        self._majority_monitor.request_results(0.0)
        self._decision_timer.start(_POLL_TIMEOUT_COUNT * self._health.timeout_s)

    def _is_cut_off(self) -> bool:
        """If so, a few stolen keys can be most of the answers, and would hide the emergency alerts."""
        start_time = self._poll_timer.last_run_time
        answered_count = sum(
            self._detector.has_answered_since(peer, start_time) for peer in self._polled_epochs
        )
        return 2 * answered_count <= len(
            self._polled_epochs
        ) and not self._majority_monitor.has_majority_answered_since(start_time)

    def _finish_poll(self) -> None:
        if self._is_cut_off():
            self._polled_epochs = {}
            return
        chain = self._member.chain
        if self._member.node_index in self._polled_epochs:
            self._polled_epochs[self._member.node_index] = chain.current
        counts = Counter(filter(None, self._polled_epochs.values()))
        unreported_count = sum(
            epoch is None and self._detector.has_answered_since(peer, self._poll_timer.last_run_time)
            for peer, epoch in self._polled_epochs.items()
        )
        peers, self._polled_epochs = {epoch: peer for peer, epoch in self._polled_epochs.items()}, {}
        first_rivals = {epoch: chain.list_branch(epoch)[0] for epoch in counts if chain.can_follow(epoch)}
        for epoch in sorted(first_rivals, key=counts.__getitem__, reverse=True):
            rival = first_rivals[epoch]
            rival_count = sum(counts[other] for other in first_rivals if first_rivals[other] == rival)
            # A peer whose epoch is not known yet must not leave the poll to a few stolen keys.
            own_count = unreported_count + sum(
                count
                for other, count in counts.items()
                if other.number >= rival.number and not chain.is_rival(other)
            )
            # Both sides break a tie in the same way.
            if (rival_count, rival.members) > (own_count, chain.list_epochs(rival.number)[0].members):
                self._member.counters["epochs.switched"] += 1
                self._follow_branch(peers[epoch], epoch)
                return
