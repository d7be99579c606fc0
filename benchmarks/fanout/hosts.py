"""The gateway hosts and subscriber hosts of a run across machines. All their times are the origin's."""

import asyncio
import contextlib
import tempfile
import time
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any

import aiohttp
import msgspec
import psutil
from yarl import URL

from benchmarks.fanout.origin import GatewayPlan
from benchmarks.fanout.servers import ServerOptions, start_chained_gateway
from benchmarks.fanout.subscribers import Load, collect_results, start_clients

_CLOCK_SAMPLE_COUNT = 20
_RETRY_DELAY_S = 0.5


async def run_gateway_host(
    origin_url: str, host: str, port: int, cores: str, writes_per_s_max: float
) -> None:
    async with _connect_origin(origin_url) as session:
        plan = await _call_origin(session, "/gateway-plan", GatewayPlan)
        upstream_url = str(URL(origin_url).with_port(plan.upstream_port))
        with tempfile.TemporaryDirectory() as directory:
            options = ServerOptions(
                plan.process_count, cores, Path(directory), plan.credentials, writes_per_s_max
            )
            async with start_chained_gateway(upstream_url, plan.network_key, options, host, port):
                clock_offset_s = await _measure_clock_offset(session)
                kill_time = await _call_origin(session, "/gateway-ready", float, port)
                processes = psutil.Process().children(recursive=True)
                await asyncio.sleep(kill_time - clock_offset_s - time.time())
                for process in processes:
                    with contextlib.suppress(psutil.NoSuchProcess):
                        process.kill()


async def run_subscriber_host(origin_url: str, deadline: float) -> None:
    async with _connect_origin(origin_url) as session:
        load = await _call_origin(session, "/load", Load)
        with start_clients(load, deadline) as pipes:
            end_time = await _call_origin(session, "/connected", float)
            clock_offset_s = await _measure_clock_offset(session)
            await asyncio.sleep(end_time - clock_offset_s - time.time())
            await _call_origin(session, "/results", None, collect_results(pipes, clock_offset_s))


@contextlib.asynccontextmanager
async def _connect_origin(origin_url: str) -> AsyncIterator[aiohttp.ClientSession]:
    """Wait for the origin to start. The caller limits the duration of the whole run."""
    timeout = aiohttp.ClientTimeout(total=None)
    async with aiohttp.ClientSession(origin_url, timeout=timeout, raise_for_status=True) as session:
        while True:
            try:
                await _call_origin(session, "/time", float)
                break
            except aiohttp.ClientConnectorError:
                await asyncio.sleep(_RETRY_DELAY_S)
        yield session


async def _call_origin(
    session: aiohttp.ClientSession, path: str, result_type: Any, body: object = None
) -> Any:
    async with session.post(path, data=msgspec.json.encode(body)) as response:
        return msgspec.json.decode(await response.read(), type=result_type)


async def _measure_clock_offset(session: aiohttp.ClientSession) -> float:
    """Return an upper bound on the origin's time minus this host's, so that no latency is understated."""
    offsets_s = []
    for _ in range(_CLOCK_SAMPLE_COUNT):
        request_time = time.time()
        offsets_s.append(await _call_origin(session, "/time", float) - request_time)
    return min(offsets_s)
