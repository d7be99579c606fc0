"""Dates a sensor's fault on the node, because its report can reach the catalog long after a quake."""

from collections.abc import Iterable

from quakemesh.protocol.health import FALSIFYING_FAULTS


class FaultTimer:
    def __init__(self) -> None:
        self._has_passed = False
        self._fault_time: float | None = None

    def update_age_s(self, fault_names: Iterable[str], is_checked: bool, now: float) -> int | None:
        """Return `Health.fault_age_s`. Without `is_checked`, the sensor's checks have no result yet."""
        if not FALSIFYING_FAULTS.isdisjoint(fault_names):
            self._fault_time = now if self._fault_time is None else self._fault_time
        elif is_checked:
            self._has_passed, self._fault_time = True, None
        return int(now - self._fault_time) if self._has_passed and self._fault_time is not None else None
