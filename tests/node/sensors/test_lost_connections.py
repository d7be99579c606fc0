"""A server that loses its power sends neither FIN nor RST."""

import asyncio
import socket

import pytest

from quakemesh.node.sensors import openeew, seedlink
from quakemesh.node.sensors.config import OpenEewConfig, SeedLinkConfig
from support.waiting import cancel_task, wait_until

TCP_REPAIR = 19
"""A socket in this mode closes without a packet."""


async def accept_seedlink_client(reader, writer):
    while (line := await reader.readline()) not in (b"END\r\n", b""):
        writer.write(b"SeedLink v3.1\r\nTest\r\n" if line.startswith(b"HELLO") else b"OK\r\n")


async def accept_mqtt_client(reader, writer):
    await reader.read(1024)
    writer.write(b"\x20\x02\x00\x00")  # CONNACK
    packet_id = (await reader.read(1024))[2:4]
    writer.write(b"\x90\x03" + packet_id + b"\x00")  # SUBACK


@pytest.mark.parametrize("kind", ["seedlink", "openeew"])
async def test_input_reconnects_without_waiting_for_its_own_timeout(monkeypatch, kind):
    with socket.socket() as probe:
        try:
            probe.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)
        except OSError:
            pytest.skip("TCP_REPAIR needs CAP_NET_ADMIN")
    monkeypatch.setattr(seedlink, "PACKET_TIMEOUT_S", 3600)
    monkeypatch.setattr(openeew, "_KEEPALIVE_S", 3600)
    writers = []

    async def serve_client(reader, writer):
        await (accept_seedlink_client if kind == "seedlink" else accept_mqtt_client)(reader, writer)
        # An acknowledgement that is still due would reach the closed socket, and draw its RST.
        await asyncio.sleep(0.5)
        writer.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)
        writer.transport.abort()
        writers.append(writer)

    async with await asyncio.start_server(serve_client, "127.0.0.1", 0) as server:
        address = {"host": "127.0.0.1", "port": server.sockets[0].getsockname()[1]}
        if kind == "seedlink":
            blocks = seedlink.stream_seedlink(
                SeedLinkConfig(**address, network="XX", station="HOME", counts_per_m_s2=1)
            )
        else:
            blocks = openeew.stream_openeew(OpenEewConfig(**address, device_id="a1"))
        task = asyncio.ensure_future(anext(blocks))
        try:
            await wait_until(lambda: len(writers) >= 2)
        finally:
            await cancel_task(task)


async def test_seedlink_timeout_outlasts_a_name_server_that_is_down(monkeypatch):
    """The C library asks the second name server after 5 s."""

    async def connect_after_lookup(*address, connect=asyncio.open_connection):
        await asyncio.sleep(5.1)
        return await connect(*address)

    writers = []
    async with await asyncio.start_server(lambda _, writer: writers.append(writer), "127.0.0.1", 0) as server:
        monkeypatch.setattr(asyncio, "open_connection", connect_after_lookup)
        address = {"host": "127.0.0.1", "port": server.sockets[0].getsockname()[1]}
        config = SeedLinkConfig(**address, network="XX", station="HOME", counts_per_m_s2=1)
        task = asyncio.ensure_future(anext(seedlink.stream_seedlink(config)))
        try:
            await wait_until(lambda: writers)
        finally:
            await cancel_task(task)
            for writer in writers:
                writer.close()
