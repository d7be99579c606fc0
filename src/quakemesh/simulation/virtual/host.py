"""The virtual process of one member: it can be killed, restarted and paused, and has its own clock."""

import contextlib
import math
from collections import Counter, deque
from collections.abc import Callable
from functools import lru_cache, partial

from msgspec.structs import replace
from nacl.signing import SigningKey

from quakemesh.errors import VerificationError
from quakemesh.mesh.clock import STEP_CHECK_INTERVAL_S, Instant
from quakemesh.mesh.effects import Datagram, Effects
from quakemesh.mesh.mesh_node import MeshNode
from quakemesh.mesh.saved_pick import SAVED_PICK_COUNT_MAX, SavedPick
from quakemesh.node.save_schedule import HOLD_S
from quakemesh.protocol.alerts import Certificate, EpochChange
from quakemesh.protocol.roster import Address, Roster
from quakemesh.seismology.types import AmplitudeUpdate, Trigger
from quakemesh.simulation.checker.history import History, ObservedPick, Receipt, ReceiverKind
from quakemesh.simulation.observations import convert_certificate, convert_pick
from quakemesh.simulation.virtual.network import VirtualNetwork, build_address
from quakemesh.warning.policy import Position
from quakemesh.warning.state import WarningState

START_TIME = 1_800_000_000.0
"""The Unix time at which every virtual run starts."""

_PAUSED_INPUT_COUNT_MAX = 2000
_WRITE_DELAY_S = 0.2
_UNSYNCED_WRITE_DELAY_S = 0.05
_ROSTER_INSTALLATION_S = 0.02

# Hosts share a roster, and so its topology.
_parse_roster = lru_cache(maxsize=8)(Roster)

NodeInput = Callable[[MeshNode, Instant], Effects]


