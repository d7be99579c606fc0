"""A real ntfy server with the settings of the manual, and a phone's subscription to it."""

import asyncio
import contextlib
import json
import re
import shutil
import subprocess
import time
from pathlib import Path

import aiohttp

from support.ports import find_free_port
from support.waiting import cancel_task, wait_for_port

NTFY = shutil.which("ntfy")
TOKEN = "tk_" + 29 * "a"
# The example hash in the documentation of ntfy. Only the token is used.
_USER = "gateway:$2a$10$YLiO8U21sX1uhZamTLJXHuxgVC0Z/GKISibrKCLohPgtG7yIxSk4C:user"


def read_documented_settings():
    """Return the manual's `server.yml`, without the settings that name other hosts."""
    manual = (Path(__file__).parents[2] / "docs/outputs.md").read_text()
    (block,) = re.findall(r"```yaml\n(.*?)```", manual, re.DOTALL)
    return {
        name: json.loads(value) if re.fullmatch(r'\d+|true|false|".*"', value) else value
        for name, value in (line.partition("  #")[0].split(": ", 1) for line in block.splitlines())
        if not name.startswith(("upstream-", "base-url"))
    }


@contextlib.asynccontextmanager
async def run_ntfy(directory, **settings):
    """Yield its URL. Anyone can read the topics `quake-*`, and only `TOKEN` can write them."""
    address = f"127.0.0.1:{(port := find_free_port())}"
    defaults = {
        "listen-http": address,
        "log-level": "warn",
        "cache-file": str(directory / "cache.db"),
        "visitor-request-limit-exempt-hosts": "127.0.0.1",
        "auth-file": str(directory / "auth.db"),
        "auth-users": [_USER],
        "auth-tokens": [f"gateway:{TOKEN}"],
        "auth-access": ["gateway:quake-*:read-write", "everyone:quake-*:read-only"],
    }
    (config_file := directory / "server.yml").write_text(
        json.dumps(read_documented_settings() | defaults | settings)
    )
    with subprocess.Popen([NTFY, "serve", "--config", config_file]) as process:
        try:
            await wait_for_port(port)
            yield f"http://{address}"
        finally:
            process.kill()


@contextlib.asynccontextmanager
async def subscribe_to_topics(url, topics, event_types=("message",)):
    """Yield a growing list of their events, each with the monotonic `received_time`."""

    async def read_messages():
        async for line in response.content:
            if (event := json.loads(line))["event"] in event_types:
                messages.append(event | {"received_time": time.monotonic()})

    messages, timeout = [], aiohttp.ClientTimeout()
    async with aiohttp.request("GET", f"{url}/{','.join(topics)}/json", timeout=timeout) as response:
        assert json.loads(await response.content.readline())["event"] == "open"
        task = asyncio.create_task(read_messages())
        try:
            yield messages
        finally:
            await cancel_task(task)
