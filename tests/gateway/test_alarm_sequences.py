"""Random sequences of quakes, drills, merges, cancellations, late versions and restarts."""

import asyncio
import math
import random
from collections import Counter
from unittest.mock import AsyncMock, Mock

import pytest

from quakemesh.gateway.history import History, PastDelivery, RestoredDelivery
from quakemesh.member.alarm import DEFAULT_ALARM_INTENSITY, Alarm
from quakemesh.mesh.effects import Delivery
from quakemesh.node.siren import Siren, SirenConfig
from quakemesh.node.siren_history import SirenHistory
from quakemesh.protocol.delivery import DeliveryFilter
from quakemesh.seismology.types import Station
from support.gateway.network import LATITUDE, LONGITUDE

STRONG_MAGNITUDE = 6.0


def generate_versions(network, rng, quake_index):
    """The first character of each ID is `quake_index`. The detector has separated the quakes, 4 s apart."""
    first_id, second_id, is_drill = f"{quake_index}a", f"{quake_index}b", rng.random() < 0.25
    versions = rng.randint(1, 3) * [{"event_id": first_id}]
    if not is_drill and rng.random() < 0.5:
        versions += [
            {"event_id": second_id},
            {"event_id": first_id, "status": "merged", "merged_into": second_id},
            {"event_id": second_id, "linked_event_ids": (first_id,)},
        ]
    if rng.random() < 0.6:
        versions.append(versions[-1] | {"status": "cancelled"})
    common_fields = {"drill": is_drill, "origin_time": 1e9 + 4 * quake_index, "separation_ms": 4000}
    return [
        network.issue_alert(**fields, **common_fields, magnitude=rng.choice([2.0, STRONG_MAGNITUDE]))
        for fields in versions
    ]


class Receivers:
    """A siren and a gateway's output behind one mesh member. Both keep their history across a restart."""

    def __init__(self, directory):
        self.siren_counts, self.output_counts = Counter(), Counter()
        self._siren_history, self._history = SirenHistory(directory), History()
        self.restart()

    def restart(self):
        self._filter, self._output_actions = DeliveryFilter(), set()
        station = Station("node", "site", LATITUDE + 0.1, LONGITUDE, 0.0)
        self._siren = Siren(
            SirenConfig(("true", "sound"), ("true", "cancel"), timeout_s=1e-9), station, self._siren_history
        )
        self._siren._run_command = self._record_command
        self._alarm = Alarm(station.latitude, LONGITUDE, DEFAULT_ALARM_INTENSITY, cancels_unknown=True)
        stored, self._history = self._history.deliveries, History()
        for delivery in stored:
            self._pass_to_output(RestoredDelivery(delivery.certificate, delivery.warning_id))

    async def receive_certificate(self, certificate, is_late):
        if warning_id := self._filter.admit(certificate.alert, math.inf if is_late else -math.inf):
            self._siren.handle_delivery(
                delivery := Delivery(certificate, warning_id, -math.inf if is_late else math.inf)
            )
            self._pass_to_output(delivery)
        else:
            self._siren.handle_undelivered_certificate(certificate)
            self._pass_to_output(PastDelivery(certificate, certificate.alert.event_id))
        while self._siren._tasks:
            await asyncio.wait(self._siren._tasks)

    async def _record_command(self, command, variables, on_started):
        self.siren_counts[variables["QUAKEMESH_EVENT_ID"][0], command[1]] += 1
        on_started(Mock(pid=0, wait=AsyncMock(return_value=0)))

    def _pass_to_output(self, delivery):
        if (delivery := self._history.admit_delivery(delivery)) is not None:
            self._history.add_delivery(delivery)
            for cause, action in self._alarm.list_actions(delivery):
                # Only the topic prevents a repeat after a restart.
                key = (cause.warning_id[0], action)
                assert key not in self._output_actions
                self._output_actions.add(key)
                self.output_counts[key] += 1


@pytest.mark.parametrize("seed", range(100))
async def test_each_live_strong_quake_sounds_once_and_is_cancelled(network, tmp_path, seed):
    rng, receivers, expected_actions = random.Random(seed), Receivers(tmp_path), set()
    queues = [generate_versions(network, rng, index) for index in range(5)]
    while queues := [queue for queue in queues if queue]:
        certificate, is_late = rng.choice(queues).pop(0).certificate, rng.random() < 0.3
        alert, quake_id = certificate.alert, certificate.alert.event_id[0]
        if alert.status == "active" and not is_late and alert.solution.magnitude == STRONG_MAGNITUDE:
            expected_actions.add((quake_id, "sound"))
        if alert.status == "cancelled" and (quake_id, "sound") in expected_actions:
            expected_actions.add((quake_id, "cancel"))
        await receivers.receive_certificate(certificate, is_late)
        if rng.random() < 0.2:
            receivers.restart()
            await receivers.receive_certificate(certificate, is_late)
    assert receivers.siren_counts == Counter(expected_actions)
    assert expected_actions <= receivers.output_counts.keys()
    assert all(action == "cancel" for _, action in receivers.output_counts.keys() - expected_actions)
