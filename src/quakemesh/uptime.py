"""The clock of all deadlines."""

import time

# Setting the date does not move this clock, and it advances during suspend, as CLOCK_MONOTONIC does on macOS.
_UPTIME_CLOCK = getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC)


def get_uptime_s() -> float:
    return time.clock_gettime(_UPTIME_CLOCK)
