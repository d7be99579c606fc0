"""A network whose event IDs stand for different quakes, unless a test gives their origin times."""

import time

from msgspec.structs import replace

from quakemesh.seismology.alarm_area import merge_areas
from support.gateway.network import Network
from support.protocol.signing import sign_certificate

_ORIGIN_INTERVAL_S = 200


class SeparateQuakes(Network):
    def __init__(self):
        super().__init__()
        self._origin_times, self._areas = {}, {}

    def issue_alert(self, event_id="a", **fields):
        origin_time = time.time() + self.clock_offset_s - 1 - _ORIGIN_INTERVAL_S * len(self._origin_times)
        fields.setdefault("origin_time", self._origin_times.setdefault(event_id, origin_time))
        delivery = super().issue_alert(event_id, **fields)
        # As the committee does, each version covers the areas of the earlier ones.
        alert = delivery.certificate.alert
        area = self._areas[event_id] = merge_areas(self._areas.get(event_id, b""), alert.get_alarm_area())
        certificate = sign_certificate(
            replace(alert, alarm_area=area), self.epoch, get_key=self.keys.__getitem__
        )
        return replace(delivery, certificate=certificate)
