"""The aiohttp setup of the catalog, the registrar and the gateway."""

import contextlib
import errno
import logging
import re
import socket
import traceback
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine
from functools import partial
from ssl import SSLContext
from typing import cast

from aiohttp import hdrs, web
from aiohttp.http import HttpProcessingError
from aiohttp.typedefs import Handler

from quakemesh.http.listener import Connection, HandOver, create_socket_server, serve_connections

IS_AUTHENTICATED = web.RequestKey("is_authenticated", bool)
"""A handler sets it to exempt its response from the listener's limit on memory."""

_SHUTDOWN_TIMEOUT_S = 1.0
_HOST_PATTERN = re.compile(r"([\w.~-]+|\[[0-9A-Fa-f:.]+\])(:\d*)?", re.ASCII)
_HEAD_LINE_BYTES_MAX = 16 * 1024


def _anonymize_record(record: logging.LogRecord) -> bool:
    """aiohttp logs the client's address with each error, and each malformed request with its content."""
    if record.msg == "Error handling request from %s":
        record.msg, record.args = "error handling a request", ()
    return not (record.exc_info and isinstance(record.exc_info[1], HttpProcessingError))


logger = logging.getLogger(__name__)
logger.addFilter(_anonymize_record)


@contextlib.asynccontextmanager
async def open_server(application: web.Application) -> AsyncIterator[web.Server]:
    """Yield the protocol factory of `application`, whose handlers then get only complete, valid requests."""
    application.middlewares.append(_validate_request)
    # No access log: the servers keep no record of who connects.
    runner = web.AppRunner(
        application,
        access_log=None,
        logger=logger,
        auto_decompress=False,
        max_line_size=_HEAD_LINE_BYTES_MAX,
        max_field_size=_HEAD_LINE_BYTES_MAX,
        shutdown_timeout=_SHUTDOWN_TIMEOUT_S,
    )
    await runner.setup()
    try:
        assert runner.server is not None
        runner.server.request_handler = partial(_validate_expectation, runner.server.request_handler)
        yield runner.server
    finally:
        await runner.cleanup()


@contextlib.asynccontextmanager
async def serve_application(
    application: web.Application,
    host: str,
    port: int,
    tls: tuple[int, SSLContext] | None = None,
    hand_over: HandOver | None = None,
) -> AsyncIterator[None]:
    """Serve one request per connection, within the limits of `quakemesh.http.listener`."""
    application.middlewares.insert(0, _limit_connection)
    async with open_server(application) as server, serve_connections(server, host, port, tls, hand_over):
        yield


@contextlib.asynccontextmanager
async def open_handover_server(
    application: web.Application,
) -> AsyncIterator[Callable[[socket.socket, bytes], Coroutine[None, None, None]]]:
    """Like `serve_application`, for the connections that its `hand_over` has passed to this process."""
    application.middlewares.insert(0, _limit_connection)
    async with open_server(application) as server:
        yield create_socket_server(server)


@web.middleware
async def _validate_request(request: web.Request, handler: Handler) -> web.StreamResponse:
    if not _has_valid_host(request):
        raise web.HTTPBadRequest(text="the Host header is invalid")
    if request.headers.get(hdrs.CONTENT_ENCODING, "identity") != "identity":
        raise web.HTTPUnsupportedMediaType(text="Content-Encoding is not supported")
    await _read_body(request)
    try:
        return await handler(request)
    except OSError as error:
        if error.errno == errno.ENAMETOOLONG:  # From aiohttp's static files.
            raise web.HTTPNotFound from error
        raise


async def _validate_expectation(
    handler: Callable[[web.BaseRequest], Awaitable[web.StreamResponse]], request: web.BaseRequest
) -> web.StreamResponse:
    """aiohttp echoes an unknown Expect header before any middleware runs, and fails unless it is UTF-8."""
    if not request.headers.get(hdrs.EXPECT, "").isascii():
        raise web.HTTPExpectationFailed
    return await handler(request)


@web.middleware
async def _limit_connection(request: web.Request, handler: Handler) -> web.StreamResponse:
    if request.transport is None:
        raise web.HTTPBadRequest(text="the connection is closed")
    connection = cast(Connection, request.transport.get_protocol())
    try:
        await _read_body(request)
        connection.suspend_limits()
        response = await handler(request)
    except web.HTTPException as error:
        response = web.Response(status=error.status, body=error.body, headers=error.headers)
    response.force_close()
    # Only members get a large response to a POST, a roster. Their downloads must not abort each other.
    is_trusted = request.method == hdrs.METH_POST or request.get(IS_AUTHENTICATED)
    connection.limit_response(0 if is_trusted else response.content_length or 0)
    return response


def _has_valid_host(request: web.Request) -> bool:
    try:
        return bool(_HOST_PATTERN.fullmatch(request.host) and request.url.host and request.url.port)
    except ValueError:
        return False


async def _read_body(request: web.Request) -> None:
    """aiohttp keeps the body, so a handler's own `request.read()` neither waits nor fails."""
    if (byte_count := request.content_length or 0) > request.client_max_size:
        raise web.HTTPRequestEntityTooLarge(request.client_max_size, byte_count)
    try:
        await request.read()
    except (OSError, web.RequestPayloadError) as error:
        # The stream keeps `error`, whose frames would keep the partial body until a garbage collection.
        traceback.clear_frames(error.__traceback__)
        raise web.HTTPBadRequest(text="the body is incomplete or malformed") from error
