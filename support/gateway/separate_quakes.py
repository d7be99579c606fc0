"""A network whose event IDs stand for different quakes, unless a test gives their origin times."""

import time

from support.gateway.network import Network

_ORIGIN_INTERVAL_S = 200


class SeparateQuakes(Network):
    def __init__(self):
        super().__init__()
        self._origin_times = {}

    def issue_alert(self, event_id="a", **fields):
        origin_time = time.time() + self.clock_offset_s - 1 - _ORIGIN_INTERVAL_S * len(self._origin_times)
        fields.setdefault("origin_time", self._origin_times.setdefault(event_id, origin_time))
        return super().issue_alert(event_id, **fields)