class VirtualHost:
    """Computation takes no virtual time."""

    def __init__(
        self, network: VirtualNetwork, history: History, roster: Roster, member: int, key: SigningKey
    ):
        self._network = network
        self._history = history
        self._roster = roster
        self._member = member
        self._key = key
        self._address = build_address(member)
        self._kind: ReceiverKind = "gateway" if member in roster.gateway_indexes else "node"
        self._timer_deadline = math.inf
        self._pause_count = 0
        self._paused_inputs: list[NodeInput] = []
        self._pick_count = 0
        self._delivery_time = -math.inf
        self.node: MeshNode | None = None
        self.boot_time = 0.0
        self.installs_peer_rosters = True
        self.clock_offset_s = 0.0
        self.earlier_counters: Counter[str] = Counter()
        """The sum of the counters of the killed processes."""
        self.stored_changes: list[EpochChange] = []
        self.stored_certificates: dict[str, Certificate] = {}
        self.stored_addresses: dict[int, Address] = {}
        self.stored_warnings: dict[str, WarningState] = {}
        """A real node's siren stores only those that have alarmed it."""
        self.saved_picks: deque[SavedPick] = deque(maxlen=SAVED_PICK_COUNT_MAX)
        self.send_hooks: list[Callable[[Datagram], None]] = []
        network.receivers[member] = self.receive_datagram

    def start(self) -> None:
        """A member that has not enrolled yet does not start."""
        if self._member >= len(self._roster):
            return
        seed = self._network.rng.getrandbits(64)
        self.node = MeshNode(self._roster, self._member, self._key, seed, self.stored_changes)
        if self._network.routers:
            self.node.paths.set_local_address(self._network.get_local_address(self._member))
            self.node.paths.set_ipv6_address(self._network.get_ipv6_address(self._member))
            self.node.paths.restore_addresses(self.stored_addresses)
        self.boot_time = self._network.now
        self.apply_input(MeshNode.start)
        if states := list(filter(self._has_alarmed, self.stored_warnings.values())):
            self.apply_input(lambda node, now: node.restore_warnings(states, now))
        if certificates := list(self.stored_certificates.values()):
            self.apply_input(lambda node, now: node.restore_certificates(certificates, now))
        if picks := list(self.saved_picks):
            self.apply_input(lambda node, now: node.restore_picks(picks, now))

    def kill(self) -> None:
        self.earlier_counters.update(self.node.counters if self.node else {})
        if self.node and self._network.routers:
            self.stored_addresses = self.node.paths.export_addresses()
        self.node = None
        self._paused_inputs.clear()

    def pause(self) -> None:
        self._pause_count += 1

    def resume(self) -> None:
        self._pause_count -= 1
        inputs, self._paused_inputs = self._paused_inputs, []
        for node_input in [*inputs, self._call_timers]:
            self.apply_input(node_input)

    def step_clock(self, offset_s: float) -> None:
        """Of a real endpoint's periodic calls of `run_timers`, only the one after a step has an effect."""
        self.clock_offset_s += offset_s
        check_time = self._network.now + STEP_CHECK_INTERVAL_S
        self._network.schedule_call(check_time, partial(self.apply_input, self._call_timers))

    def replace_roster(self, roster: Roster) -> None:
        if roster.version > self._roster.version:
            self._roster = roster
            self.apply_input(lambda node, now: node.replace_roster(roster, now))

    def receive_datagram(self, payload: bytes, source: Address) -> None:
        self.apply_input(lambda node, now: node.receive_datagram(payload, source, now))

    def report_picker_output(self, output: Trigger | AmplitudeUpdate) -> None:
        """`output.arrival_time` is in seconds from the start of the run, on the true clock."""
        true_time = START_TIME + output.arrival_time
        stamped = replace(output, arrival_time=true_time + self.clock_offset_s)

        def report_output(node: MeshNode, now: Instant) -> Effects:
            if isinstance(stamped, AmplitudeUpdate):
                if now.monotonic - self._delivery_time > HOLD_S:  # As a real node, which then writes nothing.
                    self._schedule_write(node, partial(self._save_update, stamped))
                return node.report_amplitude(stamped, now)
            self._pick_count += 1
            pick, effects = node.report_trigger(stamped, self._pick_count, now)
            self._schedule_write(node, partial(self.saved_picks.append, SavedPick(pick, stamped, now)))
            record, emitted_time = convert_pick(pick, self._get_member_id), START_TIME + now.monotonic
            self._history.picks.append(ObservedPick(record, true_time, emitted_time, emitted_time))
            return effects

        self.apply_input(report_output)

    def apply_input(self, node_input: NodeInput) -> None:
        if (node := self.node) is None:
            return
        if self._pause_count:
            if len(self._paused_inputs) < _PAUSED_INPUT_COUNT_MAX:
                self._paused_inputs.append(node_input)
            return
        self._execute_effects(node, self._run_input(node_input, node, self._read_clock()))

    def _get_member_id(self, member: int) -> str:
        stations = self._history.stations
        return stations[member].node_id if member < len(stations) else self._roster.get_node_id(member)

    def _read_clock(self) -> Instant:
        return Instant(self._network.now, START_TIME + self._network.now + self.clock_offset_s)

    def _execute_effects(self, node: MeshNode, effects: Effects) -> None:
        deadline = node.get_next_deadline()
        if deadline < self._timer_deadline:
            self._timer_deadline = deadline
            self._network.schedule_call(deadline, partial(self._run_timers, deadline))
        if effects.deliveries or effects.certificates_to_upload or effects.epoch_changes:
            self._record_effects(effects)
        if effects.roster_blocks:
            install = partial(self._install_roster, node, b"".join(effects.roster_blocks))
            self._network.schedule_call(self._network.now + _ROSTER_INSTALLATION_S, install)
        if effects.datagrams:
            self._send_datagrams(effects.datagrams)

    def _run_input(self, node_input: NodeInput, node: MeshNode, now: Instant) -> Effects:
        return node_input(node, now)

    def _call_timers(self, node: MeshNode, now: Instant) -> Effects:
        return node.run_timers(now)

    def _run_timers(self, deadline: float) -> None:
        if deadline == self._timer_deadline:
            self._timer_deadline = math.inf
            self.apply_input(self._call_timers)

    def _install_roster(self, receiver: MeshNode, data: bytes) -> None:
        if receiver is self.node and self.installs_peer_rosters:
            with contextlib.suppress(VerificationError):
                self.replace_roster(_parse_roster(data, self._roster.current_key))

    def _schedule_write(self, writer: MeshNode, write: Callable[[], None]) -> None:
        """An unsynced write, which is lost if a kill precedes it."""
        due_time = self._network.now + _UNSYNCED_WRITE_DELAY_S
        self._network.schedule_call(due_time, lambda: write() if writer is self.node else None)

    def _save_update(self, update: AmplitudeUpdate) -> None:
        for index, saved in enumerate(list(self.saved_picks)):
            self.saved_picks[index] = saved.apply_update(update)

    def _store_certificate(self, writer: MeshNode | None, certificate: Certificate) -> None:
        """A write that a kill interrupted is lost."""
        if writer is self.node:
            self.stored_certificates[certificate.alert.event_id] = certificate

    def _has_alarmed(self, state: WarningState) -> bool:
        station = self._roster.get_member(self._member).station
        return any(map(Position(station.latitude, station.longitude).is_reached, state.versions))

    def _store_warnings(self, writer: MeshNode | None, states: list[WarningState]) -> None:
        if writer is self.node:
            self.stored_warnings |= {state.warning_id: state for state in states}

    def _record_effects(self, effects: Effects) -> None:
        changes = {item.successor.number: item for item in (*self.stored_changes, *effects.epoch_changes)}
        self.stored_changes = [changes[number] for number in sorted(changes)]
        for certificate in effects.certificates_to_upload:
            store = partial(self._store_certificate, self.node, certificate)
            self._network.schedule_call(self._network.now + _WRITE_DELAY_S, store)
        if effects.warnings and self._kind == "node":
            store_warnings = partial(self._store_warnings, self.node, effects.warnings)
            self._network.schedule_call(self._network.now + _WRITE_DELAY_S, store_warnings)
        for delivery in effects.deliveries:
            self._delivery_time = self._network.now
            alert = convert_certificate(delivery.certificate, self._get_member_id)
            member_id, now = self._get_member_id(self._member), START_TIME + self._network.now
            self._history.receipts.append(Receipt(member_id, self._kind, now, alert, delivery.warning_id))

    def _send_datagrams(self, datagrams: list[Datagram]) -> None:
        for index, datagram in enumerate(datagrams):
            self._network.transmit_datagram(self._member, self._address, datagram)
            # A hook can kill or pause the process between any two datagrams.
            for hook in self.send_hooks.copy():
                hook(datagram)
            if self.node is None or self._pause_count:
                self.apply_input(partial(_resume_sending, datagrams[index + 1 :]))
                return


def _resume_sending(datagrams: list[Datagram], _node: MeshNode, _now: Instant) -> Effects:
    return Effects(datagrams)
