"""The dependencies that a program embedding a node or a gateway can replace."""

import time
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from pathlib import Path

from quakemesh.member.host_clock import is_clock_synchronized
from quakemesh.mesh.effects import Datagram, Delivery
from quakemesh.protocol.picks import Pick
from quakemesh.protocol.roster import Address, Roster, read_roster
from quakemesh.uptime import get_uptime_s

SendDatagram = Callable[[Datagram], None]
ReceiveDatagram = Callable[[bytes, Address], None]
PostRequest = Callable[[str, bytes], bytes]
"""Blocking HTTP POST of a body to a URL. Returns the response body or raises OSError."""


class Observer:
    """Callbacks for monitoring, called on the event loop. The defaults do nothing."""

    def on_ready(self) -> None:
        """The process has bound its sockets."""

    def on_pick_emitted(self, pick: Pick) -> None:
        """`pick` was signed and passed to the mesh."""

    def on_pick_saved(self, pick: Pick) -> None:
        """`pick` is durable in the pick log."""

    def on_delivery(self, delivery: Delivery) -> None:
        """An alert arrived from the mesh."""

    def on_stopped(self, counters: Mapping[str, int]) -> None:
        """The mesh endpoint closed. `counters` holds its sent, received and dropped message counts."""


@dataclass(frozen=True)
class Environment:
    get_wall_time: Callable[[], float] = time.time
    get_monotonic_time: Callable[[], float] = get_uptime_s
    is_clock_synchronized: Callable[[], bool] = is_clock_synchronized
    read_roster: Callable[[Path, str], Roster] = read_roster
    wrap_send: Callable[[SendDatagram], SendDatagram] = lambda send: send
    wrap_receive: Callable[[ReceiveDatagram], ReceiveDatagram] = lambda receive: receive
    wrap_post: Callable[[PostRequest], PostRequest] = lambda post: post
    observer: Observer = field(default_factory=Observer)
