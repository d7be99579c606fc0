"""A running node's report on itself, and the Unix sockets of `node status` and `node test-siren`."""

import asyncio
import contextlib
import itertools
import logging
import socket
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from functools import partial
from pathlib import Path

import msgspec

from quakemesh.daemon_thread import run_in_daemon_thread
from quakemesh.errors import InputError
from quakemesh.member.environment import Observer
from quakemesh.member.roster_sync import is_refusal
from quakemesh.mesh.effects import Delivery
from quakemesh.mesh.transport.path_maintainer import PathSummary
from quakemesh.node.runtime import NodeRuntime
from quakemesh.node.sensors.checks import Finding
from quakemesh.protocol.health import Health
from quakemesh.protocol.picks import Pick

_STATUS_SOCKET_NAME = "status.sock"
_SIREN_SOCKET_NAME = "siren.sock"
_TIMEOUT_S = 10.0
_BIND_TIMEOUT_S = 0.5

_logger = logging.getLogger(__name__)


class NodeStatus(msgspec.Struct):
    """`health` is None until the node has a roster. Counts start at 0 with each boot."""

    node_id: str = ""
    health: Health | None = None
    is_quarantined: bool = False
    is_revoked: bool = False
    roster_error: str | None = None
    is_shadow_mode: bool = False
    has_sensor: bool = True
    has_siren: bool = False
    sensor_faults: list[Finding] = []
    sample_delay_s: float | None = None
    is_reachable: bool = True
    paths: PathSummary | None = None
    pick_count: int = 0
    alert_count: int = 0
    mesh_counters: dict[str, int] = {}
    other_protocol_counts: tuple[int, int] = (0, 0)
    """The peers that have recently sent an earlier protocol version, and a later one."""


class StatusCollector(Observer):
    def __init__(self, has_sensor: bool) -> None:
        self._status = NodeStatus(has_sensor=has_sensor)
        self._runtime: NodeRuntime | None = None

    async def attach_runtime(self, runtime: NodeRuntime) -> None:
        self._runtime = runtime

    def on_pick_emitted(self, pick: Pick) -> None:
        self._status.pick_count += 1

    def on_delivery(self, delivery: Delivery) -> None:
        self._status.alert_count += 1

    def record_roster_poll(self, error: Exception | None) -> None:
        self._status.roster_error = None if error is None else str(error)
        if is_refusal(error) and self._runtime is not None and not self._runtime.is_revoked:
            # Any web filter can send a 403. The receipt of an upload shows whether the node is revoked.
            self._runtime.recorder.entry_saved.set()

    async def test_siren(self) -> NodeStatus:
        if self._runtime is not None and self._runtime.siren is not None:
            await self._runtime.siren.run_test()
        return await self.collect_status()

    async def collect_status(self) -> NodeStatus:
        if (runtime := self._runtime) is None:
            return self._status
        node, backlog_count = runtime.endpoint.node, await runtime.recorder.poll_backlog()
        is_disk_ok = runtime.recorder.is_disk_ok and backlog_count is not None
        health = msgspec.structs.replace(
            runtime.get_health(), is_disk_ok=is_disk_ok, backlog_count=backlog_count
        )
        return msgspec.structs.replace(
            self._status,
            node_id=node.roster.get_node_id(node.node_index),
            health=health,
            is_quarantined=node.roster.is_quarantined(node.node_index),
            is_revoked=node.is_revoked,
            is_shadow_mode=node.roster.is_shadow_mode,
            has_siren=runtime.siren is not None,
            sensor_faults=runtime.sensing.list_faults(),
            sample_delay_s=runtime.sensing.measure_sample_delay_s(),
            is_reachable=bool(node.roster.is_reachable[node.node_index]),
            paths=node.paths.summarize_paths(),
            mesh_counters=dict(node.counters),
            other_protocol_counts=node.protocol_monitor.count_peers(),
        )


@contextlib.asynccontextmanager
async def serve_status(data_directory: Path, collector: StatusCollector) -> AsyncIterator[None]:
    """A node whose disk fails or hangs must still relay and sound alerts. Its sockets follow the recovery."""
    binding = asyncio.create_task(run_in_daemon_thread(partial(_bind_sockets, data_directory)))
    with contextlib.ExitStack() as stack:
        stack.callback(binding.cancel)
        await asyncio.wait([binding], timeout=_BIND_TIMEOUT_S)
        if binding.done() and isinstance(error := binding.exception(), InputError):
            raise error
        stack.callback(asyncio.create_task(_serve_sockets(binding, data_directory, collector)).cancel)
        yield


async def _serve_sockets(
    binding: Awaitable[list[socket.socket]], data_directory: Path, collector: StatusCollector
) -> None:
    for attempt_index in itertools.count():
        try:
            sockets = await binding
            break
        except (OSError, InputError) as error:
            if attempt_index == 0:
                _logger.warning("cannot create the status socket", extra={"error": error})
        await asyncio.sleep(_TIMEOUT_S)
        binding = run_in_daemon_thread(partial(_bind_sockets, data_directory))
    with contextlib.ExitStack() as stack:
        for listener, handler in zip(sockets, (collector.collect_status, collector.test_siren), strict=True):
            server = await asyncio.start_unix_server(partial(_write_status, handler), sock=listener)
            stack.callback(server.close)
        await asyncio.Future()


def _bind_sockets(data_directory: Path) -> list[socket.socket]:
    """Return the listening status and siren sockets. Blocks."""
    # Binding would unlink the socket of a running node.
    with contextlib.suppress(OSError), _connect_socket(data_directory / _STATUS_SOCKET_NAME, _TIMEOUT_S):
        raise InputError(f"a node is already running in {data_directory}")
    data_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    sockets = []
    with contextlib.ExitStack() as stack:
        for path in (data_directory / _STATUS_SOCKET_NAME, data_directory / _SIREN_SOCKET_NAME):
            path.unlink(missing_ok=True)
            sockets.append(stack.enter_context(listener := socket.socket(socket.AF_UNIX)))
            listener.bind(str(path))
            listener.listen()
        stack.pop_all()
    return sockets


def fetch_status(data_directory: Path) -> NodeStatus:
    """Raise OSError or msgspec.DecodeError unless a node runs in `data_directory`."""
    return _read_status(data_directory / _STATUS_SOCKET_NAME, _TIMEOUT_S)


def request_siren_test(data_directory: Path) -> NodeStatus:
    """Like `fetch_status`, after the node has run its siren command, with the service's own permissions."""
    return _read_status(data_directory / _SIREN_SOCKET_NAME, None)


async def _write_status(
    handler: Callable[[], Awaitable[NodeStatus]], _reader: asyncio.StreamReader, writer: asyncio.StreamWriter
) -> None:
    with contextlib.closing(writer):
        writer.write(msgspec.json.encode(await handler()))


def _read_status(path: Path, timeout_s: float | None) -> NodeStatus:
    with _connect_socket(path, timeout_s) as connection:
        return msgspec.json.decode(connection.makefile("rb").read(), type=NodeStatus)


@contextlib.contextmanager
def _connect_socket(path: Path, timeout_s: float | None) -> Iterator[socket.socket]:
    with socket.socket(socket.AF_UNIX) as connection:
        connection.settimeout(timeout_s)
        connection.connect(str(path))
        yield connection
