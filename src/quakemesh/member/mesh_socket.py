"""A member's UDP socket of one address family, which answers each peer from the address that it wrote to.

A wildcard socket would answer from the default address of a host that has several, and the peer's router
would drop that. The event loop's own transports cannot read or set that address.
"""

import asyncio
import socket
from collections import deque
from collections.abc import Callable

from cachetools import TTLCache

from quakemesh.member.ipv6 import find_source_host
from quakemesh.mesh.transport.priority import Priority, get_priority
from quakemesh.protocol.roster import Address

BATCH_SIZE = 32
"""The event loop runs its timers after this many datagrams."""

_READ_BYTES_MAX = 2048
_QUEUE_BYTES_MAX = 16 * 1024
_URGENT_QUEUE_BYTES_MAX = 128 * 1024
_IP_PKTINFO = 8  # From <linux/in.h>. Python 3.11 lacks it.
_ANCILLARY_BYTES = socket.CMSG_SPACE(20)
_PEER_COUNT_MAX = 16_384
_PEER_AGE_S_MAX = 120.0
_ROUTE_AGE_S_MAX = 10.0


class MeshSocket:
    def __init__(self, udp_socket: socket.socket, receive: Callable[[bytes, Address], None]) -> None:
        self.socket = udp_socket
        self._family = udp_socket.family
        self._receive = receive
        self._loop = asyncio.get_running_loop()
        self._queue: deque[tuple[bytes, Address]] = deque()
        self._queue_bytes = 0
        self._is_default: TTLCache[tuple[str, bytes], bool] = TTLCache(_PEER_COUNT_MAX, _ROUTE_AGE_S_MAX)
        """By the peer's host and the packed local address, since the default depends on the route."""
        self._sources: TTLCache[Address, bytes] = TTLCache(_PEER_COUNT_MAX, _PEER_AGE_S_MAX)
        """The packed local address of each peer that writes to another than the default one."""
        self._has_sources = False
        if udp_socket.getsockname()[0] == "0.0.0.0":
            udp_socket.setsockopt(socket.IPPROTO_IP, _IP_PKTINFO, 1)
        elif self._family == socket.AF_INET6:
            udp_socket.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_RECVPKTINFO, 1)
        udp_socket.setblocking(False)
        self._loop.add_reader(udp_socket, self.read_datagrams, BATCH_SIZE)

    def close(self) -> None:
        self._loop.remove_reader(self.socket)
        self._loop.remove_writer(self.socket)
        self.socket.close()

    def read_datagrams(self, count_max: int) -> None:
        for _ in range(count_max):
            try:
                payload, ancillary, _, source = self.socket.recvmsg(_READ_BYTES_MAX, _ANCILLARY_BYTES)
            except OSError:
                return
            if len(source) > 2 and source[3]:
                continue  # A link-local peer.
            address = source[:2]
            if ancillary:
                info = ancillary[0][2]
                self._record_destination(address, info[4:8] if self._family == socket.AF_INET else info[:16])
            self._receive(payload, address)

    def send_datagram(self, payload: bytes, address: Address) -> bool:
        """Return False if a stalled link has no room. Votes must not wait behind many stale probes."""
        if not self._queue:
            if self._transmit_datagram(payload, address):
                return True
            self._loop.add_writer(self.socket, self._flush_queue)
        is_urgent = get_priority(payload) in (Priority.WARNING, Priority.PROPOSAL)
        if self._queue_bytes >= (_URGENT_QUEUE_BYTES_MAX if is_urgent else _QUEUE_BYTES_MAX):
            return False
        self._queue.append((payload, address))
        self._queue_bytes += len(payload)
        return True

    def _record_destination(self, peer: Address, local_host: bytes) -> None:
        if (is_default := self._is_default.get(route := (peer[0], local_host))) is None:
            default_host = find_source_host(peer[0], self._family)
            is_default = default_host == socket.inet_ntop(self._family, local_host)
            self._is_default[route] = is_default
        if not is_default:
            self._sources[peer], self._has_sources = local_host, True
        elif self._has_sources:
            self._sources.pop(peer, None)

    def _flush_queue(self) -> None:
        while self._queue and self._transmit_datagram(*self._queue[0]):
            self._queue_bytes -= len(self._queue.popleft()[0])
        if not self._queue:
            self._loop.remove_writer(self.socket)

    def _transmit_datagram(self, payload: bytes, address: Address) -> bool:
        """Return False if the kernel's buffer is full. Any other failure is a lost datagram."""
        try:
            # A peer chose `address`. If it is malformed, `sendto` would look it up as a name.
            socket.inet_pton(self._family, address[0])
            if not (self._has_sources and self._send_from_source(payload, address)):
                self.socket.sendto(payload, address)
        except BlockingIOError:
            return False
        except (OSError, ValueError, OverflowError):
            pass
        return True

    def _send_from_source(self, payload: bytes, address: Address) -> bool:
        """Return False if the peer uses the default address, or one that this host has lost."""
        if (host := self._sources.get(address)) is None:
            return False
        # struct in_pktinfo and struct in6_pktinfo, without an interface.
        info = (
            (socket.IPPROTO_IP, _IP_PKTINFO, bytes(4) + host + bytes(4))
            if self._family == socket.AF_INET
            else (socket.IPPROTO_IPV6, socket.IPV6_PKTINFO, host + bytes(4))
        )
        try:
            self.socket.sendmsg([payload], [info], 0, address)
        except BlockingIOError:
            raise
        except OSError:
            self._sources.pop(address, None)
            return False
        return True
