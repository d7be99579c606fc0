"""A real ntfy server with the settings of the manual, and a phone's subscription to it."""

import asyncio
import contextlib
import json
import shutil
import subprocess
import time

import aiohttp

from support.ports import find_free_port
from support.waiting import cancel_task, wait_for_port

NTFY = shutil.which("ntfy")
TOKEN = "tk_" + 29 * "a"
# The example hash in the documentation of ntfy. Only the token is used.
_USER = "gateway:$2a$10$YLiO8U21sX1uhZamTLJXHuxgVC0Z/GKISibrKCLohPgtG7yIxSk4C:user"


@contextlib.asynccontextmanager
async def run_ntfy(directory, **settings):
    """Yield its URL. Anyone can read the topics `quake-*`, and only `TOKEN` can write them."""
    address = f"127.0.0.1:{(port := find_free_port())}"
    defaults = {
        "listen-http": address,
        "log-level": "warn",
        "cache-file": str(directory / "cache.db"),
        "cache-duration": "1m",
        "cache-startup-queries": "pragma journal_mode = WAL; pragma synchronous = normal;",
        "visitor-request-limit-exempt-hosts": "127.0.0.1",
        "auth-file": str(directory / "auth.db"),
        "auth-default-access": "deny-all",
        "auth-users": [_USER],
        "auth-tokens": [f"gateway:{TOKEN}"],
        "auth-access": ["gateway:quake-*:read-write", "everyone:quake-*:read-only"],
    }
    (config_file := directory / "server.yml").write_text(json.dumps(defaults | settings))
    with subprocess.Popen([NTFY, "serve", "--config", config_file]) as process:
        try:
            await wait_for_port(port)
            yield f"http://{address}"
        finally:
            process.kill()


@contextlib.asynccontextmanager
async def subscribe_to_topics(url, topics):
    """Yield a growing list of their messages, each with the monotonic `received_time`."""

    async def read_messages():
        async for line in response.content:
            if (event := json.loads(line))["event"] == "message":
                messages.append(event | {"received_time": time.monotonic()})

    messages, timeout = [], aiohttp.ClientTimeout()
    async with aiohttp.request("GET", f"{url}/{','.join(topics)}/json", timeout=timeout) as response:
        assert json.loads(await response.content.readline())["event"] == "open"
        task = asyncio.create_task(read_messages())
        try:
            yield messages
        finally:
            await cancel_task(task)
