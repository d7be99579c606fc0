"""Runs a case through the real mesh in virtual time."""

import gc
import hashlib
from collections import Counter, defaultdict
from functools import partial

from msgspec.structs import replace
from nacl.signing import SigningKey

from quakemesh.protocol.roster import Member, Roster, build_roster
from quakemesh.seismology.types import AmplitudeUpdate, Trigger
from quakemesh.simulation.accelerograms.picking import TRANSPORT_DELAY_S
from quakemesh.simulation.checker.history import History
from quakemesh.simulation.roles import list_highest_roles
from quakemesh.simulation.scenario import Scenario
from quakemesh.simulation.virtual.host import START_TIME
from quakemesh.simulation.virtual.metered_host import MeteredHost
from quakemesh.simulation.virtual.network import Anomalies, VirtualNetwork, build_address

# An associator that started under 30 s ago polls all its cells at the first pick.
FIRST_P_S = 33.0
FIRST_P_TIME = START_TIME + FIRST_P_S

_LEAD_S, _CHECK_INTERVAL_S, _LOAD_DURATION_S = 0.5, 0.05, 10


class _RecordingHost(MeteredHost):
    alerts = None

    def _run_input(self, node_input, node, now):
        effects = super()._run_input(node_input, node, now)
        for delivery in effects.deliveries:
            alert = delivery.certificate.alert
            self.alerts[alert.event_id, alert.version] = alert
        return effects


class VirtualMesh:
    """The members of `stations`, idle until just before a quake. Each fork can run one case."""

    def __init__(self, stations):
        # A collection over all nodes' objects would be charged to the one node that it interrupts.
        gc.disable()
        keys = [SigningKey(hashlib.sha256(b"%d" % index).digest()) for index in range(len(stations) + 1)]
        members = [
            Member(station, bytes(keys[index].verify_key), build_address(index), False)
            for index, station in enumerate(stations)
        ]
        self._roster = Roster(build_roster(keys[-1], members), bytes(keys[-1].verify_key))
        self._network = VirtualNetwork(Scenario(FIRST_P_S).links, Anomalies(), 1)
        history, self._alerts, self._hosts = History(stations=[], end_time=START_TIME), {}, []
        for member in range(len(stations)):
            self._hosts.append(
                host := _RecordingHost(self._network, history, self._roster, member, keys[member])
            )
            host.alerts = self._alerts
            self._network.schedule_call(0.0, host.start)
        self._network.run_until(FIRST_P_S - _LEAD_S)

    def run_case(self, case, duration_s, is_finished=lambda _alerts: False):
        """Return the alerts and each role's busiest second. The first P wave is at `FIRST_P_TIME`."""
        network, shift_s, triggered = self._network, FIRST_P_S - case.quakes[0].first_p_time, set()
        for received_time, _, item in case.picks:
            if item.arrival_time + shift_s > network.now:
                output_type = (
                    AmplitudeUpdate if (item.node_index, item.arrival_time) in triggered else Trigger
                )
                triggered.add((item.node_index, item.arrival_time))
                output = output_type(*(getattr(item, name) for name in output_type.__struct_fields__))
                output = replace(output, arrival_time=item.arrival_time + shift_s)
                report = partial(self._hosts[item.node_index].report_picker_output, output)
                network.schedule_call(max(network.now, received_time - TRANSPORT_DELAY_S + shift_s), report)
        while network.now < FIRST_P_S + duration_s and not is_finished(self._alerts.values()):
            network.run_until(network.now + _CHECK_INTERVAL_S)
        loads, roles = defaultdict(Counter), list_highest_roles(self._roster)
        for member, host in enumerate(self._hosts):
            loads[roles[member]] |= _find_busiest_second(host.load)
        return list(self._alerts.values()), dict(loads)


def _find_busiest_second(load):
    seconds = range(int(FIRST_P_S), int(FIRST_P_S + _LOAD_DURATION_S))
    return Counter(
        datagrams=max(load.datagram_counts[second] for second in seconds),
        cpu_ms=max(load.cpu_ns[second] for second in seconds) // 10**6,
    )
