"""Whether an NTP client vouches for the host's wall clock."""

import ctypes
import sys

# The kernel's bound grows by 0.5 ms a second, so it can reach 0.5 s between two polls of an NTP client.
# It is 16 s from the boot until the first synchronization, and after a manual step.
_ERROR_US_MAX = 1_000_000
_LIBC = ctypes.CDLL(None)


class _Timex(ctypes.Structure):
    """`struct timex` of adjtimex(2). With `modes` 0, the call changes nothing and needs no privilege."""

    _fields_ = (
        ("modes", ctypes.c_uint),
        ("offset", ctypes.c_long),
        ("freq", ctypes.c_long),
        ("maxerror", ctypes.c_long),
        ("other_fields", ctypes.c_long * 64),
    )


def is_clock_synchronized() -> bool:
    timex = _Timex()
    if sys.platform != "linux" or _LIBC.adjtimex(ctypes.byref(timex)) < 0:
        return False
    return bool(timex.maxerror <= _ERROR_US_MAX)
