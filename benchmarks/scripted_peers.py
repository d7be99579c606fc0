"""Thousands of roster members on one loopback socket, which follow a script and run no state machine."""

import asyncio
import contextlib
import random
import socket
import struct
import time
from collections import Counter, defaultdict
from functools import cache
from ipaddress import IPv4Address

from quakemesh.mesh.local_member import HEARTBEAT_INTERVAL_S
from quakemesh.mesh.roles.aggregator import SIGNED_PICK_COUNT_MAX
from quakemesh.protocol import roster_datagrams, wire
from quakemesh.protocol.messages import Ack, Announcement, Heartbeat, Role, Summary
from quakemesh.protocol.observations import pack_observation
from quakemesh.protocol.picks import sign_pick
from quakemesh.protocol.topology import REPLICA_COUNT
from quakemesh.seismology.types import Trigger
from support.protocol.signing import derive_key, derive_link_key

_FIRST_HOST = IPv4Address("127.1.0.1")
_IP_PKTINFO = 8  # From <linux/in.h>; `socket` has it only since Python 3.12.
_PKTINFO = struct.Struct("I4s4s")
_SUMMARY_INTERVAL_S = 0.03
_IP_AND_UDP_HEADER_BYTES = 28


def get_peer_host(node_index):
    return _FIRST_HOST + node_index


class ScriptedPeers:
    """Every member not in `real_nodes`, at `get_peer_host` and `port`. Each acknowledges all it receives."""

    def __init__(self, roster, real_nodes, port):
        self.traffic_bytes = Counter()
        """The IP traffic between each real node and the scripted members, in both directions."""
        self._roster, self._topology, self._real_nodes = roster, roster.topology, set(real_nodes)
        self._counters = Counter()
        self._relayed_alerts = {}
        self._list_uplinks = cache(self._list_uplinks)
        self._socket = socket.socket(type=socket.SOCK_DGRAM)
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"lo")
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2**23)
        self._socket.setsockopt(socket.IPPROTO_IP, _IP_PKTINFO, 1)
        self._socket.bind(("", port))

    async def run(self):
        """Answer datagrams, and send the heartbeats that keep roles active, until cancelled."""
        asyncio.get_running_loop().add_reader(self._socket, self._drain_socket)
        heartbeats = []
        for cell, members in enumerate(self._topology.cell_members):
            heartbeats += [(*link, Role.ASSOCIATOR) for link in self._list_uplinks(cell)]
            links = self._list_links(members.tolist(), self._topology.rank_aggregators(cell)[:REPLICA_COUNT])
            heartbeats += [(*link, Role.AGGREGATOR) for link in links]
        random.shuffle(heartbeats)
        while True:
            for sender, receiver, role in heartbeats:
                self._send_message(sender, receiver, Heartbeat(role, 0, 0))
                await asyncio.sleep(HEARTBEAT_INTERVAL_S / len(heartbeats))

    async def report_picks(self, picks):
        """Send each `ReceivedPick` at its time, in summaries from its cell's aggregators."""
        batches = defaultdict(list)
        for pick in picks:
            if self._list_uplinks(cell := self._topology.get_cell(pick.observation.node_index)):
                batches[pick.received_time // _SUMMARY_INTERVAL_S, cell].append(pick)
        for (_, cell), batch in batches.items():
            await asyncio.sleep(batch[0].received_time - time.time())
            summary = Summary(
                round(time.time() * 1000),
                b"".join(pack_observation(pick.observation) for pick in batch),
                tuple(map(_sign_received_pick, batch[:SIGNED_PICK_COUNT_MAX])),
            )
            for link in self._list_uplinks(cell):
                self._send_message(*link, summary)

    def _list_uplinks(self, cell):
        topology = self._topology
        districts = topology.get_covering_districts(cell)
        associators = [
            node for index in districts for node in topology.rank_associators(index)[:REPLICA_COUNT]
        ]
        return self._list_links(topology.rank_aggregators(cell)[:REPLICA_COUNT], associators)

    def _list_links(self, senders, receivers):
        """Pair each scripted member of `senders` with each real node of `receivers`."""
        receivers = self._real_nodes.intersection(receivers)
        return [(sender, receiver) for sender in set(senders) - self._real_nodes for receiver in receivers]

    def _drain_socket(self):
        with contextlib.suppress(BlockingIOError):
            while True:
                self._receive_datagram()

    def _receive_datagram(self):
        payload, [(_, _, pktinfo)], _, _ = self._socket.recvmsg(
            wire.DATAGRAM_BYTES_MAX, socket.CMSG_SPACE(_PKTINFO.size), socket.MSG_DONTWAIT
        )
        receiver = int.from_bytes(_PKTINFO.unpack(pktinfo)[2]) - int(_FIRST_HOST)
        if payload.startswith(roster_datagrams.DATAGRAM_TYPE):
            sender, _ = roster_datagrams.decode_sender(payload)
            self.traffic_bytes[sender] += len(payload) + _IP_AND_UDP_HEADER_BYTES
            return
        header = wire.decode_header(payload)
        self.traffic_bytes[header.sender] += len(payload) + _IP_AND_UDP_HEADER_BYTES
        if wire.has_frame(payload):
            return
        message = wire.decode_message(payload)
        if header.needs_ack:
            self._send_message(
                receiver,
                header.sender,
                Ack(header.counter, round(time.time() * 1000), roster_version=self._roster.version),
            )
        if isinstance(message, Announcement) and message.role is Role.AGGREGATOR:
            self._relay_certificate(receiver, message.certificate)

    def _relay_certificate(self, aggregator, certificate):
        if self._relayed_alerts.get(aggregator) != certificate.alert:
            self._relayed_alerts[aggregator] = certificate.alert
            members = self._topology.cell_members[self._topology.get_cell(aggregator)]
            for link in self._list_links([aggregator], members.tolist()):
                self._send_message(*link, Announcement(Role.MEMBER, certificate))

    def _send_message(self, sender, receiver, message):
        self._counters[sender, receiver] += 1
        header = wire.Header(sender, self._counters[sender, receiver], not isinstance(message, Ack))
        payload = wire.encode_datagram(
            derive_link_key(derive_key(sender), derive_key(receiver)), header, message
        )
        source = (socket.IPPROTO_IP, _IP_PKTINFO, _PKTINFO.pack(0, get_peer_host(sender).packed, bytes(4)))
        self._socket.sendmsg([payload], [source], 0, self._roster.get_address(receiver))
        self.traffic_bytes[receiver] += len(payload) + _IP_AND_UDP_HEADER_BYTES


def _sign_received_pick(pick):
    observation = pick.observation
    trigger = Trigger(observation.arrival_time, observation.peak_amplitude, observation.quality)
    return sign_pick(derive_key(observation.node_index), observation.node_index, pick.sequence, trigger)
