"""What the MQTT clients of gateways and sensors share."""

import secrets
import select
import ssl
from typing import Any

import aiomqtt
from paho.mqtt.client import Client


class BaseMqttClient(aiomqtt.Client):
    def __init__(self, *arguments: Any, **options: Any) -> None:
        # A broker may refuse an empty client ID, but must accept up to 23 letters and digits.
        super().__init__(*arguments, identifier=f"quakemesh{secrets.token_hex(7)}", **options)

    def _on_disconnect(self, *arguments: Any, **options: Any) -> None:
        """Before CONNACK, aiomqtt would ignore the loss of the connection, and wait for its timeout."""
        super()._on_disconnect(*arguments, **options)
        if not self._connected.done():
            self._connected.set_exception(aiomqtt.MqttError("the broker closed the connection"))
            self._connected.exception()  # After a timeout nobody retrieves it, which asyncio would log.

    def _on_socket_open(self, client: Client, userdata: Any, sock: Any) -> None:
        """uvloop calls the reader of a reset socket only once more, so it must read up to the error."""

        def has_input() -> bool:
            return bool((isinstance(sock, ssl.SSLSocket) and sock.pending()) or error_poll.poll(0))

        def read_packets() -> None:
            try:
                client.loop_read()
                while sock.fileno() >= 0 and has_input():
                    client.loop_read()
            except Exception as error:
                if not self._disconnected.done():
                    self._disconnected.set_exception(error)

        def replace_reader() -> None:
            if sock.fileno() >= 0:
                self._loop.add_reader(sock.fileno(), read_packets)

        (error_poll := select.poll()).register(sock, select.POLLERR | select.POLLHUP)
        super()._on_socket_open(client, userdata, sock)
        self._loop.call_soon_threadsafe(replace_reader)

    def _on_socket_register_write(self, client: Client, userdata: Any, sock: Any) -> None:
        """aiomqtt would register the descriptor even if it has been closed, and perhaps reused, meanwhile."""

        def write_packets() -> None:
            try:
                client.loop_write()
            except Exception as error:
                if not self._disconnected.done():
                    self._disconnected.set_exception(error)

        def add_writer() -> None:
            if sock.fileno() >= 0:
                self._loop.add_writer(sock.fileno(), write_packets)

        self._loop.call_soon_threadsafe(add_writer)
