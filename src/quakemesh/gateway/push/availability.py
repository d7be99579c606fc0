"""Tells an outage of a push service from the failures of single devices."""

import math
import time
from http import HTTPStatus

from quakemesh.gateway.api import REPLAY_DURATION_S

_ACCEPTANCE_INTERVAL_S = 5.0
_OUTAGE_STATUSES = (0, HTTPStatus.BAD_GATEWAY, HTTPStatus.SERVICE_UNAVAILABLE, HTTPStatus.GATEWAY_TIMEOUT)


class AvailabilityMonitor:
    """A status of 0 stands for no response. Times are monotonic."""

    def __init__(self) -> None:
        self.problem: str | None = None
        self._acceptance_time = -math.inf
        self._hold_end_time = -math.inf
        """Until then, keepalives show no recovery: a server can answer them and fail every message."""

    def record_keepalive(self, status: int) -> None:
        """The request is for the service's root, for which any other status is normal."""
        if status in _OUTAGE_STATUSES:
            self.problem, self._hold_end_time = _describe_failure(status), -math.inf
        elif time.monotonic() > self._hold_end_time:
            self.problem = None

    def record_message(self, status: int, send_time: float) -> None:
        """A failure counts unless a message was accepted around `send_time`, the latest first attempt."""
        has_failed = not status or status >= HTTPStatus.INTERNAL_SERVER_ERROR
        if HTTPStatus.OK <= status < HTTPStatus.MULTIPLE_CHOICES:
            self.problem, self._acceptance_time = None, time.monotonic()
        elif has_failed and self._acceptance_time < send_time - _ACCEPTANCE_INTERVAL_S:
            self.problem = _describe_failure(status)
            self._hold_end_time = time.monotonic() + REPLAY_DURATION_S if status else -math.inf


def _describe_failure(status: int) -> str:
    return f"answers with status {status}" if status else "does not answer"
