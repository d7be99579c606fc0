"""Spreads the uploads that follow a quake, when every node of the network has picks at once."""

import math
import random
import time

from quakemesh.mesh.effects import Effects

NETWORK_UPLOADS_PER_S = 1000
"""A catalog with three cores takes about 1,500 a second, and one with a single core about this many."""

_QUAKE_DURATION_S = 60.0
# The P picks take one period, the later picks another, and retries at a saturated catalog two more.
_BUSY_PERIOD_COUNT = 4


class UploadSlot:
    """For a minute after an alert, a node uploads only at its own random phase of a common period."""

    def __init__(self) -> None:
        self._phase = random.random()
        self._alert_time = self._certificate_time = -math.inf
        self._busy_start_time: float | None = None

    def handle_effects(self, effects: Effects) -> None:
        for delivery in effects.deliveries:
            if not delivery.certificate.alert.drill:
                self._alert_time = time.monotonic()
        if effects.certificates_to_upload:
            self._certificate_time = time.monotonic()

    def is_network_uploading(self, node_count: int) -> bool:
        """Return whether the picks of the latest quake may still be on their way to the catalog.

        While aftershocks keep that true, every third such interval counts as free all the same.
        """
        now, busy_s = time.monotonic(), _BUSY_PERIOD_COUNT * node_count / NETWORK_UPLOADS_PER_S
        if now - self._alert_time >= busy_s:
            self._busy_start_time = None
            return False
        if self._busy_start_time is None:
            self._busy_start_time = self._alert_time
        return (now - self._busy_start_time) % (3 * busy_s) < 2 * busy_s

    def get_delay_s(self, node_count: int, hold_s: float = 0.0) -> float:
        """Return the time to the first slot after `hold_s`.

        A committee member does not wait, because the catalog learns of the event from its certificates.
        """
        now = time.monotonic()
        if now - self._alert_time > _QUAKE_DURATION_S or now - self._certificate_time < _QUAKE_DURATION_S:
            return 0.0
        return self.extend_delay(node_count, hold_s)

    def extend_delay(self, node_count: int, delay_s: float) -> float:
        """Return the time to the first slot after `delay_s`."""
        period_s = node_count / NETWORK_UPLOADS_PER_S
        return delay_s + (self._phase * period_s - time.monotonic() - delay_s) % period_s
