"""The `Environment` through which a node or gateway is observed and given its faults."""

import os
import signal
import time
from collections import Counter
from collections.abc import Mapping
from functools import partial
from pathlib import Path

from quakemesh.member.environment import Environment, Observer, SendDatagram
from quakemesh.mesh.clock import CLOCK_TOLERANCE_S
from quakemesh.mesh.effects import Datagram, Delivery
from quakemesh.protocol.alerts import Certificate
from quakemesh.protocol.picks import Pick
from quakemesh.simulation.cluster import records
from quakemesh.simulation.cluster.board import CpuThrottle
from quakemesh.simulation.cluster.disk import FaultyDisk, FaultyPickLog
from quakemesh.simulation.cluster.host import Host
from quakemesh.simulation.cluster.links import Link
from quakemesh.simulation.cluster.nat import AddressTranslator
from quakemesh.simulation.home_links import UDP_IP_HEADER_BYTES
from quakemesh.simulation.observations import convert_certificate, convert_pick
from quakemesh.simulation.scenario import KillFault, SignalFault
from quakemesh.uptime import get_uptime_s
from quakemesh.warning.policy import Position
from quakemesh.warning.state import AlertVersion, WarningState
from quakemesh.warning.tables import AppliedTable


def record_receipt(
    host: Host, member: int, received_time: float, certificate: Certificate, warning_id: str
) -> None:
    alert = convert_certificate(certificate, host.plan.member_ids.__getitem__)
    host.pipe.write_record(records.Delivered(member, received_time, alert, warning_id))


class AlarmRecorder:
    """Records when the product's alarm rule sounds at the position of a node or subscriber."""

    def __init__(self, host: Host, member: int) -> None:
        home = host.plan.world.stations[host.plan.get_home_node(member)]
        self._position, self._applied = Position(home.latitude, home.longitude), AppliedTable()
        self._pipe, self._member = host.pipe, member

    def handle_delivery(self, delivery: Delivery, received_time: float) -> None:
        alert = delivery.certificate.alert
        state = WarningState(delivery.warning_id, (AlertVersion(delivery.certificate, delivery.deadline),))
        for action in self._applied.plan_actions(state, self._position, get_uptime_s()):
            self._applied.record_action(action)
            if action.kind == "sound":
                self._pipe.write_record(
                    records.Alarmed(self._member, received_time, alert.event_id, alert.version)
                )


