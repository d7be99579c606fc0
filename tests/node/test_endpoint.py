"""The start of a member's UDP endpoint."""

from unittest.mock import Mock

import uvloop

from quakemesh.member import endpoint
from quakemesh.member.environment import Environment
from support.waiting import wait_until
from tests.node.loopback import write_network


def test_no_datagram_is_handled_before_the_caller_has_the_endpoint(tmp_path, monkeypatch):
    """An alert that arrived earlier would be delivered before the node has its siren."""
    bind_socket, receive_datagram, sockets = endpoint._bind_socket, Mock(), []

    def send_datagram():
        sockets[0].sendto(b"alert", ("127.0.0.1", sockets[0].getsockname()[1]))

    def bind_with_waiting_datagram(address):
        sockets.append(bind_socket(address))
        send_datagram()
        return sockets[0]

    async def start_member():
        environment = Environment(wrap_receive=lambda _: receive_datagram)
        async with endpoint.open_endpoint(write_network(tmp_path)[0].mesh, environment, Mock()):
            assert not receive_datagram.called
            send_datagram()
            await wait_until(lambda: receive_datagram.called)

    monkeypatch.setattr(endpoint, "_bind_socket", bind_with_waiting_datagram)
    uvloop.run(start_member())
