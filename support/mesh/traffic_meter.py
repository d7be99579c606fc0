"""Counts what the members of a virtual cluster send, and whom they address."""

from collections import Counter, defaultdict
from functools import partial

from quakemesh.simulation.home_links import UDP_IP_HEADER_BYTES


class TrafficMeter:
    """The counts are of the datagrams since the last `reset_counts`, lost and dropped ones included."""

    def __init__(self, cluster):
        self._roles = cluster.plan.roles
        self.reset_counts()
        for member, host in enumerate(cluster.hosts):
            host.send_hooks.append(partial(self._record_datagram, member))

    def reset_counts(self):
        self.sent_bytes = defaultdict(Counter)
        """By sender, and then by message type."""
        self.received_counts = defaultdict(Counter)
        """By receiver, and then by sender. The answers to its own requests are left out."""

    def list_holders(self, role):
        """Return the members whose highest role, while nothing has failed, is `role`."""
        return [member for member, highest_role in enumerate(self._roles) if highest_role == role]

    def find_busiest_sender(self, role):
        """Return the bytes, by message type, of the holder of `role` that sent most."""
        return max((self.sent_bytes[member] for member in self.list_holders(role)), key=Counter.total)

    def find_busiest_receiver(self, role):
        """Return the datagrams, by sender, for the holder of `role` that most members addressed."""
        return max((self.received_counts[member] for member in self.list_holders(role)), key=len)

    def _record_datagram(self, sender, datagram):
        self.sent_bytes[sender][datagram.message_type] += len(datagram.payload) + UDP_IP_HEADER_BYTES
        if datagram.message_type != "Ack":
            self.received_counts[datagram.peer][sender] += 1
