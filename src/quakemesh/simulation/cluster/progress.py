"""Shows what a running cluster is doing: a live line on a terminal, and periodic lines elsewhere."""

import time
from typing import Self

from rich.console import Console
from rich.live import Live
from rich.text import Text

from quakemesh.simulation.cluster import records
from quakemesh.simulation.cluster.supervisor import Supervisor

_TERMINAL_INTERVAL_S = 0.25
_LOG_INTERVAL_S = 10.0


class ProgressDisplay:
    def __init__(self, supervisor: Supervisor, console: Console) -> None:
        self._supervisor = supervisor
        self._plan = supervisor.host.plan
        self._console = console
        # A refresh thread would make forking unsafe.
        self._live = Live(
            console=console, auto_refresh=False, transient=True, redirect_stdout=False, redirect_stderr=False
        )
        self._next_refresh_time = 0.0
        self._saved_count = 0
        self._event_statuses: set[tuple[str, str]] = set()

    def __enter__(self) -> Self:
        if self._console.is_terminal:
            self._live.start()
        return self

    def __exit__(self, *_exception_info: object) -> None:
        self._live.stop()

    def update_progress(self, new_records: list[records.Record]) -> None:
        for record in new_records:
            match record:
                case records.Saved():
                    self._saved_count += 1
                case records.Delivered(alert=alert) if (
                    alert.event_id,
                    alert.status,
                ) not in self._event_statuses:
                    self._event_statuses.add((alert.event_id, alert.status))
                    self.print_line(f"event {alert.event_id} is {alert.status}")
                case records.FaultChange():
                    self._print_fault(record)
        if time.monotonic() < self._next_refresh_time:
            return
        if self._console.is_terminal:
            self._live.update(Text(f"{self._format_elapsed()}  {self._describe_state()}"), refresh=True)
        else:
            self.print_line(self._describe_state())
        self._next_refresh_time = time.monotonic() + (
            _TERMINAL_INTERVAL_S if self._console.is_terminal else _LOG_INTERVAL_S
        )

    def print_line(self, text: str, style: str = "") -> None:
        self._console.print(Text(f"{self._format_elapsed()}  {text}", style), soft_wrap=True)

    def _format_elapsed(self) -> str:
        return f"{self._supervisor.get_elapsed_s():6.1f} s"

    def _print_fault(self, change: records.FaultChange) -> None:
        fault = self._plan.faults[change.fault_index]
        members = fault.members if change.member == records.ALL_MEMBERS else [change.member]
        if not fault.is_dropout:
            target = self._plan.member_ids[members[0]] if len(members) == 1 else f"{len(members)} members"
            self.print_line(f"fault {'begins' if change.is_active else 'ends'}: {fault.action} {target}")

    def _describe_state(self) -> str:
        supervisor, host = self._supervisor, self._supervisor.host
        elapsed_s, duration_s = supervisor.get_elapsed_s(), self._plan.scenario.duration_s
        if not elapsed_s:
            return f"starting: {len(supervisor.ready_members)} of {len(host.members)} members ready"
        if host.options.is_interactive:
            phase = "running until Ctrl-C"
        else:
            phase = f"running for {duration_s:.0f} s" if elapsed_s < duration_s else "finishing"
        return f"{phase}: {supervisor.table.running_count} processes, {self._saved_count} picks saved"
