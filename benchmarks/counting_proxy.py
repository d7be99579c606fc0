"""A loopback TCP proxy that counts the traffic of its clients."""

import asyncio
import contextlib

# A short HTTP exchange has 12 TCP segments with 52 bytes of headers, and options in the two that open it.
_CONNECTION_OVERHEAD_BYTES = 12 * 52 + 2 * 8


class CountingProxy:
    def __init__(self, host, server_port):
        self._server_address = (host, server_port)
        self.traffic_bytes = 0

    async def handle_connection(self, client_reader, client_writer):
        self.traffic_bytes += _CONNECTION_OVERHEAD_BYTES
        server_reader, server_writer = await asyncio.open_connection(*self._server_address)
        await asyncio.gather(
            self._copy_stream(client_reader, server_writer), self._copy_stream(server_reader, client_writer)
        )

    async def _copy_stream(self, reader, writer):
        with contextlib.closing(writer), contextlib.suppress(ConnectionError):
            while data := await reader.read(2**16):
                self.traffic_bytes += len(data)
                writer.write(data)
                await writer.drain()
