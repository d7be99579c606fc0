"""Moves the HTTP and cryptography of uploads to child processes. Run as a module, this is such a process.

The main process passes each upload's socket to a worker, which returns the authenticated message and sends
the answer. Rate limits, commits and metrics stay in the main process. It serves any connection that no
worker takes, so a failed worker costs only time. If the workers are only behind, it refuses uploads before
any cryptography. See journal/catalog-scale.md.
"""

import asyncio
import contextlib
import itertools
import logging
import math
import os
import resource
import socket
import struct
import sys
import time
from collections import deque
from collections.abc import Awaitable, Callable
from typing import Generic, TypeVar, cast

import msgspec
from aiohttp import web
from nacl.public import PrivateKey

from quakemesh.catalog.context import Catalog
from quakemesh.catalog.ingest import verify_own_picks
from quakemesh.errors import VerificationError
from quakemesh.http.server import open_handover_server
from quakemesh.member.memory import configure_collector
from quakemesh.protocol.catalog_requests import UPLOAD_BYTES_MAX
from quakemesh.protocol.roster import Roster
from quakemesh.protocol.upload import UPLOAD_PATH, UPLOADS, Receipt, Upload
from quakemesh.protocol.upload_encryption import CatalogKeys, decrypt_request, encrypt_response
from quakemesh.service import run_service

ROSTER_SIZE_MIN = 5000
"""A smaller network's uploads after a quake are over within seconds."""

_WORKER_COUNT_MAX = 3
_RESERVED_CORE_COUNT = 2
_RESTART_DELAY_S = 2.0
_BACKLOG_COUNT_MAX, _BACKLOG_DELAY_S_MAX = 4096, 5.0
_RECEIVE_COUNT_MAX = 64
_VERIFIED_PICK_COUNT_MAX = 32
"""Anyone can replay an upload, so more picks are verified only after the sender's rate limit."""
_HEAD_BYTES_MAX = 64 * 1024
_REQUEST_LINE = f"POST {UPLOAD_PATH} ".encode()
_REFUSAL = (
    b"HTTP/1.1 503 Service Unavailable\r\nRetry-After: 8\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"
)
_NICENESS = 5
"""Without spare cores, the maps, certificates and commits of the other processes go first."""
_LENGTH = struct.Struct("<I")
_MODULE_NAME = "quakemesh.catalog.upload_workers"

_MessageT = TypeVar("_MessageT")

logger = logging.getLogger(_MODULE_NAME)


class _Request(msgspec.Struct, array_like=True):
    """`upload` is None if the worker has refused it as invalid."""

    request_id: int
    node_index: int
    upload: Upload | None
    verified_key: bytes | None = None


class _Answer(msgspec.Struct, array_like=True, tag=True):
    """`body` is the encoded receipt, or the text of a refusal."""

    request_id: int
    status: int
    body: bytes
    retry_after: str | None = None


class _Keys(msgspec.Struct, array_like=True, tag=True):
    roster_data: bytes
    network_key: bytes
    private_keys: list[bytes]


class _Pipe(Generic[_MessageT]):
    def __init__(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, message_type: object
    ) -> None:
        self._reader, self.writer = reader, writer
        self._decode = msgspec.msgpack.Decoder(message_type).decode
        self._unsent = bytearray()

    async def read_message(self) -> _MessageT:
        (length,) = _LENGTH.unpack(await self._reader.readexactly(_LENGTH.size))
        return cast(_MessageT, self._decode(await self._reader.readexactly(length)))

    def write_message(self, message: object) -> None:
        """The messages of one iteration of the event loop share a system call."""
        if not self._unsent:
            asyncio.get_running_loop().call_soon(self._flush_messages)
        data = msgspec.msgpack.encode(message)
        self._unsent += _LENGTH.pack(len(data)) + data

    def _flush_messages(self) -> None:
        data, self._unsent = self._unsent, bytearray()
        if not self.writer.is_closing():
            self.writer.write(data)


