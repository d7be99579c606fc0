import contextlib
import socket

import pytest

from quakemesh.http.client import send_request
from quakemesh.http.connect import open_connection
from support.ports import find_free_port


@contextlib.contextmanager
def open_unresponsive_port():
    """The kernel drops the SYN packets to a listener whose queue is full."""
    with (
        socket.create_server(("127.0.0.1", 0), backlog=0) as server,
        socket.create_connection(server.getsockname()),
    ):
        yield server.getsockname()


def resolve_to(monkeypatch, *addresses):
    results = [(socket.AF_INET, socket.SOCK_STREAM, 0, "", address) for address in addresses]
    monkeypatch.setattr(socket, "getaddrinfo", lambda *_arguments, **_options: results.copy())


def test_connection_does_not_wait_for_an_address_that_drops_or_refuses_packets(monkeypatch):
    """One timeout covers all attempts, so waiting for the first would raise TimeoutError."""
    with open_unresponsive_port() as dropping, socket.create_server(("127.0.0.1", 0)) as server:
        resolve_to(monkeypatch, dropping, ("127.0.0.1", find_free_port()), server.getsockname())
        with open_connection(("catalog.test", 80), 30) as connection:
            assert (connection.getpeername(), connection.gettimeout()) == (server.getsockname(), 30)


def test_failure_of_every_address_is_raised(monkeypatch):
    with open_unresponsive_port() as dropping:
        resolve_to(monkeypatch, dropping)
        with pytest.raises(TimeoutError):
            open_connection(("catalog.test", 80), 0.05)
    resolve_to(monkeypatch, ("127.0.0.1", find_free_port()))
    with pytest.raises(OSError, match="refused") as caught:
        send_request("http://catalog.test/")
    assert isinstance(caught.value.reason, ConnectionRefusedError)
