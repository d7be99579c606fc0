"""A loopback TCP proxy that can lose its connections' state, as a NAT does."""

import asyncio
import contextlib
import ctypes
import socket
import struct

_SO_ATTACH_FILTER, _BPF_RETURN = 26, 0x06


def filter_packets(tcp_socket, is_dropped):
    """It needs Linux."""
    program = ctypes.create_string_buffer(
        struct.pack("HBBI", _BPF_RETURN, 0, 0, 0 if is_dropped else 2**32 - 1)
    )
    tcp_socket.setsockopt(
        socket.SOL_SOCKET, _SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(program))
    )


class TcpProxy:
    def __init__(self, target_port):
        self.port, self.writers = None, set()
        self._target_port, self._silent_writers = target_port, set()

    def silence_connections(self):
        self._silent_writers |= self.writers

    def drop_packets(self):
        """Unlike silence, this also stops the acknowledgements."""
        for writer in (item for item in self.writers if not item.is_closing()):
            filter_packets(writer.get_extra_info("socket"), is_dropped=True)

    async def forward_connection(self, reader, writer):
        target_reader, target_writer = await asyncio.open_connection("127.0.0.1", self._target_port)
        self.writers |= {writer, target_writer}
        await asyncio.gather(self._copy_data(reader, target_writer), self._copy_data(target_reader, writer))

    async def _copy_data(self, reader, writer):
        with contextlib.suppress(ConnectionError), contextlib.closing(writer):
            while (data := await reader.read(65536)) and not writer.is_closing():
                if writer not in self._silent_writers:
                    writer.write(data)


@contextlib.asynccontextmanager
async def open_tcp_proxy(target_port):
    proxy = TcpProxy(target_port)
    server = await asyncio.start_server(proxy.forward_connection, "127.0.0.1", 0)
    proxy.listener = server.sockets[0]
    proxy.port = proxy.listener.getsockname()[1]
    try:
        yield proxy
    finally:
        server.close()
        for writer in proxy.writers:
            writer.close()