class UploadWorkers:
    """`apply_upload` raises `web.HTTPError` for a refusal, and gets None for an invalid upload."""

    def __init__(
        self,
        catalog: Catalog,
        apply_upload: Callable[[int, Upload | None, bytes | None], Awaitable[Receipt]],
        on_refusal: Callable[[], None],
    ) -> None:
        self._on_refusal = on_refusal
        self._request_time = -math.inf
        """When a worker last passed on an upload."""
        self._catalog = catalog
        self._apply_upload = apply_upload
        self._workers: list[_Pipe[_Request]] = []
        self._channel: socket.socket
        """All workers read from it, so a slow one takes fewer connections."""
        self._backlog: deque[tuple[float, bytes, int]] = deque()
        """The time, first bytes and descriptor of each connection that did not fit into the channel."""
        self._backlog_count_max = min(_BACKLOG_COUNT_MAX, resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 4)

    def hand_over(self, descriptor: int, head: bytes) -> bool:
        """Return whether the connection, whose first bytes are `head`, was refused or goes to a worker."""
        if not (self._workers and head.startswith(_REQUEST_LINE) and len(head) <= _HEAD_BYTES_MAX):
            return False
        now, backlog = time.monotonic(), self._backlog
        if len(backlog) >= self._backlog_count_max or (
            backlog and now > backlog[0][0] + _BACKLOG_DELAY_S_MAX
        ):
            if is_overloaded := now < self._request_time + _BACKLOG_DELAY_S_MAX:
                with contextlib.suppress(OSError):
                    os.write(descriptor, _REFUSAL)
                self._on_refusal()
            return is_overloaded
        try:
            if not backlog:
                with contextlib.suppress(BlockingIOError):
                    return bool(socket.send_fds(self._channel, [head], [descriptor]))
            backlog.append((now, head, os.dup(descriptor)))
        except OSError:
            return False
        if len(backlog) == 1:
            asyncio.get_running_loop().add_writer(self._channel, self._send_backlog)
        return True

    def _send_backlog(self) -> None:
        while self._backlog:
            _, head, descriptor = self._backlog[0]
            try:
                socket.send_fds(self._channel, [head], [descriptor])
            except BlockingIOError:
                return
            except OSError as error:
                logger.warning("cannot pass a connection to a worker: error=%r", error)  # Its node retries.
            os.close(self._backlog.popleft()[2])
        asyncio.get_running_loop().remove_writer(self._channel)

    def send_keys(self) -> None:
        """Call it after a change of the catalog's roster or keys."""
        for pipe in self._workers:
            pipe.write_message(self._build_keys())

    async def run(self) -> None:
        if (count := self._catalog.config.upload_worker_count) is None:
            while len(self._catalog.roster) < ROSTER_SIZE_MIN:
                await asyncio.sleep(_RESTART_DELAY_S)
            core_count = len(os.sched_getaffinity(0)) if sys.platform == "linux" else 0
            count = min(_WORKER_COUNT_MAX, core_count - _RESERVED_CORE_COUNT)
        if count <= 0:
            return
        configure_collector()  # Full collections would take a quarter of this process's time after a quake.
        self._channel, child_channel = socket.socketpair(type=socket.SOCK_SEQPACKET | socket.SOCK_NONBLOCK)
        with self._channel, child_channel:
            try:
                async with asyncio.TaskGroup() as tasks:
                    for _ in range(count):
                        tasks.create_task(self._supervise_worker(tasks, child_channel))
            finally:
                asyncio.get_running_loop().remove_writer(self._channel)
                while self._backlog:
                    os.close(self._backlog.pop()[2])

    def _build_keys(self) -> _Keys:
        roster = self._catalog.roster
        return _Keys(bytes(roster.data), roster.network_key, list(map(bytes, self._catalog.keys.values())))

    async def _supervise_worker(self, tasks: asyncio.TaskGroup, child_channel: socket.socket) -> None:
        while True:
            try:
                await self._run_worker(tasks, child_channel)
            except (OSError, asyncio.IncompleteReadError, msgspec.DecodeError) as error:
                logger.warning("an upload worker failed: error=%r", error)
            await asyncio.sleep(_RESTART_DELAY_S)

    async def _run_worker(self, tasks: asyncio.TaskGroup, child_channel: socket.socket) -> None:
        async with contextlib.AsyncExitStack() as stack:
            stream, child_stream = map(stack.enter_context, socket.socketpair())
            descriptors = [child_channel.fileno(), child_stream.fileno()]
            arguments = ("-P", "-m", _MODULE_NAME, *map(str, descriptors))
            process = await asyncio.create_subprocess_exec(sys.executable, *arguments, pass_fds=descriptors)
            stack.push_async_callback(_kill_process, process)
            child_stream.close()
            pipe = _Pipe[_Request](*await asyncio.open_connection(sock=stream.dup()), _Request)
            stack.callback(pipe.writer.transport.abort)
            await pipe.read_message()  # The worker has started.
            pipe.write_message(self._build_keys())
            self._workers.append(pipe)
            stack.callback(self._workers.remove, pipe)
            logger.info("upload worker %d has started", process.pid)
            while True:
                tasks.create_task(self._answer_request(pipe, await pipe.read_message()))

    async def _answer_request(self, pipe: _Pipe[_Request], request: _Request) -> None:
        self._request_time = time.monotonic()
        try:
            receipt = await self._apply_upload(request.node_index, request.upload, request.verified_key)
            answer = _Answer(request.request_id, 200, msgspec.msgpack.encode(receipt))
        except web.HTTPError as error:
            text, retry_after = error.text or "", error.headers.get("Retry-After")
            answer = _Answer(request.request_id, error.status, text.encode(), retry_after)
        except Exception as error:
            logger.error("an upload failed: error=%r", error)
            answer = _Answer(request.request_id, 503, b"the database is unavailable")
        pipe.write_message(answer)


