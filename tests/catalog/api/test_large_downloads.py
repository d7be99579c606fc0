"""An operator's download is larger than the sockets' buffers, and is read late."""

import asyncio

import aiohttp
import pytest

from quakemesh.catalog.api import fdsn_station
from quakemesh.http import listener
from support.catalog.network import OPERATOR_TOKEN
from tests.catalog.api.test_tls import network  # noqa: F401

BYTE_COUNT = 32 * 2**20


@pytest.mark.parametrize("is_tls", [False, True])
async def test_download_outlasts_other_connections_and_the_default_tls_shutdown(network, monkeypatch, is_tls):  # noqa: F811
    monkeypatch.setattr(fdsn_station, "_encode_stations", lambda *_: BYTE_COUNT * "x")
    monkeypatch.setattr(listener, "PENDING_BYTES_MAX", BYTE_COUNT // 2)
    monkeypatch.setattr(asyncio.constants, "SSL_SHUTDOWN_TIMEOUT", 0.01)
    url = f"{network.tls_url if is_tls else network.url}/fdsnws/station/1/query"
    headers = {"Authorization": f"Bearer {OPERATOR_TOKEN}"}
    async with (
        network.serve_catalog(),
        aiohttp.request("GET", url, headers=headers, ssl=network.context) as response,
    ):
        await asyncio.sleep(0.2)
        assert await network.is_healthy()
        assert len(await response.read()) == BYTE_COUNT
