"""Starts the servers under test. Each context manager yields their addresses and a publish function."""

import contextlib
import getpass
import math
import signal
import socket
import subprocess
import sys
from collections.abc import AsyncIterator, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

from benchmarks.fanout.rounds import Publish, encode_payload
from benchmarks.fanout.subscribers import MQTT_CONNECT, NATS_CONNECT, TLS_HOST_NAME, Address, Credentials
from quakemesh.formats.toml_file import write_toml
from quakemesh.gateway.config import DomainConfig, GatewayConfig, PageConfig, TlsConfig, UpstreamConfig
from quakemesh.mesh.effects import Delivery
from support.gateway.network import Gateway, Network
from support.ports import find_free_port
from support.waiting import wait_until

_TLS_RECORD_OVERHEAD_BYTES = 22


@dataclass(frozen=True)
class ServerOptions:
    """`cores` is a list for taskset, such as 0-3."""

    process_count: int
    cores: str
    directory: Path
    credentials: Credentials | None
    writes_per_s_max: float = math.inf

    def write_certificate_file(self) -> Path | None:
        if self.credentials is None:
            return None
        certificate_file = self.directory / "server.pem"
        if not certificate_file.exists():  # An earlier server may be reading it.
            certificate_file.write_text(self.credentials.server_pem)
        return certificate_file


@contextlib.asynccontextmanager
async def start_chained_gateway(
    upstream_url: str,
    network_key: str,
    options: ServerOptions,
    host: str,
    port: int,
    domains: Sequence[DomainConfig] = (),
) -> AsyncIterator[None]:
    """Run the real command. Its time includes verifying the alert."""
    certificate_file = options.write_certificate_file()
    config = GatewayConfig(
        host=host,
        port=port,
        upstream=UpstreamConfig((upstream_url,), network_key),
        tls=certificate_file and TlsConfig(certificate_file, certificate_file),
        worker_count=options.process_count,
        writes_per_s_max=options.writes_per_s_max,
        page=PageConfig(domain=tuple(domains)),
    )
    config_file = options.directory / f"gateway-{port}.toml"
    write_toml(config_file, config)
    with _run_process(options, sys.executable, "-m", "quakemesh", "gateway", "--config", config_file):
        await _wait_for_listener(host, port)
        yield


@contextlib.asynccontextmanager
async def start_gateway(
    network: Network, options: ServerOptions
) -> AsyncIterator[tuple[list[Address], Publish]]:
    """A gateway chained to an origin in this process."""
    origin, port = Gateway(network), find_free_port()
    await origin.start()
    try:
        async with start_chained_gateway(origin.url, network.network_key, options, "127.0.0.1", port):
            yield [("127.0.0.1", port)], origin.publish
    finally:
        await origin.stop()


@contextlib.asynccontextmanager
async def start_brokers(
    kind: str, options: ServerOptions, host: str = "127.0.0.1"
) -> AsyncIterator[tuple[list[Address], Publish]]:
    """Independent brokers, each with its own publisher connection, so that no cluster hop slows them."""

    def publish_alert(delivery: Delivery) -> None:
        payload = encode_payload(delivery)
        for publisher in publishers:
            publisher.sendall(_encode_publication(kind, payload))

    with contextlib.ExitStack() as stack:
        addresses, publishers = [], []
        certificate_file = options.write_certificate_file()
        for _ in range(options.process_count):
            port = find_free_port()
            config_file = options.directory / f"{kind}-{port}.conf"
            config_file.write_text(_build_broker_config(kind, host, port, certificate_file))
            stack.enter_context(
                _run_process(options, "nats-server" if kind == "nats" else kind, "-c", config_file)
            )
            await _wait_for_listener(host, port)
            addresses.append((host, port))
            publishers.append(
                stack.enter_context(_connect_publisher(kind, (host, port), options.credentials))
            )
        yield addresses, publish_alert


@contextlib.asynccontextmanager
async def start_bare_servers(options: ServerOptions) -> AsyncIterator[tuple[list[Address], Publish]]:
    def publish_alert(delivery: Delivery) -> None:
        padding = b" " * (_TLS_RECORD_OVERHEAD_BYTES if options.credentials else 0)
        for publisher in publishers:
            publisher.sendall(b"event: alert data: %b %b\n" % (encode_payload(delivery), padding))

    with contextlib.ExitStack() as stack:
        addresses, publishers = [("127.0.0.1", find_free_port()) for _ in range(options.process_count)], []
        for host, port in addresses:
            stack.enter_context(
                _run_process(options, sys.executable, "-m", "benchmarks.fanout.bare_server", str(port))
            )
            await _wait_for_listener(host, port)
            publishers.append(stack.enter_context(socket.create_connection((host, port))))
            publishers[-1].sendall(b"\n")
        yield addresses, publish_alert


async def _wait_for_listener(host: str, port: int) -> None:
    def is_listening() -> bool:
        with socket.socket() as client:
            return client.connect_ex((host, port)) == 0

    await wait_until(is_listening)


def _build_broker_config(kind: str, host: str, port: int, certificate_file: Path | None) -> str:
    if kind == "nats":
        tls = f'tls {{cert_file: "{certificate_file}", key_file: "{certificate_file}", timeout: 30}}\n'
        config = f'listen: "{host}:{port}"\nping_interval: "1h"\n'
    else:
        tls = f"certfile {certificate_file}\nkeyfile {certificate_file}\n"
        config = f"user {getpass.getuser()}\nallow_anonymous true\nset_tcp_nodelay true\nlog_type error\n"
        config += f"listener {port} {host}\n"
    return config + tls if certificate_file else config


def _connect_publisher(kind: str, address: Address, credentials: Credentials | None) -> socket.socket:
    publisher = socket.create_connection(address)
    if kind == "nats":
        publisher.recv(4096)
    if credentials:
        publisher = credentials.create_client_context().wrap_socket(publisher, server_hostname=TLS_HOST_NAME)
    publisher.sendall(NATS_CONNECT if kind == "nats" else MQTT_CONNECT)
    return publisher


def _encode_publication(kind: str, payload: bytes) -> bytes:
    if kind == "nats":
        return b"PUB alerts %d\r\n%b\r\n" % (len(payload), payload)
    body = b"\x00\x06alerts" + payload
    return bytes([0x30, len(body) % 128 + 128, len(body) // 128]) + body


@contextlib.contextmanager
def _run_process(options: ServerOptions, *command: str | Path) -> Iterator[None]:
    with subprocess.Popen(["taskset", "-c", options.cores, *command], stderr=subprocess.DEVNULL) as process:
        try:
            yield
        finally:
            process.terminate()
            process.send_signal(signal.SIGCONT)
