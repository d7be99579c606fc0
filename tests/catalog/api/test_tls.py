"""The catalog's own HTTPS port."""

import asyncio
import ssl

import aiohttp
import pytest
import trustme
from msgspec.structs import replace

from quakemesh.catalog import private_channel, tls
from quakemesh.catalog.config import TlsConfig
from quakemesh.http import listener
from support.catalog.network import OPERATOR_TOKEN, Network
from support.ports import find_free_port
from support.waiting import TIMEOUT_S, wait_until


def issue_certificate(path):
    """Return a client's context that trusts only the new certificate."""
    authority, context = trustme.CA(), ssl.create_default_context()
    authority.issue_cert("127.0.0.1").private_key_and_cert_chain_pem.write_to_path(path)
    authority.configure_trust(context)
    return context


@pytest.fixture
def network(tmp_path):
    network, path = Network(tmp_path), tmp_path / "catalog.pem"
    network.context = issue_certificate(path)
    network.config = replace(network.config, tls=TlsConfig(path, path, find_free_port()))
    network.tls_url = f"https://127.0.0.1:{network.config.tls.port}"
    return network


async def fetch_status(url, context):
    headers = {"Authorization": f"Bearer {OPERATOR_TOKEN}"}
    try:
        async with aiohttp.request("GET", f"{url}/v1/picks", headers=headers, ssl=context) as response:
            return response.status
    except aiohttp.ClientConnectorCertificateError:
        return None


async def test_token_from_a_public_address_is_accepted_only_on_the_tls_port(network, monkeypatch):
    monkeypatch.setattr(private_channel, "_is_private_address", lambda _address: False)
    async with network.serve_catalog():
        assert await fetch_status(network.tls_url, network.context) == 200
        assert await fetch_status(network.url, network.context) == 403


async def test_renewed_certificate_is_served_and_a_damaged_one_is_not(network, monkeypatch, caplog):
    monkeypatch.setattr(tls, "_RELOAD_INTERVAL_S", 0.05)
    path = network.config.tls.certificate_file
    async with network.serve_catalog():
        path.write_text("damaged")
        await wait_until(lambda: "keeping the previous certificate" in caplog.text)
        assert await fetch_status(network.tls_url, network.context) == 200
        context = issue_certificate(path)
        await wait_until(lambda: fetch_status(network.tls_url, context))


async def test_unfinished_and_invalid_handshakes_exclude_no_client(network, monkeypatch):
    monkeypatch.setattr(listener, "PENDING_COUNT_MAX", 4)
    monkeypatch.setattr(listener, "REQUEST_TIMEOUT_S", 2 * TIMEOUT_S)
    async with network.serve_catalog(), asyncio.timeout(TIMEOUT_S):
        streams = [await asyncio.open_connection("127.0.0.1", network.config.tls.port) for _ in range(8)]
        streams[-1][1].write(b"GET / HTTP/1.1\r\n\r\n")
        assert await streams[0][0].read() == b""
        assert await fetch_status(network.tls_url, network.context) == 200
        for _, writer in streams:
            writer.close()
