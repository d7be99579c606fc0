"""TLS for the listener's connections.

The event loop's own TLS transport hides the TCP transport under it. The listener needs that one, to count
connections that are still in the handshake and to notice a stalled reader before 128 KiB have queued up.
"""

import asyncio
import contextlib
import ssl
from collections.abc import Iterable
from typing import Any

from quakemesh.errors import InputError
from quakemesh.gateway.config import TlsConfig

_RECORD_BYTES_MAX = 16 * 1024

_Data = bytes | bytearray | memoryview


def load_tls_context(config: TlsConfig) -> ssl.SSLContext:
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    context.options |= ssl.OP_NO_RENEGOTIATION
    context.num_tickets = 0  # Only the process that issued a ticket could resume its session.
    try:
        context.load_cert_chain(config.certificate_file, config.key_file)
    except OSError as error:
        raise InputError(f"{config.certificate_file}, {config.key_file}: {error.strerror}") from error
    return context


class TlsBuffers:
    """One thread's sessions share these, which are empty between two calls of a `TlsTransport`.

    Buffers of its own would cost each stream 3 KiB, and each write several cache misses.
    """

    def __init__(self) -> None:
        self.incoming, self.outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()

    def encrypt_data(self, sessions: Iterable[ssl.SSLObject], plaintext: _Data) -> list[bytes]:
        """Return the records of each session."""
        write, read = ssl.SSLObject.write, self.outgoing.read
        try:
            return [read() for session in sessions if write(session, plaintext) >= 0]
        finally:
            read()  # The alert of a session that has failed


class TlsTransport(asyncio.Transport):
    """Encrypts into `tcp_transport` with no buffer of its own, so flow control passes straight through."""

    __slots__ = ("buffers", "session", "tcp_transport")

    def __init__(
        self, tcp_transport: asyncio.Transport, context: ssl.SSLContext, buffers: TlsBuffers
    ) -> None:
        self.tcp_transport = tcp_transport
        self.buffers = buffers
        self.session = context.wrap_bio(buffers.incoming, buffers.outgoing, server_side=True)

    def decrypt_data(self, ciphertext: bytes) -> bytes:
        """Continue the handshake and return any plaintext. Aborts on an error or the peer's close_notify."""
        self.buffers.incoming.write(ciphertext)
        plaintext, is_open = bytearray(), False
        try:
            while record := self.session.read(_RECORD_BYTES_MAX):
                plaintext += record
        except ssl.SSLError as error:
            is_open = isinstance(error, ssl.SSLWantReadError)
        finally:
            self.buffers.incoming.read()  # What follows an error or a close_notify
            response = self.buffers.outgoing.read()
        self.tcp_transport.write(response)
        if is_open:
            return bytes(plaintext)
        self.abort()
        return b""

    def encrypt_data(self, plaintext: _Data) -> bytes:
        return self.buffers.encrypt_data([self.session], plaintext)[0]

    def write(self, data: _Data) -> None:
        self.tcp_transport.write(self.encrypt_data(data))

    def close(self) -> None:
        if not self.is_closing():
            with contextlib.suppress(ssl.SSLError):
                self.session.unwrap()
            self.tcp_transport.write(self.buffers.outgoing.read())
            self.tcp_transport.close()

    def abort(self) -> None:
        self.tcp_transport.abort()

    def is_closing(self) -> bool:
        return self.tcp_transport.is_closing()

    def pause_reading(self) -> None:
        self.tcp_transport.pause_reading()

    def resume_reading(self) -> None:
        self.tcp_transport.resume_reading()

    def get_write_buffer_size(self) -> int:
        return self.tcp_transport.get_write_buffer_size()

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        return self.tcp_transport.get_extra_info(name, default)
