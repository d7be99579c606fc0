"""A running node's report on itself, served on a Unix socket, and what its host should do about it."""

import asyncio
import logging
import socket
from pathlib import Path
from typing import NamedTuple

import msgspec

from quakemesh.mesh.clock import CLOCK_TOLERANCE_S
from quakemesh.node.runtime import NodeRuntime
from quakemesh.protocol.upload import Health

_SOCKET_NAME = "status.sock"
_TIMEOUT_S = 10.0
_BACKLOG_COUNT_MAX = 10

_logger = logging.getLogger(__name__)


class Check(NamedTuple):
    """`advice` is None if the check passed."""

    name: str
    result: str
    advice: str | None = None


async def serve_status(runtime: NodeRuntime) -> None:
    async def write_health(_reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        backlog_count = await runtime.recorder.count_backlog()
        health = msgspec.structs.replace(
            runtime.get_health(), is_disk_ok=runtime.recorder.is_disk_ok, backlog_count=backlog_count
        )
        writer.write(msgspec.json.encode(health))
        writer.close()

    path = runtime.config.data_directory / _SOCKET_NAME
    try:
        server = await asyncio.start_unix_server(write_health, path)
    except OSError as error:
        # A node whose disk has failed must still relay and sound alerts.
        _logger.warning("cannot create the status socket %s: %s", path, error)
        return
    async with server:
        await server.serve_forever()


def check_node(data_directory: Path) -> list[Check]:
    """Query the node that runs in `data_directory`."""
    path = data_directory / _SOCKET_NAME
    try:
        with socket.socket(socket.AF_UNIX) as connection:
            connection.settimeout(_TIMEOUT_S)
            connection.connect(str(path))
            health = msgspec.json.decode(connection.makefile("rb").read(), type=Health)
    except (OSError, msgspec.DecodeError) as error:
        advice = "Start the node. If it is running, read its log and run this command as the node's user."
        return [Check("node", f"no answer at {path}: {error}", advice)]
    return [Check("node", f"running with roster version {health.roster_version}"), *check_health(health)]


def check_health(health: Health) -> list[Check]:
    offset_s = health.clock_offset_s
    rows = [
        (
            "sensor",
            str(health.sensor_state),
            health.sensor_state == "ok",
            "No changing samples arrive. Check the sensor's power and cable, and the [sensor] table.",
        ),
        (
            "clock",
            "not yet compared with peers" if offset_s is None else f"{-offset_s:+.3f} s from the peers",
            abs(offset_s or 0.0) <= CLOCK_TOLERANCE_S,
            "Turn on time synchronization: `timedatectl set-ntp true`. Until then the peers' time is used.",
        ),
        (
            "peers",
            f"{health.reachable_peer_count} reachable",
            bool(health.reachable_peer_count),
            "Check the Wi-Fi, and that the router and firewall allow outgoing UDP.",
        ),
        (
            "disk",
            "ok" if health.is_disk_ok else "writes fail",
            bool(health.is_disk_ok),
            "Free some space or replace the storage card. Alerts still work, but picks are not saved.",
        ),
        (
            "backlog",
            "unknown" if health.backlog_count is None else f"{health.backlog_count} entries to upload",
            (health.backlog_count or 0) <= _BACKLOG_COUNT_MAX,
            "Check `catalog_url`. The entries are kept until the catalog has them.",
        ),
    ]
    return [Check(name, result, None if is_ok else advice) for name, result, is_ok, advice in rows]
