"""Tells the operator when a push service refuses the gateway's VAPID token."""

import time
from http import HTTPStatus

from quakemesh.gateway.config import PushConfig
from quakemesh.gateway.feed import FeedState
from quakemesh.gateway.outputs.status import OutputStatus, ReportStatus
from quakemesh.gateway.push.subscriptions import find_service_origin

_ACCEPTANCE_LIFETIME_S = 3600.0


class RefusalMonitor:
    """A subscription that was made for another key is refused too, and anyone can register one.

    So a refusal counts only if the service has not recently accepted a message from this process.
    """

    def __init__(self, config: PushConfig, state: FeedState, report_status: ReportStatus) -> None:
        self._config = config
        self._state = state
        self._report_status = report_status
        self._latest_outcomes: dict[str, tuple[bool, float]] = {}
        """By name: whether the message was accepted, and the monotonic time."""

    def record_response(self, origin: str, status: int) -> None:
        is_accepted = HTTPStatus.OK <= status < HTTPStatus.MULTIPLE_CHOICES
        if not is_accepted and status not in (HTTPStatus.UNAUTHORIZED, HTTPStatus.FORBIDDEN):
            return
        name, now = (
            f"push service {find_service_origin(self._config.service_origins, origin)}",
            time.monotonic(),
        )
        was_accepted, outcome_time = self._latest_outcomes.get(name, (None, now))
        if was_accepted and not is_accepted and now < outcome_time + _ACCEPTANCE_LIFETIME_S:
            return
        self._latest_outcomes[name] = is_accepted, now
        # Another process may have reported the opposite. An alarm's responses must not flood the pipe.
        is_contradicted = (name in self._state.output_problems) == is_accepted and now > outcome_time + 1
        if is_accepted != was_accepted or is_contradicted:
            problem = f"it answers with status {status}; check contact and key_file in [push]"
            self._report_status(OutputStatus(name, None if is_accepted else problem))
