"""Sessions that share their buffers must not affect one another."""

import contextlib
import ssl
from unittest.mock import Mock

import pytest
import trustme

from quakemesh.gateway.tls import TlsBuffers, TlsTransport


class Client:
    def __init__(self, authority, buffers):
        server_context, client_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), ssl.create_default_context()
        authority.issue_cert("a.test").configure_cert(server_context)
        authority.configure_trust(client_context)
        self.incoming, self.outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self.session = client_context.wrap_bio(self.incoming, self.outgoing, server_hostname="a.test")
        self.tcp_transport = Mock(write=self.incoming.write, is_closing=lambda: False)
        self.transport = TlsTransport(self.tcp_transport, server_context, buffers)
        for _ in range(2):
            with contextlib.suppress(ssl.SSLWantReadError):
                self.session.do_handshake()
            self.transport.decrypt_data(self.outgoing.read())

    def encrypt_data(self, data):
        self.session.write(data)
        return self.outgoing.read()


@pytest.mark.parametrize("fault", ["partial record", "corrupt record", "close_notify", "server's close"])
def test_other_sessions_leave_nothing_in_the_buffers(fault):
    authority, buffers = trustme.CA(), TlsBuffers()
    client, other = Client(authority, buffers), Client(authority, buffers)
    record = client.encrypt_data(b"request")
    assert client.transport.decrypt_data(record[:9]) == b""
    if fault == "partial record":
        other.transport.decrypt_data(other.encrypt_data(b"other")[:9])
    elif fault == "corrupt record":
        other.transport.decrypt_data(record + bytes(100))
    elif fault == "close_notify":
        with pytest.raises(ssl.SSLWantReadError):
            other.session.unwrap()
        other.transport.decrypt_data(other.outgoing.read() + bytes(100))
    else:
        other.transport.close()
    assert other.tcp_transport.abort.called == (fault in ("corrupt record", "close_notify"))
    assert client.transport.decrypt_data(record[9:]) == b"request"
    client.transport.write(b"response")
    assert client.session.read() == b"response"
