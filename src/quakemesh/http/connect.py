"""Opens a TCP connection without waiting for an address that drops packets (RFC 8305)."""

import contextlib
import errno
import os
import selectors
import socket
import time

_ATTEMPT_DELAY_S = 0.25


def open_connection(
    address: tuple[str, int], timeout_s: float, source_address: tuple[str, int] | None = None
) -> socket.socket:
    """Like `socket.create_connection`, but start the next attempt while the earlier ones still wait."""
    candidates = socket.getaddrinfo(*address, type=socket.SOCK_STREAM)
    deadline, error = time.monotonic() + timeout_s, OSError(f"{address[0]} has no address")
    with selectors.DefaultSelector() as selector, contextlib.ExitStack() as stack:
        while candidates or selector.get_map():
            if (remaining_s := deadline - time.monotonic()) <= 0:
                raise TimeoutError("timed out")
            if candidates:
                family, kind, protocol, _, target = candidates.pop(0)
                candidates.sort(key=lambda item, last=family: item[0] == last)  # type: ignore[misc]
                try:
                    attempt = stack.enter_context(socket.socket(family, kind, protocol))
                    attempt.setblocking(False)
                    if source_address is not None:
                        attempt.bind(source_address)
                    if (code := attempt.connect_ex(target)) not in (0, errno.EINPROGRESS):
                        raise OSError(code, os.strerror(code))
                except OSError as attempt_error:
                    error = attempt_error
                    continue
                selector.register(attempt, selectors.EVENT_WRITE, attempt)
            for key, _ in selector.select(min(remaining_s, _ATTEMPT_DELAY_S) if candidates else remaining_s):
                attempt = selector.unregister(key.fileobj).data
                if code := attempt.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
                    error = OSError(code, os.strerror(code))
                else:
                    (connection := socket.socket(fileno=attempt.detach())).settimeout(timeout_s)
                    return connection
    raise error
