"""Loopback ports for servers that a test configures before it starts them."""

import contextlib
import fcntl
import os
import socket
import tempfile
from functools import cache
from pathlib import Path

# Ascending, because client sockets take their ports from 32768 up, and on some machines from 16384 up.
# Browsers refuse to connect to port 10080.
_candidate_ports = iter(range(10_081, 32_768))


@cache
def _open_lock_file():
    return os.open(Path(tempfile.gettempdir(), f"quakemesh-ports-{os.getuid()}.lock"), os.O_CREAT | os.O_RDWR)


def find_free_port():
    """Return a port that is free for TCP and UDP, and that no other call in any live process returns."""
    for port in _candidate_ports:
        with contextlib.suppress(OSError):
            # The lock on byte number `port` reserves the port until this process exits.
            fcntl.lockf(_open_lock_file(), fcntl.LOCK_EX | fcntl.LOCK_NB, 1, port)
            for socket_type in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
                with socket.socket(type=socket_type) as probe:
                    probe.bind(("127.0.0.1", port))
            return port
    raise RuntimeError("no free port is left below the ephemeral range")
