"""Forks children that cannot outlive their parent."""

import ctypes
import logging
import os
import resource
import signal
from collections.abc import Callable

_PR_SET_PDEATHSIG = 1
_LIBC = ctypes.CDLL(None)


def bind_to_parent(parent_id: int) -> None:
    """Make this process end when its parent, `parent_id`, does. That also holds after an exec."""
    # The kernel delivers this signal even to a stopped child, and even if the parent got SIGKILL.
    _LIBC.prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
    if os.getppid() != parent_id:
        os._exit(1)


def fork_child(run_child: Callable[[], None]) -> int:
    """Call `run_child` in a new process, and return its process ID."""
    parent_id = os.getpid()
    if process_id := os.fork():
        return process_id
    exit_code = 1
    try:
        bind_to_parent(parent_id)
        # In its own process group the child gets no Ctrl-C, so the parent decides the order of shutdown.
        os.setpgid(0, 0)
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        _, file_count_max = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (file_count_max, file_count_max))
        run_child()
        exit_code = 0
    except Exception:
        logging.exception("uncaught exception")
    finally:
        # Skips the parent's exit handlers and context managers.
        os._exit(exit_code)
