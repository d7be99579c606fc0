"""Logs the outputs' problems, and notifies the operator of those that last."""

import asyncio
import logging
import math
import time
from pathlib import Path

from quakemesh.gateway.conditions import Conditions
from quakemesh.gateway.feed import STATUS_INTERVAL_S, PublishUpdate
from quakemesh.gateway.notices import OperatorNotice
from quakemesh.gateway.outputs.status import LOADING_PROBLEM, OutputStatus

_logger = logging.getLogger(__name__)

CONFIRMATION_DELAY_S = 60.0
"""A restart of a broker or a push sender is over by then, and is not worth a notice."""

_LISTED_COUNT_MAX = 10


class OutputMonitor:
    """One notice covers all outputs, so that 60 topics of a failed server do not make 60 notices."""

    def __init__(self, conditions_file: Path | None, publish: PublishUpdate) -> None:
        self._conditions = Conditions(conditions_file, publish)
        self._problems: dict[str, tuple[str, float]] = {}
        """By name, each with the monotonic time at which the output began to fail."""

    def record_status(self, status: OutputStatus) -> None:
        previous, start_time = self._problems.pop(status.name, (None, time.monotonic()))
        if status.problem is not None:
            self._problems[status.name] = status.problem, start_time
        if status.problem != previous:
            level = logging.INFO if status.problem in (None, LOADING_PROBLEM) else logging.WARNING
            _logger.log(level, "%s: %s", status.name, status.problem or "ready")

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._conditions.run())
            await asyncio.sleep(CONFIRMATION_DELAY_S)  # An earlier process's problem may be about to recur.
            notified_names, notice_time = set[str](), -math.inf
            while True:
                limit = time.monotonic() - CONFIRMATION_DELAY_S
                lasting = {name: text for name, (text, start) in self._problems.items() if start <= limit}
                notice = _describe_problems(lasting)
                has_grown = not notified_names.issuperset(lasting) and notice_time <= limit
                if has_grown or self._conditions.is_change(notice):
                    self._conditions.publish_notice(notice)
                    notified_names, notice_time = set(lasting), time.monotonic()
                await asyncio.sleep(STATUS_INTERVAL_S)


def _describe_problems(problems: dict[str, str]) -> OperatorNotice:
    if not problems:
        return OperatorNotice(
            "outputs", "The outputs work again", "None reports a problem.", False, time.time()
        )
    lines = [f"{name}: {problem}." for name, problem in problems.items()]
    body = "\n".join(lines[:_LISTED_COUNT_MAX])
    return OperatorNotice("outputs", f"Outputs with a problem: {len(lines)}", body, True, time.time())
