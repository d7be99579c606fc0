"""What a siren reports to the catalog about each warning that has reached its position."""

import time
from collections.abc import Callable, Iterable

from msgspec.structs import replace

from quakemesh.node.siren_driver import EFFECT_DELAY_S_MAX, Request, Run
from quakemesh.protocol.delivery_receipts import SirenReceipt
from quakemesh.protocol.event_ids import get_event_time
from quakemesh.protocol.health import ACTIVITY_ENTRY_COUNT_MAX
from quakemesh.uptime import get_uptime_s


class SirenReceipts:
    """Keeps the first alarm of each of the latest warnings. `on_change` must save `list_receipts()`."""

    def __init__(self, on_change: Callable[[], None]) -> None:
        self.get_network_time: Callable[[], float] = time.time
        self.on_receipt: Callable[[SirenReceipt], None] = lambda _receipt: None
        """Called with each new or changed receipt, which must be logged: later warnings evict it here."""
        self._on_change = on_change
        self._receipts: dict[str, SirenReceipt] = {}
        self._starting_runs: list[Run] = []

    def list_receipts(self) -> tuple[SirenReceipt, ...]:
        return tuple(self._receipts.values())

    def restore_receipts(self, stored: Iterable[SirenReceipt]) -> None:
        receipts, self._receipts = (*stored, *self._receipts.values()), {}
        for receipt in receipts:
            self._add_receipt(receipt)

    def record_start(self, request: Request, run: Run | None) -> None:
        """`run` is None if the command of `request` could not start."""
        time_ms = round(1000 * self.get_network_time())
        receipt = SirenReceipt(request.warning_id, "sounded" if run else "silent", time_ms)
        if self._add_receipt(receipt):
            self._starting_runs += [run] if run else []
            self._report_change(receipt)

    def record_miss(self, warning_id: str) -> None:
        if self._add_receipt(receipt := SirenReceipt(warning_id, "missed", 0)):
            self._report_change(receipt)

    def check_commands(self) -> None:
        """A command that fails before it can have taken effect has made no sound."""
        runs, self._starting_runs, now = self._starting_runs, [], get_uptime_s()
        for run in runs:
            is_starting = run.stop_time > now and now <= run.start_time + EFFECT_DELAY_S_MAX
            has_failed = is_starting and run.has_exited and bool(run.process.returncode)
            if not (run.is_silent if run.has_reported_failure else has_failed):
                self._starting_runs += [] if run.has_exited else [run]
            elif receipt := self._receipts.get(run.request.warning_id):
                self._receipts[receipt.event_id] = receipt = replace(receipt, outcome="silent")
                self._report_change(receipt)

    def _report_change(self, receipt: SirenReceipt) -> None:
        self._on_change()
        self.on_receipt(receipt)

    def _add_receipt(self, receipt: SirenReceipt) -> bool:
        known = self._receipts.get(receipt.event_id)
        if known is not None and (known.outcome != "missed" or receipt.outcome == "missed"):
            return False
        self._receipts[receipt.event_id] = receipt
        if len(self._receipts) > ACTIVITY_ENTRY_COUNT_MAX:
            # The old warnings that a node receives after an outage must not evict an alarm.
            del self._receipts[min(self._receipts, key=get_event_time)]
        return True