async def _kill_process(process: asyncio.subprocess.Process) -> None:
    with contextlib.suppress(ProcessLookupError):
        process.kill()
    await process.wait()


class _Worker:
    roster: Roster
    keys: CatalogKeys

    def __init__(self, pipe: _Pipe[_Answer | _Keys]) -> None:
        self._pipe = pipe
        self._request_ids = itertools.count(1)
        self._answers: dict[int, asyncio.Future[_Answer]] = {}

    def handle_message(self, message: _Answer | _Keys) -> None:
        if isinstance(message, _Keys):
            self.roster = Roster(message.roster_data, message.network_key)
            self.keys = {bytes(key.public_key): key for key in map(PrivateKey, message.private_keys)}
        elif (future := self._answers.pop(message.request_id, None)) and not future.cancelled():
            future.set_result(message)

    async def post_upload(self, request: web.Request) -> web.Response:
        try:
            plaintext, box = decrypt_request(self.keys, await request.read())
            node_index, upload = UPLOADS.decode_request(self.roster, plaintext)
        except VerificationError as error:
            self._pipe.write_message(_Request(0, 0, None))
            raise web.HTTPForbidden(text=str(error)) from error
        request_id = next(self._request_ids)
        future = self._answers[request_id] = asyncio.get_running_loop().create_future()
        is_small = len(upload.picks) <= _VERIFIED_PICK_COUNT_MAX
        verified_key = verify_own_picks(self.roster, node_index, upload) if is_small else None
        self._pipe.write_message(_Request(request_id, node_index, upload, verified_key))
        if (answer := await future).status == web.HTTPOk.status_code:
            return web.Response(body=encrypt_response(box, answer.body))
        headers = {} if answer.retry_after is None else {"Retry-After": answer.retry_after}
        return web.Response(status=answer.status, text=answer.body.decode(), headers=headers)


async def _serve_parent(channel: socket.socket, stream: socket.socket) -> None:
    """It exits at the end of `stream`, so also after a kill of the main process."""

    def receive_connections() -> None:
        with contextlib.suppress(BlockingIOError):
            for _ in range(_RECEIVE_COUNT_MAX):
                head, descriptors, *_ = socket.recv_fds(channel, _HEAD_BYTES_MAX, 1)
                for descriptor in descriptors:
                    tasks.create_task(serve_socket(socket.socket(fileno=descriptor), head))

    pipe = _Pipe[_Answer | _Keys](*await asyncio.open_connection(sock=stream), _Answer | _Keys)
    worker, application = _Worker(pipe), web.Application(client_max_size=UPLOAD_BYTES_MAX)
    application.router.add_post(UPLOAD_PATH, worker.post_upload)
    try:
        async with open_handover_server(application) as serve_socket, asyncio.TaskGroup() as tasks:
            pipe.write_message(_Request(0, 0, None))
            worker.handle_message(await pipe.read_message())
            asyncio.get_running_loop().add_reader(channel, receive_connections)
            while True:
                worker.handle_message(await pipe.read_message())
    except* (asyncio.IncompleteReadError, ConnectionError):
        os._exit(0)  # No open request can be answered any more.


if __name__ == "__main__":
    # A session of its own would also avoid the terminal's signals, but Linux would then ignore its niceness.
    os.setpgid(0, 0)
    os.nice(_NICENESS)
    configure_collector()
    run_service(_serve_parent(*(socket.socket(fileno=int(argument)) for argument in sys.argv[1:])))