class Instrumentation(Observer):
    def __init__(self, host: Host, member: int) -> None:
        self._host = host
        self._member = member
        is_gateway, kinds = member >= host.plan.node_count, host.plan.router_kinds
        self._link = Link(member, host.plan.scenario.links, host.state, host.plan.settings.seed, is_gateway)
        self._translator = None
        if kinds and member < host.plan.catalog:
            kind = "forwarded" if is_gateway else kinds[member]
            self._translator = AddressTranslator(member, kind, host.addresses.mesh)
        self._throttle = CpuThrottle(member, host.state, self._link.block_until)
        self._write_record = host.pipe.write_record
        self._alarm_recorder = AlarmRecorder(host, member) if member < host.plan.node_count else None
        self._sent_counts: Counter[str] = Counter()
        self._sent_bytes = 0
        self._pick_peer_counts: Counter[int] = Counter()
        self._triggers = {
            index: spec
            for index, spec in enumerate(host.plan.scenario.faults)
            if isinstance(spec, SignalFault)
            and spec.after_sending
            and member in host.plan.faults[index].members
            and (index, member) not in host.fired_triggers
        }

    def open_pick_log(self, data_directory: Path) -> FaultyPickLog:
        will_lose_disk = any(
            isinstance(fault.spec, KillFault)
            and fault.spec.disk != "intact"
            and self._member in fault.members
            for fault in self._host.plan.faults
        )
        on_uploaded = self._record_upload if will_lose_disk else None
        return FaultyPickLog(FaultyDisk(self._member, self._host.state), data_directory, on_uploaded)

    def build_environment(self) -> Environment:
        can_be_slow = any(board.cpu_cores < 1 for board in self._host.plan.scenario.boards)
        offsets_s, member = self._host.state.clock_offsets_s.data, self._member
        return Environment(
            get_wall_time=self._get_wall_time if can_be_slow else lambda: time.time() + offsets_s[member],
            get_monotonic_time=self._get_monotonic_time if can_be_slow else get_uptime_s,
            is_clock_synchronized=lambda: abs(self._get_clock_offset_s()) <= CLOCK_TOLERANCE_S,
            read_roster=lambda _path, _network_key: self._host.roster,
            wrap_send=lambda send: partial(self._send_datagram, send),
            wrap_receive=lambda receive: (
                partial(self._translator.receive_datagram, receive) if self._translator else receive
            ),
            wrap_post=lambda post: partial(self._link.transmit_request, post, self._host.plan.catalog),
            observer=self,
        )

    def on_ready(self) -> None:
        self._write_record(records.Ready(self._member, time.time()))

    def on_pick_emitted(self, pick: Pick) -> None:
        record = convert_pick(pick, self._host.plan.member_ids.__getitem__)
        self._write_record(records.Emitted(self._member, time.time(), record, self._get_clock_offset_s()))

    def on_pick_saved(self, pick: Pick) -> None:
        self._write_record(records.Saved(self._member, time.time(), pick.sequence))

    def on_delivery(self, delivery: Delivery) -> None:
        received_time = self._throttle.wait_for_cpu() + time.time()
        record_receipt(self._host, self._member, received_time, delivery.certificate, delivery.warning_id)
        if self._alarm_recorder is not None:
            self._alarm_recorder.handle_delivery(delivery, received_time)

    def on_stopped(self, counters: Mapping[str, int]) -> None:
        self._write_record(
            records.Stopped(
                self._member,
                time.time(),
                dict(self._sent_counts),
                self._sent_bytes,
                dict(self._pick_peer_counts),
                dict(counters),
            )
        )

    def _record_upload(self) -> None:
        self._write_record(records.Uploaded(self._member, time.time()))

    def _get_monotonic_time(self) -> float:
        return self._throttle.wait_for_cpu() + get_uptime_s()

    def _get_wall_time(self) -> float:
        return self._throttle.lead_s + time.time() + self._get_clock_offset_s()

    def _get_clock_offset_s(self) -> float:
        return self._host.state.clock_offsets_s.item(self._member)

    def _send_datagram(self, send: SendDatagram, datagram: Datagram) -> None:
        lead_s = self._throttle.wait_for_cpu()
        message_type, now = datagram.message_type, time.time()
        self._sent_counts[message_type] += 1
        self._sent_bytes += len(datagram.payload) + UDP_IP_HEADER_BYTES
        if message_type == "PickReport":
            self._pick_peer_counts[datagram.peer] += 1
        if self._translator:
            datagram = self._translator.translate_outbound(datagram)
        for index, spec in list(self._triggers.items()):
            if now < self._host.state.start_time + spec.at_s:
                continue
            if message_type in spec.after_sending:
                self._fire_trigger(index, send, datagram)
                return
            if spec.leader_only and message_type == "Prepare":
                del self._triggers[index]
        self._link.transmit_datagram(send, datagram, lead_s)

    def _fire_trigger(self, fault_index: int, send: SendDatagram, datagram: Datagram) -> None:
        """Send `datagram` alone, and stop this process until the supervisor kills or resumes it."""
        del self._triggers[fault_index]
        self._link.block_until(time.monotonic() + self._throttle.lead_s)
        if self._host.state.is_connected(self._member, datagram.peer):
            send(datagram)
        self._write_record(records.Triggered(self._member, time.time(), fault_index))
        os.kill(os.getpid(), signal.SIGSTOP)
