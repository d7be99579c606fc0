"""The start of a member's UDP endpoint, and the order in which it handles datagrams."""

import socket
from contextlib import closing
from unittest.mock import Mock

import uvloop
from msgspec.structs import replace

from quakemesh.member import endpoint, mesh_socket
from quakemesh.member.environment import Environment
from quakemesh.mesh.effects import Datagram, Effects
from quakemesh.protocol import wire
from quakemesh.protocol.messages import Announcement, Ping, Role, Summary
from support.protocol.signing import build_alert, sign_certificate
from support.waiting import TIMEOUT_S, wait_until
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


def test_message_at_the_end_of_the_socket_overtakes_the_waiting_summaries(tmp_path, monkeypatch):
    bind_socket, payloads, sockets = endpoint._bind_socket, [], []
    *summaries, ping = (
        wire.encode_datagram(bytes(32), wire.Header(1, counter, needs_ack=False), message)
        for counter, message in enumerate([*[Summary(0, b"", ())] * 100, Ping()])
    )

    async def receive_burst():
        environment = Environment(wrap_receive=lambda _: lambda payload, _source: payloads.append(payload))
        async with endpoint.open_endpoint(write_network(tmp_path)[0].mesh, environment, Mock()):
            for payload in (*summaries, ping):
                sockets[0].sendto(payload, ("127.0.0.1", sockets[0].getsockname()[1]))
            await wait_until(lambda: len(payloads) > len(summaries))

    monkeypatch.setattr(
        endpoint, "_bind_socket", lambda address: sockets.append(bind_socket(address)) or sockets[0]
    )
    uvloop.run(receive_burst())
    assert payloads == [ping, *summaries]


def test_stalled_link_buffers_few_probes_and_still_takes_a_certificate(tmp_path):
    ping, announcement = (
        wire.encode_datagram(bytes(32), wire.Header(1, 0, needs_ack=False), message)
        for message in (Ping(), Announcement(Role.MEMBER, sign_certificate(build_alert())))
    )
    buffered = []

    async def send_burst():
        async with endpoint.open_endpoint(write_network(tmp_path)[0].mesh, Environment(), Mock()) as member:
            udp_socket = member._socket.socket
            stalled = member._socket.socket = Mock(wraps=udp_socket, sendto=Mock(side_effect=BlockingIOError))
            datagrams = [
                Datagram(1, ("127.0.0.1", 9), payload, "") for payload in (*[ping] * 2000, announcement)
            ]
            member.execute_effects(Effects(datagrams))
            stalled.sendto = lambda payload, address: address[1] == 9 and buffered.append(payload)
            await wait_until(lambda: announcement in buffered)

    uvloop.run(send_burst())
    assert len(buffered) < 1000 and buffered[-1] == announcement


async def test_answer_comes_from_the_address_that_the_peer_wrote_to(tmp_path):
    """A home's router drops a datagram from any other. The default source toward the peer is 127.0.0.1."""
    config, sources = replace(write_network(tmp_path)[0].mesh, host="0.0.0.0"), []
    environment = Environment(wrap_receive=lambda _: lambda _payload, source: sources.append(source))
    with socket.socket(type=socket.SOCK_DGRAM) as peer:
        peer.bind(("127.0.0.1", 0))
        peer.settimeout(TIMEOUT_S)
        async with endpoint.open_endpoint(config, environment, Mock()) as member:
            port = member.node.roster.get_address(member.node.node_index)[1]
            for host in ("127.0.0.2", "127.0.0.1", "127.0.0.3"):
                sources.clear()
                peer.sendto(b"request", (host, port))
                await wait_until(lambda: peer.getsockname() in sources)
                member.execute_effects(Effects([Datagram(1, peer.getsockname(), b"answer", "")]))
                assert peer.recvfrom(100) == (b"answer", (host, port))


async def test_peer_on_the_same_host_does_not_decide_the_source_for_another(monkeypatch):
    """The default source toward one of a server's own addresses is that address."""
    monkeypatch.setattr(mesh_socket, "find_source_host", lambda host, _family: host)
    sources, udp_socket = [], endpoint._bind_socket(("0.0.0.0", 0))
    address = ("127.0.0.2", udp_socket.getsockname()[1])
    with (
        closing(mesh_socket.MeshSocket(udp_socket, lambda _, source: sources.append(source))) as server,
        socket.socket(type=socket.SOCK_DGRAM) as local,
        socket.socket(type=socket.SOCK_DGRAM) as home,
    ):
        for peer, host in ((local, "127.0.0.2"), (home, "127.0.0.1")):
            peer.bind((host, 0))
            peer.sendto(b"request", address)
        await wait_until(lambda: len(sources) == 2)
        server.send_datagram(b"answer", home.getsockname())
        home.settimeout(TIMEOUT_S)
        assert home.recvfrom(100) == (b"answer", address)
