"""The link conditions of one member, applied where it sends."""

import asyncio
import errno
import random
import time
from collections import deque
from collections.abc import Callable
from functools import partial

from quakemesh.member.environment import PostRequest, SendDatagram
from quakemesh.mesh.effects import Datagram
from quakemesh.simulation.cluster.shared_state import SharedState
from quakemesh.simulation.home_links import build_uplink
from quakemesh.simulation.scenario import LinkSpec

_GROUP_INTERVAL_S = 0.002


def _send_group(send: SendDatagram, group: deque[Datagram]) -> None:
    while group:
        send(group.popleft())


class Link:
    def __init__(
        self, member: int, spec: LinkSpec, state: SharedState, seed: int, is_gateway: bool = False
    ) -> None:
        self._member = member
        self._spec = spec
        self._state = state
        self._random = random.Random(f"link {seed} {member}")
        self._uplink = build_uplink(spec, is_gateway)
        self._group: deque[Datagram] = deque()
        self._group_departure_time = 0.0
        self._due_times: dict[Callable[[], None], float] = {}

    def transmit_datagram(self, send: SendDatagram, datagram: Datagram, ready_in_s: float = 0.0) -> None:
        uplink, payload = self._uplink, datagram.payload
        queue_delay_s = uplink.add_datagram(payload, time.monotonic(), ready_in_s) if uplink else ready_in_s
        if queue_delay_s is None or self._random.random() < self._spec.loss:
            return
        if not self._state.is_connected(self._member, datagram.peer):
            return
        # Datagrams that leave together meet the same Wi-Fi conditions, so they share one delay and one timer.
        departure_time = time.monotonic() + queue_delay_s
        if not self._group or departure_time > self._group_departure_time + _GROUP_INTERVAL_S:
            self._group, self._group_departure_time = deque(), departure_time
            delay_s = queue_delay_s + self._spec.draw_delay_s(self._random)
            send_group = partial(_send_group, send, self._group)
            self._due_times[send_group] = time.monotonic() + delay_s
            asyncio.get_running_loop().call_later(delay_s, self._complete_transit, send_group)
        self._group.append(datagram)

    def block_until(self, end_time: float) -> None:
        """Block the event loop until the monotonic `end_time`. Datagrams in transit still arrive on time."""
        for send_group, due_time in sorted(self._due_times.items(), key=lambda item: item[1]):
            if due_time <= end_time:
                time.sleep(max(0.0, due_time - time.monotonic()))
                self._complete_transit(send_group)
        time.sleep(max(0.0, end_time - time.monotonic()))

    def transmit_request(self, post: PostRequest, server: int, url: str, body: bytes) -> bytes:
        """Blocks. A lost response leaves the request committed, which exercises the retry."""
        time.sleep(2 * self._spec.draw_delay_s(self._random))
        self._require_delivery(server)
        response = post(url, body)
        self._require_delivery(server)
        return response

    def _complete_transit(self, send_group: Callable[[], None]) -> None:
        if self._due_times.pop(send_group, None) is not None:
            send_group()

    def _require_delivery(self, peer: int) -> None:
        if not self._state.is_connected(self._member, peer) or self._random.random() < self._spec.loss:
            raise OSError(errno.ENETUNREACH, "the simulated link is down")
