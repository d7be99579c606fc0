"""Divides one virtual network among several processes, which advance in lockstep."""

from quakemesh.simulation.virtual.network import Anomalies, VirtualNetwork

WINDOW_S = 0.005


class NetworkShard(VirtualNetwork):
    """Hosts the members whose entry in `member_shards` is `shard`. `queues[a][b]` leads from shard a to b.

    Shards exchange datagrams after each window, so one between shards arrives up to `WINDOW_S` late if its
    drawn delay is shorter than that.
    """

    def __init__(self, links, seed, shard, member_shards, queues):
        super().__init__(links, Anomalies(), seed * len(queues) + shard)
        self._shard, self._member_shards, self._queues = shard, member_shards, queues
        self._outboxes = {other: [] for other in range(len(queues)) if other != shard}
        self._window_start_s = 0.0

    def schedule_call(self, time, callback):
        super().schedule_call(max(time, self._window_start_s), callback)

    def transmit_datagram(self, sender, source, datagram):
        outbox = self._outboxes.get(self._member_shards[datagram.peer])
        if outbox is None:
            super().transmit_datagram(sender, source, datagram)
        else:
            outbox.append((self.now, sender, source, datagram))

    def run_windows(self, end_s):
        while self.now < end_s:
            self.run_until(self.now + WINDOW_S)
            self._window_start_s = self.now
            for other, outbox in self._outboxes.items():
                self._queues[self._shard][other].put(outbox)
                self._outboxes[other] = []
            for other in self._outboxes:
                for sent_s, *transmission in self._queues[other][self._shard].get():
                    self.now = sent_s
                    super().transmit_datagram(*transmission)
            self.now = self._window_start_s
