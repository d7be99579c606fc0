"""Outgoing connections that neither wait for another host's name lookup nor deliver after a timeout."""

import socket
import ssl
import struct
from functools import partial

import aiohttp
from aiohttp.abc import AbstractResolver, ResolveResult

from quakemesh.daemon_thread import run_in_daemon_thread

DISCARD_ON_CLOSE_OPTION = (socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
"""Otherwise the kernel retransmits an abandoned alarm for minutes, and delivers it when the link returns."""


def create_connector(ssl_context: ssl.SSLContext | None = None) -> aiohttp.TCPConnector:
    return aiohttp.TCPConnector(
        ssl=ssl_context or True, resolver=_Resolver(), socket_factory=_create_socket, limit=0
    )


def _create_socket(address_info: aiohttp.AddrInfoType) -> socket.socket:
    tcp_socket = socket.socket(*address_info[:3])
    tcp_socket.setsockopt(*DISCARD_ON_CLOSE_OPTION)
    return tcp_socket


class _Resolver(AbstractResolver):
    """Gives each lookup a thread: libuv runs only two at once. A connector has one lookup open per host."""

    async def resolve(
        self, host: str, port: int = 0, family: socket.AddressFamily = socket.AF_INET
    ) -> list[ResolveResult]:
        return await run_in_daemon_thread(partial(_resolve_host, host, port, family))

    async def close(self) -> None:
        pass


def _resolve_host(host: str, port: int, family: socket.AddressFamily) -> list[ResolveResult]:
    return [
        ResolveResult(
            hostname=host,
            host=socket.getnameinfo(address, socket.NI_NUMERICHOST | socket.NI_NUMERICSERV)[0],
            port=port,
            family=address_family,
            proto=protocol,
            flags=socket.AI_NUMERICHOST | socket.AI_NUMERICSERV,
        )
        for address_family, _, protocol, _, address in socket.getaddrinfo(
            host, port, family, socket.SOCK_STREAM
        )
    ]
