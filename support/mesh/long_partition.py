"""A partition in which each side has issued its own ID for many quakes."""

import math

from quakemesh.simulation.scenario import PartitionFault, PauseFault
from quakemesh.simulation.virtual.host import START_TIME
from support.mesh.harness import ScriptedCluster
from support.mesh.impostor import Signers
from support.protocol.signing import sign_certificate

_FIRST_QUAKE_S = 5.0
_QUIET_S = 200.0
_RESUMPTION_LEAD_S = 15.0


class PartitionedCluster(ScriptedCluster):
    """Ten nodes and a gateway are cut off until `heal_s`. The earlier ID alternates between the sides."""

    def __init__(self, quake_count, interval_s=200.0, node_count=24, **options):
        self.heal_s = _FIRST_QUAKE_S + quake_count * interval_s + _QUIET_S
        super().__init__(self.heal_s + 60, node_count=node_count, **options)
        self.keys = Signers(self)
        self.cut_off = [*self.keys.members, self.gateways[0]]
        self.add_fault(PartitionFault(at_s=3, duration_s=self.heal_s - 3), self.cut_off)
        self.run_until(_FIRST_QUAKE_S)
        sides = {
            self.roster.initial_epoch: sorted(set(self.members) - set(self.cut_off)),
            self.keys.emergency_epoch: self.cut_off,
        }
        for index in range(quake_count):
            for suffix, side in zip("ba" if index % 2 else "ab", sides.items(), strict=True):
                time_s = _FIRST_QUAKE_S + (index + 1) * interval_s
                self.schedule_call(time_s, self._deliver_alert, f"{index:014}{suffix}", *side)
        # Paused processes send no heartbeats, which would take hours to simulate.
        self.add_fault(
            PauseFault(at_s=_FIRST_QUAKE_S, duration_s=self.heal_s - _RESUMPTION_LEAD_S - _FIRST_QUAKE_S),
            self.members,
        )
        self.run_until(self.heal_s - _RESUMPTION_LEAD_S)

    def measure_merge_delays(self, members):
        """Return the seconds from healing to the link, or infinity, for each ID that warned a member."""
        member_ids, delays_s = {self.plan.member_ids[member] for member in members}, {}
        for receipt in self.history.receipts:
            alert, delay_s = receipt.alert, receipt.received_time - START_TIME - self.heal_s
            key, prefix = (receipt.receiver_id, alert.event_id), alert.event_id[:-1]
            if delay_s < 0 and receipt.receiver_id in member_ids:
                delays_s[key] = math.inf
            elif key in delays_s and (alert.merged_into, tuple(alert.linked_event_ids)) in (
                (None, (prefix + "b",)),
                (prefix + "a", (prefix + "a",)),
            ):
                delays_s[key] = min(delays_s[key], delay_s)
        return list(delays_s.values())

    def _deliver_alert(self, event_id, epoch, members):
        """Store and deliver a certificate directly, because spreading hundreds would take minutes."""
        certificate = sign_certificate(self.keys.forge_alert(event_id), epoch, None, self.plan.derive_key)
        for member in members:
            node = self.get_node(member)
            node._begin_input(self.read_clock())
            entry = node._events.add_certificate(certificate, self.wall_time)
            entry.is_trusted, entry.deadline = True, certificate.alert.expiry_time - START_TIME
            node._gossip._deliverer.emit_delivery(entry)
            self.hosts[member]._record_effects(node._finish_input())
